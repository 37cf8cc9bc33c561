#!/usr/bin/env python3
"""check.py RECORD: judges what load.py has recorded. PLANT=1 drops one acknowledged edit of each list, which it must notice."""
import collections
import json
import os
import sys

rows = [json.loads(line) for line in open(sys.argv[1])]
wrong, edits, outcomes, finals = collections.defaultdict(list), {}, collections.defaultdict(dict), collections.defaultdict(list)
calls = [it for it in rows if "answer" in it]
code = lambda it: it["answer"].get("error", {}).get("code")
name = lambda it: "".join(it["path"].split("/")[3:4])
verb = lambda it: it["path"].rsplit("/", 1)[1]
shown = lambda view, item: (view["items"].get(item, 0), view.get("item_fields", {}).get(item, {}))

for it in calls:
    if it["t"] - it["began"] > 5.3 and not it["answer"].get("error", {}).get("silent"): wrong["(excused if paused) over five seconds"].append((it["t"], it["node"]))
    if code(it) in ("invalid", "id_reused", "session_lost", "too_large"): wrong[code(it)].append(it)
    if it.get("final"): finals[name(it)].append(it["answer"].get("list") or it["answer"].get("counter", it["answer"]))
    if "edit" in it:
        edit = edits.setdefault(it["edit"], {"first": it, "ok": False, "doubt": False, "copies": 0})
        edit["ok"] |= not code(it)
        edit["doubt"] |= code(it) == "unknown"
        edit["copies"] += code(it) in (None, "unknown")
    if outcome := it["answer"].get("outcome"):
        id = it["body"]["id"] if it["body"] else verb(it)
        known = outcomes[name(it)].setdefault(outcome["position"], {"id": id, "outcome": outcome, "call": it})
        if (known["id"], known["outcome"]) != (id, outcome): wrong["two outcomes at a position"].append(it)
if os.environ.get("PLANT"):
    for last in {name(it["first"]): it for it in edits.values() if it["ok"]}.values(): last["ok"] = False
in_doubt = collections.Counter(name(it["first"]) for it in edits.values() if it["doubt"] and not it["ok"])
for list_, views in finals.items():
    if any(it != views[0] for it in views): wrong["replicas differ"].append((list_, views))

# One session's own item follows its edits exactly. A second copy may show wrongly until the two meet (docs/faults.md).
models, done, twinned = collections.defaultdict(lambda: [0, {}]), set(), {}
for it in calls:
    if not (session := it.get("session", "")).startswith("own"): continue
    model = models[session, name(it)]
    if "edit" in it and it["edit"] not in done and edits[it["edit"]]["ok"]:
        done.add(it["edit"])
        if edits[it["edit"]]["copies"] > 1: twinned[session] = it["t"]
        for part in it["body"].get("edits") or [{"op": verb(it), **it["body"]}]:
            if part["op"] in ("add", "change"): model[0] = max(0, model[0] + part.get("quantity", part.get("by")))
            if part["op"] == "set": model[0] = part["quantity"]
            if part["op"] == "remove": model[:] = 0, {}
            if part["op"] == "put": model[1] = model[1] | {part["field"]: part["text"]}
            if part["op"] == "unset": model[1] = {k: v for k, v in model[1].items() if k != part["field"]}
    if "list" in it["answer"] and shown(it["answer"]["list"], session) != tuple(model):
        is_repeat = it["body"] and outcomes[name(it)][it["answer"]["outcome"]["position"]]["call"] is not it
        if not is_repeat: wrong["a session is shown another state than it made"].append((it["t"], session, it["node"], verb(it), shown(it["answer"]["list"], session), tuple(model)))
for (session, list_), model in models.items():
    if shown(finals[list_][0], session) != tuple(model): wrong["an own item ends wrong"].append((session, shown(finals[list_][0], session), model))

totals = collections.Counter()
for it in edits.values(): totals[name(it["first"])] += it["ok"] * sum(it["first"]["body"].get(key, 0) for key in ("by", "quantity", "amount"))
for it in rows:
    if "reaped" in it: totals[name(it)] -= it["reaped"]
receipts = {it["outcome"]["round"]: it["outcome"] for it in outcomes["sold"].values() if "receipt" in it["outcome"]}
totals["sold"] -= sum(it["receipt"]["items"].get("milk", 0) for it in receipts.values())
totals["stock"] -= sum(it["outcome"]["taken"] for it in outcomes["stock"].values())
for list_ in ["shared", "reap0", "reap1", "sold", "stock"]:
    final = finals[list_][0]
    if (has := final["value"] if "value" in final else final["items"].get("milk", 0)) != totals[list_]: wrong["a sum is wrong"].append((list_, has, totals[list_]))

began = {}
for it in calls:
    if it["body"] and "sync" in it["body"]: began.setdefault(it["body"]["id"], it["began"])
for list_, taken in outcomes.items():
    if sorted(taken) != list(range(1, finals[list_][0]["position"] + 1)): wrong["a position has no known operation"].append(list_)
    if len({it["id"] for it in taken.values()}) < len(taken): wrong["an id ran twice"].append(list_)
    holders, at, latest, stamp = {}, 0, 0, ""
    for _, it in sorted(taken.items()):
        call, outcome = it["call"], it["outcome"]
        if call["t"] + .001 < (latest := max(latest, began[it["id"]])): wrong["against real time"].append(call)
        if stamp >= (stamp := outcome["stamp"]): wrong["stamps do not rise"].append(call)
        item, shopper = call["body"].get("item"), call["body"].get("shopper")
        if verb(call) == "take" and outcome["taken"] != min(call["body"]["amount"], max(0, outcome["taken"] + outcome["left"])): wrong["take"].append(call)
        if list_ == "stock": continue
        due = {"claim": ["lost"] if item in holders else ["won", "absent"], "release": ["released" if holders.get(item) == shopper else "not_held"],
               "checkout": ["won" if call["body"].get("round") == at else "lost"]}[verb(call)]
        if outcome["verdict"] not in due: wrong["a wrong verdict"].append(call)
        if outcome["verdict"] == "released": holders.pop(item, None)
        if outcome["verdict"] == "won": holders, at = ({}, at + 1) if verb(call) == "checkout" else (holders | {item: shopper}, at)

fed = [receipt["outcome"] for it in calls for receipt in it["answer"].get("receipts", [])]
if list({it["round"]: it for it in fed}.values()) != [it for _, it in sorted(receipts.items())]: wrong["the feed differs"].append((len(fed), len(receipts)))
for watcher in (0, 1):
    states = [it["shown"] for it in rows if it.get("watcher") == watcher]
    key = lambda it: (it["position"], it["items"].get("milk", 0))
    if any(key(a) > key(b) for a, b in zip(states, states[1:])): wrong["a watch goes back"].append(watcher)
    if states[-1] != finals["sold"][0]: wrong["a watch ends stale"].append(watcher)
wrong["verify"] += [it for it in rows if it.get("verify")]
print(len(calls), "calls,", len(edits), "edits,", sum(map(len, outcomes.values())), "outcomes; in doubt", dict(in_doubt))
print(dict(collections.Counter(map(code, calls))), dict(collections.Counter(it["fault"] for it in rows if "fault" in it)))
for what, cases in wrong.items():
    if cases: print("WRONG", what, len(cases), str(cases[:6])[:1200])
sys.exit(any(cases for what, cases in wrong.items() if not what.startswith("(")))
