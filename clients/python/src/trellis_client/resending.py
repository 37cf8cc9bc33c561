"""What a session sends again when its edits are on the other side of a cut.

Each copy says `answered`, and so gets a token in which it stands for the first. Those tokens still cover what the
session has read, so it stays stranded if it has seen another's edit that is out of reach.
"""

from .parts import whole
from .sealed import Edit, items_of, parts_of, takes
from .unanswered import Entry
from .wire import Json


def copy_of(old: Entry, answered: list[Entry], resent: list[Entry], latest_token: str) -> Edit:
    answered_ids, items = {entry.edit["id"] for entry in answered}, items_of(old.edit)
    after = [id for id in old.edit.get("after", []) if id not in answered_ids]
    after += [entry.edit["id"] for entry in resent if _has_seen(old, entry) and items & items_of(entry.edit)]
    return {**old.edit, "answered": f"{whole(old.token)},{latest_token}", **({"after": after} if items else {})}


def independent(entries: list[Entry]) -> list[Entry]:
    """Those that need not wait for an earlier one of them, and so can share a round trip."""
    edited: set[str] = set()
    taken: set[str] = set()
    found = []
    for entry in entries:
        items, is_increase = items_of(entry.edit), takes(entry.edit) == "nothing"
        if not items & (taken if is_increase else edited):
            found.append(entry)
        edited |= items
        taken |= set() if is_increase else items
    return found


def is_replaced(old: Entry, answered: list[Entry]) -> bool:
    """Whether the session has since taken all of this edit away. A new copy could escape that removal until the heal."""
    later = [part for entry in answered if _has_seen(entry, old) for part in parts_of(entry.edit)]
    return all(any(_replaces(removal, part) for removal in later) for part in parts_of(old.edit))


def _has_seen(later: Entry, earlier: Entry) -> bool:
    return earlier.number <= later.knew or earlier.edit["id"] in later.edit.get("after", [])


def _replaces(removal: Json, part: Json) -> bool:
    if removal.get("item") != part.get("item") or removal["op"] in ("add", "change"):
        return False
    return removal["op"] == "remove" or (part["op"] != "remove" and removal.get("field") == part.get("field"))
