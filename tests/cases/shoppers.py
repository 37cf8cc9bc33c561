"""Random users of one list through one library, and a model of what each was shown and did.

Each add of an item has a power of four of its own, so a quantity tells just which adds it is made of.
"""
import random
import tempfile
from dataclasses import dataclass, field

from apps_kit import add, remove
from rig import need, within


def adds_in(items):
    return {(item, 1 << bit) for item, quantity in items.items() for bit in range(quantity.bit_length()) if quantity >> bit & 1}


@dataclass
class User:
    app: object
    knows: set = field(default_factory=set)
    """The adds that its next removal must take: those that it was shown or has made."""
    session_knows: set = field(default_factory=set)
    """Of a tab: those that a removal must take which it prepares through its session."""
    saw_go: set = field(default_factory=set)


@dataclass
class Store:
    folder: str
    tabs: list = field(default_factory=list)
    queued: set = field(default_factory=set)
    removed: set = field(default_factory=set)
    """Items. Under a queued removal, a view only estimates what that will leave."""


class Household:
    """`open_app` starts a process. In a secured cluster, that has a method `log_in`, without which its credential expires."""

    def __init__(self, name, seed, folder, open_app):
        self.name, self.random, self.open_app = name, random.Random(seed), open_app
        self.added, self.taken, self.unsent, self.sent, self.steps = set(), set(), [], [], []
        self.stores = [Store(tempfile.mkdtemp(dir=folder)) for _ in range(2)]
        for store in self.stores:
            store.tabs = [self.open_tab(store) for _ in range(2)]
        self.device, self.worker = User(open_app(name, credential_lasts_s=2)), open_app(name)

    def check(self, holds, why):
        need(holds, f"{self.name}: {why}, after {self.steps}")

    def open_tab(self, store):
        tab = User(self.open_app(self.name))
        tab.app.must("outbox", store.folder)
        self.look(store, tab)
        return tab

    def step(self):
        store = self.random.choice(self.stores)
        tab = store.tabs[number := self.random.randrange(2)]
        kind = self.random.choices(["queue", "look", "kill", "prepare", "read", "send", "send itself", "tab prepares", "claim"], [8, 5, 1, 4, 1, 3, 1, 3, 1])[0]
        self.steps.append(f"{self.stores.index(store)}.{number} {kind}" if kind in ("queue", "look", "kill", "tab prepares") else kind)
        match kind:
            case "queue":
                if self.random.random() < .7:
                    self.look(store, tab)
                before = set(self.added)
                tab.app.must("queue", parts := self.edit(tab, store.removed))
                if [part["op"] for part in parts] == ["remove"] and self.random.random() < .5:
                    # A double click.
                    tab.app.must("queue", parts)
                store.queued |= self.added - before
                tab.session_knows |= self.added - before
            case "tab prepares":
                self.prepare_in(store, tab)
            case "look":
                self.look(store, tab)
            case "kill":
                tab.app.close()
                store.tabs[number] = self.open_tab(store)
            case "prepare":
                self.unsent.append(self.device.app.must("prepare", self.edit(self.device, set()), writer="device"))
            case "read" | "claim":
                if self.device.app.log_in:
                    self.device.app.log_in()
                if shown := self.device.app.call(kind, *["jam", "device"] * (kind == "claim")).get("answer"):
                    self.device.knows |= adds_in(shown["list"]["items"])
            case "send" if self.unsent:
                self.send(self.random.choice(self.unsent + self.sent[-2:]))
            case "send itself" if self.unsent:
                self.device.app.call("send", self.unsent[-1])

    def prepare_in(self, store, tab):
        """Without another look. What it has queued is the session's only after a flush."""
        shown = sorted({item for item, _ in tab.session_knows - self.taken} - store.removed)
        if shown and "answer" in tab.app.call("flush", seconds=1):
            self.unsent.append(tab.app.must("prepare", remove(shown[-1]), writer="tab"))
            self.taken |= {it for it in tab.session_knows if it[0] == shown[-1]}
            self.steps[-1] += f" remove {shown[-1]}"

    def edit(self, user, removed):
        """An add, a removal, or both in a batch, as for a rename."""
        shown = sorted({item for item, _ in user.knows - self.taken} - removed)
        parts = []
        if shown and self.random.random() < .5:
            parts.append(remove(item := self.random.choice(shown[-3:])))
            removed.add(item)
            self.taken |= {it for it in user.knows if it[0] == item}
        if not parts or self.random.random() < .6:
            item = f"item-{len(self.added) // 4 + self.random.randrange(2):02}"
            parts.append(add(item, 4 ** sum(it[0] == item for it in self.added)))
            user.knows.add(new := (item, parts[-1]["quantity"]))
            self.added.add(new)
        self.steps[-1] += f" {[tuple(part.values()) for part in parts]}"
        return parts

    def look(self, store, tab):
        view = tab.app.must("view")
        shown, known = ({it for it in adds if it[0] not in store.removed} for adds in (adds_in(view["list"]["items"]), tab.knows))
        self.check(not view["failed"], f"queued edits have failed: {view['failed']}")
        self.check(shown <= self.added, f"a view shows {shown - self.added}, which nobody has added")
        self.check(known - shown <= self.taken, f"a view has lost {known - shown - self.taken}, which nobody has removed")
        self.check(not shown & tab.saw_go, f"{shown & tab.saw_go} has come back into a view")
        tab.knows, tab.saw_go = shown, tab.saw_go | known - shown
        tab.session_knows |= shown

    def send(self, text):
        if "answer" in self.worker.call("send", text) and text in self.unsent:
            self.unsent.remove(text)
            self.sent.append(text)

    def sends_the_rest(self):
        for text in list(self.unsent):
            self.send(text)
        return not self.unsent

    def finish(self):
        """For when all faults are over."""
        for store in self.stores:
            store.tabs.pop().app.close()
            app = store.tabs[0].app
            app.must("flush", seconds=90)
            shown = within(30, lambda app=app: app.call("read").get("answer"))
            self.check(shown, "no read is answered")
            missing = store.queued - self.taken - adds_in(shown["list"]["items"])
            self.check(not missing, f"after a flush the session does not show the queued {missing}")
        self.check(within(60, self.sends_the_rest), "prepared edits are never answered")
        due = self.added - self.taken
        for store in self.stores:
            tab = store.tabs[0]
            within(30, lambda tab=tab: adds_in(tab.app.viewed()) == due)
            shown = adds_in(tab.app.viewed())
            self.check(shown == due, f"in the end a view lacks {due - shown or 'nothing'}, and has {shown - due or 'nothing'} too many")
            self.look(store, tab)
