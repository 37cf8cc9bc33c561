"""The attempts that are under way at one node. All that matters about a failure is whether the request has left.

A few leave singly. Beyond that they are gathered for a moment and leave in one request, whose answers come as each is
ready. One shared tick ends those that are overdue, or whose node has fallen silent.
"""

import asyncio
import time
from collections.abc import Iterator
from dataclasses import dataclass

from .connection import BROKEN, Connection
from .errors import Failed
from .pings import TICK_SECONDS, Pings
from .tasks import spawn
from .wire import Endpoint, Identity, Json, believed, decode, size_of

MAX_SINGLE_REQUESTS = 4
STALL_SECONDS = 3.0
GATHERED_PATHS = ("/v1/lists/", "/v1/counters/")
GATHER_SECONDS = 0.001
# A node takes 256 calls and 1 MiB in one request. With fewer, it works on some while we write the next.
MAX_CALLS_TOGETHER = 128
MAX_BYTES_TOGETHER = 256 << 10


@dataclass(eq=False, slots=True)
class Attempt:
    path: str
    body: str
    """JSON. Empty for a GET."""
    identity: Identity
    expected: str
    """A field that its answer has."""
    until: float
    """It moves on towards `deadline` while a response keeps coming."""
    deadline: float
    stays_until: float
    """From then on it ends if the node is silent."""
    answer: asyncio.Future[Json]
    was_sent: bool = False

    def settle(self, answer: object, is_labelled: bool) -> None:
        try:
            if not self.answer.done():
                self.answer.set_result(believed(answer, self.expected, is_labelled))
        except Failed as failure:
            self.fail(failure)

    def fail(self, failure: Failed) -> None:
        if not self.answer.done():
            self.answer.set_exception(failure)


class Link:
    """It belongs to the event loop on which it was made."""

    def __init__(self, endpoint: Endpoint, patience: float) -> None:
        self.loop, self.pool = asyncio.get_running_loop(), endpoint.new_pool()
        self.pings = Pings(endpoint, self.pool, patience)
        self._endpoint = endpoint
        self._gathered: dict[Identity, list[Attempt]] = {}
        self._requests: dict[asyncio.Task[None], list[Attempt]] = {}
        self._is_ticking = False

    def start(self, attempt: Attempt) -> None:
        if not attempt.path.startswith(GATHERED_PATHS):
            return self._launch([attempt])
        if not self._gathered:
            if len(self._requests) < MAX_SINGLE_REQUESTS:
                return self._launch([attempt])
            self.loop.call_later(GATHER_SECONDS, self._launch_gathered)
        self._gathered.setdefault(attempt.identity, []).append(attempt)

    def _launch_gathered(self) -> None:
        gathered, self._gathered = self._gathered, {}
        for alike in gathered.values():
            for attempts in _split(alike):
                self._launch(attempts)

    def _launch(self, attempts: list[Attempt]) -> None:
        request = spawn(self._request(attempts))
        self._requests[request] = attempts
        request.add_done_callback(self._requests.pop)
        if not self._is_ticking:
            self._is_ticking = True
            self.pings.restart()
            self.loop.call_later(TICK_SECONDS, self._tick)

    async def _request(self, attempts: list[Attempt]) -> None:
        try:
            connection = await self.pool.take()
        except BROKEN as error:
            self._endpoint.shun()
            return self._give_up(attempts, repr(error))
        is_whole, why = False, "its response was not the answer"
        try:
            await self._exchange(connection, [attempt for attempt in attempts if not attempt.answer.done()])
            is_whole = True
        except (Failed, *BROKEN) as error:
            why = repr(error)
        finally:
            self._give_up(attempts, why)
            if is_whole:
                self.pool.give_back(connection)
            else:
                connection.close()

    async def _exchange(self, connection: Connection, attempts: list[Attempt]) -> None:
        if not attempts:
            return
        for attempt in attempts:
            attempt.was_sent = True
        first, is_single = attempts[0], len(attempts) == 1
        path, body = (first.path, first.body) if is_single else ("/v1/calls", _together(attempts))
        status, is_labelled = await self._endpoint.send(connection, path, body, first.identity)
        self.pings.restart()

        def note_progress() -> None:
            self.pings.restart()
            until = time.monotonic() + STALL_SECONDS
            for attempt in attempts:
                attempt.until = max(attempt.until, min(until, attempt.deadline))

        if is_single or status != 200:
            answer = decode(await connection.body(note_progress))
            for attempt in attempts:
                attempt.settle(answer, is_labelled)
            return
        async for lines in connection.lines(note_progress):
            answers = decode(b"[%b]" % b",".join(lines))
            for line in answers if isinstance(answers, list) else []:
                match line:
                    case [int(index), answer] if 0 <= index < len(attempts):
                        attempts[index].settle(answer, is_labelled)

    def _tick(self) -> None:
        now, health, may_leave = time.monotonic(), self._endpoint.health, []
        for request, attempts in self._requests.items():
            overdue = [attempt for attempt in attempts if attempt.until <= now]
            self._give_up(overdue, "timed out")
            if len(overdue) == len(attempts) and request.cancel():
                self._endpoint.shun()
                # If a firewall has forgotten this connection, it has forgotten the idle ones too.
                self.pool.close_idle()
            may_leave += [attempt for attempt in attempts if attempt.stays_until <= now and not attempt.answer.done()]
        if may_leave:
            self.pings.tick()
        if health.is_silent:
            self._give_up(may_leave, "it answers no ping")
        self._is_ticking = bool(self._requests)
        if self._is_ticking:
            self.loop.call_later(TICK_SECONDS, self._tick)

    def _give_up(self, attempts: list[Attempt], why: str) -> None:
        for attempt in attempts:
            if not attempt.answer.done():
                attempt.fail(self._endpoint.unanswered(attempt.was_sent, why))


def _split(attempts: list[Attempt]) -> Iterator[list[Attempt]]:
    start = size = 0
    for index, attempt in enumerate(attempts):
        size += (own := len(attempt.path) + size_of(attempt.body))
        if index > start and (size > MAX_BYTES_TOGETHER or index - start == MAX_CALLS_TOGETHER):
            yield attempts[start:index]
            start, size = index, own
    yield attempts[start:]


def _together(attempts: list[Attempt]) -> str:
    # A path is percent-encoded, so it needs no escapes.
    calls = ",".join(f'{{"path":"{attempt.path}","body":{attempt.body or "null"}}}' for attempt in attempts)
    return f'{{"calls":[{calls}]}}'
