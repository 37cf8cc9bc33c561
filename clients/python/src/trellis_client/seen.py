"""What an outbox's caller is shown. The store may be ahead of that, but only this says what a queued edit takes away.

A view is one list, with edits whose results on that list are known. So the caller who has queued an unclear entry keeps
the older list until the entry is answered, and any other is shown the store's without the entry.
"""

from dataclasses import replace

from .effects import decreases
from .handover import Handover
from .queued import MAX_ENTRIES, Entry, Queue


class Seen:
    def __init__(self, handover: Handover) -> None:
        self._handover = handover
        self._viewed: Queue | None = None
        self._lists_given = 0
        self._own: list[Entry] = []
        self._kept: Queue | None = None

    def resume(self, state: Queue) -> None:
        self._kept = state.as_left()

    def view_of(self, state: Queue, lists_given: int) -> Queue:
        self._viewed, self._lists_given = self._kept or state.without_unclear(), lists_given
        self._handover.note_view(self._viewed, state)
        return self._viewed

    def acted_on(self, state: Queue, lists_given: int) -> Queue:
        """The last view, or else the next. If the session has given the caller a list since, the outbox as it is."""
        return (self._viewed or self._kept or state.without_unclear()) if lists_given == self._lists_given else state

    def with_own(self, viewed: Queue) -> Queue:
        """The caller also knows the edits that it has queued since."""
        return replace(viewed, entries=viewed.entries + self._since(viewed))

    def note_queued(self, state: Queue, viewed: Queue) -> None:
        """The last entry is the caller's."""
        self._handover.note_queued(entry := state.entries[-1], state)
        own = self._as_known(entry.as_queued(), viewed)
        if kept := self._kept or (self.with_own(viewed) if entry.is_unclear else None):
            self._kept = replace(kept, entries=[*kept.entries, own], queued=entry.number)
        self._own = [*self._since(viewed), own]
        if len(self._own) >= MAX_ENTRIES:
            self._viewed = None

    def note_state(self, state: Queue) -> None:
        """Whoever has seen a list has seen every state that looks the same. But only the older list is known to lack a call that raced the newer."""
        self._handover.note_state(state)
        self._kept = self._kept.without_failed(state) if self._kept and self._kept.writer == state.writer and state.unclear() else None
        if not self._viewed or state.limited() or (state.token != self._viewed.token and self._handover.races_a_call()):
            return
        if self.with_own(self._viewed).expected() == state.expected():
            self.view_of(state, self._lists_given)

    def _as_known(self, entry: Entry, viewed: Queue) -> Entry:
        """A decrease also takes from the session's calls that its view lacks. Its `spared` then has the difference that those make."""
        if not (calls := self._handover.calls_since(viewed, entry.edit)):
            return entry
        seen = self.with_own(viewed)
        steps = [replace(it, spared={}) if decreases(it.edit) else it for it in seen.entries]
        for call in calls:
            place = next((at for at, it in enumerate(steps) if self._handover.is_queued_after(it, call)), len(steps))
            steps.insert(place, Entry(0, call.edit, "", [], seen.cluster))
        known, shown = (replace(seen, entries=[*it, entry]).expected()["items"] for it in (steps, seen.entries))
        return replace(entry, spared={it["item"]: known.get(it["item"], 0) - shown.get(it["item"], 0) for it in decreases(entry.edit)})

    def _since(self, viewed: Queue) -> list[Entry]:
        return [entry for entry in self._own if entry.number > viewed.queued]
