"""The Python client of Trellis.

A `Client` knows the nodes. A `Session` is one shopper's view of one list: it keeps the tokens and makes
the ids. A call returns an answer, or raises `Refused` (it had no effect) or `Unknown` (it may have).
"""

from .client import Client
from .clock import new_id
from .counters import Counter, CounterDecided, CounterOutcome, CounterShown, CounterState
from .errors import Refused, TrellisError, Unknown
from .lists import Decided, List, Outcome, Receipt, Session, Shown, Verdict
from .subject import Edited, Sync

__all__ = [
    "Client",
    "Counter",
    "CounterDecided",
    "CounterOutcome",
    "CounterShown",
    "CounterState",
    "Decided",
    "Edited",
    "List",
    "Outcome",
    "Receipt",
    "Refused",
    "Session",
    "Shown",
    "Sync",
    "TrellisError",
    "Unknown",
    "Verdict",
    "new_id",
]
