#!/usr/bin/env python3
"""odd.py SEED LISTS PHASES FEATURES: odd but valid edits on all sides of changing cuts. Replicas must end alike, also after a restart.

FEATURES, joined by commas: long reuse newer after ring answered order erase number batch mixed zero wait. It prints the shortest history that forks."""
from many import Link
from rig import *

seed, lists, phases, has = int(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), set(sys.argv[4].split(","))
KINDS = os.environ.get("KINDS", "aaadddsrpu")


class List:
    def __init__(self, n):
        self.name, self.rng, self.tokens, self.sent, self.log, self.links = f"l{n}", random.Random(seed * 100000 + n), [""], [], [], {}
        self.outcomes = {}

    async def ask(self, node, verb=None, body=None):
        link = self.links.setdefault(node.name, Link(node.http))
        answer = await link.ask(f"/v1/lists/{self.name}" + (f"/{verb}" if verb else ""), body)
        if token := answer.get("token") or answer.get("error", {}).get("token"): self.tokens.append(token)
        short = lambda k, v: self.tokens.index(v) if k in ("token", "answered") else v[-4:] if k == "id" else [it[-4:] for it in v] if k == "after" else v
        self.log.append((node.region, verb, {k: short(k, v) for k, v in (body or {}).items()}, verdict(answer), answer.get("list", {}).get("items"), token and self.tokens.index(token)))
        return answer

    def part(self, kinds=KINDS):
        rng = self.rng
        return {"item": "milk", **{"a": {"op": "add", "quantity": rng.randint(1, 4)}, "d": {"op": "change", "by": -rng.randint("zero" not in has, 4)},
                "s": {"op": "set", "quantity": rng.randint(1, 4)}, "r": {"op": "remove"}, "p": {"op": "put", "field": "f", "text": str(rng.randint(0, 2))},
                "u": {"op": "unset", "field": "f"}}[rng.choice(kinds)]}

    async def step(self, node, orders):
        rng = self.rng
        may = lambda feature, odds: feature in has and rng.random() < odds
        if rng.random() < .15: return await self.ask(node)
        if orders and may("order", .08):
            verb = rng.choice(["claim", "claim", "checkout"] + ["erase"] * ("erase" in has))
            at = (await self.ask(node)).get("list", {}).get("round", 0)
            body = {"claim": {"item": "milk", "shopper": "a"}, "checkout": {"shopper": "a", "round": at}, "erase": {}}[verb] | {"id": new_id(), "sync": "session"}
            if outcome := (await self.ask(node, verb, body)).get("outcome"): self.outcomes[body["id"]] = outcome
            return
        first = None
        if self.sent and rng.random() < .4:
            verb, body, first = rng.choice(self.sent[-8:])
            body = dict(body)
            if may("newer", .5): body["token"] = rng.choice(self.tokens[-10:])
            if first and may("answered", .4): body["answered"] = first
        else:
            kinds = KINDS if "mixed" in has else rng.choice([KINDS.replace("d", ""), KINDS.replace("a", "").replace("s", "")])
            body = {"op": "batch", "edits": [self.part(kinds) for _ in range(rng.randint(2, 4))]} if may("batch", .25) else self.part()
            verb, name = body.pop("op"), {"writer": "w", "number": len(self.sent) + 1} if may("number", .3) else {"id": new_id()}
            if self.sent and may("reuse", .25): name = {k: v for k, v in rng.choice(self.sent[-6:])[1].items() if k in ("id", "writer", "number")}
            body |= name | {"token": rng.choice(self.tokens[-6:]), "only_seen": True}
            if rng.random() < .1 and "id" in body: del body["id"], body["only_seen"]
        if self.sent and ("after" not in body and not first and may("after", .4) or may("ring", .3)):
            body["after"] = [it[1]["id"] for it in rng.choices(self.sent[-6:], k=2) if "id" in it[1]]
        if "token" in (answer := await self.ask(node, verb, body)):
            body.pop("answered", None)
            self.sent.append((verb, body | ({"id": answer["id"], "only_seen": True} if "id" in answer else {}), answer["token"]))

    async def phase(self, nodes, sides):
        self.log.append(sides)
        for _ in range(self.rng.randint(2, 6)):
            at = self.rng.randrange(3)
            await self.step(nodes[at], sides.count(sides[at]) > 1)
        for link in self.links.values(): link.close()


async def each(all_, work):
    room = asyncio.Semaphore(48)

    async def one(it):
        async with room: await work(it)
    await asyncio.gather(*map(one, all_))


def compare(when):
    need(r.orders(nodes), "(setup) no order")
    time.sleep(4)
    views = together(lambda it: [node.view(it.name) for node in nodes], all_)
    forks = sorted([(len(it.log), it.name, seen, it.log) for it, seen in zip(all_, views) if any(view != seen[0] for view in seen)])
    print(when, len(forks), "of", lists, "lists differ; verify", r.verify(nodes[0]).returncode, [node.runs() for node in nodes])
    for _, name, seen, log in forks[:1]: print(name, seen, *log, sep="\n")
    return views


with rig(shards=2, memory_mib=256, delay_ms=2) as r:
    nodes, rng, all_ = r.found("west-1", "central-1", "east-1"), random.Random(seed), [List(n) for n in range(lists)]
    for it in all_ if "long" in has else []: nodes[0].post(it.name, "batch", edits=[{"op": "put", "item": "milk", "field": f"x{n}", "text": ""} for n in range(34)])
    time.sleep(1)
    for _ in range(phases):
        sides = rng.choice([[0, 1, 2], [0, 1, 2], [0, 0, 1], [0, 1, 0], [1, 0, 0]])
        for node, side in zip(nodes, sides): r.sides[node.slot] = side
        time.sleep(2.5)
        asyncio.run(each(all_, lambda it, sides=sides: it.phase(nodes, sides)))
    r.heal()
    before = compare("healed:")
    print(count(it[3] for one in all_ for it in one.log if len(it) > 3))
    if "wait" in has:
        for it in all_: nodes[0].post(it.name, "batch", edits=[{"op": "remove", "item": f"y{n}"} for n in range(70)])
        time.sleep(85)
    nodes[1].stop(), nodes[1].start()
    after = compare("restarted:")
    same = lambda a, b: all(a.get(key) == b.get(key) for key in ("items", "item_fields"))
    changed = sorted((len(it.log), it.name, a[0], b[0], it.log) for it, a, b in zip(all_, before, after) if not same(a[0], b[0]))
    print(len(changed), "changed with no edit")
    for _, name, a, b, log in changed[:1]: print(name, a, b, *log, sep="\n")
