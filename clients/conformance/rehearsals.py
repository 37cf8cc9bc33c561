"""The suite's tests of an address that passes to another cluster: a rehearsal at a dead member's, or a restore at all."""

import json
import signal
import socket
import subprocess
import threading
from pathlib import Path

from demo import BUILT, FIRST_PORT, PATIENCE, direct, eventually
from driver import call
from outages import add

NAMES = ["west", "central", "east"]


class Machines:
    """Three machines with a cluster on them. Each can run a node of another cluster instead."""

    def __init__(self, folder):
        self._folder, self._processes, addresses = Path(folder), {}, _free_addresses()
        self.nodes = [{"name": name, "region": name, **{kind: next(addresses) for kind in ("http", "grpc", "peer")}} for name in NAMES]
        self._named = dict(zip(NAMES, self.nodes))
        (self._folder / "secret").touch(0o600)
        (self._folder / "secret").write_text("a secret that all these clusters share")

    def found(self, cluster, names):
        self._launch(cluster, names, names)
        command = [BUILT / "trellis", "init", "--nodes", self._named[names[0]]["grpc"]]
        eventually(f"{cluster} is founded", lambda: subprocess.run(command, capture_output=True, check=False).returncode == 0)
        self._await("/readyz/ordered", names)

    def restart(self, *names):
        """They take edits, but order nothing until all three are back."""
        self._launch("ours", names, NAMES)
        self._await("/readyz", names)

    def kill(self, *names):
        for process in map(self._processes.pop, names):
            process.kill()
            process.wait()

    def pause(self, seconds, *names):
        for name in names:
            self._processes[name].send_signal(signal.SIGSTOP)
            threading.Timer(seconds, self._processes[name].send_signal, [signal.SIGCONT]).start()

    def stop(self):
        self.kill(*self._processes)

    def items(self, name, list):
        """With every edit that the node's cluster has."""
        url = f"http://{self._named[name]['http']}/v1/lists/{list}?ordered=true"
        return json.loads(eventually(f"{name} shows the list", lambda: _page(url)))["list"]["items"]

    def _launch(self, cluster, names, members):
        flags = [f"--member={','.join(self._named[name].values())}" for name in members]
        for name in names:
            own = f"serve --cluster {cluster} --name {name} --data {cluster}-{name} --secret-file secret --shards 4 --threads 1".split()
            self._processes[name] = subprocess.Popen([BUILT / "trellis", *own, *flags], cwd=self._folder, env={"TRELLIS_LOG": "off"})
        self._await("/livez", names)

    def _await(self, probe, names):
        eventually(f"{names} pass {probe}", lambda: all(_page(f"http://{self._named[name]['http']}{probe}") for name in names))


def _page(url):
    try:
        with direct.open(url, timeout=PATIENCE) as answer:
            return answer.read()
    except OSError:
        return None


def _free_addresses():
    """From the suite's own range, where nothing takes a port while its node is down."""
    for port in range(FIRST_PORT, FIRST_PORT + 200):
        try:
            socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        yield f"127.0.0.1:{port}"


class Rehearsals:
    def machines(self):
        machines = Machines(self.folder())
        self.addCleanup(machines.stop)
        machines.found("ours", NAMES)
        return machines

    def queue_in_an_outage(self, machines, *edits):
        """Gives the folder of an outbox that has shown tea, and has queued these edits since all nodes died."""
        folder = self.folder()
        phone = self.phone(folder, machines.nodes)
        self.open_at(machines.nodes).add("tea", 1)
        self.views(phone, {"tea": 1})
        eventually("a majority has the tea", lambda: machines.items("east", self.name))
        machines.kill(*NAMES)
        for edit in edits:
            phone.queue(edit)
        phone.driver.close()
        return folder

    def failures(self, phone):
        return [(it["number"], it["code"]) for it in phone.view()["failed"]]

    def test_neither_a_new_client_nor_one_with_a_single_address_moves_to_a_rehearsal(self):
        machines = self.machines()
        running = self.open_at(machines.nodes[:1], deadline=2)
        eventually("the client has an answer", lambda: "answer" in running.start(call("read")).result(PATIENCE))
        machines.kill("west")
        machines.found("rehearsal", ["west"])
        for _ in range(2):
            self.assertNotIn("answer", running.driver.open(self.name).start(call("add", "jam", 1)).result(PATIENCE))
        self.open_at(machines.nodes).together(call("add", "milk", 1) for _ in range(20))
        (ann := self.open_at(machines.nodes[:2])).add("tea", 1)
        machines.pause(1, "central", "east")
        ann.driver.open(self.name, nodes=machines.nodes, deadline=PATIENCE).add("tea", 1)
        self.assertEqual(machines.items("west", self.name), {})
        eventually("our cluster has the adds", lambda: machines.items("east", self.name) == {"milk": 20, "tea": 2})

    def test_stored_edits_wait_for_their_cluster_while_only_a_rehearsal_answers(self):
        machines = self.machines()
        ann = self.open_at(machines.nodes)
        ann.read()
        # It has no token, which would give it away.
        prepared = ann.driver.open(self.name).prepare(add("jam"), writer="ann's phone")
        folder, idle_folder = self.folder(), self.folder()
        for each in folder, idle_folder:
            phone = self.phone(each, machines.nodes)
            ann.add("tea", 1)
            self.views(phone, ann.read(ordered=True)["list"]["items"])
            phone.driver.close()
        machines.kill(*NAMES)
        machines.found("rehearsal", ["west"])
        phone, idle, bob = self.phone(folder, machines.nodes), self.phone(idle_folder, machines.nodes), self.open_at(machines.nodes)
        phone.queue(add("milk")), phone.queue({"op": "change", "item": "tea", "by": -1})
        eventually("both say what is wrong", lambda: all("answers instead" in it.view().get("problem", "") for it in (phone, idle)))
        self.views(phone, {"milk": 1}, ["milk", "tea"]), self.views(idle, {"tea": 2})
        self.unknown("no_replica", lambda: bob.send(prepared))
        machines.restart("central", "east")
        eventually("the prepared edit is answered", lambda: "answer" in bob.start(call("send", prepared)).result(PATIENCE))
        for each in phone, idle:
            self.views(each, {"jam": 1, "milk": 1, "tea": 1})
        self.assertEqual((self.failures(phone), machines.items("west", self.name)), ([], {}))

    def test_an_edit_that_is_handed_over_in_doubt_does_not_go_to_a_rehearsal(self):
        machines = self.machines()
        ann = self.open_at(machines.nodes, deadline=2)
        eventually("the client has an answer", lambda: "answer" in ann.start(call("read")).result(PATIENCE))
        machines.kill(*NAMES)
        doubt = ann.driver.open(self.name).start(call("add", "jam", 1, id=ann.new_id())).result(PATIENCE)
        machines.found("rehearsal", ["west"])
        bob = self.open_at(machines.nodes, token=doubt["token"])
        for _ in range(2):
            self.unknown("no_replica", lambda: bob.add("jam", 1, id=doubt["unknown"]))
        self.assertEqual(machines.items("west", self.name), {})

    def test_an_outbox_reports_its_edits_if_a_much_smaller_cluster_is_at_its_only_address(self):
        machines = self.machines()
        folder = self.queue_in_an_outage(machines, add("milk"))
        machines.found("smaller", ["west"])
        phone = self.phone(folder, machines.nodes[:1])
        self.views(phone, {})
        self.assertEqual(self.failures(phone), [(1, "session_lost")])
        phone.queue(add("jam")), phone.flush()
        self.assertEqual(machines.items("west", self.name), {"jam": 1})

    def test_adds_that_went_to_a_rehearsal_at_most_addresses_reach_their_own_cluster_too(self):
        machines = self.machines()
        folder = self.queue_in_an_outage(machines, add("milk"), add("milk", 2))
        machines.found("rehearsal", ["west", "central"])
        phone = self.phone(folder, machines.nodes)
        self.views(phone, {"milk": 3})
        phone.queue(add("jam"))
        self.views(phone, {"jam": 1, "milk": 3})
        phone.queue([add("key"), {"op": "put", "item": "key", "field": "name", "text": "Lemon"}])
        phone.flush()
        # Only a list that has replaced the batch can show this.
        self.open_at(machines.nodes).add("salt", 1)
        self.views(phone, {"jam": 1, "key": 1, "milk": 3, "salt": 1})
        renaming = phone.queue({"op": "put", "item": "key", "field": "name", "text": "Lemons"})
        phone.queue(add("jam")), phone.flush()
        phone.driver.close()
        machines.kill("west", "central")
        machines.restart(*NAMES)
        self.views(phone := self.phone(folder, machines.nodes), due := {"jam": 2, "key": 1, "milk": 3, "tea": 1})
        eventually("our cluster has the adds", lambda: machines.items("east", self.name) == due)
        self.assertEqual(self.failures(phone), [(renaming, "session_lost")])
        self.assertEqual(phone.view()["list"]["item_fields"], {"key": {"name": "Lemon"}})

    def test_an_outbox_delivers_its_adds_after_a_restore_at_most_addresses(self):
        machines = self.machines()
        ann = self.open_at(machines.nodes[:1])
        ann.read()
        prepared = ann.driver.open(self.name).prepare(add("jam"), writer="ann's phone")
        folder = self.queue_in_an_outage(machines, add("milk"), {"op": "remove", "item": "tea"}, add("milk", 2))
        machines.found("restored", ["west", "central"])
        phone = self.phone(folder, machines.nodes)
        self.views(phone, {"milk": 3})
        self.assertEqual(self.failures(phone), [(2, "session_lost")])
        eventually("a running client follows", lambda: "answer" in ann.driver.open(self.name).start(call("read")).result(PATIENCE))
        self.unknown("session_lost", lambda: ann.send(prepared))
        self.assertEqual(machines.items("central", self.name), {"milk": 3})
