"""A model of one list: every edit that has been made of it, and what each must and may have taken away.

Each add, set and decrease of an item has a power of four of its own, so a quantity tells just which edits it is made of.
"""
from dataclasses import dataclass, field
from typing import NamedTuple

DECREASES, INCREASES = [4**n for n in range(3)], [4**n for n in range(3, 15)]


class Mark(NamedTuple):
    item: str
    op: str
    amount: int


@dataclass
class Sight:
    """What a session, or the caller of an outbox, has been shown and has done."""

    knows: set = field(default_factory=set)
    """Its next removal must take these."""
    may_know: set = field(default_factory=set)
    """It may take these too, such as a set that a larger one hid."""
    needs: set = field(default_factory=set)
    """Its next list must have these, unless somebody has taken them."""
    saw_go: set = field(default_factory=set)
    """Its next list must not have these."""

    def items(self):
        return sorted({it.item for it in self.knows - self.saw_go if it.op != "change"})


class Ledger:
    def __init__(self, check):
        self.check, self.made, self.bought = check, set(), set()
        self.taken, self.maybe_taken = set(), set()
        # Of each decrease, the increases that it has surely seen, and all that it may have.
        self.beneath = {}

    def new_mark(self, item, op):
        """`None` if the item has no room for another."""
        used = {it.amount for it in self.made if it.item == item}
        free = [amount for amount in (DECREASES if op == "change" else INCREASES) if amount not in used]
        return Mark(item, op, free[0]) if free else None

    def edit(self, sight, item, op, mark):
        """Gives what it must take."""
        sure, possible = ({it for it in marks if it.item == item} for marks in (sight.knows, sight.knows | sight.may_know))
        if mark:
            self.made.add(mark)
            sight.knows.add(mark)
        if op == "change":
            self.beneath[mark] = [{it for it in marks if it.op != "change"} for marks in (sure, possible)]
        if op in ("add", "change"):
            return set()
        self.taken |= sure
        self.maybe_taken |= possible
        return sure

    def marks_in(self, items):
        marks = set()
        for item, quantity in items.items():
            decreased = -quantity % INCREASES[0]
            found = {it for it in self.made if it.item == item and it.amount & (quantity + 2 * decreased)}
            self.check(sum(it.amount for it in found) == quantity + 2 * decreased, f"no edits that count once make {quantity} of {item}")
            marks |= found
        return marks

    def hidden_by(self, shown):
        """What a list may hold and not show: a set beside a larger one, and a decrease without its increases."""
        largest = {it.item: it.amount for it in sorted(shown) if it.op == "set"}
        sets = {it for it in self.made if it.op == "set" and it.amount < largest.get(it.item, 0)}
        return sets | {it for it, (sure, _) in self.beneath.items() if not sure & shown}

    def show(self, what, sight, items, only=None):
        """Checks a list, or the quantity of `only` one item, and gives its marks."""
        shown = self.marks_in(items)
        lost = {it for it in sight.needs if only in (None, it.item)} - shown - self.hidden_by(shown)
        self.check(lost <= self.maybe_taken, f"{what} has lost {lost - self.maybe_taken}, which nobody has removed")
        self.check(not shown & sight.saw_go, f"{shown & sight.saw_go} has come back into {what}")
        sight.saw_go |= lost
        sight.needs |= shown
        sight.may_know |= self.hidden_by(shown)
        return shown

    def buy(self, sight, receipt):
        bought = self.show("a receipt", sight, receipt)
        self.check(not bought & self.bought, f"{bought & self.bought} is in two receipts")
        for marks in self.bought, self.taken, self.maybe_taken, sight.saw_go:
            marks.update(bought)
        self.maybe_taken |= self.hidden_by(bought)

    def faults_of_last(self, items):
        """What a list lacks, and what it has too many, once every edit has reached it."""
        shown = self.marks_in(items)
        hidden = self.hidden_by(shown)
        baseless = {it for it, (_, possible) in self.beneath.items() if not possible & (shown | hidden - self.taken)}
        return self.made - self.maybe_taken - shown - hidden, shown & (self.taken | baseless)
