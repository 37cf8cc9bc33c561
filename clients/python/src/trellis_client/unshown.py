"""Whether a session has made edits of its own that its outbox's views may lack. A queued edit must take those too."""


class Unshown:
    def __init__(self) -> None:
        self.made = self._shown = 0
        self._watched = "", 0

    def note_watched(self, token: str) -> None:
        """This list covers all the session's answers so far."""
        self._watched = token, self.made

    def has_made_more(self) -> bool:
        """Than the last watched list is sure to have."""
        return self._watched[1] < self.made

    def note_view(self, token: str) -> bool:
        """Says whether the view of this list may lack some."""
        if token == self._watched[0]:
            self._shown = self._watched[1]
        return self._shown < self.made
