"""An edit as every copy of it is sent, and as the text that every library writes and reads alike.

An edit's id, body, token and `after` fix its meaning, so any copy may go to any node at any time. Its text is `edit.`
and then JSON in URL-safe Base64. That has no comma, and no token begins so, so it can travel as a part of one.
"""

import base64
import json
import re
from collections.abc import Iterable
from contextlib import suppress
from typing import Literal

from .clock import plain_id
from .errors import Failed
from .wire import Json

Edit = Json
"""The body of the HTTP request, with `op` and the name of the `list` or `counter`. It is never changed in place.

Once it is stored, it has the id of the only `cluster` that it may go to."""

Takes = Literal["nothing", "part", "all"]
"""What an edit takes away: a decrease takes a part, and an edit that replaces what it has seen, all."""

PREFIX = "edit."
OPS = ("add", "change", "set", "remove", "put", "unset", "batch")
AMOUNTS = ("quantity", "by", "amount")
EDIT_FIELDS = frozenset(["op", "item", "field", "text", "edits", *AMOUNTS])
NOT_IN_BODY = ("list", "counter", "op", "cluster")
MAX_AFTER = 1000
TERMS = ("id", "token", "after", "only_seen", "writer", "cluster")


def takes(edit: Edit) -> Takes:
    match edit:
        case {"op": "batch", "edits": parts}:
            return "nothing" if all(takes(part) == "nothing" for part in parts) else "all"
        case {"op": "change", "by": int(by)} if by < 0:
            return "part"
        case {"op": "add" | "change"}:
            return "nothing"
    return "all"


def parts_of(edit: Edit) -> list[Json]:
    return list(edit.get("edits", [edit]))


def items_of(edit: Edit) -> set[str]:
    """The list's own fields count as an item without a name."""
    return set() if "counter" in edit else {str(part.get("item", "")) for part in parts_of(edit)}


def limited_to_seen(edit: Edit) -> Edit:
    return edit if takes(edit) == "nothing" else {**edit, "only_seen": True}


def is_empty(edit: Edit) -> bool:
    """Whether it only takes away, has seen nothing, and is yet to say that it means just that."""
    return edit.get("op") in ("remove", "unset") and not (edit["token"] or edit.get("after") or edit.get("only_seen"))


def without(edit: Edit, names: tuple[str, ...]) -> Json:
    return {name: value for name, value in edit.items() if name not in names}


def to_text(edit: Edit) -> str:
    """`await_after` is no part of its meaning, and earlier releases refuse it."""
    kept = {name: value for name, value in without(edit, ("await_after",)).items() if value or name not in TERMS}
    return PREFIX + base64.urlsafe_b64encode(json.dumps(kept, separators=(",", ":")).encode()).decode().rstrip("=")


def parse(text: str) -> Edit | None:
    if not text.startswith(PREFIX):
        return None
    with suppress(ValueError):
        match json.loads(base64.urlsafe_b64decode(text.removeprefix(PREFIX) + "==")):
            case {"op": op, "id": str(id)} as edit if op in OPS and plain_id(id) == id and _fits_a_header(edit.get("cluster", "")):
                return {**edit, "token": edit.get("token", "")}
    return None


def _fits_a_header(cluster: object) -> bool:
    return isinstance(cluster, str) and bool(re.fullmatch(r"[\w-]*", cluster, re.ASCII))


def check_amounts(fields: Json) -> None:
    # A node would take `None` for an amount that is left out.
    if any(type(fields[name]) is bool or not isinstance(fields[name], int) for name in fields.keys() & AMOUNTS):
        raise Failed("invalid", "give the amount as a whole number")


def spelled_out(fields: Json) -> Json:
    """A copy of the caller's edit, in which two that mean the same are equal."""
    if not isinstance(fields, dict) or fields.get("op") not in OPS or fields.keys() - EDIT_FIELDS:
        raise Failed("invalid", f"{fields!r:.100} is no edit; write one as {{'op': 'add', 'item': 'milk', 'quantity': 2}}")
    check_amounts(fields)
    # `str` would give an enum member's name, and not the text that is sent.
    edit: Json = {name: str.__str__(value) if isinstance(value, str) else value for name, value in fields.items() if value is not None}
    if edit["op"] == "add" and "item" in edit:
        edit.setdefault("quantity", 1)
    if "edits" in edit:
        edit["edits"] = [spelled_out(part) for part in edit["edits"]]
    return edit


def is_same_change(one: Edit, other: Edit) -> bool:
    first, second = (spelled_out({name: edit[name] for name in edit.keys() & EDIT_FIELDS}) for edit in (one, other))
    return first == second


def one_or_batch(edit: Json | Iterable[Json]) -> Json:
    return edit if isinstance(edit, dict) else {"op": "batch", "edits": edit}
