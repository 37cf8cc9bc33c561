"""The Python client of Trellis.

A `Client` knows the nodes. A `Session` is one shopper's view of one list: it keeps the tokens and makes
the ids. A call returns an answer, or raises `Refused` (it had no effect) or `Unknown` (it may have).
Their calls block. `AsyncClient` gives the same for asyncio.
"""

from .blocking import Counter, Outbox, Session
from .client import AsyncClient, Client
from .clock import new_id
from .counters import (
    AsyncCounter,
    CounterDecided,
    CounterOutcome,
    CounterShown,
    CounterState,
)
from .errors import Refused, TrellisError, Unknown
from .feed import FedReceipt, Feed
from .lists import AsyncSession
from .outbox import AsyncOutbox, FailedEdit, View
from .shapes import Checkout, Decided, List, Outcome, Receipt, Shown, Verdict
from .stores import SqliteStore, Store
from .subject import Edited, Sync
from .watches import News

__all__ = [
    "AsyncClient",
    "AsyncCounter",
    "AsyncOutbox",
    "AsyncSession",
    "Checkout",
    "Client",
    "Counter",
    "CounterDecided",
    "CounterOutcome",
    "CounterShown",
    "CounterState",
    "Decided",
    "Edited",
    "FailedEdit",
    "FedReceipt",
    "Feed",
    "List",
    "News",
    "Outbox",
    "Outcome",
    "Receipt",
    "Refused",
    "Session",
    "Shown",
    "SqliteStore",
    "Store",
    "Sync",
    "TrellisError",
    "Unknown",
    "Verdict",
    "View",
    "new_id",
]
