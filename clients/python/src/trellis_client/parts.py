"""The parts of a token: what a node needs before it serves the session, and what the session's edits have seen.

A prefix makes a node take only one. Tokens of format 4, which begin with `A`, take no prefix and stay whole.
"""

from collections.abc import Iterable

NEEDS, SAW, MADE, SHOWN = "needs.", "saw.", "made.", "shown."
DIVISIBLE = ("B", "C", SHOWN)


def joined(tokens: Iterable[str]) -> str:
    return ",".join(filter(None, tokens))


def needs_of(tokens: str) -> str:
    return joined(_prefixed(NEEDS, token) for token in tokens.split(",") if not needs_nothing(token))


def sight_of(tokens: str) -> str:
    return joined(_prefixed(SAW, token) for token in tokens.split(",") if not sees_nothing(token))


def edit_of(answer: str) -> str:
    """Of an edit's answer, the part that has seen just that edit."""
    return MADE + whole(answer) if whole(answer).startswith(DIVISIBLE) else ""


def encloses(token: str) -> bool:
    """Whether it is of a repeated ordered operation, and has not seen what the answer shows."""
    return token.startswith("C")


def as_shown(token: str) -> str:
    return SHOWN + token if encloses(token) else token


def whole(tokens: str) -> str:
    return tokens.replace(NEEDS, "")


def needs_nothing(token: str) -> bool:
    return token.startswith((SAW, MADE))


def sees_nothing(token: str) -> bool:
    return token.startswith(NEEDS)


def _prefixed(prefix: str, token: str) -> str:
    return prefix + token if token.startswith(DIVISIBLE) else token
