import time
from rig import need, new_id, rig
with rig(delay_ms=2, shards=1) as r:
    west, central, east = r.found("west-1", "central-1", "east-1")
    for name in "resent", "control": east.add(name, "milk", quantity=9)
    time.sleep(1), r.cut(east)
    for name in "resent", "control":
        sent = []
        for by in -6, 5, -3, -3, 1, 4, -3, -3, 2, -3:
            body = {"item": "milk", "by": by, "id": new_id(), "token": east.get(name)["token"]}
            sent.append((body, east.post(name, "change", **body)["token"]))
        for body, token in [sent[7], sent[9]] * (name == "resent"): need("token" in west.post(name, "change", **body, answered=token, only_seen=True), "resend")
        print(name, "at east", east.view(name)["items"], "receipt", west.decide(name, "checkout", shopper="a", round=0)["outcome"]["receipt"])
    r.heal(), time.sleep(4)
    print([(name, east.view(name)["items"], west.view(name)["items"]) for name in ("resent", "control")])
