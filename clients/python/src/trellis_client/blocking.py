"""The classes whose calls block. Each hands its calls to its asyncio twin, which has all the logic and documentation."""

import functools
import sys
from collections.abc import (
    AsyncGenerator,
    Callable,
    Coroutine,
    Generator,
    Iterable,
    Mapping,
)
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from .background import run, start
from .counters import AsyncCounter
from .forks import PerProcess
from .lists import AsyncSession
from .outbox import AsyncOutbox, View
from .shapes import Shown
from .stores import Store
from .subject import Subject

P = ParamSpec("P")
T = TypeVar("T")
Twin = TypeVar("Twin")
S = TypeVar("S", bound=Subject)


def _consumed(argument: object) -> object:
    """A lazy iterable must run on its caller's thread. On the loop's it would hold up every call, or wait for itself."""
    if isinstance(argument, Mapping):
        return {name: _consumed(value) for name, value in argument.items()}
    return argument if isinstance(argument, str | bytes) or not isinstance(argument, Iterable) else list(map(_consumed, argument))


def _awaited(method: Callable[Concatenate[Twin, P], Coroutine[Any, Any, T]]) -> Callable[Concatenate[Any, P], T]:
    @functools.wraps(method)
    def call(self: Any, /, *args: P.args, **options: P.kwargs) -> T:
        given: Any = map(_consumed, args)
        named: Any = {name: _consumed(option) for name, option in options.items()}
        return run(method(self._twin, *given, **named))

    return call


def _on_the_loop(method: Callable[Concatenate[Twin, P], T]) -> Callable[Concatenate[Any, P], T]:
    """Only the loop's thread may touch a session, so a session needs no lock."""

    @functools.wraps(method)
    async def call(twin: Twin, /, *args: P.args, **options: P.kwargs) -> T:
        return method(twin, *args, **options)

    return _awaited(call)


def each(begin: Callable[[], AsyncGenerator[T, None]]) -> Generator[T, None, None]:
    # A forked process begins anew, and keeps its parent's stream from being collected and so closed.
    streams = PerProcess([begin()], lambda inherited: [begin(), *inherited])

    async def step() -> T | None:
        return await anext(streams.get()[0], None)

    async def end() -> None:
        await streams.get()[0].aclose()

    while (value := run(step())) is not None:
        try:
            yield value
        except GeneratorExit:
            # The collector may get here on any thread, the loop's included, so this must not wait.
            if not sys.is_finalizing():
                start(end())
            raise


class _Subject(Generic[S]):
    def __init__(self, twin: S) -> None:
        self.name, self._twin = twin.name, twin

    @property
    def token(self) -> str:
        """All that the session has seen. Another process can carry on from it."""

        async def token() -> str:
            return self._twin.token

        return run(token())

    forget = _on_the_loop(Subject.forget)
    send = _awaited(Subject.send)


class Session(_Subject[AsyncSession]):
    """An `AsyncSession` whose calls block. Threads may share it."""

    add = _awaited(AsyncSession.add)
    change = _awaited(AsyncSession.change)
    set = _awaited(AsyncSession.set)
    remove = _awaited(AsyncSession.remove)
    put = _awaited(AsyncSession.put)
    unset = _awaited(AsyncSession.unset)
    batch = _awaited(AsyncSession.batch)
    prepare = _on_the_loop(AsyncSession.prepare)
    claim = _awaited(AsyncSession.claim)
    claim_all = _awaited(AsyncSession.claim_all)
    keep = _awaited(AsyncSession.keep)
    keep_all = _awaited(AsyncSession.keep_all)
    release = _awaited(AsyncSession.release)
    checkout = _awaited(AsyncSession.checkout)
    erase = _awaited(AsyncSession.erase)
    read = _awaited(AsyncSession.read)
    outcome = _awaited(AsyncSession.outcome)
    receipt = _awaited(AsyncSession.receipt)

    def watch(self) -> Generator[Shown, None, None]:
        return each(self._twin.watch)

    def outbox(self, store: Store) -> "Outbox":
        return Outbox(run(self._twin.outbox(store)))


class Counter(_Subject[AsyncCounter]):
    """An `AsyncCounter` whose calls block. Threads may share it."""

    add = _awaited(AsyncCounter.add)
    prepare = _on_the_loop(AsyncCounter.prepare)
    take = _awaited(AsyncCounter.take)
    reset = _awaited(AsyncCounter.reset)
    read = _awaited(AsyncCounter.read)
    outcome = _awaited(AsyncCounter.outcome)


class Outbox:
    """An `AsyncOutbox` whose calls block. Threads may share it, but a forked process must open its own."""

    def __init__(self, twin: AsyncOutbox) -> None:
        self._twin = twin

    queue = _awaited(AsyncOutbox.queue)
    view = _on_the_loop(AsyncOutbox.view)
    flush = _awaited(AsyncOutbox.flush)
    dismiss = _awaited(AsyncOutbox.dismiss)
    close = _awaited(AsyncOutbox.close)

    def watch(self) -> Generator[View, None, None]:
        return each(self._twin.watch)

    def __enter__(self) -> "Outbox":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
