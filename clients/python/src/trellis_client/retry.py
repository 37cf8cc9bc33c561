"""Which node to try next, when to stop, and what to tell the caller then.

All clients decide this alike. `clients/conformance/cases.md` in the repository is the table that they are held to.
"""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Sequence
from dataclasses import dataclass, field
from typing import Literal

from .awaited import Awaited
from .clock import Clock, Moment, plain_id
from .credentials import Credentials
from .discovery import Discovery, replaced
from .errors import Failed, Refused, TrellisError, Unknown
from .first_copies import FirstCopies
from .node import Node, TimeLimit
from .sealed import NOT_IN_BODY, Edit, is_empty, limited_to_seen, takes, without
from .wire import Identity, Json

Kind = Literal["read", "watch", "edit", "ordered"]

# No other node and no later time would give the same request another answer.
FINAL = frozenset(
    [
        "invalid",
        "unauthenticated",
        "forbidden",
        "id_reused",
        "id_expired",
        "stale_token",
        "token_too_old",
        "too_large",
        "session_lost",
        "outcome_erased",
    ]
)
# `not_found` means "not so far", so it is no more a refusal than `unknown` is.
DOUBTFUL = frozenset(["unknown", "not_found"])
# Another node may well serve what one has failed with these.
LOCAL = frozenset(["unknown", "no_majority", "behind", "no_replica", "disk_full"])
# A node that is out of reach says less than one that has refused so.
TELLING = frozenset(["no_majority", "behind", "disk_full"])
# A node answers within five seconds, if only with `unknown`.
ATTEMPT_SECONDS = 6.0
# More would turn an overload into a storm of retries.
ATTEMPTS_WHEN_OVERLOADED = 3
# An edit that may need a fresh token cannot get one once it is in doubt, so it sits out a short stall.
UNSEEN_STAY_SECONDS = 1.0
# An attempt that the deadline cuts short would turn a refusal into a doubt.
LAST_ATTEMPT_SECONDS = 1.0
# A poll may outlive several credentials. One that is refused sooner than this was never good.
RENEWAL_SECONDS = 1.0
FIRST_PAUSE_SECONDS = 0.05
LONGEST_PAUSE_SECONDS = 1.0
TOO_LATE_TO_REFRESH = "the deadline came before the edit could go again with a fresh token; try again"


@dataclass(frozen=True, slots=True)
class Start:
    """What a session had when an edit was called."""

    token: str
    answers: int
    showings: int
    has_seen: bool


@dataclass(slots=True)
class Call:
    """What the caller asked for, and what its attempts have come to."""

    name: str
    kind: Kind
    until: float
    id: str = ""
    is_given: bool = False
    """The caller gave the id, so an earlier call under it may have had an effect."""
    made: Moment = field(default_factory=Moment.now)
    node: Node | None = None
    """The one to try first."""
    doubt: str | None = None
    """The cluster in which some attempt may have taken effect, so that only an answer can settle the call."""
    edit: Edit = field(default_factory=dict)
    """Of an edit: its next copy."""
    has_seen: bool = False
    """Its token tells what the caller has seen, so a repeat says `only_seen`. The repeat of an edit whose caller has
    seen no list does not: it could be acknowledged, and yet take nothing."""
    own: str = ""
    """Of an edit: the session's token when it was made."""
    place: int = 0
    """Of an edit: in its session's order."""
    start: Start | None = None
    """Of an edit that may take only what its session had seen at the call."""
    has_left: bool = False
    """Of an edit: it has got as far as its first attempt."""
    is_named: bool = False
    """A prepared edit comes after it. So it keeps its id, and if it fails it may yet be sent for that one's sake."""
    is_sealed: bool = False
    is_queued: bool = False
    """An outbox sends it, and decides when the session has seen it."""
    has_met_behind: bool = False
    copies: int = 1
    """Of an edit: how many it waits for."""
    copies_made: int | None = None
    handover: str = ""
    """Of an edit that has failed: the text by which another process can repeat it."""
    waits_until: float = 0.0
    """Of a poll: until when it asks its nodes to hold the answer back."""

    @property
    def in_doubt(self) -> bool:
        return self.doubt is not None

    def wait_left(self) -> int:
        return max(0, math.ceil(self.waits_until - time.monotonic()))

    def may_be_repeat(self) -> bool:
        return self.in_doubt or self.is_given

    def rename(self, id: str) -> None:
        self.id, self.edit = id, self.edit and {**self.edit, "id": id}

    def aside(self, edit: Edit, doubt: str | None = None) -> "Call":
        """An earlier edit that is sent on this call's behalf, to the same node."""
        return Call(self.name, "edit", self.until, edit["id"], is_given=True, node=self.node, doubt=doubt, edit=edit)

    def error(self, last: Failed) -> TrellisError:
        if self.is_queued and self.has_met_behind and last.code not in FINAL:
            # Its outbox can cure that, whatever the other nodes have said since.
            last = Failed("behind", f"a node lacks earlier edits, and the last attempt got {last}")
        has_run = last.code == "outcome_erased" and self.kind == "ordered"
        # After `id_reused` the id is another request's, so this one can never have run under it.
        if has_run or self.in_doubt or ((self.is_given or self.is_named) and last.code != "id_reused"):
            return Unknown(self.id, last.code, last.message, f"{self.own},{self.handover}".strip(","))
        return Refused("no_replica" if last.code == "unknown" else last.code, last.message)


class Cluster:
    def __init__(self, nodes: Sequence[Node], clock: Clock, credentials: Credentials, deadline: float) -> None:
        self.nodes, self.clock, self.credentials, self.deadline = nodes, clock, credentials, deadline
        self.first_copies, self.awaited = FirstCopies(), Awaited()
        self.discovery = Discovery(nodes)

    def begin(self, name: str, kind: Kind, id: str | None = None) -> Call:
        call = Call(name, kind, time.monotonic() + self.deadline, id or "")
        if id and (given := plain_id(id)):
            call.id, call.is_given = given, True
        elif kind in ("edit", "ordered") and not call.id:
            call.id = self.clock.new_id()
        return call

    def send_edit(self, call: Call, path: str, yields_on: str | None = None) -> Awaitable[Json]:
        return self.send(call, f"{path}/{call.edit['op']}", {} if call.copies == 1 else {"copies": call.copies}, "id", yields_on)

    async def send(self, call: Call, path: str, body: Json | None, expected: str, yields_on: str | None = None) -> Json:
        """Raises the last attempt's `Failed`, which `call.error` turns into the caller's.

        `yields_on` is a refusal that the session can cure. It is raised at once, even in doubt.
        """
        attempts = Attempts(self, call)
        while True:
            identity, node = await attempts.identity(), attempts.node
            call.node = node
            if call.doubt and call.doubt != identity.cluster:
                raise replaced()
            copy = body if body is None or call.kind == "read" else {**body, **without(call.edit, NOT_IN_BODY), "id": call.id}
            if copy is not None and call.waits_until:
                copy = {**copy, "wait_s": call.wait_left()}
            try:
                answer = await node.ask(path, copy, expected, TimeLimit(attempts.timeout(), call.until), identity, attempts.stay())
            except Failed as failure:
                if call.kind == "edit" and failure.code in ("unknown", "disk_full"):
                    node.health.note_edit(has_failed=True)
                if failure.code == "invalid" and call.edit.get("await_after"):
                    # The cluster does not have format 6 yet.
                    call.edit = without(call.edit, ("await_after",))
                    continue
                if failure.is_curable(yields_on):
                    raise
                if failure.code in DOUBTFUL and call.kind != "read":
                    call.doubt = identity.cluster
                    call.edit = limited_to_seen(call.edit) if call.has_seen else call.edit
                await attempts.failed(failure)
            else:
                if call.kind == "edit":
                    node.health.note_edit(has_failed=False)
                self.discovery.has_answer = True
                return answer

    async def close(self) -> None:
        self.discovery.close()
        for node in self.nodes:
            node.close()


class Attempts:
    """The attempts of one call so far."""

    def __init__(self, cluster: Cluster, call: Call) -> None:
        self._nodes, self._clock, self._call = cluster.nodes, cluster.clock, call
        self._cluster, self._count = cluster, 0
        self._credential, self._renewed_at = "", -math.inf
        self._tried: set[Node] = set()
        self._has_stayed = self._misses_replica = False
        self._redrawn_at: Node | None = None
        self._telling: Failed | None = None
        self.node = call.node or self._best(self._nodes)

    async def identity(self) -> Identity:
        credentials = self._cluster.credentials
        if not credentials.current and credentials.can_renew():
            await credentials.renew("", self._call.until)
        cluster = await self._cluster.discovery.find(self._call.until, self._call.edit.get("cluster", ""))
        self._credential = credentials.current
        return Identity(cluster, self._credential)

    def may_leave(self) -> bool:
        """Whether the next attempt ends if its node falls silent. Not without end, in case it is we who are cut off."""
        if self._count < len(self._nodes) and not self.node.health.is_silent:
            for other in self._nodes:
                if other is not self.node and not other.health.is_shunned():
                    return True
        return False

    def stay(self) -> float:
        """For how many seconds the next attempt waits even at a silent node."""
        call = self._call
        if not self.may_leave():
            return math.inf
        is_blind = call.kind == "edit" and not (call.has_seen or call.may_be_repeat() or call.edit.get("only_seen"))
        return UNSEEN_STAY_SECONDS if is_blind and takes(call.edit) != "nothing" else 0.0

    def timeout(self) -> float:
        return max(0.001, min(ATTEMPT_SECONDS + self._call.wait_left(), self._call.until - time.monotonic()))

    async def failed(self, failure: Failed) -> None:
        """Returns when it is time to try `self.node`, or else raises the failure."""
        if failure.code in TELLING:
            self._telling = failure
        try:
            await self._go_on(failure)
        except Failed as last:
            if last is failure and self._telling and (last.code == "no_replica" or (last.code == "unknown" and not self._call.id)):
                raise self._telling from None
            raise

    async def _go_on(self, failure: Failed) -> None:
        call, code = self._call, failure.code
        self._count += 1
        self._misses_replica |= code == "no_replica"
        call.has_met_behind |= code == "behind"
        self._tried.add(self.node)
        has_stayed, self._has_stayed = self._has_stayed, False
        untried = [node for node in self._nodes if node not in self._tried and not node.health.is_silent]
        doubts_clock = self._doubts_clock(code)
        if time.monotonic() >= call.until:
            raise Failed("no_replica", TOO_LATE_TO_REFRESH) if code == "stale_token" and self._follow_advice(failure) else failure
        if self._follow_advice(failure):
            return
        if code == "unauthenticated" and self._cluster.credentials.can_renew() and time.monotonic() > self._renewed_at + RENEWAL_SECONDS:
            await self._cluster.credentials.renew(self._credential, call.until)
            self._renewed_at = time.monotonic() if call.waits_until else math.inf
        elif doubts_clock and not self._redrawn_at and self._renew_id():
            self._begin_again()
        elif doubts_clock and untried:
            self.node = self._best(untried)
        elif code in FINAL or code == "not_found":
            raise failure
        elif code == "unknown" and call.kind == "edit" and not has_stayed and not self.node.health.is_shunned():
            # A session that edits on both sides of a cut can read on neither, so an edit does not leave at once.
            await self._pause(failure)
            self._has_stayed = True
        elif (code in LOCAL or call.kind == "watch") and untried:
            self.node = self._best(untried)
        elif self._is_worth_waiting(code):
            await self._pause(failure)
            self._begin_again()
        else:
            raise failure

    def _follow_advice(self, refusal: Failed) -> bool:
        """Changes a new edit so that the node which has refused it will take it. Says whether it has."""
        call = self._call
        if refusal.code == "stale_token" and refusal.token and call.in_doubt and not (call.is_given or call.is_named) and is_empty(call.edit):
            # A removal that has seen nothing takes nothing, wherever its copies went. So a new edit may stand in for it.
            call.rename(self._clock.new_id())
            call.doubt = None
        if call.kind != "edit" or call.may_be_repeat():
            return False
        # The sender of a prepared edit goes on without a call that gets `stale_token`. A fresh token could then cover that edit.
        may_be_overtaken = call.is_named and not call.has_seen
        if refusal.code == "stale_token" and refusal.token and not call.edit.get("only_seen") and not may_be_overtaken:
            call.edit = {**call.edit, "token": refusal.token, "only_seen": True}
            return True
        if refusal.unix_millis and not call.is_named and self._redrawn_at is not self.node:
            self._redrawn_at = self.node
            call.rename(self._clock.new_id_from(refusal.unix_millis))
            return True
        return False

    def _is_worth_waiting(self, code: str) -> bool:
        call = self._call
        # Any one replica can take an edit, so it waits for one to come back.
        awaits_replica = call.kind == "edit" and code in ("no_replica", "disk_full") and self._misses_replica
        is_shed = code == "overloaded" and self._count < ATTEMPTS_WHEN_OVERLOADED
        return code == "unknown" or call.in_doubt or call.kind == "watch" or awaits_replica or is_shed

    def _doubts_clock(self, code: str) -> bool:
        """Whether the refusal may be one of the time in the id, and this node's clock the wrong one."""
        call, clock = self._call, self._clock
        if not plain_id(call.id):
            return False
        if code == "invalid":
            return not clock.all_agree() or (not call.is_given and clock.has_moved_since(call.id, call.made))
        return code == "id_expired" and not call.is_given

    def _renew_id(self) -> bool:
        """Gives the call a new id, if the old one has the wrong time and is sure to have had no effect."""
        call = self._call
        if call.may_be_repeat() or call.is_named or not self._clock.has_moved_since(call.id, call.made):
            return False
        call.rename(self._clock.new_id(call.made.age()))
        return True

    async def _pause(self, failure: Failed) -> None:
        pause = min(FIRST_PAUSE_SECONDS * 2 ** min(self._count, 16), LONGEST_PAUSE_SECONDS) * random.uniform(0.5, 1)
        call, left = self._call, self._call.until - time.monotonic()
        may_be_refused = call.kind in ("edit", "ordered") and not call.may_be_repeat()
        if pause + (min(LAST_ATTEMPT_SECONDS, self._cluster.deadline / 4) if may_be_refused else 0) >= left:
            raise failure
        await asyncio.sleep(pause)

    def _begin_again(self) -> None:
        self._tried.clear()
        self.node = self._best(self._nodes)

    def _best(self, nodes: Sequence[Node]) -> Node:
        for node in nodes:
            if not node.health.reluctance(self._call.name):
                return node
            if node.health.is_silent:
                node.probe()
        return min(nodes, key=lambda node: node.health.reluctance(self._call.name))
