"""What the copies of an edit carry. The node is scripted, and time passes only when a test says so."""

import time
import unittest
from unittest import mock

from trellis_client import Unknown
from trellis_client.clock import Clock, Moment
from trellis_client.errors import Failed
from trellis_client.lists import Session
from trellis_client.retry import Cluster

LIST = {"items": {}, "claims": {}, "round": 0, "position": 2}
OUTCOME = {"verdict": "won", "position": 1, "round": 0, "stamp": ""}


class Repeats(unittest.TestCase):
    def setUp(self):
        self.now, self.sent, self.failures = 1_800_000_000.0, [], []
        clocks = mock.patch.multiple(time, time=lambda: self.now, monotonic=lambda: self.now, sleep=self.wait)
        clocks.start()
        self.addCleanup(clocks.stop)

    def wait(self, seconds):
        self.now += seconds

    def process(self, token=""):
        """A session of a new client. Each of `self.failures` ends one attempt, after 2 s. An answer's token is its verb."""
        clock = Clock()

        def ask(path, body, expected, timeout):
            self.sent.append(body)
            if self.failures:
                self.wait(2)
                raise Failed(self.failures.pop(0), "scripted")
            clock.heard("node", self.now, Moment.now())
            shown = {} if expected in ("id", "token") else {"list": LIST}
            decided = {"outcome": OUTCOME, "unheard": []} if expected == "outcome" else {}
            return {"id": (body or {}).get("id"), "token": path.rpartition("/")[2] if body else "read", **shown, **decided}

        node = mock.Mock(ask=ask, reluctance=lambda name: 0, is_shunned=lambda: False)
        return Session(Cluster([node], clock, 15), "list", "home", token)

    def id(self, age=0):
        return Clock().new_id(age)

    def unknown(self, call, *args, **options):
        with self.assertRaises(Unknown) as caught:
            call(*args, **options)
        return caught.exception

    def test_a_late_decrease_takes_only_the_list_that_was_shown(self):
        ann = self.process()
        ann.read()
        self.failures = ["unknown"]
        ann.change("milk", -1)
        self.assertEqual([(it.get("only_seen"), it["token"]) for it in self.sent[-2:]], [(None, "read"), (True, "read")])

    def test_the_error_of_an_edit_that_was_not_sent_has_no_token_to_widen_its_repeat(self):
        ann = self.process()
        ann.add("tea")
        self.assertEqual(self.unknown(ann.change, "milk", -1, id=self.id(age=3)).token, "")
        ann = self.process("stored")
        ann.claim("tea", "ann", id=self.id(age=3))
        self.assertEqual(self.unknown(ann.remove, "milk", id=self.id(age=3)).token, "")

    def test_it_keeps_the_stored_token_if_no_node_has_answered(self):
        self.failures = ["no_replica"] * 100
        self.assertEqual(self.unknown(self.process("stored").remove, "milk", id=self.id(age=3)).token, "stored")

    def test_no_older_remove_is_sent_on_what_a_settled_edit_has_brought(self):
        add, remove = self.id(age=3), self.id(age=3)
        ann = self.process(f"stored,edit.{add}.first.1")
        ann.add("tea", id=add)
        self.assertEqual(self.unknown(ann.remove, "milk", id=remove).last, "invalid")
        self.assertEqual(self.sent[-1]["id"], add)
        ann.remove("milk", id=self.id())

    def test_an_id_that_is_no_uuid_does_not_break_later_edits(self):
        ann = self.process()
        ann.read()
        self.failures = ["unknown", "invalid"]
        self.unknown(ann.add, "tea", id="order-17")
        ann.remove("milk")

    def test_a_decrease_that_is_handed_over_is_late_whatever_a_fast_device_has_said(self):
        id = self.id(age=-4)
        self.process(f"stored,edit.{id}.first.1-{int(self.now + 4) * 1000}.shown").change("milk", -1, id=id)
        self.assertEqual((self.sent[-1].get("only_seen"), self.sent[-1]["token"]), (True, "shown"))
