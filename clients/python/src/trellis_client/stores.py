"""Where an outbox keeps its edits."""

import os
import sqlite3
from collections.abc import Callable
from contextlib import closing
from typing import Protocol

from .fork_guard import without_forks


class Store(Protocol):
    def update(self, key: str, change: Callable[[str | None], str]) -> None:
        """Replaces the text under `key` by what `change` makes of it, atomically, and returns once that is durable.

        If `change` raises, it stores nothing and raises that. It may block, and is called on any thread.
        """


def change_if_different(store: Store, key: str, change: Callable[[str | None], str]) -> str:
    """Gives the new text. If that is the old one, it makes the step fail, so that a mere look costs no write."""
    new, is_same = "", False

    def changed(old: str | None) -> str:
        nonlocal new, is_same
        is_same = False
        if is_same := (new := change(old)) == old:
            raise _Unchanged
        return new

    try:
        store.update(key, changed)
    except Exception:
        if not is_same:
            raise
    return new


class _Unchanged(Exception):
    pass


class SqliteStore:
    """A table in an SQLite file. Any number of lists and processes may share it."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        if os.fspath(path) in ("", ":memory:"):
            raise ValueError("give the path of a file: each step opens the database anew")
        self._path = os.path.abspath(path)

    def update(self, key: str, change: Callable[[str | None], str]) -> None:
        with without_forks(), closing(sqlite3.connect(self._path, timeout=60)) as database, database:
            database.execute("PRAGMA synchronous = EXTRA")
            database.execute("BEGIN IMMEDIATE")
            database.execute("CREATE TABLE IF NOT EXISTS trellis_outboxes (key TEXT PRIMARY KEY, state TEXT NOT NULL)")
            (old,) = database.execute("SELECT state FROM trellis_outboxes WHERE key = ?", [key]).fetchone() or [None]
            if (new := change(old)) != old:
                database.execute("REPLACE INTO trellis_outboxes VALUES (?, ?)", [key, new])
