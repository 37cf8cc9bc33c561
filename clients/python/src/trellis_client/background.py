"""The event loop on which blocking calls run. Each process has one, on a thread of its own."""

import asyncio
import threading
from collections.abc import Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

from .forks import PerProcess

T = TypeVar("T")


class _Background:
    def __init__(self, inherited: "_Background | None" = None) -> None:
        # Collecting the parent's loop would close its tasks, and through them touch sockets that the parent still uses.
        self._inherited = inherited
        self._starting = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None

    def loop(self) -> asyncio.AbstractEventLoop:
        with self._starting:
            if self._loop is None:
                self._loop = asyncio.new_event_loop()
                threading.Thread(target=self._loop.run_forever, name="trellis", daemon=True).start()
            return self._loop


_background = PerProcess(_Background(), _Background)


def start(work: Coroutine[Any, Any, T]) -> Future[T]:
    return asyncio.run_coroutine_threadsafe(work, _background.get().loop())


def run(work: Coroutine[Any, Any, T]) -> T:
    result = start(work)
    try:
        return result.result()
    finally:
        result.cancel()
