"""The parts of a token: what a node needs before it serves the session, and what the session's edits have seen.

A prefix makes a node take only one. Tokens of format 4, which begin with `A`, take no prefix and stay whole.
"""

from collections.abc import Iterable

NEEDS, SAW, MADE, SHOWN, MAYBE, RUN = "needs.", "saw.", "made.", "shown.", "maybe.", "run."
DIVISIBLE = ("B", "C", SHOWN)


def joined(tokens: Iterable[str]) -> str:
    return ",".join(filter(None, tokens))


def needs_of(tokens: str) -> str:
    return joined(_prefixed(NEEDS, token) for token in tokens.split(",") if not needs_nothing(token))


def sight_of(tokens: str) -> str:
    return joined(_prefixed(SAW, token) for token in tokens.split(",") if not sees_nothing(token))


def maybe_of(tokens: str) -> str:
    """An edit under these gets `stale_token` if it matters whether it has seen what they have."""
    return joined(MAYBE + token for token in sight_of(tokens).split(",") if needs_nothing(token))


def without_maybe(tokens: str) -> str:
    return joined(token for token in tokens.split(",") if not token.startswith(MAYBE))


def as_foreign(answer: str) -> str:
    """What the answer to another's text needs. The prefix is doubled, so that a read does not take the preparer's edits for the session's."""
    return NEEDS + NEEDS + answer if answer.startswith(DIVISIBLE) else answer


def is_foreign(token: str) -> bool:
    return token.startswith(NEEDS + NEEDS)


def for_a_read(tokens: str) -> str:
    """The list will show all that they need. Whole, they tell which edits a rescue can send again."""
    return joined(token if is_foreign(token) else whole(token) for token in tokens.split(","))


def edit_of(answer: str) -> str:
    """Of an edit's answer, the part that has seen just that edit."""
    return MADE + whole(answer) if whole(answer).startswith(DIVISIBLE) else ""


def run_of(answer: str) -> str:
    """Of an edit's answer, the part that tells that edit from others' in a list's token."""
    return RUN + whole(answer) if whole(answer).startswith(DIVISIBLE) else ""


def encloses(token: str) -> bool:
    """Whether it is of a repeated ordered operation, and has not seen what the answer shows."""
    return token.startswith("C")


def as_shown(token: str) -> str:
    return SHOWN + token if encloses(token) else token


def whole(tokens: str) -> str:
    return tokens.replace(NEEDS, "")


def needs_nothing(token: str) -> bool:
    return token.startswith((SAW, MADE, MAYBE))


def sees_nothing(token: str) -> bool:
    return token.startswith(NEEDS)


def _prefixed(prefix: str, token: str) -> str:
    return prefix + token if token.startswith(DIVISIBLE) else token
