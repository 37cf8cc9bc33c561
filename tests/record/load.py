#!/usr/bin/env python3
"""load.py OUT SECONDS SEED FAULTS [regions]: records clients under faults, for check.py. It needs tests/cases on PYTHONPATH.

FAULTS, joined by commas: kill stop pause cut longcut wipe move calm. Every workload has an exact answer:
own    one session's adds, changes, sets, removes, puts and batches on its own item, with repeats at other nodes
shared many sessions add to one item, and each takes back only its own, so it is summed
reap   many add, and one reads and later removes with that read's token
sold   adds beside checkouts, and a counter beside takes and resets; claims and releases; watches and the feed follow them"""
import itertools
import threading

from many import Link
from rig import *

out, seconds, seed, faults = open(sys.argv[1], "w"), float(sys.argv[2]), int(sys.argv[3]), sys.argv[4].split(",")
regions = REGIONS[:int((sys.argv[5:] or [3])[0])]
rng, lock, live, state, pools = random.Random(seed), threading.Lock(), [], {"run": True, "follow": True}, collections.defaultdict(list)
PACE = float(os.environ.get("PACE", .03))


def note(**fields):
    with lock: out.write(json.dumps({"t": round(time.time(), 4), **fields}) + "\n")


async def ask(node, path, body=None, **tag):
    link, began = pools[node.http].pop() if pools[node.http] else Link(node.http), time.time()
    try: answer = await asyncio.wait_for(link.ask(path, body), 7)
    except asyncio.TimeoutError: answer = link.close() or {"error": {"code": "unknown", "silent": True}}
    pools[link.address].append(link)
    note(began=began, node=node.name, path=path.split("?")[0], query=path.partition("?")[2][:12], answer={k: v for k, v in answer.items() if k != "token"},
         body=body and {k: v for k, v in body.items() if k != "token"}, **tag)
    return answer


class Session:
    def __init__(self, name, path):
        self.name, self.path, self.token, self.home, self.numbers = name, path, "", rng.choice(live), itertools.count(1)
        self.style = rng.choice(["id", "writer", "number", "number"])

    def node(self, move=False):
        if move or self.home not in live or rng.random() < .02: self.home = rng.choice(live)
        return self.home

    async def edit(self, verb, token=None, twins=.05, **body):
        """Whether it counted: None if that is in doubt."""
        body |= {"id": new_id()} if self.style != "number" else {"number": next(self.numbers)}
        body |= {"writer": self.name} if self.style != "id" else {}
        body |= {"token": token or self.token} | ({"only_seen": True} if "lists" in self.path else {})
        doubt, tag = False, {"session": self.name, "edit": new_id()}
        for attempt in range(400):
            answer = await ask(self.node(attempt > 0), f"{self.path}/{verb}", body, **tag)
            if "token" in answer:
                self.token = answer["token"]
                if rng.random() < twins: await ask(rng.choice(live), f"{self.path}/{verb}", body, **tag)
                return True
            doubt |= code(answer) == "unknown"
            if code(answer) in ("token_too_old", "id_expired", "session_lost", "invalid", "id_reused"): return None if doubt else False
            await asyncio.sleep(.1)

    async def read(self, ordered=False):
        answer = await ask(self.node(), f"{self.path}?ordered={str(ordered).lower()}&token={self.token}", session=self.name)
        if "token" in answer: self.token = answer["token"]
        else: self.node(True)
        return answer

    async def order(self, verb, **body):
        body |= {"id": new_id(), "token": self.token, "sync": rng.choice(["reachable", "reachable", "session", "all"])}
        doubt = False
        for attempt in range(400):
            answer = await ask(self.node(attempt > 0), f"{self.path}/{verb}", body, session=self.name)
            if "outcome" in answer:
                self.token = answer["token"]
                if rng.random() < .1: await ask(rng.choice(live), f"{self.path}/{verb}", body, session=self.name)
                if rng.random() < .05: await ask(rng.choice(live), f"{self.path}/outcomes/{body['id']}", session=self.name)
                return answer
            if not (doubt := doubt or code(answer) == "unknown"): return await asyncio.sleep(.2) or answer
            body["sync"] = "reachable"
            await asyncio.sleep(.2)
        return {}


async def rest(times=1): await asyncio.sleep(rng.random() * 2 * PACE * times)


def part(item, calm):
    kind = rng.choices(["add", "change", "set", "remove", "put", "unset"], [40, 40, .03 if calm else 6, .03 if calm else 6, 4, 2])[0]
    rest = {"add": {"quantity": rng.randint(1, 5)}, "change": {"by": -rng.randint(1, 5)}, "set": {"quantity": rng.randint(1, 9)}, "remove": {},
            "put": {"field": rng.choice("ab"), "text": str(rng.random())[2:8]}, "unset": {"field": rng.choice("ab")}}[kind]
    return {"op": kind, "item": item, **rest}


async def own(n):
    s = Session(f"own{n}", f"/v1/lists/own{n % 4}")
    while state["run"]:
        if (luck := rng.random()) < .12: await s.read(luck < .01)
        elif luck < .15: await s.order("claim", item=s.name, shopper=s.name)
        elif luck < .17: await s.order("release", item=s.name, shopper=s.name)
        elif luck < .4: await s.edit("batch", edits=[part(s.name, n % 2) for _ in range(rng.randint(2, 8))])
        else: await s.edit((one := part(s.name, n % 2)).pop("op"), **one)
        await rest()


async def shared(n):
    s, mine = Session(f"shared{n}", "/v1/lists/shared"), 0
    while state["run"]:
        by = rng.randint(1, 5) if mine < 1 or rng.random() < .5 else -rng.randint(1, mine)
        if await s.edit("change", item="milk", by=by): mine += by
        if rng.random() < .1: await s.read()
        if rng.random() < .05: await s.order(rng.choice(["claim", "release"]), item="milk", shopper=s.name, brief=True)
        await rest()


async def adder(n, path):
    s = Session(f"adder{n}", path)
    while state["run"]:
        if "lists" in path: await s.edit("add", twins=0 if "reap" in path else .1, item="milk", quantity=rng.randint(1, 1000))
        else: await s.edit("add", twins=.1, amount=rng.randint(-300, 1000))
        await rest()


async def reaper(n):
    s = Session(f"reaper{n}", f"/v1/lists/reap{n}")
    s.style = "number"
    while state["run"]:
        if "list" in (shown := await s.read()):
            await asyncio.sleep(rng.choice([.1, 2, 5] if n else [5, 30, 70]) * state["run"])
            if await s.edit("remove", twins=0, item="milk"): note(reaped=shown["list"]["items"].get("milk", 0), path=s.path)
        await asyncio.sleep((1 if n else 20) * state["run"] + .1)


async def buyer(n, path):
    s, at = Session(f"buyer{n}", path), 0
    while state["run"]:
        if "counters" in path: await (s.order("reset") if rng.random() < .02 else s.order("take", amount=rng.randint(1, 3000)))
        elif rng.random() < .15: at = (await s.order("checkout", shopper=s.name, round=at)).get("list", {"round": at})["round"]
        else: await s.order(rng.choice(["claim", "release"]), item="milk", shopper=s.name)
        await rest(5)


async def watcher(n):
    token = ""
    while state["follow"]:
        node, writer = rng.choice(live), None
        try:
            reader, writer = await asyncio.open_connection(*node.http.split(":"))
            writer.write(f"GET /v1/lists/sold/watch?token={token} HTTP/1.0\r\nhost: {node.http}\r\n\r\n".encode())
            while line := await reader.readline():
                if line.startswith(b"data: ") and "list" in (event := json.loads(line[6:])):
                    token = event["token"]
                    note(watcher=n, node=node.name, shown=event["list"])
        except (OSError, ValueError): pass
        finally: writer and writer.close()
        await asyncio.sleep(.2)


async def feed():
    cursor = ""
    while state["follow"]:
        cursor = (await ask(rng.choice(live), "/v1/receipts", {"cursor": cursor})).get("cursor", cursor)
        await asyncio.sleep(.3)


def trouble(r):
    luck, end, serial = random.Random(seed), time.time() + seconds, itertools.count(2)
    while time.time() < end:
        time.sleep(luck.uniform(2, 7))
        fault, node = luck.choice(faults), luck.choice(live)
        note(fault=fault, node=node.name)
        if fault in ("kill", "stop"): getattr(node, fault)(), time.sleep(luck.uniform(0, 4)), node.start()
        if fault == "pause": node.process.send_signal(signal.SIGSTOP), time.sleep(luck.uniform(1, 9)), node.process.send_signal(signal.SIGCONT)
        if fault in ("cut", "longcut"):
            r.cut(*[it for it in r.nodes if it.region == node.region]), time.sleep(luck.uniform(1, 9) if fault == "cut" else 40), r.heal()
        if fault == "wipe" and r.orders(live) and r.rests(node):
            live.remove(node), time.sleep(8)  # Its edits spread first, and no other node passes any on to it.
            node.wipe(), node.start(), live.append(node), r.orders(live, 60), time.sleep(3)
        if fault == "move" and r.orders(live):
            live.append(r.join(f"{node.region}-{next(serial)}", node)), time.sleep(luck.uniform(0, 3))
            note(removed=r.run("node", "remove", node.name, "--nodes", live[-1].grpc).returncode)
            live.remove(node), node.stop()
        for it in live: need(it.runs(), f"{it.name} has crashed: {it.said(8)}")
        note(fault="over")


async def main(r):
    lists = [f"/v1/lists/{name}" for name in ["own0", "own1", "own2", "own3", "shared", "reap0", "reap1", "sold"]] + ["/v1/counters/stock"]
    work = [own(n) for n in range(10)] + [shared(n) for n in range(4)] + [adder(n, lists[5 + n % 4]) for n in range(8)]
    work = asyncio.gather(*work, reaper(0), reaper(1), *[buyer(n, lists[7 + n % 2]) for n in range(6)])
    followers = asyncio.gather(feed(), watcher(0), watcher(1))
    await asyncio.to_thread(trouble, r)
    state["run"] = False
    await work
    await asyncio.sleep(8)
    for path, node in itertools.product(lists, live): await ask(node, path, final=True)
    note(verify=(verify := r.verify(live[0])).returncode, said=verify.stdout[-300:])
    followers.cancel()
    await asyncio.wait([followers]) and followers.exception()


with rig(shards=4, memory_mib=256, delay_ms=20, threads=os.environ.get("THREADS", 1)) as r:
    live += r.found(*[f"{region}-1" for region in regions])
    asyncio.run(main(r))
    out.close()
