"""A client under test, in a process of its own.

The suite writes an order as a line of JSON. The process starts on it at once, beside any others, and ends it with a line
that has the order's `tag`, the Unix times `sent_us` and `answered_us` around the library's call, and its result:
`"answer": …`, or `"refused": code`, or `"unknown": id` with `last` and `token`. Answers have the shapes of the HTTP
API, without tokens. An order may name a `session`, so that one process can have several.
The calls of orders that say `in_turn` begin in the order of their lines, and are reported in the order of their ends.

    open      kind, name, token, perhaps copies. With nodes (nearest first; if only one, no other may be used) it makes a new client,
              from deadline, perhaps patience (or is_patient) and is_lazy (no node need be in reach), and for a secured
              cluster ca_file and credential, or a credential_file to read whenever it needs one. Else it uses the last
    token     the session's token
    new_id    an id from the session's client
    names     all the lists with the prefix in `args`
    receipts  a page of the feed, with `options`. Each receipt has `list`, `round` and, unless it is erased, `checkout`
    next_of   the next news of one watch on all the sessions whose numbers are in `args`: a `name`, with `shown` or `error`
    next      the next state of the session's watch. Where no call can end between the library's last look and the
              handing over, as with one thread, `sent_us` is taken at the end
    outbox    opens the session's outbox in the folder of its `args`. Then queue, view, flush and dismiss are its methods
    together  makes all of `calls` at once
    any other is a method of the session, with `args` and `options`
"""

import itertools
import json
import os
import subprocess
import sys
import threading
from concurrent.futures import Future
from pathlib import Path

from demo import BUILT, PATIENCE

HERE = Path(__file__).parent
COMMANDS = {
    "rust": [BUILT / "examples/conformance_driver"],
    "python": [sys.executable, HERE / "drivers/python.py"],
    "typescript": ["node", HERE / "drivers/typescript.mjs"],
}


class Refused(Exception):
    """Its argument is the code."""


class Unknown(Exception):
    def __init__(self, result):
        super().__init__(result)
        self.id, self.last, self.token = result["unknown"], result["last"], result["token"]


def call(op, *args, **options):
    return {"op": op, "args": args, "options": options}


def answer_of(report):
    match report:
        case {"refused": code}:
            raise Refused(code)
        case {"unknown": _} as result:
            raise Unknown(result)
        case {"answer": answer}:
            return without_nulls(answer)


class Driver:
    _numbers = itertools.count(1)

    def __init__(self, language):
        environment = {**os.environ, "PYTHONPATH": str(HERE.parent / "python/src")}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "encoding": "utf-8"}
        self._process = subprocess.Popen(COMMANDS[language], env=environment, **pipes)
        self._awaited, self._lock = {}, threading.Lock()
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def open(self, name, kind="list", token="", is_patient=False, **client):
        if is_patient:
            # A test that counts attempts must not have a node left because the machine is busy.
            client["patience"] = 30
        session = Session(self, next(self._numbers), name)
        session.order({"op": "open", "kind": kind, "name": name, "token": token, **client})
        return session

    def start(self, order):
        """A future of the whole report."""
        tag, report = next(self._numbers), Future()
        with self._lock:
            self._awaited[tag] = report
            print(json.dumps({**order, "tag": tag}), file=self._process.stdin, flush=True)
        return report

    def close(self):
        self._process.kill()
        self._reader.join()
        if not self._process.stdout.closed:
            self._process.communicate()

    def _read(self):
        for report in map(json.loads, self._process.stdout):
            self._awaited.pop(report.pop("tag")).set_result(report)
        for report in list(self._awaited.values()):
            report.set_exception(EOFError("the client has ended"))


class Session:
    def __init__(self, driver, number, name):
        self.driver, self.number, self.name = driver, number, name

    def __getattr__(self, op):
        return lambda *args, **options: self.order(call(op, *args, **options))

    def together(self, calls):
        return self.order({"op": "together", "calls": list(calls)})

    def start(self, order):
        return self.driver.start({**order, "session": self.number})

    def order(self, order):
        return answer_of(self.start(order).result(2 * PATIENCE))


def without_nulls(value):
    if isinstance(value, dict):
        return {key: without_nulls(field) for key, field in value.items() if field is not None}
    return value
