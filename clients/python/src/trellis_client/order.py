"""Keeps a session's concurrent edits of one item in the order in which they were made.

Otherwise a `remove` could miss the add before it, or take the one after it. Increases commute, and so do decreases, so
a run of either leaves together. Any other edit waits until the run before it has ended.
"""

import asyncio
from dataclasses import dataclass

from .sealed import Edit, Takes, items_of, takes


@dataclass(slots=True)
class Run:
    item: str
    takes: Takes
    start: asyncio.Event | None
    """`None` once the runs before it have ended."""
    next: "Run | None" = None
    turns: int = 0


class Order:
    def __init__(self) -> None:
        self._latest: dict[str, Run] = {}

    def join(self, edit: Edit) -> list[Run]:
        """The edit may be sent once each of these has started, and must then `leave` them."""
        # A prepared decrease may name one that is under way.
        kind = "all" if takes(edit) == "part" and edit.get("after") else takes(edit)
        return [self._join(item, kind) for item in items_of(edit)]

    def leave(self, runs: list[Run]) -> None:
        for run in runs:
            run.turns -= 1
            # A run whose calls were all cancelled while they waited ends only after those before it.
            while not run.turns and not run.start:
                if not run.next:
                    del self._latest[run.item]
                    break
                run = run.next
                if run.start:
                    run.start.set()
                run.start = None

    def _join(self, item: str, kind: Takes) -> Run:
        run = latest = self._latest.get(item)
        if run is None or run.takes != kind or kind == "all":
            run = self._latest[item] = Run(item, kind, asyncio.Event() if latest else None)
            if latest:
                latest.next = run
        run.turns += 1
        return run
