"""Random users of one list through one library. `ledger.py` has the model that each of their lists is held against."""
import random
import tempfile
from dataclasses import dataclass, field

from ledger import Ledger, Sight
from rig import need, within

STEPS_OF_TABS = {"queue": 11.5, "look": 5, "kill": 1, "tab_prepares": 3, "tab_calls": 1, "tab_reads": 0.3}
OTHER_STEPS = {"prepare": 4, "send": 3, "send_itself": 1, "device_looks": 2, "call": 2, "handler_looks": 2, "hand_over": 1, "replay": 1, "check_out": 0.5}


@dataclass
class User:
    app: object
    session: Sight = field(default_factory=Sight)
    outbox: Sight = field(default_factory=Sight)
    has_called: bool = False
    called: set = field(default_factory=set)
    """Of a tab: what it has made through its session."""
    only_prepared: list = field(default_factory=list)
    """Its prepared edits that no call of its own can have sent, oldest first. A queued edit takes those only if it was shown them."""
    read: set = field(default_factory=set)
    """What its reads and claims have shown."""


@dataclass
class Store:
    folder: str
    tabs: list = field(default_factory=list)
    queued: set = field(default_factory=set)
    taking: set = field(default_factory=set)


@dataclass
class Edit:
    parts: list = field(default_factory=list)
    made: set = field(default_factory=set)
    takes: set = field(default_factory=set)

    def items(self) -> set[str]:
        return {part["item"] for part in self.parts}

    def has_counted_for(self, sight):
        sight.needs |= self.made
        sight.saw_go |= self.takes


def parts_of(choices):
    def amount(op, mark):
        return {} if op == "remove" else {"by": -mark.amount} if op == "change" else {"quantity": mark.amount}
    return [{"op": op, "item": item, **amount(op, mark)} for item, op, mark in choices]


class Household:
    """`open_app` starts a process, which has a method `open_anew` for a new client and session.

    In a secured cluster it also has `log_in`, without which its credential expires.
    """

    def __init__(self, name, seed, folder, open_app):
        self.name, self.random, self.open_app = name, random.Random(seed), open_app
        self.ledger, self.steps = Ledger(self.check), []
        self.prepared, self.unsent, self.sent, self.stored_calls = {}, [], [], []
        self.adds = self.round = 0
        # The process whose call is overdue. It need not be answered unless one of its ways works.
        self.stalled = None
        self.stores = [Store(tempfile.mkdtemp(dir=folder)) for _ in range(2)]
        for store in self.stores:
            store.tabs = [self.open_tab(store) for _ in range(2)]
        self.device, self.handler, self.worker = User(open_app(name, credential_lasts_s=2)), User(open_app(name)), open_app(name)

    def check(self, holds, why):
        need(holds, f"{self.name}: {why}, after {self.steps}")

    def note(self, *words):
        self.steps[-1] += "".join(f" {word}" for word in words)

    def step(self):
        weights = STEPS_OF_TABS | OTHER_STEPS
        kind = self.random.choices(list(weights), list(weights.values()))[0]
        if kind in STEPS_OF_TABS:
            store, number = self.random.choice(self.stores), self.random.randrange(2)
            self.steps.append(f"{self.stores.index(store)}.{number} {kind}")
            getattr(self, kind)(store, store.tabs[number])
        else:
            self.steps.append(kind)
            getattr(self, kind)()

    def choose(self, sight):
        """An add, an edit that takes something, or both in a batch, as for a rename."""
        choices = []
        if sight.items() and self.random.random() < 0.6:
            item, op = self.random.choice(sight.items()[-3:]), self.random.choice(["remove", "remove", "set", "change"])
            mark = op != "remove" and self.ledger.new_mark(item, op)
            choices.append((item, op if mark else "remove", mark))
        while not choices or (len(choices) == 1 and choices[0][1] != "add" and self.random.random() < 0.5):
            self.adds += 1
            item = f"item-{self.adds // 4 + self.random.randrange(2):02}"
            if (mark := self.ledger.new_mark(item, "add")) and all(it[0] != item or it[1] == "remove" for it in choices):
                choices.append((item, "add", mark))
        return choices

    def make(self, sight, choices):
        edit = Edit(parts_of(choices), {mark for _, _, mark in choices if mark})
        for choice in choices:
            edit.takes |= self.ledger.edit(sight, *choice)
        self.note([tuple(part.values()) for part in edit.parts])
        return edit

    def settle(self, app, op, *args, **options):
        """Makes a call until it is answered."""
        last = {}

        def is_answered():
            last.clear()
            last.update(app.call(op, *args, **options))
            if "unknown" in last:
                options["id"] = last["unknown"]
            return "answer" in last

        if not within(4, is_answered):
            self.stalled = app
            self.check(within(90, is_answered), f"a {op} is never answered, though one of its ways works: {last}")
            self.stalled = None
        return last["answer"]

    def open_tab(self, store, needs=()):
        tab = User(self.open_app(self.name), outbox=Sight(needs=set(needs)))
        tab.app.must("outbox", store.folder)
        self.steps = self.steps or ["open"]
        self.look(store, tab)
        return tab

    def kill(self, store, tab):
        tab.app.close()
        # A reloaded tab may lack a pending edit that takes something, and so the add in the same batch.
        store.tabs[store.tabs.index(tab)] = self.open_tab(store, tab.outbox.needs - store.taking)

    def look(self, _, tab):
        view = tab.app.must("view")
        self.note(list(view["list"]["items"].items())[-4:])
        self.check(not view["failed"], f"queued edits have failed: {view['failed']}")
        tab.outbox.knows = self.ledger.show("a view", tab.outbox, view["list"]["items"]) | tab.called
        tab.session.knows |= tab.outbox.knows
        tab.session.may_know |= tab.outbox.may_know

    def queue(self, store, tab):
        if self.random.random() < 0.6:
            self.look(store, tab)
        # Only the library can tell when a view has surely caught up with the session's answers.
        if tab.has_called:
            unseen = {mark for edit in tab.only_prepared for mark in edit.made} - tab.read
            tab.outbox.may_know |= tab.session.knows - unseen | tab.session.may_know
        edit = self.make(tab.outbox, self.choose(tab.outbox))
        is_double_click = not edit.made and self.random.random() < 0.5
        for _ in range(1 + is_double_click):
            tab.app.must("queue", edit.parts)
        edit.has_counted_for(tab.outbox)
        store.queued |= edit.made
        if edit.parts[0]["op"] != "add":
            store.taking |= edit.made
        tab.session.knows |= edit.made

    def tab_prepares(self, _, tab):
        """Without another look."""
        has_flushed = self.random.random() < 0.7 and "answer" in tab.app.call("flush", seconds=1)
        report = self.prepare_in(tab, "tab")
        self.check("answer" in report or (report.get("refused") == "behind" and not has_flushed), f"`prepare` gave {report}")

    def tab_calls(self, _, tab):
        edit = self.make(tab.session, self.choose(tab.session))
        self.settle(tab.app, "batch", edit.parts, only_seen=True)
        edit.has_counted_for(tab.session)
        tab.has_called, items = True, edit.items()
        for earlier in tab.only_prepared[::-1]:
            if earlier.items() & items:
                items |= earlier.items()
                tab.only_prepared.remove(earlier)
        tab.called |= edit.made
        tab.outbox.knows |= edit.made

    def tab_reads(self, store, tab):
        self.read_or_claim(tab)
        self.look(store, tab)

    def prepare_in(self, user, writer):
        choices = self.choose(user.session)
        report = user.app.call("prepare", parts_of(choices), writer=writer)
        if text := report.get("answer"):
            self.prepared[text] = self.make(user.session, choices)
            self.unsent.append(text)
            user.only_prepared.append(self.prepared[text])
        return report

    def prepare(self):
        report = self.prepare_in(self.device, "device")
        self.check("answer" in report, f"`prepare` gave {report}")

    def send(self):
        if self.unsent:
            self.send_by_worker(self.random.choice(self.unsent + self.sent[-2:]))

    def send_by_worker(self, text):
        if "answer" in self.worker.call("send", text) and text in self.unsent:
            self.note(self.prepared[text].parts)
            self.unsent.remove(text)
            self.sent.append(text)

    def send_itself(self):
        """The text may be a tab's."""
        for text in self.unsent[-1:]:
            self.note(self.prepared[text].parts, list(self.device.app.call("send", text))[:1])
            self.device.session.may_know |= self.prepared[text].made

    def device_looks(self):
        if self.device.app.log_in:
            self.device.app.log_in()
        self.read_or_claim(self.device)

    def handler_looks(self):
        self.read_or_claim(self.handler)

    def read_or_claim(self, user):
        kind, item = self.random.choice(["read", "read", "claim", "brief"]), f"item-{self.adds // 4:02}"
        if kind == "read":
            answer = user.app.call("read").get("answer")
        else:
            answer = user.app.call("claim", item, "ann", brief=kind == "brief", for_s=1).get("answer")
        if answer and kind != "brief":
            self.note(kind, list(answer["list"]["items"].items())[-4:])
            user.read |= self.ledger.show(f"a {kind}", user.session, answer["list"]["items"])
        elif answer and answer["outcome"]["verdict"] == "won":
            self.note(kind, told := {item: answer["outcome"]["quantity"]})
            user.read |= self.ledger.show("a brief claim", user.session, told, only=item)
        user.session.knows |= user.read

    def call(self):
        """The handler stores each call's id and token first. It may crash before it learns the result."""
        app, edit = self.handler.app, self.make(self.handler.session, self.choose(self.handler.session))
        id, token = app.must("new_id"), app.must("token")
        self.stored_calls.append((edit.parts, id, token))
        if self.random.random() < 0.4:
            first = app.call("batch", edit.parts, id=id, only_seen=True)
            self.note("crash", list(first)[:1])
            app.open_anew(self.random.choice([token, first.get("token", token)]))
        self.settle(app, "batch", edit.parts, id=id, only_seen=True)
        edit.has_counted_for(self.handler.session)

    def hand_over(self):
        self.handler.app.open_anew(self.handler.app.must("token"))

    def replay(self):
        """A call that has counted must change nothing, however it ends."""
        if self.stored_calls:
            parts, id, token = self.random.choice(self.stored_calls[-3:])
            self.worker.open_anew(token, session=2)
            first = self.random.choice(["", "read", "claim"])
            if first == "read":
                self.worker.call("read", session=2)
            if first == "claim":
                self.worker.call("claim", parts[0]["item"], "ann", session=2, brief=True, for_s=1)
            if self.random.random() < 0.3:
                end = self.worker.call("send", self.worker.must("prepare", parts, session=2, id=id), session=2)
            else:
                end = self.worker.call("batch", parts, session=2, id=id, only_seen=True)
            self.note(first, parts, list(end)[:1])

    def check_out(self):
        answer = self.settle(self.handler.app, "checkout", "ann", self.round, brief=True)
        self.check(answer["outcome"]["verdict"] == "won", f"the only checkout of its round has lost: {answer}")
        self.note(receipt := answer["outcome"]["receipt"]["items"])
        self.ledger.buy(self.handler.session, receipt)
        self.round += 1

    def sends_the_rest(self):
        for text in list(self.unsent):
            self.send_by_worker(text)
        return not self.unsent

    def finish(self):
        """For when all faults are over."""
        self.steps.append("finish")
        for store in self.stores:
            store.tabs.pop().app.close()
            app = store.tabs[0].app
            app.must("flush", seconds=90)
            self.ledger.show("a read after a flush", Sight(needs=set(store.queued)), self.settle(app, "read")["list"]["items"])
        self.check(within(60, self.sends_the_rest), "prepared edits are never answered")
        for store in self.stores:
            tab = store.tabs[0]
            within(30, lambda tab=tab: not any(self.ledger.faults_of_last(tab.app.viewed())))
            lacking, extra = self.ledger.faults_of_last(last := tab.app.viewed())
            self.check(not (lacking or extra), f"in the end a view lacks {lacking or 'nothing'}, and has {extra or 'nothing'} too many: {last}")
            self.look(store, tab)
