"""What can be told of a list's edit without asking a node."""

from .errors import Failed
from .sealed import EDIT_FIELDS, Edit, parts_of
from .wire import MAX_REQUEST_BYTES, Json, encode, size_of

MAX_BATCH = 100
MAX_AMOUNT = 1_000_000_000
# The bounds of each number, and of each text's length in bytes.
_BOUNDS = {
    "item": (1, 256),
    "field": (1, 256),
    "writer": (1, 64),
    "text": (0, 4096),
    "quantity": (1, MAX_AMOUNT),
    "by": (-MAX_AMOUNT, MAX_AMOUNT),
}


def is_valid(edit: Edit) -> bool:
    """No node takes one that is not. A prepared edit must not name it: no other session would know that it need not wait."""
    if "counter" in edit:
        return True
    try:
        check_shape({name: edit[name] for name in edit.keys() & EDIT_FIELDS})
        fits = size_of(encode(edit)) <= MAX_REQUEST_BYTES
    except Failed:
        return False
    values = [(_BOUNDS[name], part[name]) for part in [edit, *edit.get("edits", [])] for name in part.keys() & _BOUNDS]
    are_bounded = all(least <= (size_of(it) if isinstance(it, str) else it) <= most for (least, most), it in values)
    return fits and are_bounded and 1 <= len(parts_of(edit)) <= MAX_BATCH


def check_shape(edit: Json) -> None:
    """An edit of the wrong shape could not be shown. What its values may be is for a node to judge."""
    if (edit["op"] == "batch") != (edit.keys() == {"op", "edits"}):
        raise Failed("invalid", "a batch has `edits`, and nothing else")
    for part in edit["edits"] if edit["op"] == "batch" else [edit]:
        shape = {"op": str, "item": str, **_FIELDS.get(part["op"], {"": object})}
        given = {"item": "", **part} if "field" in shape else part
        if given.keys() != shape.keys() or not all(isinstance(given[name], kind) for name, kind in shape.items()):
            raise Failed("invalid", f"{part!r:.100} lacks a field, has one too many, or has one of the wrong type")


_FIELDS: dict[str, dict[str, type]] = {
    "add": {"quantity": int},
    "change": {"by": int},
    "set": {"quantity": int},
    "remove": {},
    "put": {"field": str, "text": str},
    "unset": {"field": str},
}
