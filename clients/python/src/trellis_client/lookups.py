"""Looking up a host's name, so that a process which is forked meanwhile can still do so.

A lookup takes locks, of the C library and of an import. A child would inherit them held, without the thread that frees them.
"""

import encodings.idna  # noqa: F401
import socket
from contextlib import suppress
from ipaddress import ip_address

from .fork_guard import without_forks
from .tasks import in_thread


async def addresses_of(host: str, port: int) -> list[str]:
    with suppress(ValueError):
        return [str(ip_address(host))]
    return await in_thread(lambda: _look_up(host, port))


def _look_up(host: str, port: int) -> list[str]:
    with without_forks():
        return [str(address[0]) for *_, address in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)]
