"""How requests and answers are written.

Whatever stands between us and the node can give an error of its own, or an old or a stranger's answer. So each request
has a label, which a node repeats. An answer with another label is never believed, and neither is an error without one.
"""

import json
import secrets
import ssl
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from .clock import Clock, Moment
from .connection import Connection, Pool
from .errors import Failed
from .health import Health

Json = dict[str, Any]

# The answers that are about no single list.
WITHOUT_TOKEN = ("names", "receipts")

MAX_REQUEST_BYTES = 1 << 20

_to_json = json.JSONEncoder(separators=(",", ":"), allow_nan=False, ensure_ascii=False).encode


class Identity(NamedTuple):
    """What a request says about its client."""

    cluster: str = ""
    credential: str = ""


class Endpoint:
    """A node's address, and what the heads of its responses have told."""

    def __init__(self, address: str, tls: ssl.SSLContext | None, has_credential: bool, clock: Clock) -> None:
        url = urlsplit(address if "://" in address else f"{'https' if tls or has_credential else 'http'}://{address}")
        if url.scheme not in ("http", "https") or not url.hostname:
            raise ValueError(f"{address!r} is neither a host:port nor an HTTP URL")
        if tls and url.scheme == "http":
            raise ValueError(f"{address!r} would not use the CA file; write it with https://")
        if has_credential and url.scheme == "http":
            raise ValueError(f"{address!r} would get the credential without TLS; write it with https://")
        self._tls = (tls or ssl.create_default_context()) if url.scheme == "https" else None
        self._host, self._port = url.hostname, url.port or (443 if self._tls else 80)
        self._authority, self._root, self._clock = url.netloc.rpartition("@")[2], url.path.rstrip("/"), clock
        self.address, self.health = address, Health()
        self.cluster = ""
        """The id of the cluster that answers here, as far as is known."""
        self.regions = 0
        """How many that cluster has."""

    def new_pool(self) -> Pool:
        return Pool(self._host, self._port, self._tls)

    async def send(self, connection: Connection, path: str, body: str, identity: Identity) -> tuple[int, bool]:
        """A GET, unless it has a body. Gives the status, and whether the response has the request's label."""
        label, asked = secrets.token_hex(8), Moment.now()
        lines = [f"{'POST' if body else 'GET'} {self._root}{path} HTTP/1.1", f"Host: {self._authority}", f"Trellis-Request: {label}"]
        if identity.cluster:
            lines.append(f"Trellis-Cluster: {identity.cluster}")
        if identity.credential:
            lines.append(f"Authorization: Bearer {identity.credential}")
        if body:
            lines += ["Content-Type: application/json", f"Content-Length: {size_of(body)}"]
        status = await connection.request("\r\n".join([*lines, "Accept-Encoding: identity", "", body]).encode())
        self.health.heard(asked.age())
        echo, millis = connection.headers.get("trellis-request"), connection.headers.get("trellis-time", "")
        if echo not in (label, None):
            raise self.crossed()
        if echo:
            self.cluster, regions = connection.headers.get("trellis-cluster", ""), connection.headers.get("trellis-regions", "")
            self.regions = int(regions) if regions.isdecimal() else 0
        if echo and millis.isdecimal():
            self._clock.heard(self.address, int(millis) / 1000, asked)
        return status, echo is not None

    def crossed(self) -> Failed:
        return Failed("unknown", f"{self.address} answered another request")

    def unanswered(self, was_sent: bool, why: object) -> Failed:
        if was_sent:
            return Failed("unknown", f"{self.address} did not answer ({why})")
        return Failed("no_replica", f"cannot connect to {self.address} ({why})")

    def shun(self) -> None:
        self.health.shun()
        self.cluster = ""


def encode(body: object) -> str:
    try:
        text = _to_json(body)
        size_of(text)
    except ValueError as error:
        # It would spoil the calls that leave with it.
        raise Failed("invalid", f"the call cannot be written as JSON ({error})") from error
    return text


def size_of(text: str) -> int:
    return len(text) if text.isascii() else len(text.encode())


def decode(text: bytes) -> object:
    try:
        return json.loads(text)
    except ValueError:
        return text


def believed(answer: object, expected: str, is_labelled: bool) -> Json:
    """The answer, if it has the field `expected`. Else this raises what it amounts to."""
    if isinstance(answer, dict):
        has_its_token = isinstance(answer.get("token"), str) or expected in WITHOUT_TOKEN
        if expected in answer and "error" not in answer and has_its_token:
            return answer
        match answer.get("error"):
            case {"code": str(code), "message": str(message)} if is_labelled:
                advice = answer["error"]
                raise Failed(code, message, advice.get("token", ""), advice.get("unix_millis", 0))
    raise Failed("unknown", f"the answer is not from Trellis: {answer!r:.100}")
