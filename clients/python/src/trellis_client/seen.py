"""What an outbox's caller has been shown. The store may be ahead of that, but only this says what a queued edit takes away."""

from dataclasses import replace

from .queued import MAX_ENTRIES, Entry, Queue


class Seen:
    def __init__(self) -> None:
        self.viewed: Queue | None = None
        """The state under the last view that the caller got. Without one, the caller acts on the outbox as it is."""
        self._own: list[Entry] = []

    def with_own(self, viewed: Queue) -> Queue:
        """The caller also knows the edits that it has queued since."""
        return replace(viewed, entries=viewed.entries + self._since(viewed))

    def note_queued(self, entry: Entry, viewed: Queue) -> None:
        self._own = [*self._since(viewed), entry]
        if len(self._own) >= MAX_ENTRIES:
            self.viewed = None

    def note_state(self, state: Queue) -> None:
        """Whoever has seen a list has seen every state that looks the same."""
        if self.viewed and self.with_own(self.viewed).expected() == state.expected():
            self.viewed = state

    def _since(self, viewed: Queue) -> list[Entry]:
        return [entry for entry in self._own if entry.number > viewed.queued]
