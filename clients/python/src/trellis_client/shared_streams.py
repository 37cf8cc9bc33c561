"""The streams of many lists, carried by one request to each node.

A request cannot be added to. So a list that opens a stream makes the request anew, with the latest token of every other.
"""

import asyncio

from .errors import Failed
from .node import Node
from .retry import ATTEMPT_SECONDS
from .tasks import spawn
from .wire import Identity, Json, decode, encode

# Streams that open within this time do so in one request.
GATHER_SECONDS = 0.01
# A new request brings every list again. It must have time for that before it gives way to the next.
GATHER_SECONDS_PER_LIST = 0.001
# How often a quiet stream asks whether it has been quiet for too long.
QUIET_SECONDS = 1.0


class Share:
    """One list's events. Only the latest is kept for a slow caller."""

    def __init__(self, stream: "SharedStream", name: str, token: str) -> None:
        self.name, self.token = name, token
        self._stream, self._has_news = stream, asyncio.Event()
        self._event: Json | None = None
        self._failure: Failed | None = None

    async def next(self, timeout: float, may_leave: bool) -> Json | None:
        """As `Events.next`."""
        if not (self._event or self._failure):
            self._has_news.clear()
            timer = asyncio.get_running_loop().call_later(timeout, self._has_news.set)
            await self._has_news.wait()
            timer.cancel()
        event, self._event = self._event, None
        if not event and self._failure:
            raise self._failure
        if not event and may_leave and self._stream.node.health.is_silent:
            raise self._stream.node.unanswered(True, "it answers no ping")
        return event

    def tell(self, event: Json) -> None:
        self._event, self.token = event, event["token"]
        self._has_news.set()

    def fail(self, failure: Failed) -> None:
        self._failure = Failed(failure.code, failure.message)
        self._has_news.set()
        self.close()

    def close(self) -> None:
        self._stream.leave(self)


class SharedStream:
    def __init__(self, node: Node) -> None:
        self.node = node
        self._shares: set[Share] = set()
        self._identity = Identity()
        self._gathering: asyncio.TimerHandle | None = None
        self._reading: asyncio.Task[None] | None = None

    def join(self, name: str, token: str, identity: Identity) -> Share:
        self._shares.add(share := Share(self, name, token))
        self._identity = identity
        if not self._gathering:
            pause = GATHER_SECONDS + GATHER_SECONDS_PER_LIST * len(self._shares)
            self._gathering = asyncio.get_running_loop().call_later(pause, self._reopen)
        return share

    def leave(self, share: Share) -> None:
        self._shares.discard(share)
        if not self._shares and self._reading:
            self._reading.cancel()

    def _reopen(self) -> None:
        if self._reading:
            self._reading.cancel()
        self._gathering, self._reading = None, spawn(self._read(list(self._shares))) if self._shares else None

    async def _read(self, shares: list[Share]) -> None:
        """A share that joins later gets nothing from here, since these events do not cover its token."""
        body = encode({"lists": [{"list": share.name, "token": share.token} for share in shares]})
        events, by_name = self.node.events("/v1/watch", ATTEMPT_SECONDS, self._identity, body), {share.name: share for share in shares}
        try:
            while True:
                match decode(await events.next_data(QUIET_SECONDS, may_leave=False) or b"null"):
                    case [str(name), event] if name in by_name:
                        try:
                            by_name[name].tell(events.believed(event))
                        except Failed as failure:
                            by_name[name].fail(failure)
        except Failed as failure:
            for share in shares:
                share.fail(failure)
        finally:
            events.close()
