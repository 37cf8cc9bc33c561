"""Whether a session has made edits of its own that its outbox's views may lack. A queued edit must take those too."""

from .sealed import Edit

MAX_LACKED = 1000


class Unshown:
    def __init__(self) -> None:
        self.made = self._shown = 0
        self._watched = "", 0
        self.viewed = ""
        self._lacked: list[Edit] = []

    def note_answer(self, edit: Edit, viewed: str) -> None:
        """For a new edit that was begun after the view of this list."""
        if viewed and viewed == self.viewed and len(self._lacked) < MAX_LACKED:
            self._lacked.append(edit)

    def lacked(self) -> list[Edit]:
        """Those that the last view is sure to lack."""
        return self._lacked.copy()

    def note_watched(self, token: str) -> None:
        """This list covers all the session's answers so far."""
        self._watched = token, self.made

    def note_view(self, token: str) -> bool:
        """Says whether the view of this list may lack some."""
        if token != self.viewed:
            self.viewed, self._lacked = token, []
        if token == self._watched[0]:
            self._shown = self._watched[1]
        return self._shown < self.made
