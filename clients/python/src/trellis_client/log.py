"""The edits that a session may have to send again by itself."""

from collections import OrderedDict, deque
from dataclasses import dataclass, field, replace

from .effects import only_undoes_a_decrease, overtakes
from .parts import run_of, sees_nothing
from .sealed import Edit, items_of
from .unanswered import Entry, Unanswered

MAX_ANSWERED = 10_000
MAX_KEPT_TOKENS = 64
MAX_AGREED = 256
MAX_RUNS = 8


@dataclass
class Copies:
    """How far a rescue has come. One that has run out of time goes on from here."""

    done: dict[str, bool] = field(default_factory=dict)
    """The ids that `tokens` stand for, each with whether it has a new copy."""
    tokens: dict[str, None] = field(default_factory=dict)
    under: str | None = None
    """The session's token when the last copy was made."""
    rescued: tuple[str, int] | None = None
    """A short text that stands for the session's tokens up to this mark."""


class Log:
    def __init__(self, resumed: str) -> None:
        self._answers = 1
        self.was_resent = False
        self.unanswered = Unanswered()
        # In the order of their answers, until a majority is known to have them.
        self._answered: OrderedDict[str, Entry] = OrderedDict()
        # The latest that have left it since. In a resumed session, a replay must take them however many they are.
        self._agreed: deque[Entry] = deque()
        self._max_agreed = MAX_ANSWERED if resumed else MAX_AGREED
        self.forgotten_until = 0
        """It still has every edit that the session has seen since this answer."""
        # Tokens for the edits that it cannot send again, by the number of their answers: the one that the session was
        # opened with, and those of edits that `_answered` had no room for. Resending must leave these covered.
        self._kept = {1: resumed} if resumed else {}
        # Up to this answer even `_kept` has had no room, so nothing is resent until a majority has those edits.
        self._unknown_until = 0
        self.copies = Copies()

    def after_fork(self) -> "Log":
        inherited = Log("")
        inherited._answers, inherited._kept, inherited._unknown_until = self._answers, self._kept.copy(), self._unknown_until
        inherited.unanswered, inherited._answered, inherited._agreed = self.unanswered.copy(), self._answered.copy(), self._agreed.copy()
        inherited._max_agreed = self._max_agreed
        return inherited

    def answers(self) -> int:
        return self._answers

    def note_resumed(self, tokens: str, covered: str) -> None:
        self._answers += 1
        self._kept = {number: token for number, token in self._kept.items() if token != covered} | {self._answers: tokens}

    def note_unanswered(self, new: Entry) -> None:
        """Notes an edit that is prepared, or whose call has failed."""
        if new.edit["id"] not in self._answered:
            self.unanswered.note(new)

    def note_answer(self, edit: Edit, knew: int, token: str, is_aside: bool = False, kept: str = "") -> None:
        """One that was sent for another's sake had no turn. So an edit whose token is older may have yet to name it."""
        if known := (self.unanswered.get if is_aside else self.unanswered.pop)(edit["id"]):
            knew = max(knew, known.knew)
        if edit["id"] in self._answered:
            self.note_repeat(edit["id"], token)
        else:
            self._answers += 1
            seen_at = None if sees_nothing(token) else self._answers
            self._answered[edit["id"]] = Entry(edit, knew=knew, number=self._answers, token=token, seen_at=seen_at, kept=kept)
        if len(self._answered) > MAX_ANSWERED:
            oldest = self._answered.pop(next(iter(self._answered)))
            self._kept = {**self._kept_since(oldest.knew), oldest.number: oldest.token}
            self._note_forgotten(oldest)
        if len(self._kept) > MAX_KEPT_TOKENS:
            self._kept, self._unknown_until = {}, self._answers

    def note_repeat(self, id: str, token: str) -> None:
        if first := self._answered.get(id):
            self._answered[id] = replace(first, runs=(*first.runs, run_of(token))[-MAX_RUNS:])

    def note_if_foreign(self, sealed: Edit, own: str = "") -> bool:
        """Whether another session has sealed it, and may have seen more than the token `own`. Call this before it enters the log."""
        id, is_within = sealed["id"], sealed["token"] in ("", own) and not sealed.get("after")
        if not is_within and (not self.get(id) or sees_nothing(self.answer_to(id))):
            self.unanswered.foreign.add(id)
        return id in self.unanswered.foreign

    def note_seen(self, id: str) -> None:
        if (entry := self._answered.get(id)) and entry.seen_at is None:
            self._answers += 1
            self._answered[id] = replace(entry, seen_at=self._answers)

    def note_shown(self, id: str) -> None:
        """For an edit that the session has had to name, and now sees by a list's token alone."""
        self.unanswered.pop(id)
        self.forgotten_until = self._answers = self._answers + 1

    def note_saw(self, id: str, saw: int) -> None:
        if entry := self._answered.get(id):
            self._answered[id] = replace(entry, saw=saw)

    def to_resend(self) -> tuple[list[Entry], list[str]]:
        """The answered edits, each after those that it names, and tokens for all others that the session has made."""
        ordered: list[Entry] = []
        met: set[str] = set()
        for id, entry in self._answered.items():
            if id not in met and not self._unknown_until:
                ordered += [*self._needed_by(entry.edit, met), entry]
        kept = dict.fromkeys([*self._kept.values(), *(it.kept for it in self._answered.values() if it.kept)])
        return [self._answered[it.edit["id"]] for it in ordered if it.edit["id"] in self._answered], list(kept)

    def note_resent(self, id: str) -> None:
        if entry := self._answered.get(id):
            self._answered[id] = replace(entry, was_resent=True)

    def resent_earlier(self) -> list[Entry]:
        """The latest agreed edits that a rescue has sent. A later edit may have seen only their first copies."""
        return [it for it in list(self._agreed)[-MAX_AGREED:] if it.was_resent and it.edit["id"] not in self._answered]

    def runs(self, was_rescued: bool) -> list[str]:
        """Of its answered edits. After a rescue, a prepared edit's token may still need the first copies of agreed ones."""
        entries = [*(list(self._agreed)[-MAX_AGREED:] if was_rescued else ()), *self._answered.values()]
        return [run for it in entries for run in (run_of(it.token), *it.runs) if run]

    def needed_by(self, edit: Edit) -> list[Entry]:
        """The known edits that a node must have before this one, each after those that it names itself."""
        return self._needed_by(edit, set())

    def _needed_by(self, edit: Edit, met: set[str]) -> list[Entry]:
        met.add(edit["id"])
        needed = []
        path = [(Entry(edit), iter(edit.get("after", [])))]
        while path:
            if (id := next((id for id in path[-1][1] if id not in met), None)) is None:
                needed.append(path.pop()[0])
                continue
            met.add(id)
            if entry := self.get(id):
                path.append((entry, iter(entry.edit.get("after", []))))
        return needed[:-1]

    def get(self, id: str) -> Entry | None:
        return self.unanswered.get(id) or self._answered.get(id)

    def overtaken(self, id: str) -> Edit | None:
        """The unanswered edit with this id, if a later one has named it and replaces it. It must never get another token."""
        if not (first := self.unanswered.get(id)):
            return None
        later = (it.edit for it in [*self._agreed, *self._answered.values(), *self.unanswered.standing()])
        return first.edit if any(id in it.get("after", []) and overtakes(it, first.edit) for it in later) else None

    def answer_to(self, id: str) -> str:
        return self._answered[id].token if id in self._answered else ""

    def seen_about(self, edit: Edit) -> list[Entry]:
        """The answered edits of its items that the session has seen, oldest first."""
        items = items_of(edit)
        return [it for it in [*self._agreed, *self._answered.values()] if it.seen_at and items & items_of(it.edit)]

    def answers_about(self, edit: Edit, since: int) -> list[str]:
        return [it.token for it in self.seen_about(edit) if (it.seen_at or 0) > since and not only_undoes_a_decrease(edit, it.edit)]

    def note_agreed(self, answers: int) -> None:
        """An ordered operation has seen the answers up to this number, so those edits need never be sent again.

        An unanswered edit that they name is still to be named: the session has not seen it, and the majority may lack it.
        """
        self._kept, self.was_resent, self.copies = self._kept_since(answers), False, Copies()
        if self._unknown_until <= answers:
            self._unknown_until = 0
        for agreed in [entry for entry in self._answered.values() if entry.number <= answers]:
            self._agreed.append(self._answered.pop(agreed.edit["id"]))
            if agreed.seen_at:
                self.unanswered.pop(agreed.edit["id"])
            for id in agreed.edit.get("after", []):
                if (named := self.unanswered.get(id)) and named.is_refused and not agreed.edit.get("await_after"):
                    self.unanswered.pop(id)
        while len(self._agreed) > self._max_agreed:
            self._note_forgotten(self._agreed.popleft())

    def clear(self) -> None:
        self.unanswered.clear()
        self._agreed.clear()
        self._answered, self._kept, self._unknown_until = OrderedDict(), {}, 0
        self.copies = Copies()

    def _note_forgotten(self, entry: Entry) -> None:
        self.forgotten_until = max(self.forgotten_until, entry.seen_at or 0)

    def _kept_since(self, answers: int) -> dict[int, str]:
        return {number: token for number, token in self._kept.items() if number > answers}
