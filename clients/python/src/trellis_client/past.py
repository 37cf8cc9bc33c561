"""What a session has been told, and how each request gets its share of that.

Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces exactly
those, and the tokens of concurrent answers stay beside it. Each token has a mark, which rises, and a request
remembers the highest that it carried.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator
from contextlib import contextmanager
from itertools import takewhile

from .backlog import Backlog
from .effects import additions, decreases
from .errors import Failed
from .log import Log
from .order import Order
from .parts import (
    as_foreign,
    edit_of,
    encloses,
    needs_nothing,
    needs_of,
    sees_nothing,
    whole,
)
from .replays import Repeat, Replays
from .retry import Call, Start
from .tasks import spawn
from .unanswered import Entry
from .unshown import Unshown

NOTHING_SENT = 0
# Every concurrent answer leaves a token, and every later request would carry them all. Beyond this many, a node is
# first asked to make one of them.
MAX_TOKENS_SENT = 32
# So it is beyond this length, since proxies commonly refuse a URL of over 8 KiB. A busy list's tokens are long.
MAX_CHARACTERS_SENT = 6000
# These stay well under the limit of a request.
MAX_TOKENS_JOINED = 256
MAX_CHARACTERS_HELD = 256 << 10
MAX_WATCH_TURN_SECONDS = 1.0
# A node answers within this time.
MAX_TRIAL_SECONDS = 5.0

Join = Callable[[str, int], Awaitable[str]]
"""Asks a node for one token in place of these, which go up to this mark."""


class Past:
    def __init__(self, resumed: str) -> None:
        self._marks: OrderedDict[str, int] = OrderedDict()
        self._mark = NOTHING_SENT
        self._last_text = (NOTHING_SENT, 0), ""
        self.showings = 0
        """How often it may have come to see more than its own edits."""
        self.rescued_at = NOTHING_SENT
        """A request with an earlier mark has needed the copies that a rescue has since replaced."""
        self.edits_out = 0
        """How many calls of edits have had their turn, and not ended."""
        self.rescuing: asyncio.Task[None] | None = None
        self._trials: set[asyncio.Future[None]] = set()
        # The caller has been shown a list, or has given a token.
        self.has_seen = bool(resumed)
        self.may_have_edited = bool(resumed)
        """Besides what an outbox has queued."""
        self.replays = Replays(resumed)
        # The answered edits that later ones must name until a list shows them, with the marks of their answers.
        self._to_name: dict[str, int] = {}
        for token in filter(None, resumed.split(",")):
            self._take(NOTHING_SENT, token, shows_list=False)
        self.times_forgotten = 0
        """By the caller's wish."""
        self.lists_given = 0
        """How many lists the caller has got from the session, rather than from an outbox."""
        self.log, self.order = Log(resumed), Order()
        self.under_way: dict[int, Call] = {}
        """The calls of edits that have not ended, by their places."""
        self.known_queued: set[str] = set()
        """The ids of an outbox's edits that the caller has queued or been shown. The session sees no others that it sends."""
        self.backlog, self.unshown = Backlog(), Unshown()
        self.untold_loss = ""
        """The tokens that it has dropped, as for its outbox's watch, until a call has failed for that."""
        self._joining: asyncio.Task[tuple[str, int]] | None = None
        self._watch_turn: asyncio.Task[None] | None = None

    def after_fork(self) -> "Past":
        inherited = Past(",".join(self._marks))
        inherited.has_seen, inherited.log, inherited.replays = self.has_seen, self.log.after_fork(), self.replays
        inherited.untold_loss = self.untold_loss
        return inherited

    def token(self) -> str:
        return ",".join(self._marks)

    def start(self) -> Start:
        # The calls of a burst share one text, which may be long.
        if self._last_text[0] != (key := (self._mark, len(self._marks))):
            self._last_text = key, self.token()
        return Start(self._last_text[1], self.log.answers(), self.showings, self.has_seen)

    def see(self, token: str, covered: Iterable[str] = ()) -> None:
        """Takes a token that needs nothing, in place of others of that kind."""
        if needs_nothing(token):
            self._take(NOTHING_SENT, token, shows_list=False)
            for old in filter(needs_nothing, covered):
                self._marks.pop(old, None)

    def note_list(self, token: str) -> None:
        self.has_seen = True
        self._see_all(self.replays.note_list(token))

    def see_repeats(self, count: int) -> None:
        if count:
            self._see_all(self.replays.release(count, self.token()))

    def is_crowded(self) -> bool:
        """Whether its tokens would take much of a request."""
        return len(self._marks) * len(next(reversed(self._marks), "")) > MAX_CHARACTERS_HELD

    def forget(self) -> None:
        self.lose(self._mark)
        self.log.clear()

    def lose(self, sent: int) -> None:
        """Drops the tokens that no node will ever honour again. Those that have come since are good."""
        held, token = len(self._marks), self.token()
        _drop(self._marks, sent)
        if len(self._marks) < held:
            self.untold_loss = token
            self.has_seen, self.replays = False, Replays("")
            self.log.clear()

    def check_loss(self) -> None:
        if self.untold_loss:
            raise Failed("session_lost", "no replica has all that this session had made or seen, so it starts afresh; read the list")

    def note_told(self, failure: Failed) -> None:
        if failure.code == "session_lost":
            self.untold_loss = ""

    async def to_send(self, join: Join) -> tuple[str, int]:
        """A short text that covers all the answers so far, and its mark."""
        needed = self._mark
        if are_short(self._marks):
            return self.token(), needed
        while True:
            if self._joining is None or self._joining.done():
                self._joining = spawn(self._join_all(join))
            if (joined := await asyncio.shield(self._joining))[1] >= needed:
                return joined

    async def answered(self, sent: int, token: str, shows_list: bool, was_retried: bool = False, is_trial: bool = False) -> None:
        """Takes the token of an answer that is about to be handed to the caller."""
        await self._let_watch_show()
        self._take(sent, token, shows_list and not encloses(token))
        if is_trial and sent >= self.rescued_at:
            self.rescued_at = self._mark
        self.lists_given += shows_list
        self.replays.note_answer(token, shows_list, was_retried)
        self.see_repeats(self.replays.excess_repeats())

    async def edit_answered(self, sent: int, token: str, entry: Entry, is_foreign: bool, is_aside: bool = False) -> None:
        """The same for an edit. Whoever finds it in the token finds it in the log, and the other way round."""
        await self._let_watch_show()
        self.may_have_edited |= not sees_nothing(token)
        id, is_seen, kept = entry.edit["id"], is_foreign, ""
        if is_foreign:
            # The caller has not been shown what its token has seen, such as the adds beneath a decrease.
            sent, token, is_seen = NOTHING_SENT, as_foreign(token), not decreases(entry.edit)
            # A token of format 4 takes the preparer's edits for the session's, though a rescue cannot send them.
            kept = "" if sees_nothing(token) else entry.edit["token"]
        must_be_named = is_foreign and not is_seen and sees_nothing(token) and bool(additions(entry.edit))
        if must_be_named:
            self.log.note_unanswered(entry)
        self.log.note_answer(entry.edit, entry.knew, token, is_aside or must_be_named, kept)
        self._hold(sent, token)
        if must_be_named:
            self._to_name[id] = self._mark
        if is_seen or id in self.known_queued:
            self.see(edit_of(token))
            self.log.note_seen(id)

    def knows_of(self, call: Call) -> bool:
        return not call.is_queued or call.id in self.known_queued

    def need(self, tokens: str) -> None:
        for token in tokens.split(","):
            self._take(NOTHING_SENT, token, shows_list=False)

    @contextmanager
    def trial(self) -> Iterator[None]:
        """For a stranded call, from its rescue on. Its answer would move the session to the majority."""
        self._trials.add(ended := asyncio.get_running_loop().create_future())
        try:
            yield
        finally:
            self._trials.remove(ended)
            ended.set_result(None)

    async def let_trials_end(self, seconds: float = MAX_TRIAL_SECONDS) -> None:
        """An answer that needs the old copies must not come just then. With both, the session could read on neither side."""
        if self._trials:
            await asyncio.wait(self._trials, timeout=seconds)

    def is_covered(self, sent: int, *tokens: str) -> bool:
        """Whether a stream that covers the mark `sent`, and these tokens, covers every answer so far."""
        newer = takewhile(lambda held: held[1] > sent, reversed(self._marks.items()))
        return all(whole(token) in tokens or needs_nothing(token) for token, _ in newer)

    def watched(self, sent: int, last: str, token: str, shows_list: bool, is_given: bool) -> int | None:
        """Takes the token of such a stream's next list, unless that may be older than an answer. Gives the new mark."""
        if not self.is_covered(sent, last, token):
            return None
        if is_given or needs_of(token) == token:
            self._take(self._mark, token, shows_list and is_given)
        else:
            self._take(NOTHING_SENT, needs_of(token), shows_list=False)
        if self._watch_turn:
            self._watch_turn.cancel()
        return self._mark

    def note_stored(self, watched: str, stored: str) -> None:
        """The token of an outbox's list stands for the needs before it if the store has taken that. Otherwise nobody needs it."""
        if sees_nothing(token := needs_of(watched)) and token in self._marks:
            if watched == stored:
                for old in list(filter(sees_nothing, takewhile(lambda it: it != token, self._marks))):
                    del self._marks[old]
            elif watched not in stored:
                del self._marks[token]

    def give_watch_a_turn(self) -> None:
        """Holds answers back for a moment, so that a watch which they keep overtaking can show a list."""
        if self._watch_turn is None or self._watch_turn.done():
            self._watch_turn = spawn(asyncio.sleep(MAX_WATCH_TURN_SECONDS))

    def _see_all(self, repeats: list[Repeat]) -> None:
        for repeat in repeats:
            self.see(repeat.sight)
            self.has_seen |= repeat.shows_list

    async def _let_watch_show(self) -> None:
        if self._watch_turn and not self._watch_turn.done():
            await asyncio.wait([self._watch_turn])

    async def _join_all(self, join: Join) -> tuple[str, int]:
        held, sent = list(self._marks.items()), self._mark
        while len(held) > 1:
            piece, rest = held[:MAX_TOKENS_JOINED], held[MAX_TOKENS_JOINED:]
            held = [(await join(",".join(token for token, _ in piece), sent), piece[-1][1]), *rest]
            # At once, since the next piece may run out of time.
            self._replace(*held[0])
        return "".join(token for token, _ in held), sent

    def _hold(self, sent: int, token: str) -> None:
        # The new token goes in first, since another thread may fork between any two lines.
        if self._marks.get(token, NOTHING_SENT) <= sent:
            self._mark += 1
            self._marks[token] = self._mark
            self._marks.move_to_end(token)
        _drop(self._marks, sent)

    def _take(self, sent: int, token: str, shows_list: bool) -> None:
        self._hold(sent, token)
        self.showings += not sees_nothing(token)
        if shows_list:
            self.note_list(token)
            for id in [id for id, mark in self._to_name.items() if mark <= sent]:
                del self._to_name[id]
                self.log.note_shown(id)

    def _replace(self, joined: str, sent: int) -> None:
        """Puts one token in place of those that it was joined from, unless they are gone by now."""
        replaced = [token for token, _ in takewhile(lambda held: held[1] <= sent, self._marks.items())]
        if replaced and self._marks.get(joined, sent) <= sent:
            self._marks[joined] = sent
            self._marks.move_to_end(joined, last=False)
        for token in set(replaced) - {joined}:
            del self._marks[token]


def are_short(tokens: Collection[str]) -> bool:
    """Whether a request may carry them as they are."""
    return len(tokens) <= 1 or (len(tokens) <= MAX_TOKENS_SENT and len(",".join(tokens)) <= MAX_CHARACTERS_SENT)


def _drop(marks: OrderedDict[str, int], sent: int) -> None:
    while marks and next(iter(marks.values())) <= sent:
        marks.popitem(last=False)
