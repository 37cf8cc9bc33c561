"""The suite's tests of what outlasts an outage: outboxes, watches, credentials, and calls at a node that has died."""

import tempfile
from pathlib import Path

from demo import PATIENCE, REGIONS, eventually
from driver import answer_of, call
from secured import SecuredNode


def add(item, quantity=1):
    return {"op": "add", "item": item, "quantity": quantity}


class Outages:
    def folder(self):
        folder = tempfile.TemporaryDirectory(prefix="trellis-conformance-")
        self.addCleanup(folder.cleanup)
        return folder.name

    def phone(self, folder, nodes, **more):
        """A new process with an outbox in this folder."""
        phone = self.open_at(nodes, deadline=2, is_lazy=True, **more)
        phone.outbox(folder)
        return phone

    def views(self, phone, items, pending=()):
        def is_shown():
            view = phone.view()
            return (view["list"]["items"], sorted(view["pending"])) == (items, sorted(pending))

        try:
            eventually(f"the outbox shows {items}, with {pending} pending", is_shown)
        except AssertionError as error:
            self.fail(f"{error}, and it shows {phone.view()}")

    def test_an_outbox_shows_its_edits_at_once_keeps_them_through_a_crash_and_takes_only_what_it_showed(self):
        folder, gateway = self.folder(), self.gateway(["west"])
        for item in "milk", "eggs", "rice":
            self.post("west", "add", item=item, quantity=5)
        phone = self.phone(folder, gateway.nodes)
        self.views(phone, {"milk": 5, "eggs": 5, "rice": 5})
        gateway.stop()
        phone.queue({"op": "remove", "item": "milk"}), phone.queue({"op": "change", "item": "eggs", "by": -2})
        for _ in range(12):
            phone.queue(add("tea"))
        phone.driver.close()
        phone = self.phone(folder, gateway.nodes)
        phone.queue([{"op": "set", "item": "tea", "quantity": 2}, {"op": "put", "item": "tea", "field": "note", "text": "green"}])
        phone.queue({"op": "put", "field": "title", "text": "Picnic"})
        offline = phone.view()
        fields = {"fields": {"title": "Picnic"}, "item_fields": {"tea": {"note": "green"}}, "claims": {}, "round": 0, "position": 0}
        self.assertEqual(offline["list"], {"items": {"eggs": 3, "rice": 5, "tea": 2}, **fields})
        self.assertEqual(sorted(offline["pending"]), ["", "eggs", "milk", "tea"])
        eventually("it says what is wrong", lambda: phone.view().get("problem"))
        phone.driver.close()
        self.post("west", "add", item="milk", quantity=1)
        self.reaches("east", {"milk": 6, "eggs": 5, "rice": 5})
        phone, final = self.phone(folder, self.gateway(["east"]).nodes), {"milk": 1, "eggs": 3, "rice": 5, "tea": 2}
        phone.flush()
        self.assertEqual(phone.read()["list"], {"items": final, **fields})
        self.views(phone, final)

    def test_a_queued_edit_whose_answer_was_lost_counts_once_and_never_shows_twice(self):
        folder, gateway = self.folder(), self.gateway(["west"])
        phone = self.phone(folder, gateway.nodes)
        gateway.script("lost…")
        phone.queue(add("milk", 2))
        self.reaches("east", {"milk": 2})
        self.views(phone, {"milk": 2}, ["milk"])
        phone.driver.close()
        phone = self.phone(folder, self.gateway(["east"]).nodes)
        self.post("east", "add", item="tea")

        def has_caught_up():
            items = phone.view()["list"]["items"]
            self.assertEqual(items["milk"], 2)
            return "tea" in items

        eventually("the outbox follows the list", has_caught_up)

    def test_a_queued_edit_that_is_refused_is_reported_and_holds_up_no_other(self):
        folder, nodes = self.folder(), self.gateway(["west"]).nodes
        phone = self.phone(folder, nodes)
        bad = phone.queue(add("milk", 2_000_000_000))
        phone.queue(add("milk", 3)), phone.queue({"op": "change", "item": "milk", "by": -1}), phone.flush()
        self.assertEqual(phone.claim("milk", "ann")["outcome"]["quantity"], 2)
        phone.driver.close()
        phone = self.phone(folder, nodes)
        self.assertEqual([(it["number"], it["code"]) for it in phone.view()["failed"]], [(bad, "invalid")])
        phone.dismiss(bad)
        self.assertEqual(phone.view()["failed"], [])
        self.views(phone, {"milk": 2})

    def test_a_writers_edit_whose_id_has_expired_is_never_reported_as_counted(self):
        gateway = self.gateway(["west"])
        self.post("west", "add", item="tea")
        phone = self.phone(self.folder(), gateway.nodes)
        self.views(phone, {"tea": 1})
        prepared = phone.prepare(add("jam"), writer="ann's phone")
        gateway.script("aged-id_expired…")
        expired = phone.queue(add("milk"))
        phone.flush()
        self.unknown("id_expired", lambda: phone.send(prepared))
        self.assertEqual(len({it["id"] for it in gateway.log() if it["verb"] in ("add", "batch")}), 2, "an id was drawn again")
        self.assertEqual([(it["number"], it["code"]) for it in phone.view()["failed"]], [(expired, "id_expired")])
        gateway.script()
        self.views(phone, {"tea": 1})
        self.shows(phone, {"tea": 1})

    def test_two_processes_share_an_outbox(self):
        folder, nodes = self.folder(), self.gateway(["west", "east"]).nodes
        phones = [self.phone(folder, [node]) for node in nodes]
        for queued in [phone.start(call("queue", add("milk"))) for phone in phones * 15]:
            answer_of(queued.result(PATIENCE))
        for phone in phones:
            self.views(phone, {"milk": 30})
        self.assertEqual(self.open("north").claim("milk", "ann", sync="all")["outcome"]["quantity"], 30)

    def test_a_queued_edit_takes_what_its_last_view_showed_though_the_outbox_has_more(self):
        folder, nodes = self.folder(), self.gateway(["west"]).nodes
        self.post("west", "add", item="milk")
        phone, other = self.phone(folder, nodes), self.phone(folder, nodes)
        self.views(phone, {"milk": 1})
        phone.queue(add("milk", 2)), phone.flush()
        self.post("west", "add", item="milk", quantity=4)
        self.views(other, {"milk": 7})
        phone.flush(), phone.queue({"op": "remove", "item": "milk"})
        self.views(phone, {"milk": 4})

    def test_an_edit_that_was_pending_when_its_store_was_emptied_is_reported(self):
        folder, gateway = Path(self.folder(), "store"), self.gateway(["west"])
        folder.symlink_to(self.folder())
        self.post("west", "add", item="tea")
        phone = self.phone(str(folder), gateway.nodes)
        self.views(phone, {"tea": 1})
        gateway.script("overloaded…")
        lost = phone.queue(add("milk"))
        eventually("it has been tried", lambda: phone.view().get("problem"))
        (empty := folder.with_name("empty")).symlink_to(self.folder())
        empty.replace(folder)
        self.views(phone, {"tea": 1})
        self.assertEqual(self.failures(phone), [(lost, "session_lost")])

    def test_an_outbox_sends_an_earlier_edit_again_if_its_node_is_out_of_reach(self):
        folder, gateway = self.folder(), self.gateway(["east", "west"])
        self.disturb().cut("east")
        phone = self.phone(folder, gateway.nodes[:1])
        gateway.script("overloaded…")
        phone.queue(add("milk", 5)), phone.queue({"op": "change", "item": "milk", "by": -2})
        eventually("the watch has ended", lambda: any(it.get("writer") for it in gateway.log()))
        gateway.script("pass", "overloaded…")
        eventually("the add is answered", lambda: any(it.get("after") for it in gateway.log()))
        phone.driver.close()
        phone = self.phone(folder, self.gateway(["west"]).nodes)
        phone.flush()
        self.shows(self.open("west"), {"milk": 3})

    def test_an_outbox_keeps_its_adds_when_its_past_is_lost(self):
        folder, node = self.folder(), SecuredNode()
        self.addCleanup(node.stop)
        access = {"ca_file": node.ca_file, "credential": node.credential("write", "--all-lists")}
        phone = self.phone(folder, [node.member], **access)
        self.open_at([node.member], **access).add("tea", 1)
        self.views(phone, {"tea": 1})
        phone.driver.close()
        phone = self.phone(folder, [node.member], ca_file=node.ca_file, credential="made-up")
        removal, _ = phone.queue({"op": "remove", "item": "tea"}), phone.queue(add("milk"))
        phone.driver.close()
        node.found_anew()
        phone = self.phone(folder, [node.member], **access)
        self.views(phone, {"milk": 1})
        self.assertEqual([(it["number"], it["code"]) for it in phone.view()["failed"]], [(removal, "session_lost")])

    def test_a_watch_that_has_shown_a_list_outlasts_its_deadline(self):
        family, demo = self.open("west", deadline=3), self.disturb()
        family.next()
        waiting = family.start(call("next"))
        demo.kill("west")
        for _ in range(2):
            with self.refused("no_replica"):
                family.add("tea", 1)
        demo.mend()
        self.post("east", "add", item="milk")
        while not (items := answer_of(waiting.result(PATIENCE))["list"]["items"]):
            waiting = family.start(call("next"))
        self.assertEqual(items, {"milk": 1})

    def test_calls_and_watches_go_on_when_their_credential_expires(self):
        node, file = SecuredNode(), Path(self.folder()) / "credential"
        self.addCleanup(node.stop)
        # On a busy machine, starting these would use up the credential's time.
        first, *others = [self.open("west").driver for _ in range(4)]
        file.write_text(brief := node.credential("write", "--prefix", "list-", "--valid-for", "10s"))
        fixed = first.open(self.name, nodes=[node.member], deadline=PATIENCE / 2, ca_file=node.ca_file, credential=brief)
        options = {"nodes": [node.member], "deadline": PATIENCE / 2, "ca_file": node.ca_file, "credential_file": str(file)}
        ann, family, unlucky = (driver.open(self.name, **options) for driver in others)
        ann.read(), family.next(), unlucky.read()
        waiting = family.start(call("next"))
        file.unlink()
        eventually("it has expired", lambda: fixed.start(call("read")).result(PATIENCE).get("refused") == "unauthenticated")
        with self.refused("unauthenticated"):
            unlucky.add("tea", 1)
        file.write_text(node.credential("write", "--prefix", "list-"))
        ann.together(call("add", "milk", 1) for _ in range(20))
        self.assertEqual(ann.claim("milk", "ann")["outcome"]["quantity"], 20)
        self.assertIn("milk", answer_of(waiting.result(PATIENCE))["list"]["items"])
        self.shows(unlucky, {"milk": 20})

    def test_a_call_leaves_a_silent_node_long_before_its_attempt_would_time_out(self):
        # An attempt may take six seconds, so with this deadline only a call that has left by itself is answered.
        ann = self.open(*REGIONS, deadline=5)
        ann.read()
        self.disturb().pause("west")
        ann.add("milk", 1)
        self.shows(ann, {"milk": 1})

    def test_a_slow_claim_at_a_node_that_answers_pings_is_sent_once(self):
        gateway = self.gateway()
        ann = self.open_at(gateway.nodes, patience=0.8)
        ann.read()
        gateway.script("slow-pass")
        ann.claim("milk", "ann")
        self.assertEqual([request["verb"] for request in gateway.log()], ["claim"])

    def test_a_node_whose_edits_keep_failing_is_left(self):
        gateway = self.gateway()
        ann = self.open_at(gateway.nodes, is_patient=True)
        for _ in range(3):
            gateway.script("disk_full")
            ann.add("milk", 1)
        full = gateway.log()[0]["node"]
        ann.add("milk", 1)
        self.assertNotIn(full, [request["node"] for request in gateway.log()])

    def test_each_call_of_a_burst_counts_once_and_gets_its_own_answer_whatever_the_gateway_does(self):
        gateway = self.gateway()
        ann = self.open_at(gateway.nodes, deadline=PATIENCE)
        gateway.random(1, 0.01)
        items = {f"item {number}": number for number in range(1, 61)}
        ann.together(call("add", item, quantity) for item, quantity in items.items())
        claims = {item: ann.start(call("claim", item, "ann", brief=True)) for item in items}
        self.assertEqual({item: answer_of(it.result(PATIENCE))["outcome"]["quantity"] for item, it in claims.items()}, items)
        self.assertEqual(ann.read()["list"]["position"], len(items))
