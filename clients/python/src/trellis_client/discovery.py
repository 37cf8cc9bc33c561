"""Which cluster a client keeps to: the one that answers at most of its addresses, until another replaces it."""

import asyncio
import time
from collections.abc import Sequence
from typing import NamedTuple

from .errors import Failed
from .node import Node
from .tasks import spawn

POLL_SECONDS = 3.0
# How long the other addresses have to outvote the first that answers, unless that has only one region, as a rehearsal often has.
VOTE_SECONDS = 0.7


class KnownCluster(NamedTuple):
    """What a client, or an edit that it has stored, remembers of its cluster. The id is empty before any has answered."""

    id: str = ""
    regions: int = 0

    def can_replace(self, old: "KnownCluster") -> bool:
        """A much smaller cluster may be a rehearsal, even if it answers at a client's only address."""
        return not old.regions or 2 * self.regions > old.regions


def replaced() -> Failed:
    return Failed("session_lost", "another cluster has replaced the one that this call was meant for; read the list")


class Discovery:
    def __init__(self, nodes: Sequence[Node]) -> None:
        self.has_answer = False
        """Some call has been answered. If there is still no id, a gateway drops it, and no poll would learn it."""
        self._nodes, self._own, self._is_voting = nodes, KnownCluster(), False
        self._polling: asyncio.Task[None] | None = None

    def current(self) -> KnownCluster:
        if others := [node for node in self._nodes if node.cluster and node.cluster != self._own.id]:
            node = max(others, key=lambda node: (self._votes(node.cluster), node.regions))
            leader, is_first = KnownCluster(node.cluster, node.regions), not (self._own.id or self._is_voting)
            if is_first or (self._has_majority(leader.id) and leader.can_replace(self._own)):
                self._own = leader
        return self._own

    async def find(self, until: float, stored_for: str = "") -> str:
        """The id to name in a request.

        If that is not the cluster that something was `stored_for`, this raises `session_lost` if another has replaced
        it, and else `no_replica`.
        """
        if not (own := self.current().id) and not self.has_answer and len(self._nodes) > 1:
            own = await self._poll(until)
        if not own or stored_for in ("", own):
            return own or stored_for
        if (own := await self._poll(until)) == stored_for:
            return own
        if self._has_majority(own):
            raise replaced()
        raise Failed("no_replica", f"cluster {stored_for} is out of reach, and {own} answers instead; try again later")

    def close(self) -> None:
        if self._polling and self._polling.get_loop() is asyncio.get_running_loop():
            self._polling.cancel()

    async def _poll(self, until: float) -> str:
        """Concurrent calls share a poll, and each keeps half of its time for itself."""
        if not self._polling or self._polling.done() or self._polling.get_loop() is not asyncio.get_running_loop():
            self._polling, self._is_voting = spawn(self._ask_all()), True
        await asyncio.wait([self._polling], timeout=(until - time.monotonic()) / 2)
        self._is_voting = False
        return self.current().id

    async def _ask_all(self) -> None:
        asked, until = {spawn(node.ask_for_cluster()) for node in self._nodes}, time.monotonic() + POLL_SECONDS
        told: list[str] = []
        try:
            while asked and (left := until - time.monotonic()) > 0 and all(2 * told.count(id) <= len(self._nodes) for id in told):
                done, asked = await asyncio.wait(asked, timeout=left, return_when=asyncio.FIRST_COMPLETED)
                told += filter(None, (task.result() for task in done))
                until = min(until, time.monotonic() + VOTE_SECONDS) if any(node.cluster in told and node.regions != 1 for node in self._nodes) else until
        finally:
            for task in asked:
                task.cancel()

    def _votes(self, id: str) -> int:
        return sum(node.cluster == id for node in self._nodes)

    def _has_majority(self, id: str) -> bool:
        return bool(id) and 2 * self._votes(id) > len(self._nodes)
