"""What every client must do, held against five real nodes.

    python3 clients/conformance/suite.py [Rust] [Python] [TypeScript] [Python.test_…]

It needs the debug build of `trellis` and of the Rust driver, and the TypeScript client built. `scripts/test` sees to that.
"""

import contextlib
import time
import unittest
import uuid

from demo import PATIENCE, REGIONS, Demo, eventually
from driver import Driver, Refused, Unknown, call
from secured import SecuredNode


def setUpModule():
    global demo
    demo = Demo()
    unittest.addModuleCleanup(demo.stop)
    demo.mend()


class Conformance:
    language: str

    def setUp(self):
        self.name = f"list-{uuid.uuid4()}"

    def open(self, *regions, kind="list", token="", deadline=PATIENCE / 2):
        """A new session on this test's list. Given one region, it uses no other."""
        return self.open_at([demo.node(region) for region in regions], kind, token, deadline)

    def open_at(self, nodes, kind="list", token="", deadline=PATIENCE / 2, **access):
        driver = Driver(self.language)
        self.addCleanup(driver.close)
        subject = {"kind": kind, "name": self.name, "token": token}
        driver.order({"op": "open", "nodes": nodes, "deadline": deadline, **subject, **access})
        return driver

    def disturb(self):
        self.addCleanup(demo.mend)
        return demo

    @contextlib.contextmanager
    def refused(self, code):
        with self.assertRaises(Refused) as raised:
            yield
        self.assertEqual(raised.exception.args, (code,))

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
        with self.refused("not_found"):
            ann.outcome(added["id"])

    def test_bad_input_is_refused_and_the_session_carries_on(self):
        ann = self.open(*REGIONS)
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
        moved_on = self.open(*reversed(REGIONS)).claim("milk", "bob")
        self.assertEqual((moved_on["outcome"]["verdict"], moved_on["unheard"]), ("absent", ["east"]))

    def test_calls_and_watches_leave_a_node_that_dies(self):
        ann, family, stuck = self.open(*REGIONS), self.open(*REGIONS), self.open("west")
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
        settled = ann.claim("milk", "ann", id=raised.exception.args[0])["outcome"]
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

        def showing(credential, ca_file=node.ca_file):
            return self.open_at([node.member], ca_file=ca_file, credential=credential)

        ann = showing(node.credential("write", "--prefix", "list-"))
        ann.add("milk", 1)
        self.assertEqual(ann.claim("milk", "ann")["outcome"]["verdict"], "won")
        reader = showing(node.credential("read"))
        self.assertEqual(reader.next()["list"]["claims"], {"milk": "ann"})
        with self.refused("forbidden"):
            reader.add("tea", 1)
        with self.refused("forbidden"):
            showing(node.credential("write", "--prefix", "other-")).next()
        with self.refused("unauthenticated"):
            showing("made-up").add("tea", 1)
        with self.refused("no_replica"):
            showing(node.credential("admin"), node.strange_ca_file).add("tea", 1)


class Rust(Conformance, unittest.TestCase):
    language = "rust"


class Python(Conformance, unittest.TestCase):
    language = "python"


class TypeScript(Conformance, unittest.TestCase):
    language = "typescript"


if __name__ == "__main__":
    unittest.main(verbosity=2)
