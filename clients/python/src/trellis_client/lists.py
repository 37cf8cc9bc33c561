"""Shopping lists: their operations, and the answers to them."""

from collections.abc import Generator
from contextlib import closing
from dataclasses import dataclass
from typing import Literal

from .node import Json
from .repeats import Takes
from .subject import Edited, Subject, Sync

Verdict = Literal["won", "lost", "absent", "released", "not_held"]


@dataclass(frozen=True)
class List:
    items: dict[str, int]
    claims: dict[str, str]
    """The shopper who holds each claimed item."""
    round: int
    position: int
    """How many ordered operations the list has taken."""


@dataclass(frozen=True)
class Receipt:
    items: dict[str, int]
    claims: dict[str, str]


@dataclass(frozen=True)
class Outcome:
    verdict: Verdict
    position: int
    round: int
    stamp: str
    """Unique, and sortable as text."""
    holder: str | None
    """Of a claim that was won or lost."""
    quantity: int | None
    """Of a claim that was won."""
    receipt: Receipt | None
    """Of a checkout that was won."""


@dataclass(frozen=True)
class Decided:
    id: str
    outcome: Outcome
    unheard: list[str]
    """The regions whose latest edits the operation may have missed."""
    list: List | None
    """The agreed list right after the step, unless the call was `brief`."""


@dataclass(frozen=True)
class Shown:
    unheard: list[str]
    """Of an ordered read: the regions whose latest edits it may have missed."""
    unverified: bool
    """The replica has restarted and reaches no peer, so its disk might be an old one."""
    list: List


class Session(Subject):
    """One shopper's view of one list. It never goes back in time, whichever node answers.

    Threads may share it. Each call sees all those of the session that returned before it began.

    A call with an `id` may have been made before. So it raises `Unknown` where it would be refused, and a `remove`
    or `set` takes only what the session has been shown, has added itself, or was opened with.
    """

    def add(self, item: str, quantity: int = 1, *, id: str | None = None) -> Edited:
        return self._edit("add", "nothing", id, item=item, quantity=quantity)

    def change(self, item: str, by: int, *, id: str | None = None) -> Edited:
        takes: Takes = "part" if isinstance(by, int) and by < 0 else "nothing"
        return self._edit("change", takes, id, item=item, by=by)

    def set(self, item: str, quantity: int, *, id: str | None = None) -> Edited:
        return self._edit("set", "all", id, item=item, quantity=quantity)

    def remove(self, item: str, *, id: str | None = None) -> Edited:
        return self._edit("remove", "all", id, item=item)

    # Here and in `release` and `checkout`:
    # `sync`: "session" cut a claim's p50 from 127-159 ms to 98-148, but can miss others' edits; use it where those do
    # not matter (journal/one-round-trip.md). "all" misses none (wait not measured), but fails while a region is away;
    # use it where a refusal is the lesser harm (journal/succession.md).
    # `brief` saves sending the list (gain not measured). Off, so that the answer shows the agreed list; use it on
    # long lists. No journal entry covers it.
    def claim(
        self, item: str, shopper: str, *, id: str | None = None, sync: Sync = "reachable", brief: bool = False
    ) -> Decided:
        """Losing is an answer, not an error: look at the outcome's verdict."""
        return self._order("claim", id, item=item, shopper=shopper, sync=sync, brief=brief)

    def release(
        self, item: str, shopper: str, *, id: str | None = None, sync: Sync = "reachable", brief: bool = False
    ) -> Decided:
        return self._order("release", id, item=item, shopper=shopper, sync=sync, brief=brief)

    def checkout(
        self, shopper: str, round: int, *, id: str | None = None, sync: Sync = "reachable", brief: bool = False
    ) -> Decided:
        """Buys all that is on the list, if `round` is still the current one."""
        return self._order("checkout", id, shopper=shopper, round=round, sync=sync, brief=brief)

    # `ordered` gains other sessions' latest edits (wait not measured apart). Off, since it needs a majority; use it
    # when a stale answer will not do. No journal entry covers it.
    def read(self, *, ordered: bool = False) -> Shown:
        """An ordered read shows what a claim sent now would see, and needs a majority."""
        return _shown(self._read(ordered))

    def outcome(self, id: str) -> Outcome:
        """How the ordered operation with this id ended. Raises `Unknown` if none is recorded so far."""
        return _outcome(self._outcome(id))

    def watch(self) -> Generator[Shown, None, None]:
        """The list now, and again whenever it changes. It is never older than an answer that the session has had."""
        with closing(self._follow()) as events:
            yield from map(_shown, events)

    def _order(self, verb: str, id: str | None, **fields: object) -> Decided:
        answer = self._decide(verb, id, fields)
        after = _list(answer["list"]) if "list" in answer else None
        return Decided(answer["id"], _outcome(answer["outcome"]), answer["unheard"], after)


def _list(json: Json) -> List:
    # A watch keeps its last list to compare, and the caller may change this one.
    return List(dict(json["items"]), dict(json["claims"]), json["round"], json["position"])


def _shown(json: Json) -> Shown:
    return Shown(json.get("unheard", []), json.get("unverified", False), _list(json["list"]))


def _outcome(json: Json) -> Outcome:
    receipt = json.get("receipt")
    return Outcome(
        verdict=json["verdict"],
        position=json["position"],
        round=json["round"],
        stamp=json["stamp"],
        holder=json.get("holder"),
        quantity=json.get("quantity"),
        receipt=Receipt(receipt["items"], receipt["claims"]) if receipt else None,
    )
