"""The edits that the caller has queued or been shown, and that are still pending in an outbox.

Those get their ids only when they are sent, so the session cannot name them. An edit that must take one, or that one could take, waits for it.
"""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from .effects import decreases
from .errors import Failed
from .sealed import Edit, items_of, parts_of, takes

STILL_QUEUED = "an edit of this item is still pending in the outbox; flush that first, or queue this edit too"


@dataclass(eq=False)
class Pending:
    items: set[str]
    """Those of which it leaves something to take."""
    lowered: set[str]
    """Those that it decreases."""
    id: str = ""
    """Once it is answered."""
    waiters: int = 0
    ended: asyncio.Event = field(default_factory=asyncio.Event)
    is_abandoned: bool = False
    """Its outbox has been closed."""
    later: list["Pending"] = field(default_factory=list)
    """Those that have come while a call waited for this one."""


class Backlog:
    def __init__(self) -> None:
        self._pending: set[Pending] = set()

    def add(self, edit: Edit) -> Pending:
        left = {part.get("item", "") for part in parts_of(edit) if part["op"] not in ("remove", "unset")}
        self._pending.add(pending := Pending(left, {part.get("item", "") for part in decreases(edit)}))
        for it in self._pending:
            if it.waiters:
                it.later.append(pending)
        return pending

    def end(self, pending: Pending) -> None:
        self._pending.discard(pending)
        pending.ended.set()

    @contextmanager
    def ahead_of(self, edit: Edit | None) -> Iterator[list[Pending]]:
        ahead = [it for it in self._pending if edit and _must_follow(edit, it)]
        for it in ahead:
            it.waiters += 1
        try:
            yield ahead
        finally:
            for it in ahead:
                it.waiters -= 1

    def check(self, prepared: Edit) -> None:
        """`prepare` can neither wait, nor seal a call that waits."""
        for it in self._pending:
            if (it.waiters and it.items & items_of(prepared)) or _must_follow(prepared, it):
                raise Failed("behind", STILL_QUEUED)


async def wait_until_ended(ahead: list[Pending], until: float) -> None:
    for it in ahead:
        try:
            if not it.ended.is_set():
                await asyncio.wait_for(it.ended.wait(), until - time.monotonic())
        except asyncio.TimeoutError:
            raise Failed("behind", STILL_QUEUED) from None


async def wait_for(ahead: list[Pending], edit: Edit, until: float) -> None:
    await wait_until_ended(ahead, until)
    if any(it.is_abandoned for it in ahead):
        raise Failed("behind", STILL_QUEUED)
    if any(it.ended.is_set() and _takes_from(edit, it) for it in {later for it in ahead for later in it.later} - set(ahead)):
        raise Failed("behind", "another tab has sent a later edit of this item first; look at the view, and decide again")


def _must_follow(edit: Edit, pending: Pending) -> bool:
    return _takes_from(edit, pending) or bool(items_of(edit) & pending.lowered)


def _takes_from(edit: Edit, pending: Pending) -> bool:
    return any(takes(part) != "nothing" and items_of(part) & pending.items for part in parts_of(edit))
