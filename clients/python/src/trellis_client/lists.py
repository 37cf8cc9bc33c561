"""Shopping lists: their operations, and the answers to them."""

import dataclasses
from collections.abc import Generator, Iterable
from contextlib import closing
from dataclasses import dataclass
from typing import Literal

from .node import Json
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
    fields: dict[str, str] = dataclasses.field(default_factory=dict)
    item_fields: dict[str, dict[str, str]] = dataclasses.field(default_factory=dict)
    """The fields of each item that has any, whatever its quantity."""


@dataclass(frozen=True)
class Receipt:
    items: dict[str, int]
    claims: dict[str, str]
    fields: dict[str, str] = dataclasses.field(default_factory=dict)
    item_fields: dict[str, dict[str, str]] = dataclasses.field(default_factory=dict)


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

    A call with an `id` may have been made before. So it raises `Unknown` where it would be refused, and an edit takes
    only what the session has seen. If its replica has more that matters, the error's `last` is `stale_token`.
    With `only_seen`, an edit takes what the session has seen and leaves the rest, whatever else its replica has.
    """

    def add(self, item: str, quantity: int = 1, *, id: str | None = None) -> Edited:
        return self._edit(id, op="add", item=item, quantity=quantity)

    def change(self, item: str, by: int, *, id: str | None = None, only_seen: bool = False) -> Edited:
        return self._edit(id, only_seen, op="change", item=item, by=by)

    def set(self, item: str, quantity: int, *, id: str | None = None, only_seen: bool = False) -> Edited:
        return self._edit(id, only_seen, op="set", item=item, quantity=quantity)

    def remove(self, item: str, *, id: str | None = None, only_seen: bool = False) -> Edited:
        """Takes the item's fields too."""
        return self._edit(id, only_seen, op="remove", item=item)

    def put(self, item: str | None, field: str, text: str, *, id: str | None = None, only_seen: bool = False) -> Edited:
        """Sets a text of up to 4 KiB. Without an item, the field is the list's own."""
        return self._edit(id, only_seen, op="put", item=item, field=field, text=text)

    def unset(self, item: str | None, field: str, *, id: str | None = None, only_seen: bool = False) -> Edited:
        return self._edit(id, only_seen, op="unset", item=item, field=field)

    def batch(self, edits: Iterable[Json], *, id: str | None = None, only_seen: bool = False) -> Edited:
        """Up to 100 edits such as `{"op": "add", "item": "milk"}` under one id, in order. All show, or none."""
        return self._edit(id, only_seen, op="batch", edits=edits)

    # A `writer` gains 30 days in which to repeat the edit, in place of a minute. Off, since the list stores each writer
    # for as long (cost not measured); give one if the device may be offline. See journal/sealed-edits-in-libraries.md.
    def prepare(self, edit: Json | Iterable[Json], *, id: str | None = None, writer: str | None = None) -> str:
        """Seals an edit, or a batch of them, with what the session has seen, and sends nothing.

        Any process may `send` the text any number of times, and it counts once. The session's later edits of the item
        come after it, and send it if need be. So prepare only what you mean to send.
        """
        return self._prepare(edit if isinstance(edit, dict) else {"op": "batch", "edits": edit}, id, writer)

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
    return List(dict(json["items"]), dict(json["claims"]), json["round"], json["position"], *_fields(json))


def _fields(json: Json) -> tuple[dict[str, str], dict[str, dict[str, str]]]:
    return dict(json.get("fields", {})), {item: dict(fields) for item, fields in json.get("item_fields", {}).items()}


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
        receipt=Receipt(receipt["items"], receipt["claims"], *_fields(receipt)) if receipt else None,
    )
