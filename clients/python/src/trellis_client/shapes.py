"""What the answers about a list hold."""

import dataclasses
from dataclasses import dataclass
from typing import Literal

from .wire import Json

Verdict = Literal["won", "lost", "absent", "released", "not_held", "erased", "changed", "kept"]


@dataclass(frozen=True)
class List:
    items: dict[str, int]
    claims: dict[str, str]
    """The shopper who holds each claimed item. The name is empty if an accepted loss has left it unknown."""
    round: int
    position: int
    """How many ordered operations the list has taken."""
    fields: dict[str, str] = dataclasses.field(default_factory=dict)
    item_fields: dict[str, dict[str, str]] = dataclasses.field(default_factory=dict)
    """The fields of each item that has any, whatever its quantity."""
    claim_ends: dict[str, int] = dataclasses.field(default_factory=dict)
    """When each claim that expires is due to end, in Unix milliseconds."""


@dataclass(frozen=True)
class Receipt:
    items: dict[str, int]
    claims: dict[str, str]
    fields: dict[str, str] = dataclasses.field(default_factory=dict)
    item_fields: dict[str, dict[str, str]] = dataclasses.field(default_factory=dict)


@dataclass(frozen=True)
class Outcome:
    verdict: Verdict
    position: int
    round: int
    stamp: str
    """Unique, and sortable as text."""
    holder: str | None
    """Of a claim that was won or lost."""
    quantity: int | None
    """Of a claim that was won."""
    receipt: Receipt | None
    """Of a checkout that was won."""
    quantities: dict[str, int] | None = None
    """Of a claim of several items that was won."""
    item: str | None = None
    """Of one that was not: the first item in the way. Of a keep: the first that is not held."""


@dataclass(frozen=True)
class Checkout:
    shopper: str
    outcome: Outcome
    """It has the receipt."""


@dataclass(frozen=True)
class Decided:
    id: str
    outcome: Outcome
    unheard: list[str]
    """The regions whose latest edits the operation may have missed."""
    list: List | None
    """The agreed list right after the step, unless the call was `brief`."""


@dataclass(frozen=True)
class Shown:
    unheard: list[str]
    """Of an ordered read: the regions whose latest edits it may have missed."""
    unverified: bool
    """The replica has restarted and reaches no peer, so its disk might be an old one."""
    list: List


def to_list(json: Json) -> List:
    # A watch keeps its last list to compare, and the caller may change this one.
    ends = dict(json.get("claim_ends", {}))
    return List(dict(json["items"]), dict(json["claims"]), json["round"], json["position"], *_fields(json), ends)


def _fields(json: Json) -> tuple[dict[str, str], dict[str, dict[str, str]]]:
    return dict(json.get("fields", {})), {item: dict(fields) for item, fields in json.get("item_fields", {}).items()}


def to_shown(json: Json) -> Shown:
    return Shown(json.get("unheard", []), json.get("unverified", False), to_list(json["list"]))


def to_outcome(json: Json) -> Outcome:
    receipt = json.get("receipt")
    return Outcome(
        verdict=json["verdict"],
        position=json["position"],
        round=json["round"],
        stamp=json["stamp"],
        holder=json.get("holder"),
        quantity=json.get("quantity"),
        quantities=json.get("quantities"),
        item=json.get("item"),
        receipt=Receipt(receipt["items"], receipt["claims"], *_fields(receipt)) if receipt else None,
    )
