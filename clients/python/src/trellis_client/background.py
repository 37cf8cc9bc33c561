"""The event loop on which blocking calls run. Each process has one, on a thread of its own.

Whenever a thread lets go of the GIL, hundreds of others may queue for it, and that costs more than a call. So a caller
lets go only once, to wait for its answer: `asyncio.run_coroutine_threadsafe` would also write to a socket for each call.
"""

import asyncio
import contextvars
import threading
from collections import deque
from collections.abc import Coroutine
from concurrent.futures import CancelledError
from typing import Any, Generic, TypeVar

from .forks import PerProcess

T = TypeVar("T")


class _Job(Generic[T]):
    task: asyncio.Task[T]

    def __init__(self, work: Coroutine[Any, Any, T]) -> None:
        self._work, self._context = work, contextvars.copy_context()
        self._unfinished = threading.Lock()
        self._unfinished.acquire()

    def begin(self, loop: asyncio.AbstractEventLoop) -> None:
        self.task = self._context.run(loop.create_task, self._work)
        self.task.add_done_callback(self._finish)

    def result(self) -> T:
        self._unfinished.acquire()
        if self.task.cancelled():
            raise CancelledError
        return self.task.result()

    def _finish(self, _: object) -> None:
        self._unfinished.release()


class _Background:
    def __init__(self, inherited: "_Background | None" = None) -> None:
        # Collecting the parent's loop would close its tasks, and through them touch sockets that the parent still uses.
        self._inherited = inherited
        self._starting = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._jobs: deque[_Job[Any]] = deque()
        self._round, self._woken_for = 1, 0

    def loop(self) -> asyncio.AbstractEventLoop:
        return self._loop or self._start_loop()

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        loop, job = self.loop(), _Job(work)
        try:
            self._jobs.append(job)
            if self._woken_for != (round := self._round):
                loop.call_soon_threadsafe(self._begin_jobs)
                # Only now may others rely on it, since a signal can stop this thread at any line.
                self._woken_for = round
            return job.result()
        except BaseException:
            loop.call_soon_threadsafe(self._cancel, job)
            raise

    def _start_loop(self) -> asyncio.AbstractEventLoop:
        with self._starting:
            if self._loop is None:
                self._loop = asyncio.new_event_loop()
                threading.Thread(target=self._loop.run_forever, name="trellis", daemon=True).start()
            return self._loop

    def _begin_jobs(self) -> None:
        # First, so that a job which comes too late for this round wakes the loop again.
        self._round += 1
        while self._jobs:
            self._jobs.popleft().begin(self.loop())

    def _cancel(self, job: _Job[T]) -> None:
        self._begin_jobs()
        if hasattr(job, "task"):
            job.task.cancel()


_background = PerProcess(_Background(), _Background)


def start(work: Coroutine[Any, Any, None]) -> None:
    asyncio.run_coroutine_threadsafe(work, _background.get().loop())


def run(work: Coroutine[Any, Any, T]) -> T:
    return _background.get().run(work)
