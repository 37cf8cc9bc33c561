"""Puts the Python client under the conformance suite. `../driver.py` describes the orders."""

import dataclasses
import json
import sys
from concurrent.futures import ThreadPoolExecutor

from trellis_client import Client, Refused, Unknown

subject = watch = None


def perform(order):
    global subject, watch
    match order["op"]:
        case "open":
            options = {name: order.get(name) for name in ["deadline", "ca_file", "credential"]}
            client = Client([node["http"] for node in order["nodes"]], **options)
            opening = client.counter if order["kind"] == "counter" else client.session
            subject = opening(order["name"], token=order["token"])
            return {}
        case "token":
            return subject.token
        case "next":
            watch = watch or subject.watch()
            return next(watch)
        case "together":
            with ThreadPoolExecutor(len(order["calls"])) as threads:
                return list(threads.map(perform, order["calls"]))
        case method:
            return getattr(subject, method)(*order["args"], **order["options"])


for line in sys.stdin:
    try:
        report = {"answer": perform(json.loads(line))}
    except Refused as error:
        report = {"refused": error.code}
    except Unknown as error:
        report = {"unknown": error.id}
    print(json.dumps(report, default=dataclasses.asdict), flush=True)
