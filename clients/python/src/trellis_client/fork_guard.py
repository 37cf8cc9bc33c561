"""Keeps a fork from falling into work that holds a lock of SQLite or of the C library.

The child would inherit the lock, without the thread that frees it.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager

# Work that takes longer is waiting for a resolver or for another process, and holds no such lock.
MAX_FORK_DELAY_SECONDS = 2.0

_entrance, _changed, _under_way = threading.Lock(), threading.Condition(), 0


@contextmanager
def without_forks() -> Iterator[None]:
    with _entrance:
        _count(+1)
    try:
        yield
    finally:
        _count(-1)


def _count(change: int) -> None:
    global _under_way
    with _changed:
        _under_way += change
        _changed.notify_all()


def _hold() -> None:
    _entrance.acquire()
    with _changed:
        _changed.wait_for(lambda: not _under_way, MAX_FORK_DELAY_SECONDS)


def _release() -> None:
    _entrance.release()


def _begin_anew() -> None:
    global _entrance, _changed, _under_way
    _entrance, _changed, _under_way = threading.Lock(), threading.Condition(), 0


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_hold, after_in_parent=_release, after_in_child=_begin_anew)
