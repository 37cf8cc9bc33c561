"""A session's edits that are prepared or have failed, and may yet count. Its later edits of their items name them.

None is dropped for lack of room: a later `remove` would be answered, and leave it standing.
"""

from dataclasses import dataclass, replace

from .effects import only_undoes_a_decrease
from .sealed import MAX_AFTER, Edit, items_of, takes


@dataclass(frozen=True)
class Entry:
    edit: Edit
    place: int = 0
    knew: int = 0
    """Its token covers the session's answers up to this number."""
    doubt: str | None = None
    """The cluster in which it may have taken effect."""
    is_refused: bool = False
    """No new edit names it, but one that was prepared before the refusal, or by another session, may."""
    number: int = 0
    """Of its answer."""
    token: str = ""
    """Of its answer."""
    seen_at: int | None = None
    """From this answer on the session has seen it. One that it knows only from a list has none: the list's token names that."""
    runs: tuple[str, ...] = ()
    """Of its latest repeats. What a node notes for those is no other session's edit either."""
    saw: int = 0
    """A queued edit has seen what the session had by this answer, though its token may need less."""
    kept: str = ""
    """What a rescue must leave covered."""
    was_resent: bool = False


class Unanswered:
    def __init__(self) -> None:
        self._entries: dict[str, Entry] = {}
        # The ids of each item's entries, with their places.
        self._by_item: dict[str, dict[str, int]] = {}
        self._last_place = 0
        self.unstored: set[str] = set()
        """The ids of those that a later text carries: plain calls, and texts that can get `stale_token`."""
        self.foreign: set[str] = set()
        """The ids of those that another session has sealed, with a token that may have seen more than this one."""

    def copy(self) -> "Unanswered":
        copy = Unanswered()
        copy._last_place, copy.unstored, copy.foreign = self._last_place, self.unstored.copy(), self.foreign.copy()
        for entry in self._entries.copy().values():
            copy._add(entry)
        return copy

    def next_place(self) -> int:
        """An edit gets its place in the session's order when it is called or prepared."""
        self._last_place += 1
        return self._last_place

    def get(self, id: str) -> Entry | None:
        return self._entries.get(id)

    def standing(self) -> list[Entry]:
        return [entry for entry in self._entries.values() if not entry.is_refused]

    def before(self, edit: Edit, place: int) -> list[Entry]:
        """Those that a new edit must name, oldest first."""
        places = {id: it for item in items_of(edit) for id, it in self._by_item.get(item, {}).items()}
        place = min(place, places.get(edit["id"], place))
        earlier = [self._entries[id] for id in sorted(places, key=places.__getitem__) if places[id] < place]
        earlier = [entry for entry in earlier if not entry.is_refused]
        earlier = [it for it in earlier if not (it.edit["id"] in self.foreign and only_undoes_a_decrease(edit, it.edit))]
        if len(earlier) > MAX_AFTER and takes(edit) == "nothing":
            # Increases give the same sum in any order.
            return [entry for entry in earlier if takes(entry.edit) != "nothing"]
        return earlier

    def note(self, new: Entry) -> None:
        if known := self._entries.get(id := new.edit["id"]):
            doubt = known.doubt if new.doubt is None else new.doubt
            kept = known if new.is_refused else replace(new, knew=max(new.knew, known.knew))
            self._entries[id] = replace(kept, place=known.place, doubt=doubt, is_refused=new.is_refused and doubt is None)
        else:
            self._add(new)

    def amend(self, edit: Edit) -> None:
        """Takes the `after` of a copy that names more."""
        if known := self._entries.get(edit["id"]):
            self._entries[edit["id"]] = replace(known, edit={**known.edit, "after": edit["after"]})

    def retire(self, id: str) -> None:
        """No new edit names it any more."""
        if known := self._entries.get(id):
            self._entries[id] = replace(known, is_refused=True)

    def pop(self, id: str) -> Entry | None:
        entry = self._entries.pop(id, None)
        self.unstored.discard(id)
        self.foreign.discard(id)
        for item in items_of(entry.edit) & self._by_item.keys() if entry else ():
            self._by_item[item].pop(id, None)
            if not self._by_item[item]:
                del self._by_item[item]
        return entry

    def clear(self) -> None:
        self._entries, self._by_item, self.unstored, self.foreign = {}, {}, set(), set()

    def _add(self, entry: Entry) -> None:
        # A counter's edits have no item, and no order.
        for item in items_of(entry.edit):
            self._entries[entry.edit["id"]] = entry
            self._by_item.setdefault(item, {})[entry.edit["id"]] = entry.place
