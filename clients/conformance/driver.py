"""One session of a client under test, in a process of its own.

The suite writes an order as a line of JSON, and the process answers with one: `{"answer": …}`,
`{"refused": code}` or `{"unknown": id}`. Answers have the shapes of the HTTP API, without tokens.

    open      kind, name, token, nodes (nearest first; if only one, no other may be used), deadline,
              and for a secured cluster ca_file and credential
    token     the session's token
    next      the next state of the session's watch
    together  makes all of `calls` at once
    any other is a method of the session, with `args` and `options`
"""

import json
import os
import select
import subprocess
import sys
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
    """Its argument is the id."""


def call(op, *args, **options):
    return {"op": op, "args": args, "options": options}


class Driver:
    def __init__(self, language):
        environment = {**os.environ, "PYTHONPATH": str(HERE.parent / "python/src")}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "encoding": "utf-8"}
        self._process = subprocess.Popen(COMMANDS[language], env=environment, **pipes)

    def __getattr__(self, op):
        return lambda *args, **options: self.order(call(op, *args, **options))

    def together(self, calls):
        return self.order({"op": "together", "calls": list(calls)})

    def order(self, order):
        print(json.dumps(order), file=self._process.stdin, flush=True)
        assert select.select([self._process.stdout], [], [], 2 * PATIENCE)[0], f"no answer to {order}"
        line = self._process.stdout.readline()
        assert line, f"the client fell over at {order}"
        match json.loads(line):
            case {"refused": code}:
                raise Refused(code)
            case {"unknown": id}:
                raise Unknown(id)
            case {"answer": answer}:
                return _without_nulls(answer)

    def close(self):
        self._process.kill()
        self._process.communicate()


def _without_nulls(value):
    if isinstance(value, dict):
        return {key: _without_nulls(field) for key, field in value.items() if field is not None}
    return value
