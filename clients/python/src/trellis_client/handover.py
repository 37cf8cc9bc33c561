"""What an outbox lets its session see: the views that its caller has got, and the edits that those showed or the caller queued.

Of all else that the outbox holds, the session has only the part of a token that says what it needs.
"""

from dataclasses import dataclass, replace

from .backlog import Pending
from .clock import Clock, Moment
from .effects import decreases
from .parts import edit_of, joined, needs_of, sight_of
from .past import Past
from .queued import Entry, Queue
from .sealed import MAX_AFTER, Edit, items_of, takes
from .unanswered import Entry as Unanswered


@dataclass
class Known:
    entry: Entry
    holder: Queue
    """The last state that had it, and so the entries that it names."""
    pending: Pending
    token: str | None = None
    """By which the session has seen it, once it is answered. It is empty if the session can only name it."""
    place: int = 0
    """In the session's order, if the caller has queued it."""
    saw: int = 0
    """The number of the session's latest answer by then."""


class Handover:
    def __init__(self, name: str, past: Past, clock: Clock) -> None:
        self._name, self._past, self._clock = name, past, clock
        # When the outbox got the store's list and the last view's, with the number of the session's latest answer by then.
        self._arrivals: dict[str, tuple[Moment, int]] = {}
        self._viewed = Queue()
        self._known: dict[int, Known] = {}
        self._kept, self._times_forgotten = "", past.times_forgotten
        self._forgotten = past.times_forgotten, ""
        self._is_closed, self._writer = False, ""

    def forgotten(self, state: Queue) -> str:
        """What the store needs and the session has been made to forget. The store's next list must still cover that."""
        if self._forgotten[0] != self._past.times_forgotten:
            self._forgotten = self._past.times_forgotten, needs_of(state.session)
        return self._forgotten[1]

    def drop_forgotten(self) -> None:
        """A list has covered it, or none ever will."""
        self._forgotten = self._forgotten[0], ""

    def close(self) -> None:
        self._is_closed = True
        for known in self._known.values():
            known.pending.is_abandoned = known.token is None
            self._past.backlog.end(known.pending)

    def note_found(self, session: str, edits: set[str] | None, forgotten: str) -> None:
        """Another process has left these tokens in the store. A rescue must keep them, unless it can send their new `edits` itself."""
        if needs := joined(it for it in needs_of(session).split(",") if it not in forgotten.split(",")):
            if edits is None or not all(map(self._past.log.answer_to, edits)):
                self._past.log.note_resumed(needs, covered=self._kept)
                self._kept = needs
            self._past.need(needs)

    def note_view(self, view: Queue, state: Queue) -> None:
        if self._times_forgotten != self._past.times_forgotten:
            self._times_forgotten, self._viewed = self._past.times_forgotten, Queue()
            for number in [number for number, it in self._known.items() if it.token is not None]:
                self._drop(number)
        if view is self._viewed:
            return
        if view.token not in ("", self._viewed.token):
            covered = [self._drop(number) for number in self._known.keys() - {it.number for it in view.entries + state.entries}]
            self._past.see(sight_of(view.token), [sight_of(self._viewed.token), *covered])
            self._past.note_list(view.token)
        self._viewed = view
        self._past.unshown.note_view(view.token)
        for entry in view.entries:
            self.note_entry(entry, view)
        self.note_state(state)

    def sight_beyond(self, view: Queue) -> str:
        """What the session has seen, if it has made edits that the view may lack."""
        return sight_of(self._past.token()) if self._past.unshown.note_view(view.token) else ""

    def calls_about(self, edit: Edit) -> list[Unanswered]:
        """The answered edits of its items that the session has not queued. An increase takes from none."""
        seen = self._past.log.seen_about(edit) if takes(edit) != "nothing" else []
        return [it for it in seen if it.edit.get("writer") != self._writer]

    def calls_since(self, view: Queue, edit: Edit) -> list[Unanswered]:
        """Those of the items that it decreases which the view's list cannot have, since they were made after that had come."""
        if not (lowered := {part["item"] for part in decreases(edit)}) or view.token not in self._arrivals:
            return []
        moment, answers = self._arrivals[view.token]
        later = (it for it in self.calls_about(edit) if it.number > answers and not self._clock.predates(it.edit["id"], moment))
        return [it for it in later if items_of(it.edit) & lowered]

    def races_a_call(self) -> bool:
        """Whether a list that comes now may or may not have one of the session's calls."""
        return self._past.unshown.has_made_more() or any(not call.is_queued for call in self._past.under_way.values())

    def is_queued_after(self, entry: Entry, call: Unanswered) -> bool:
        return entry.number in self._known and self._known[entry.number].saw >= call.number

    def note_entry(self, entry: Entry, state: Queue) -> None:
        if entry.number not in self._known:
            known = self._known[entry.number] = Known(entry, state, self._past.backlog.add(entry.edit))
            if self._is_closed:
                self._past.backlog.end(known.pending)

    def note_queued(self, entry: Entry, state: Queue) -> None:
        self.note_entry(entry, state)
        self._known[entry.number].place = self._past.log.unanswered.next_place()

    def note_saw(self, number: int, saw: int) -> None:
        if known := self._known.get(number):
            known.saw = saw
            self._past.log.note_saw(known.entry.id, saw)

    def is_behind_a_call(self, entry: Entry) -> bool:
        """Whether a call of its items is under way that was made before it was queued. That must not take it."""
        place = known.place if (known := self._known.get(entry.number)) else 0
        return any(call.place < place and items_of(call.edit) & items_of(entry.edit) for call in self._past.under_way.values())

    def after_of(self, entry: Entry, sealed: Edit) -> list[str]:
        """A queued increase also names its session's earlier decreases that have no answer. Those could take it otherwise."""
        known, foreign = self._known.get(entry.number), self._past.log.unanswered.foreign
        earlier = self._past.log.unanswered.before(sealed, known.place) if known and takes(sealed) == "nothing" else []
        return list(dict.fromkeys([*sealed["after"], *(it.edit["id"] for it in earlier if decreases(it.edit) and it.edit["id"] not in foreign)]))[:MAX_AFTER]

    def note_state(self, state: Queue) -> None:
        self._writer = state.writer
        self._arrivals = {token: it for token, it in self._arrivals.items() if token in (state.token, self._viewed.token)}
        self._arrivals.setdefault(state.token, (Moment.now(), self._past.log.answers()))
        for number in [number for number, it in self._known.items() if it.holder.writer != state.writer]:
            self._drop(number)
        ids = dict(state.done) | {entry.number: entry.id for entry in state.entries}
        pending = {entry.number for entry in state.pending()}
        for entry in state.entries:
            if held := self._known.get(entry.number):
                held.entry, held.holder = entry, state
        for number, known in list(self._known.items()):
            if number not in ids:
                self._drop(number)
            elif known.token is None and ids[number]:
                known.entry = replace(known.entry, id=ids[number])
                self._past.known_queued.add(ids[number])
                if number not in pending:
                    known.token, known.pending.id = self._hand_over(known, state), ids[number]
                    self._past.backlog.end(known.pending)

    def _hand_over(self, known: Known, state: Queue) -> str:
        log, entry = self._past.log, known.entry
        if not (answer := log.answer_to(entry.id)) and (answer := dict(state.answers).get(entry.id, "")):
            log.note_answer(self._sealed(known, state), 0, answer)
        if answer:
            self._past.see(edit_of(answer))
            log.note_seen(entry.id)
            log.note_saw(entry.id, known.saw)
        else:
            # Another process had the answer, too long ago.
            log.note_unanswered(Unanswered(self._sealed(known, state), log.unanswered.next_place()))
        return edit_of(answer)

    def _sealed(self, known: Known, state: Queue) -> Edit:
        done = dict(state.done)
        replaced = [done[it.number] for it in known.holder.before(known.entry) if it.number in done]
        return state.sealed(self._name, replace(known.entry, after=known.entry.after + replaced))

    def _drop(self, number: int) -> str:
        known = self._known.pop(number)
        self._past.backlog.end(known.pending)
        self._past.known_queued.discard(known.entry.id)
        if known.token is not None:
            self._past.log.unanswered.pop(known.entry.id)
        return known.token or ""
