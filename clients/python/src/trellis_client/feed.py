"""The receipts of all lists."""

import time
from dataclasses import dataclass

from .errors import Failed, Refused
from .retry import Cluster
from .shapes import Checkout, to_outcome
from .wire import Json


@dataclass(frozen=True)
class FedReceipt:
    list: str
    round: int
    checkout: Checkout | None
    """`None` if the list has been erased since. Its `stamp`, with the list's name, tells a repeat."""


@dataclass(frozen=True)
class Feed:
    receipts: list[FedReceipt]
    cursor: str
    """Store it once the receipts have been dealt with. Any process can go on from it."""
    more: bool
    """Further receipts are waiting."""


async def feed_page(cluster: Cluster, cursor: str, part: str, wait_s: int) -> Feed:
    if not isinstance(wait_s, int) or wait_s < 0:
        raise Refused("invalid", "give `wait_s` as a whole number of seconds")
    call = cluster.begin(part, "read")
    call.waits_until, call.until = time.monotonic() + wait_s, call.until + wait_s
    try:
        page = await cluster.send(call, "/v1/receipts", {"cursor": cursor, "part": part}, "receipts")
    except Failed as failure:
        raise call.error(failure) from None
    return Feed([_receipt(receipt) for receipt in page["receipts"]], page["cursor"], page["more"])


def _receipt(json: Json) -> FedReceipt:
    checkout = Checkout(json["shopper"], to_outcome(json["outcome"])) if "shopper" in json else None
    return FedReceipt(json["list"], json["outcome"]["round"], checkout)
