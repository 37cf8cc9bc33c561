"""The credential that requests show, and getting a new one when a node refuses it."""

import asyncio
import inspect
import time
from collections.abc import Awaitable, Callable

from .errors import Failed
from .tasks import in_thread, spawn

Credential = str | Callable[[], str] | Callable[[], Awaitable[str]]
"""A fixed text, or a function that gives a fresh one."""

# It must leave room in the head of a request.
MAX_LENGTH = 32 << 10


class Credentials:
    def __init__(self, source: Credential | None, timeout: float = 15.0) -> None:
        self._timeout = timeout
        self.current = _one_line(source) if isinstance(source, str) else ""
        self._refresh = source if callable(source) else None
        self._refreshing: asyncio.Task[None] | None = None

    def can_renew(self) -> bool:
        return self._refresh is not None

    async def renew(self, refused: str, until: float) -> None:
        """Calls that were refused together share one new credential. Each waits for it until its own deadline."""
        if self._refresh is None or self.current != refused:
            return
        task = self._refreshing
        if task is None or task.done() or task.get_loop() is not asyncio.get_running_loop():
            task = self._refreshing = spawn(asyncio.wait_for(self._fetch(self._refresh), self._timeout))
        try:
            await asyncio.wait_for(asyncio.shield(task), until - time.monotonic())
        except Exception as error:
            raise Failed("unauthenticated", f"the function that gives the credential has failed ({error!r})") from error

    async def _fetch(self, refresh: Callable[[], str | Awaitable[str]]) -> None:
        # It may block.
        given = await in_thread(refresh)
        self.current = _one_line(await given if inspect.isawaitable(given) else given)


def _one_line(credential: str) -> str:
    """No request could show any other text, so no node would ever ask for a new one."""
    if not ((text := credential.strip()).isascii() and text.isprintable() and len(text) <= MAX_LENGTH):
        raise ValueError("a credential must be one line of ASCII, of at most 32 KiB")
    return text
