"""One list's events from one node. They are read as they come, and only the latest is kept for a slow caller."""

import asyncio
from collections.abc import Callable
from contextlib import closing

from .errors import Failed
from .node import Node
from .tasks import spawn
from .wire import Identity, Json, decode

# How often a quiet stream asks whether it has been quiet for too long.
QUIET_SECONDS = 1.0


class Stream:
    def __init__(self, node: Node, close: Callable[[], object]) -> None:
        self._node, self.close, self._has_news = node, close, asyncio.Event()
        self._event: Json | None = None
        self._failure: Failed | None = None

    async def next(self, timeout: float, may_leave: bool) -> Json | None:
        """`None` if nothing has come yet. The stream ends only by raising `Failed`."""
        if not (self._event or self._failure):
            self._has_news.clear()
            timer = asyncio.get_running_loop().call_later(timeout, self._has_news.set)
            await self._has_news.wait()
            timer.cancel()
        event, self._event = self._event, None
        if not event and self._failure:
            raise self._failure
        if not event and may_leave and self._node.health.is_silent:
            raise self._node.unanswered(True, "it answers no ping")
        return event

    def tell(self, event: Json) -> None:
        self._event = event
        self._has_news.set()

    def fail(self, failure: Failed) -> None:
        self._failure = Failed(failure.code, failure.message)
        self._has_news.set()
        self.close()


def own_stream(node: Node, path: str, timeout: float, identity: Identity) -> Stream:
    """A stream on a connection of its own."""

    async def read() -> None:
        with closing(node.events(path, timeout, identity)) as events:
            try:
                while True:
                    if data := await events.next(min(timeout, QUIET_SECONDS)):
                        stream.tell(events.believed(decode(data)))
            except Failed as failure:
                stream.fail(failure)

    stream = Stream(node, spawn(read()).cancel)
    return stream
