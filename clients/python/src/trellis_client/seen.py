"""What an outbox's caller has been shown. The store may be ahead of that, but only this says what a queued edit takes away."""

from dataclasses import replace

from .handover import Handover
from .queued import MAX_ENTRIES, Entry, Queue


class Seen:
    def __init__(self, handover: Handover) -> None:
        self._handover = handover
        self._viewed: Queue | None = None
        self._lists_given = 0
        self._own: list[Entry] = []

    def note_view(self, state: Queue, lists_given: int) -> None:
        self._viewed, self._lists_given = state, lists_given
        self._handover.note_view(state)

    def last_view(self, lists_given: int) -> Queue | None:
        """Without one, or if the session has given it a list since, the caller acts on the outbox as it is."""
        return self._viewed if lists_given == self._lists_given else None

    def with_own(self, viewed: Queue) -> Queue:
        """The caller also knows the edits that it has queued since."""
        return replace(viewed, entries=viewed.entries + self._since(viewed))

    def note_queued(self, state: Queue, viewed: Queue) -> None:
        """The last entry is the caller's."""
        self._handover.note_entry(entry := state.entries[-1], state)
        # What it spares, the caller has not been shown.
        self._own = [*self._since(viewed), replace(entry, spared={}, spared_texts=[])]
        if len(self._own) >= MAX_ENTRIES:
            self._viewed = None

    def note_state(self, state: Queue) -> None:
        """Whoever has seen a list has seen every state that looks the same."""
        self._handover.note_state(state)
        if self._viewed and not state.limited() and self.with_own(self._viewed).expected() == state.expected():
            self._viewed = state
            self._handover.note_view(state)

    def _since(self, viewed: Queue) -> list[Entry]:
        return [entry for entry in self._own if entry.number > viewed.queued]
