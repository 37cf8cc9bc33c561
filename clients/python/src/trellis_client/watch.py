"""Following a list. A watch goes where the session's reads would go, and moves when they would.

A stream covers the token that opened it, and knows nothing of what the session is told later. So its next list may be
older than the session's own claim: it may have waited in a buffer, or come from a node that is cut off. Tokens cannot
be compared, only found equal. A list is therefore shown only if the session has had no other token since the stream's
last. Otherwise the stream is opened again, with the session's token.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable

from .errors import Failed
from .node import Node
from .parts import joined, whole
from .past import NOTHING_SENT, Past
from .retry import (
    FINAL,
    FIRST_PAUSE_SECONDS,
    LONGEST_PAUSE_SECONDS,
    Attempts,
    Call,
    Cluster,
)
from .streams import Stream
from .wire import Identity, Json

# How often a quiet watch asks whether its stream still covers the session.
RECHECK_SECONDS = 0.2
# An edit's token is usually that of the list which it makes, so that list is worth waiting for.
CATCH_UP_SECONDS = 0.05
# A session whose answers never pause would overtake every new stream. After this long they are made to wait.
MAX_OVERTAKEN_SECONDS = 1.0

Opening = Callable[[Node, str, float, Identity], Stream]
"""Opens a stream at a node, with a token and a timeout."""


class Watch:
    def __init__(
        self, cluster: Cluster, name: str, past: Past, to_send: Callable[[Call], Awaitable[tuple[str, int]]], opening: Opening
    ) -> None:
        """`to_send` gives the token for a new stream, and its mark."""
        self._cluster, self._name, self._past, self._to_send, self._opening = cluster, name, past, to_send, opening
        self._events: Stream | None = None
        self._may_leave = False
        # Every later event of the stream covers the session's tokens up to this mark, and this token.
        self._covers, self._last_token = NOTHING_SENT, ""
        self._was_served = False
        self._overtaken_since = math.inf
        self._last_shown: object = None
        self._is_of_outbox, self._also = False, ""

    def of_outbox(self, also: str) -> "Watch":
        """Its failures do not reach the caller. Its lists `also` cover a token that is not the session's."""
        self._is_of_outbox, self._also = True, also
        return self

    async def next(self) -> Json:
        """The next list that looks different."""
        while not self.shows(event := await self.candidate()):
            pass
        return event

    async def candidate(self) -> Json:
        """Once it has had a list, it fails only with a refusal that no node and no wait would change."""
        while True:
            call = self._cluster.begin(self._name, "watch")
            try:
                if event := await self._from_one_stream(call):
                    return event
            except Failed as failure:
                if failure.code == "session_lost" and not self._also:
                    self._past.lose(self._covers)
                if not self._is_of_outbox:
                    self._past.note_told(failure)
                if self._last_shown is None or self.is_final(failure.code):
                    raise call.error(failure) from None
                await asyncio.sleep(LONGEST_PAUSE_SECONDS)

    def is_final(self, code: str) -> bool:
        # The source of credentials may be out of reach for the same reason as the nodes.
        return code in FINAL and not (code == "unauthenticated" and self._cluster.credentials.can_renew())

    def shows(self, event: Json) -> bool:
        """Whether to hand the latest candidate to the caller. Await nothing between asking and handing it over."""
        last = self._last_shown
        is_news = self.accepts(event, is_given=True) and self._last_shown != last
        self._past.lists_given += is_news
        return is_news

    def accepts(self, event: Json, is_given: bool) -> bool:
        """Gives the session the latest candidate, unless an answer has overtaken that. It has seen only what its caller is given."""
        shown = event["list"], event.get("unverified")
        if (covers := self._past.watched(self._covers, self._last_token, event["token"], shown != self._last_shown, is_given)) is None:
            return False
        self._covers, self._last_token, self._last_shown = covers, event["token"], shown
        self._overtaken_since = math.inf
        if self._is_of_outbox:
            self._past.unshown.note_watched(event["token"])
        return True

    def close(self) -> None:
        if self._events:
            self._events.close()
        self._events = None

    async def _from_one_stream(self, call: Call) -> Json | None:
        """`None` once a stream that was served has ended, or has been overtaken."""
        attempts = Attempts(self._cluster, call)
        while True:
            events = self._events or await self._open(call, attempts)
            try:
                if not (event := await self._unless_overtaken(events)):
                    self.close()
                return event
            except Failed as failure:
                self.close()
                if self._was_served and (failure.code not in FINAL or failure.code == "unauthenticated"):
                    await asyncio.sleep(FIRST_PAUSE_SECONDS)
                    return None
                await attempts.failed(failure)

    async def _open(self, call: Call, attempts: Attempts) -> Stream:
        if time.monotonic() - self._overtaken_since > MAX_OVERTAKEN_SECONDS:
            self._overtaken_since = math.inf
            self._past.give_watch_a_turn()
        if not self._is_of_outbox:
            self._past.check_loss()
        token, self._covers = await self._to_send(call)
        identity = await attempts.identity()
        self._last_token, self._was_served, self._may_leave = "", False, attempts.may_leave()
        self._events = self._opening(attempts.node, whole(joined([token, self._also])), attempts.timeout(), identity)
        return self._events

    async def _unless_overtaken(self, events: Stream) -> Json | None:
        past, give_up_at = self._past, math.inf
        while True:
            if give_up_at == math.inf and not past.is_covered(self._covers, self._last_token):
                give_up_at = time.monotonic() + CATCH_UP_SECONDS
                self._overtaken_since = min(self._overtaken_since, time.monotonic())
            if (patience := min(RECHECK_SECONDS, give_up_at - time.monotonic())) <= 0:
                return None
            if not (event := await events.next(patience, self._may_leave)):
                continue
            self._was_served = True
            await past.let_trials_end()
            if past.is_covered(self._covers, self._last_token, event["token"]):
                return event
