"""Puts the Python client under the conformance suite. `../driver.py` describes the orders."""

import dataclasses
import inspect
import json
import os
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from trellis_client import Client, Refused, SqliteStore, Unknown, background

clients, subjects, watches, outboxes = {}, {}, {}, {}
printing = threading.Lock()


def perform(number, order):
    subject = subjects.get(number)
    match order["op"]:
        case "open":
            if "nodes" in order:
                options = {name: order[name] for name in order.keys() & {"deadline", "patience", "ca_file", "credential"}}
                if "credential_file" in order:
                    options["credential"] = Path(order["credential_file"]).read_text
                clients["last"] = Client([node["http"] for node in order["nodes"]], **options)
            client = clients[number] = clients["last"]
            opening = client.counter if order["kind"] == "counter" else client.session
            subjects[number] = opening(order["name"], token=order["token"], copies=order.get("copies", 1))
            return {}
        case "token":
            return subject.token
        case "new_id":
            return clients[number].new_id()
        case "names":
            return list(clients[number].names(*order["args"]))
        case "receipts":
            return clients[number].receipts(**order["options"])
        case "next_of":
            if (key := tuple(order["args"])) not in watches:
                watches[key] = clients[number].watch(subjects[each] for each in key)
            name, news = next(watches[key])
            return {"name": name, **({"error": news.code} if isinstance(news, Exception) else {"shown": news})}
        case "next":
            # A generator that has raised is over.
            watch = watches.pop(number, None) or subject.watch()
            shown = next(watch)
            watches[number] = watch
            return shown
        case "outbox":
            outboxes[number] = subject.outbox(SqliteStore(Path(*order["args"], "outbox")))
            return {}
        case "view":
            view = outboxes[number].view()
            return dataclasses.replace(view, pending=list(view.pending))
        case "queue" | "flush" | "dismiss" as method:
            return getattr(outboxes[number], method)(*order["args"])
        case "together":
            with ThreadPoolExecutor(len(order["calls"])) as threads:
                return list(threads.map(lambda call: perform(number, call), order["calls"]))
        case "forked":
            return [json.load(pipe) for pipe in [in_a_child(number, call) for call in order["calls"]]]
        case method:
            return getattr(subject, method)(*order["args"], **order["options"])


def plain(answer: object) -> dict:
    """The HTTP API leaves out the fields and the claims' ends of a list that has none."""
    return dataclasses.asdict(answer, dict_factory=lambda it: {name: value for name, value in it if value or not name.endswith(("fields", "_ends"))})


def in_a_child(number, order):
    """Gives the pipe on which the result will come."""
    reading, writing = os.pipe()
    if os.fork() == 0:
        with open(writing, "w") as pipe:
            json.dump(result_of(number, order), pipe, default=plain)
        os._exit(0)
    os.close(writing)
    return open(reading)


def result_of(number, order):
    try:
        return {"answer": perform(number, order)}
    except Exception as error:
        return failure(error)


def failure(error):
    if isinstance(error, Refused):
        return {"refused": error.code}
    if isinstance(error, Unknown):
        return {"unknown": error.id, "last": error.last, "token": error.token}
    traceback.print_exc()
    os._exit(1)


def report(order, sent_us, result):
    line = {"tag": order.get("tag"), "sent_us": sent_us, "answered_us": time.time_ns() // 1000 + 1, **result}
    with printing:
        print(json.dumps(line, default=plain), flush=True)


def obey(order):
    report(order, time.time_ns() // 1000, result_of(order.get("session"), order))


async def obey_in_turn(order):
    """On the library's own loop, since threads would race."""
    sent_us, session = time.time_ns() // 1000, subjects[order["session"]]._twin
    try:
        if order["op"] == "next":
            watch = watches.pop(session, None) or session.watch()
            answer, watches[session] = await anext(watch), watch
        else:
            answer = session.token if order["op"] == "token" else getattr(session, order["op"])(*order["args"], **order["options"])
        result = {"answer": await answer if inspect.isawaitable(answer) else answer}
    except Exception as error:
        result = failure(error)
    report(order, sent_us, result)


for each in map(json.loads, sys.stdin):
    if each.get("in_turn"):
        background.start(obey_in_turn(each))
    else:
        threading.Thread(target=obey, args=(each,), daemon=True).start()
