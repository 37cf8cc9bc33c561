"""One attempt at one node. All that matters about a failure is whether the request can have arrived."""

import http.client
import json
import math
import selectors
import ssl
import threading
import time
import zlib
from collections.abc import Generator
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]

CONNECT_SECONDS = 2.0
# A node that has failed is the last choice for this long.
SHUN_SECONDS = 5.0
# Its lists then return over this long, since a node that has just restarted cannot take them all at once.
RETURN_SECONDS = 20.0
# A node sends something on a watch every 15 seconds.
WATCH_SILENCE_SECONDS = 20.0
MOST_IDLE_CONNECTIONS = 32


class Failed(Exception):
    """Every code but `unknown` means that this attempt had no effect."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message


class Node:
    def __init__(self, address: str, tls: ssl.SSLContext | None, credential: str | None) -> None:
        url = urlsplit(address if "://" in address else f"{'https' if tls else 'http'}://{address}")
        if url.scheme not in ("http", "https") or not url.hostname:
            raise ValueError(f"{address!r} is neither a host:port nor an HTTP URL")
        if tls and url.scheme == "http":
            raise ValueError(f"{address!r} would not use the CA file; write it with https://")
        self._address = address
        self._host, self._port, self._root = url.hostname, url.port, url.path.rstrip("/")
        self._tls = (tls or ssl.create_default_context()) if url.scheme == "https" else None
        self._headers = {"Content-Type": "application/json"}
        if credential:
            self._headers["Authorization"] = f"Bearer {credential}"
        self._idle: list[http.client.HTTPConnection] = []
        self._lock = threading.Lock()
        self._shunned_until = -math.inf

    def is_shunned(self) -> bool:
        return time.monotonic() < self._shunned_until

    def reluctance(self, name: str) -> int:
        """How unwilling a call about `name` is to go here. Every client brings the same names back first."""
        turn = zlib.crc32(name.encode()) / 2**32 * RETURN_SECONDS
        return self.is_shunned() + (time.monotonic() < self._shunned_until + turn)

    def ask(self, path: str, body: Json | None, timeout: float) -> Json:
        connection = self._connection(timeout)
        try:
            text = self._send(connection, path, body, timeout).read()
            answer = _parse(text)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise self._broken(error) from error
        except BaseException:
            connection.close()
            raise
        with self._lock:
            if len(self._idle) < MOST_IDLE_CONNECTIONS:
                self._idle.append(connection)
                return answer
        connection.close()
        return answer

    def events(self, path: str, timeout: float) -> Generator[Json, None, None]:
        """The server-sent events at `path`. They end only by raising `Failed`."""
        connection = self._connection(timeout)
        socket = connection.sock
        try:
            response = self._send(connection, path, None, timeout)
            if response.status != 200:
                _parse(response.read())
            socket.settimeout(WATCH_SILENCE_SECONDS)
            for line in response:
                if line.startswith(b"data:"):
                    yield _parse(line.removeprefix(b"data:"))
            raise Failed("unknown", f"{self._address} ended the watch")
        except (OSError, http.client.HTTPException) as error:
            raise self._broken(error) from error
        finally:
            connection.close()

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().close()

    def _send(
        self, connection: http.client.HTTPConnection, path: str, body: Json | None, timeout: float
    ) -> http.client.HTTPResponse:
        connection.sock.settimeout(timeout)
        payload = None if body is None else json.dumps(body).encode()
        connection.request("GET" if body is None else "POST", self._root + path, payload, self._headers)
        return connection.getresponse()

    def _connection(self, timeout: float) -> http.client.HTTPConnection:
        with self._lock:
            while self._idle:
                connection = self._idle.pop()
                if _is_open(connection):
                    return connection
                connection.close()
        timeout = min(timeout, CONNECT_SECONDS)
        if self._tls:
            connection = http.client.HTTPSConnection(self._host, self._port, timeout=timeout, context=self._tls)
        else:
            connection = http.client.HTTPConnection(self._host, self._port, timeout=timeout)
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            self._shun()
            raise Failed("no_replica", f"cannot connect to {self._address} ({error})") from error
        return connection

    def _broken(self, error: Exception) -> Failed:
        if isinstance(error, TimeoutError):
            self._shun()
        return Failed("unknown", f"{self._address} did not answer ({error})")

    def _shun(self) -> None:
        self._shunned_until = time.monotonic() + SHUN_SECONDS


def _is_open(connection: http.client.HTTPConnection) -> bool:
    """An idle socket is readable only if the node has closed it. Sending there would raise a needless doubt."""
    if connection.sock is None:
        return False
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return not selector.select(0)


def _parse(text: bytes) -> Json:
    try:
        answer: Json = json.loads(text)
        if "token" in answer.keys():
            return answer
        failure = Failed(answer["error"]["code"], answer["error"]["message"])
    except (ValueError, AttributeError, KeyError, TypeError):
        # A proxy's own error page says nothing of what became of the request.
        failure = Failed("unknown", f"the answer is not from Trellis: {text[:100]!r}")
    raise failure
