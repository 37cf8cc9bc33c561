"""Which node to try next, and when to stop. Every attempt of a call goes under one id, so none counts twice."""

import random
import time
from collections.abc import Callable, Generator, Sequence
from contextlib import closing
from typing import Literal

from .errors import Refused, TrellisError, Unknown
from .node import Failed, Json, Node

Effect = Literal["none", "edit", "ordered"]

FINAL = frozenset(
    "invalid unauthenticated forbidden not_found id_reused id_expired too_large session_lost".split()
)
# Another node may well serve what one has failed with these.
LOCAL = frozenset("unknown no_majority behind no_replica disk_full".split())
# A node answers within five seconds, if only with `unknown`.
ATTEMPT_SECONDS = 6.0
# More would turn an overload into a storm of retries.
ATTEMPTS_WHEN_OVERLOADED = 3
FIRST_PAUSE_SECONDS = 0.05
LONGEST_PAUSE_SECONDS = 1.0


class Attempts:
    """The attempts of one call so far."""

    def __init__(self, cluster: "Cluster", name: str, effect: Effect = "none", id: str = "") -> None:
        self._nodes, self._name, self._effect, self._id = cluster.nodes, name, effect, id
        self._until = time.monotonic() + cluster.deadline
        self._count = 0
        self._in_doubt = False
        self._tried: set[Node] = set()
        self.node = self._best(self._nodes)

    def timeout(self) -> float:
        return max(0.001, min(ATTEMPT_SECONDS, self._until - time.monotonic()))

    def failed(self, failure: Failed) -> None:
        """Returns when it is time to try `self.node`, or raises the call's error."""
        code = failure.code
        self._count += 1
        self._in_doubt |= code == "unknown" and self._effect != "none"
        self._tried.add(self.node)
        if code in FINAL or time.monotonic() >= self._until:
            raise self._error(failure) from failure
        # Only the node that has the first copy of a `remove` or a `set` is sure to recognise the second.
        stays = self._effect == "edit" and code == "unknown" and not self.node.is_shunned()
        untried = [node for node in self._nodes if node not in self._tried]
        if code in LOCAL and untried and not stays:
            self.node = self._best(untried)
            return
        may_pass = code == "unknown" or (code == "overloaded" and self._count < ATTEMPTS_WHEN_OVERLOADED)
        pause = min(FIRST_PAUSE_SECONDS * 2 ** min(self._count, 16), LONGEST_PAUSE_SECONDS)
        pause *= random.uniform(0.5, 1)
        if not (may_pass or self._in_doubt) or time.monotonic() + pause >= self._until:
            raise self._error(failure) from failure
        time.sleep(pause)
        if code in LOCAL and not stays:
            self._tried.clear()
            self.node = self._best(self._nodes)

    def _best(self, nodes: Sequence[Node]) -> Node:
        return min(nodes, key=lambda node: node.reluctance(self._name))

    def _error(self, last: Failed) -> TrellisError:
        # A refusal of a later attempt does not undo an earlier one.
        if self._in_doubt:
            return Unknown(self._id, str(last))
        return Refused("no_replica" if last.code == "unknown" else last.code, last.message)


class Cluster:
    def __init__(self, nodes: Sequence[Node], deadline: float) -> None:
        self.nodes, self.deadline = nodes, deadline

    def call(self, name: str, path: str, body: Json | None = None, effect: Effect = "none") -> Json:
        attempts = Attempts(self, name, effect, body["id"] if body else "")
        while True:
            try:
                return attempts.node.ask(path, body, attempts.timeout())
            except Failed as failure:
                attempts.failed(failure)

    def follow(self, name: str, path: Callable[[], str]) -> Generator[Json, None, None]:
        """The events of one stream after another, each opened at what `path` then gives."""
        attempts = Attempts(self, name)
        while True:
            was_served = False
            try:
                with closing(attempts.node.events(path(), attempts.timeout())) as events:
                    for event in events:
                        was_served = True
                        yield event
            except Failed as failure:
                if was_served:
                    time.sleep(FIRST_PAUSE_SECONDS)
                    attempts = Attempts(self, name)
                else:
                    attempts.failed(failure)
