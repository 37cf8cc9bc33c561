"""What a session sends again when its edits are on the other side of a cut.

Each copy says `answered`, and so gets a token in which it stands for the first. Those tokens still cover what the
session has read, so it stays stranded if it has seen another's edit that is out of reach.
"""

from collections import defaultdict
from collections.abc import Iterable

from .effects import replaces
from .parts import (
    as_foreign,
    edit_of,
    is_foreign,
    joined,
    needs_of,
    sees_nothing,
    whole,
)
from .sealed import MAX_AFTER, Edit, items_of, parts_of, takes
from .unanswered import Entry

MAX_TOGETHER = 256


class ByItem:
    def __init__(self, entries: Iterable[Entry]) -> None:
        self._entries: defaultdict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.add(entry)

    def add(self, entry: Entry) -> None:
        for item in items_of(entry.edit):
            self._entries[item].append(entry)

    def about(self, edit: Edit) -> Iterable[Entry]:
        """Each item's latest first."""
        return (entry for item in items_of(edit) for entry in reversed(self._entries[item]))


def copy_of(old: Entry, resent: ByItem, latest_token: str) -> Edit:
    # Its token may not cover those that it names, whether or not they are sent again.
    named = dict.fromkeys(old.edit.get("after", []))
    earlier = {entry.number: entry.edit["id"] for entry in resent.about(old.edit) if entry.edit["id"] not in named and _has_seen(old, entry)}
    latest = sorted(earlier, reverse=True)[: MAX_AFTER - len(named)]
    after = list(named) + [earlier[number] for number in reversed(latest)]
    return {**old.edit, "answered": f"{whole(old.token)},{latest_token}", **({"after": after} if items_of(old.edit) else {})}


def token_of_copy(old: Entry, answer: str) -> str:
    """The session sees as much of it as of the first answer."""
    needs = as_foreign(answer) if is_foreign(old.token) else needs_of(answer)
    return joined([needs, edit_of(answer) if old.seen_at else ""]) if sees_nothing(old.token) else answer


def take_independent(entries: list[Entry]) -> list[Entry]:
    """Takes those that need not wait for an earlier one of them, and so can share a round trip."""
    edited: set[str] = set()
    taken: set[str] = set()
    found: list[Entry] = []
    waiting: list[Entry] = []
    for entry in entries[:MAX_TOGETHER]:
        items, is_increase = items_of(entry.edit), takes(entry.edit) == "nothing"
        (waiting if items & (taken if is_increase else edited) else found).append(entry)
        edited |= items
        taken |= set() if is_increase else items
    entries[:MAX_TOGETHER] = waiting
    return found


def needed(answered: list[Entry], removals: ByItem, unanswered: list[Entry]) -> list[Entry]:
    """All but the replaced ones. A node wants those that a new copy or an unanswered edit names, so they are resent too. Their removal then names them."""
    named = {id for entry in unanswered for id in entry.edit.get("after", [])}
    found = []
    for entry in reversed(answered):
        if entry.edit["id"] in named or not is_replaced(entry, removals):
            found.append(entry)
            named.update(entry.edit.get("after", []))
    return found[::-1]


def is_replaced(old: Entry, removals: ByItem) -> bool:
    """Whether the session has since taken all of this increase away. A new copy could escape that removal until the heal.

    Any other edit may have taken what the later one has not seen.
    """
    return takes(old.edit) == "nothing" and all(
        any(replaces(removal, part) for later in removals.about(part) if _has_seen(later, old) for removal in parts_of(later.edit))
        for part in parts_of(old.edit)
    )


def _has_seen(later: Entry, earlier: Entry) -> bool:
    # A long run of queued increases need not name each other.
    saw = later.saw if later.saw and not takes(later.edit) == takes(earlier.edit) == "nothing" else 0
    return (earlier.seen_at is not None and earlier.seen_at <= max(later.knew, saw)) or earlier.edit["id"] in later.edit.get("after", [])
