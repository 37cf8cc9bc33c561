"""Looking up a host's name, so that a process which is forked meanwhile can still do so.

A lookup takes locks, of the C library and of an import. A child would inherit them held, without the thread that frees them.
"""

import encodings.idna  # noqa: F401
import os
import socket
import threading
from contextlib import suppress
from ipaddress import ip_address

from .tasks import in_thread

# A lookup that takes longer is waiting for its resolver, and holds no such lock.
MAX_FORK_DELAY_SECONDS = 1.0

_changed = threading.Condition()
_under_way = 0


async def addresses_of(host: str, port: int) -> list[str]:
    with suppress(ValueError):
        return [str(ip_address(host))]
    return await in_thread(lambda: _look_up(host, port))


def _look_up(host: str, port: int) -> list[str]:
    _count(+1)
    try:
        return [str(address[0]) for *_, address in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)]
    finally:
        _count(-1)


def _count(change: int) -> None:
    global _under_way
    with _changed:
        _under_way += change
        _changed.notify_all()


def _hold_lookups() -> None:
    _changed.acquire()
    _changed.wait_for(lambda: not _under_way, MAX_FORK_DELAY_SECONDS)


def _release_lookups() -> None:
    _changed.release()


def _begin_anew() -> None:
    global _changed, _under_way
    _changed, _under_way = threading.Condition(), 0


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_hold_lookups, after_in_parent=_release_lookups, after_in_child=_begin_anew)
