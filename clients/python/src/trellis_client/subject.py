"""What lists and counters share: every request about one carries the session's tokens, and every change an id."""

import time
from collections.abc import Generator, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Literal
from urllib.parse import quote, urlencode

from .clock import Moment
from .errors import Failed
from .forks import PerProcess
from .node import Json
from .past import NOTHING_SENT, Past, Place
from .repeats import GLANCE_LASTS_SECONDS, LATE_AFTER_SECONDS, FirstCopy, Handover, Takes
from .retry import Call, Cluster, Kind
from .watch import Watch

Sync = Literal["reachable", "all", "session"]
"""Whose edits an ordered operation sees beyond its session's: those of every region that answers in time,
those of every region (or else it is refused), or no one else's."""

AMOUNTS = ("quantity", "by", "amount")
NOTHING_SEEN = (
    "under a given id this takes only what the session has seen, which is nothing; "
    "start from the token that it had before the first call, or read the list if this is the first"
)
AFTER_REPLAY = (
    "this id is older than the list that a repeated call has shown, so it could take later adds, and it was not sent; "
    "repeat it first, in a session that starts from its stored token, or make it under a new id if this is the first call"
)
ID_AHEAD = (
    "the time in this id is still to come, so nobody could tell when a repeat might count twice, and it was not sent; "
    "if this is the first call, make it under a new id"
)


@dataclass(frozen=True)
class Edited:
    id: str


class Subject:
    def __init__(self, cluster: Cluster, kind: Literal["list", "counter"], name: str, token: str) -> None:
        self.name = name
        self._cluster, self._kind = cluster, kind
        self._path = f"/v1/{kind}s/{quote(name, safe='')}"
        token, self._handovers = Handover.split(token)
        self._past = PerProcess(Past(token), Past.after_fork)
        self._opened_with = self.token

    @property
    def token(self) -> str:
        """All that the session has seen. Another process can carry on from it."""
        return self._past.get().token()

    def forget(self) -> None:
        """Drops what the session has seen: the way on without edits that are out of reach.

        After `session_lost` it has done so by itself.
        """
        self._past.get().forget()

    def _edit(self, verb: str, takes: Takes, id: str | None, **fields: object) -> Edited:
        with self._call("edit", id, fields) as call:
            call.first = self._cluster.first_copies.get().get(self._path, call.id)
            call.handed_over, call.own = self._handovers.get(call.id), self.token
            call.own_may_widen = takes != "nothing" and call.own != self._opened_with
            # Edits are numbered in the order in which they were made, so this comes before any wait.
            terms = call.first or call.handed_over or self._past.get().place_edit()
            call.own, sent = self._token_to_send(call)
            call.first = terms if isinstance(terms, FirstCopy) else self._first_copy(call, takes, terms, fields)
            if call.is_given:
                self._cluster.first_copies.get().remember(self._path, call.id, call.first)
            try:
                answer = self._send(call, sent, f"/{verb}", {**fields, "token": call.own}, "id")
            except Failed:
                if call.in_doubt:
                    self._cluster.first_copies.get().remember(self._path, call.id, call.first)
                raise
            if takes != "nothing":
                self._cluster.first_copies.get().remember(self._path, call.id, call.first)
            self._past.get().take_edit_of(call.first.writer)
            return Edited(answer["id"])

    def _decide(self, verb: str, id: str | None, fields: Json) -> Json:
        with self._call("ordered", id, fields) as call:
            token, sent = self._token_to_send(call)
            return self._send(call, sent, f"/{verb}", {**fields, "token": token}, "outcome")

    def _read(self, ordered: bool) -> Json:
        with self._call("read", None, {}) as call:
            query, sent = self._query(call, **({"ordered": "true"} if ordered else {}))
            return self._send(call, sent, query, None, self._kind)

    def _outcome(self, id: str) -> Json:
        with self._call("read", id, {}) as call:
            query, sent = self._query(call)
            outcome: Json = self._send(call, sent, f"/outcomes/{quote(id, safe='')}{query}", None, "outcome")["outcome"]
            return outcome

    def _follow(self) -> Generator[Json, None, None]:
        def opening(call: Call) -> tuple[str, int]:
            query, sent = self._query(call)
            return f"{self._path}/watch{query}", sent

        return Watch(self._cluster, self.name, self._past, opening).lists()

    @contextmanager
    def _call(self, kind: Kind, id: str | None, fields: Json) -> Iterator[Call]:
        """However a call fails, what its caller is told depends on all its attempts, and on whose id it has."""
        call = self._cluster.begin(self.name, kind, id)
        try:
            # A node would take `None` for an amount that is left out.
            if any(type(fields[name]) is bool or not isinstance(fields[name], int) for name in fields.keys() & AMOUNTS):
                raise Failed("invalid", "give the amount as a whole number")
            yield call
        except Failed as failure:
            raise call.error(failure) from failure.__cause__

    def _first_copy(self, call: Call, takes: Takes, place: Place | Handover, fields: Json) -> FirstCopy:
        if takes == "all" and not call.is_given:
            call.found = self._find(call, fields["item"])
        seen = place.seen if isinstance(place, Handover) else self._seen_before(call, takes, place)
        clock = self._cluster.clock
        if not clock.is_checked():
            # Another process goes by the time in the id to stop a repeat, so that must be the nodes' time.
            asking = Call(self.name, "read", call.until, precedes_edit=True)
            self._cluster.send(asking, f"{self._path}/join", {"token": ""}, "token")
        if not call.is_given:
            return FirstCopy(place.writer, place.number, call.made, takes, seen)
        if clock.is_ahead(call.id):
            raise Failed("invalid", ID_AHEAD)
        made = place.earlier_of(clock.moment_of(call.id)) if isinstance(place, Handover) else clock.moment_of(call.id)
        if isinstance(place, Place) and takes != "nothing":
            # Its first terms are not known, so it could take what was added since it was first made.
            if (replayed := self._past.get().replayed) and made.age() > replayed.age() + LATE_AFTER_SECONDS:
                raise Failed("invalid", AFTER_REPLAY)
            if takes == "part" and seen is None and made.age() > LATE_AFTER_SECONDS:
                raise Failed("invalid", NOTHING_SEEN)
        return FirstCopy(place.writer, place.number, made, takes, seen)

    def _seen_before(self, call: Call, takes: Takes, place: Place) -> str | None:
        """The token for the edit's copies that leave again, or late."""
        own = call.own
        if takes == "nothing":
            return None
        if place.shown or place.has_many_shown:
            return place.shown or own
        if not call.is_given:
            if takes == "all":
                return call.found
            return _joined(own, self._glance(_halfway(call), GLANCE_LASTS_SECONDS))
        # Reading now could show what was added after the first copy, so the caller's word is all that there is.
        if takes == "all" and not (own and (place.resumed or place.has_edited)):
            raise Failed("invalid", NOTHING_SEEN)
        return place.resumed

    def _send(self, call: Call, sent: int, rest: str, body: Json | None, expected: str) -> Json:
        with self._carrying(sent):
            answer = self._cluster.send(call, self._path + rest, body, expected)
        if call.is_given and _has_later_list(answer):
            self._past.get().replayed = Moment.now()
        # With `only_seen` the request did not carry the session's tokens, so its answer need not cover them.
        self._past.get().answered(NOTHING_SENT if call.only_seen else sent, answer["token"], "list" in answer)
        return answer

    @contextmanager
    def _carrying(self, sent: int) -> Iterator[None]:
        try:
            yield
        except Failed as failure:
            if failure.code == "session_lost":
                self._past.get().lose(sent)
            raise

    def _query(self, call: Call, **options: str) -> tuple[str, int]:
        token, sent = self._token_to_send(call)
        return f"?{urlencode({'token': token, **options})}", sent

    def _token_to_send(self, call: Call) -> tuple[str, int]:
        def join(tokens: str, sent: int) -> str:
            with self._carrying(sent):
                return self._ask_aside(call.until, "/join", {"token": tokens}, "token")

        return self._past.get().to_send(join, call.until)

    def _find(self, call: Call, item: str) -> str | None:
        """A token for what a new `remove` or `set` is to take: all that the session and some replica have.

        A replica that will not show the list still takes an edit, whose token serves as well. If that fails too, the
        call goes on with what the session has seen. With nothing at all it fails, since it could take nothing.
        """
        halfway = _halfway(call)
        found, until = self._glance(halfway, max_age=0), halfway if call.own else call.until
        if not found and (not call.own or time.monotonic() < until):
            try:
                nothing = {"item": item, "by": 0}
                found = self._cluster.send(Call(self.name, "edit", until), f"{self._path}/change", nothing, "id")["token"]
            except Failed:
                if not call.own:
                    raise
        return _joined(call.own, found)

    def _glance(self, until: float, max_age: float) -> str:
        """The token of the list at some replica, or nothing. The read carries no token, so that it waits for nothing."""

        def read() -> str:
            with suppress(Failed):
                return self._ask_aside(until, "", None, "list")
            return ""

        return self._past.get().glance(read, max_age, until)

    def _ask_aside(self, until: float, rest: str, body: Json | None, expected: str) -> str:
        """The token from a request of which the caller is told nothing."""
        token: str = self._cluster.send(Call(self.name, "read", until), self._path + rest, body, expected)["token"]
        return token


def _has_later_list(answer: Json) -> bool:
    """Whether it answers a repeated ordered operation, and with a later list than the first answer had."""
    return "list" in answer and "outcome" in answer and answer["list"]["position"] > answer["outcome"]["position"]


def _halfway(call: Call) -> float:
    """What precedes an edit leaves it half of its time."""
    return (time.monotonic() + call.until) / 2


def _joined(*tokens: str) -> str | None:
    return ",".join(filter(None, tokens)) or None
