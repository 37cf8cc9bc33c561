"""Edits that are stored first, and sent when a node is in reach. One task sends them in order, and then follows the list.

Other processes may change the store at any time. So every decision is made inside a step of the store, and the copy in
memory only feeds the view and wakes the task.
"""

import asyncio
import secrets
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial

from .errors import Failed, Refused, TrellisError, Unknown
from .handover import Handover
from .parts import joined, sight_of
from .past import Past
from .queued import Entry, Queue
from .retry import FINAL, FIRST_PAUSE_SECONDS, LONGEST_PAUSE_SECONDS, Cluster
from .sealed import items_of, one_or_batch, spelled_out, to_text
from .seen import Seen
from .shapes import List, to_list
from .stores import Store, change_if_different
from .tasks import in_thread, spawn
from .validity import check_shape
from .watch import Watch
from .wire import Json

# An id is drawn only this soon after some answer, so that it has the nodes' time and seldom waits long.
CONTACT_LASTS_SECONDS = 10.0
# A store tells nobody of a change.
REREAD_SECONDS = 1.0
# A new credential cures the other.
NEVER_TAKEN = FINAL - {"unauthenticated"}


@dataclass(frozen=True)
class FailedEdit:
    """No node will take it any more. If an earlier copy went unanswered, that may have counted: the list tells."""

    number: int
    edit: Json
    code: str
    message: str


@dataclass(frozen=True)
class View:
    list: List
    """The last list that a node showed, with the edits that were queued since."""
    pending: frozenset[str]
    """The items with an edit that no node has answered yet. The empty name stands for the list's own fields."""
    failed: Sequence[FailedEdit]
    """Each stays until it is dismissed."""
    problem: str | None
    """Why the outbox's last try failed. It goes on trying."""


@dataclass(frozen=True)
class Carrier:
    """What an outbox needs of its session."""

    cluster: Cluster
    past: Past
    send: Callable[[str], Awaitable[object]]
    join: Callable[[str, float], Awaitable[str]]
    follow: Callable[[], Watch]


class AsyncOutbox:
    """A durable queue of one list's edits. Each counts once, and takes away only what the view showed when it was queued."""

    def __init__(self, name: str, carrier: Carrier, store: Store) -> None:
        self._name, self._carrier, self._store = name, carrier, store
        self._handover = Handover(name, carrier.past, carrier.cluster.clock)
        self._state, self._text, self._seen = Queue(), "", Seen(self._handover)
        self._id, self._contact_until = secrets.token_hex(8), 0.0
        # The ids that the session may hold as unanswered.
        self._tried: set[str] = set()
        self._problem: str | None = None
        self._read_problem: str | None = None
        self._storing, self._changed = asyncio.Lock(), asyncio.Event()
        self._worker: asyncio.Task[None] | None = None

    @staticmethod
    async def open(name: str, carrier: Carrier, store: Store) -> "AsyncOutbox":
        outbox = AsyncOutbox(name, carrier, store)
        await outbox._update(None)
        outbox._seen.resume(outbox._state)
        outbox._worker = spawn(outbox._run())
        return outbox

    async def queue(self, edit: Json | Iterable[Json]) -> int:
        """Stores an edit such as `{"op": "add", "item": "milk"}`, or a batch of them. Gives its number."""
        viewed = self._seen.acted_on(self._state, self._carrier.past.lists_given)
        sight = self._handover.sight_beyond(viewed)
        saw = self._carrier.past.log.answers()
        try:
            check_shape(fields := spelled_out(one_or_batch(edit)))
            calls = [it.edit for it in self._handover.calls_about(fields)] if sight else []
            lacks_calls = bool(self._handover.calls_since(viewed, fields))
            number = (await self._update(lambda state: state.push(fields, self._seen.with_own(viewed), sight, calls, lacks_calls), viewed)).queued
        except Failed as failure:
            raise Refused(failure.code, failure.message) from None
        self._handover.note_saw(number, saw)
        return number

    def view(self) -> View:
        """The caller's next edits take away only what this shows."""
        shown = self._seen.view_of(state := self._state, self._carrier.past.lists_given)
        pending = frozenset(item for entry in state.pending() for item in items_of(entry.edit))
        return View(to_list(shown.expected()), pending, [FailedEdit(**failure) for failure in state.failed], self._problem or self._read_problem)

    async def watch(self) -> AsyncGenerator[View, None]:
        """The view now, and again whenever it changes, until the outbox is closed."""
        last = None
        while self._worker:
            if (view := self.view()) == last:
                await self._changed.wait()
            else:
                yield (last := view)

    async def flush(self, timeout: float | None = None) -> bool:
        """Waits until each edit so far is answered or has failed, so that a claim sees them. False if time runs out."""
        began = time.monotonic()
        try:
            latest = (await asyncio.wait_for(self._update(None), None if timeout is None else max(timeout, REREAD_SECONDS))).queued
        except asyncio.TimeoutError:
            return False

        def is_sent() -> bool:
            return all(entry.number > latest for entry in self._state.pending())

        left = None if timeout is None else began + timeout - time.monotonic()
        with suppress(asyncio.TimeoutError):
            await asyncio.wait_for(self._until(lambda: is_sent() or not self._worker), left)
        return is_sent()

    async def dismiss(self, number: int) -> None:
        """Takes a failed edit out of the view."""
        await self._update(lambda state: state.dismiss(number))

    async def close(self) -> None:
        """Stops sending. What is queued stays in the store."""
        if worker := self._worker:
            self._worker = None
            self._handover.close()
            self._announce()
            worker.cancel()
            await asyncio.wait([worker])

    async def __aenter__(self) -> "AsyncOutbox":
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def _run(self) -> None:
        await asyncio.gather(self._repeat(self._work), self._repeat(self._reread))

    async def _work(self) -> None:
        await (self._send_first() if self._state.pending() else self._follow_until_queued())

    async def _reread(self) -> None:
        await asyncio.sleep(REREAD_SECONDS)
        problem = None
        try:
            await self._update(None)
        except Exception as error:  # noqa: BLE001 - The caller's store may raise anything.
            problem = repr(error)
        if problem != self._read_problem:
            self._read_problem = problem
            self._announce()

    async def _repeat(self, step: Callable[[], Awaitable[None]]) -> None:
        while True:
            try:
                await step()
            except Exception as error:  # noqa: BLE001 - The caller's store may raise anything.
                self._report(str(error) if isinstance(error, TrellisError) else repr(error))
                await asyncio.sleep(LONGEST_PAUSE_SECONDS)

    async def _send_first(self) -> None:
        cluster = self._carrier.cluster
        if time.monotonic() > self._contact_until:
            await self._carrier.join("", time.monotonic() + cluster.deadline)
        state = await self._update(partial(Queue.name_first, clock=cluster.clock, current=cluster.discovery.current()))
        if not state.pending():
            return
        entry = state.pending()[0]
        while self._handover.is_behind_a_call(entry):
            await asyncio.sleep(FIRST_PAUSE_SECONDS)
        try:
            await self._deliver(state, entry)
        except Unknown as error:
            return await self._note_failure(entry, Failed(error.last, error.reason))
        self._contact_until, self._problem = time.monotonic() + CONTACT_LASTS_SECONDS, None
        past = self._carrier.past
        session = joined([self._handover.forgotten(self._state), past.token()])
        await self._update(partial(Queue.note_answer, id=entry.id, token=past.log.answer_to(entry.id), session=session))

    async def _deliver(self, state: Queue, entry: Entry) -> None:
        async def send(entry: Entry, names_more: bool = False) -> None:
            edit = state.sealed(self._name, entry)
            # Else its answer would need what the session has forgotten.
            token = sight_of(edit["token"]) if self._handover.forgotten(state) else edit["token"]
            after = self._handover.after_of(entry, edit) if names_more else edit["after"]
            try:
                await self._carrier.send(to_text({**edit, "token": token, "after": after}))
            finally:
                self._tried.add(entry.id)

        try:
            # Only the first try names more, so that a decrease which no node takes cannot jam the queue.
            await send(entry, names_more=True)
        except Unknown as error:
            if error.last != "behind":
                raise
            # An earlier process may have sent those to a node that is now out of reach.
            for earlier in state.needed_by(entry):
                with suppress(Unknown):
                    await send(earlier)
            await send(entry)

    async def _note_failure(self, entry: Entry, failure: Failed) -> None:
        cluster = self._carrier.cluster.discovery.current()
        if failure.code == "session_lost" and self._state.can_start_afresh(entry, cluster):
            await self._update(lambda state: state.start_afresh(entry.id, cluster))
        elif failure.code in NEVER_TAKEN:
            await self._update(lambda state: state.note_failure(entry.id, failure.code, failure.message))
        else:
            raise failure

    async def _follow_until_queued(self) -> None:
        began = self._state

        def has_news() -> bool:
            return (self._state.writer, self._state.queued) != (began.writer, began.queued) or bool(self._state.pending())

        tasks = [spawn(self._follow()), spawn(self._until(has_news))]
        try:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            for task in tasks:
                task.cancel()

    async def _follow(self) -> None:
        is_replaced = await self._check_cluster()
        await self._fold()
        forgotten = self._handover.forgotten(self._state)
        try:
            await self._show_each_list(forgotten)
        except (Refused, Failed) as refusal:
            # A cluster with another secret cannot tell the old one's tokens from forged ones.
            is_foreign = is_replaced and refusal.code == "invalid"
            if forgotten and (is_foreign or refusal.code == "session_lost"):
                self._handover.drop_forgotten()
            elif is_foreign:
                self._carrier.past.forget()
            raise

    async def _fold(self) -> None:
        """No node can show a newer list while it has an edit that is out of reach, and the entries would fill the outbox."""
        with suppress(Failed):
            while tokens := self._state.to_fold()[1]:
                join = await self._carrier.join(tokens, time.monotonic() + self._carrier.cluster.deadline)
                await self._update(partial(Queue.fold, tokens=tokens, join=join))

    async def _show_each_list(self, forgotten: str) -> None:
        also = forgotten and await self._carrier.join(forgotten, time.monotonic() + self._carrier.cluster.deadline)
        with closing(self._carrier.follow().of_outbox(also)) as watch:
            # Also a list that looks the same: an edit under the older token would not take what the view shows.
            while (event := await watch.candidate()) and self._handover.forgotten(self._state) == forgotten:
                if watch.accepts(event, is_given=False):
                    self._problem, cluster = None, self._carrier.cluster.discovery.current()
                    storing = self._update(partial(Queue.show, event=event, covered=self._state, cluster=cluster))
                    state = await asyncio.shield(spawn(self._tell_session(event["token"], storing)))
                    if state.token != event["token"] or state.entries:
                        return
                    if forgotten:
                        return self._handover.drop_forgotten()

    async def _tell_session(self, watched: str, storing: Awaitable[Queue]) -> Queue:
        self._carrier.past.note_stored(watched, (state := await storing).session)
        return state

    async def _check_cluster(self) -> bool:
        """It takes another cluster's list only once that has replaced its own. Says whether one has."""
        cluster, own = self._carrier.cluster, self._state.cluster.id
        if own in ("", cluster.discovery.current().id):
            return False
        await self._carrier.join("", time.monotonic() + cluster.deadline)
        try:
            await cluster.discovery.find(time.monotonic() + cluster.deadline, own)
        except Failed as failure:
            if failure.code != "session_lost":
                raise
            return True
        return False

    def _update(self, change: Callable[[Queue], None] | None, viewed: Queue | None = None) -> Awaitable[Queue]:
        """Gives the new state. A write cannot be called back, so its result is taken even if nobody waits for it.

        `viewed` is given with a change that queues an edit.
        """
        return asyncio.shield(spawn(self._store_and_take(change, viewed)))

    async def _store_and_take(self, change: Callable[[Queue], None] | None, viewed: Queue | None) -> Queue:
        found = ""
        edits: set[str] | None = None

        def changed(text: str | None) -> str:
            nonlocal found, edits
            if text == self._text and not change:
                found = self._state.session
                return self._text
            state = Queue.parse(text)
            found, edits = state.session, state.answered_since(self._state)
            if self._text and state.writer != self._state.writer:
                state.follow_on(self._state)
            state.note_reader(self._id, self._state)
            if change:
                token = state.token
                change(state)
                state.reader = state.reader if state.token == token else self._id
            state.mixed += state.session != found and self._carrier.past.may_have_edited
            return state.text()

        async with self._storing:
            text = await in_thread(lambda: change_if_different(self._store, self._name, changed))
            is_found = found not in ("", self._state.session)
            forgotten = self._handover.forgotten(self._state)
            if is_news := text != self._text:
                self._state, self._text = Queue.parse(text), text
                if viewed:
                    self._seen.note_queued(self._state, viewed)
                self._seen.note_state(self._state)
            if is_found:
                self._handover.note_found(found, edits, forgotten)
            self._release_settled()
        if change or is_news:
            self._announce()
        return self._state

    def _release_settled(self) -> None:
        """Else the session's next edit of the item would send an edit that the view reports as failed."""
        settled = self._tried - {entry.id for entry in self._state.pending()} - self._carrier.past.known_queued
        self._tried -= settled
        for id in settled:
            self._carrier.past.log.unanswered.retire(id)

    async def _until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            await self._changed.wait()

    def _report(self, problem: str) -> None:
        self._problem, self._contact_until = problem, 0.0
        self._announce()

    def _announce(self) -> None:
        self._changed.set()
        self._changed.clear()
