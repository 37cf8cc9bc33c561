"""Following a list. A watch goes where the session's reads would go, and moves when they would.

A stream covers the token that opened it, and knows nothing of what the session is told later. So its next list may be
older than the session's own claim: it may have waited in a buffer, or come from a node that is cut off. Tokens cannot
be compared, only found equal. A list is therefore shown only if the session has had no other token since the stream's
last. Otherwise the stream is opened again, with the session's token.
"""

import math
import time
from collections.abc import Callable, Generator
from contextlib import closing

from .errors import Failed
from .forks import PerProcess
from .node import Events, Json
from .past import NOTHING_SENT, Past
from .retry import FINAL, FIRST_PAUSE_SECONDS, Attempts, Call, Cluster

# How often a quiet watch asks whether its stream still covers the session.
RECHECK_SECONDS = 0.2
# An edit's token is usually that of the list which it makes, so that list is worth waiting for.
CATCH_UP_SECONDS = 0.05
# A session whose answers never pause would overtake every new stream. After this long they are made to wait.
MAX_OVERTAKEN_SECONDS = 1.0


class Watch:
    def __init__(
        self, cluster: Cluster, name: str, past: PerProcess[Past], opening: Callable[[Call], tuple[str, int]]
    ) -> None:
        """`opening` gives the path for a new stream, and the mark of the tokens in it."""
        self._cluster, self._name, self._past, self._opening = cluster, name, past, opening
        self._covers = NOTHING_SENT
        self._was_served = False
        self._overtaken_since = math.inf
        self._last_shown: object = None

    def lists(self) -> Generator[Json, None, None]:
        while True:
            call = self._cluster.begin(self._name, "watch")
            try:
                yield from self._follow_one_node(call)
            except Failed as failure:
                if failure.code == "session_lost":
                    self._past.get().lose(self._covers)
                raise call.error(failure) from None

    def _follow_one_node(self, call: Call) -> Generator[Json, None, None]:
        """Returns once a stream that was served has ended, or has been overtaken."""
        attempts, self._was_served = Attempts(self._cluster, call), False
        while True:
            past = self._past.get()
            if time.monotonic() - self._overtaken_since > MAX_OVERTAKEN_SECONDS:
                self._overtaken_since = math.inf
                past.give_watch_a_turn()
            path, self._covers = self._opening(call)
            try:
                with closing(attempts.node.events(path, attempts.timeout(), self._cluster.id())) as events:
                    yield from self._until_overtaken(events, past)
                    return
            except Failed as failure:
                if self._was_served and failure.code not in FINAL:
                    return time.sleep(FIRST_PAUSE_SECONDS)
                attempts.failed(failure)

    def _until_overtaken(self, events: Events, past: Past) -> Generator[Json, None, None]:
        last_token, give_up_at = "", math.inf
        while past is self._past.get():
            if give_up_at == math.inf and not past.is_covered(self._covers, last_token):
                give_up_at = time.monotonic() + CATCH_UP_SECONDS
                self._overtaken_since = min(self._overtaken_since, time.monotonic())
            if (patience := min(RECHECK_SECONDS, give_up_at - time.monotonic())) <= 0:
                return
            if not (event := events.next(patience)):
                continue
            self._was_served = True
            shown = event["list"], event.get("unverified")
            is_news = shown != self._last_shown
            if (covers := past.watched(self._covers, last_token, event["token"], is_news)) is None:
                continue
            self._covers, last_token = covers, event["token"]
            give_up_at = self._overtaken_since = math.inf
            if is_news:
                self._last_shown = shown
                yield event
