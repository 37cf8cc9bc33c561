"""One attempt at one node. All that matters about a failure is whether the request can have had an effect.

Whatever stands between us and the node can give an error of its own, or an old or a stranger's answer. So each request
has a label, which a node repeats. An answer with another label is never believed, and neither is an error without one.
"""

import http.client
import io
import json
import math
import os
import queue
import secrets
import selectors
import socket
import ssl
import threading
import time
import zlib
from collections import deque
from contextlib import suppress
from typing import Any, cast
from urllib.parse import urlsplit

from .clock import Clock, Moment, plain_id
from .errors import Failed
from .forks import PerProcess

Json = dict[str, Any]

CONNECT_SECONDS = 2.0
# A node that has failed is the last choice for this long.
SHUN_SECONDS = 5.0
# Its lists then return over this long, since a node that has just restarted cannot take them all at once.
RETURN_SECONDS = 20.0
# A node sends something on a watch every 15 seconds.
WATCH_SILENCE_SECONDS = 20.0
MOST_IDLE_CONNECTIONS = 32


class Node:
    def __init__(self, address: str, tls: ssl.SSLContext | None, credential: str | None, clock: Clock) -> None:
        url = urlsplit(address if "://" in address else f"{'https' if tls or credential else 'http'}://{address}")
        if url.scheme not in ("http", "https") or not url.hostname:
            raise ValueError(f"{address!r} is neither a host:port nor an HTTP URL")
        if tls and url.scheme == "http":
            raise ValueError(f"{address!r} would not use the CA file; write it with https://")
        if credential and url.scheme == "http":
            raise ValueError(f"{address!r} would get the credential without TLS; write it with https://")
        self._address, self._clock = address, clock
        self._host, self._port, self._root = url.hostname, url.port, url.path.rstrip("/")
        self._tls = (tls or ssl.create_default_context()) if url.scheme == "https" else None
        self._headers = {"Content-Type": "application/json"}
        if credential:
            self._headers["Authorization"] = f"Bearer {credential}"
        self._idle = PerProcess(deque[http.client.HTTPConnection](), _close_all)
        self._shunned_until = -math.inf
        # The id of the cluster that answers here, as far as is known.
        self.cluster = ""

    def is_shunned(self) -> bool:
        return time.monotonic() < self._shunned_until

    def reluctance(self, name: str) -> int:
        """How unwilling a call about `name` is to go here. Every client brings the same names back first."""
        turn = zlib.crc32(name.encode()) / 2**32 * RETURN_SECONDS
        return self.is_shunned() + (time.monotonic() < self._shunned_until + turn)

    def ask(self, path: str, body: Json | None, expected: str, timeout: float, cluster: str) -> Json:
        """The answer, which has a token, the field `expected`, and the id of the body if that has one."""
        until = time.monotonic() + timeout
        connection = self._connection(timeout)
        try:
            response, is_labelled = self._send(connection, path, body, cluster, _Reader(connection.sock, until))
            answer = _parse(response.read(), expected, is_labelled)
            if body and "id" in body and answer.get("id") != plain_id(body["id"]):
                raise Failed("unknown", f"{self._address} answered another request")
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise self.broken(error) from error
        except BaseException:
            connection.close()
            raise
        if len(idle := self._idle.get()) < MOST_IDLE_CONNECTIONS:
            idle.append(connection)
        else:
            connection.close()
        return answer

    def events(self, path: str, timeout: float, cluster: str) -> "Events":
        until = time.monotonic() + timeout
        connection = self._connection(timeout)
        sock = connection.sock
        try:
            response, is_labelled = self._send(connection, path, None, cluster, reader := _Reader(sock, until))
            if response.status != 200:
                _parse(response.read(), "error", is_labelled)
            reader.until = None
            sock.settimeout(WATCH_SILENCE_SECONDS)
            return Events(self, sock, response, is_labelled)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise self.broken(error) from error
        except BaseException:
            connection.close()
            raise

    def close(self) -> None:
        _close_all(self._idle.get())

    def broken(self, error: Exception) -> Failed:
        if isinstance(error, TimeoutError):
            self._shun()
            # If a firewall has forgotten this connection, it has forgotten the idle ones too.
            self.close()
        return Failed("unknown", f"{self._address} did not answer ({error})")

    def _send(
        self, connection: http.client.HTTPConnection, path: str, body: Json | None, cluster: str, reader: "_Reader"
    ) -> tuple[http.client.HTTPResponse, bool]:
        """The response, and whether it has the request's label."""
        reader.limit_next_wait()
        connection.response_class = cast(type[http.client.HTTPResponse], reader.response)
        payload = None if body is None else json.dumps(body).encode()
        label, asked = secrets.token_hex(8), Moment.now()
        headers = {**self._headers, "Trellis-Request": label, **({"Trellis-Cluster": cluster} if cluster else {})}
        connection.request("GET" if body is None else "POST", self._root + path, payload, headers)
        response = connection.getresponse()
        echo, millis = response.getheader("Trellis-Request"), response.getheader("Trellis-Time", "")
        if echo not in (label, None):
            raise Failed("unknown", f"{self._address} answered another request")
        if echo:
            self.cluster = response.getheader("Trellis-Cluster", "")
        if echo and millis.isdecimal():
            self._clock.heard(self._address, int(millis) / 1000, asked)
        return response, echo is not None

    def _connection(self, timeout: float) -> http.client.HTTPConnection:
        with suppress(IndexError):
            while not _is_open(connection := self._idle.get().pop()):
                connection.close()
            return connection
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

    def _shun(self) -> None:
        self._shunned_until, self.cluster = time.monotonic() + SHUN_SECONDS, ""


class _Reader(io.RawIOBase):
    """Reads one response by a deadline. A socket's own timeout begins again with each byte that trickles in."""

    def __init__(self, sock: socket.socket, until: float) -> None:
        self._socket, self._file = sock, sock.makefile("rb", buffering=0)
        self.until: float | None = until

    def response(self, sock: socket.socket, **options: Any) -> http.client.HTTPResponse:
        response = http.client.HTTPResponse(sock, **options)
        response.fp.close()
        response.fp = io.BufferedReader(self)
        return response

    def limit_next_wait(self) -> None:
        if self.until is not None:
            if (left := self.until - time.monotonic()) <= 0:
                raise TimeoutError("timed out")
            self._socket.settimeout(left)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        self.limit_next_wait()
        return self._file.readinto(buffer)

    def close(self) -> None:
        self._file.close()
        super().close()


class Events:
    """A stream of server-sent events. A thread reads it, since a read that times out spoils the response."""

    def __init__(self, node: Node, sock: socket.socket, response: http.client.HTTPResponse, is_labelled: bool) -> None:
        self._socket, self._is_labelled, self._pid = sock, is_labelled, os.getpid()
        self._arrived: queue.Queue[bytes | Failed] = queue.Queue(maxsize=1)
        self._is_closed, self._closing = False, threading.Lock()
        threading.Thread(target=self._read, args=(node, response), name="trellis-watch", daemon=True).start()

    def next(self, timeout: float) -> Json | None:
        """`None` if nothing came in time. The stream ends only by raising `Failed`."""
        if os.getpid() != self._pid:
            raise Failed("unknown", "the stream belongs to the process that this one was forked from")
        try:
            arrived = self._arrived.get(timeout=timeout)
        except queue.Empty:
            return None
        if isinstance(arrived, Failed):
            raise arrived
        return _parse(arrived, "list", self._is_labelled)

    def close(self) -> None:
        # In a forked process this would end the parent's stream.
        if os.getpid() == self._pid:
            self._is_closed = True
            with self._closing, suppress(OSError):
                # That of TLS would pull its state from under the thread.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
            with suppress(queue.Empty):
                self._arrived.get_nowait()

    def _read(self, node: Node, response: http.client.HTTPResponse) -> None:
        ending = Failed("unknown", "the node ended the watch")
        try:
            for line in response:
                if self._is_closed:
                    break
                if line.startswith(b"data:"):
                    self._arrived.put(line.removeprefix(b"data:"))
        except (OSError, http.client.HTTPException, ValueError) as error:
            ending = node.broken(error)
        # Once the socket is closed its number may be another's, which must not be shut down.
        with self._closing:
            response.close()
            self._socket.close()
        if not self._is_closed:
            self._arrived.put(ending)


def _close_all(idle: deque[http.client.HTTPConnection]) -> deque[http.client.HTTPConnection]:
    """This sends nothing while another process has the same socket."""
    with suppress(IndexError):
        while True:
            idle.pop().close()
    return deque()


def _is_open(connection: http.client.HTTPConnection) -> bool:
    """An idle socket is readable only if the node has closed it. Sending there would raise a needless doubt."""
    if connection.sock is None:
        return False
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return not selector.select(0)


def _parse(text: bytes, expected: str, is_labelled: bool) -> Json:
    with suppress(ValueError):
        match json.loads(text):
            case {"error": {"code": str(code), "message": str(message)} as error} if is_labelled:
                advice = cast(Json, error)
                raise Failed(code, message, advice.get("token", ""), advice.get("unix_millis", 0))
            case {"token": str()} as answer if expected in answer and "error" not in answer:
                return dict(answer)
    raise Failed("unknown", f"the answer is not from Trellis: {text[:100]!r}")
