"""Counters: additions merge freely, while resetting and taking are ordered."""

from dataclasses import dataclass

from .subject import Edited, Subject, Sync
from .wire import Json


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


class AsyncCounter(Subject):
    """A session on one counter."""

    async def add(self, amount: int = 1, *, id: str | None = None) -> Edited:
        """The amount may be negative."""
        return await self._edit(id, op="add", amount=amount)

    def prepare(self, amount: int = 1, *, id: str | None = None, writer: str | None = None) -> str:
        """Seals an addition, as `AsyncSession.prepare` does an edit."""
        return self._prepare({"op": "add", "amount": amount}, id, writer)

    # `claim` in lists.py says what each `sync` gains, and when to use it. None was measured on counters.
    async def take(self, amount: int, *, exact: bool = False, id: str | None = None, sync: Sync = "reachable") -> CounterDecided:
        """Takes this much, or what there is if that is less. With `exact` it then takes nothing."""
        return await self._order("take", id, amount=amount, sync=sync, **({"exact": True} if exact else {}))

    async def reset(self, *, id: str | None = None, sync: Sync = "reachable") -> CounterDecided:
        """Takes away all that it sees. Additions that it does not see count afterwards."""
        return await self._order("reset", id, sync=sync)

    # `ordered` gains other sessions' latest edits (wait not measured apart). Off, since it needs a majority; use it
    # when a stale answer will not do. No journal entry covers it.
    async def read(self, *, ordered: bool = False) -> CounterShown:
        answer = await self._read(ordered)
        state = CounterState(answer["counter"]["value"], answer["counter"]["position"])
        return CounterShown(state, answer.get("unheard", []), answer.get("unverified", False))

    async def outcome(self, id: str) -> CounterOutcome:
        return _outcome(await self._outcome(id))

    async def _order(self, verb: str, id: str | None, **fields: object) -> CounterDecided:
        answer = await self._decide(verb, id, fields)
        return CounterDecided(answer["id"], _outcome(answer["outcome"]), answer["unheard"])


def _outcome(json: Json) -> CounterOutcome:
    return CounterOutcome(json["taken"], json["left"], json["position"], json["stamp"])
