"""What an outbox stores: the last list that it was shown, and every edit that was queued since.

A new list is taken only while all those edits are answered, and it then replaces them. So no edit is ever both in the
list and applied on top of it. Each change is one atomic step of the store, so several processes may share a queue.
"""

import copy
import json
import secrets
from dataclasses import dataclass, field, replace

from .clock import Clock, millis_of
from .discovery import KnownCluster
from .effects import decreases, takes_from
from .errors import Failed
from .parts import edit_of, joined
from .sealed import MAX_AFTER, Edit, items_of, limited_to_seen, parts_of, takes
from .wire import Json

MAX_ENTRIES = MAX_AFTER
MAX_FAILURES = 1000
MAX_ANSWERS = 16
# So many answered entries are folded into the list at a time, while no node shows a newer one.
FOLDED_TOGETHER = 100
# No node takes a writer's edit after this long.
OWED_MILLIS = 30 * 86_400_000
# Earlier releases may share the store, and refuse an unknown field anywhere but in `shown`. So newer fields go there.
MORE = "outbox"
MORE_OF_ENTRY = ("unseen", "spared", "is_unclear", "sight", "saw_nothing")

Place = tuple[str, str | None]
"""An item, and one of its fields or else its quantity."""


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
    unseen: list[int] = field(default_factory=list)
    """The numbers of its item's earlier entries that its view did not show."""
    spared: dict[str, int] = field(default_factory=dict)
    """What those add to the items that it replaces."""
    sight: str = ""
    """Tokens by which it has seen the edits that its session has made besides."""
    is_unclear: bool = False
    """Others have changed what it takes since its view. A list does not say which edits make up a quantity, so only a node can tell its result."""
    saw_nothing: bool = False
    """It takes nothing from its view's list or from its session's calls, so it means the same without its tokens."""

    def as_queued(self) -> "Entry":
        """As it bears on its own view."""
        return replace(self, spared={}, is_unclear=False)


@dataclass
class Former:
    """A cluster that another seems to have replaced. That may be a rehearsal, and then this one returns."""

    cluster: KnownCluster
    owed: list[Entry] = field(default_factory=list)
    """The edits that others have answered since."""
    unkept: int = 0
    """How many more there was no room for."""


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
    done: list[tuple[int, str]] = field(default_factory=list)
    """The numbers and ids of the latest entries that `shown` has replaced. An older view may still show them."""
    recalled: list[Entry] = field(default_factory=list)
    """Those of them that an entry names, in case a node lacks them. Each has all that it names in its `after`."""
    former: list[Former] = field(default_factory=list)
    """Oldest first."""
    mixed: int = 0
    """How often `session` has come from one that may have made edits besides these."""
    answers: list[tuple[str, str]] = field(default_factory=list)
    """The ids and tokens of the answered entries, or at least the latest, for a process whose edit another has sent."""
    left: str = ""
    """The text of the list that the unclear entries were queued on, with those of its entries that `shown` has replaced."""
    reader: str = ""
    """The outbox that has stored `shown`, until another has read it."""
    shared: int = 0
    """How many lists a second outbox has read."""

    @staticmethod
    def parse(text: str | None) -> "Queue":
        stored = json.loads(text or "{}")
        more = stored.get("shown", {}).pop(MORE, {})
        of_entries = {number: {name: it[name] for name in it.keys() & MORE_OF_ENTRY} for number, it in more.get("entries", {}).items()}

        def completed(entries: list[Json]) -> list[Entry]:
            return [Entry(**{**_typed(it), **of_entries.get(str(it["number"]), {})}) for it in entries]

        entries = completed(stored.get("entries", []))
        recalled = [Entry(**_typed(it)) for it in more.get("recalled", [])]
        former = [Former(**{**_typed(it), "owed": completed(it["owed"])}) for it in more.get("former", [])]
        newer = {name: more[name] for name in more.keys() & {"done", "mixed", "answers", "left", "reader", "shared"}} | {"recalled": recalled, "former": former}
        return Queue(**{**_typed(stored), "entries": entries, **newer})

    def text(self) -> str:
        stored, entries = dict(vars(self)), [dict(vars(entry)) for entry in self.entries]
        of_entries = {entry["number"]: {name: entry.pop(name) for name in MORE_OF_ENTRY} for entry in entries}
        of_entries |= {it.number: {"saw_nothing": True} for former in self.former for it in former.owed if it.saw_nothing}
        more = {name: stored.pop(name) for name in ("done", "recalled", "former", "mixed", "answers", "left", "reader", "shared")} | {"entries": of_entries}
        return json.dumps({**stored, "shown": {**self.shown, MORE: more}, "entries": entries}, default=_as_released, separators=(",", ":"))

    def pending(self) -> list[Entry]:
        return [entry for entry in self.entries if not entry.is_answered]

    def limited(self) -> list[Entry]:
        """The entries that take less than the store shows."""
        return [it for it in self.entries if takes(it.edit) != "nothing" and (it.token != self.token or it.unseen or it.is_unclear)]

    def unclear(self) -> list[Entry]:
        return [entry for entry in self.entries if entry.is_unclear]

    def without_unclear(self) -> "Queue":
        return replace(self, entries=[it for it in self.entries if not it.is_unclear]) if self.unclear() else self

    def without_failed(self, later: "Queue") -> "Queue":
        standing = {it.number for it in later.entries} | dict(later.done).keys()
        return replace(self, entries=[it for it in self.entries if it.is_answered or it.number in standing])

    def as_left(self) -> "Queue | None":
        """The view of the caller who has queued the unclear entries, if one that opens the store may go on from that."""
        if not (self.left and self.unclear()):
            return None
        left = Queue.parse(self.left)
        return replace(left, entries=left.entries + [it.as_queued() for it in self.entries], queued=self.queued, shared=self.shared, writer=self.writer)

    def answered_since(self, earlier: "Queue") -> set[str] | None:
        """The ids of all the edits that have been made under `session` since, if those are known."""
        if (self.writer, self.mixed) != (earlier.writer, earlier.mixed) or self.queued - earlier.queued + len(earlier.entries) > MAX_ENTRIES:
            return None
        now, then = ({id for _, id in it.done} | {entry.id for entry in it.entries if entry.is_answered} for it in (self, earlier))
        return now - then

    def push(self, edit: Json, seen: "Queue", sight: str, calls: list[Edit], lacks_calls: bool) -> None:
        """`seen` is the state that the caller was last shown. That and `sight` alone say what the edit takes away.

        `calls` are the session's answered edits of its items under `sight`. If it decreases some that the view lacks, only that session knows its result.
        """
        if len(self.entries) >= MAX_ENTRIES:
            raise Failed("too_large", f"the outbox holds {MAX_ENTRIES} edits; wait until it has sent them")
        if len(self.failed) >= MAX_FAILURES:
            raise Failed("too_large", f"the outbox holds {MAX_FAILURES} failed edits; dismiss them")
        entry = Entry(self.queued + 1, edit, self.token, [], self.cluster, sight=sight if takes(edit) != "nothing" else "")
        entry.saw_nothing = not (_takes_any(edit, seen.shown) or any(takes_from(edit, it) for it in calls))
        if takes(edit) != "nothing" and (_about(edit, self.limited()) or _look(seen.expected(), edit) != _look(self.expected(), edit)):
            self._bind(entry, seen)
        entry.is_unclear |= lacks_calls
        is_of_session = lacks_calls or any(it.spared and decreases(it.edit) for it in seen.entries)
        self.left = self._to_leave(seen.without_unclear()) if (entry.is_unclear or self.unclear()) and not is_of_session else ""
        self.queued += 1
        self.entries.append(entry)

    def note_reader(self, outbox: str, last: "Queue") -> None:
        """One that was open before `shown` came will show that, and must not go back from it after a restart."""
        if last.writer == self.writer and last.token != self.token:
            self.left = ""
        if self.reader not in ("", outbox):
            self.reader, self.shared = "", self.shared + 1

    def follow_on(self, lost: "Queue") -> None:
        """For a store that has been emptied since it held `lost`. Sent anew, an edit that another process has sent would count twice."""
        self.queued = max(self.queued, lost.queued)
        message, reported = "the outbox's store was emptied before this edit was answered", [it["number"] for it in self.failed]
        for entry in lost.pending():
            if entry.number not in reported:
                self._fail(entry.number, entry.edit, "session_lost", message)
        if not (self.token or self.entries) and lost.entries == lost.pending():
            self.shown, self.token, self.session, self.cluster = lost.shown, lost.token, lost.token, lost.cluster

    def name_first(self, clock: Clock, current: KnownCluster) -> None:
        self.cluster = self.cluster if self.cluster.id else current
        for entry in self.pending()[:1]:
            entry.cluster = entry.cluster if entry.cluster.id else self.cluster
            entry.id = entry.id or clock.new_id_after(self.last_id)
            self.last_id = max(self.last_id, entry.id)

    def before(self, entry: Entry) -> list[Entry]:
        """The entries that it names."""
        earlier = [other for other in self.entries if other.number < entry.number and other.number not in entry.unseen]
        return _about(entry.edit, [other for other in earlier if other.cluster.id == entry.cluster.id])

    def needed_by(self, entry: Entry) -> list[Entry]:
        """The entries that a node may want before this one, oldest first."""
        needed, items = [], items_of(entry.edit)
        for other in reversed(self.recalled + self.entries):
            if other.number < entry.number and other.cluster.id == entry.cluster.id and items & items_of(other.edit):
                needed.append(other)
                items |= items_of(other.edit)
        return needed[::-1]

    def sealed(self, name: str, entry: Entry) -> Edit:
        after = (entry.after + [earlier.id for earlier in self.before(entry)])[-MAX_AFTER:]
        terms = {"id": entry.id, "token": joined([entry.token, entry.sight]), "after": after, "writer": self.writer, "cluster": entry.cluster.id}
        return limited_to_seen({"list": name, **entry.edit, **terms})

    def note_answer(self, id: str, token: str, session: str) -> None:
        for entry in self._open(id):
            entry.is_answered, self.session = True, session
            self.answers = [*self.answers, (id, token)][-max(MAX_ANSWERS, len(self.entries)) :]

    def note_failure(self, id: str, code: str, message: str) -> None:
        for entry in self._open(id):
            self.entries.remove(entry)
            self._fail(entry.number, entry.edit, code, message)

    def can_start_afresh(self, entry: Entry, cluster: KnownCluster) -> bool:
        """Whether an entry that has got `session_lost` takes nothing that is lost, and may be taken by this cluster."""
        if cluster.id == entry.cluster.id:
            return bool(entry.token or entry.sight) and self._needs_no_token(entry)
        takes_what_stays = any(takes_from(entry.edit, it.edit) for it in self.before(entry))
        return cluster.can_replace(entry.cluster) and self._can_move(entry) and not takes_what_stays

    def start_afresh(self, id: str, cluster: KnownCluster) -> None:
        """Frees an entry of what this cluster does not have."""
        for entry in self._open(id):
            entry.token, entry.sight, entry.saw_nothing = "", "", True
            if entry.cluster.id != cluster.id:
                entry.cluster, entry.after = cluster, []

    def dismiss(self, number: int) -> None:
        self.failed = [failure for failure in self.failed if failure["number"] != number]

    def show(self, event: Json, covered: "Queue", cluster: KnownCluster) -> None:
        """Takes a list that is known to cover an earlier state, unless the store has got further since."""
        if self.pending() or (self.writer, self.queued, self.session) != (covered.writer, covered.queued, covered.session):
            return
        self.done = [*self.done, *((entry.number, entry.id) for entry in self.entries)][-MAX_ENTRIES:]
        returned = self._move_to(cluster)
        self.shown, self.token, self.session, self.entries, self.recalled = event["list"], event["token"], event["token"], [], []
        self.left, self.answers = "", self.answers[-MAX_ANSWERS:]
        if returned:
            self._queue_again(returned)

    def to_fold(self) -> tuple[list[Entry], str]:
        """Answered entries whose results are known, if there are enough, and the tokens that have seen `shown` with just those."""
        folded, answers = [], dict(self.answers)
        held: set[str] = set()
        for entry in [] if self.former or self.pending() else self.entries:
            if entry.is_unclear or entry.cluster.id != self.cluster.id or not edit_of(answers.get(entry.id, "")) or held & items_of(entry.edit):
                held |= items_of(entry.edit)
            else:
                folded.append(entry)
            if len(folded) == FOLDED_TOGETHER:
                return folded, joined([self.token, *(edit_of(answers[it.id]) for it in folded)])
        return [], ""

    def fold(self, tokens: str, join: str) -> None:
        """Makes room, with a node's join of those tokens, unless the store has got further since."""
        folded, due = self.to_fold()
        if tokens != due:
            return
        ids = {it.number: it.id for it in folded}
        held = [it for it in self.entries if it.number not in ids]
        for entry in held:
            entry.after += [it.id for it in self.before(entry) if it.number in ids]
        self.done = [*self.done, *ids.items()][-MAX_ENTRIES:]
        self.shown, self.token, self.entries, self.left = replace(self, entries=folded).expected(), join, held, ""

    def expected(self) -> Json:
        """The list as it will be, if nobody else edits it."""
        expected = {"fields": {}, "item_fields": {}, **copy.deepcopy(self.shown)}
        for entry in self.without_unclear().entries:
            for part in parts_of(entry.edit):
                _apply(expected, part)
            for item, quantity in entry.spared.items():
                _apply(expected, {"op": "add", "item": item, "quantity": quantity})
        items = {item: quantity for item, quantity in sorted(expected["items"].items()) if quantity > 0}
        item_fields = {item: dict(sorted(texts.items())) for item, texts in sorted(expected["item_fields"].items()) if texts}
        return {**expected, "items": items, "fields": dict(sorted(expected["fields"].items())), "item_fields": item_fields}

    def _needs_no_token(self, entry: Entry) -> bool:
        # An earlier release has not noted that, but its list may still be here.
        has_its_list = entry.token == self.token and not entry.sight
        return takes(entry.edit) == "nothing" or entry.saw_nothing or (has_its_list and not _takes_any(entry.edit, self.shown))

    def _can_move(self, entry: Entry) -> bool:
        return takes(entry.edit) == "nothing" or (self._needs_no_token(entry) and not entry.after)

    def _move_to(self, cluster: KnownCluster) -> Former | None:
        """Notes which entries each former cluster lacks. Gives this one's, if it is one."""
        followed, self.former, self.cluster = [*self.former, Former(self.cluster)], [], cluster
        for former in followed:
            lacked = [it for it in self.entries if it.cluster.id != former.cluster.id]
            owed = former.owed + [Entry(it.number, it.edit, "", [], former.cluster, it.id, saw_nothing=self._can_move(it)) for it in lacked]
            former.owed, former.unkept = owed[:MAX_ENTRIES], former.unkept + len(owed[MAX_ENTRIES:])
            if former.cluster.id == cluster.id:
                return former
            if former.cluster.id and all(millis_of(self.last_id) - millis_of(it.id) < OWED_MILLIS for it in owed[:1]):
                self.former.append(former)
        return None

    def _queue_again(self, returned: Former) -> None:
        for entry in returned.owed:
            if takes(entry.edit) == "nothing" or entry.saw_nothing:
                self.queued += 1
                self.entries.append(replace(entry, number=self.queued))
            else:
                self._fail(entry.number, entry.edit, "session_lost", "this edit went only to a cluster that stood in for this one")
        if returned.unkept:
            self.queued += 1
            message = f"{returned.unkept} more edits went only to a cluster that stood in for this one"
            self._fail(self.queued, {"op": "batch", "edits": []}, "session_lost", message)

    def _fail(self, number: int, edit: Json, code: str, message: str) -> None:
        self.failed.append({"number": number, "edit": edit, "code": code, "message": message})

    def _bind(self, entry: Entry, seen: "Queue") -> None:
        """Limits a new entry to a view that differs from the store in its items."""
        shown, present = _about(entry.edit, seen.entries), _about(entry.edit, self.entries)
        shown_numbers, present_numbers = ({other.number for other in entries} for entries in (shown, present))
        # An emptied store counts from 1 again, so such a number may be another tab's.
        if seen.writer != self.writer and shown_numbers & (present_numbers | dict(self.done).keys()):
            raise Failed("stale_token", "the store has been emptied since the last view; look at the view again")
        gone = [other for other in shown if other.number not in present_numbers]
        ids = {other.number: other.id for other in gone if other.is_answered} | dict(self.done)
        # One that has no id here has failed, unless `done` has had no room for it.
        is_forgotten = len(self.done) == MAX_ENTRIES and any(it.number not in ids and it.number < self.done[0][0] for it in gone)
        if is_forgotten or len(shown) > MAX_AFTER:
            raise Failed("stale_token", "too much has been queued since the last view; look at the view again")
        entry.token, entry.cluster, entry.after = seen.token, seen.cluster, [ids[it.number] for it in gone if it.number in ids]
        entry.unseen = sorted(present_numbers - shown_numbers)
        entry.is_unclear = self._is_unclear(entry, seen)
        entry.spared = self._spared(entry)
        self._recall(entry, seen, ids)

    def _recall(self, entry: Entry, seen: "Queue", ids: dict[int, str]) -> None:
        held = {other.number for other in self.recalled + self.entries}
        for other in seen.needed_by(entry):
            if other.number in ids and other.number not in held:
                after = other.after + [ids[it.number] for it in seen.before(other) if it.number in ids]
                # An increase means the same whatever it names, and a long run of them would name each other.
                self.recalled.append(replace(other, id=ids[other.number], after=after if takes(other.edit) != "nothing" else after[-1:]))
        self.recalled.sort(key=lambda it: it.number)

    def _is_unclear(self, entry: Entry, seen: "Queue") -> bool:
        unseen = [part for it in self.entries if it.number in entry.unseen for part in parts_of(it.edit)]
        now = _values(replace(self, entries=[it.as_queued() for it in self.entries if it.number not in entry.unseen]).expected())
        then = _values(seen.expected()) if self.shown["round"] == seen.shown["round"] else {}
        changed = [place for place, value in now.items() if then.get(place) != value]
        taking = [part for part in parts_of(entry.edit) if takes(part) != "nothing"]
        is_contested = any(_reaches(part, place) for part in taking for place in changed)
        return is_contested or any(_vies(part, other, then) for part in taking for other in unseen) or bool(_about(entry.edit, self.unclear()))

    def _to_leave(self, seen: "Queue") -> str:
        """Nothing, if that view lacks an ordered operation or an entry, or if another tab may have shown a newer list."""
        shown, present = ({it.number for it in queue.entries} for queue in (seen, self))
        lacks_an_entry = present - shown or sum(number > seen.queued for number in shown) != self.queued - seen.queued
        if lacks_an_entry or seen.shared != self.shared or (seen.shown["position"], seen.cluster.id) != (self.shown["position"], self.cluster.id):
            return ""
        gone = [it for it in seen.without_failed(self).entries if it.number not in present]
        return Queue(self.writer, seen.shown, seen.token, cluster=seen.cluster, entries=gone).text()

    def _spared(self, entry: Entry) -> dict[str, int]:
        replaced = {part["item"] for part in parts_of(entry.edit) if part["op"] in ("set", "remove")}
        left = Queue(entries=[it.as_queued() for it in self.entries if it.number in entry.unseen]).expected()["items"]
        return {item: left[item] for item in sorted(replaced & left.keys())}

    def _open(self, id: str) -> list[Entry]:
        return [entry for entry in self.pending() if entry.id == id]


def _typed(stored: Json) -> Json:
    return {**stored, "cluster": KnownCluster(*stored.get("cluster", ()))}


def _as_released(it: object) -> Json:
    return {name: value for name, value in vars(it).items() if name != "saw_nothing"}


def _takes_any(edit: Json, shown: Json) -> bool:
    places = _values({"fields": {}, "item_fields": {}, **shown}) if takes(edit) != "nothing" else {}
    return any(_reaches(part, place) for part in parts_of(edit) if takes(part) != "nothing" for place in places)


def _about(edit: Json, entries: list[Entry]) -> list[Entry]:
    items = items_of(edit)
    return [entry for entry in entries if items & items_of(entry.edit)]


def _look(shown: Json, edit: Json) -> object:
    """All that a list shows of an edit's items."""
    fields = {**shown["item_fields"], "": shown["fields"]}
    return shown["round"], {item: (shown["items"].get(item), fields.get(item)) for item in items_of(edit)}


def _values(shown: Json) -> dict[Place, object]:
    texts = {(item, name): text for item, fields in {**shown["item_fields"], "": shown["fields"]}.items() for name, text in fields.items()}
    return {**texts, **{(item, None): quantity for item, quantity in shown["items"].items()}}


def _place_of(part: Json) -> Place:
    return part.get("item", ""), part.get("field")


def _reaches(part: Json, place: Place) -> bool:
    return place == _place_of(part) or (part["op"] == "remove" and place[0] == part["item"])


def _vies(part: Json, unseen: Json, seen: dict[Place, object]) -> bool:
    """Whether the result of two edits that have not seen each other is more than a sum."""
    is_sum = takes(unseen) == "nothing" and (takes(part) == "all" or (isinstance(had := seen.get(_place_of(part)), int) and had >= -part["by"]))
    return not is_sum and (_reaches(part, _place_of(unseen)) or _reaches(unseen, _place_of(part)))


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
