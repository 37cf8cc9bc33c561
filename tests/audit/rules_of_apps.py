"""Judges the record of `apps.py`, and has a lie for each of its rules."""

import collections
import glob
import json
from collections.abc import Callable
from typing import Any

Json = dict[str, Any]
RULES = ["erasures_hold", "feed_is_whole", "listing_is_whole"]


def load(folder: str) -> list[Json]:
    lines = []
    for path in sorted(glob.glob(f"{folder}/apps-*.jsonl")):
        with open(path) as file:
            lines += map(json.loads, file)
    return lines


def own(lines: list[Json]) -> list[Json]:
    return [line for line in lines if line["list"].startswith("app-")]


def check(lines: list[Json], findings: Any) -> None:
    """One process writes each list's lines, in the order of their answers."""
    lists, readers = collections.defaultdict(list), collections.defaultdict(list)
    for line in own(lines):
        (readers if line["verb"] in ("feed", "listing") else lists)[line["list"]].append(line)

    def demand(rule: str, holds: bool, subject: str, example: object) -> None:
        findings.count(rule)
        if not holds:
            findings.fail(rule, subject, f"{subject}: {example}")

    for name, attempts in lists.items():
        check_erasure(name, attempts, demand)
    for prefix, pages in readers.items():
        read = {name: attempts for name, attempts in lists.items() if name.startswith(prefix)}
        check_feed(prefix, read, [page for page in pages if page["verb"] == "feed"], demand)
        check_listings(prefix, read, [page["answer"] for page in pages if page["verb"] == "listing"], demand)


def answered(attempts: list[Json], verb: str) -> list[Json]:
    return [attempt for attempt in attempts if attempt["verb"] == verb and "error" not in attempt["answer"]]


def check_erasure(name: str, attempts: list[Json], demand: Callable[..., None]) -> None:
    for erase in answered(attempts, "erase"):
        outcome = erase["answer"]["outcome"]
        demand("erasures_hold", (outcome["verdict"], outcome["position"], outcome["round"]) == ("erased", 4, 2), name, erase)
        for later in attempts[attempts.index(erase) :]:
            answer = later["answer"]
            # A repeat does not wait for its token, so its list tells whether its replica has the erase.
            if "list" in answer and (later["verb"] == "read" or answer["list"]["position"] >= 4):
                demand("erasures_hold", "secret" not in json.dumps([answer["list"], answer.get("outcome")]), name, later)
            if later["body"].get("shopper") == "ann" and "error" not in answer:
                demand("erasures_hold", (answer["outcome"]["verdict"], answer["outcome"]["position"]) == ("won", 5), name, later)


def check_feed(prefix: str, lists: dict[str, list[Json]], pages: list[Json], demand: Callable[..., None]) -> None:
    rounds = collections.defaultdict(list)
    for page in pages:
        demand("feed_is_whole", (page["answer"].get("error") or {}).get("code") not in ("invalid", "id_expired"), prefix, page)
        for receipt in page["answer"]["receipts"]:
            name, attempts, round = receipt["list"], lists.get(receipt["list"], []), receipt["outcome"]["round"]
            demand("feed_is_whole", round <= len(set(rounds[name])), name, f"round {round} after {rounds[name]}")
            rounds[name].append(round)
            if "shopper" in receipt:
                told = [it["answer"]["outcome"] for it in answered(attempts, "checkout") if it["body"]["round"] == round]
                is_right = all(it == receipt["outcome"] for it in told) and receipt["outcome"]["receipt"]["items"] == {f"secret-{round}": 1}
            else:
                is_right = any(it["verb"] == "erase" and it["sent"] < page["ended"] for it in attempts)
            demand("feed_is_whole", is_right, name, receipt)
    demand("feed_is_whole", any(page["answer"].get("final") for page in pages), prefix, "a healed cluster did not give its feed")
    for name, attempts in lists.items():
        for checkout in answered(attempts, "checkout"):
            demand("feed_is_whole", checkout["body"]["round"] in rounds[name], name, f"the feed lacks {checkout}")


def check_listings(prefix: str, lists: dict[str, list[Json]], listings: list[Json], demand: Callable[..., None]) -> None:
    for names in (listing["names"] for listing in listings):
        demand("listing_is_whole", len(set(names)) == len(names) and set(names) <= lists.keys(), prefix, names)
    demand("listing_is_whole", listings[-1]["final"], prefix, "a healed cluster did not give its listing")
    for name, attempts in lists.items():
        if any(claim["body"]["item"] == "fresh" for claim in answered(attempts, "claim")):
            demand("listing_is_whole", name in listings[-1]["names"], name, "it has an item, and is not named")
        elif answered(attempts, "erase") and all(attempt["body"].get("item") != "fresh" for attempt in attempts):
            demand("listing_is_whole", name not in listings[-1]["names"], name, "it is erased, and still named")


def with_a_lie(rule: str, lines: list[Json]) -> list[Json]:
    lines = json.loads(json.dumps(own(lines)))
    if rule == "erasures_hold":
        answered(lines, "read")[0]["answer"]["list"]["items"]["secret-2"] = 1
    elif rule == "feed_is_whole":
        next(line for line in lines if line["answer"].get("receipts"))["answer"]["receipts"].pop(0)
    else:
        next(line for line in lines if line["verb"] == "listing" and line["answer"]["final"])["answer"]["names"].clear()
    return lines
