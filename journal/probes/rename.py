"""Regions are renamed under load, while nodes are cut off, killed, emptied and put back to older disks. Then the cluster is backed up and restored."""
import shutil, threading, time
from rig import code, count, need, new_id, rig, together, within

won, added, unheard, is_over = {}, set(), set(), False
def load(n):
    for i in range(10**6):
        if is_over: return
        name, item, node = f"l{n}-{i % 20}", f"i{i}", [west, central][n % 2]
        if "token" not in (add := node.post(name, "add", item=item, id=new_id())): continue
        added.add((name, item))
        answer = nodes[i % 5].post(name, "claim", item=item, shopper=f"s{i}", token=add["token"], brief=True)
        if "outcome" in answer:
            need(answer["outcome"]["verdict"] == "won", answer)
            won[name, item] = f"s{i}"
            unheard.update(answer["unheard"] or [])
def rename(a, b, through=None):
    done = r.run("rename-region", a, b, "--nodes", (through or west).grpc)
    print(a, "->", b, done.returncode, (done.stdout + done.stderr).strip()[:140], flush=True)
def whole(through):
    views = {name: through.get(name, "ordered=true")["list"] for name in {name for name, _ in added}}
    need(all(views[name]["items"].get(item) == 1 for name, item in added), "an add is lost")
    need(all(views[name]["claims"].get(item) == who for (name, item), who in won.items()), "a claim is lost")

with rig(delay_ms=5, shards=8) as r:
    west, central, north, south, east = nodes = r.found()
    threads = [threading.Thread(target=load, args=(n,), daemon=True) for n in range(6)]
    [it.start() for it in threads]
    time.sleep(2), east.kill(), shutil.copytree(east.data, f"{r.folder}/old"), east.start(), r.orders(nodes), r.cut(south), time.sleep(2)
    for a, b in [("east", "aaa"), ("south", "zzz"), ("west", "east"), ("aaa", "east"), ("east", "aaa"), ("east", "bbb"), ("west", "west"), ("west", "a,b"), ("west", ""), ("west", "b-1")]: rename(a, b)
    time.sleep(1)
    print("unheard:", west.claim("x", "ann")["unheard"], "; at the cut-off node:", code(south.json("POST", "/v1/admin/rename-region", {"from": "north", "to": "zzz"})))
    print("rivals:", together(lambda it: code(it[0].json("POST", "/v1/admin/rename-region", {"from": it[1], "to": "same"})), [(west, "north"), (central, "central")]))
    r.heal(), need(r.orders(nodes), "no orders after the heal")
    east.wipe(), shutil.move(f"{r.folder}/old", east.data), need(east.start() and r.orders(nodes), f"old disk: {east.said()}")
    time.sleep(4)
    south.wipe(), need(south.start() and r.orders(nodes), f"empty disk: {south.said()}")
    late = r.join("east-2", west)
    need(r.rests(west, 90), "no rest")
    for node in [*nodes, late]: node.kill()
    need(r.start([*nodes, late]) and r.orders(nodes, 60), f"restart of all: {east.said()}")
    time.sleep(2)
    is_over = True
    [it.join() for it in threads]
    whole(west)
    print({it.name: [m["region"] for m in it.cluster()["members"]] for it in (west, south, east, late)})
    print(len(added), "adds,", len(won), "claims; unheard", unheard, r.verify(west).stdout[-60:])
    backup = r.backup(west, "b")
    need(backup.returncode == 0, backup)
    for node in [*nodes, late]: node.wipe()
    for node in nodes: need((done := r.restore(node, "b")).returncode == 0, done)
    need(r.start(nodes) and r.orders(nodes, 60), f"restored: {west.said()}")
    whole(east)
    print("restored whole, as", [m["region"] for m in west.cluster()["members"]])
