"""HTTP/1.1 connections to one address. The standard library has no HTTP client for asyncio."""

import asyncio
import os
import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import suppress

from .lookups import addresses_of

CONNECT_SECONDS = 2.0
MAX_IDLE_CONNECTIONS = 32
CHUNK_BYTES = 1 << 16

BROKEN = (OSError, EOFError, ValueError, RuntimeError, asyncio.LimitOverrunError, asyncio.TimeoutError)
"""All that a connection raises when it fails, gets no thread for its lookup, or carries something other than HTTP."""


class Connection:
    """Takes one request at a time."""

    def __init__(self, transport: asyncio.Transport, reader: asyncio.StreamReader) -> None:
        self._transport, self._reader, self._pid = transport, reader, os.getpid()
        self.headers: dict[str, str] = {}
        """Of the latest response, by their names in lower case."""

    def is_reusable(self) -> bool:
        return not (self._transport.is_closing() or self._reader.at_eof() or self.headers.get("connection") == "close")

    async def request(self, request: bytes) -> int:
        """Gives the status, once the head of the response has come."""
        self._transport.write(request)
        first, *fields = (await self._reader.readuntil(b"\r\n\r\n")).decode("latin-1").split("\r\n")
        version, status, *_ = first.split()
        self.headers = {"connection": "close"} if version == "HTTP/1.0" else {}
        for name, _, value in (field.partition(":") for field in fields):
            self.headers[name.lower()] = value.strip()
        return int(status)

    async def body(self, on_progress: Callable[[], None] = lambda: None) -> bytes:
        chunks = []
        async for chunk in self._chunks():
            on_progress()
            chunks.append(chunk)
        return b"".join(chunks)

    async def lines(self, on_progress: Callable[[], None] = lambda: None) -> AsyncIterator[list[bytes]]:
        """The whole lines of the body, as many at a time as have come."""
        unfinished: list[bytes] = []
        async for chunk in self._chunks():
            on_progress()
            unfinished.append(chunk)
            if b"\n" in chunk:
                *lines, rest = b"".join(unfinished).split(b"\n")
                unfinished = [rest]
                yield lines

    def close(self) -> None:
        # A forked process shares its parent's selector, and would take this socket out of it.
        if os.getpid() == self._pid:
            self._transport.abort()

    async def _chunks(self) -> AsyncIterator[bytes]:
        reader = self._reader
        if "chunked" in self.headers.get("transfer-encoding", "").lower():
            while size := int((await reader.readuntil()).partition(b";")[0], 16):
                while size:
                    size -= len(piece := await self._piece(size))
                    yield piece
                await reader.readexactly(2)
            while (await reader.readuntil()).strip():
                pass
        elif "content-length" in self.headers:
            size = int(self.headers["content-length"])
            while size:
                size -= len(piece := await self._piece(size))
                yield piece
        else:
            while chunk := await reader.read(CHUNK_BYTES):
                yield chunk

    async def _piece(self, most: int) -> bytes:
        if most < 0 or not (piece := await self._reader.read(most)):
            raise EOFError("the response was cut short")
        return piece


class Pool:
    def __init__(self, host: str, port: int, tls: ssl.SSLContext | None) -> None:
        self._host, self._port, self._tls = host, port, tls
        self._idle: list[Connection] = []

    async def take(self) -> Connection:
        while self._idle:
            # Sending on a connection that the node has closed would raise a needless doubt.
            if (connection := self._idle.pop()).is_reusable():
                return connection
            connection.close()
        return await asyncio.wait_for(self._connect(), CONNECT_SECONDS)

    def give_back(self, connection: Connection) -> None:
        """Its response must have been read to the end."""
        if len(self._idle) < MAX_IDLE_CONNECTIONS:
            self._idle.append(connection)
        else:
            connection.close()

    def close_idle(self) -> None:
        while self._idle:
            self._idle.pop().close()

    async def _connect(self) -> Connection:
        *others, last = await addresses_of(self._host, self._port)
        for address in others:
            with suppress(OSError):
                return await self._connect_to(address)
        return await self._connect_to(last)

    async def _connect_to(self, address: str) -> Connection:
        reader, name = asyncio.StreamReader(), self._host if self._tls else None
        transport, _ = await asyncio.get_running_loop().create_connection(
            lambda: asyncio.StreamReaderProtocol(reader), address, self._port, ssl=self._tls, server_hostname=name
        )
        return Connection(transport, reader)
