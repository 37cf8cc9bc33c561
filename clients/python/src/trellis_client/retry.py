"""Which node to try next, when to stop, and what to tell the caller then.

All clients decide this alike. `clients/conformance/cases.md` in the repository is the table that they are held to.
"""

import random
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal

from .clock import Clock, Moment, plain_id
from .errors import Failed, Refused, TrellisError, Unknown
from .forks import PerProcess
from .node import Json, Node
from .repeats import DECREASE_LANDS_WITHIN_SECONDS, FirstCopies, FirstCopy, Handover

Kind = Literal["read", "watch", "edit", "ordered"]

# No other node and no later time would give the same request another answer.
FINAL = frozenset(
    "invalid unauthenticated forbidden id_reused id_expired token_too_old too_large session_lost".split()
)
# `not_found` means "not so far", so it is no more a refusal than `unknown` is.
DOUBTFUL = frozenset(["unknown", "not_found"])
# Another node may well serve what one has failed with these.
LOCAL = frozenset("unknown no_majority behind no_replica disk_full".split())
# A node answers within five seconds, if only with `unknown`.
ATTEMPT_SECONDS = 6.0
# More would turn an overload into a storm of retries.
ATTEMPTS_WHEN_OVERLOADED = 3
FIRST_PAUSE_SECONDS = 0.05
LONGEST_PAUSE_SECONDS = 1.0


@dataclass
class Call:
    """What the caller asked for, and what its attempts have come to."""

    name: str
    kind: Kind
    until: float
    id: str = ""
    is_given: bool = False
    """The caller gave the id, so an earlier call under it may have had an effect."""
    made: Moment = field(default_factory=Moment.now)
    first: FirstCopy | None = None
    """Of an edit."""
    handed_over: Handover | None = None
    """The terms that another process gave it. They must be handed on even if it never leaves this one."""
    found: str | None = None
    """Of a new `remove` or `set`: a token for all that the session and a replica had when it was made."""
    in_doubt: bool = False
    """Some attempt may have taken effect, so only an answer can settle the call."""
    only_seen: bool = False
    """Its copies now carry `first.seen` in place of the session's token."""
    own: str = ""
    """Of an edit: the session's token when it was made."""
    own_may_widen: bool = False
    """The edit takes something away, and `own` has grown since the session was opened, perhaps by later adds."""
    precedes_edit: bool = False
    """An edit cannot leave before this is answered, so it waits for a replica as an edit does."""

    def may_be_repeat(self) -> bool:
        return self.in_doubt or self.is_given

    def is_unlimited_decrease(self) -> bool:
        """Whether its latest copy takes from whatever its replica has when it arrives."""
        return self.first is not None and self.first.takes == "part" and not self.only_seen

    def error(self, last: Failed) -> TrellisError:
        # After `id_reused` the id is another request's, so this one can never have run under it.
        if self.in_doubt or (self.is_given and last.code != "id_reused"):
            handover = self.handed_over or (self.first and Handover.of(self.id, self.first))
            # With no handover beside it, the next process would take `own` for the token from before the first call.
            own = "" if self.own_may_widen and not handover else self.own
            token = f"{own},{handover or ''}".strip(",")
            return Unknown(self.id, last.code, last.message, token)
        return Refused("no_replica" if last.code in DOUBTFUL else last.code, last.message)


class Cluster:
    def __init__(self, nodes: Sequence[Node], clock: Clock, deadline: float) -> None:
        self.nodes, self.clock, self.deadline = nodes, clock, deadline
        self.first_copies = PerProcess(FirstCopies(clock), FirstCopies.after_fork)

    def begin(self, name: str, kind: Kind, id: str | None = None) -> Call:
        call = Call(name, kind, time.monotonic() + self.deadline, id or "")
        if given := plain_id(call.id):
            call.id, call.is_given = given, True
        return call

    def send(self, call: Call, path: str, body: Json | None, expected: str) -> Json:
        """Raises the last attempt's `Failed`, which `call.error` turns into the caller's."""
        if call.kind != "read" and not call.id:
            call.id = self.clock.new_id(call.made.age())
        attempts, may_land_until = Attempts(self, call), 0.0
        while True:
            this_copy = body if body is None or call.kind == "read" else _copy_of(call, body)
            sent = time.monotonic()
            try:
                answer = attempts.node.ask(path, this_copy, expected, attempts.timeout())
            except Failed as failure:
                if failure.code in DOUBTFUL and call.is_unlimited_decrease():
                    may_land_until = sent + DECREASE_LANDS_WITHIN_SECONDS
                attempts.failed(failure)
            else:
                if (wait := min(may_land_until, call.until) - time.monotonic()) > 0:
                    time.sleep(wait)
                return answer


def _copy_of(call: Call, body: Json) -> Json:
    body = {**body, "id": call.id}
    if first := call.first:
        if call.may_be_repeat() and first.is_too_old_to_repeat():
            raise Failed("id_expired", "this edit is too old to be sent again, since it might count twice")
        body.update(writer=first.writer, number=first.number)
        call.only_seen |= first.needs_only_seen(call.may_be_repeat())
        if call.only_seen:
            body.update(only_seen=True, token=first.seen or "")
        elif call.found:
            body.update(only_seen=True, token=call.found)
    return body


class Attempts:
    """The attempts of one call so far."""

    def __init__(self, cluster: Cluster, call: Call) -> None:
        self._nodes, self._clock, self._call = cluster.nodes, cluster.clock, call
        self._count = 0
        self._tried: set[Node] = set()
        self._has_stayed = self._misses_replica = False
        self.node = self._best(self._nodes)

    def timeout(self) -> float:
        return max(0.001, min(ATTEMPT_SECONDS, self._call.until - time.monotonic()))

    def failed(self, failure: Failed) -> None:
        """Returns when it is time to try `self.node`, or else raises the failure."""
        call, code = self._call, failure.code
        self._count += 1
        call.in_doubt |= code in DOUBTFUL and call.kind in ("edit", "ordered")
        self._misses_replica |= code == "no_replica"
        self._tried.add(self.node)
        has_stayed, self._has_stayed = self._has_stayed, False
        untried = [node for node in self._nodes if node not in self._tried]
        doubts_clock = self._doubts_clock(code)
        if time.monotonic() >= call.until:
            raise failure
        if doubts_clock and self._renew_id():
            self._begin_again()
        elif doubts_clock and untried:
            self.node = self._best(untried)
        elif code in FINAL or code == "not_found":
            raise failure
        elif code == "unknown" and call.kind == "edit" and not has_stayed and not self.node.is_shunned():
            # A session that edits on both sides of a cut can read on neither, so an edit does not leave at once.
            self._pause(failure)
            self._has_stayed = True
        elif (code in LOCAL or call.kind == "watch") and untried:
            self.node = self._best(untried)
        elif self._is_worth_waiting(code):
            self._pause(failure)
            self._begin_again()
        else:
            raise failure

    def _is_worth_waiting(self, code: str) -> bool:
        call = self._call
        # Any one replica can take an edit, so it waits for one to come back.
        is_for_edit = call.kind == "edit" or call.precedes_edit
        awaits_replica = is_for_edit and code in ("no_replica", "disk_full") and self._misses_replica
        is_shed = code == "overloaded" and self._count < ATTEMPTS_WHEN_OVERLOADED
        return code == "unknown" or call.in_doubt or call.kind == "watch" or awaits_replica or is_shed

    def _doubts_clock(self, code: str) -> bool:
        """Whether the refusal may be one of the time in the id, and this node's clock the wrong one."""
        if not plain_id(self._call.id):
            return False
        return (code == "invalid" and not self._clock.all_agree()) or (code == "id_expired" and not self._call.is_given)

    def _renew_id(self) -> bool:
        """Gives the call a new id, if the old one has the wrong time and is sure to have had no effect."""
        call = self._call
        if call.may_be_repeat() or not self._clock.has_moved_since(call.id, call.made):
            return False
        call.id = self._clock.new_id(call.made.age())
        return True

    def _pause(self, failure: Failed) -> None:
        pause = min(FIRST_PAUSE_SECONDS * 2 ** min(self._count, 16), LONGEST_PAUSE_SECONDS) * random.uniform(0.5, 1)
        if time.monotonic() + pause >= self._call.until:
            raise failure
        time.sleep(pause)

    def _begin_again(self) -> None:
        self._tried.clear()
        self.node = self._best(self._nodes)

    def _best(self, nodes: Sequence[Node]) -> Node:
        return min(nodes, key=lambda node: node.reluctance(self._call.name))
