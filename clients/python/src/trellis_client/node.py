"""One attempt at one node."""

import asyncio
import ssl
import time
import weakref
from contextlib import suppress
from typing import NamedTuple

from .clock import Clock, plain_id
from .connection import BROKEN, Pool
from .errors import Failed, Oversize
from .events import Events
from .link import Attempt, Link
from .wire import MAX_REQUEST_BYTES, Endpoint, Identity, Json, encode, size_of

# Nothing tells how far a long request has come.
SLOWEST_BYTES_PER_SECOND = 10_000


class TimeLimit(NamedTuple):
    timeout: float
    deadline: float
    """Of the call. A long request or answer may take until then."""


class Node(Endpoint):
    def __init__(self, address: str, tls: ssl.SSLContext | None, has_credential: bool, clock: Clock, patience: float) -> None:
        super().__init__(address, tls, has_credential, clock)
        self._patience = patience
        self._latest_link: Link | None = None

    async def ask(self, path: str, body: Json | None, expected: str, time_limit: TimeLimit, identity: Identity, stay: float) -> Json:
        """The answer, which has a token, the field `expected`, and the id of the body if that has one."""
        link, text = self._link(), "" if body is None else encode(body)
        if size_of(text) > MAX_REQUEST_BYTES:
            # A gateway's own refusal of it would be a doubt, and the call would be repeated without end.
            raise Oversize
        now, (timeout, deadline) = time.monotonic(), time_limit
        until = max(now + timeout, min(now + timeout + len(text) / SLOWEST_BYTES_PER_SECOND, deadline))
        attempt = Attempt(path, text, identity, expected, until, deadline, now + stay, link.loop.create_future())
        link.start(attempt)
        answer = await attempt.answer
        if body and "id" in body and answer.get("id") != body["id"] and answer.get("id") != plain_id(body["id"]):
            raise self.crossed()
        return answer

    def events(self, path: str, timeout: float, identity: Identity, body: str = "") -> Events:
        return Events(self, self._link(), path, body, identity, timeout)

    async def ask_for_cluster(self) -> str:
        """The id of the cluster that answers here, if one does."""
        with suppress(Failed, *BROKEN):
            await self._link().pings.exchange()
            return self.cluster
        return ""

    def probe(self) -> None:
        self._link().pings.probe()

    def close(self) -> None:
        self._link().pings.close()
        self._link().pool.close_idle()

    def _link(self) -> Link:
        """A forked process has another loop, and so has each `asyncio.run`. Neither may use the earlier connections."""
        link = self._latest_link
        if link is None or link.loop is not asyncio.get_running_loop():
            link = self._latest_link = Link(self, self._patience)
            weakref.finalize(link, _close_unused, link.loop, link.pool).atexit = False
        return link


def _close_unused(loop: asyncio.AbstractEventLoop, pool: Pool) -> None:
    """The loop would keep the connections of a client that was dropped without `close` for ever."""
    with suppress(RuntimeError):
        loop.call_soon_threadsafe(pool.close_idle)
