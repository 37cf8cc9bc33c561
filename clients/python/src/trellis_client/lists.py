"""The operations on a shopping list."""

from collections.abc import AsyncGenerator, Iterable, Mapping
from contextlib import closing
from functools import partial

from .outbox import AsyncOutbox, Carrier
from .sealed import one_or_batch
from .shapes import Checkout, Decided, Outcome, Shown, to_list, to_outcome, to_shown
from .stores import Store
from .subject import Edited, Subject, Sync
from .wire import Json


class AsyncSession(Subject):
    """One shopper's view of one list. It never goes back in time, whichever node answers.

    Calls may run concurrently. Each sees all those of the session that returned before it began.

    A call with an `id` may have been made before. So it raises `Unknown` where it would be refused, and an edit takes
    only what the session has seen. If its replica has more that matters, the error's `last` is `stale_token`.
    With `only_seen`, an edit takes what the session has seen and leaves the rest, whatever else its replica has.
    """

    async def add(self, item: str, quantity: int = 1, *, id: str | None = None) -> Edited:
        return await self._edit(id, op="add", item=item, quantity=quantity)

    async def change(self, item: str, by: int, *, id: str | None = None, only_seen: bool = False) -> Edited:
        return await self._edit(id, only_seen, op="change", item=item, by=by)

    async def set(self, item: str, quantity: int, *, id: str | None = None, only_seen: bool = False) -> Edited:
        return await self._edit(id, only_seen, op="set", item=item, quantity=quantity)

    async def remove(self, item: str, *, id: str | None = None, only_seen: bool = False) -> Edited:
        """Takes the item's fields too."""
        return await self._edit(id, only_seen, op="remove", item=item)

    async def put(self, item: str | None, field: str, text: str, *, id: str | None = None, only_seen: bool = False) -> Edited:
        """Sets a text of up to 4 KiB. Without an item, the field is the list's own."""
        return await self._edit(id, only_seen, op="put", item=item, field=field, text=text)

    async def unset(self, item: str | None, field: str, *, id: str | None = None, only_seen: bool = False) -> Edited:
        return await self._edit(id, only_seen, op="unset", item=item, field=field)

    async def batch(self, edits: Iterable[Json], *, id: str | None = None, only_seen: bool = False) -> Edited:
        """Up to 100 edits such as `{"op": "add", "item": "milk"}` under one id, in order. All show, or none."""
        return await self._edit(id, only_seen, op="batch", edits=edits)

    # A `writer` gains 30 days in which to repeat the edit, in place of a minute. Off, since the list stores each writer
    # for as long (cost not measured); give one if the device may be offline. See journal/sealed-edits-in-libraries.md.
    def prepare(self, edit: Json | Iterable[Json], *, id: str | None = None, writer: str | None = None) -> str:
        """Seals an edit, or a batch of them, with what the session has seen, and sends nothing.

        Any process may `send` the text any number of times, and it counts once. The session's later edits of the item
        come after it, and send it if need be. So prepare only what you mean to send.
        """
        return self._prepare(one_or_batch(edit), id, writer)

    # Here and in `keep`, `release` and `checkout`:
    # `sync`: "session" cut a claim's p50 from 127-159 ms to 98-148, but can miss others' edits; use it where those do
    # not matter (journal/one-round-trip.md). "all" misses none (wait not measured), but fails while a region is away;
    # use it where a refusal is the lesser harm (journal/succession.md).
    # `brief` saves sending the list (gain not measured). Off, so that the answer shows the agreed list; use it on
    # long lists. No journal entry covers it.
    async def claim(
        self,
        item: str,
        shopper: str,
        *,
        for_s: int | None = None,
        id: str | None = None,
        sync: Sync = "reachable",
        brief: bool = False,
    ) -> Decided:
        """Losing is an answer, not an error: look at the outcome's verdict.

        With `for_s`, the claim ends by itself after so many seconds, up to a week.
        """
        return await self._order("claim", id, item=item, shopper=shopper, for_s=for_s, sync=sync, brief=brief)

    async def claim_all(
        self,
        items: Iterable[str],
        shopper: str,
        *,
        for_s: int | None = None,
        id: str | None = None,
        sync: Sync = "reachable",
        brief: bool = False,
    ) -> Decided:
        """Wins all of up to 100 items, or none. The outcome has their `quantities`, or else the first `item` in the way."""
        names = [items] if isinstance(items, str) else list(items)
        return await self._order("claim", id, items=names, shopper=shopper, for_s=for_s, sync=sync, brief=brief)

    async def keep(
        self,
        item: str,
        shopper: str,
        *,
        for_s: int | None = None,
        id: str | None = None,
        sync: Sync = "reachable",
        brief: bool = False,
    ) -> Decided:
        """Confirms a claim that the shopper holds, so that it no longer ends by itself. With `for_s` it gets a new end."""
        return await self._order("keep", id, item=item, shopper=shopper, for_s=for_s, sync=sync, brief=brief)

    async def keep_all(
        self,
        items: Iterable[str],
        shopper: str,
        *,
        for_s: int | None = None,
        id: str | None = None,
        sync: Sync = "reachable",
        brief: bool = False,
    ) -> Decided:
        """The same for up to 100 items. If one is not held, the outcome has that `item`, and nothing changes."""
        names = [items] if isinstance(items, str) else list(items)
        return await self._order("keep", id, items=names, shopper=shopper, for_s=for_s, sync=sync, brief=brief)

    async def release(
        self, item: str, shopper: str, *, id: str | None = None, sync: Sync = "reachable", brief: bool = False
    ) -> Decided:
        return await self._order("release", id, item=item, shopper=shopper, sync=sync, brief=brief)

    async def checkout(
        self,
        shopper: str,
        round: int,
        *,
        expect: Mapping[str, int] | None = None,
        id: str | None = None,
        sync: Sync = "reachable",
        brief: bool = False,
    ) -> Decided:
        """Buys all that is on the list, if `round` is still the current one.

        With `expect`, only if the list's items are just those. Otherwise the verdict is `changed`, and nothing is bought.
        """
        condition = {} if expect is None else {"expect": dict(expect)}
        return await self._order("checkout", id, shopper=shopper, round=round, sync=sync, brief=brief, **condition)

    async def erase(self, *, id: str | None = None, sync: Sync = "reachable") -> Decided:
        """Takes away all the items, fields, claims and receipts that it sees, and opens the next round.

        Two hours later their text is on no connected node's disk. An edit that it has not seen stays, so look at `unheard`.
        """
        return await self._order("erase", id, sync=sync)

    # `ordered` gains other sessions' latest edits (wait not measured apart). Off, since it needs a majority; use it
    # when a stale answer will not do. No journal entry covers it.
    async def read(self, *, ordered: bool = False) -> Shown:
        """An ordered read shows what a claim sent now would see, and needs a majority."""
        return to_shown(await self._read(ordered))

    async def outcome(self, id: str) -> Outcome:
        """How the ordered operation with this id ended. Raises `Unknown` if none is recorded so far."""
        return to_outcome(await self._outcome(id))

    async def receipt(self, round: int) -> Checkout:
        """The checkout that ended this round. Refused with `not_found` until then, and with `id_expired` after a day."""
        answer = await self._get("receipts", round, "outcome")
        return Checkout(answer["shopper"], to_outcome(answer["outcome"]))

    async def watch(self) -> AsyncGenerator[Shown, None]:
        """The list now, and again whenever it changes. It is never older than an answer that the session has had.

        Once it has shown a list, it outlasts any outage.
        """
        with closing(self._follow()) as watch:
            while True:
                yield to_shown(await watch.next())

    async def outbox(self, store: Store) -> AsyncOutbox:
        """Opens this list's queue of edits in `store`, and sends them through this session. It needs no connection."""
        carrier = Carrier(self._cluster, self._past.get(), partial(self._send_sealed, is_queued=True), self._join, self._follow)
        return await AsyncOutbox.open(self.name, carrier, store)

    async def _order(self, verb: str, id: str | None, **fields: object) -> Decided:
        answer = await self._decide(verb, id, fields)
        after = to_list(answer["list"]) if "list" in answer else None
        return Decided(answer["id"], to_outcome(answer["outcome"]), answer["unheard"], after)
