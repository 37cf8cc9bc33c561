"""State that a forked process must not share with its parent.

Two processes on one socket read each other's answers, and a lock that another thread held at the fork is never
released. Servers that fork in C skip Python's hooks, so this goes by the pid.
"""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class PerProcess(Generic[T]):
    def __init__(self, first: T, inherit: Callable[[T], T]) -> None:
        """`inherit` makes a child's value from its parent's, and must take no lock."""
        self._inherit = inherit
        self._latest = os.getpid(), first
        self._heirs: dict[int, T] = {}

    def get(self) -> T:
        pid, (owner, value) = os.getpid(), self._latest
        if owner != pid:
            # Threads that get here together must all end with the same value.
            value = self._heirs.setdefault(pid, self._inherit(value))
            self._latest = pid, value
            for ancestor in self._heirs.copy().keys() - {pid}:
                self._heirs.pop(ancestor, None)
        return value
