"""Records what the clients tell their callers while nodes and a gateway fail, and has `trellis check` judge it.

    python3 clients/conformance/faults.py [--rounds N] [--seed S] [--keep FOLDER] [rust] [python] [typescript]

The clients share their lists, so they are each other's rivals. Each round has every kind of fault once. It needs the
same builds as `suite.py`.
"""

import argparse
import collections
import contextlib
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path

from demo import BUILT, PATIENCE, REGIONS, Demo, eventually
from driver import COMMANDS, Driver, call
from gateway import Gateway

# Shorter than a fault, so that calls end in doubt and are made again.
DEADLINE = 2.5
FAULT_SECONDS = 5
CALM_SECONDS = 1.5
DISTURBED_SHARE = 0.15
LISTS = 3
ITEMS = ["milk", "eggs", "tea", "bread", "rice", "salt"]
CALLERS_OF_A_SESSION = 2
REPEATS = 4
WEIGHTS = {"add": 20, "change": 10, "set": 4, "remove": 6, "claim": 12, "release": 6, "checkout": 3, "read": 12, "outcome": 4}


def now_us():
    return time.time_ns() // 1000


class History:
    def __init__(self, path):
        self._file, self._lock = open(path, "w", encoding="utf-8"), threading.Lock()
        self.counts = collections.Counter()

    def call(self, language, session, order, report, **more):
        kind = next(kind for kind in ("answer", "refused", "unknown") if kind in report)
        op = "watch" if order["op"] == "next" else order["op"]
        line = {**order, "op": op, "session": session.number, "list": session.name, "result": {kind: report[kind]}}
        times = {"sent_us": report["sent_us"], "answered_us": report["answered_us"]}
        self._write({"call": {**line, **times, **more}}, (language, op, kind))

    def fault(self, kind, regions):
        self._write({"fault": {"other": {"kind": kind, "detail": " ".join(regions), "at_us": now_us()}}}, ("faults", kind, ""))

    def close(self):
        self._file.close()

    def _write(self, record, counted):
        with self._lock:
            print(json.dumps(record), file=self._file)
            self.counts[counted] += 1


class Shopper:
    """One session: callers that act at once, and a watch."""

    def __init__(self, language, session, history, ended):
        self.language, self.session, self.history, self.ended = language, session, history, ended
        self.round, self.ordered_ids = 0, []

    def make(self, order, **more):
        report = self.session.start(order).result(2 * PATIENCE)
        self.history.call(self.language, self.session, order, report, **more)
        return report

    def shop(self, draw):
        while not self.ended.done():
            order = self.choose(draw)
            if order["op"] not in ("read", "outcome") and draw.random() < 0.15:
                order["options"]["id"] = self.session.new_id()
            result = self.make(order)
            for _ in range(REPEATS):
                if "unknown" not in result or order["op"] == "outcome":
                    break
                time.sleep(draw.uniform(0, 0.5))
                order["options"]["id"] = result["unknown"]
                if "sync" in order["options"] and draw.random() < 0.3:
                    self.make(call("outcome", result["unknown"]))
                result = self.make(order)
            self.learn(result, draw)
            time.sleep(draw.uniform(0, 0.2))

    def choose(self, draw):
        (op,) = draw.choices(list(WEIGHTS), WEIGHTS.values())
        item, name = draw.choice(ITEMS), f"{self.language}-{self.session.number}"
        # No sum of such amounts equals another, so a quantity tells which edits count.
        large, small = draw.randrange(10**8, 10**9), draw.randrange(1, 10**6)
        sync = draw.choice(["reachable"] * 4 + ["session", "all"])
        match op:
            case "add" | "set":
                return call(op, item, large)
            case "change":
                return call(op, item, draw.choice([large, -small]))
            case "remove":
                return call(op, item)
            case "claim" | "release":
                return call(op, item, name, sync=sync)
            case "checkout":
                return call(op, name, self.round, sync=sync)
            case "outcome" if self.ordered_ids:
                return call(op, draw.choice(self.ordered_ids[-5:]))
        return call("read", ordered=draw.random() < 0.25)

    def learn(self, result, draw):
        answer = result.get("answer") or {}
        self.round = max(self.round, (answer.get("list") or {}).get("round", 0))
        if "outcome" in answer:
            self.ordered_ids.append(answer["id"])
        if result.get("refused") in ("behind", "session_unreachable") and draw.random() < 0.1:
            self.make(call("forget"))

    def watch(self, draw):
        while not self.ended.done():
            event = self.session.start(call("next"))
            wait([event, self.ended], return_when="FIRST_COMPLETED")
            if event.done():
                self.history.call(self.language, self.session, call("next"), event.result())
            # A slow reader leaves lists waiting in the stream.
            time.sleep(draw.choice([0, 0, 0.4]))


class Run:
    def __init__(self, languages, seed, history, stack):
        self.history, self.draw = history, random.Random(seed)
        self.demo = Demo()
        stack.callback(self.demo.stop)
        self.demo.mend()
        self.gateway = Gateway([self.demo.node(region) for region in REGIONS])
        stack.callback(self.gateway.stop)
        self.drivers = {language: Driver(language) for language in languages}
        for driver in self.drivers.values():
            stack.callback(driver.close)
        self.lists = []

    def round(self):
        faults = [("cut", 1), ("cut", 2), ("pause", 1), ("pause", 3), ("kill", 1)]
        for kind, count in self.draw.sample(faults, len(faults)):
            self.shop_through(kind, self.draw.sample(REGIONS, count))

    def shop_through(self, kind, regions):
        """New lists for each fault keep the edits in doubt few, and the check exact."""
        ended = Future()
        self.gateway.random(0, 0)
        shoppers = [shopper for _ in range(LISTS) for shopper in self.open_list(regions, ended)]
        self.gateway.random(self.draw.getrandbits(32), DISTURBED_SHARE)
        jobs = [job for shopper in shoppers for job in [shopper.watch] + [shopper.shop] * CALLERS_OF_A_SESSION]
        with ThreadPoolExecutor(len(jobs)) as threads:
            running = [threads.submit(job, random.Random(self.draw.getrandbits(64))) for job in jobs]
            try:
                time.sleep(CALM_SECONDS)
                self.history.fault(kind, regions)
                until = time.monotonic() + FAULT_SECONDS
                for group in [regions] if kind == "cut" else zip(regions):
                    getattr(self.demo, kind)(*group)
                time.sleep(max(0, until - time.monotonic()))
                self.demo.mend()
                time.sleep(CALM_SECONDS)
            finally:
                ended.set_result(None)
        for job in running:
            job.result()
        self.history.counts["gateway", "tricks", ""] += sum(it["fate"] != "pass" for it in self.gateway.log())

    def open_list(self, struck, ended):
        """Each language gets a session that starts where the fault will strike, and one that starts anywhere."""
        self.lists.append(name := f"list-{len(self.lists)}")
        fronts = {node["region"]: node for node in self.gateway.nodes}
        for language, driver in self.drivers.items():
            for home in self.draw.choice(struck), self.draw.choice(REGIONS):
                others = self.draw.sample([region for region in REGIONS if region != home], self.draw.choice([0, 4, 4]))
                place = fronts.get if self.draw.random() < 0.5 else self.demo.node
                session = driver.open(name, nodes=[place(region) for region in [home, *others]], deadline=DEADLINE)
                yield Shopper(language, session, self.history, ended)

    def read_finally(self):
        """An operation that was left in doubt may run late, so the lists must first have come to rest."""
        language, driver = next(iter(self.drivers.items()))
        readers = collections.defaultdict(list)
        for region in REGIONS:
            client = {"nodes": [self.demo.node(region)], "deadline": PATIENCE}
            for name in self.lists:
                readers[name].append(driver.open(name, **client))
                client = {}

        def at_rest(sessions):
            sessions[0].read(ordered=True)
            lists = [session.read()["list"] for session in sessions]
            time.sleep(1)
            return all(it == lists[0] for it in lists + [session.read()["list"] for session in sessions])

        def read(sessions):
            # If they never agree, it is for the checker to say how they differ.
            with contextlib.suppress(AssertionError):
                eventually("the replicas agree", lambda: at_rest(sessions))
            for session in sessions:
                session.forget()
                Shopper(language, session, self.history, None).make(call("read"), final=True)

        with ThreadPoolExecutor(16) as threads:
            list(threads.map(read, readers.values()))


def untried(counts, languages):
    """What would make a clean history worth nothing."""
    wanted = [(op, "answer") for op in ["add", "remove", "claim", "read", "watch"]]
    missing = [f"{language} {op} {kind}" for language in languages for op, kind in wanted if not counts[language, op, kind]]
    doubts = {language for language, _, kind in counts if kind == "unknown"}
    return missing + [f"{language} unknown" for language in languages if language not in doubts]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("languages", nargs="*", default=list(COMMANDS))
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="where to leave the history")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="trellis-faults-") as scratch:
        path = (options.keep or Path(scratch)) / "libraries.jsonl"
        path.parent.mkdir(parents=True, exist_ok=True)
        with contextlib.closing(History(path)) as history, contextlib.ExitStack() as stack:
            run = Run(options.languages, options.seed, history, stack)
            for _ in range(options.rounds):
                run.round()
            run.read_finally()
        for who in [*options.languages, "faults", "gateway"]:
            mine = sorted((f"{what} {kind}".strip(), count) for (it, what, kind), count in history.counts.items() if it == who)
            print(f"{who}: {', '.join(f'{count} {what}' for what, count in mine)}", flush=True)
        is_clean = subprocess.run([BUILT / "trellis", "check", path]).returncode == 0
    if missing := untried(history.counts, options.languages):
        sys.exit(f"the run had no {', '.join(missing)}")
    sys.exit(not is_clean)


if __name__ == "__main__":
    main()
