"""The way on for a session whose edits are on the other side of a cut."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from .delivery import MAX_ROUNDS, Delivery
from .errors import Failed
from .parts import MAYBE, joined, needs_nothing, run_of, sight_of
from .past import MAX_TOKENS_JOINED, Past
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
from .sealed import takes
from .unanswered import Entry

SPREAD_SECONDS = 60
MAX_RUNS_SENT = 8


@dataclass(frozen=True)
class Rescue:
    cluster: Cluster
    path: str
    past: Past
    stranded: Call
    token_to_send: Callable[[Call], Awaitable[tuple[str, int]]]
    join: Callable[[str, float], Awaitable[str]]

    async def run(self) -> bool:
        """Sends the session's edits to the node that has said `session_unreachable`. Says whether it has a new token."""
        has_resent = False
        for _ in range(MAX_ROUNDS):
            latest, sent = await self.token_to_send(self.stranded)
            if not (tokens := await self._resend_under(latest)):
                break
            # A token that has come meanwhile, as from a watch, still needs the old copies.
            has_resent, is_done = True, self.past.is_covered(sent)
            self.past.rescued(sent, tokens)
            if is_done:
                break
        return has_resent

    async def _resend_under(self, latest: str) -> str:
        """Gives the tokens that stand for `latest`, if there are any."""
        log = self.past.log
        (answered, tokens), copies = log.to_resend(), log.copies_under(latest)
        removals = ByItem(entry for entry in answered if takes(entry.edit) == "all")
        resent = ByItem(entry for entry in answered if entry.edit["id"] in copies)
        left = [entry for entry in needed(answered, removals) if entry.edit["id"] not in copies]
        if not log.was_resent:
            # A long past has most likely spread. If not, its first answers keep the session stranded, and the next rescue sends it.
            spread = {it.number: it.token for it in answered[:-MAX_TOGETHER] if self.cluster.clock.age_of(it.edit["id"]) > SPREAD_SECONDS}
            left, tokens = [it for it in left if it.number not in spread], [*tokens, *spread.values()]
        done = dict(copies)
        try:
            beside = joined([latest, await self._runs_of(answered)])
        except Failed:
            return ""
        while together := take_independent(left):
            sending = (Delivery(self.cluster, self.path, self.past, self.stranded.aside(copy_of(old, resent, beside))).run() for old in together)
            for old, end in zip(together, await asyncio.gather(*sending, return_exceptions=True), strict=True):
                if not isinstance(end, BaseException):
                    done[old.edit["id"]] = token_of_copy(old, end["token"])
                    resent.add(old)
                elif not isinstance(end, Failed):
                    raise end
                elif end.code == "id_expired" or end.unix_millis:
                    # So old an edit has most likely spread. If not, its first answer keeps the session waiting for it.
                    if not is_replaced(old, removals):
                        done[old.edit["id"]] = old.token
                else:
                    copies.update(done)
                    return ""
        copies.clear()
        log.was_resent = True
        # Only the token of a new copy covers what the session has read.
        has_new_copy = any(done.get(old.edit["id"], old.token) != old.token for old in answered)
        return joined([*tokens, *done.values(), *filter(needs_nothing, sight_of(latest).split(","))]) if has_new_copy else ""

    async def _runs_of(self, answered: list[Entry]) -> str:
        """A list that overtook an edit's answer has shown it as another's. By these a node lets go of it all the same."""
        runs = [run for it in answered for run in (run_of(it.token), *it.runs) if run]
        while len(runs) > MAX_RUNS_SENT:
            parts = (joined(runs[at : at + MAX_TOKENS_JOINED]) for at in range(0, len(runs), MAX_TOKENS_JOINED))
            runs = await asyncio.gather(*(self.join(part, self.stranded.until) for part in parts))
        return joined(MAYBE + run for run in runs)
