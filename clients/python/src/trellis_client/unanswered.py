"""A session's edits that are prepared or have failed, and may yet count. Its later edits of their items name them.

None is dropped for lack of room: a later `remove` would be answered, and leave it standing.
"""

from dataclasses import dataclass, replace
from itertools import count

from .sealed import MAX_AFTER, Edit, items_of, takes


@dataclass(frozen=True)
class Entry:
    edit: Edit
    knew: int = 0
    """Its token covers the session's answers up to this number."""
    doubt: str | None = None
    """The cluster in which it may have taken effect."""
    is_refused: bool = False
    """No new edit names it, but one that was prepared before the refusal may."""
    number: int = 0
    """Of its answer."""
    token: str = ""
    """Of its answer."""


class Unanswered:
    def __init__(self) -> None:
        self._entries: dict[str, Entry] = {}
        # The ids of each item's entries, with numbers that give their order.
        self._by_item: dict[str, dict[str, int]] = {}
        self._numbers = count()

    def copy(self) -> "Unanswered":
        copy = Unanswered()
        for entry in self._entries.copy().values():
            copy._add(entry)
        return copy

    def get(self, id: str) -> Entry | None:
        return self._entries.get(id)

    def before(self, edit: Edit) -> list[Entry]:
        """Those that a new edit must name, oldest first."""
        numbers = {id: number for item in items_of(edit) for id, number in self._by_item.get(item, {}).items()}
        ids = sorted(numbers, key=numbers.__getitem__)
        earlier = [self._entries[id] for id in (ids[: ids.index(edit["id"])] if edit["id"] in numbers else ids)]
        earlier = [entry for entry in earlier if not entry.is_refused]
        if len(earlier) > MAX_AFTER and takes(edit) == "nothing":
            # Increases give the same sum in any order.
            return [entry for entry in earlier if takes(entry.edit) != "nothing"]
        return earlier

    def note(self, new: Entry) -> None:
        if known := self._entries.get(id := new.edit["id"]):
            doubt = known.doubt if new.doubt is None else new.doubt
            kept = known if new.is_refused else replace(new, knew=max(new.knew, known.knew))
            self._entries[id] = replace(kept, doubt=doubt, is_refused=new.is_refused and doubt is None)
        elif not new.is_refused:
            self._add(new)

    def retire(self, id: str) -> None:
        """No new edit names it any more."""
        if known := self._entries.get(id):
            self._entries[id] = replace(known, is_refused=True)

    def pop(self, id: str) -> Entry | None:
        entry = self._entries.pop(id, None)
        for item in items_of(entry.edit) & self._by_item.keys() if entry else ():
            self._by_item[item].pop(id, None)
            if not self._by_item[item]:
                del self._by_item[item]
        return entry

    def _add(self, entry: Entry) -> None:
        number = next(self._numbers)
        # A counter's edits have no item, and no order.
        for item in items_of(entry.edit):
            self._entries[entry.edit["id"]] = entry
            self._by_item.setdefault(item, {})[entry.edit["id"]] = number
