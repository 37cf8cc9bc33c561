"""A session makes many brief claims without a read, and then removes items that others have added to since."""
import time
from rig import code, count, need, new_id, rig, together, within

def claims(name, items, token):
    for item in items:
        answer = west.claim(name, "ann", item, brief=True, **({"token": token} if token else {}))
        need(answer["outcome"]["quantity"] == 10, answer)
        token = answer["token"]
    return token

def prepare(case):
    name, (n, parts) = f"l{case[0]}-{case[1]}", case
    told, untold = [f"é{i}" for i in range(n)], [f"u{i}" for i in range(30)]
    for i in range(0, n + 30, 100): west.post(name, "batch", edits=[{"op": "add", "item": it, "quantity": 10} for it in (told + untold)[i:i + 100]])
    token = ",".join(claims(name, told[i::parts], None) for i in range(parts))
    for i in range(0, n + 30, 100): west.post(name, "batch", edits=[{"op": "add", "item": it, "quantity": 3} for it in (told + untold)[i:i + 100]])
    return name, told, untold, token

with rig(delay_ms=1, shards=4) as r:
    west, central, east = nodes = r.found("west-1", "central-1", "east-1")
    r.cut(east)
    cases = together(prepare, [(n, parts) for n in (32, 33, 64, 287, 288, 289, 320, 600) for parts in (1, 2, 7)], 24)
    results = []
    for name, told, untold, token in cases:
        joined = west.post(name, "join", token=token).get("token")
        need(joined and west.get(name, f"token={token}").get("list"), f"{name}: no join or read")
        for i, item in enumerate(told + untold):
            node = [west, central, east][i % 3]
            answer = node.post(name, "remove", item=item, id=new_id(), only_seen=True, token=[token, joined][i % 2])
            results.append((name, item, item in told, code(answer)))
        print(name, "token", len(joined), count((is_told, c) for n, _, is_told, c in results if n == name), flush=True)
    west.kill(), west.start(), r.heal()
    final = {name: central.claim(name, "bob", "u0", sync="all", seconds=60)["list"]["items"] for name, *_ in cases}
    wrong = [(name, item, c, final[name].get(item)) for name, item, is_told, c in results if final[name].get(item) != (3 if is_told and not c else 13)]
    print(len(results), "removals,", len(wrong), "wrong", wrong[:10])
