"""What lists and counters share: every request about one carries the session's tokens, and every change an id."""

from collections.abc import Generator
from contextlib import closing
from dataclasses import dataclass
from typing import Literal
from urllib.parse import quote, urlencode

from .ids import new_id
from .node import Json
from .retry import Cluster, Effect
from .tokens import Tokens

Sync = Literal["reachable", "all", "session"]
"""Whose edits an ordered operation sees beyond its session's: those of every region that answers in time,
those of every region (or else it is refused), or no one else's."""

# This many stay well within the 8 KiB that proxies commonly allow.
MOST_TOKENS_IN_URL = 32


@dataclass(frozen=True)
class Edited:
    id: str


class Subject:
    def __init__(self, cluster: Cluster, kind: str, name: str, token: str) -> None:
        self.name = name
        self._cluster = cluster
        self._path = f"/v1/{kind}/{quote(name, safe='')}"
        self._tokens = Tokens(token)

    @property
    def token(self) -> str:
        """All that the session has seen. Another process can carry on from it."""
        return ",".join(self._tokens.held())

    def forget(self) -> None:
        """Drops what the session has seen: the way on after `session_lost`."""
        self._tokens.clear()

    def _edit(self, verb: str, id: str | None, **fields: object) -> Edited:
        return Edited(self._post(verb, "edit", id, fields)["id"])

    def _post(self, verb: str, effect: Effect, id: str | None, fields: Json) -> Json:
        sent = self._tokens.held()
        body = {**fields, "id": id or new_id(), "token": ",".join(sent)}
        answer = self._cluster.call(self.name, f"{self._path}/{verb}", body, effect)
        self._tokens.answered(sent, answer["token"])
        return answer

    def _read(self, ordered: bool) -> Json:
        return self._get("", self._few_tokens(), **({"ordered": "true"} if ordered else {}))

    def _outcome(self, id: str) -> Json:
        outcome: Json = self._get(f"/outcomes/{quote(id, safe='')}", self._few_tokens())["outcome"]
        return outcome

    def _follow(self) -> Generator[Json, None, None]:
        covered: list[str] = []

        def path() -> str:
            covered[:] = self._few_tokens()
            return self._url("/watch", covered)

        with closing(self._cluster.follow(self.name, path)) as events:
            for event in events:
                self._tokens.answered(covered, event["token"])
                covered[:] = [event["token"]]
                yield event

    def _few_tokens(self) -> list[str]:
        """Many concurrent calls leave more tokens than a URL can carry, so reads join them first."""
        tokens = self._tokens.held()
        while len(tokens) > MOST_TOKENS_IN_URL:
            tokens[:MOST_TOKENS_IN_URL] = [self._get("", tokens[:MOST_TOKENS_IN_URL])["token"]]
        return tokens

    def _get(self, rest: str, sent: list[str], **options: str) -> Json:
        answer = self._cluster.call(self.name, self._url(rest, sent, **options))
        self._tokens.answered(sent, answer["token"])
        return answer

    def _url(self, rest: str, tokens: list[str], **options: str) -> str:
        return f"{self._path}{rest}?{urlencode({'token': ','.join(tokens), **options})}"
