"""The rows of `cases.md`."""

import re
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Case:
    call: str
    id: str
    meets: tuple[str, ...]
    attempts: tuple[str, ...]
    told: str

    def __str__(self):
        return f"{self.call} ({self.id or 'no'} id) that meets {' '.join(self.meets) or 'nothing'}"

    def lasts_until_deadline(self):
        return self.attempts[-1:] == ("…",)

    def allows(self, requests):
        """Whether the gateway's log has the attempts of this case."""
        nodes = list(dict.fromkeys(request["node"] for request in requests))
        ids = list(dict.fromkeys(request.get("id") for request in requests))
        made = [
            "ABC"[nodes.index(it["node"])] + "'" * ids.index(it.get("id")) + "*" * bool(it.get("only_seen")) for it in requests
        ]
        patterns = {"…": "( .)+", "?": " [ABC]", "?*": r" [ABC]\*"}
        pattern = "".join(patterns.get(attempt, " " + re.escape(attempt)) for attempt in self.attempts)
        return re.fullmatch(pattern, "".join(f" {attempt}" for attempt in made)) is not None


def read():
    lines = (Path(__file__).parent / "cases.md").read_text(encoding="utf-8").splitlines()
    rows = [[cell.strip() for cell in line.split("|")[1:-1]] for line in lines if line.startswith("| ")]
    cases = [row for row in rows if len(row) == 5 and row[0] != "Call"]
    return [Case(call, id, tuple(meets.split()), tuple(attempts.split()), told) for call, id, meets, attempts, told in cases]
