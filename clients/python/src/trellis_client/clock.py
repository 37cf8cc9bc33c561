"""The time in ids, and the age of a call.

Nodes judge an id by the time in it, so a device whose clock is hours off could never claim anything. Ids therefore
take the nodes' time. But a node's clock can be wrong too, so it is the median that counts.
"""

import os
import secrets
import time
import uuid
from dataclasses import dataclass

# Clocks that are this close agree. It is far more than an answer is usually under way.
TOLERANCE_SECONDS = 5.0
# A node that has not been heard for this much longer than another has no say.
READING_LASTS_SECONDS = 60.0


def _new_mark() -> str:
    """Ends each id of one client, so that a node can tell that no other client's edit is a copy of one of its own."""
    return f"{0xB500_0000 | secrets.randbits(21):08x}"


_PROCESS_MARK = _new_mark()


def new_id() -> str:
    """A fresh UUIDv7 by this device's clock. `Client.new_id` corrects that clock."""
    return _id_at(time.time(), _PROCESS_MARK)


def _id_at(seconds: float, mark: str) -> str:
    millis, random = f"{max(0, int(seconds * 1000)):012x}", os.urandom(10)
    digits, variant = random.hex(), "89ab"[random[9] & 3]
    return f"{millis[:8]}-{millis[8:]}-7{digits[:3]}-{variant}{digits[3:6]}-{digits[6:10]}{mark}"


def millis_of(id: str) -> int:
    return uuid.UUID(id).int >> 80


def plain_id(text: str) -> str | None:
    """The id as nodes spell it, or `None` if none would take it."""
    try:
        id = uuid.UUID(text)
    except ValueError:
        return None
    return str(id) if id.version == 7 else None


@dataclass(frozen=True)
class Moment:
    """A moment on both of the device's clocks: the monotonic one stops while it sleeps, and the other can be set back."""

    monotonic: float
    wall: float

    @staticmethod
    def now() -> "Moment":
        return Moment(time.monotonic(), time.time())

    def age(self) -> float:
        """By whichever clock makes it older."""
        return max(time.monotonic() - self.monotonic, time.time() - self.wall)


class Clock:
    """This device's clock, corrected by those of the nodes."""

    def __init__(self) -> None:
        # How far each node's clock is ahead of ours, and when it said so.
        self._readings: dict[str, tuple[float, float]] = {}
        self._correction = 0.0
        self._mark = _new_mark()

    def heard(self, node: str, seconds: float, asked: Moment) -> None:
        """The node's clock showed `seconds` at some time since it was `asked`."""
        now = time.time()
        self._readings[node] = (seconds - min(max(seconds, now - asked.age()), now), time.monotonic())
        leads = self._leads()
        # The device breaks a tie.
        median = min(leads[(len(leads) - 1) // 2], leads[len(leads) // 2], key=abs)
        self._correction = median if abs(median) > TOLERANCE_SECONDS else 0.0

    def all_agree(self) -> bool:
        return all(abs(lead) <= TOLERANCE_SECONDS for lead in self._leads())

    def new_id(self, age: float = 0.0) -> str:
        return _id_at(self._now() - age, self._mark)

    def new_id_from(self, unix_millis: int) -> str:
        """An id of this time, or of the present if that is later."""
        return _id_at(max(self._now(), (unix_millis + 0.5) / 1000), self._mark)

    def new_id_after(self, id: str) -> str:
        return self.new_id_from(millis_of(id) + 1 if id else 0)

    def has_moved_since(self, id: str, made: Moment) -> bool:
        """Whether an id that we made then would now be given quite another time."""
        return abs(self.age_of(id) - made.age()) > TOLERANCE_SECONDS

    def predates(self, id: str, moment: Moment) -> bool:
        """An id's time is cut down to the millisecond."""
        return self.age_of(id) - 0.001 > moment.age()

    def age_of(self, id: str) -> float:
        return self._now() - millis_of(id) / 1000

    def _now(self) -> float:
        return time.time() + self._correction

    def _leads(self) -> list[float]:
        readings = self._readings.copy().values()
        newest = max((at for _, at in readings), default=0.0)
        return sorted(lead for lead, at in readings if at >= newest - READING_LASTS_SECONDS)
