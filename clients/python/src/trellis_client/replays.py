"""A process may make its stored calls again after a crash. An edit among them must not take what the session has been shown since.

Only an edit under an id from before that showing can be such a replay.
"""

from .clock import Clock, Moment
from .parts import DIVISIBLE, as_shown, encloses, sight_of

MAX_REFUSALS = 1000


class Replays:
    def __init__(self, resumed: str) -> None:
        self._resumed, self._opened = resumed, Moment.now()
        self._lists = 0
        # The ids that got `stale_token`, each with the number of lists until then.
        self._refused: dict[str, int] = {}
        self._repeat: tuple[str, Moment] | None = None

    def note_list(self, token: str) -> None:
        if token.startswith(DIVISIBLE) and not encloses(token):
            self._lists, self._repeat = self._lists + 1, None

    def note_answer(self, token: str) -> None:
        if encloses(token):
            self._repeat = token, Moment.now()

    def shown_by_repeat(self, id: str, clock: Clock) -> str:
        """What an edit under this id has seen of the answer to an ordered operation that the caller has repeated."""
        return sight_of(as_shown(self._repeat[0])) if self._repeat and not clock.predates(id, self._repeat[1]) else ""

    def stored_sight(self, id: str, clock: Clock) -> str:
        """What an earlier process's edit under this id had seen, if there may have been one and the session has seen more by now."""
        is_unclear = self._lists > 0 and self._refused.get(id, self._lists) == self._lists and clock.predates(id, self._opened)
        return sight_of(self._resumed) if is_unclear else ""

    def note_refusal(self, id: str) -> None:
        """Once it has been shown another list, the caller has decided anew."""
        self._refused[id] = self._lists
        if len(self._refused) > MAX_REFUSALS:
            del self._refused[next(iter(self._refused))]
