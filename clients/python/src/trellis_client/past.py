"""What a session has been told, and how each request gets its share of that.

Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces exactly
those, and the tokens of concurrent answers stay beside it. Each token has a mark, which rises, and a request
remembers the highest that it carried.
"""

import math
import secrets
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import takewhile

from .clock import Moment
from .errors import Failed

NOTHING_SENT = 0
# Every concurrent answer leaves a token, and every later request would carry them all. Beyond this many, a node is
# first asked to make one of them.
MAX_TOKENS_SENT = 32
# So it is beyond this length, since proxies commonly refuse a URL of over 8 KiB. A busy list's tokens are long.
MAX_CHARACTERS_SENT = 6000
# These stay well under the limit of a request.
MAX_TOKENS_JOINED = 1024
MAX_WATCH_TURN_SECONDS = 1.0


@dataclass(frozen=True)
class Place:
    """An edit's place in its session."""

    writer: str
    number: int
    shown: str | None
    """The token of the last list that the caller was given, and of any concurrent ones."""
    has_many_shown: bool
    """There are more of those than a request should name. The session's own token covers them."""
    resumed: str | None
    """The token that the session was opened with."""
    has_edited: bool
    """An earlier edit of the session has been answered."""


class Past:
    def __init__(self, resumed: str) -> None:
        self._lock = threading.Condition()
        self._marks: OrderedDict[str, int] = OrderedDict()
        self._mark = NOTHING_SENT
        for token in filter(None, resumed.split(",")):
            self._take(NOTHING_SENT, token, shows_list=False)
        self._resumed = resumed or None
        # A slow call's list may be older than one that came before it, so those of concurrent calls are all kept.
        self._shown: OrderedDict[str, int] = OrderedDict()
        # A request that left before this mark may lack an edit that another session numbered.
        self._foreign_mark = NOTHING_SENT
        self._writer, self._edits = secrets.token_hex(8), 0
        self._has_edited = False
        # When a repeated ordered operation last showed a later list than it had at first, or another session's edit was settled.
        self.replayed: Moment | None = None
        self._joining, self._joined = threading.Lock(), ("", NOTHING_SENT)
        self._glancing, self._glanced = threading.Lock(), ("", -math.inf)
        self._watch_turn_until = -math.inf

    def after_fork(self) -> "Past":
        return Past(",".join(self._marks))

    def token(self) -> str:
        with self._lock:
            return ",".join(self._marks)

    def forget(self) -> None:
        self.lose(self._mark)

    def lose(self, sent: int) -> None:
        """Drops the tokens that no node will ever honour again. Those that have come since are good."""
        with self._lock:
            _drop(self._marks, sent)
            _drop(self._shown, sent)
            self._resumed = None

    def take_edit_of(self, writer: str) -> None:
        """Notes an answered edit. If another session numbered it, no later `remove` may go by the lists shown before it."""
        with self._lock:
            self._has_edited = True
            if writer != self._writer:
                self._shown.clear()
                self._resumed, self._foreign_mark = self.token() or None, self._mark
                # That token covers all that the replica has by now, so an older edit must not go by it.
                self.replayed = Moment.now()

    def place_edit(self) -> Place:
        with self._lock:
            self._edits += 1
            has_many = len(self._shown) > MAX_TOKENS_SENT
            shown = None if has_many else ",".join(self._shown) or None
            return Place(self._writer, self._edits, shown, has_many, self._resumed, self._has_edited)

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

    def glance(self, read: Callable[[], str], max_age: float, until: float) -> str:
        """The token of the list as some replica had it at most `max_age` seconds ago, if one says so in time."""
        since = time.monotonic() - max_age
        with _held(self._glancing, until) as is_held:
            if is_held and self._glanced[1] < since:
                began, token = time.monotonic(), read()
                # A read that fails does so for all who have waited for it.
                self._glanced = token, began if token else time.monotonic()
            return self._glanced[0] if is_held else ""

    def answered(self, sent: int, token: str, shows_list: bool) -> None:
        """Takes the token of an answer that is about to be handed to the caller."""
        with self._lock:
            if (wait := self._watch_turn_until - time.monotonic()) > 0:
                self._lock.wait(wait)
            self._take(sent, token, shows_list)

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

    def _take(self, sent: int, token: str, shows_list: bool) -> None:
        # The new token goes in first, since another thread may fork between any two lines.
        if self._marks.get(token, NOTHING_SENT) <= sent:
            self._mark += 1
            self._marks[token] = self._mark
            self._marks.move_to_end(token)
        _drop(self._marks, sent)
        if shows_list:
            _drop(self._shown, sent)
            if sent < self._foreign_mark and self._resumed:
                token = f"{self._resumed},{token}"
            self._shown.setdefault(token, self._mark)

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
