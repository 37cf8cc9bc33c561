"""One session of a library, whose every request and answer is delivered, held or lost as a seed says.

Each add is of another power of two, so a quantity names the adds that count. The library's timers stay real, so a seed repeats only nearly.
"""

import dataclasses
import itertools
import json
import os
import queue
import random
import subprocess
import threading
import time

import builds
from libraries import command
from rig import new_id

STEPS, MOST_BITS, BASE = 70, 28, 1 << 29
# So many concurrent answers make the session join its tokens.
BURST = 40
PATIENCE_S = 60
# A library gives an attempt up after 6 s, so an answer that takes half as long may not reach it.
SLOW_S = 3


class Broken(Exception):
    """A promise does not hold."""


class Pipe:
    """A process that takes and gives lines of JSON."""

    def __init__(self, words, hear):
        self._lock, environment = threading.Lock(), os.environ | {"PYTHONPATH": "clients/python/src"}
        self._process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
        threading.Thread(target=lambda: [hear(json.loads(line)) for line in self._process.stdout if line.endswith("\n")], daemon=True).start()

    def say(self, line):
        with self._lock:
            print(json.dumps(line), file=self._process.stdin, flush=True)

    def close(self):
        self._process.kill()
        self._process.wait()


class Stage:
    """A library's driver, and a gateway that holds its requests. All that they tell goes to the schedule of the list concerned."""

    def __init__(self, language, nodes):
        self.language, self.inboxes, self.numbers = language, {}, itertools.count(1)
        self._by_tag, self._by_request, self._opened = {}, {}, queue.Queue()
        self.gateway, self._driver = Pipe([builds.gateway()], self._hear_gateway), Pipe(command(language), self._hear_driver)
        self.gateway.say({"open": [{"name": it.name, "http": it.http, "grpc": it.grpc} for it in nodes]})
        fronts = dict(self._opened.get(timeout=PATIENCE_S))
        self.members = [{"name": it.name, "region": it.region, "http": fronts[it.name], "grpc": fronts[it.name]} for it in nodes]
        self.gateway.say({"script": ["held…"]})

    def order(self, name, order):
        self._by_tag[tag := next(self.numbers)] = self.inboxes[name]
        self._driver.say({"tag": tag, **order})
        return tag

    def close(self):
        self._driver.close()
        self.gateway.close()

    def _hear_driver(self, report):
        self._by_tag.pop(report["tag"]).put(report)

    def _hear_gateway(self, line):
        if isinstance(line, list):
            self._opened.put(line)
        elif line:
            if "request" in line:
                line["came"] = time.monotonic()
                self._by_request[line["number"]] = self.inboxes[line["request"]["list"]]
            self._by_request[line["number"]].put(line)


@dataclasses.dataclass
class Request:
    number: int
    fields: dict
    came: float
    is_forwarded: bool = False
    is_served: bool | None = None
    fate: str = ""
    """What its client has been told."""

    def __str__(self):
        terms = [name for name in ("only_seen", "after", "answered") if self.fields.get(name)]
        return f"#{self.number} {self.fields['verb']} {(self.fields.get('id') or '')[-12:-8]} at {self.fields['node']} {' '.join(terms)}"


@dataclasses.dataclass(eq=False)
class Edit:
    """One edit of the session, through all the calls that are made for it."""

    op: str
    item: str
    amount: int
    options: dict
    place: int
    surely_seen: int
    """The milk of the lists that the session had been given before its call."""
    maybe_seen: int = 0
    """The milk that it may take, though it is another's."""
    text: str = ""
    status: str = "unsent"
    """Or `busy`, `answered`, `refused`, `unknown`, or `unclear` if no repeat would mean the same."""
    takes_unseen: bool = False

    def args(self):
        return [self.item] if self.op == "remove" else [self.item, self.amount]

    def is_removal(self):
        return self.op in ("remove", "set")

    def __str__(self):
        return f"[{self.place}] {self.op} {self.item} {self.amount or ''} {'text ' * bool(self.text)}{' '.join(self.options)} ({self.status})"


class Schedule:
    """The first of `nodes` is cut off from the others until `judge`."""

    def __init__(self, stage, nodes, seed):
        self.stage, self.nodes, self.seed, self.name = stage, nodes, seed, f"{stage.language}-{seed}"
        self.draw, self.inbox = random.Random(seed), stage.inboxes.setdefault(self.name, queue.Queue())
        self.session, self.worker, self.bits = next(stage.numbers), next(stage.numbers), (1 << it for it in range(MOST_BITS))
        self.trace, self.requests, self.calls, self.edits, self.of_bob, self.shown = [], {}, {}, [], 0, 0
        self.is_cut_off, self.bob_is_cut_off = self.draw.random() < 0.6, self.draw.random() < 0.3
        self.was_slow = self.is_watching = self.has_burst = self.has_list = self.has_claim = self.needs_majority = False
        # The answers to edits that may need the cut-off node, and how many of those a claim has since taken to the majority.
        self.stranded = self.rescued = 0
        steps = {self._edit: 8, self._prepare: 2, self._send: 3, self._repeat: 2, self._by_worker: 1, self._read: 3, self._claim: 3, self._watch: 1}
        steps |= {self._bob_adds: 3, self._burst: 0.4, self._fail: 6, self._go_dark: 3, self._pass_all: 3}
        # Each seed leaves some kinds of step out, so that the others meet more often.
        self.steps = {step: weight * self.draw.choice([0, 1, 1, 2]) for step, weight in steps.items()} | {self._edit: 5, self._advance: 22}

    def run(self):
        members = self.stage.members
        for session, nodes in (self.session, members if self.is_cut_off else members[::-1]), (self.worker, members[-1:]):
            order = {"op": "open", "session": session, "nodes": nodes, "deadline": PATIENCE_S / 2, "patience": 30, "kind": "list", "name": self.name, "token": ""}
            self._need(any("answer" in self._end_of(self._order(order)) for _ in range(5)), "(setup) the client does not connect")
        self._end_of(self._call("add", "rice", BASE), self._pass_all)
        if self.draw.random() < 0.7:
            self._end_of(self._call("read"), self._pass_all)
        for _ in range(STEPS):
            self.draw.choices(list(self.steps), list(self.steps.values()))[0]()
            while self._hear(0.002):
                pass
        self._until(self._is_quiet, self._pass_all)
        self._need_reads()
        for edit in self.edits:
            if edit.status in ("unsent", "unknown") and self.draw.random() < 0.8:
                self._end_of(self._make(edit), self._pass_all)
        self._need_claims()
        self._until(self._is_quiet, self._pass_all)

    def judge(self, items):
        """For what the list has after the heal."""
        self._note(f"the list has {items.get('milk', 0):b} milk, and {items.get('rice', 0) - BASE} rice; Bob's milk is {self.of_bob:b}")
        milk, of_milk = items.get("milk", 0), [it for it in self.edits if it.item == "milk"]
        removals = [it for it in of_milk if it.is_removal() and it.status != "refused"]
        for edit in [it for it in of_milk if it.amount]:
            later = [it for it in removals if it.place > edit.place]
            self._need(not (edit.status == "refused" and (milk | self.shown) & edit.amount), f"{edit} has counted")
            self._need(not (milk & edit.amount and any(it.status == "answered" for it in later)), f"{edit} has outlived a later removal")
            self._need(milk & edit.amount or edit.status != "answered" or later, f"{edit} is gone, though no removal came after it")
        may_go = must_go = 0
        for removal in removals:
            may_go |= removal.maybe_seen
            must_go |= removal.surely_seen if removal.status == "answered" else 0
        self._need(not self.of_bob & ~may_go & ~milk, f"a removal has taken Bob's {self.of_bob & ~may_go & ~milk}, which it had not seen")
        self._need(not self.of_bob & must_go & milk, f"a removal has left Bob's {self.of_bob & must_go & milk}, which it had seen")
        self._need(not milk & ~self.of_bob & ~sum(it.amount for it in of_milk), "some milk has counted twice")
        sums = {BASE}
        for edit in [it for it in self.edits if it.item == "rice" and it.status != "refused"]:
            sums = {it + edit.amount for it in sums} | (set() if edit.status == "answered" else sums)
        self._need(items.get("rice") in sums, "the changes of the rice do not add up")

    def _is_quiet(self):
        return len(self.calls) <= self.is_watching and all(it.is_served is not None for it in self.requests.values())

    def _need(self, holds, why):
        if not holds:
            raise Broken(why)

    def _need_reads(self):
        """Only a session that needs both sides of the cut can read on neither."""
        if not self.needs_majority or (self.has_claim and self.rescued == self.stranded):
            self._need_an_answer(lambda: self._call("read"), "the session can read nowhere")

    def _need_claims(self):
        """It may stay stranded if it has read what it cannot send again: Bob's edit, or a copy of its own whose answer was lost."""
        cut_off = [it for it in self.requests.values() if it.fields["node"] == self.nodes[0].name]
        has_lost_answer = any(it.is_served and it.fate != "pass" and it.fields["verb"] not in ("read", "join") for it in cut_off)
        if not (self.has_list and (has_lost_answer or (self.bob_is_cut_off and self.of_bob))):
            self._need_an_answer(self._claim, "the session stays stranded")
            self._need_reads()

    def _need_an_answer(self, call, why):
        for _ in range(3):
            if "answer" in (end := self._end_of(call(), self._pass_all)):
                return
        # A token names only a few edits, so a burst can leave an item in doubt until the heal. The node then says so to anyone.
        is_disputed = end.get("refused") == "behind" and "an item may show" in self.nodes[-1].get(self.name).get("error", {}).get("message", "")
        self._need(self.was_slow or (is_disputed and self.has_burst), f"{why}, with {end.get('refused')}")

    def _note(self, text):
        self.trace.append(str(text))

    def _order(self, order, on_end=None):
        tag = self.stage.order(self.name, order)
        self.calls[tag] = on_end, (report := {})
        return report

    def _call(self, op, *args, on_end=None, session=None, **options):
        """Gives a dictionary that will have the report."""
        return self._order({"op": op, "args": args, "options": options, "session": session or self.session, "in_turn": True}, on_end)

    def _hear(self, seconds):
        try:
            line = self.inbox.get(timeout=seconds)
        except queue.Empty:
            return False
        if "request" in line:
            self.requests[line["number"]] = Request(line["number"], line["request"], line["came"])
        elif "served" in line:
            self.requests[line["number"]].is_served = line["served"]
        else:
            on_end, report = self.calls.pop(line["tag"])
            report.update(line)
            if isinstance(answer := line.get("answer"), dict) and answer.get("list"):
                self.shown |= (milk := answer["list"]["items"].get("milk", 0))
                self.has_list = True
                self._note(f"is shown {milk:b}")
            if on_end:
                on_end(line)
        return True

    def _until(self, holds, step=None):
        end = time.monotonic() + PATIENCE_S
        while not holds():
            self._need(time.monotonic() < end, "a call does not end")
            if step:
                step()
            if not holds():
                self._hear(0.05)

    def _end_of(self, report, step=None):
        self._until(lambda: report, step)
        return report

    def _new_edit(self):
        op = self.draw.choices(["add", "remove", "set", "change"], [6, 4, 1, 2])[0]
        if not (amount := op == "remove" or next(self.bits, 0)):
            return None
        amount = 0 if op == "remove" else -amount if op == "change" and self.draw.random() < 0.7 else amount
        self.edits.append(edit := Edit(op, "rice" if op == "change" else "milk", amount, {}, len(self.edits), self.shown))
        return edit

    def _edit(self):
        if not (edit := self._new_edit()):
            return
        if edit.op != "add" and self.draw.random() < 0.4:
            edit.options["only_seen"] = True
        if self.draw.random() < 0.3:
            edit.options["id"] = new_id()
        edit.takes_unseen = not edit.options
        self._make(edit)
        # By this answer the call has begun.
        self._end_of(self._call("token"))
        edit.maybe_seen |= self.shown | (self.of_bob if edit.takes_unseen else 0)

    def _prepare(self):
        if edit := self._new_edit():
            amount = {"add": "quantity", "set": "quantity", "change": "by"}.get(edit.op)
            end = self._end_of(self._call("prepare", {"op": edit.op, "item": edit.item, **({amount: edit.amount} if amount else {})}))
            self._need("answer" in end, f"`prepare` gives {end}")
            edit.text, edit.maybe_seen = end["answer"], self.shown
            self._note(f"prepares {edit}")

    def _make(self, edit):
        def on_end(end):
            edit.status = "answered" if "answer" in end else "refused" if "refused" in end else "unknown"
            self._need(edit.status != "refused" or not (edit.text or "id" in edit.options), f"{edit} is refused under its caller's id")
            if "unknown" in end and not edit.text:
                edit.options["id"] = end["unknown"]
            if end.get("last") in ("stale_token", "token_too_old"):
                edit.status = "unclear"
            edit.takes_unseen = False
            self._note(f"ends {edit} {end.get('refused') or end.get('last') or ''}")

        self._note(f"calls {edit}")
        edit.status = "busy"
        return self._call("send", edit.text, on_end=on_end) if edit.text else self._call(edit.op, *edit.args(), on_end=on_end, **edit.options)

    def _one_of(self, choices):
        return [self.draw.choice(choices)] if choices else []

    def _send(self):
        for edit in self._one_of([it for it in self.edits if it.status == "unsent"]):
            self._make(edit)

    def _repeat(self):
        for edit in self._one_of([it for it in self.edits if it.status == "unknown"]):
            self._make(edit)

    def _by_worker(self):
        for edit in self._one_of([it for it in self.edits if it.text]):
            self._note(f"a worker sends {edit}")
            self._call("send", edit.text, session=self.worker)

    def _read(self):
        self._note("reads")
        self._call("read", on_end=lambda end: self._note(f"the read ends {end.get('refused', '')}"))

    def _claim(self):
        def on_end(end):
            self._note(f"the claim ends {end.get('refused') or end.get('last') or ''}")
            if "answer" in end:
                self.has_claim, self.rescued = True, max(self.rescued, stranded)

        # An edit that the gateway has answered may have yet to end.
        stranded = self.stranded if all(it.status != "busy" for it in self.edits) and len(self.calls) <= self.is_watching else 0
        self._note("claims")
        return self._call("claim", "tea", "ann", on_end=on_end, brief=self.draw.random() < 0.5)

    def _watch(self):
        def on_end(_):
            self.is_watching = False

        if not self.is_watching:
            self.is_watching = True
            self._note("watches")
            self._call("next", on_end=on_end)

    def _bob_adds(self):
        if bit := next(self.bits, 0):
            self.nodes[0 if self.bob_is_cut_off else -1].add(self.name, "milk", quantity=bit)
            self.of_bob |= bit
            for edit in self.edits:
                edit.maybe_seen |= bit if edit.takes_unseen else 0
            self._note(f"Bob adds {bit}")

    def _burst(self):
        self._note("adds many")
        before, self.has_burst = len(self.requests), True
        ends = [self._call("add", f"item-{number}", 1) for number in range(BURST)]
        self._until(lambda: len(self.requests) > before or all(ends))
        while self._hear(0.02):
            pass
        burst = list(self.requests.values())[before:]
        for request in burst:
            self._forward(request)
        self._until(lambda: all(it.is_served is not None for it in burst))
        for request in burst:
            self._reply(request, "pass")

    def _forward(self, request):
        request.is_forwarded = True
        self.stage.gateway.say({"forward": request.number})
        self._note(f"  {request} arrives")

    def _reply(self, request, fate):
        request.fate = fate
        self.was_slow |= time.monotonic() - request.came > SLOW_S
        self.stage.gateway.say({"reply": [request.number, fate]})
        self._note(f"  {request} is told {fate if fate != 'pass' else 'its answer' if request.is_served else 'its error'}")
        if fate == "pass" and request.is_served and request.fields["verb"] != "join" and not request.fields.get("answered"):
            is_cut_off = request.fields["node"] == self.nodes[0].name
            # An edit's answer needs all that its token did, wherever it comes from.
            self.stranded += (is_cut_off or self.stranded > 0) and request.fields["verb"] not in ("read", "claim")
            self.needs_majority |= not is_cut_off

    def _movable(self):
        return [it for it in self.requests.values() if not it.is_forwarded or (it.is_served is not None and not it.fate)]

    def _move(self, request):
        self._reply(request, "pass") if request.is_forwarded else self._forward(request)

    def _advance(self):
        if not self._movable() and len(self.calls) > self.is_watching:
            self._hear(0.3)
        for request in self._one_of(self._movable()):
            self._move(request)

    def _pass_all(self):
        for request in self._movable():
            self._move(request)

    def _fail(self):
        """After `unknown` the request may still arrive. A refusal means that it never does, and `unauthenticated` ends the call."""
        for request in self._one_of([it for it in self._movable() if not it.fate]):
            fate = "unknown" if request.is_forwarded else self.draw.choice(["unknown", "no_replica", "unauthenticated", "unauthenticated"])
            self._refuse(request, fate)

    def _go_dark(self):
        """One call ends in Unknown, or all that are under way fail, with their joins."""
        is_of_all, doomed = self.draw.random() < 0.3, set()
        waiting = [it for it in self._movable() if not it.fate and (is_of_all or it.fields.get("id"))]
        for request in waiting if is_of_all else self._one_of(waiting):
            doomed.add(request.fields.get("id"))
            self._refuse(request, "unknown" if request.fields.get("id") or request.is_forwarded else "unauthenticated")
        while self._hear(0.25 if waiting else 0):
            for request in [it for it in self._movable() if it.fields.get("id") in doomed and not (it.fate or it.is_forwarded)]:
                self._refuse(request, "unauthenticated")

    def _refuse(self, request, fate):
        self._reply(request, fate)
        if not request.is_forwarded and (fate != "unknown" or self.draw.random() < 0.5):
            del self.requests[request.number]
