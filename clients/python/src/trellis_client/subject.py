"""What lists and counters share: every request about one carries the session's tokens, and every change an id."""

import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Literal
from urllib.parse import quote, urlencode

from .editor import Editor
from .errors import Failed, Refused
from .forks import PerProcess
from .node import Node
from .parts import as_shown, for_a_read
from .past import Past
from .rescue import Rescue
from .retry import Call, Cluster, Kind
from .sealed import Edit, check_amounts, limited_to_seen, parse, spelled_out
from .streams import Stream, own_stream
from .watch import Opening, Watch
from .wire import Identity, Json

Sync = Literal["reachable", "all", "session"]
"""Whose edits an ordered operation sees beyond its session's: those of every region that answers in time,
those of every region (or else it is refused), or no one else's."""

Request = Callable[[str], tuple[str, Json | None]]
"""Makes the rest of the path, and the body, from a token."""


@dataclass(frozen=True)
class Edited:
    id: str
    copies: int | None = None
    """If the session asks for 2: in how many regions the edit is known to be on disk."""


class Subject:
    def __init__(self, cluster: Cluster, kind: Literal["list", "counter"], name: str, token: str, copies: int = 1) -> None:
        self.name, self._copies = name, copies
        self._cluster, self._kind = cluster, kind
        self._path = f"/v1/{kind}s/{quote(name, safe='')}"
        parts = {part: self._own_edit(part) for part in token.split(",")}
        self._past = PerProcess(Past(",".join(part for part, edit in parts.items() if not edit)), Past.after_fork)
        for edit in filter(None, parts.values()):
            self._editor().resume(edit)

    @property
    def token(self) -> str:
        """All that the session has seen. Another process can carry on from it."""
        return self._past.get().untold_loss or self._past.get().token()

    def forget(self) -> None:
        """Drops what the session has seen: the way on without edits that are out of reach.

        After `session_lost` it has done so by itself.
        """
        self._past.get().forget()
        self._past.get().times_forgotten += 1
        self._past.get().untold_loss = ""

    async def send(self, prepared: str) -> Edited:
        """Sends what `prepare` gave, in any process and any library.

        It may have been sent before, so it raises `Unknown` where it would be refused.
        """
        return await self._send_sealed(prepared, is_queued=False)

    async def _send_sealed(self, prepared: str, is_queued: bool) -> Edited:
        if not (edit := self._own_edit(prepared)):
            raise Refused("invalid", f"this is no prepared edit of {self.name}; send the whole text that `prepare` gave")
        with self._call("edit", edit["id"], {}, is_queued) as call:
            call.edit, call.is_queued, call.copies = edit, is_queued, self._copies
            await self._editor().perform(call, is_sealed=True)
            return Edited(call.id, call.copies_made)

    async def _edit(self, id: str | None, only_seen: bool = False, **fields: object) -> Edited:
        with self._call("edit", id, fields) as call:
            edit = self._new_edit(fields, call.id)
            call.edit, call.copies = limited_to_seen(edit) if only_seen else edit, self._copies
            await self._editor().perform(call, is_sealed=False)
            return Edited(call.id, call.copies_made)

    def _prepare(self, fields: Json, id: str | None, writer: str | None) -> str:
        with self._call("edit", id, fields) as call:
            if id and not call.is_given:
                raise Failed("invalid", "give the id as a UUIDv7")
            return self._editor().prepare({**self._new_edit(fields, call.id), **({"writer": writer} if writer else {})}, call.is_given)

    def _new_edit(self, fields: Json, id: str) -> Edit:
        return {self._kind: self.name, **spelled_out(fields), "id": id}

    def _own_edit(self, text: str) -> Edit | None:
        edit = parse(text)
        return edit if edit and edit.get(self._kind) == self.name else None

    def _editor(self) -> Editor:
        return Editor(self._cluster, self._path, self._past, self._token_to_send, self._join)

    async def _decide(self, verb: str, id: str | None, fields: Json) -> Json:
        with self._call("ordered", id, fields) as call:
            self._past.get().replays.note_step(call.id if call.is_given else "")
            return await self._ask(call, lambda token: (f"/{verb}", {**fields, "token": token}), "outcome")

    async def _read(self, ordered: bool) -> Json:
        with self._call("read", None, {}) as call:
            options = {"ordered": "true"} if ordered else {}
            return await self._ask(call, lambda token: (_query(for_a_read(token), **options), None), self._kind)

    async def _outcome(self, id: str) -> Json:
        outcome: Json = (await self._get("outcomes", id, "outcome", id))["outcome"]
        return outcome

    async def _get(self, collection: str, key: object, expected: str, id: str | None = None) -> Json:
        with self._call("read", id, {}) as call:
            rest = f"/{collection}/{quote(str(key), safe='')}"
            return await self._ask(call, lambda token: (rest + _query(token), None), expected)

    def _follow(self, opening: Opening | None = None) -> Watch:
        def alone(node: Node, token: str, timeout: float, identity: Identity) -> Stream:
            return own_stream(node, f"{self._path}/watch{_query(token)}", timeout, identity)

        return Watch(self._cluster, self.name, self._past.get(), self._token_to_send, opening or alone)

    @contextmanager
    def _call(self, kind: Kind, id: str | None, fields: Json, is_queued: bool = False) -> Iterator[Call]:
        """However a call fails, what its caller is told depends on all its attempts, and on whose id it has."""
        call = self._cluster.begin(self.name, kind, id)
        try:
            check_amounts(fields)
            if not is_queued:
                self._past.get().check_loss()
            yield call
        except Failed as failure:
            if not is_queued:
                self._past.get().note_told(failure)
            raise call.error(failure) from failure.__cause__
        finally:
            self._past.get().unshown.made += kind == "edit" and not is_queued

    async def _ask(self, call: Call, request: Request, expected: str) -> Json:
        past = self._past.get()
        answers = past.log.answers()

        async def send(token: str, sent: int, yields_on: str | None = None) -> Json:
            rest, body = request(token)
            with self._carrying(sent):
                return await self._cluster.send(call, self._path + rest, body, expected, yields_on)

        async def take(answer: Json, sent: int, is_trial: bool = False) -> Json:
            token = answer["token"] if call.is_given else as_shown(answer["token"])
            await past.answered(sent, token, "list" in answer, call.in_doubt, is_trial)
            # A token that has come meanwhile may need the old copies. Another rescue must then have something to send.
            is_needed = is_trial and not past.is_covered(sent, token) and past.log.answers() == answers
            if call.kind == "ordered" and not call.is_given and not is_needed:
                past.log.note_agreed(answers)
            return answer

        def is_outdated(sent: int) -> bool:
            return sent < past.rescued_at and time.monotonic() < call.until

        while True:
            token, sent = await self._token_to_send(call)
            try:
                answer = await send(token, sent, yields_on="session_unreachable")
            except Failed as failure:
                if failure.code != "session_unreachable":
                    raise
                if is_outdated(sent):
                    continue
                stranded = failure
                break
            if call.kind == "read":
                await past.let_trials_end()
            if call.kind != "read" or not is_outdated(sent):
                return await take(answer, sent)

        rescue = Rescue(self._cluster, self._path, past, call, self._token_to_send, self._join)
        with past.trial():
            copies = await rescue.run(sent)
            if copies and copies.rescued and time.monotonic() < call.until:
                (token, sent), is_settled = copies.rescued, True
                try:
                    return await take(await send(token, sent), sent, is_trial=True)
                except Failed as failure:
                    is_settled = failure.code == "session_unreachable"
                    raise
                finally:
                    rescue.end(copies, is_settled)
        if not (call.in_doubt or is_outdated(sent)):
            raise stranded
        token, sent = await self._token_to_send(call)
        return await take(await send(token, sent), sent)

    @contextmanager
    def _carrying(self, sent: int) -> Iterator[None]:
        try:
            yield
        except Failed as failure:
            if failure.code == "session_lost":
                self._past.get().lose(sent)
            raise

    def _token_to_send(self, call: Call) -> Awaitable[tuple[str, int]]:
        async def join(tokens: str, sent: int) -> str:
            with self._carrying(sent):
                return await self._join(tokens, call.until)

        return self._past.get().to_send(join)

    async def _join(self, tokens: str, until: float) -> str:
        """Asks a node for one token in place of many."""
        answer = await self._cluster.send(Call(self.name, "read", until), f"{self._path}/join", {"token": tokens}, "token")
        return str(answer["token"])


def _query(token: str, **options: str) -> str:
    return f"?{urlencode({'token': token, **options})}"
