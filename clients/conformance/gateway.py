"""A gateway in front of some of the demo's nodes, which loses and forges answers. `cases.md` names its tricks."""

import json
import subprocess

from demo import BUILT


class Gateway:
    def __init__(self, nodes):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "encoding": "utf-8"}
        self._process = subprocess.Popen([BUILT / "examples/conformance_gateway"], **pipes)
        addresses = dict(self._order("open", nodes))
        self.nodes = [{**node, "http": addresses[node["name"]], "grpc": addresses[node["name"]]} for node in nodes]

    def script(self, *steps):
        """What becomes of the next requests, at whichever node. It also empties the log."""
        self._order("script", steps)

    def random(self, seed, share):
        """From now on this share of all requests meets some trick, and unless it is 0, watches break now and then."""
        self._order("random", {"seed": seed, "share": share})

    def device_lag(self, seconds):
        """Makes the client's clock wrong, by shifting every time that passes through."""
        self._order("device_lag", seconds * 1000)

    def node_lead(self, node, seconds):
        """Makes one node tell the wrong time."""
        self._order("node_lead", [node["name"], seconds * 1000])

    def log(self):
        """The requests since the last look: each one's node, verb and fate, and its fields as they reach the node."""
        return self._order("log", None)

    def stop(self):
        self._process.kill()
        if not self._process.stdout.closed:
            self._process.communicate()

    def _order(self, name, value):
        print(json.dumps({name: value}), file=self._process.stdin, flush=True)
        return json.loads(self._process.stdout.readline())
