"""Work that goes on while nobody awaits it."""

import asyncio
import contextvars
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

T = TypeVar("T")

# An event loop refers to its tasks only weakly.
_running: set[asyncio.Task[Any]] = set()


def spawn(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """If it fails after all who wanted its result have left, nothing is logged."""
    task = asyncio.create_task(work)
    _running.add(task)
    task.add_done_callback(_forget)
    return task


async def in_thread(work: Callable[[], T]) -> T:
    """For work that may block. asyncio's own executor takes none once the program's main thread has returned."""
    future: Future[T] = Future()

    def run() -> None:
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(work())
            except BaseException as error:  # noqa: BLE001 - It is raised where the result is awaited.
                future.set_exception(error)

    threading.Thread(target=contextvars.copy_context().run, args=[run], name="trellis-blocking", daemon=True).start()
    return await asyncio.wrap_future(future)


def _forget(task: asyncio.Task[Any]) -> None:
    _running.discard(task)
    if not task.cancelled():
        task.exception()
