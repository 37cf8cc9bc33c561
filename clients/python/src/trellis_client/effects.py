"""What an edit does to an earlier one that it has seen."""

from .sealed import Edit, parts_of, takes
from .wire import Json


def replaces(removal: Json, part: Json) -> bool:
    if removal.get("item") != part.get("item") or removal["op"] in ("add", "change"):
        return False
    return removal["op"] == "remove" or (part["op"] != "remove" and removal.get("field") == part.get("field"))


def decreases(edit: Edit) -> list[Json]:
    return [part for part in parts_of(edit) if takes(part) == "part"]


def additions(edit: Edit) -> list[Json]:
    """The parts that put a quantity or a text on the list."""
    return [part for part in parts_of(edit) if part["op"] in ("set", "put") or takes(part) == "nothing"]


def takes_from(later: Edit, earlier: Edit) -> bool:
    lowered = [part.get("item") for part in decreases(later)]
    return any(
        (part["op"] != "put" and part.get("item") in lowered) or any(replaces(removal, part) for removal in parts_of(later))
        for part in additions(earlier)
    )


def undoes_a_decrease(later: Edit, earlier: Edit) -> bool:
    """That raises the item, unless the later edit has also seen the adds beneath the decrease."""
    return any(replaces(removal, part) for part in decreases(earlier) for removal in parts_of(later))


def only_undoes_a_decrease(later: Edit, earlier: Edit) -> bool:
    """Then it need not see the earlier edit: a decrease ends with the adds beneath it."""
    return undoes_a_decrease(later, earlier) and not takes_from(later, earlier)


def overtakes(later: Edit, earlier: Edit) -> bool:
    """Whether it replaces what the earlier edit puts in place of something. If each had seen the other, neither would stand."""
    replaced = {part.get("item") for part in parts_of(earlier) if takes(part) == "all"}
    return any(replaces(removal, part) for part in additions(earlier) if part.get("item") in replaced for removal in parts_of(later))
