"""A stream of server-sent events from one node."""

import asyncio
import time

from .connection import BROKEN, Connection
from .errors import Failed
from .link import Link
from .tasks import spawn
from .wire import Endpoint, Identity, Json, believed, decode

# A node sends something on a watch every 15 seconds.
SILENCE_SECONDS = 20.0


class Events:
    """It reads only while it is asked for an event."""

    def __init__(self, endpoint: Endpoint, link: Link, path: str, body: str, identity: Identity, timeout: float) -> None:
        self._endpoint, self._link = endpoint, link
        self._connection: Connection | None = None
        self._until, self._is_labelled = time.monotonic() + timeout, False
        self._arrived: list[bytes] = []
        self._reading: asyncio.Task[None] | None = spawn(self._open(path, body, identity))

    async def next(self, timeout: float) -> bytes | None:
        """`None` if nothing has come yet. The stream ends only by raising `Failed`."""
        if not self._arrived:
            await self._wait(timeout)
        return self._arrived.pop(0) if self._arrived else None

    def believed(self, event: object) -> Json:
        return believed(event, "list", self._is_labelled)

    def close(self) -> None:
        if self._reading:
            self._reading.cancel()
        if self._connection:
            self._connection.close()

    async def _wait(self, timeout: float) -> None:
        if self._reading is None:
            self._reading, self._until = spawn(self._read()), time.monotonic() + SILENCE_SECONDS
        await asyncio.wait([self._reading], timeout=timeout)
        if self._reading.done():
            reading, self._reading = self._reading, None
            try:
                return reading.result()
            except BROKEN as error:
                if not self._connection:
                    self._endpoint.shun()
                raise self._unanswered(repr(error)) from error
        if time.monotonic() >= self._until:
            self._endpoint.shun()
            self._link.pool.close_idle()
            raise self._unanswered("timed out")

    async def _open(self, path: str, body: str, identity: Identity) -> None:
        connection = self._connection = await self._link.pool.take()
        status, self._is_labelled = await self._endpoint.send(connection, path, body, identity)
        if status != 200:
            believed(decode(await connection.body()), "error", self._is_labelled)
        self._lines = connection.lines()

    async def _read(self) -> None:
        if (lines := await anext(self._lines, None)) is None:
            raise Failed("unknown", "the node ended the watch")
        self._arrived = [line.removeprefix(b"data:") for line in lines if line.startswith(b"data:")]

    def _unanswered(self, why: str) -> Failed:
        return self._endpoint.unanswered(self._connection is not None, why)
