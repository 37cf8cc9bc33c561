"""What a session has been told, and how each request gets its share of that.

Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces exactly
those, and the tokens of concurrent answers stay beside it. Each token has a mark, which rises, and a request
remembers the highest that it carried.
"""

import math
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import takewhile

from .errors import Failed
from .log import Log
from .order import Order
from .sealed import Edit

NOTHING_SENT = 0
# Every concurrent answer leaves a token, and every later request would carry them all. Beyond this many, a node is
# first asked to make one of them.
MAX_TOKENS_SENT = 32
# So it is beyond this length, since proxies commonly refuse a URL of over 8 KiB. A busy list's tokens are long.
MAX_CHARACTERS_SENT = 6000
# These stay well under the limit of a request.
MAX_TOKENS_JOINED = 1024
MAX_WATCH_TURN_SECONDS = 1.0


class Past:
    def __init__(self, resumed: str) -> None:
        self._lock = threading.Condition()
        self._marks: OrderedDict[str, int] = OrderedDict()
        self._mark = NOTHING_SENT
        # The caller has been shown a list, or has given a token.
        self.has_seen = bool(resumed)
        for token in filter(None, resumed.split(",")):
            self._take(NOTHING_SENT, token, shows_list=False)
        self.log, self.order = Log(resumed), Order()
        self._joining, self._joined = threading.Lock(), ("", NOTHING_SENT)
        self._watch_turn_until = -math.inf

    def after_fork(self) -> "Past":
        inherited = Past(",".join(self._marks))
        inherited.has_seen, inherited.log = self.has_seen, self.log.after_fork()
        return inherited

    def token(self) -> str:
        with self._lock:
            return ",".join(self._marks)

    def forget(self) -> None:
        self.lose(self._mark)
        self.log.clear()

    def lose(self, sent: int) -> None:
        """Drops the tokens that no node will ever honour again. Those that have come since are good."""
        with self._lock:
            held = len(self._marks)
            _drop(self._marks, sent)
            if len(self._marks) < held:
                self.has_seen = False
                self.log.clear()

    def to_send(self, join: Callable[[str, int], str], until: float) -> tuple[str, int]:
        """A short text that covers all the answers so far, and its mark. `join` asks a node for one token for many."""
        with self._lock:
            needed, count = self._mark, len(self._marks)
            if count <= 1 or count <= MAX_TOKENS_SENT and len(self.token()) <= MAX_CHARACTERS_SENT:
                return self.token(), needed
        with _held(self._joining, until) as is_held:
            if not is_held:
                raise Failed("no_replica", "no node answered in time; try again later")
            if self._joined[1] < needed:
                with self._lock:
                    tokens, sent = list(self._marks), self._mark
                while len(tokens) > 1:
                    tokens[:MAX_TOKENS_JOINED] = [join(",".join(tokens[:MAX_TOKENS_JOINED]), sent)]
                self._joined = "".join(tokens), sent
                self._replace(*self._joined)
            return self._joined

    def answered(self, sent: int, token: str, shows_list: bool) -> None:
        """Takes the token of an answer that is about to be handed to the caller."""
        with self._lock:
            self._let_watch_show()
            self._take(sent, token, shows_list)

    def edit_answered(self, sent: int, token: str, edit: Edit, knew: int) -> None:
        """The same for an edit. Whoever finds it in the token finds it in the log, and the other way round."""
        with self._lock:
            self._let_watch_show()
            with self.log.lock:
                self.log.note_answer(edit, knew, token)
                self._take(sent, token, shows_list=False)

    def resent(self, sent: int, tokens: str) -> None:
        """Takes tokens that only together stand for those up to `sent`."""
        with self._lock:
            for token in tokens.split(","):
                self._take(sent, token, shows_list=False)

    def is_covered(self, sent: int, *tokens: str) -> bool:
        """Whether a stream that covers the mark `sent`, and these tokens, covers every answer so far."""
        with self._lock:
            newer = takewhile(lambda held: held[1] > sent, reversed(self._marks.items()))
            return all(token in tokens for token, _ in newer)

    def watched(self, sent: int, last: str, token: str, shows_list: bool) -> int | None:
        """Takes the token of such a stream's next list, unless that may be older than an answer. Gives the new mark."""
        with self._lock:
            if not self.is_covered(sent, last, token):
                return None
            self._take(self._mark, token, shows_list)
            self.end_watch_turn()
            return self._mark

    def give_watch_a_turn(self) -> None:
        """Holds answers back for a moment, so that a watch which they keep overtaking can show a list."""
        with self._lock:
            self._watch_turn_until = time.monotonic() + MAX_WATCH_TURN_SECONDS

    def end_watch_turn(self) -> None:
        with self._lock:
            self._watch_turn_until = -math.inf
            self._lock.notify_all()

    def _let_watch_show(self) -> None:
        if (wait := self._watch_turn_until - time.monotonic()) > 0:
            self._lock.wait(wait)

    def _take(self, sent: int, token: str, shows_list: bool) -> None:
        # The new token goes in first, since another thread may fork between any two lines.
        if self._marks.get(token, NOTHING_SENT) <= sent:
            self._mark += 1
            self._marks[token] = self._mark
            self._marks.move_to_end(token)
        _drop(self._marks, sent)
        self.has_seen |= shows_list

    def _replace(self, joined: str, sent: int) -> None:
        """Puts one token in place of those that it was joined from, unless they are gone by now."""
        with self._lock:
            replaced = [token for token, _ in takewhile(lambda held: held[1] <= sent, self._marks.items())]
            if replaced and self._marks.get(joined, sent) <= sent:
                self._marks[joined] = sent
                self._marks.move_to_end(joined, last=False)
            for token in set(replaced) - {joined}:
                del self._marks[token]


def _drop(marks: OrderedDict[str, int], sent: int) -> None:
    while marks and next(iter(marks.values())) <= sent:
        marks.popitem(last=False)


@contextmanager
def _held(lock: threading.Lock, until: float) -> Iterator[bool]:
    is_held = lock.acquire(timeout=max(0.0, until - time.monotonic()))
    try:
        yield is_held
    finally:
        if is_held:
            lock.release()
