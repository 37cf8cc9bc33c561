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
    """No attempt had any effect, and none ever will."""


class Unknown(TrellisError):
    """Some attempt may have taken effect, or may yet. To settle it, make the same call with this `id`."""

    def __init__(self, id: str, last: str) -> None:
        advice = f"it may or may not take effect, so send it again under the id {id}"
        super().__init__("unknown", f"{advice} (last attempt: {last})")
        self.args = (id, last)
        self.id = id
