"""What a session has seen.

Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces
exactly those, and the tokens of concurrent answers stay beside it.
"""

import threading
from collections.abc import Iterable


class Tokens:
    def __init__(self, joined: str) -> None:
        self._held = set(filter(None, joined.split(",")))
        self._lock = threading.Lock()

    def held(self) -> list[str]:
        with self._lock:
            return sorted(self._held)

    def answered(self, sent: Iterable[str], token: str) -> None:
        with self._lock:
            self._held.difference_update(sent)
            self._held.add(token)

    def clear(self) -> None:
        with self._lock:
            self._held.clear()
