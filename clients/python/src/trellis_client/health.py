"""How willing calls are to go to a node."""

import math
import time
import zlib

# A node that has failed is the last choice for this long.
SHUN_SECONDS = 5.0
# Its lists then return over this long, since a node that has just restarted cannot take them all at once.
RETURN_SECONDS = 20.0
# A node whose disk hangs still answers pings. So many failed edits in a row tell on it.
MAX_FAILED_EDITS = 3


class Health:
    def __init__(self) -> None:
        self.is_silent = False
        """A ping is overdue, and nothing has come since."""
        self.round_trip: float | None = None
        self._shunned_until = -math.inf
        self._failed_edits = 0

    def heard(self, after: float) -> None:
        """Some response has come, this many seconds after its request."""
        known = self.round_trip
        # We want the distance, not the queue: fall at once, and rise slowly.
        self.is_silent, self.round_trip = False, after if known is None else min(after, known * 1.125 + 0.001)

    def note_edit(self, has_failed: bool) -> None:
        self._failed_edits = self._failed_edits + 1 if has_failed else 0
        if self._failed_edits >= MAX_FAILED_EDITS:
            self.shun()

    def shun(self) -> None:
        self._shunned_until = time.monotonic() + SHUN_SECONDS

    def is_shunned(self) -> bool:
        return self.is_silent or time.monotonic() < self._shunned_until

    def reluctance(self, name: str) -> int:
        """How unwilling a call about `name` is to go here. Every client brings the same names back first."""
        if self.is_shunned():
            return 2 + self.is_silent
        returned = (time.monotonic() - self._shunned_until) / RETURN_SECONDS
        return returned < 1 and returned < zlib.crc32(name.encode()) / 2**32
