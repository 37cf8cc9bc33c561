"""Following many lists on one connection."""

import asyncio
from collections.abc import AsyncGenerator, Sequence

from .errors import Refused, TrellisError
from .lists import AsyncSession
from .node import Node
from .retry import LONGEST_PAUSE_SECONDS, Cluster
from .shapes import Shown, to_shown
from .shared_streams import SharedStream
from .tasks import spawn
from .watch import Watch
from .wire import Json

MAX_LISTS = 1000

News = tuple[str, Shown | TrellisError]
"""A list's name, and its next state or the final refusal that has ended its watch."""


async def follow_all(cluster: Cluster, sessions: Sequence[AsyncSession]) -> AsyncGenerator[News, None]:
    if not len({session.name for session in sessions}) == len(sessions) <= MAX_LISTS:
        raise Refused("invalid", f"watch up to {MAX_LISTS} lists at once, and each of them once")
    streams = {node: SharedStream(node) for node in cluster.nodes}
    watches = {session.name: _follow(session, streams) for session in sessions}
    ready: asyncio.Queue[str] = asyncio.Queue()
    waits: dict[str, asyncio.Task[Json | TrellisError]] = {}

    def wait_for(name: str) -> None:
        waits[name] = spawn(_next(watches[name]))
        waits[name].add_done_callback(lambda _: ready.put_nowait(name))

    try:
        for name in watches:
            wait_for(name)
        while waits:
            name = await ready.get()
            if isinstance(event := waits.pop(name).result(), TrellisError):
                yield name, event
                continue
            # Only now may the session see it: its edits take what it has seen.
            if watches[name].shows(event):
                yield name, to_shown(event)
            wait_for(name)
    finally:
        for wait in waits.values():
            wait.cancel()
        for watch in watches.values():
            watch.close()


def _follow(session: AsyncSession, streams: dict[Node, SharedStream]) -> Watch:
    return session._follow(lambda node, token, _, identity: streams[node].join(session.name, token, identity))


async def _next(watch: Watch) -> Json | TrellisError:
    while True:
        try:
            return await watch.candidate()
        except TrellisError as error:
            if watch.is_final(error.code):
                return error
        await asyncio.sleep(LONGEST_PAUSE_SECONDS)
