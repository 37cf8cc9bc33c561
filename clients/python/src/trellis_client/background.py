"""The event loop on which blocking calls run. Each process has one, on a thread of its own."""

import asyncio
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from .forks import PerProcess

T = TypeVar("T")


class _Background:
    def __init__(self, inherited: "_Background | None" = None) -> None:
        # Collecting the parent's loop would close its tasks, and through them touch sockets that the parent still uses.
        self._inherited = inherited
        self._starting = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._jobs: deque[Callable[[], object]] = deque()
        self._is_woken = False

    def submit(self, job: Callable[[], object]) -> None:
        self._jobs.append(job)
        # Waking the loop is a system call, so jobs that come together share one.
        if not self._is_woken:
            self._is_woken = True
            (self._loop or self._start()).call_soon_threadsafe(self._run_jobs)

    def _run_jobs(self) -> None:
        self._is_woken = False
        while self._jobs:
            self._jobs.popleft()()

    def _start(self) -> asyncio.AbstractEventLoop:
        with self._starting:
            if self._loop is None:
                self._loop = asyncio.new_event_loop()
                threading.Thread(target=self._loop.run_forever, name="trellis", daemon=True).start()
            return self._loop


_background = PerProcess(_Background(), _Background)


def submit(job: Callable[[], object]) -> None:
    """Has the loop's thread call it, after the jobs before it."""
    _background.get().submit(job)


def run(work: Coroutine[Any, Any, T]) -> T:
    """As `run_coroutine_threadsafe(work).result()`, for less CPU (journal/many-calls-from-one-process.md)."""
    tasks: list[asyncio.Task[T]] = []
    running = threading.Lock()

    def start() -> None:
        tasks.append(asyncio.create_task(work))
        tasks[0].add_done_callback(lambda _: running.release())

    running.acquire()
    submit(start)
    try:
        running.acquire()
    except BaseException:
        submit(lambda: tasks[0].cancel())
        raise
    return tasks[0].result()
