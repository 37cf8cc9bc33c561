"""Failures, sorted by what the caller may conclude from them."""


class TrellisError(Exception):
    """`code` is spelled as in the HTTP API, and `message` says what to do next."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class Refused(TrellisError):
    """Nothing that was sent for this call, or before it under its id, had any effect or ever will."""


class Unknown(TrellisError):
    """Some attempt may have taken effect, or may yet. To settle it, make the same call with this `id`.

    A call under an id that the caller gave may not be the first, so it fails in this way too. `last` is the code of
    the last attempt. To repeat an edit at another `Client`, open the session with `token`.
    """

    def __init__(self, id: str, last: str, reason: str, token: str = "") -> None:
        too_late = last in ("id_expired", "token_too_old")
        advice = "read the list: it is too late to settle it" if too_late else "send it again"
        if last == "stale_token":
            advice = "read the list, and if you still mean it, send it again"
        attempt = f"last attempt: {last}: {reason}"
        told = f"it may or may not take effect, so {advice} under the id {id}"
        if last == "outcome_erased":
            told = f"it ran under the id {id}, but its list has since been erased, and so has its outcome"
        super().__init__("unknown", f"{told} ({attempt})")
        self.args = (id, last, reason, token)
        self.id = id
        self.last = last
        self.reason = reason
        self.token = token


class Failed(TrellisError):
    """One attempt's failure. What the caller may conclude depends on the others, so this never reaches it."""

    def __init__(self, code: str, message: str, token: str = "", unix_millis: int = 0) -> None:
        """The node would take the edit with this `token`, or under a new id of the time `unix_millis`."""
        super().__init__(code, message)
        self.token, self.unix_millis = token, unix_millis

    def is_curable(self, code: str | None) -> bool:
        """Whether it has this code, and other edits can cure it. They cannot if it is about the age of the id."""
        return self.code == code and not self.unix_millis


class Oversize(Failed):
    """Unlike a full list's `too_large`, this one holds at every node and for ever."""

    def __init__(self) -> None:
        super().__init__("too_large", "a request takes at most 1 MiB; send less at once")
