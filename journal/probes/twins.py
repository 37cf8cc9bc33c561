"""Twin lists take one drawn history under cuts and kills, and must show the same milk in every receipt and at the end.

plain: nothing else. tea: its sessions also add tea behind a lasting cut, so that checkouts keep rows. huge: tea, and amounts times 10^8.
twice: tea, and every edit is sent to a second node on the same side. long: tea, and an item with 40 more rows. erase: tea, with erases for checkouts.
"""
import os, random, sys, time
from rig import code, need, new_id, rig, together, within

SEED, LISTS, PHASES = (int(it) for it in sys.argv[1:4])
TWINS = {"plain": 1, "tea": 1, "huge": 10**8, "twice": 1, "long": 1, "erase": 1}
lists = [{"name": f"{twin}-{n}", "twin": twin, "n": n, "tokens": {}, "shown": [], "round": 0, "told": []} for n in range(LISTS) for twin in TWINS]

def edit(it, node, session, verb, **fields):
    body = {"id": new_id(), **fields} | ({"token": it["tokens"][session]} if session in it["tokens"] else {})
    if verb != "add": body["only_seen"] = True
    for target in [node, central] if it["twin"] == "twice" and node is west else [node]:
        end = time.time() + 3
        while code(answer := target.post(it["name"], verb, **body)) in ("overloaded", "unknown", "behind") and time.time() < end: time.sleep(.2)
        if code(answer): return it["told"].append(f"REFUSED {answer}"), it.update(void=code(answer))
        if target is node: token = answer["token"]
    it["tokens"][session] = token

def edits(it, phase):
    r, unit = random.Random(f"{SEED}/{it['n']}/{phase}"), TWINS[it["twin"]]
    if it["twin"] == "long" and phase % 4 == 0:
        for _ in range(40): west.post(it["name"], "remove", item="milk", id=new_id(), only_seen=True)
    for _ in range(r.randint(1, 5)):
        session, node, amount = r.randrange(2 + it["n"] % 2 * phase), r.choice([west, west, north]), r.randint(1, 5)
        if it["twin"] != "plain" and session not in it["tokens"]: edit(it, south, session, "add", item="tea")
        verb = r.choices(["add", "set", "change", "remove"], [2, 4, 7, it["n"] % 3])[0]
        fields = {"add": {"quantity": amount * unit}, "set": {"quantity": amount * unit}, "change": {"by": -(amount + r.randint(0, 3)) * unit}, "remove": {}}[verb]
        it["told"].append(f"{session}@{node.region} {verb} {fields}")
        edit(it, node, session, verb, item="milk", **fields)

def step(it, phase, is_cut):
    if "void" in it: return
    ends = random.Random(f"{SEED}/{it['n']}/{phase}/end").random() < .7
    answer = west.decide(it["name"], "claim", 6, item="milk", shopper="probe")
    if code(answer): print(it["name"], phase, answer, *it["told"], sep="\n   ", flush=True)
    if "outcome" not in answer or answer["unheard"] is None or ("north" in answer["unheard"]) != is_cut: return it.update(void="unheard")
    it["shown"].append(answer["list"]["items"].get("milk", 0) / TWINS[it["twin"]])
    it["told"].append(f"north {'cut' if is_cut else 'heard'}; shows {it['shown'][-1]}{'; ends' * ends}")
    if ends:
        verb, fields = ("erase", {}) if it["twin"] == "erase" else ("checkout", {"shopper": "ann", "round": it["round"]})
        done = west.decide(it["name"], verb, 60, **fields)
        if "outcome" not in done: return it.update(void=code(done))
        it["round"] += 1
        if verb == "checkout": need(done["outcome"]["receipt"]["items"].get("milk") == answer["list"]["items"].get("milk"), f"{it}: {done}")
        need("milk" not in done["list"]["items"], f"a step leaves milk: {it}: {done}")

with rig(delay_ms=2, shards=4) as r:
    west, central, north, south, east = nodes = r.found()
    for phase in range(PHASES):
        is_cut = phase % 3 != 2 and phase < PHASES - 1
        for node, side in (north, 2 * is_cut), (south, 1): r.sides[node.slot] = side
        time.sleep(1 if is_cut else 3)
        together(lambda it: edits(it, phase), lists, 8)
        if not is_cut: time.sleep(1.5)
        together(lambda it: step(it, phase, is_cut), lists, 24)
        print("phase", phase, time.strftime("%X"), flush=True)
        if phase == PHASES - 1: west.kill(), west.start()
    r.heal()
    need(r.orders(nodes, 60), "no orders")
    def finish(it):
        answer = west.decide(it["name"], "claim", 60, item="milk", shopper="probe", sync="all")
        it["shown"].append(answer["list"]["items"].get("milk", 0) / TWINS[it["twin"]])
        need(within(30, lambda: all(node.view(it["name"]) == answer["list"] for node in nodes)), f"replicas differ: {it}")
    together(finish, lists, 24)
    need(not any(node.has_crashed() for node in nodes), "a node has crashed")
    plain = {it["n"]: it for it in lists if it["twin"] == "plain"}
    judged = [it for it in lists if it["twin"] != "plain" and "void" not in it and "void" not in plain[it["n"]]]
    wrong = [it for it in judged if it["shown"] != plain[it["n"]]["shown"]]
    print(len(judged), "judged;", len(wrong), "differ", [it["name"] for it in wrong], "void:", [it["void"] for it in lists if "void" in it][:20])
    for it in sorted(wrong, key=lambda it: len(it["told"]))[:3]: print(it["name"], it["shown"], plain[it["n"]]["shown"], *it["told"], sep="\n  ")
    print(r.verify(west).stdout[-200:])
