"""What the shoppers do. It is made so that every answer can be judged exactly. An item's first letter says how:

t  a tally. Its increases are distinct powers of three, so a quantity tells which count, and whether any counts twice. Anybody removes or buys it.
s  a script. One writer edits it in every way, so its quantity after each edit is known. Nobody buys it.
r  a race from the table of concurrent edits. Its name says how many edits it gets, and how it must end.
m  a sum. Many change it at once, far above zero, so in the end it is the sum of the changes. So is a counter, less what was taken.
x  ballast, which only makes a list's past large. It is left out of the record, and `status --verify` alone compares it.
"""

import asyncio, os
from client import Client, code_of

RETRY_FOR_S = 45  # An id may be sent again for a minute.
FINAL = {"token_too_old", "invalid", "id_reused", "too_large", "session_lost"}

# The quantity at first; what each of some sessions does, having seen only that; what is added after all of them; and the quantity in the end.
RACES = [
    (5, [[("change", -1)], [("remove", 0), ("add", 1)]], 0, 1),
    (5, [[("change", -1)], [("set", 3)]], 0, 3),
    (5, [[("remove", 0)], [("change", 1)]], 0, 1),
    (1, [[("set", 3)], [("set", 5)], [("change", 1)]], 0, 6),
    (1, [[("change", -1)], [("change", -1)]], 1, 1),
    (9, [[("change", -2)], [("change", -3)]], 0, 4),
    (5, [[("change", -1)], [("remove", 0)]], 2, 2),
]

# The same for items with over 256 edits that stand, which are counted in another way. First several sessions build the item up to 321, in one of two ways.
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


class Over(Exception):
    """The session cannot go on."""


class Session:
    def __init__(self, shop, name, style=None):
        self.shop, self.client, self.random, self.name = shop, shop.client, shop.client.random, name
        self.node, self.roams = self.client.any_node(), self.random.choice([0, 0.1, 0.6])
        self.style = style or self.random.choice(["id and writer", "id and writer", "writer", "id"])
        self.writer, self.number, self.tokens, self.shown = self.client.unique(), 0, [], None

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
            self.node = self.client.any_node(but=self.node)
        else:
            self.tokens = [given for given in self.tokens if not any(given is sent for sent in tokens)] + [attempt]
            if "list" in attempt["answer"]:
                self.shown = attempt
        return attempt

    async def read(self):
        body = {"ordered": "true"} if self.chance(0.08) else {}
        return await self.send("read", body, [] if self.chance(0.25) and len(self.tokens) < 8 else None)

    def names(self):
        self.number += 1
        return ({"id": self.client.new_id()} if "id" in self.style else {}) | (
            {"writer": self.writer, "number": self.number} if "writer" in self.style else {}
        )

    async def edit(self, verb, body, takes=False, plain_first=False, holds_back=0.06):
        """Sends an edit until it is acknowledged. If it `takes`, only a `plain_first` copy goes without `only_seen`."""
        body, end = body | self.names(), self.client.now() + RETRY_FOR_S
        was_just_shown = self.shown and self.shown["after"] and self.client.now() - self.shown["sent"] < 10 and len(self.tokens) < 8
        seen = [self.shown] if takes and was_just_shown and "writer" in self.style and self.chance(0.5) else list(self.tokens)
        again = (body | {"only_seen": True}, seen) if takes else (body, seen)
        copy = (body, list(self.tokens)) if plain_first else again
        if self.chance(holds_back):  # The first copy is held up on its way, and the repeat overtakes it.
            self.aside(self.delay(), verb, *copy, self.node)
            self.node, copy = self.client.any_node(but=self.node), again
        elif self.chance(0.06):
            self.aside(self.delay(), verb, *again)
        while code := code_of(await self.send(verb, *copy)):
            if code in FINAL or self.client.now() > end:
                raise Over
            copy = again
            await asyncio.sleep(0.2)

    async def order(self, verb, **body):
        body |= {"id": self.client.new_id(), "sync": self.random.choice(["reachable"] * 4 + ["all", "session"])}
        if "shopper" in body and self.chance(0.2):
            body["brief"] = True
        if self.chance(0.08):
            self.aside(self.delay(), verb, body, self.tokens)
        if self.chance(0.08):
            self.aside(self.delay(), "lookup", {"id": body["id"]}, [])
        for _ in range(3):
            if not code_of(await self.send(verb, body)):
                if verb == "claim" and self.chance(0.02):
                    self.aside(self.delay(), verb, body | {"shopper": "impostor"}, [])
                return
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

    def __init__(self, client, late_plain_copies=False, busy_items=False, ballast=False):
        self.client, self.random, self.late_plain_copies, self.busy_items = client, client.random, late_plain_copies, busy_items
        self.ballast = ballast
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

    async def take_from(self, session, verb, body):
        if self.late_plain_copies:
            await session.edit(verb, body, takes=True, plain_first=True, holds_back=0.5)
        elif session.chance(0.5):
            await session.edit(verb, body, takes=True)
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
                if draw < 0.7:
                    await self.claim(session, item)
                elif draw < 0.88:
                    await session.order(
                        "release", **dict(zip(("item", "shopper"), self.random.choice([*view["claims"].items(), (item, session.writer)])))
                    )
                else:
                    await session.order("checkout", shopper=session.writer, round=view["round"])
            elif draw < 0.36:
                await session.read()
            elif draw < 0.37:
                await self.client.watch(self.client.any_node(), name, session.tokens, 3)
            elif draw < 0.38 and session.tokens:
                await session.send("join", {})
            elif draw < 0.52:
                await self.take_from(session, "remove", {"item": item})
            else:
                item, amount = self.increase(name)
                if draw < 0.6:
                    await self.take_from(session, "set", {"item": item, "quantity": amount})
                elif draw < 0.7:
                    await session.edit("change", {"item": item, "by": amount})
                else:
                    await session.edit("add", {"item": item, "quantity": amount})

    def ledger(self):
        return f"ledger-{int(self.client.now() // 80)}-{self.skewed(24)}"

    def scripted(self, item, removals):
        """An edit for a script, and whether it takes."""
        draw, amount = self.random.random(), self.random.randint(1, 9)
        if draw < removals:
            return "remove", {"item": item}, True
        if draw < 2 * removals:
            return "set", {"item": item, "quantity": amount}, True
        if draw < 0.5:
            return "change", {"item": item, "by": -amount}, True
        return "add", {"item": item, "quantity": amount}, False

    async def follow_script(self, is_long=False, name=None):
        session, item, removals = Session(self, name or self.ledger()), f"s{self.client.unique()}", self.random.choice([0.005, 0.02, 0.1])
        if is_long:
            session, removals = Session(self, f"ledger-long-{self.client.unique()}"), self.random.choice([0, 0.002])
        async for draw in session.steps(500, 1200, 0.03) if is_long else session.steps(5, self.random.choice([20, 100, 400])):
            if draw < 0.25:
                await session.read()
            elif draw < (0.255 if is_long else 0.3):
                await self.claim(session, item)
            else:
                await session.edit(*self.scripted(item, removals), plain_first="writer" in session.style and session.chance(0.6))

    async def come_back_online(self):
        """A device sends what it has queued, in any order and to any nodes, and some of it again minutes later."""
        is_script = self.random.random() < 0.5
        session = Session(self, self.ledger() if is_script else f"shop-{self.skewed(60)}", "writer")
        item, queue = f"{'s' if is_script else 't'}{self.client.unique()}", []
        for power in range(self.random.randint(2, 9)):
            if is_script:
                verb, body, takes = self.scripted(item, 0.1)
            else:
                verb, body, takes = ("remove", {"item": item}, True) if session.chance(0.25) else ("add", {"item": item, "quantity": 3**power}, False)
            queue.append((verb, body | session.names() | ({"only_seen": True} if takes else {})))
        for verb, body in self.random.sample(queue, len(queue)):
            for _ in range(100):
                if not code_of(await self.client.send(self.client.any_node(), session.name, verb, body)):
                    break
                await asyncio.sleep(0.2)
            if session.chance(0.3):
                session.aside(self.random.uniform(0, 150), verb, body, [])
            await asyncio.sleep(self.random.random() * 0.5)

    async def race(self, is_long=False):
        (first, branches, last, due), build = self.random.choice(LONG_RACES if is_long else RACES), self.random.choice(BUILDS) if is_long else []
        session, item = (
            Session(self, f"ledger-long-{self.client.unique()}" if is_long else f"ledger-races-{self.client.name}-{int(self.client.now() // 15)}"),
            f"r{1 + sum(map(len, build + branches)) + bool(last)}:{due}:{self.client.unique()}",
        )
        await session.edit("add", {"item": item, "quantity": first})
        await asyncio.sleep(self.random.random() ** 2)

        async def follow(branch):
            rival = Session(self, session.name)
            rival.tokens = list(session.tokens)
            for verb, amount in branch:
                if is_long:
                    await self.pause(rival)
                body = {"item": item} | {"add": {"quantity": amount}, "set": {"quantity": amount}, "change": {"by": amount}, "remove": {}}[verb]
                await rival.edit(verb, body, takes=verb in ("remove", "set") or amount < 0)
            return rival.tokens

        for rivals in filter(None, (build, branches)):
            ends = await asyncio.gather(*(self.survive(follow(branch)) for branch in rivals))
            if None in ends:
                return
            session.tokens = sum(ends, [])
        if last:
            await session.edit("add", {"item": item, "quantity": last})
        if session.chance(0.3):
            await self.claim(session, item)

    async def pause(self, session):
        if self.is_closed:
            raise Over
        await asyncio.sleep(0.04 * self.random.random())

    async def change_a_sum(self, is_long=False):
        session = Session(self, f"ledger-long-sums-{int(self.client.now() // 100)}" if is_long else f"ledger-sums-{self.skewed(8)}")
        if session.name not in self.sums or session.chance(0 if is_long else 0.15):
            await session.edit("add", {"item": (item := f"m{self.client.unique()}"), "quantity": 10**9})
            self.sums[session.name] = item
        item = self.sums[session.name]
        async for draw in session.steps(8, 40, 0.08 if is_long else 0.25):
            by = self.random.randint(1, 10**6) * self.random.choice([1, -1])
            if draw < 0.2:
                await session.read()
            elif draw < (0.205 if is_long else 0.26):
                await self.claim(session, item)
            else:
                await session.edit(
                    "change", {"item": item, "by": by}, takes=by < 0 and session.view()["items"].get(item, 0) > 5 * 10**8 and session.chance(0.3)
                )

    async def count(self):
        session = Session(self, f"counter-{self.skewed(12)}")
        async for draw in session.steps(8, 30):
            if draw < 0.2:
                await session.read()
            elif draw < 0.35:
                await session.order("take", amount=self.random.randint(1, 4 * 10**6))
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
        kinds += [self.intrude] * bool(self.client.credentials)
        if self.ballast:
            kinds += [self.pour] + [lambda: self.shop("shop-heavy", claims=0.05)] * 5 + [lambda: self.follow_script(name="ledger-heavy")] * 5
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
        await Shop(Client(folder, name, began, seed), **options).run(stop)

    asyncio.run(main())
