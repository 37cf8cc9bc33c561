"""A process may make its stored calls again after a crash. An edit among them must not take what the session has been shown since.

Only an edit under an id from before that showing can be such a replay.
"""

from dataclasses import dataclass

from .clock import Clock, Moment
from .parts import DIVISIBLE, as_shown, encloses, sight_of

MAX_REFUSALS = 1000
MAX_REPEATS = 32
MAX_STEPS = 1000


@dataclass(frozen=True)
class Repeat:
    """The answer to an ordered operation that the caller has repeated. The session's token has not seen what it showed."""

    sight: str
    shows_list: bool
    at: Moment


@dataclass(frozen=True)
class Limit:
    sight: str
    """What the edit had seen if it is a replay."""
    is_unclear: bool
    """It may as well be a new decision, which has seen more."""
    since: int = 0
    """The sight has the session's own edits up to this answer."""


@dataclass
class BeforeRepeats:
    """What the session had seen before a new edit made it see the answers to repeats."""

    sight: str
    last: Moment


class Replays:
    def __init__(self, resumed: str) -> None:
        self._stored, self._opened = sight_of(resumed), Moment.now()
        self._has_seen_more = False
        # The ids of its ordered operations, until one is tried twice. Its caller may then get that answer for the first time.
        self._steps: set[str] | None = set()
        self._lists = 0
        # The ids that got `stale_token`, each with the number of lists until then.
        self._refused: dict[str, int] = {}
        self._repeats: list[Repeat] = []
        self._before: BeforeRepeats | None = None

    def note_list(self, token: str) -> list[Repeat]:
        """Gives the repeats that the session now sees."""
        if not token.startswith(DIVISIBLE):
            return []
        repeats, self._repeats = self._repeats, []
        self._lists, self._has_seen_more, self._before = self._lists + 1, True, None
        return repeats

    def note_step(self, given: str) -> None:
        """For the call of an ordered operation. One without a `given` id is no replay."""
        if self._steps is not None and given and given not in self._steps and len(self._steps) < MAX_STEPS:
            self._steps.add(given)
        else:
            self._steps = None

    def note_answer(self, token: str, shows_list: bool, was_retried: bool = False) -> None:
        """For any answer that may have seen others' edits which its request had not."""
        if encloses(token):
            self._repeats.append(Repeat(sight_of(as_shown(token)), shows_list, Moment.now()))
            self._steps = None if was_retried else self._steps
        elif token.startswith(DIVISIBLE):
            self._has_seen_more = True

    def repeats_before(self, given: str, clock: Clock) -> int:
        """How many of them an edit has seen, or may have. One without a `given` id is no replay."""
        return 0 if given and self._is_replay(given, clock) else len(self._repeats)

    def excess_repeats(self) -> int:
        return max(0, len(self._repeats) - MAX_REPEATS)

    def release(self, count: int, token: str) -> list[Repeat]:
        """Gives the oldest repeats, for a session with this token to see."""
        repeats, self._repeats = self._repeats[:count], self._repeats[count:]
        self._before = self._before or BeforeRepeats(sight_of(token), repeats[-1].at)
        self._before.last = repeats[-1].at
        return repeats

    def limit(self, id: str, clock: Clock) -> Limit | None:
        """For an edit that may have been made before the session saw all that it has by now."""
        if self.is_decided_anew(id):
            return None
        if self._stored and self._has_seen_more and clock.predates(id, self._opened):
            return Limit(self._stored, is_unclear=True)
        if (before := self._before) and clock.predates(id, before.last):
            return Limit(before.sight, is_unclear=not self._is_replay(id, clock))
        return None

    def is_decided_anew(self, id: str) -> bool:
        return self._refused.get(id, self._lists) != self._lists

    def note_refusal(self, id: str) -> None:
        """Once it has been shown another list, the caller has decided anew."""
        self._refused[id] = self._lists
        if len(self._refused) > MAX_REFUSALS:
            del self._refused[next(iter(self._refused))]

    def _is_replay(self, id: str, clock: Clock) -> bool:
        """Whether the id is older than the session, and that has done nothing but make stored calls once more."""
        return self._steps is not None and not self._has_seen_more and clock.predates(id, self._opened)
