"""What every client must do, held against five real nodes.

    python3 clients/conformance/suite.py [Rust] [Python] [TypeScript] [Python.test_…]

It needs the debug build of `trellis` and of the Rust client's examples, and the TypeScript client built. `scripts/test`
sees to that.
"""

import asyncio
import base64
import contextlib
import json
import random
import sys
import threading
import time
import unittest
import urllib.error
import uuid
from concurrent.futures import ThreadPoolExecutor

import cases
from apps import Apps
from demo import PATIENCE, REGIONS, Demo, direct, eventually
from driver import HERE, Driver, Refused, Unknown, answer_of, call
from gateway import Gateway
from outages import Outages
from rehearsals import Rehearsals
from secured import SecuredNode

sys.path.insert(0, str(HERE.parent / "python/src"))
from trellis_client import AsyncClient

HOUR = 3600
# For a call that can only end at its deadline.
SHORT_DEADLINE = 4
# Each call of the table, on a list with milk 5: the order, and the list if it takes effect once.
CALLS = {
    "add": (["add", "milk", 2], {"items": {"milk": 7}}),
    "decrease": (["change", "milk", -2], {"items": {"milk": 3}}),
    "set": (["set", "milk", 2], {"items": {"milk": 2}}),
    "remove": (["remove", "milk"], {"items": {}}),
    "put": (["put", None, "title", "Picnic"], {"fields": {"title": "Picnic"}}),
    "batch": (["batch", [{"op": "remove", "item": "milk"}, {"op": "add", "item": "tea"}]], {"items": {"tea": 1}}),
    "claim": (["claim", "milk", "ann"], {"claims": {"milk": "ann"}, "position": 1}),
    "read": (["read"], {}),
    "watch": (["next"], {}),
    "outcome": (["outcome"], {}),
}


def seconds_of(id):
    return (uuid.UUID(id).int >> 80) / 1000


def made_earlier(id, seconds):
    return str(uuid.UUID(int=uuid.UUID(id).int - (seconds * 1000 << 80)))


def setUpModule():
    global demo
    demo = Demo()
    unittest.addModuleCleanup(demo.stop)
    demo.mend()


class Conformance(Apps, Outages, Rehearsals):
    language: str

    def setUp(self):
        self.name = f"list-{uuid.uuid4()}"

    def open(self, *regions, kind="list", token="", deadline=PATIENCE / 2, **more):
        """A new session on this test's list. Given one region, it uses no other."""
        return self.open_at([demo.node(region) for region in regions], kind, token, deadline, **more)

    def open_at(self, nodes, kind="list", token="", deadline=PATIENCE / 2, **more):
        driver = Driver(self.language)
        self.addCleanup(driver.close)
        return driver.open(self.name, kind, token, nodes=nodes, deadline=deadline, **more)

    def gateway(self, regions=REGIONS[:3]):
        gateway = Gateway([demo.node(region) for region in regions])
        self.addCleanup(gateway.stop)
        return gateway

    def post(self, region, verb, **fields):
        """Somebody else's request."""
        url = f"http://{demo.node(region)['http']}/v1/lists/{self.name}/{verb}"
        with direct.open(url, json.dumps(fields).encode(), timeout=PATIENCE) as answer:
            return json.load(answer)

    def disturb(self):
        self.addCleanup(demo.mend)
        return demo

    @contextlib.contextmanager
    def refused(self, code):
        with self.assertRaises(Refused) as raised:
            yield
        self.assertEqual(raised.exception.args, (code,))

    def unknown(self, last, attempt):
        with self.assertRaises(Unknown) as raised:
            attempt()
        self.assertEqual(raised.exception.last, last)
        return raised.exception

    def shows(self, session, items):
        self.assertEqual(session.read()["list"]["items"], items)

    def reaches(self, region, items):
        stranger = self.open(region)
        eventually(f"{region} shows {items}", lambda: stranger.read()["list"]["items"] == items)

    def test_each_edit_does_its_work_under_a_new_id(self):
        ann = self.open("west")
        edits = [ann.add("milk"), ann.add("milk", 4), ann.change("milk", -2), ann.set("eggs", 12)]
        edits += [ann.add("tea", 1), ann.remove("tea")]
        ids = {uuid.UUID(edit["id"]) for edit in edits}
        self.assertEqual([id.version for id in ids], [7] * len(edits))
        self.assertTrue(all(abs((id.int >> 80) / 1000 - time.time()) < 5 * PATIENCE for id in ids))
        expected = {"items": {"eggs": 12, "milk": 3}, "claims": {}, "round": 0, "position": 0}
        self.assertEqual(ann.read(), {"list": expected, "unheard": [], "unverified": False})

    def test_every_verdict_is_an_answer(self):
        ann = self.open("west")
        ann.add("milk", 2)
        won = ann.claim("milk", "ann", sync="all")
        outcome = {"verdict": "won", "position": 1, "round": 0, "holder": "ann", "quantity": 2}
        self.assertEqual(won["outcome"], {**outcome, "stamp": won["outcome"]["stamp"]})
        self.assertEqual((won["unheard"], won["list"]["claims"]), ([], {"milk": "ann"}))
        lost = ann.claim("milk", "bob", brief=True)
        self.assertEqual((lost["outcome"]["verdict"], lost["outcome"]["holder"]), ("lost", "ann"))
        self.assertNotIn("list", lost)
        self.assertEqual(ann.claim("tea", "bob", sync="session")["outcome"]["verdict"], "absent")
        self.assertEqual(ann.release("milk", "bob")["outcome"]["verdict"], "not_held")
        self.assertEqual(ann.release("milk", "ann")["outcome"]["verdict"], "released")
        self.assertEqual(ann.checkout("ann", 0)["outcome"]["receipt"], {"items": {"milk": 2}, "claims": {}})
        self.assertEqual(ann.checkout("bob", 0)["outcome"]["verdict"], "lost")
        self.assertEqual(ann.read(ordered=True)["list"], {"items": {}, "claims": {}, "round": 1, "position": 7})

    def test_a_claim_of_several_items_wins_all_or_none(self):
        ann = self.open("west")
        ann.add("milk", 2), ann.add("tea", 1), ann.add("eggs", 6)
        self.assertEqual(ann.claim_all(["tea", "milk"], "ann")["outcome"]["quantities"], {"milk": 2, "tea": 1})
        for item, verdict in ("tea", "lost"), ("jam", "absent"):
            told = ann.claim_all(["eggs", item], "bob")
            self.assertEqual((told["outcome"]["verdict"], told["outcome"]["item"]), (verdict, item))
            self.assertEqual(told["list"]["claims"], {"milk": "ann", "tea": "ann"})

    def test_a_claim_for_a_time_ends_by_itself(self):
        ann = self.open("west")
        ann.add("milk", 2), ann.add("tea", 1), ann.add("eggs", 6), ann.claim("eggs", "ann")
        for told in ann.claim("milk", "ann", for_s=1), ann.claim_all(["tea"], "ann", for_s=1):
            self.assertEqual(told["outcome"]["verdict"], "won")
        eventually("two claims have ended", lambda: ann.read()["list"]["claims"] == {"eggs": "ann"})
        won = ann.claim("milk", "ann", for_s=3600)
        self.assertEqual(list(ends := won["list"]["claim_ends"]), ["milk"])
        self.assertAlmostEqual(ends["milk"], int(won["outcome"]["stamp"][:16], 16) // 1000 + 3_600_000, delta=1000)

    def test_a_holder_extends_or_confirms_all_its_claims_or_none(self):
        ann = self.open("west")
        ann.add("milk", 2), ann.add("tea", 1)
        first = ann.claim_all(["milk", "tea"], "ann", for_s=600)["list"]["claim_ends"]
        for told, item in (ann.keep("milk", "bob"), "milk"), (ann.keep_all(["milk", "jam"], "ann"), "jam"):
            self.assertEqual((told["outcome"]["verdict"], told["outcome"]["item"], told["list"]["claim_ends"]), ("not_held", item, first))
        extended = ann.keep_all(["tea", "milk"], "ann", for_s=3600)
        self.assertEqual(extended["outcome"]["verdict"], "kept")
        self.assertGreater(extended["list"]["claim_ends"]["milk"], first["milk"] + 2_900_000)
        self.assertEqual(list(ann.keep("milk", "ann")["list"]["claim_ends"]), ["tea"])
        ann.keep("tea", "ann", for_s=1)
        eventually("one claim has ended", lambda: ann.read()["list"]["claims"] == {"milk": "ann"})

    def test_a_checkout_buys_only_what_it_expects(self):
        ann, items = self.open("west"), {"milk": 1, "__proto__": 12}
        ann.add("milk", 1), ann.add("__proto__", 12)
        for expect in {}, {"milk": 1}, items | {"milk": 2}, items | {"tea": 1}:
            told = ann.checkout("ann", 0, expect=expect)
            self.assertEqual((told["outcome"]["verdict"], told["list"]["items"], told["list"]["round"]), ("changed", items, 0))
        self.assertEqual(ann.checkout("ann", 1, expect={})["outcome"]["verdict"], "lost")
        with self.refused("invalid"):
            ann.checkout("ann", 0, expect={"milk": 0})
        self.assertEqual(ann.checkout("ann", 0, expect=items)["outcome"]["receipt"]["items"], items)

    def test_an_exact_take_gets_all_or_nothing(self):
        stock = self.open("west", kind="counter")
        stock.add(3)
        outcomes = [stock.take(amount, exact=True)["outcome"] for amount in (4, 3)]
        self.assertEqual([(it["taken"], it["left"]) for it in outcomes], [(0, 3), (3, 0)])

    def test_a_receipt_is_found_by_its_round(self):
        ann = self.open("west")
        ann.add("milk", 2)
        with self.refused("not_found"):
            ann.receipt(0)
        bought = ann.checkout("ann", 0)["outcome"]
        self.assertEqual(self.open("east", token=ann.token()).receipt(0), {"shopper": "ann", "outcome": bought})

    def test_the_listing_has_each_list_with_the_prefix_once(self):
        ann, prefix = self.open("west"), f"{self.name} &+é/"
        ann.add("milk", 1)
        for name in (names := [f"{prefix}{number}" for number in range(10)]):
            ann.driver.open(name).add("milk", 1)
        self.assertEqual(sorted(ann.names(prefix)), names)

    def test_any_text_is_a_name(self):
        self.name += " /?#%2F&+é🥛"
        ann = self.open("west")
        items = {"__proto__": 1, "constructor": 2, "10": 3, "9": 4, '"\\\n': 5, "data: 🧀\u2028": 6}
        for item, quantity in items.items():
            ann.add(item, quantity)
        self.shows(ann, items)
        self.assertEqual(ann.next()["list"]["items"], items)
        self.name = self.name.replace("%2F", "/")
        self.shows(self.open("west"), {})

    def test_a_call_under_an_old_id_counts_once(self):
        ann = self.open("west")
        added = ann.add("milk", 2)
        self.assertEqual(ann.add("milk", 2, id=added["id"]), added)
        won = ann.claim("milk", "ann")
        elsewhere = self.open("east", token=ann.token())
        self.assertEqual(elsewhere.claim("milk", "ann", id=won["id"])["outcome"], won["outcome"])
        self.assertEqual(elsewhere.outcome(won["id"]), won["outcome"])
        self.shows(elsewhere, {"milk": 2})
        with self.refused("id_reused"):
            ann.claim("milk", "bob", id=won["id"])
        self.assertEqual(self.unknown("not_found", lambda: ann.outcome(added["id"])).id, added["id"])

    def test_bad_input_is_refused_and_the_session_carries_on(self):
        ann = self.open(*REGIONS, is_patient=True)
        for order in [call("add", "milk", 0), call("remove", ""), call("add", "milk", 1, id="1")]:
            with self.refused("invalid"):
                ann.order(order)
        ann.add("milk", 1)
        self.shows(ann, {"milk": 1})
        forger = self.open("west", token="made-up")
        for order in [call("read"), call("next")]:
            with self.refused("invalid"):
                forger.order(order)

    def test_the_tokens_of_concurrent_calls_are_all_kept_and_then_become_one(self):
        ann = self.open("west")
        items = {f"item {number}": number for number in range(1, 101)}
        ann.together(call("add", item, quantity) for item, quantity in items.items())
        self.shows(self.open("east", token=ann.token()), items)
        self.shows(ann, items)
        self.assertNotIn(",", ann.token())

    def test_a_minority_takes_edits_and_refuses_claims_and_a_session_never_goes_back(self):
        self.disturb().cut("east")
        bob = self.open("east")
        bob.add("milk", 1)
        with self.refused("no_majority"):
            bob.claim("milk", "bob")
        travelling = self.open("west", token=bob.token())
        with self.refused("behind"):
            travelling.read()
        with self.refused("session_unreachable"):
            travelling.claim("milk", "bob")
        self.shows(self.open(*REGIONS, token=bob.token()), {"milk": 1})
        travelling.forget()
        with self.refused("not_all_heard"):
            travelling.claim("milk", "bob", sync="all")

        def names_only_east():
            moved_on = self.open(*reversed(REGIONS)).claim("milk", "bob")
            self.assertEqual(moved_on["outcome"]["verdict"], "absent")
            self.assertIn("east", moved_on["unheard"])
            return moved_on["unheard"] == ["east"]

        eventually("no node stalls, which would be named too", names_only_east)

    def test_calls_and_watches_leave_a_node_that_dies(self):
        ann, family, stuck = self.open(*REGIONS), self.open(*REGIONS), self.open("west", deadline=SHORT_DEADLINE)
        ann.add("milk", 1)
        for region in REGIONS:
            self.reaches(region, {"milk": 1})
        self.assertEqual(family.next()["list"]["items"], {"milk": 1})
        self.disturb().kill("west")
        ann.add("milk", 1)
        self.assertEqual(ann.claim("milk", "ann")["outcome"]["quantity"], 2)
        while (shown := family.next()["list"])["claims"] != {"milk": "ann"}:
            self.assertIn(shown["items"], [{"milk": 1}, {"milk": 2}])
        with self.refused("no_replica"):
            stuck.add("tea", 1)

    def test_calls_leave_a_node_that_hangs_and_count_once(self):
        ann = self.open(*REGIONS)
        ann.add("milk", 1)
        for region in REGIONS:
            self.reaches(region, {"milk": 1})
        self.disturb().pause("west")
        ann.together([call("add", "eggs", 6), call("claim", "milk", "ann")])
        demo.mend()
        final = {"items": {"eggs": 6, "milk": 1}, "claims": {"milk": "ann"}, "round": 0, "position": 1}
        for region in REGIONS:
            self.assertEqual(self.open(region).read(ordered=True)["list"], final)

    def test_a_call_that_gets_no_answer_is_unknown_and_its_id_settles_it(self):
        ann = self.open("west")
        ann.add("milk", 1)
        hasty = self.open("west", deadline=3)
        hasty.read()
        self.disturb().pause("west")
        with self.assertRaises(Unknown) as raised:
            hasty.claim("milk", "ann")
        demo.mend()
        settled = ann.claim("milk", "ann", id=raised.exception.id)["outcome"]
        self.assertEqual((settled["verdict"], settled["position"]), ("won", 1))

    def test_a_watch_never_goes_backwards_and_its_session_has_seen_what_it_showed(self):
        ann, family = self.open("west"), self.open("east")
        self.assertEqual(family.next()["list"]["items"], {})
        for _ in range(30):
            ann.add("milk", 1)
        last = 0
        while last < 30:
            quantity = family.next()["list"]["items"].get("milk", 0)
            self.assertGreaterEqual(quantity, last)
            last = quantity
        self.assertRegex(family.token(), "^[^,]+$")

    def test_a_counter_gives_no_more_than_it_has(self):
        stock = self.open("west", kind="counter")
        stock.add()
        stock.add(6)
        stock.add(-2)
        elsewhere = self.open("east", kind="counter", token=stock.token())
        self.assertEqual(elsewhere.read()["counter"], {"value": 5, "position": 0})
        first = elsewhere.take(3, sync="all")
        self.assertEqual((first["outcome"]["taken"], first["outcome"]["left"], first["unheard"]), (3, 2, []))
        self.assertEqual(stock.take(3, id=first["id"])["outcome"], first["outcome"])
        self.assertEqual(stock.outcome(first["id"]), first["outcome"])
        self.assertEqual(stock.take(3)["outcome"]["taken"], 2)
        stock.add(4)
        self.assertEqual(stock.reset()["outcome"]["taken"], 4)
        self.assertEqual(elsewhere.read(ordered=True)["counter"], {"value": 0, "position": 3})

    def test_a_secured_node_is_verified_and_is_shown_the_credential(self):
        node = SecuredNode()
        self.addCleanup(node.stop)

        def showing(credential, ca_file=node.ca_file, **more):
            return self.open_at([node.member], ca_file=ca_file, credential=credential, **more)

        ann = showing(node.credential("write", "--prefix", "list-"))
        ann.add("milk", 1)
        self.assertEqual(ann.claim("milk", "ann")["outcome"]["verdict"], "won")
        reader = showing(node.credential("read", "--all-lists"))
        self.assertEqual(reader.next()["list"]["claims"], {"milk": "ann"})
        with self.refused("forbidden"):
            reader.add("tea", 1)
        with self.refused("forbidden"):
            showing(node.credential("write", "--prefix", "other-")).next()
        with self.refused("unauthenticated"):
            showing("made-up").add("tea", 1)
        with self.refused("no_replica"):
            showing(node.credential("admin"), node.strange_ca_file, deadline=SHORT_DEADLINE).add("tea", 1)

    def test_every_case_of_the_table(self):
        with ThreadPoolExecutor(8) as threads:
            runs = [(case, threads.submit(self.run_case, case)) for case in cases.read()]
        self.assertGreater(len(runs), 70)
        for case, run in runs:
            with self.subTest(str(case)):
                run.result()

    def run_case(self, case):
        with contextlib.ExitStack() as stack:
            gateway, driver = Gateway([demo.node(region) for region in REGIONS[:3]]), Driver(self.language)
            stack.callback(gateway.stop)
            stack.callback(driver.close)
            name = f"list-{uuid.uuid4()}"
            judge = driver.open(name, nodes=[demo.node("west")], deadline=PATIENCE)
            judge.add("milk", 5)
            (op, *args), effect = CALLS[case.call]
            id = made_earlier(judge.new_id(), 120 if case.id == "old" else 0)
            if op == "outcome":
                args.append(judge.claim("tea", "bob", id=id)["id"])
            before = judge.read(ordered=True)["list"]
            deadline = SHORT_DEADLINE if case.lasts_until_deadline() else PATIENCE
            ann = driver.open(name, token=judge.token(), nodes=gateway.nodes, deadline=deadline, is_patient=True)
            ann.read()
            if case.id in ("given", "prepared") and op != "outcome":
                # One from before the session might be a replay, which `libraries-36` and `replays-01` cover.
                id = ann.new_id()
            # A session that has made edits would send them again. Other tests cover that.
            if "session_unreachable" not in case.meets:
                ann.change("milk", 0)
            own = ann.token()

            gateway.script(*case.meets)
            options = {"id": id} if case.id in ("given", "old") and op != "outcome" else {}
            if case.id == "prepared":
                op, args = "send", [ann.prepare({"op": op, "item": "milk"}, id=id)]
            result = ann.start(call(op, *args, **options)).result(2 * PATIENCE)
            requests = gateway.log()

            told = next(word for word in ("answer", "refused", "unknown") if word in result)
            code = result.get("refused") or result.get("last") or ""
            # An attempt that the deadline cuts short has no code of its own.
            is_cut_short = case.lasts_until_deadline() and code in ("unknown", "no_replica")
            self.assertEqual(f"{told} {code}".split()[: 1 if is_cut_short else 2], case.told.split()[: 1 if is_cut_short else 2])
            self.assertTrue(case.allows(requests), requests)
            self.assertEqual({(it["token"], it.get("writer", "")) for it in requests}, {(own, "")})
            if told == "unknown":
                self.assertEqual(result["unknown"], id if case.id != "new" else requests[0]["id"])
            elif op in ("read", "next") and told == "answer":
                self.assertEqual(result["answer"]["list"], before)
            else:
                after = driver.open(name, token=ann.token(), nodes=[demo.node("west")], deadline=PATIENCE)
                self.assertEqual(after.read(ordered=True)["list"], {**before, **effect} if told == "answer" else before)

    def test_an_edit_says_how_many_copies_it_has_and_is_taken_behind_a_cut(self):
        ann, stock, id = self.open("east", copies=2), self.open("east", kind="counter", copies=2), self.open("east").new_id()
        eventually("a second region has it", lambda: ann.add("milk", 1, id=id)["copies"] == 2)
        eventually("a second region has it", lambda: stock.add(1)["copies"] == 2)
        self.assertNotIn("copies", self.open("east").add("milk", 1, id=id))
        self.disturb().cut("east")
        self.assertEqual(ann.send(ann.prepare({"op": "add", "item": "milk"}))["copies"], 1)
        self.shows(ann, {"milk": 2})

    def test_a_claim_that_won_is_found_and_settled_past_a_node_that_is_cut_off(self):
        self.post("east", "add", item="milk")
        self.reaches("west", {"milk": 1})
        self.disturb().cut("east")
        won = self.open("west").claim("milk", "ann")
        self.assertEqual(self.open(*reversed(REGIONS)).outcome(won["id"]), won["outcome"])
        stranded = self.open("east")
        self.unknown("no_majority", lambda: stranded.outcome(won["id"]))
        self.unknown("no_majority", lambda: stranded.claim("milk", "ann", id=won["id"]))

    def test_a_watch_drops_a_list_that_waited_while_its_session_claimed(self):
        ann = self.open("east")
        ann.next()
        ann.add("milk", 1)
        self.reaches("west", {"milk": 1})
        ann.claim("milk", "ann")
        self.assertEqual(ann.next()["list"]["claims"], {"milk": "ann"})

    def test_a_watch_leaves_a_node_that_cannot_show_its_sessions_claim(self):
        ann = self.open(*reversed(REGIONS))
        ann.add("milk", 1)
        self.reaches("west", {"milk": 1})
        ann.next()
        self.disturb().cut("east")
        waiting = ann.start(call("next"))
        ann.claim("milk", "ann")
        self.post("east", "add", item="eggs")
        won = {"items": {"milk": 1}, "claims": {"milk": "ann"}, "round": 0, "position": 1}
        self.assertEqual(answer_of(waiting.result(PATIENCE))["list"], won)
        self.assertEqual(ann.read()["list"], won)
        self.assertEqual(self.open(*reversed(REGIONS), token=ann.token()).next()["list"], won)

    def test_a_watch_keeps_up_with_a_session_whose_answers_never_pause(self):
        gateway = self.gateway(["west"])
        ann, is_over, answered = self.open_at(gateway.nodes, is_patient=True), threading.Event(), []
        # Some answer now comes while any new stream is on its way.
        gateway.script("far-pass…")

        pauses = random.Random(1)

        def keep_adding():
            while not is_over.wait(pauses.uniform(0, 0.2)):
                answered.append(ann.start(call("add", "milk", 1)).result(PATIENCE)["answered_us"])

        with ThreadPoolExecutor(16) as threads:
            adding = [threads.submit(keep_adding) for _ in range(16)]
            try:
                eventually("answers come", lambda: answered)
                events = [ann.start(call("next")).result(PATIENCE) for _ in range(3)]
            finally:
                is_over.set()
        for thread in adding:
            thread.result()
        for event in events:
            owed = sum(at < event["sent_us"] for at in answered)
            self.assertGreaterEqual(answer_of(event)["list"]["items"].get("milk", 0), owed)

    def test_no_request_carries_many_tokens_and_no_edit_waits_for_what_they_cover(self):
        self.disturb().cut("east")
        tokens = [self.post("east", "add", item="milk")["token"] for _ in range(100)]
        gateway = self.gateway()
        ann = self.open_at(gateway.nodes, token=",".join(tokens))
        for _ in range(2):
            ann.together(call("add", "eggs", 1) for _ in range(100))
        ann.remove("milk")
        self.assertLess(max(it.get("token", "").count(",") for it in gateway.log() if it["verb"] != "join"), 32)
        demo.mend()
        self.shows(self.open("south", token=ann.token()), {"eggs": 200})

    def test_fields_show_in_lists_and_receipts(self):
        ann = self.open("west")
        ann.add("milk", 2), ann.put("milk", "note", "oat"), ann.put("milk", "note", "soy 🥛"), ann.put("tea", "note", "")
        ann.put(None, "title", "Picnic"), ann.put(None, "__proto__", "any"), ann.put(None, "day", "Sunday"), ann.unset(None, "day")
        fields = {"title": "Picnic", "__proto__": "any"}
        shown = ann.next()["list"]
        self.assertEqual((shown["fields"], shown["item_fields"]), (fields, {"milk": {"note": "soy 🥛"}, "tea": {"note": ""}}))
        self.open("west").remove("tea")
        self.assertEqual(ann.checkout("ann", 0)["outcome"]["receipt"]["item_fields"], {"milk": {"note": "soy 🥛"}})
        self.assertEqual(ann.read()["list"], {"items": {}, "claims": {}, "round": 1, "position": 1, "fields": fields})

    def test_a_batch_shows_in_its_order_or_not_at_all(self):
        ann = self.open("west")
        edits = [{"op": "add", "item": "milk"}, {"op": "set", "item": "milk", "quantity": 3}, {"op": "change", "item": "milk", "by": -1}]
        with self.refused("invalid"):
            ann.batch([*edits, {"op": "add", "item": "tea", "quantity": 0}])
        self.shows(ann, {})
        self.post("west", "add", item="milk", quantity=100)
        done = ann.batch(edits)
        ann.add("milk", 10)
        self.assertEqual(ann.batch(edits, id=done["id"]), done)
        with self.refused("id_reused"):
            ann.batch(edits[1:], id=done["id"])
        self.shows(ann, {"milk": 12})

    def test_a_plain_edit_takes_what_its_replica_has_and_reads_nothing(self):
        gateway = self.gateway(["west"])
        ann = self.open_at(gateway.nodes, is_patient=True)
        for (verb, *args), items in (["change", -2], {"milk": 3}), (["set", 2], {"milk": 2}), (["remove"], {}):
            self.post("west", "add", item="milk", quantity=5)
            ann.order(call(verb, "milk", *args))
            stale, refreshed = gateway.log()
            self.assertEqual((stale["verb"], stale["id"], refreshed["only_seen"]), (verb, refreshed["id"], True))
            self.shows(self.open("west"), items)

    def test_an_edit_under_the_callers_id_is_never_refreshed(self):
        ann = self.open("west")
        ann.read()
        self.post("west", "set", item="milk", quantity=5)
        id = ann.new_id()
        stale = self.unknown("stale_token", lambda: ann.set("milk", 2, id=id))
        for session in ann, self.open("west", token=stale.token):
            self.unknown("stale_token", lambda session=session: session.set("milk", 2, id=id))
        # A later edit does not send it either.
        self.unknown("stale_token", lambda: ann.change("milk", -1, id=ann.new_id()))
        self.shows(ann, {"milk": 5})
        ann.set("milk", 2, id=id)
        self.shows(ann, {"milk": 2})
        self.post("west", "add", item="milk", quantity=7)
        ann.remove("milk", id=ann.new_id(), only_seen=True)
        self.shows(ann, {"milk": 7})

    def test_a_prepared_edit_counts_once_and_means_the_same_wherever_and_whenever_it_is_sent(self):
        gateway = self.gateway(["west"])
        self.post("west", "add", item="milk", quantity=5)
        ann = self.open_at(gateway.nodes, is_patient=True)
        ann.read(), gateway.log()
        edits = [{"op": "remove", "item": "milk"}, {"op": "add", "item": "🧀", "quantity": 2}]
        prepared = ann.prepare(edits, writer="ann's phone")
        self.assertRegex(prepared, r"^edit\.[\w-]+$")
        self.assertEqual(gateway.log(), [])
        self.post("west", "add", item="milk", quantity=1)
        self.reaches("east", {"milk": 6})
        for session in self.open("east"), self.open("north"), ann, ann:
            session.read(), session.send(prepared)
            self.shows(session, {"milk": 1, "🧀": 2})
        self.assertEqual({it["writer"] for it in gateway.log() if it["verb"] == "batch"}, {"ann's phone"})
        for session, text in (ann, prepared[:-9]), (ann, "milk"), (ann.driver.open("other"), prepared):
            with self.refused("invalid"):
                session.send(text)

    def test_every_library_writes_and_reads_one_text(self):
        ann, stock = self.open("west"), self.open("west", kind="counter")
        ann.add("tea", 1), stock.read()
        title = {"op": "put", "field": "title", "text": "Pique-nique ???>>>é"}
        with direct.open(f"http://{demo.node('west')['http']}/livez", timeout=PATIENCE) as answer:
            cluster = answer.headers["trellis-cluster"]
        for session, kind, given, fields in [
            (ann, "list", title, {**title, "only_seen": True}),
            (ann, "list", [{"op": "add", "item": "milk"}], {"op": "batch", "edits": [{"op": "add", "item": "milk", "quantity": 1}]}),
            (stock, "counter", -3, {"op": "add", "amount": -3}),
        ]:
            edit = {kind: self.name, "id": session.new_id(), "token": session.token(), "cluster": cluster, **fields}
            text = session.prepare(given, id=edit["id"])
            self.assertEqual(json.loads(base64.urlsafe_b64decode(text.removeprefix("edit.") + "==")), edit)
            foreign = "edit." + base64.urlsafe_b64encode(json.dumps(edit).encode()).decode().rstrip("=")
            self.assertEqual(self.open("west", kind=kind).send(foreign), {"id": edit["id"]})
        shown = ann.read()["list"]
        self.assertEqual((shown["items"], shown["fields"]), ({"milk": 1, "tea": 1}, {"title": title["text"]}))
        self.assertEqual(stock.read()["counter"]["value"], -3)

    def test_prepared_edits_of_one_item_keep_their_order(self):
        ann, other = self.open("west"), self.open("west")
        for item, sender in ("milk", other), ("tea", ann):
            add, set = (ann.prepare({"op": op, "item": item, "quantity": n}) for op, n in [("add", 5), ("set", 3)])
            if sender is other:
                self.unknown("behind", lambda set=set: other.send(set))
                other.send(add)
            sender.send(set), sender.send(add)
        self.shows(ann, {"milk": 3, "tea": 3})

    def test_an_edit_that_no_node_will_take_holds_up_no_later_one(self):
        ann = self.open("west")
        bad, good = (ann.prepare({"op": "add", "item": "milk", "quantity": quantity}) for quantity in (0, 2))
        self.unknown("invalid", lambda: ann.send(bad))
        ann.send(good), ann.add("milk", 1)
        self.shows(ann, {"milk": 3})

    def test_an_edit_comes_after_its_sessions_edit_in_doubt_and_sends_that_first(self):
        gateway = self.gateway()
        ann = self.open_at(gateway.nodes, is_patient=True)
        gateway.script("dropped", "forbidden")
        doubt = self.unknown("forbidden", lambda: ann.add("milk", 5))
        gateway.script()
        ann.add("tea", 1), ann.change("milk", -2)
        log = gateway.log()
        told = [(it["verb"], it.get("after", [])) for it in log]
        self.assertEqual(told, [("add", []), ("change", [doubt.id]), ("add", []), ("change", [doubt.id])])
        self.assertEqual(len({it["node"] for it in log[1:]}), 1)
        ann.add("milk", 5, id=doubt.id)
        self.shows(ann, {"milk": 3, "tea": 1})

    def test_concurrent_edits_of_one_item_keep_their_order(self):
        gateway = self.gateway(["west"])
        ann = self.open_at(gateway.nodes, is_patient=True)
        for first, second, milk in (call("add", "milk", 5), call("set", "milk", 3), 3), (call("remove", "milk"), call("add", "milk", 1), 1):
            gateway.script("slow-overloaded")
            slow = ann.start(first)
            eventually("the first has left", gateway.log)
            ann.order(second), answer_of(slow.result(PATIENCE))
            self.shows(ann, {"milk": milk})

    def stranded(self, kind="list", token=""):
        """A session whose edits go to the east, which is cut off. Its claims move on to the west."""
        gateway = self.gateway(["east", "west"])
        return self.open_at(gateway.nodes, kind, token, is_patient=True), gateway

    def test_a_stranded_session_sends_its_edits_again_at_the_majority(self):
        token = self.post("east", "add", item="eggs", quantity=6)["token"]
        self.reaches("west", {"eggs": 6})
        self.disturb().cut("east")
        (ann, gateway), (stock, _) = self.stranded(token=token), self.stranded("counter")
        ann.add("tea", 1), ann.add("milk", 5), ann.change("milk", -2), ann.remove("tea"), ann.remove("eggs")
        self.shows(ann, {"milk": 3})
        for _ in range(10):
            ann.add("milk", 1)
        ann.put("milk", "note", "oat"), ann.change("milk", -1)
        won = ann.claim("milk", "ann")
        self.assertEqual((won["outcome"]["quantity"], won["list"]["items"]), (12, {"milk": 12}))
        self.assertEqual(won["list"]["item_fields"], {"milk": {"note": "oat"}})
        self.assertEqual(len([it for it in gateway.log() if it.get("answered")]), 16)
        stock.add(4)
        self.assertEqual(stock.take(3)["outcome"]["taken"], 3)
        demo.mend()
        self.assertEqual(ann.checkout("ann", 0, sync="all")["outcome"]["receipt"]["items"], {"milk": 12})
        self.assertEqual(stock.reset(sync="all")["outcome"]["taken"], 1)

    def test_a_session_stays_stranded_if_it_has_seen_an_edit_that_it_cannot_send_again(self):
        self.disturb().cut("east")
        for how in "read", "resumed", "made long ago":
            with self.subTest(how):
                self.name = f"list-{uuid.uuid4()}"
                token = "" if how == "made long ago" else self.post("east", "add", item="eggs")["token"]
                ann, _ = self.stranded(token=token if how == "resumed" else "")
                ann.add("milk", 1)
                if how == "read":
                    ann.read()
                for number in range(10_000 if how == "made long ago" else 0):
                    ann.set(f"tea {number % 100}", 1)
                with self.refused("session_unreachable"):
                    ann.claim("milk", "ann")

    def test_a_remove_made_again_takes_only_what_was_there_when_it_was_first_made(self):
        for later in "the same session", "the same client", "another client":
            with self.subTest(later):
                self.name = f"list-{uuid.uuid4()}"
                gateway = self.gateway(["west"])
                self.post("west", "add", item="milk", quantity=5)
                ann = self.open_at(gateway.nodes, is_patient=True, deadline=PATIENCE)
                ann.read()
                gateway.script("dropped", "forbidden")
                doubt = self.unknown("forbidden", lambda: ann.remove("milk"))
                self.assertEqual([request["verb"] for request in gateway.log()], ["remove", "remove"])
                self.post("west", "add", item="milk", quantity=1)
                # An edit of the milk in Ann's own session would send the remove first.
                ann.driver.open(self.name, token=ann.token()).add("milk", 2)
                self.shows(ann, {"milk": 8})
                if later == "the same client":
                    ann = ann.driver.open(self.name)
                elif later == "another client":
                    self.unknown("stale_token", lambda: self.open("west").remove("milk", id=doubt.id))
                    ann = self.open("west", token=doubt.token)
                ann.remove("milk", id=doubt.id)
                self.shows(ann, {"milk": 3})

    def test_a_first_copy_that_comes_after_its_repeat_takes_nothing_that_was_added_in_between(self):
        gateway = self.gateway(["west", "east"])
        self.disturb().cut("west")
        for (verb, *args), left in (["remove", "milk"], 5), (["set", "milk", 70], 75):
            self.name = f"list-{uuid.uuid4()}"
            ann = self.open_at(gateway.nodes, is_patient=True)
            ann.read()
            gateway.script("dropped", "no_replica")
            ann.order(call(verb, *args))
            first, *_, repeat = [request for request in gateway.log() if request["verb"] == verb]
            # The first copy was only held up. It arrives now, at the node that lacks the repeat.
            region = next(it["region"] for it in gateway.nodes if it["name"] != repeat["node"])
            self.post(region, "add", item="milk", quantity=5)
            copy = {name: first[name] for name in ("id", "token", "only_seen") if first.get(name)} | dict(zip(["item", "quantity"], args))
            with self.assertRaises(urllib.error.HTTPError) as refusal:
                self.post(region, verb, **copy)
            self.assertEqual(json.load(refusal.exception)["error"]["code"], "stale_token")
            self.shows(self.open(region), {"milk": 5})
            self.post(region, verb, **copy, only_seen=True)
            self.shows(self.open(region), {"milk": left})

    def test_the_late_first_copy_of_a_decrease_takes_nothing_that_was_added_after_the_call(self):
        self.post("west", "add", item="milk", quantity=5)
        self.reaches("east", {"milk": 5})
        gateway = self.gateway(["east"])
        self.disturb().cut("east")
        ann = self.open_at(gateway.nodes, is_patient=True)
        ann.read()
        gateway.script("dropped")
        ann.change("milk", -1)
        first = gateway.log()[0]
        self.post("west", "remove", item="milk"), self.post("west", "add", item="milk")
        # The node may refuse it as stale.
        with contextlib.suppress(urllib.error.HTTPError):
            self.post("west", "change", item="milk", by=-1, id=first["id"], token=first["token"], only_seen=bool(first.get("only_seen")))
        self.shows(self.open("west"), {"milk": 1})
        demo.mend()
        self.assertEqual(ann.claim("milk", "ann", sync="all")["outcome"]["quantity"], 1)

    def test_a_repeated_remove_takes_what_was_shown_though_an_older_list_came_last(self):
        for readers in 1, 40:
            gateway = self.gateway(["west"])
            ann = self.open_at(gateway.nodes, is_patient=True)
            gateway.script("slow-pass…")
            slow = []
            for _ in range(readers):
                slow.append(ann.start(call("read")))
                eventually("the read has left", gateway.log)
                self.post("west", "add", item="milk")
            gateway.script()
            self.assertIn("milk", ann.read()["list"]["items"])
            for read in slow:
                read.result(PATIENCE)
            gateway.script("dropped")
            ann.remove("milk")
            self.assertLess(gateway.log()[-1]["token"].count(","), 32)
            self.shows(ann, {})

    def test_a_repeated_remove_takes_its_sessions_add_and_the_session_keeps_its_past(self):
        gateway = self.gateway(["east", "west"])
        ann = self.open_at(gateway.nodes, is_patient=True)
        ann.read()
        self.disturb().cut("east")
        ann.add("milk", 5), ann.add("eggs", 6)
        gateway.script("dropped", "no_replica")
        ann.remove("milk")
        self.assertEqual(gateway.log()[-1]["node"], demo.node("west")["name"])
        with self.refused("behind"):
            self.open("west", token=ann.token()).read()
        demo.mend()
        self.shows(ann, {"eggs": 6})

    def test_a_set_made_again_at_another_client_replaces_its_sessions_add(self):
        gateway = self.gateway(["west"])
        ann = self.open_at(gateway.nodes, is_patient=True)
        ann.read(), ann.add("milk", 5)
        gateway.script("dropped", "forbidden")
        doubt = self.unknown("forbidden", lambda: ann.set("milk", 3))
        self.assertRegex(doubt.token, r"^[\w,-]+,edit\.[\w-]+$")
        self.post("west", "add", item="milk", quantity=100)
        later = self.open_at(gateway.nodes, token=doubt.token, is_patient=True)
        later.set("milk", 3, id=doubt.id)
        self.shows(later, {"milk": 103})

    def test_a_repeat_that_reaches_no_node_hands_the_terms_of_the_first_copy_on(self):
        gateway = self.gateway(["west"])
        ann = self.open_at(gateway.nodes, is_patient=True)
        ann.read(), ann.add("milk", 5)
        gateway.script("dropped", "forbidden")
        doubt = self.unknown("forbidden", lambda: ann.set("milk", 3))
        gateway.script("forbidden")
        refused = self.open_at(gateway.nodes, token=doubt.token, is_patient=True)
        self.assertEqual(self.unknown("forbidden", lambda: refused.set("milk", 3, id=doubt.id)).token, doubt.token)
        later = self.open_at(gateway.nodes, token=doubt.token, deadline=SHORT_DEADLINE)
        gateway.stop()
        with self.assertRaises(Unknown) as raised:
            later.set("milk", 3, id=doubt.id)
        self.assertEqual(raised.exception.token, doubt.token)

    def test_a_repeated_remove_takes_an_add_that_its_session_settled_for_another(self):
        gateway = self.gateway(["west"])
        ann = self.open_at(gateway.nodes, is_patient=True)
        ann.read()
        gateway.script("dropped", "forbidden")
        doubt = self.unknown("forbidden", lambda: ann.add("milk", 5))
        later = ann.driver.open(self.name)
        later.read(), later.add("milk", 5, id=doubt.id)
        gateway.script("dropped")
        later.remove("milk")
        self.shows(later, {})

    def test_an_edit_is_not_called_invalid_because_its_cluster_cannot_await_an_earlier_one(self):
        gateway = self.gateway(["west"])
        self.post("west", "add", item="milk", quantity=5)
        ann = self.open_at(gateway.nodes, is_patient=True)
        ann.add("tea", 1)
        gateway.script("dropped")
        self.unknown("stale_token", lambda: ann.set("milk", 2))
        gateway.script("pass", "pass", "invalid")
        ann.remove("milk")
        self.assertEqual([it["verb"] for it in gateway.log()][:5], ["remove", "set", "remove", "remove", "set"])
        self.shows(ann, {"tea": 1})

    def test_a_repeat_is_not_acknowledged_if_it_takes_nothing_because_its_session_has_seen_no_list(self):
        gateway = self.gateway(["west"])
        self.post("west", "add", item="milk", quantity=5)
        ann = self.open_at(gateway.nodes, is_patient=True)
        ann.add("tea", 1)
        gateway.script("dropped")
        doubt = self.unknown("stale_token", lambda: ann.remove("milk"))
        self.assertEqual(len({it["token"] for it in gateway.log()}), 1)
        self.shows(ann, {"milk": 5, "tea": 1})
        ann.remove("milk", id=doubt.id)
        self.shows(ann, {"tea": 1})

    def test_an_edit_counts_once_whatever_the_devices_clock_says(self):
        for lag in 48 * HOUR, -48 * HOUR, -600:
            with self.subTest(lag=lag):
                self.name, gateway = f"list-{uuid.uuid4()}", self.gateway(["west"])
                gateway.device_lag(lag)
                ann = self.open_at(gateway.nodes, is_patient=True)
                ann.add("milk", 1, id=ann.add("milk", 1)["id"])
                self.shows(ann, {"milk": 1})

    def test_a_session_is_told_once_that_its_past_is_lost_and_then_goes_on(self):
        node = SecuredNode()
        self.addCleanup(node.stop)
        first = self.open_at([node.member], ca_file=node.ca_file, credential=node.credential("write", "--all-lists"))
        tokens = [first.add("tea", 1) and first.token() for _ in range(40)]
        orders = [call("add", "milk", 1), call("remove", "tea"), call("claim", "milk", "ann"), call("read"), call("next")]
        sessions = [(first.driver.open(self.name), order) for order in orders]
        for session, _ in sessions:
            session.read()
        sessions.append((first.driver.open(self.name, token=",".join(tokens)), call("add", "milk", 1)))
        node.found_anew()
        eventually("the client is back", lambda: "answer" in first.driver.open(self.name).start(call("read")).result(PATIENCE))
        for session, order in sessions:
            with self.refused("session_lost"):
                session.order(order)
            session.order(order)
        self.shows(session, {"milk": 2})

    def test_ids_take_the_nodes_time_when_the_devices_clock_is_wrong(self):
        for lag in 48 * HOUR, -48 * HOUR, HOUR // 2:
            with self.subTest(lag=lag):
                self.name, gateway = f"list-{uuid.uuid4()}", self.gateway()
                gateway.device_lag(lag)
                ann = self.open_at(gateway.nodes, is_patient=True)
                self.assertEqual(ann.claim("milk", "ann")["outcome"]["position"], 1)
                ann.add("milk", 1, id=ann.new_id())
                self.assertEqual(ann.claim("milk", "ann")["outcome"]["verdict"], "won")
                self.assertAlmostEqual(seconds_of(gateway.log()[-1]["id"]), time.time(), delta=PATIENCE)

    def test_one_node_with_a_wrong_clock_does_not_stop_a_client(self):
        for lead in 720 * HOUR, -720 * HOUR:
            with self.subTest(lead=lead):
                self.name, gateway = f"list-{uuid.uuid4()}", self.gateway()
                gateway.node_lead(gateway.nodes[0], lead)
                ann = self.open_at(gateway.nodes)
                ann.read()
                self.assertEqual([ann.claim("milk", "ann")["outcome"]["position"] for _ in range(3)], [1, 2, 3])
                self.assertAlmostEqual(seconds_of(ann.new_id()), time.time(), delta=PATIENCE)


class Rust(Conformance, unittest.TestCase):
    language = "rust"

    def test_a_session_carries_on_after_a_burst_whose_tokens_no_request_could_hold(self):
        ann = self.open("west")
        while len(tokens := ann.token().split(",")) < 100:
            # The node may shed some of a burst.
            with contextlib.suppress(Refused):
                ann.together(call("add", "milk", 1) for _ in range(1000))
        ann = self.open("west", token=",".join(tokens * (2**21 // len(ann.token()) + 1)))
        self.assertGreater(len(ann.token()), 2**20)
        ann.add("tea", 1)
        self.assertEqual(ann.read()["list"]["items"]["tea"], 1)
        self.assertNotIn(",", ann.token())

    def test_a_call_that_is_dropped_is_not_sent_again(self):
        gateway = self.gateway()
        ann = self.open_at(gateway.nodes, is_patient=True)
        gateway.script("slow-no_majority")
        self.assertTrue(ann.order({"op": "abandon", "after": 0.2, "call": call("claim", "milk", "ann")}))
        eventually("the first attempt arrives", gateway.log)
        # This is refused after the claim is, so by its end the claim would have been sent again.
        gateway.script("slow-behind")
        ann.read()
        self.assertEqual([request["verb"] for request in gateway.log()], ["read", "read"])

    def test_an_edit_that_is_dropped_in_doubt_still_comes_before_the_next(self):
        gateway = self.gateway(["west"])
        ann = self.open_at(gateway.nodes, is_patient=True)
        ann.read()
        gateway.script("dropped…")
        self.assertTrue(ann.order({"op": "abandon", "after": 3, "call": call("add", "milk", 5)}))
        first = gateway.log()[0]
        gateway.script()
        ann.remove("milk")
        self.post("west", "add", item="milk", quantity=5, id=first["id"], token=first["token"])
        self.shows(ann, {})


class Python(Conformance, unittest.TestCase):
    language = "python"

    def test_hundreds_of_asyncio_watches_need_no_thread(self):
        async def watch_and_add():
            async with AsyncClient(demo.node("west")["http"], deadline=PATIENCE) as client:
                watches, threads = [client.session(self.name).watch() for _ in range(200)], threading.active_count()
                await asyncio.gather(*map(anext, watches))
                waiting = asyncio.gather(*map(anext, watches))
                await client.session(self.name).add("milk")
                self.assertEqual([shown.list.items for shown in await waiting], [{"milk": 1}] * len(watches))
                self.assertLessEqual(threading.active_count(), threads)

        asyncio.run(asyncio.wait_for(watch_and_add(), PATIENCE))

    def test_an_edit_that_is_cancelled_in_doubt_still_comes_before_the_next(self):
        gateway = self.gateway(["west"])

        async def cancel(ann):
            edits = [asyncio.create_task(edit) for edit in (ann.add("milk", 5), ann.set("milk", 7))]
            first, *_ = await asyncio.to_thread(eventually, "the add has left", gateway.log)
            for edit in reversed(edits):
                edit.cancel()
                await asyncio.wait([edit])
            return first

        async def cancel_and_remove():
            async with AsyncClient(gateway.nodes[0]["http"], deadline=PATIENCE) as client:
                gateway.script("dropped…")
                first = await cancel(ann := client.session(self.name))
                gateway.script()
                await ann.remove("milk")
                self.post("west", "add", item="milk", quantity=5, id=first["id"], token=first["token"])
                self.assertEqual((await ann.read()).list.items, {})

        asyncio.run(cancel_and_remove())

    def test_forked_workers_get_their_own_answers_and_ids(self):
        gateway, shoppers = self.gateway(["west"]), ["ann", "bob", "eve"]
        for nodes in [[demo.node("west")]] * 5 + [gateway.nodes]:
            self.name = f"list-{uuid.uuid4()}"
            parent = self.open_at(nodes)
            parent.next(), parent.add("milk", 1)
            told = parent.order({"op": "forked", "calls": [call("claim", "milk", shopper) for shopper in shoppers]})
            winners = [shopper for shopper, it in zip(shoppers, told) if it["answer"]["outcome"]["verdict"] == "won"]
            self.assertEqual(winners, list(parent.read(ordered=True)["list"]["claims"].values()))
        # No answer is even crossed, so nothing is sent twice.
        self.assertEqual([request["verb"] for request in gateway.log()].count("claim"), 3)
        parent.order({"op": "forked", "calls": [call("add", "tea", 1), call("add", "tea", 1), call("next")]})
        parent.add("tea", 1)
        self.assertEqual(len({request["id"] for request in gateway.log() if request["verb"] == "add"}), 3)
        self.assertIn("tea", parent.next()["list"]["items"])

    def test_an_amount_that_is_no_whole_number_is_refused(self):
        for amount in None, 1.5, True, "2":
            for session, args in (self.open("west"), ["milk"]), (self.open("west", kind="counter"), []):
                with self.refused("invalid"):
                    session.add(*args, amount)


class TypeScript(Conformance, unittest.TestCase):
    language = "typescript"

    def test_an_amount_that_is_no_whole_number_is_refused(self):
        for amount in {"number": "NaN"}, {"number": "-Infinity"}, None, 1.5:
            for session, args in (self.open("west"), ["milk"]), (self.open("west", kind="counter"), []):
                with self.refused("invalid"):
                    session.add(*args, amount)


if __name__ == "__main__":
    unittest.main(verbosity=2)
