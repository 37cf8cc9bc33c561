"""A session's edits, each from the call to its answer."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence

from .backlog import wait_for
from .clock import plain_id
from .errors import Failed, Oversize
from .forks import PerProcess
from .parts import edit_of, joined, needs_nothing, needs_of, sight_of
from .past import MAX_TOKENS_SENT, NOTHING_SENT, Past
from .resending import (
    MAX_TOGETHER,
    ByItem,
    copy_of,
    is_replaced,
    take_independent,
    token_of_copy,
)
from .retry import Call, Cluster
from .sealed import (
    MAX_AFTER,
    Edit,
    is_same_change,
    items_of,
    limited_to_seen,
    split_earlier,
    takes,
    to_text,
    without,
)
from .unanswered import Entry
from .validity import is_valid
from .wire import Json

# An edit follows its earlier ones to at most this many nodes. Then it looks for a node that has them.
MAX_ROUNDS = 3
SPREAD_SECONDS = 60
# After these an edit would fail in the same way for ever, so the next call under its id starts afresh.
STARTS_AFRESH = frozenset(["stale_token", "session_lost"])
# No copy of an edit that is refused so can count, and yet a node would wait for it. It does not wait for an expired id.
NEVER_TAKEN = STARTS_AFRESH | {"invalid", "id_reused", "token_too_old"}
# A sealed edit may get past these as it is, with another credential or once the list has room.
TAKEN_LATER = frozenset(["forbidden", "too_large"])


class Editor:
    def __init__(
        self, cluster: Cluster, path: str, past: PerProcess[Past], token_to_send: Callable[[Call], Awaitable[tuple[str, int]]]
    ) -> None:
        self._cluster, self._path, self._past, self._token_to_send = cluster, path, past, token_to_send

    def prepare(self, edit: Edit) -> str:
        """Seals an edit with what the session has seen so far, and with its calls that are still under way."""
        past = self._past.get()
        past.backlog.check(edit)
        self._see_repeat(past, edit)
        place = past.log.unanswered.next_place()
        calls = [call for call in past.under_way.values() if past.knows_of(call) and _must_follow(edit, call.edit)]
        edit = self._with_cluster(limited_to_seen(self._bound(edit, past.token(), place, [call.id for call in calls])))
        text, calls = to_text(edit), _with_earlier(past, calls)
        if is_valid(edit):
            self.adopt(edit, past.log.answers(), place)
            for call in calls:
                call.is_named = True
        return to_text({**edit, "earlier": earlier}) if (earlier := self._unstored(past, edit, calls)) else text

    def adopt(self, edit: Edit, knew: int = 0, place: int = 0) -> None:
        """Makes a sealed edit one of the session's own, which later edits of its item come after."""
        log, edit = self._past.get().log, self._unpack(edit)
        self._cluster.first_copies.remember(edit)
        log.note_unanswered(Entry(edit, place or log.unanswered.next_place(), knew))

    async def perform(self, call: Call, is_sealed: bool) -> None:
        past = self._past.get()
        call.edit, call.is_sealed = self._unpack(call.edit) if is_sealed else call.edit, is_sealed
        call.place = past.log.unanswered.next_place()
        runs = [] if call.is_queued else past.order.join(call.edit)
        past.under_way[call.place] = call
        try:
            with past.backlog.ahead_of(None if is_sealed else call.edit) as queued:
                # The earlier calls have earlier deadlines, so the wait needs none.
                for run in runs:
                    if run.start:
                        await run.start.wait()
                if queued:
                    call.own = past.token()
                    await wait_for(queued, call.until)
            await self._send(past, call, is_sealed or self._recall(call))
        finally:
            del past.under_way[call.place]
            past.order.leave(runs)
            if call.is_named and not past.log.get(call.id):
                self._keep_for_later(past, call)
            if not is_sealed and past.log.unanswered.get(call.id):
                past.log.unanswered.unstored.add(call.id)

    async def resend(self, stranded: Call) -> bool:
        """Sends the session's edits to the node that has said `session_unreachable`. Says whether it has a new token."""
        has_resent, past = False, self._past.get()
        for _ in range(MAX_ROUNDS):
            latest, sent = await self._token_to_send(stranded)
            if not (tokens := await self._resend_under(stranded, latest)):
                break
            # A token that has come meanwhile, as from a watch, still needs the old copies.
            has_resent, is_done = True, past.is_covered(sent)
            past.resent(sent, tokens)
            if is_done:
                break
        return has_resent

    async def _resend_under(self, stranded: Call, latest: str) -> str:
        """Gives the tokens that stand for `latest`, if there are any."""
        answered, tokens = self._past.get().log.to_resend()
        copies = self._past.get().log.copies_under(latest)
        removals = ByItem(entry for entry in answered if takes(entry.edit) == "all")
        resent = ByItem(entry for entry in answered if entry.edit["id"] in copies)
        left = [entry for entry in answered if entry.edit["id"] not in copies and not is_replaced(entry, removals)]
        if not self._past.get().log.was_resent:
            # A long past has most likely spread. If not, its first answers keep the session stranded, and the next rescue sends it.
            spread = {it.number: it.token for it in answered[:-MAX_TOGETHER] if self._cluster.clock.age_of(it.edit["id"]) > SPREAD_SECONDS}
            left, tokens = [it for it in left if it.number not in spread], [*tokens, *spread.values()]
        while together := take_independent(left):
            sending = (self._deliver(stranded.aside(copy_of(old, resent, latest))) for old in together)
            for old, end in zip(together, await asyncio.gather(*sending, return_exceptions=True), strict=True):
                if not isinstance(end, BaseException):
                    copies[old.edit["id"]] = token_of_copy(old, end["token"])
                    resent.add(old)
                elif not isinstance(end, Failed):
                    raise end
                elif end.code == "id_expired" or end.unix_millis:
                    # So old an edit has most likely spread. If not, its first answer keeps the session waiting for it.
                    copies[old.edit["id"]] = old.token
                else:
                    return ""
        # Only the token of a new copy covers what the session has read.
        has_new_copy = any(copies.get(old.edit["id"], old.token) != old.token for old in answered)
        new = joined([*tokens, *copies.values(), *filter(needs_nothing, sight_of(latest).split(","))]) if has_new_copy else ""
        copies.clear()
        self._past.get().log.was_resent = True
        return new

    async def _send(self, past: Past, call: Call, is_sealed: bool) -> None:
        try:
            if not is_sealed:
                await self._make_room(past, call)
                if call.edit.get("only_seen"):
                    self._see_repeat(past, call.edit)
            knew = 0 if is_sealed else past.log.answers()
            call.has_seen = past.has_seen and not is_sealed
            call.own, mark = await self._token_to_send(call)
        except Failed:
            call.own, call.handover = past.token(), to_text(self._with_cluster(call.edit)) if is_sealed else ""
            raise
        sees_less = call.is_queued or (not is_sealed and self._limit_to_stored(past, call))
        knew = 0 if sees_less else knew
        is_foreign = is_sealed and not call.is_queued and call.edit["token"] != call.own and past.log.note_if_foreign(call.edit)
        if not is_sealed:
            call.edit = self._bound(call.edit, call.own, call.place)
        # An answer stands only for the tokens that its request carried.
        sent = mark if call.edit["token"] == call.own else NOTHING_SENT
        try:
            token = (await self._deliver(call))["token"]
            if (edit := limited_to_seen(call.edit)).get("only_seen"):
                self._cluster.first_copies.remember(edit)
            await past.edit_answered(NOTHING_SENT if sees_less else sent, needs_of(token) if call.is_queued else token, edit, knew, is_foreign)
        except Failed as failure:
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

    def _see_repeat(self, past: Past, edit: Edit) -> None:
        if takes(edit) != "nothing" and plain_id(edit["id"]):
            past.see(past.replays.shown_by_repeat(edit["id"], self._cluster.clock))

    def _limit_to_stored(self, past: Past, call: Call) -> bool:
        """If the edit may be a replay, a node takes it only where the stored token gives the same result. Says whether it may be."""
        if not (call.is_given and takes(call.edit) != "nothing" and (stored := past.replays.stored_sight(call.id, self._cluster.clock))):
            return False
        own = [edit_of(answer) for answer in past.log.answers_about(call.edit)]
        call.own = joined([stored, needs_of(call.own), *own[-MAX_TOKENS_SENT:]])
        call.edit, call.has_seen = without(call.edit, ("only_seen",)), False
        return True

    async def _make_room(self, past: Past, call: Call) -> None:
        """Settles the oldest unanswered edits of a new edit's items, until it can name the rest."""
        for entry in past.log.unanswered.before(call.edit, call.place)[:-MAX_AFTER]:
            try:
                await self._send(past, call.aside(entry.edit, entry.doubt), is_sealed=True)
            except Failed as failure:
                if failure.code != "id_expired" and not _is_never_taken(failure):
                    raise
                past.log.unanswered.pop(entry.edit["id"])

    def _keep_for_later(self, past: Past, call: Call) -> None:
        """For a call that has failed without a trace, though a prepared edit waits for it."""
        self.adopt(edit := self._sealed_now(past, call), place=call.place)
        call.handover = to_text(edit)

    def _sealed_now(self, past: Past, call: Call) -> Edit:
        edit = call.edit
        if "token" not in edit:
            earlier = [it.id for it in past.under_way.values() if it.place < call.place and it.is_named and _must_follow(edit, it.edit)]
            edit = self._bound(edit, past.token(), call.place, earlier)
        return self._with_cluster(limited_to_seen(edit) if past.has_seen else edit)

    def _unstored(self, past: Past, edit: Edit, calls: list[Call]) -> list[str]:
        """The texts of the plain calls that a prepared edit waits for. After a crash, nobody else could send those."""
        unanswered = past.log.unanswered
        plain = [self._sealed_now(past, call) for call in calls if not call.is_sealed]
        needed = past.log.needed_by({**edit, "after": [id for it in [*plain, edit] for id in it.get("after", [])]})
        failed = [self._with_cluster(it.edit) for it in needed if it.edit["id"] in unanswered.unstored]
        return [to_text(it) for it in failed + plain]

    def _unpack(self, prepared: Edit) -> Edit:
        log, (edit, earlier) = self._past.get().log, split_earlier(prepared)
        for it in earlier:
            if not log.get(it["id"]):
                log.note_unanswered(Entry(it, log.unanswered.next_place(), is_refused=True))
        return edit

    def _recall(self, call: Call) -> bool:
        """Gives a repeat the terms of its first copy, if those are known."""
        if not (call.is_given and (first := self._cluster.first_copies.get(call.edit))):
            return False
        if not is_same_change(first, call.edit):
            raise Failed("id_reused", "this id belongs to another edit; use a new one")
        call.edit = limited_to_seen(first) if call.edit.get("only_seen") else first
        return True

    def _bound(self, edit: Edit, token: str, place: int, under_way: Sequence[str] = ()) -> Edit:
        unanswered = [entry.edit["id"] for entry in self._past.get().log.unanswered.before(edit, place)]
        after = list(dict.fromkeys([*unanswered, *under_way]))
        if len(after) > MAX_AFTER:
            raise Failed("too_large", f"over {MAX_AFTER} of the session's edits of this item have no answer; send those first")
        return {**edit, "token": token, **({"after": after} if after else {})}

    def _with_cluster(self, edit: Edit) -> Edit:
        return {**edit, "cluster": edit.get("cluster") or self._cluster.discovery.current().id}

    def _note_failure(self, call: Call, knew: int, failure: Failed, is_sealed: bool) -> None:
        code = failure.code
        is_turned_down = _is_never_taken(failure) or (code in TAKEN_LATER and not is_sealed)
        is_void = code in STARTS_AFRESH or (is_turned_down and not call.in_doubt)
        is_open = not is_void and (call.in_doubt or call.is_given)
        if is_open:
            self._cluster.first_copies.remember(call.edit)
        elif code in STARTS_AFRESH or code == "invalid":
            self._cluster.first_copies.forget(call.edit)
        log, is_refused = self._past.get().log, not (is_open or call.in_doubt)
        if is_sealed or not is_refused or log.get(call.id):
            # If its caller has seen no list, `only_seen` would have it answered and take nothing.
            edit = limited_to_seen(call.edit) if call.has_seen else call.edit
            log.note_unanswered(Entry(edit, call.place, knew, call.doubt, is_refused))
        if not self._past.get().knows_of(call):
            log.unanswered.retire(call.id)
        if first := self._cluster.first_copies.get(call.edit):
            call.handover = to_text(self._with_cluster(first))

    async def _deliver(self, call: Call) -> Json:
        """Sends an edit and, if its node lacks those that it names, those first."""
        log = self._past.get().log
        for _ in range(MAX_ROUNDS):
            if not any(map(log.get, call.edit.get("after", []))):
                break
            try:
                return await self._cluster.send_edit(call, self._path, yields_on="behind")
            except Failed as failure:
                if not failure.is_curable("behind"):
                    raise
            await self._deliver_earlier(call, log.needed_by(call.edit))
        return await self._cluster.send_edit(call, self._path)

    async def _deliver_earlier(self, call: Call, earlier: list[Entry]) -> None:
        """An id leaves an `after` only if its edit can never count. Any other change would alter what the later edit takes."""
        void: set[str] = set()
        for entry in earlier:
            if time.monotonic() >= call.until:
                break
            aside = call.aside(_not_after(entry.edit, void), entry.doubt)
            is_foreign = aside.id in self._past.get().log.unanswered.foreign
            try:
                token = (await self._cluster.send_edit(aside, self._path, yields_on="behind"))["token"]
                call.node, past = aside.node, self._past.get()
                # In a rescue, its token would need what is out of reach.
                if not ("answered" in call.edit or entry.is_refused or past.log.answer_to(aside.id)):
                    token = needs_of(token) if aside.id in past.known_queued else token
                    await past.edit_answered(NOTHING_SENT, token, aside.edit, entry.knew, is_foreign, is_aside=True)
            except Failed as failure:
                # A node of format 4 waits for a carried call that has expired.
                if _is_never_taken(failure) or (failure.code == "id_expired" and entry.is_refused and not entry.edit.get("writer")):
                    void.add(aside.id)
        call.edit = _not_after(call.edit, void)


def _must_follow(edit: Edit, earlier: Edit) -> bool:
    are_increases = takes(edit) == takes(earlier) == "nothing"
    return bool(items_of(edit) & items_of(earlier)) and not are_increases and edit["id"] != earlier["id"] and is_valid(earlier)


def _with_earlier(past: Past, named: list[Call]) -> list[Call]:
    """These calls, and those under way that they must follow in turn. The oldest is first."""
    found = {call.place: call for call in named}
    for call in reversed(past.under_way.values()) if named else ():
        if call.place not in found and past.knows_of(call) and any(it.place > call.place and _must_follow(it.edit, call.edit) for it in found.values()):
            found[call.place] = call
    return [found[place] for place in sorted(found)]


def _is_never_taken(failure: Failed) -> bool:
    return failure.code in NEVER_TAKEN or isinstance(failure, Oversize)


def _not_after(edit: Edit, void: set[str]) -> Edit:
    return {**edit, "after": [id for id in edit["after"] if id not in void]} if void and "after" in edit else edit
