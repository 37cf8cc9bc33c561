"""A session's edits, each from the call to its answer."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from .awaited import QUEUED, lacks_ids
from .backlog import Pending, wait_for
from .carried import pack, unpack
from .delivery import STARTS_AFRESH, Delivery, is_never_taken
from .effects import undoes_a_decrease
from .errors import Failed
from .forks import PerProcess
from .parts import (
    edit_of,
    joined,
    maybe_of,
    needs_of,
    sight_of,
    without_maybe,
)
from .past import NOTHING_SENT, Past
from .replays import Limit
from .retry import Call, Cluster
from .sealed import (
    MAX_AFTER,
    Edit,
    is_same_change,
    items_of,
    limited_to_seen,
    takes,
    to_text,
)
from .unanswered import Entry
from .validity import is_valid

# A request has room for the tokens of so many of its session's own edits.
MAX_OWN_SEEN = 256
# An edit waits so long for a rescue, and no more than a quarter of its time.
MAX_WAIT_FOR_RESCUE_SECONDS = 2.0
# A sealed edit may get past these as it is, with another credential or once the list has room.
TAKEN_LATER = frozenset(["forbidden", "too_large"])
OVERTAKEN = "a later edit of the session has named this one, so it keeps its first token; read the list, and decide again under a new id"


class Editor:
    def __init__(
        self,
        cluster: Cluster,
        path: str,
        past: PerProcess[Past],
        token_to_send: Callable[[Call], Awaitable[tuple[str, int]]],
        join: Callable[[str, float], Awaitable[str]],
    ) -> None:
        self._cluster, self._path, self._past, self._token_to_send, self._join = cluster, path, past, token_to_send, join

    def prepare(self, edit: Edit, is_given: bool) -> str:
        """Seals an edit with what the session has seen so far, and with its calls that are still under way."""
        past = self._past.get()
        past.backlog.check(edit)
        place = past.log.unanswered.next_place()
        calls = [call for call in past.under_way.values() if past.knows_of(call) and _must_follow(edit, call.edit) and is_valid(call.edit)]
        if is_given and (first := self._first_copy(edit)) and is_same_change(first, edit):
            sealed, knew, calls = {**edit, **first}, 0, [call for call in calls if call.id in first.get("after", [])]
            past.log.note_if_foreign(first)
            self._take_over_earlier(past, first)
        else:
            self._see_repeats(past, edit, is_given)
            limited = self._token_within(self._limit_of_replay(past, edit, is_given), edit, past.token())
            token, knew = (limited, 0) if limited else (past.token(), past.log.answers())
            sealed = limited_to_seen(self._bound(edit, token, place, [call.id for call in calls]))
        sealed, calls = self._to_store(sealed), _with_earlier(past, calls)
        text = pack(sealed, self._unstored(past, sealed, calls))
        # Nothing may fail once the edit is the session's.
        if is_valid(sealed):
            self._adopt(sealed, knew, place)
            # The sender of a later text must have one that can get `stale_token`, or it would wait for that for ever.
            if _may_get_stale(sealed) and past.log.unanswered.get(sealed["id"]):
                past.log.unanswered.unstored.add(sealed["id"])
            for call in calls:
                call.is_named = True
        elif is_valid(edit):
            raise Failed("too_large", "the session holds too many tokens for one request; read the list first")
        return text

    def resume(self, handed_over: Edit) -> None:
        """For a sealed edit in the token that the session is opened with."""
        past, edit = self._past.get(), self._unpack(handed_over)
        past.log.note_if_foreign(edit, past.token())
        self._adopt(edit, 0, past.log.unanswered.next_place())

    def _adopt(self, edit: Edit, knew: int, place: int) -> None:
        """Makes a sealed edit one of the session's own, which later edits of its item come after."""
        self._cluster.first_copies.remember(edit)
        self._past.get().log.note_unanswered(Entry(edit, place, knew))

    async def perform(self, call: Call, is_sealed: bool) -> None:
        past = self._past.get()
        call.edit, call.is_sealed = self._unpack(call.edit) if is_sealed else call.edit, is_sealed
        call.place = past.log.unanswered.next_place()
        runs = [] if call.is_queued else past.order.join(call.edit)
        past.under_way[call.place] = call
        if not is_sealed and takes(call.edit) != "nothing" and (call.is_given or call.edit.get("only_seen")):
            self._see_repeats(past, call.edit, call.is_given)
            call.start = past.start()
        try:
            with past.backlog.ahead_of(None if is_sealed else call.edit) as queued:
                earlier = self._note_start(past, call) if queued else []
                # The earlier calls have earlier deadlines, so the wait needs none.
                for run in runs:
                    if run.start:
                        await run.start.wait()
                if queued:
                    await self._wait_for_outbox(past, call, queued, earlier)
            await past.let_trials_end(min(MAX_WAIT_FOR_RESCUE_SECONDS, (call.until - time.monotonic()) / 4))
            past.edits_out += 1
            try:
                await self._send(past, call, is_sealed or self._recall(call))
            finally:
                past.edits_out -= 1
        except (Failed, asyncio.CancelledError) as failure:
            is_void = isinstance(failure, Failed) and failure.code in ("id_reused", "session_lost")
            is_open = call.is_given and not (call.has_left or call.is_queued or is_void)
            if (call.is_named or (is_open and is_valid(call.edit))) and not past.log.get(call.id):
                self._keep_for_later(past, call)
            raise
        finally:
            del past.under_way[call.place]
            past.order.leave(runs)
            if not is_sealed and past.log.unanswered.get(call.id):
                past.log.unanswered.unstored.add(call.id)
        if past.is_crowded():
            # `prepare` cannot have them joined.
            with suppress(Failed):
                await self._token_to_send(call)

    def _note_start(self, past: Past, call: Call) -> list[Call]:
        """Keeps the token of a call that must wait. Gives the session's earlier edits which that does not cover."""
        self._see_repeats(past, call.edit, call.is_given)
        call.own = past.token()
        under_way = [it for it in past.under_way.values() if not it.is_sealed and _must_follow(call.edit, it.edit)]
        return [call.aside(it.edit) for it in past.log.unanswered.before(call.edit, call.place)] + under_way

    async def _wait_for_outbox(self, past: Past, call: Call, queued: list[Pending], earlier: list[Call]) -> None:
        try:
            await wait_for(queued, call.edit, call.until)
        except Failed:
            # It ends in Unknown, and its repeat must not take what the session sees later.
            if call.is_given and not self._first_copy(call.edit):
                token = self._token_within(self._limit_of_replay(past, call.edit, True), call.edit, call.own) or call.own
                bound = self._bound(call.edit, token, call.place, [it.id for it in earlier if past.log.answer_to(it.id)])
                self._cluster.first_copies.remember(self._cluster.awaited.remember(bound, queued))
            if call.is_given and (first := self._first_copy(call.edit)) and is_same_change(first, call.edit):
                call.handover = to_text(self._to_store(first))
                if not past.log.get(call.id):
                    past.log.note_if_foreign(first, call.own)
                    self._adopt(first, 0, call.place)
            raise

    async def _send(self, past: Past, call: Call, is_sealed: bool) -> None:
        try:
            if not is_sealed:
                await self._make_room(past, call)
                self._see_repeats(past, call.edit, call.is_given)
            older = "" if is_sealed else await self._join_older(self._limit(past, call), call)
            knew = 0 if is_sealed else past.log.answers()
            call.has_seen = not is_sealed and (call.start or past).has_seen
            call.own, mark = await self._token_to_send(call)
        except Failed:
            call.own, call.handover = past.token(), to_text(self._to_store(call.edit)) if is_sealed else ""
            raise
        limit = None if is_sealed else self._limit(past, call)
        if limited := self._token_within(limit, call.edit, call.own, older):
            call.own = without_maybe(limited)
        if call.is_queued or (limit and not limit.since):
            knew, call.has_seen = 0, False
        sees_less = call.is_queued or bool(limit)
        is_foreign = is_sealed and not call.is_queued and past.log.note_if_foreign(call.edit, call.own)
        if not is_sealed:
            call.edit = self._bound(call.edit, limited or call.own, call.place)
        first_token, call.has_left = call.edit["token"], True
        # An answer stands only for the tokens that its request carried.
        sent = mark if not is_sealed or first_token == call.own else NOTHING_SENT
        try:
            answer = await Delivery(self._cluster, self._path, past, call).run()
            token, call.copies_made = answer["token"], answer.get("copies")
            if call.edit["token"] != first_token:
                past.replays.note_answer(token, shows_list=False)
                past.showings += 1
            if (edit := limited_to_seen(call.edit)).get("only_seen"):
                self._cluster.first_copies.remember(edit)
            self._cluster.first_copies.note_answer(edit)
            entry = Entry(edit, call.place, knew)
            await past.edit_answered(NOTHING_SENT if sees_less else sent, needs_of(token) if call.is_queued else token, entry, is_foreign)
        except Failed as failure:
            if failure.code == "stale_token" and past.log.overtaken(call.id):
                failure.code, failure.message = "token_too_old", OVERTAKEN
            self._note_failure(call, knew, failure, is_sealed)
            if failure.code == "session_lost":
                past.lose(sent)
            if failure.code == "stale_token":
                past.replays.note_refusal(call.id)
            raise
        except asyncio.CancelledError:
            # A copy may be on its way, so the item's later edits must come after it.
            call.doubt = call.doubt or self._cluster.discovery.current().id
            self._note_failure(call, knew, Failed("unknown", "cancelled"), is_sealed)
            raise

    def _see_repeats(self, past: Past, edit: Edit, is_given: bool) -> None:
        if takes(edit) != "nothing":
            past.see_repeats(past.replays.repeats_before(edit["id"] if is_given else "", self._cluster.clock))

    def _limit_of_replay(self, past: Past, edit: Edit, is_given: bool) -> Limit | None:
        return past.replays.limit(edit["id"], self._cluster.clock) if is_given and takes(edit) != "nothing" else None

    def _limit(self, past: Past, call: Call) -> Limit | None:
        """What a call may take, if its session has seen more by now."""
        limit, start = self._limit_of_replay(past, call.edit, call.is_given), call.start
        if limit or not start or start.showings == past.showings:
            return limit
        return Limit(sight_of(start.token), past.log.forgotten_until > start.answers, start.answers)

    def _token_within(self, limit: Limit | None, edit: Edit, latest: str, older: str = "") -> str:
        """It needs all that the session does, and has seen just the limit and the session's own edits."""
        if not limit:
            return ""
        own = [edit_of(answer) for answer in self._past.get().log.answers_about(edit, limit.since)]
        sure = joined([limit.sight, needs_of(latest), older, *own[-MAX_OWN_SEEN:]])
        return joined([sure, maybe_of(latest) if limit.is_unclear or (len(own) > MAX_OWN_SEEN and not (older and limit.since)) else ""])

    async def _join_older(self, limit: Limit | None, call: Call) -> str:
        """Tokens for the session's own edits that such a token has no room for."""
        if not limit:
            return ""
        older = [edit_of(answer) for answer in self._past.get().log.answers_about(call.edit, limit.since)[:-MAX_OWN_SEEN]]
        return joined([await self._join(joined(older[at : at + MAX_OWN_SEEN]), call.until) for at in range(0, len(older), MAX_OWN_SEEN)])

    async def _make_room(self, past: Past, call: Call) -> None:
        """Settles the oldest unanswered edits of a new edit's items, until it can name the rest."""
        for entry in past.log.unanswered.before(call.edit, call.place)[:-MAX_AFTER]:
            try:
                await self._send(past, call.aside(entry.edit, entry.doubt), is_sealed=True)
            except Failed as failure:
                if failure.code != "id_expired" and not is_never_taken(failure):
                    raise
            past.log.unanswered.pop(entry.edit["id"])

    def _keep_for_later(self, past: Past, call: Call) -> None:
        """For a call that has failed without a trace, though its caller may repeat it or a prepared edit waits for it."""
        earlier = [it for it in _with_earlier(past, [call]) if it is not call and "token" not in call.edit]
        try:
            edit = self._sealed_now(past, call, earlier)
        except Failed:
            edit = {}
        if not (edit and is_valid(edit)):
            # No request has room for what it follows. So its repeat is refused until the caller has read the list.
            edit = self._to_store({**call.edit, "token": "", "after": [QUEUED]})
        for it in earlier:
            it.is_named = True
        if call.is_given and "token" in call.edit and not call.is_queued:
            past.log.note_if_foreign(edit, call.own)
        self._adopt(edit, 0, call.place)
        call.own, call.handover = call.own or past.token(), to_text(edit)

    def _sealed_now(self, past: Past, call: Call, named: list[Call]) -> Edit:
        """The copy that a call has sent, or else the one that it would send now."""
        edit, has_seen = call.edit, call.has_seen
        if "token" not in edit and call.is_given and (first := self._first_copy(edit)):
            edit = first
        elif "token" not in edit:
            self._see_repeats(past, edit, call.is_given)
            limit = self._limit(past, call)
            earlier = [it.id for it in named if it.place < call.place and _must_follow(edit, it.edit)]
            edit = self._bound(edit, self._token_within(limit, edit, past.token()) or past.token(), call.place, earlier)
            has_seen = (call.start or past).has_seen and not (limit and not limit.since)
        return self._to_store(limited_to_seen(edit) if has_seen else edit)

    def _unstored(self, past: Past, edit: Edit, calls: list[Call]) -> list[Edit]:
        """The plain calls that a prepared edit waits for."""
        unanswered = past.log.unanswered
        plain = [self._sealed_now(past, call, calls) for call in calls if not call.is_sealed]
        needed = past.log.needed_by({**edit, "after": [id for it in [*plain, edit] for id in it.get("after", [])]})
        return [self._to_store(it.edit) for it in needed if it.edit["id"] in unanswered.unstored] + plain

    def _unpack(self, prepared: Edit) -> Edit:
        log, (edit, earlier) = self._past.get().log, unpack(prepared)
        # A call that is under way enters the log when it ends, at its own place.
        under_way = {call.id for call in self._past.get().under_way.values()} if earlier else set()
        for it in earlier:
            if not log.get(it["id"]) and it["id"] not in under_way:
                if not log.get(edit["id"]):
                    log.note_if_foreign(it)
                log.note_unanswered(Entry(it, log.unanswered.next_place(), is_refused=True))
        return edit

    def _take_over_earlier(self, past: Past, first: Edit) -> None:
        """A first copy may be another session's, and name calls that only the client still has."""
        log, named = past.log, list(first.get("after", []))
        while named:
            if not log.get(id := named.pop()) and (earlier := self._cluster.first_copies.get({**first, "id": id})):
                log.note_if_foreign(earlier)
                log.note_unanswered(Entry(earlier, log.unanswered.next_place(), is_refused=True))
                if not self._cluster.first_copies.is_answered(earlier):
                    log.unanswered.unstored.add(id)
                named += earlier.get("after", [])

    def _first_copy(self, repeat: Edit) -> Edit | None:
        return self._cluster.first_copies.get(repeat) or self._past.get().log.overtaken(repeat["id"])

    def _recall(self, call: Call) -> bool:
        """Gives a repeat the terms of its first copy, if those are known."""
        if not (call.is_given and (first := self._first_copy(call.edit))):
            return False
        if not is_same_change(first, call.edit):
            raise Failed("id_reused", "this id belongs to another edit; use a new one")
        past = self._past.get()
        if lacks_ids(self._cluster.awaited.with_ids(first)) and past.replays.is_decided_anew(call.id) and not past.log.overtaken(call.id):
            self._cluster.first_copies.forget(first)
            return False
        call.edit = limited_to_seen(first) if call.edit.get("only_seen") else first
        return True

    def _bound(self, edit: Edit, token: str, place: int, under_way: Sequence[str] = ()) -> Edit:
        unanswered = self._past.get().log.unanswered
        earlier = [entry.edit for entry in unanswered.before(edit, place)]
        after = list(dict.fromkeys([*(it["id"] for it in earlier), *under_way]))
        # It must not take another's decrease and leave the adds beneath that.
        token = joined([token, *(maybe_of(it["token"]) for it in earlier if it["id"] in unanswered.foreign and undoes_a_decrease(edit, it))])
        if len(after) > MAX_AFTER:
            raise Failed("too_large", f"over {MAX_AFTER} of the session's edits of this item have no answer; send those first")
        return {**edit, "token": token, **({"after": after} if after else {})}

    def _to_store(self, edit: Edit) -> Edit:
        return {**self._cluster.awaited.with_ids(edit), "cluster": edit.get("cluster") or self._cluster.discovery.current().id}

    def _note_failure(self, call: Call, knew: int, failure: Failed, is_sealed: bool) -> None:
        code = failure.code
        is_turned_down = is_never_taken(failure) or (code in TAKEN_LATER and not is_sealed)
        is_void = code in STARTS_AFRESH or (is_turned_down and not call.in_doubt)
        is_open = not is_void and (call.in_doubt or call.is_given)
        # A copy that lacks ids must be refused until its caller has read the list.
        if is_open or (code == "stale_token" and lacks_ids(call.edit)):
            self._cluster.first_copies.remember(call.edit)
        elif code in STARTS_AFRESH or code == "invalid":
            self._cluster.first_copies.forget(call.edit)
        # Another replica may take the copy that a prepared edit carries.
        is_carried = call.is_named and code == "stale_token"
        log, is_refused = self._past.get().log, not (is_open or call.in_doubt or is_carried)
        if is_sealed or not is_refused or log.get(call.id):
            # If its caller has seen no list, `only_seen` would have it answered and take nothing.
            edit = limited_to_seen(call.edit) if call.has_seen else call.edit
            log.note_unanswered(Entry(edit, call.place, knew, call.doubt, is_refused))
        if not self._past.get().knows_of(call):
            log.unanswered.retire(call.id)
        if first := self._cluster.first_copies.get(call.edit):
            call.handover = to_text(self._to_store(first))


def _may_get_stale(edit: Edit) -> bool:
    return edit != limited_to_seen({**edit, "token": without_maybe(edit["token"])})


def _must_follow(edit: Edit, earlier: Edit) -> bool:
    are_increases = takes(edit) == takes(earlier) == "nothing"
    return bool(items_of(edit) & items_of(earlier)) and not are_increases and edit["id"] != earlier["id"]


def _with_earlier(past: Past, named: list[Call]) -> list[Call]:
    """These calls, and those under way that they must follow in turn. The oldest is first."""
    found = {call.place: call for call in named}
    for call in reversed(past.under_way.values()) if named else ():
        is_needed = call.place not in found and any(it.place > call.place and _must_follow(it.edit, call.edit) for it in found.values())
        if is_needed and past.knows_of(call) and is_valid(call.edit):
            found[call.place] = call
    return [found[place] for place in sorted(found)]
