"""The streams of many lists, carried by as few requests to each node as hold their tokens.

A request cannot be added to. So a list that opens a stream makes the requests anew, with the latest token of every other.
The oldest request that has yet to bring some list stays beside them, or on a slow link that list would never come.
"""

import asyncio
import re
import time
from collections.abc import Iterator
from contextlib import closing

from .errors import Failed
from .node import Node
from .retry import ATTEMPT_SECONDS
from .streams import QUIET_SECONDS, Stream
from .tasks import spawn
from .wire import MAX_REQUEST_BYTES, Identity, Json, decode, encode, size_of

# Streams that open within this time do so in one request.
GATHER_SECONDS = 0.01
# A new request brings every list again. From its first event it has time for that, before it gives way to the next.
KEEP_SECONDS_PER_LIST = 0.001


class Share(Stream):
    def __init__(self, stream: "SharedStream", name: str, token: str) -> None:
        super().__init__(stream.node, lambda: stream.leave(self))
        self.name, self.token = name, token
        self.is_awaited = True
        """Its present request has had no event for it."""

    def tell(self, event: Json) -> None:
        self.token, self.is_awaited = event["token"], False
        super().tell(event)

    def request(self) -> Json:
        return {"list": self.name, "token": self.token}


class SharedStream:
    def __init__(self, node: Node) -> None:
        self.node = node
        self._shares: dict[Share, None] = {}
        self._identity = Identity()
        self._gathering: asyncio.TimerHandle | None = None
        self._reading: dict[asyncio.Task[None], list[Share]] = {}
        self._kept_until = 0.0

    def join(self, name: str, token: str, identity: Identity) -> Share:
        self._shares[share := Share(self, name, token)] = None
        self._identity = identity
        if not self._gathering:
            self._reopen_soon()
        return share

    def leave(self, share: Share) -> None:
        self._shares.pop(share, None)
        if not self._shares:
            self._stop_reading()

    def _stop_reading(self) -> None:
        self._kept_until = 0.0
        while self._reading:
            self._reading.popitem()[0].cancel()

    def _reopen_soon(self) -> None:
        self._gathering = asyncio.get_running_loop().call_later(GATHER_SECONDS, self._reopen)

    def _reopen(self) -> None:
        if time.monotonic() < self._kept_until:
            return self._reopen_soon()
        unfinished = (task for task, shares in self._reading.items() if any(it.is_awaited and it in self._shares for it in shares))
        kept = {task: self._reading.pop(task)} if (task := next(unfinished, None)) else {}
        self._stop_reading()
        served = {share for shares in kept.values() for share in shares}
        # The newest first, since their sessions may be holding answers back for them.
        anew = [share for share in reversed(self._shares) if share not in served]
        for share in anew:
            share.is_awaited = True
        self._gathering, self._reading = None, kept | {spawn(self._read(shares)): shares for shares in _split(anew)}
        self._kept_until = time.monotonic() + ATTEMPT_SECONDS if anew else 0.0

    def _note_served(self) -> None:
        self._kept_until = min(self._kept_until, time.monotonic() + KEEP_SECONDS_PER_LIST * len(self._shares))

    async def _read(self, shares: list[Share]) -> None:
        while shares:
            try:
                await self._read_one_request(shares)
            except Failed as failure:
                self._note_served()
                # A node refuses the whole request for one list's sake, and says which.
                blamed = failure.code in ("invalid", "forbidden") and re.match(r"lists\[(\d+)\]", failure.message)
                for share in [shares[int(blamed[1]) % len(shares)]] if blamed else shares:
                    share.fail(failure)
            shares = [share for share in shares if share in self._shares]

    async def _read_one_request(self, shares: list[Share]) -> None:
        """A share that joins later gets nothing from here, since these events do not cover its token."""
        body, by_name = encode({"lists": [share.request() for share in shares]}), {share.name: share for share in shares}
        with closing(self.node.events("/v1/watch", ATTEMPT_SECONDS, self._identity, body)) as events:
            while True:
                match decode(await events.next(QUIET_SECONDS) or b"null"):
                    case [str(name), event] if name in by_name:
                        self._note_served()
                        try:
                            by_name[name].tell(events.believed(event))
                        except Failed as failure:
                            by_name[name].fail(failure)


def _split(shares: list[Share]) -> Iterator[list[Share]]:
    start = size = 0
    for index, share in enumerate(shares):
        size += (own := size_of(encode(share.request())))
        if index > start and size > MAX_REQUEST_BYTES // 2:
            yield shares[start:index]
            start, size = index, own
    if shares:
        yield shares[start:]
