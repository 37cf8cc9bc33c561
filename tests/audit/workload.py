"""What the shoppers do. It is made so that every answer can be judged exactly. An item's first letter says how:

t  a tally. Its increases are distinct powers of three, so a quantity tells which count, and whether any counts twice. Anybody removes or buys it.
   Its fields, and the list's, get texts that no other put has.
s  a script. One writer edits it in every way, so its quantity after each edit is known. Nobody buys it.
r  a race from the table of concurrent edits. Its name says how many edits it gets, and how it must end.
m  a sum. Many change it at once, far above zero, so in the end it is the sum of the changes. So is a counter, less what was taken.
x  ballast, which only makes a list's past large. It is left out of the record, and `status --verify` alone compares it.
"""

import asyncio, os
from random import Random
import erasing
from apps import BackEnd
from client import Client, code_of, token_of
from record import DOUBTS, EDITS

RETRY_FOR_S = 45  # An id may be sent again for a minute.
FINAL = {"token_too_old", "invalid", "id_reused", "id_expired", "too_large", "session_lost"}

# The quantity at first; what each of some sessions does, having seen only that; what is added after all of them; and the quantity in the end.
# After `forget` a session has seen nothing, and after `recall` the first add again. `repeat` sends that add again under its id.
RACES = [
    (5, [[("change", -1)], [("remove", 0), ("add", 1)]], 0, 1),
    (5, [[("change", -1)], [("set", 3)]], 0, 3),
    (5, [[("remove", 0)], [("change", 1)]], 0, 1),
    (1, [[("set", 3)], [("set", 5)], [("change", 1)]], 0, 6),
    (1, [[("change", -1)], [("change", -1)]], 1, 1),
    (9, [[("change", -2)], [("change", -3)]], 0, 4),
    (5, [[("change", -1)], [("remove", 0)]], 2, 2),
    (5, [[("forget", 0), ("change", -3), ("change", 7)]], 0, 12),
    (1, [[("set", 5), ("change", -1)]], 0, 4),
    (1, [[("forget", 0), ("add", 2)]], 0, 3),
    (1, [[("forget", 0), ("add", 101), ("recall", 0), ("change", -1)], [("change", -1)]], 0, 100),
    (5, [[("forget", 0), ("repeat", 0), ("change", -1)]], 0, 4),
]
RACES_BEFORE_FORMAT_6 = [(1, [[("change", -1), ("add", 1)], [("change", -1)]], 0, "0|1")]
RACES_FROM_FORMAT_6 = [
    (1, [[("change", -1), ("add", 1)], [("change", -1)]], 0, 1),
    (1, [[("change", -5)], [("add", 3)]], 0, 3),
    (4, [[("set", 3), ("change", -9)], [("add", 2)]], 0, 2),
]

# Each of these has a list of its own. It may end in several ways, by what the checkout saw, and each is given as bought/left.
CHECKOUT_RACES = [
    (5, [[("checkout", 0)], [("change", 1)]], 0, "5/1|6/0"),
    (5, [[("checkout", 0)], [("change", -1)]], 1, "5/1|4/1"),
    (5, [[("checkout", 0)], [("remove", 0)]], 0, "5/0|0/0"),
    (5, [[("change", -1)], [("checkout", 0), ("add", 1)]], 0, "5/1|4/1"),
    (5, [[("change", -1)], [("checkout", 0), ("set", 3)]], 0, "5/3|4/3"),
    (5, [[("change", -2), ("forget", 0), ("checkout", 0)]], 0, "0/3|3/0|5/0"),
    (1, [[("add", 5), ("change", -3), ("forget", 0), ("checkout", 0)]], 0, "0/3|1/2|2/1|3/0|5/0|6/0"),
]

# The same for items with hundreds of edits that stand. First several sessions build the item up to 321, in one of two ways.
BUILDS = [[[("add", 1)] * 80] * 4, [[("add", 3), ("change", -1)] * 40] * 4]
LONG_RACES = [
    (1, [[("remove", 0)], [("add", 1)] * 270], 0, 270),
    (1, [[("set", 7)], [("set", 4)], [("change", 2)] * 130, [("change", 1)] * 130], 0, 397),
    (1, [[("change", -1)] * 160, [("change", -1)] * 161], 1, 1),
    (1, [[("change", -1)], [("remove", 0), ("add", 1)]], 0, 1),
    (1, [[("change", -300)], [("change", -300)]], 1, 1),
    (1, [[("change", -2)] * 100, [("remove", 0)]], 2, 2),
    (1, [[("change", -1)] * 100, [("change", 5), ("change", -4)] * 60, [("add", 1)] * 50], 0, 331),
]
LONG_RACES_FROM_FORMAT_6 = [
    (1, [[("change", -400), ("add", 1)], [("change", -1)] * 100, [("add", 1)] * 50], 0, 51),
    (1, [[("change", -5)] * 80, [("add", 1)] * 130, [("add", 2)] * 70], 0, 270),
    (1, [[("change", -7), ("add", 2)] * 70] * 2, 0, 4),
]


def drawn_race(random: Random) -> tuple[int, list[list[tuple[str, int]]], int, int]:
    """Decreases take as much as they can from what they saw. No other session can use a session's own adds, so those go first."""
    first, last, left, wanted = random.randint(1, 9), random.randint(0, 2), 0, 0
    branches = [[("change", random.randint(1, 9) * random.choice([1, -1])) for _ in range(random.randint(1, 5))] for _ in range(random.randint(2, 4))]
    for branch in branches:
        own = 0
        for _, by in branch:
            own, wanted = max(0, own + by), wanted + max(0, -by - own)
        left += own
    return first, branches, last, left + max(0, first - wanted) + last


def takes(verb, body):
    if verb == "batch":
        return any(takes(part["op"], part) for part in body["edits"])
    return verb in ("remove", "set", "put", "unset") or body.get("by", 0) < 0


def items_of(body):
    return {part.get("item") for part in body.get("edits", [body])}


def batch(edits):
    return "batch", {"edits": [{"op": verb, **body} for verb, body in edits]}


class Over(Exception):
    """The session cannot go on."""


class Session:
    def __init__(self, shop, name, style=None):
        self.shop, self.client, self.random, self.name = shop, shop.client, shop.client.random, name
        self.node, self.roams = self.client.any_node(), self.random.choice([0, 0.1, 0.6])
        self.style = style or self.random.choice(["id", "id", "id writer", "id writer number", "writer number"])
        self.writer, self.number, self.tokens, self.shown = self.client.unique(), 0, [], None
        self.last_read, self.unread = [], []  # The token of the last read that covered the session, and the repeats of its edits since.

    def chance(self, share):
        return self.random.random() < share

    def view(self):
        return self.shown["answer"]["list"] if self.shown else {"items": {}, "claims": {}, "round": 0}

    def aside(self, seconds, verb, body, tokens, node=None):
        self.shop.later(seconds, node, self.name, verb, body, list(tokens))

    def delay(self):
        return self.random.choice([0, 0.05, 0.3, 2, 10, RETRY_FOR_S - 10]) * self.random.random()

    async def send(self, verb, body, tokens=None):
        tokens = list(self.tokens if tokens is None else tokens)
        if self.chance(self.roams) or self.node not in self.client.nodes:
            self.node = self.client.any_node()
        attempt = await self.client.send(self.node, self.name, verb, body, tokens)
        if code := code_of(attempt):
            if code == "session_lost":
                raise Over
            if code != "stale_token" and not (code == "behind" and "after" in body):
                self.node = self.client.any_node(but=self.node)
        else:
            self.tokens = [given for given in self.tokens if not any(given is sent for sent in tokens)] + [attempt]
            if "list" in attempt["answer"]:
                self.shown = attempt
        return attempt

    async def read(self):
        body = {"ordered": "true"} if self.chance(0.08) else {}
        is_bare = self.chance(0.25) and len(self.tokens) < 8
        if not code_of(attempt := await self.send("read", body, [] if is_bare else None)) and not is_bare:
            self.last_read, self.unread = [attempt], []

    def names(self):
        self.number += 1
        names = {"id": self.client.new_id(), "writer": self.writer, "number": self.number}
        return {key: names[key] for key in self.style.split()}

    async def edit(self, verb, body, refreshes=False):
        """Sends an edit until it is acknowledged. After `stale_token` it keeps its token, unless it `refreshes` and no copy is in doubt."""
        body, end, tokens, earlier = body | self.names(), self.client.now() + RETRY_FOR_S, list(self.tokens), []
        if "id" in body and "amount" not in body and len(tokens) < 8 and len(self.unread) < 12 and self.chance(0.3):
            tokens, earlier = self.last_read, [repeat for repeat in self.unread if items_of(repeat[1]) & items_of(body)]
            body |= {"after": [repeat[1]["id"] for repeat in earlier]} if earlier else {}
        body |= {"copies": 2} if not self.shop.is_before_format_6 and self.chance(0.1) else {}
        again = body | {"only_seen": True} if takes(verb, body) else body
        copy, retry, is_in_doubt = body if self.chance(0.7) else again, body if self.shop.rush else again, True
        if self.chance(0.5 if self.shop.late_plain_copies and takes(verb, body) else 0.06):  # The first copy is held up, and the repeat overtakes it.
            self.aside(self.delay(), verb, copy, tokens, self.node)
            self.node, copy = self.client.any_node(but=self.node), retry
        elif is_in_doubt := self.chance(0.06):
            self.aside(self.delay(), verb, retry, tokens)
        while code := code_of(attempt := await self.send(verb, copy, tokens)):
            if code in FINAL or self.client.now() > end:
                raise Over
            is_in_doubt |= code in DOUBTS
            if code == "stale_token":
                retry, tokens = again, [attempt] if refreshes and not is_in_doubt else tokens
            elif code == "behind" and earlier:
                for repeat in earlier:
                    await self.client.send(attempt["node"], self.name, *repeat)
            await asyncio.sleep(0 if code == "stale_token" else 0.2)
            copy = retry
        self.unread.append((verb, again, tokens))
        return attempt

    def inherit(self, tokens):
        self.tokens, self.last_read, self.unread = list(tokens), list(tokens), []

    async def order(self, verb, **body):
        body |= {"id": self.client.new_id(), "sync": self.random.choice(["reachable"] * 4 + ["all", "session"])}
        if "shopper" in body and self.chance(0.2):
            body["brief"] = True
        if self.chance(0.08):
            self.aside(self.delay(), verb, body, self.tokens)
        if self.chance(0.08):
            self.aside(self.delay(), "lookup", {"id": body["id"]}, [])
        for _ in range(3):
            if not code_of(attempt := await self.send(verb, body)):
                if "receipt" in attempt["answer"]["outcome"]:  # With a round, a lookup asks for that round's receipt.
                    self.aside(self.delay(), "lookup", {"id": body["id"], "round": body["round"]}, [])
                if verb == "claim" and self.chance(0.02):
                    self.aside(self.delay(), verb, body | {"shopper": "impostor"}, [])
                return attempt
            if self.chance(0.4):
                return

    async def steps(self, least, most, think_s=0.25):
        for _ in range(self.random.randint(least, most)):
            if self.shop.is_closed:
                return
            yield self.random.random()
            await asyncio.sleep(think_s * self.random.random())


class Shop:
    """All the sessions of one process. The lists `hot`, `shop-N`, `ledger-N` and `counter-N` are shared with the other processes."""

    def __init__(self, client, late_plain_copies=False, busy_items=False, ballast=False, rush=False, watchers=False, is_before_format_6=False):
        self.client, self.random, self.late_plain_copies, self.busy_items = client, client.random, late_plain_copies, busy_items
        self.ballast, self.rush, self.is_before_format_6 = ballast, rush, is_before_format_6
        self.watched = {f"shop-{number}": [] for number in range(2, 60)} if watchers else {}
        if rush:
            client.timeout_s = 2
        self.is_closed, self.closing, self.asides, self.tallies, self.sums = False, asyncio.Event(), set(), {}, {}

    def skewed(self, count):
        return int(count * self.random.random() ** 2.5)

    def later(self, seconds, node, *request):
        async def send():
            try:
                await asyncio.wait_for(self.closing.wait(), seconds)
            except TimeoutError:
                pass
            await self.client.send(node or self.client.any_node(), *request)

        self.asides.add(task := asyncio.create_task(send()))
        task.add_done_callback(self.asides.discard)

    def increase(self, name):
        """A tally of this list, and an amount that it has not had."""
        item, power = self.tallies.get(name, (None, 99))
        if power > 12 or self.random.random() < 0.3:
            item, power = f"t{self.client.unique()}", 0
        self.tallies[name] = item, power + 1
        return item, 3**power

    def annotation(self, item):
        """An edit of a field, of this item or of the list."""
        body = {"field": self.random.choice(["note", "title"])} | ({"item": item} if self.random.random() < 0.6 else {})
        return ("put", body | {"text": self.client.unique()}) if self.random.random() < 0.7 else ("unset", body)

    async def take_from(self, session, verb, body):
        if self.late_plain_copies or session.chance(0.6):
            await session.edit(verb, body, refreshes=session.chance(0.6))
        else:
            await session.send(
                verb, body | (session.names() if session.chance(0.5) else {}), [] if session.chance(0.4) and len(session.tokens) < 8 else None
            )

    async def claim(self, session, item):
        if session.chance(0.1):
            session.aside(0, "claim", {"item": item, "shopper": f"rival-{session.writer}", "id": self.client.new_id()}, [])
        await session.order("claim", item=item, shopper=session.writer)

    async def shop(self, name, claims=0.15, think_s=0.25):
        session = Session(self, name)
        async for draw in session.steps(8, 40, think_s):
            view, latest = session.view(), self.tallies.get(name, ("t-none",))[0]
            item = self.random.choice(list(view["items"])) if view["items"] and session.chance(0.5) else latest
            if session.chance(claims):
                if draw < 0.15:
                    items = list(dict.fromkeys([item, *view["items"]]))
                    await session.order("claim", items=self.random.sample(items, min(3, len(items))), shopper=session.writer)
                elif draw < 0.7:
                    await self.claim(session, item)
                elif draw < 0.76 and not self.is_before_format_6:
                    held, shopper = self.random.choice([*view["claims"].items(), (item, session.writer)])
                    await session.order("keep", items=list(dict.fromkeys([held, self.random.choice([held, item])])), shopper=shopper)
                elif draw < 0.88:
                    await session.order(
                        "release", **dict(zip(("item", "shopper"), self.random.choice([*view["claims"].items(), (item, session.writer)])))
                    )
                else:
                    condition = {"expect": view["items"]} if draw > 0.96 and not self.is_before_format_6 else {}
                    await session.order("checkout", shopper=session.writer, round=view["round"], **condition)
            elif draw < 0.36:
                await session.read()
            elif draw < 0.37:
                await self.client.watch(self.client.any_node(), name, session.tokens, 3)
            elif draw < 0.38 and session.tokens:
                await session.send("join", {})
            elif draw < 0.52:
                await self.take_from(session, "remove", {"item": item})
            elif draw > 0.92:
                await self.take_from(session, *self.annotation(item))
            elif draw > 0.87:
                adds = [("add", dict(zip(("item", "quantity"), self.increase(name)))) for _ in range(self.random.randint(2, 3))]
                edits = [("remove", {"item": item})] * session.chance(0.4) + adds + [self.annotation(item)] * session.chance(0.4)
                await session.edit(*batch(edits), refreshes=session.chance(0.6))
            else:
                item, amount = self.increase(name)
                if draw < 0.6:
                    await self.take_from(session, "set", {"item": item, "quantity": amount})
                elif draw < 0.63:
                    await session.send("add", {"item": item, "quantity": amount})
                elif draw < 0.7:
                    await session.edit("change", {"item": item, "by": amount})
                else:
                    await session.edit("add", {"item": item, "quantity": amount})

    def ledger(self):
        return f"ledger-{int(self.client.now() // 80)}-{self.skewed(24)}"

    def scripted(self, item, removals):
        draw, amount = self.random.random(), self.random.randint(1, 9)
        if draw < removals:
            return "remove", {"item": item}
        if draw < 2 * removals:
            return "set", {"item": item, "quantity": amount}
        if draw < 0.5:
            return "change", {"item": item, "by": -amount}
        return "add", {"item": item, "quantity": amount}

    async def follow_script(self, is_long=False, name=None):
        session, item, removals = Session(self, name or self.ledger()), f"s{self.client.unique()}", self.random.choice([0.005, 0.02, 0.1])
        if is_long:
            session, removals = Session(self, f"ledger-long-{self.client.unique()}"), self.random.choice([0, 0.002])
        async for draw in session.steps(500, 1200, 0.03) if is_long else session.steps(5, self.random.choice([20, 100, 400])):
            if draw < 0.25:
                await session.read()
            elif draw < (0.255 if is_long else 0.3):
                await self.claim(session, item)
            elif draw > 0.93:
                await session.edit(*batch(self.scripted(item, removals) for _ in range(self.random.randint(1, 5))))
            else:
                await session.edit(*self.scripted(item, removals))

    async def come_back_online(self):
        """A device sends what it has queued, in any order and to any nodes, and some of it again minutes later."""
        is_script = self.random.random() < 0.5
        has_ids = is_script or self.random.random() < 0.5  # Numbers order nothing, so without ids it only adds.
        session = Session(self, self.ledger() if is_script else f"shop-{self.skewed(60)}", "id " * has_ids + "writer number")
        item, queue = f"{'s' if is_script else 't'}{self.client.unique()}", []
        for power in range(self.random.randint(2, 9)):
            if is_script:
                verb, body = self.scripted(item, 0.1)
            else:
                verb, body = ("remove", {"item": item}) if has_ids and session.chance(0.25) else ("add", {"item": item, "quantity": 3**power})
            after = {"after": [earlier["id"] for _, earlier in queue]} if has_ids and queue else {}
            queue.append((verb, body | session.names() | after | {"only_seen": True}))
        for index in self.random.sample(range(len(queue)), len(queue)):
            for _ in range(100):
                code = code_of(await self.client.send(node := self.client.any_node(), session.name, *queue[index]))
                for edit in queue[: index + 1] if code == "behind" else []:
                    code = code_of(await self.client.send(node, session.name, *edit))
                if not code:
                    break
                if code in FINAL:
                    raise Over
                await asyncio.sleep(0.2)
            if session.chance(0.3):
                session.aside(self.random.uniform(0, 150), *queue[index], [])
            await asyncio.sleep(self.random.random() * 0.5)

    async def move_on(self):
        """A session that has read nothing edits at one node, sends its edits to another with `answered`, and claims there."""
        session, item = Session(self, self.ledger(), "id"), f"s{self.client.unique()}"
        session.roams = 0
        answers = [await session.edit(*self.scripted(item, 0.1)) async for _ in session.steps(1, 6)]
        session.node, ids, tokens = self.client.any_node(but=session.node), [], []
        for answer, (verb, body, first_tokens) in zip(answers, session.unread):
            body = body | {"answered": token_of(answer)} | ({"after": list(ids)} if ids else {})
            tokens.append(await self.client.send(session.node, session.name, verb, body, first_tokens))
            ids.append(body["id"])
            if code_of(tokens[-1]):
                raise Over
        session.inherit(tokens)
        await self.claim(session, item)
        await session.edit(*self.scripted(item, 0.2))
        await session.read()

    async def race(self, is_long=False, row=None):
        short, long = (RACES_BEFORE_FORMAT_6, []) if self.is_before_format_6 else (RACES_FROM_FORMAT_6, LONG_RACES_FROM_FORMAT_6)
        first, branches, last, due = row or self.random.choice(LONG_RACES + long if is_long else RACES + short)
        build, shared = self.random.choice(BUILDS) if is_long else [], f"races-{self.client.name}-{int(self.client.now() // 15)}"
        own = f"long-{self.client.unique()}" if is_long else f"bought-{self.client.unique()}" if row in CHECKOUT_RACES else None
        session, item = (
            Session(self, f"ledger-{own or shared}"),
            f"r{1 + sum(verb in EDITS for branch in build + branches for verb, _ in branch) + bool(last)}:{due}:{self.client.unique()}",
        )
        await session.edit("add", {"item": item, "quantity": first})
        await asyncio.sleep(self.random.random() ** 2)

        async def follow(branch):
            rival = Session(self, session.name)
            rival.inherit(session.tokens)
            for verb, amount in branch:
                if verb not in EDITS:
                    await self.step_aside(session, rival, verb)
                    continue
                if is_long:
                    await self.pause(rival)
                body = {"item": item} | {"add": {"quantity": amount}, "set": {"quantity": amount}, "change": {"by": amount}, "remove": {}}[verb]
                await rival.edit(verb, body)
            return rival.tokens

        for rivals in filter(None, (build, branches)):
            ends = await asyncio.gather(*(self.survive(follow(branch)) for branch in rivals))
            if None in ends:
                return
            session.inherit(sum(ends, []))
        if last:
            await session.edit("add", {"item": item, "quantity": last})
        if session.chance(0.3):
            await self.claim(session, item)

    async def step_aside(self, session: Session, rival: Session, verb: str) -> None:
        """A step of a race that makes no new edit. The `session` has made the first add."""
        if verb == "checkout":
            for _ in range(8):
                if await rival.order("checkout", shopper=rival.writer, round=0):
                    break
                await self.pause(rival)
            else:
                raise Over
        elif verb == "repeat" and code_of(await rival.send(*session.unread[0])):
            raise Over
        rival.inherit([] if verb == "forget" else rival.tokens + session.tokens * (verb == "recall"))

    async def pause(self, session):
        if self.is_closed:
            raise Over
        await asyncio.sleep(0.04 * self.random.random())

    async def change_a_sum(self, is_long=False):
        session = Session(self, f"ledger-long-sums-{int(self.client.now() // 100)}" if is_long else f"ledger-sums-{self.skewed(8)}")
        if session.name not in self.sums or session.chance(0 if is_long else 0.15):
            first = await session.edit("add", {"item": (item := f"m{self.client.unique()}"), "quantity": 10**9})
            self.sums[session.name] = item, first
        item, first = self.sums[session.name]
        session.inherit([first])  # A decrease that has not seen it takes nothing.
        await session.read()
        async for draw in session.steps(8, 40, 0.08 if is_long else 0.25):
            by = self.random.randint(1, 10**6) * self.random.choice([1, -1])
            if draw < 0.2:
                await session.read()
            elif draw < (0.205 if is_long else 0.26):
                await self.claim(session, item)
            else:
                await session.edit("change", {"item": item, "by": by}, refreshes=True)

    async def lease(self):
        """Claims that expire. The list has one item, so a position that no request took can only be the end of its claim."""
        session, item = Session(self, f"lease-{self.client.unique()}"), f"t{self.client.unique()}"
        await session.edit("add", {"item": item, "quantity": 1})
        async for draw in session.steps(15, 30, 1):
            holder = session.view()["claims"].get(item) if draw < 0.2 and not self.is_before_format_6 else None
            await session.order("keep" if holder else "claim", item=item, shopper=holder or self.client.unique(), for_s=self.random.randint(1, 3))

    async def count(self):
        session = Session(self, f"counter-{self.skewed(12)}")
        async for draw in session.steps(8, 30):
            if draw < 0.2:
                await session.read()
            elif draw < 0.35:
                condition = {"exact": True} if draw < 0.25 and not self.is_before_format_6 else {}
                await session.order("take", amount=self.random.randint(1, 4 * 10**6), **condition)
            elif draw < 0.37:
                await session.order("reset")
            else:
                await session.edit("add", {"amount": self.random.randint(1, 10**6)})

    async def visit_once(self):
        """A new list, which a few sessions use for some seconds and nobody touches again."""
        name = f"cold-{self.client.unique()}"
        await asyncio.gather(*(self.survive(self.shop(name, think_s=0.4)) for _ in range(self.random.randint(1, 2))))

    async def pour(self):
        """250 edits a second to each of two lists. Half of the items are never removed."""
        pipeline = self.client.pipeline(self.client.any_node())
        for name in ("shop-heavy", "ledger-heavy") * 25 * (len(pipeline.unsent) < 100_000):
            number, draw = self.random.randrange(24), self.random.random()
            verb, body = ("remove", {}) if draw < 0.1 and number % 2 else ("change", {"by": -1}) if draw < 0.3 else ("add", {"quantity": 2})
            pipeline.pour(verb, body | {"list": name, "item": f"x{number}"})
        pipeline.flush()
        await asyncio.sleep(0.1)

    async def watch_many(self):
        untouched = [f"untouched-{number}" for number in range(self.random.choice([0, 1000 - len(self.watched)]))]
        await self.client.watch_many(self.client.any_node(), self.watched, untouched, self.random.uniform(6, 16))
        await asyncio.sleep(0.2)

    async def intrude(self):
        """An edit or a checkout with a wrong credential. The other rules see to it that it has no effect."""
        verb, body = self.random.choice([("add", {"item": f"t{self.client.unique()}", "quantity": 1}), ("checkout", {"shopper": "thief", "round": 0})])
        stranger = self.random.choice(["nobody", "foreigner", "reader", "neighbour"])
        await self.client.send(self.client.any_node(), f"shop-{self.skewed(60)}", verb, body | {"id": self.client.new_id()}, stranger=stranger)
        await asyncio.sleep(0.2)

    async def survive(self, session):
        try:
            return await session
        except Over:
            await asyncio.sleep(0.2)

    async def run(self, stop):
        async def repeat(kind):
            while not self.is_closed:
                await self.survive(kind())

        kinds = [lambda: self.shop("hot", claims=0.55, think_s=0.1)] * 8 + [lambda: self.shop(f"shop-{self.skewed(60)}")] * 20 + [self.visit_once] * 8
        kinds += [self.follow_script] * 10 + [self.come_back_online] * 3 + [self.change_a_sum] * 5 + [self.count] * 3 + [self.race] * 3
        kinds += [self.move_on] * 3 + [self.lease] * 3 + [self.intrude] * bool(self.client.credentials)
        kinds += [self.watch_many] * bool(self.watched)
        if not self.is_before_format_6:
            kinds += [lambda: self.race(row=drawn_race(self.random)), lambda: self.race(row=self.random.choice(CHECKOUT_RACES))] * 2
        if self.ballast:
            kinds += [self.pour] + [lambda: self.shop("shop-heavy", claims=0.05)] * 5 + [lambda: self.follow_script(name="ledger-heavy")] * 5
        if self.rush:
            kinds += [lambda: self.shop(f"rush-{int(self.client.now() // 20)}-{self.skewed(2)}", claims=0.04, think_s=0.04)] * 30
        if self.busy_items:
            kinds += [lambda: self.follow_script(True)] * 2 + [lambda: self.race(True)] * 2 + [lambda: self.change_a_sum(True)] * 4
        parent, keeping_time, sessions = os.getppid(), asyncio.create_task(self.client.keep_time()), asyncio.gather(*map(repeat, kinds))
        while not stop.is_set() and not sessions.done() and os.getppid() == parent:
            await asyncio.sleep(0.1)
        self.is_closed = True
        await sessions
        self.closing.set()
        await asyncio.gather(*self.asides)
        keeping_time.cancel()
        self.client.record.close()


def run_shop(folder, name, began, seed, options, stop):
    async def main():
        shop = Shop(Client(folder, name, began, seed), **{key: value for key, value in options.items() if key not in ("apps", "erasing")})
        back_ends = [BackEnd(Client(folder, f"{name}x", began, seed, "apps"), lambda: shop.is_closed).run()] if options.get("apps") else []
        if options.get("erasing"):
            back_ends.append(erasing.run(Client(folder, f"{name}e", began, seed, "apps"), lambda: shop.is_closed))
        await asyncio.gather(shop.run(stop), *back_ends)

    asyncio.run(main())
