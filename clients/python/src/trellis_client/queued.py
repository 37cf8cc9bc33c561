"""What an outbox stores: the last list that it was shown, and every edit that was queued since.

A new list is taken only while all those edits are answered, and it then replaces them. So no edit is ever both in the
list and applied on top of it. Each change is one atomic step of the store, so several processes may share a queue.
"""

import copy
import json
import secrets
from dataclasses import dataclass, field

from .clock import Clock
from .discovery import KnownCluster
from .errors import Failed
from .sealed import Edit, items_of, limited_to_seen, parts_of
from .wire import Json

# As many as `after` may name.
MAX_ENTRIES = 1000
MAX_FAILURES = 1000


@dataclass
class Entry:
    number: int
    edit: Json
    token: str
    """Of the list that was shown when it was queued."""
    after: list[str]
    """Its item's earlier edits that are neither in that list nor among the entries."""
    cluster: KnownCluster
    id: str = ""
    """Drawn just before it is first sent."""
    is_answered: bool = False


@dataclass
class Queue:
    writer: str = field(default_factory=lambda: secrets.token_hex(16))
    shown: Json = field(default_factory=lambda: {"items": {}, "claims": {}, "round": 0, "position": 0})
    token: str = ""
    """Of `shown`."""
    session: str = ""
    """Covers `shown` and the answered entries."""
    queued: int = 0
    """The number of the latest entry ever."""
    last_id: str = ""
    """A writer's ids must rise even if the clock is set back, or a node could take a new one for expired."""
    cluster: KnownCluster = field(default_factory=KnownCluster)
    """Of `shown`, or else of the first edit that was sent. New entries are meant for it."""
    entries: list[Entry] = field(default_factory=list)
    failed: list[Json] = field(default_factory=list)

    @staticmethod
    def parse(text: str | None) -> "Queue":
        stored = json.loads(text or "{}")
        return Queue(**{**_typed(stored), "entries": [Entry(**_typed(entry)) for entry in stored.get("entries", [])]})

    def text(self) -> str:
        return json.dumps(self, default=vars, separators=(",", ":"))

    def pending(self) -> list[Entry]:
        return [entry for entry in self.entries if not entry.is_answered]

    def push(self, edit: Json, seen: "Queue") -> None:
        """`seen` is the state that the caller was last shown. It alone says what the edit takes away."""
        if len(self.entries) >= MAX_ENTRIES:
            raise Failed("too_large", f"the outbox holds {MAX_ENTRIES} edits; wait until it has sent them")
        present = {entry.number for entry in self.entries}
        after = [entry.id for entry in _about(edit, seen.entries) if entry.number not in present and entry.is_answered]
        self.queued += 1
        self.entries.append(Entry(self.queued, edit, seen.token, after, seen.cluster))

    def name_first(self, clock: Clock, current: KnownCluster) -> None:
        self.cluster = self.cluster if self.cluster.id else current
        for entry in self.pending()[:1]:
            entry.cluster = entry.cluster if entry.cluster.id else self.cluster
            entry.id = self.last_id = entry.id or clock.new_id_after(self.last_id)

    def before(self, entry: Entry) -> list[Entry]:
        return _about(entry.edit, [other for other in self.entries if other.number < entry.number and other.cluster.id == entry.cluster.id])

    def sealed(self, name: str, entry: Entry) -> Edit:
        after = (entry.after + [earlier.id for earlier in self.before(entry)])[-MAX_ENTRIES:]
        terms = {"id": entry.id, "token": entry.token, "after": after, "writer": self.writer, "cluster": entry.cluster.id}
        return limited_to_seen({"list": name, **entry.edit, **terms})

    def note_answer(self, number: int, session: str) -> None:
        for entry in self._open(number):
            entry.is_answered, self.session = True, session

    def note_failure(self, number: int, code: str, message: str) -> None:
        for entry in self._open(number):
            self.entries.remove(entry)
            self.failed = [*self.failed, {"number": number, "edit": entry.edit, "code": code, "message": message}][-MAX_FAILURES:]

    def start_afresh(self, number: int, cluster: KnownCluster) -> None:
        """Frees an entry of what this cluster does not have."""
        for entry in self._open(number):
            entry.token = ""
            if entry.cluster.id != cluster.id:
                entry.cluster, entry.after = cluster, []

    def dismiss(self, number: int) -> None:
        self.failed = [failure for failure in self.failed if failure["number"] != number]

    def show(self, event: Json, queued: int, cluster: KnownCluster) -> None:
        """Takes a list that covers the first `queued` entries, unless there have been more."""
        if self.queued == queued:
            self.shown, self.token, self.session, self.entries = event["list"], event["token"], event["token"], []
            self.cluster = cluster

    def expected(self) -> Json:
        """The list as it will be, if nobody else edits it."""
        expected = {"fields": {}, "item_fields": {}, **copy.deepcopy(self.shown)}
        for entry in self.entries:
            for part in parts_of(entry.edit):
                _apply(expected, part)
        items = {item: quantity for item, quantity in sorted(expected["items"].items()) if quantity > 0}
        item_fields = {item: dict(sorted(texts.items())) for item, texts in sorted(expected["item_fields"].items()) if texts}
        return {**expected, "items": items, "fields": dict(sorted(expected["fields"].items())), "item_fields": item_fields}

    def _open(self, number: int) -> list[Entry]:
        return [entry for entry in self.pending() if entry.number == number]


def check(edit: Json) -> None:
    """An edit of the wrong shape could not be shown. What its values may be is for a node to judge."""
    if (edit["op"] == "batch") != (edit.keys() == {"op", "edits"}):
        raise Failed("invalid", "a batch has `edits`, and nothing else")
    for part in edit["edits"] if edit["op"] == "batch" else [edit]:
        shape = {"op": str, "item": str, **_FIELDS.get(part["op"], {"": object})}
        given = {"item": "", **part} if "field" in shape else part
        if given.keys() != shape.keys() or not all(isinstance(given[name], kind) for name, kind in shape.items()):
            raise Failed("invalid", f"{part!r:.100} lacks a field, has one too many, or has one of the wrong type")


_FIELDS: dict[str, dict[str, type]] = {
    "add": {"quantity": int},
    "change": {"by": int},
    "set": {"quantity": int},
    "remove": {},
    "put": {"field": str, "text": str},
    "unset": {"field": str},
}


def _typed(stored: Json) -> Json:
    return {**stored, "cluster": KnownCluster(*stored.get("cluster", ()))}


def _about(edit: Json, entries: list[Entry]) -> list[Entry]:
    items = items_of(edit)
    return [entry for entry in entries if items & items_of(entry.edit)]


def _apply(shown: Json, part: Json) -> None:
    item, items = part.get("item"), shown["items"]
    fields = shown["fields"] if item is None else shown["item_fields"].setdefault(item, {})
    match part["op"]:
        case "add" | "change":
            items[item] = max(0, items.get(item, 0) + part.get("by", part.get("quantity")))
        case "set":
            items[item] = part["quantity"]
        case "remove":
            items[item] = 0
            fields.clear()
        case "put":
            fields[part["field"]] = part["text"]
        case "unset":
            fields.pop(part["field"], None)
