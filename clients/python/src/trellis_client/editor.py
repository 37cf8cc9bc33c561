"""A session's edits, each from the call to its answer."""

import asyncio
from collections.abc import Awaitable, Callable

from .errors import Failed
from .forks import PerProcess
from .log import Entry
from .past import NOTHING_SENT, Past
from .resending import copy_of, is_replaced
from .retry import FINAL, Call, Cluster
from .sealed import TERMS, Edit, limited_to_seen, to_text, without
from .wire import Json

# An edit follows its earlier ones to at most this many nodes. Then it looks for a node that has them.
MAX_ROUNDS = 3
# After these an edit would fail in the same way for ever, so the next call under its id starts afresh.
STARTS_AFRESH = frozenset(["stale_token", "session_lost"])
# A node will never take an edit that it has refused so, and yet would wait for it. It does not wait for an expired id.
NEVER_TAKEN = FINAL - {"id_expired"}


class Editor:
    def __init__(
        self, cluster: Cluster, path: str, past: PerProcess[Past], token_to_send: Callable[[Call], Awaitable[tuple[str, int]]]
    ) -> None:
        self._cluster, self._path, self._past, self._token_to_send = cluster, path, past, token_to_send

    def prepare(self, edit: Edit) -> str:
        """Seals an edit with what the session has seen so far."""
        knew = self._past.get().log.answers()
        edit = self._with_cluster(limited_to_seen(self._bound(edit, self._past.get().token())))
        text = to_text(edit)
        self.adopt(Entry(edit, knew))
        return text

    def adopt(self, entry: Entry) -> None:
        """Makes a sealed edit one of the session's own, which later edits of its item come after."""
        self._cluster.first_copies.remember(entry.edit)
        self._past.get().log.note_unanswered(entry)

    async def perform(self, call: Call, is_sealed: bool) -> None:
        past = self._past.get()
        runs = past.order.join(call.edit)
        try:
            # The earlier calls have earlier deadlines, so the wait needs none.
            for run in runs:
                if run.start:
                    await run.start.wait()
            await self._send(past, call, is_sealed or self._recall(call))
        finally:
            past.order.leave(runs)

    async def resend(self, stranded: Call) -> bool:
        """Sends the session's edits to the node that has said `session_unreachable`. Says whether it has a new token."""
        latest, sent = await self._token_to_send(stranded)
        answered, tokens = self._past.get().log.to_resend()
        resent: list[Entry] = []
        for old in [entry for entry in answered if not is_replaced(entry, answered)]:
            try:
                tokens.append((await self._deliver(stranded.aside(copy_of(old, answered, resent, latest))))["token"])
                resent.append(old)
            except Failed as failure:
                if failure.code != "id_expired" and not failure.unix_millis:
                    return False
                # So old an edit has most likely spread. If not, its first answer keeps the session waiting for it.
                tokens.append(old.token)
        if resent:
            self._past.get().resent(sent, ",".join(tokens))
        return bool(resent)

    async def _send(self, past: Past, call: Call, is_sealed: bool) -> None:
        knew = 0 if is_sealed else past.log.answers()
        call.has_seen = past.has_seen and not is_sealed
        try:
            call.own, mark = await self._token_to_send(call)
        except Failed:
            call.own, call.handover = past.token(), to_text(self._with_cluster(call.edit)) if is_sealed else ""
            raise
        if not is_sealed:
            call.edit = self._bound(call.edit, call.own)
        # An answer stands only for the tokens that its request carried.
        sent = mark if call.edit["token"] == call.own else NOTHING_SENT
        try:
            token = (await self._deliver(call))["token"]
            if (edit := limited_to_seen(call.edit)).get("only_seen"):
                self._cluster.first_copies.remember(edit)
            await past.edit_answered(sent, token, edit, knew)
        except Failed as failure:
            self._note_failure(call, knew, failure.code)
            if failure.code == "session_lost":
                past.lose(sent)
            raise
        except asyncio.CancelledError:
            # A copy may be on its way, so the item's later edits must come after it.
            call.doubt = call.doubt or self._cluster.discovery.current().id
            self._note_failure(call, knew, "unknown")
            raise

    def _recall(self, call: Call) -> bool:
        """Gives a repeat the terms of its first copy, if those are known."""
        if not (call.is_given and (first := self._cluster.first_copies.get(call.edit))):
            return False
        if without(first, TERMS) != without(call.edit, TERMS):
            raise Failed("id_reused", "this id belongs to another edit; use a new one")
        call.edit = limited_to_seen(first) if call.edit.get("only_seen") else first
        return True

    def _bound(self, edit: Edit, token: str) -> Edit:
        after = self._past.get().log.ids_before(edit)
        return {**edit, "token": token, **({"after": after} if after else {})}

    def _with_cluster(self, edit: Edit) -> Edit:
        return {**edit, "cluster": edit.get("cluster") or self._cluster.discovery.current().id}

    def _note_failure(self, call: Call, knew: int, code: str) -> None:
        is_void = code in STARTS_AFRESH or (not call.in_doubt and code in NEVER_TAKEN)
        is_open = not is_void and (call.in_doubt or call.is_given)
        if is_open:
            self._cluster.first_copies.remember(call.edit)
        elif code in STARTS_AFRESH or code == "invalid":
            self._cluster.first_copies.forget(call.edit)
        self._past.get().log.note_unanswered(Entry(call.edit, knew, call.doubt, not (is_open or call.in_doubt)))
        if first := self._cluster.first_copies.get(call.edit):
            call.handover = to_text(self._with_cluster(first))

    async def _deliver(self, call: Call, later: tuple[str, ...] = ()) -> Json:
        """Sends an edit and, if its node lacks those that it names, those first. `later` are the edits that wait for it."""
        for _ in range(MAX_ROUNDS):
            named = (self._past.get().log.get(id) for id in call.edit.get("after", []) if id not in later)
            if not (earlier := list(filter(None, named))):
                break
            try:
                return await self._cluster.send_edit(call, self._path, yields_on="behind")
            except Failed as failure:
                if not failure.is_curable("behind"):
                    raise
            for entry in earlier:
                await self._deliver_before(call, entry, later)
        return await self._cluster.send_edit(call, self._path)

    async def _deliver_before(self, call: Call, earlier: Entry, later: tuple[str, ...]) -> None:
        aside = call.aside(limited_to_seen(earlier.edit), earlier.doubt)
        try:
            await self._deliver(aside, (*later, call.id))
            call.node = aside.node
        except Failed as failure:
            if failure.code in NEVER_TAKEN or failure.is_curable("behind"):
                call.edit = {**call.edit, "after": [id for id in call.edit["after"] if id != aside.id]}
