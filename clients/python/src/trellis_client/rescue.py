"""The way on for a session whose edits are on the other side of a cut.

A rescue leaves the session's tokens alone. It gives others that stand for them, and only the stranded calls carry those.
The session moves to the majority with such a call's answer, and otherwise stays where it was.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from .delivery import MAX_ROUNDS, Delivery
from .errors import Failed
from .log import Copies
from .parts import MAYBE, joined, needs_nothing, sight_of
from .past import MAX_TOKENS_JOINED, Past, are_short
from .resending import (
    MAX_TOGETHER,
    ByItem,
    copy_of,
    is_replaced,
    needed,
    take_independent,
    token_of_copy,
)
from .retry import Call, Cluster
from .sealed import Edit, takes
from .tasks import spawn
from .wire import Json

SPREAD_SECONDS = 60
MAX_RUNS_SENT = 8
MAX_JOINS_TOGETHER = 8
MAX_DRAIN_SECONDS = 1.0
DRAIN_STEP_SECONDS = 0.01


@dataclass(frozen=True)
class Rescue:
    cluster: Cluster
    path: str
    past: Past
    stranded: Call
    token_to_send: Callable[[Call], Awaitable[tuple[str, int]]]
    join: Callable[[str, float], Awaitable[str]]

    async def run(self, needed: int) -> Copies | None:
        """Sends the session's edits to the node that has said `session_unreachable`, unless another call has just done so.

        What it gives stands for the session's tokens, at least up to the mark `needed`.
        """
        past = self.past
        while past.rescuing and not past.rescuing.done():
            if not (await asyncio.wait([past.rescuing], timeout=self.stranded.until - time.monotonic()))[0]:
                return None
        if not _reaches(copies := past.log.copies, needed):
            past.rescuing = spawn(self._catch_up(copies))
            await past.rescuing
        return copies if _reaches(copies, needed) else None

    def end(self, copies: Copies, is_settled: bool) -> None:
        """After the call that has carried them. Only a long rescue is worth keeping, and only if the majority has not judged it."""
        if self.past.log.copies is copies and (is_settled or len(copies.done) <= MAX_TOGETHER):
            self.past.log.copies = Copies()

    async def _catch_up(self, copies: Copies) -> None:
        # The answers to edits that have left will need the old copies. Later edits wait.
        until = (now := time.monotonic()) + min(MAX_DRAIN_SECONDS, (self.stranded.until - now) / 4)
        while self.past.edits_out and time.monotonic() < until:
            await asyncio.sleep(DRAIN_STEP_SECONDS)
        for _ in range(MAX_ROUNDS):
            latest, sent = await self.token_to_send(self.stranded)
            try:
                if not await self._resend_under(latest, copies):
                    return self.end(copies, is_settled=True)
                await self._shorten(copies.tokens)
            except Failed:
                return
            copies.rescued = joined(copies.tokens), sent
            # A token that has come meanwhile, as from a watch, still needs the old copies.
            if self.past.is_covered(sent):
                return

    async def _resend_under(self, latest: str, copies: Copies) -> bool:
        """Says whether the tokens of the copies now stand for `latest`. Only that of a new copy covers what the session has read."""
        log = self.past.log
        if copies.under != latest and len(copies.done) <= MAX_TOGETHER:
            copies.done, copies.tokens = {}, {}
        answered, kept = log.to_resend()
        removals = ByItem(entry for entry in answered if takes(entry.edit) == "all")
        # A long past has most likely spread. If not, its first answers keep the session stranded, and the next rescue sends it.
        for old in [] if log.was_resent else answered[:-MAX_TOGETHER]:
            if old.edit["id"] not in copies.done and self.cluster.clock.age_of(old.edit["id"]) > SPREAD_SECONDS:
                copies.done[old.edit["id"]], copies.tokens[old.token] = False, None
        copied = [entry for entry in answered if copies.done.get(entry.edit["id"])]
        left = [entry for entry in needed(answered, removals, log.unanswered.standing()) if entry.edit["id"] not in copies.done]
        if copied and not left and copies.under != latest:
            left = [copied.pop()]
        resent, beside = ByItem([*log.resent_earlier(), *copied]), joined([latest, await self._runs() if left else ""])
        while together := take_independent(left):
            sending = (self._deliver(copy_of(old, resent, beside)) for old in together)
            failure = None
            for old, end in zip(together, await asyncio.gather(*sending, return_exceptions=True), strict=True):
                if not isinstance(end, BaseException):
                    copies.done[old.edit["id"]], copies.tokens[token := token_of_copy(old, end["token"])] = True, None
                    copies.under = copies.under if token == old.token else latest
                    resent.add(old)
                    log.note_resent(old.edit["id"])
                elif not (isinstance(end, Failed) and (end.code == "id_expired" or end.unix_millis)):
                    failure = end
                elif not is_replaced(old, removals):
                    # So old an edit has most likely spread. If not, its first answer keeps the session waiting for it.
                    copies.done[old.edit["id"]], copies.tokens[old.token] = False, None
            if failure:
                raise failure
        log.was_resent = True
        copies.tokens |= dict.fromkeys([*kept, *filter(needs_nothing, sight_of(latest).split(","))])
        return copies.under == latest

    async def _deliver(self, copy: Edit) -> Json:
        answer = await Delivery(self.cluster, self.path, self.past, aside := self.stranded.aside(copy)).run()
        if aside.node is not self.stranded.node:
            # That node may be behind the cut, where a later list would show the copy as another's.
            self.past.log.note_repeat(aside.id, answer["token"])
        return answer

    async def _shorten(self, tokens: dict[str, None]) -> None:
        """Each piece's join takes its place at once, since another may run out of time."""

        async def join(piece: list[str]) -> None:
            token = await self.join(joined(piece), self.stranded.until)
            for old in piece:
                del tokens[old]
            tokens[token] = None

        while not are_short(tokens):
            for end in await asyncio.gather(*map(join, _pieces(list(tokens))[:MAX_JOINS_TOGETHER]), return_exceptions=True):
                if end:
                    raise end

    async def _runs(self) -> str:
        """A list that overtook an edit's answer has shown it as another's. By these a node lets go of it all the same."""
        runs = self.past.log.runs(was_rescued=bool(self.past.rescued_at))
        while len(runs) > MAX_RUNS_SENT:
            runs = await asyncio.gather(*(self.join(joined(piece), self.stranded.until) for piece in _pieces(runs)))
        return joined(MAYBE + run for run in runs)


def _reaches(copies: Copies, mark: int) -> bool:
    return copies.rescued is not None and copies.rescued[1] >= mark


def _pieces(tokens: list[str]) -> list[list[str]]:
    return [tokens[at : at + MAX_TOKENS_JOINED] for at in range(0, len(tokens), MAX_TOKENS_JOINED)]
