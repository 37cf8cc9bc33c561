"""The terms on which an edit may be sent again.

A `remove` that is repeated as it was would also take what others have added since. And nodes know an edit's id for only
so long, after which a repeat would count twice. Both go by when the caller *first* made the call, so that is remembered
for a caller who makes it again under its id.

The first copy is as dangerous: it may be held up on its way, and arrive after a repeat has been answered. So it too goes
with `only_seen`. To take what its replica has all the same, it carries the token of a read that is made for it.

A decrease cannot go that way, since with `only_seen` it would not add up with concurrent changes. Instead nodes refuse
a copy that comes late, and a call does not end while a copy that is in doubt could still be taken.

A repeat in another process needs the same terms. They travel as a `Handover`, in the token of the call's `Unknown`.
"""

import re
import threading
from collections import OrderedDict
from dataclasses import dataclass
from typing import Literal

from .clock import Clock, Moment, plain_id

Takes = Literal["nothing", "part", "all"]
"""What an edit takes away of an item: a decrease takes a part, and a `remove` or `set` all."""

# Nodes know an edit's id for at least a minute. The rest is for the way there.
REPEAT_EDITS_FOR_SECONDS = 50.0
# An edit that leaves later than this may meet what its caller could not have meant.
LATE_AFTER_SECONDS = 1.0
# An edit that another process hands over counts as at least this old.
HANDED_OVER_AFTER_SECONDS = 2 * LATE_AFTER_SECONDS
# For how long after it has left a node may take a decrease without `only_seen`: 2 s for the way, and 1 s to get the list.
DECREASE_LANDS_WITHIN_SECONDS = 3.0
# A list that was read only for `only_seen` serves the decreases that follow this closely.
GLANCE_LASTS_SECONDS = 1.0
# Further than any node lets an id be ahead of its clock.
MAX_REMEMBERED_SECONDS = 3600.0


@dataclass(frozen=True)
class FirstCopy:
    """What every copy of an edit must have in common with the first."""

    writer: str
    number: int
    made: Moment
    takes: Takes
    seen: str | None
    """For `only_seen`: the token of the last list that was shown before the call was made."""

    def needs_only_seen(self, may_be_repeat: bool) -> bool:
        is_late = self.made.age() > LATE_AFTER_SECONDS and self.seen is not None
        return (self.takes == "all" and may_be_repeat) or (self.takes != "nothing" and is_late)

    def is_too_old_to_repeat(self) -> bool:
        return self.made.age() > REPEAT_EDITS_FOR_SECONDS


@dataclass(frozen=True)
class Handover:
    """The terms of an edit in doubt, as one more part of a session's token. Every client writes and reads it alike.

    Its text is `edit.ID.WRITER.NUMBER-MADE`, and then each token of `seen` after a dot. No node's token has a dot.
    """

    id: str
    writer: str
    number: int
    seen: str | None
    made_millis: int | None
    """When the call was first made, by that device's clock. The time in the id may be from one node whose clock was ahead."""

    @staticmethod
    def of(id: str, first: FirstCopy) -> "Handover":
        return Handover(id, first.writer, first.number, first.seen, max(0, int(first.made.wall * 1000)))

    def earlier_of(self, made: Moment) -> Moment:
        """When the call was first made. It always counts as late, since both times may be from a device that is fast."""
        wall = min(made.wall, Moment.now().wall - HANDED_OVER_AFTER_SECONDS)
        return Moment(made.monotonic, wall if self.made_millis is None else min(wall, self.made_millis / 1000))

    def __str__(self) -> str:
        place = str(self.number) if self.made_millis is None else f"{self.number}-{self.made_millis}"
        return ".".join(["edit", self.id, self.writer, place, *filter(None, (self.seen or "").split(","))])

    @staticmethod
    def split(token: str) -> tuple[str, dict[str, "Handover"]]:
        """The parts of a token that are for the nodes, and the handovers by their ids."""
        plain, handovers = [], {}
        for part in token.split(","):
            if match := re.fullmatch(r"edit\.([^.]+)\.([^.]+)\.([0-9]{1,15})(?:-([0-9]{1,15}))?(?:\.(.+))?", part):
                id, writer, number, made, seen = match.groups()
                seen = seen and seen.replace(".", ",")
                handovers[id] = Handover(id, writer, int(number), seen, int(made) if made else None)
            else:
                plain.append(part)
        return ",".join(plain), handovers


class FirstCopies:
    """The edits that a caller may make again: those that take something away, ended in doubt, or have ids that it gave."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._copies: OrderedDict[tuple[str, str], FirstCopy] = OrderedDict()
        self._lock = threading.Lock()

    def after_fork(self) -> "FirstCopies":
        inherited = FirstCopies(self._clock)
        inherited._copies = self._copies.copy()
        return inherited

    def get(self, path: str, id: str) -> FirstCopy | None:
        return self._copies.get((path, id))

    def remember(self, path: str, id: str, copy: FirstCopy) -> None:
        if not plain_id(id):
            return  # No node takes such an id, and it has no time by which to forget it.
        with self._lock:
            while self._copies and self._may_forget(*next(iter(self._copies.items()))):
                self._copies.popitem(last=False)
            self._copies[path, id] = copy

    def _may_forget(self, name: tuple[str, str], copy: FirstCopy) -> bool:
        """Only once the time in its id is enough to stop a repeat, or no node can have taken that id."""
        age, by_id = copy.made.age(), self._clock.moment_of(name[1]).age()
        return min(age, by_id) > REPEAT_EDITS_FOR_SECONDS or age > MAX_REMEMBERED_SECONDS
