"""The edits that a session may have to send again by itself."""

from dataclasses import dataclass, replace
from itertools import takewhile

from .sealed import Edit, items_of

# As many as `after` may name.
MAX_UNANSWERED = 1000
MAX_ANSWERED = 256
MAX_KEPT_TOKENS = 64


@dataclass(frozen=True)
class Entry:
    edit: Edit
    knew: int = 0
    """Its token covers the session's answers up to this number."""
    doubt: str | None = None
    """The cluster in which it may have taken effect."""
    is_refused: bool = False
    """No new edit names it, but one that was prepared before the refusal may."""
    number: int = 0
    """Of its answer."""
    token: str = ""
    """Of its answer."""


class Log:
    def __init__(self, resumed: str) -> None:
        self._answers = 1
        # Oldest first. A later edit of the same item names them, and a node may ask for them.
        self._unanswered: dict[str, Entry] = {}
        # In the order of their answers, until a majority is known to have them.
        self._answered: dict[str, Entry] = {}
        # Tokens for the edits that it cannot send again, by the number of their answers: the one that the session was
        # opened with, and those of edits that `_answered` had no room for. Resending must leave these covered.
        self._kept = {1: resumed} if resumed else {}
        # Up to this answer even `_kept` has had no room, so nothing is resent until a majority has those edits.
        self._unknown_until = 0

    def after_fork(self) -> "Log":
        inherited = Log("")
        inherited._answers, inherited._kept, inherited._unknown_until = self._answers, self._kept.copy(), self._unknown_until
        inherited._unanswered, inherited._answered = self._unanswered.copy(), self._answered.copy()
        return inherited

    def answers(self) -> int:
        return self._answers

    def note_resumed(self, tokens: str) -> None:
        self._answers += 1
        self._kept[self._answers] = tokens

    def ids_before(self, edit: Edit) -> list[str]:
        """The `after` of a new edit."""
        if not self._unanswered:
            return []
        items = items_of(edit)
        earlier = takewhile(lambda entry: entry.edit["id"] != edit["id"], self._unanswered.values())
        return [entry.edit["id"] for entry in earlier if not entry.is_refused and items & items_of(entry.edit)]

    def note_unanswered(self, new: Entry) -> None:
        """Notes an edit that is prepared, or whose call has failed."""
        if (id := new.edit["id"]) in self._answered:
            return
        if known := self._unanswered.get(id):
            doubt = known.doubt if new.doubt is None else new.doubt
            kept = known if new.is_refused else replace(new, knew=max(new.knew, known.knew))
            self._unanswered[id] = replace(kept, doubt=doubt, is_refused=new.is_refused and doubt is None)
        elif not new.is_refused:
            self._unanswered[id] = new
        if len(self._unanswered) > MAX_UNANSWERED:
            _pop_oldest(self._unanswered)

    def note_answer(self, edit: Edit, knew: int, token: str) -> None:
        if known := self._unanswered.pop(edit["id"], None):
            knew = max(knew, known.knew)
        if edit["id"] not in self._answered:
            self._answers += 1
            self._answered[edit["id"]] = Entry(edit, knew, number=self._answers, token=token)
        if len(self._answered) > MAX_ANSWERED:
            oldest = _pop_oldest(self._answered)
            self._kept = {**self._kept_since(oldest.knew), oldest.number: oldest.token}
        if len(self._kept) > MAX_KEPT_TOKENS:
            self._kept, self._unknown_until = {}, self._answers

    def to_resend(self) -> tuple[list[Entry], list[str]]:
        """The answered edits, and tokens for all others that the session has made."""
        return [] if self._unknown_until else list(self._answered.values()), list(self._kept.values())

    def get(self, id: str) -> Entry | None:
        return self._unanswered.get(id) or self._answered.get(id)

    def note_agreed(self, answers: int) -> None:
        """An ordered operation has seen the answers up to this number, so a majority has those edits and all they name."""
        self._kept = self._kept_since(answers)
        if self._unknown_until <= answers:
            self._unknown_until = 0
        for agreed in [entry.edit for entry in self._answered.values() if entry.number <= answers]:
            del self._answered[agreed["id"]]
            for id in agreed.get("after", []):
                self._unanswered.pop(id, None)

    def clear(self) -> None:
        self._unanswered, self._answered, self._kept, self._unknown_until = {}, {}, {}, 0

    def _kept_since(self, answers: int) -> dict[int, str]:
        return {number: token for number, token in self._kept.items() if number > answers}


def _pop_oldest(entries: dict[str, Entry]) -> Entry:
    return entries.pop(next(iter(entries)))
