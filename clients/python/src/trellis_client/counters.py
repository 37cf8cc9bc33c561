"""Counters: additions merge freely, while resetting and taking are ordered."""

from dataclasses import dataclass

from .node import Json
from .subject import Edited, Subject, Sync


@dataclass(frozen=True)
class CounterState:
    value: int
    position: int
    """How many ordered operations the counter has taken."""


@dataclass(frozen=True)
class CounterOutcome:
    """The operation saw `taken + left`."""

    taken: int
    left: int
    position: int
    stamp: str


@dataclass(frozen=True)
class CounterDecided:
    id: str
    outcome: CounterOutcome
    unheard: list[str]
    """The regions whose latest additions the operation may have missed."""


@dataclass(frozen=True)
class CounterShown:
    counter: CounterState
    unheard: list[str]
    unverified: bool


class Counter(Subject):
    """A session on one counter. Threads may share it."""

    def add(self, amount: int = 1, *, id: str | None = None) -> Edited:
        """The amount may be negative."""
        return self._edit(id, op="add", amount=amount)

    def prepare(self, amount: int = 1, *, id: str | None = None, writer: str | None = None) -> str:
        """Seals an addition, as `Session.prepare` does an edit."""
        return self._prepare({"op": "add", "amount": amount}, id, writer)

    # `claim` in lists.py says what each `sync` gains, and when to use it. None was measured on counters.
    def take(self, amount: int, *, id: str | None = None, sync: Sync = "reachable") -> CounterDecided:
        """Takes this much, or what there is if that is less."""
        return self._order("take", id, amount=amount, sync=sync)

    def reset(self, *, id: str | None = None, sync: Sync = "reachable") -> CounterDecided:
        """Takes away all that it sees. Additions that it does not see count afterwards."""
        return self._order("reset", id, sync=sync)

    # `ordered` gains other sessions' latest edits (wait not measured apart). Off, since it needs a majority; use it
    # when a stale answer will not do. No journal entry covers it.
    def read(self, *, ordered: bool = False) -> CounterShown:
        answer = self._read(ordered)
        state = CounterState(answer["counter"]["value"], answer["counter"]["position"])
        return CounterShown(state, answer.get("unheard", []), answer.get("unverified", False))

    def outcome(self, id: str) -> CounterOutcome:
        return _outcome(self._outcome(id))

    def _order(self, verb: str, id: str | None, **fields: object) -> CounterDecided:
        answer = self._decide(verb, id, fields)
        return CounterDecided(answer["id"], _outcome(answer["outcome"]), answer["unheard"])


def _outcome(json: Json) -> CounterOutcome:
    return CounterOutcome(json["taken"], json["left"], json["position"], json["stamp"])
