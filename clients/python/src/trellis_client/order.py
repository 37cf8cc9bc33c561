"""Keeps a session's concurrent edits of one item in the order in which they were made.

Otherwise a `remove` could miss the add before it, or take the one after it. Increases commute, and so do decreases, so
a run of either leaves together. Any other edit waits until the run before it has ended.
"""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from .sealed import Edit, Takes, items_of, takes


@dataclass
class _Run:
    takes: Takes
    previous_end: threading.Event | None
    end: threading.Event = field(default_factory=threading.Event)
    turns: int = 0


class Order:
    def __init__(self) -> None:
        self._latest: dict[str, _Run] = {}
        self._lock = threading.Lock()

    @contextmanager
    def turn(self, edit: Edit) -> Iterator[None]:
        """The earlier calls have earlier deadlines, so the wait needs none."""
        kind = takes(edit)
        with self._lock:
            runs = {item: self._join(item, kind) for item in items_of(edit)}
        try:
            for run in runs.values():
                if run.previous_end:
                    run.previous_end.wait()
            yield
        finally:
            with self._lock:
                for item, run in runs.items():
                    self._leave(item, run)

    def _join(self, item: str, kind: Takes) -> _Run:
        run = self._latest.get(item)
        if run is None or run.takes != kind or kind == "all":
            run = self._latest[item] = _Run(kind, run.end if run else None)
        run.turns += 1
        return run

    def _leave(self, item: str, run: _Run) -> None:
        run.turns -= 1
        if not run.turns:
            run.end.set()
            if self._latest.get(item) is run:
                del self._latest[item]
