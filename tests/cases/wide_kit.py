"""The rig's nodes behind the audit's proxy, which has the regions' round trips of 60 to 150 ms, and drops what a cut link carries."""
import importlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import contextmanager

import rig as plain

AUDIT = os.path.join(os.path.dirname(os.path.abspath(plain.__file__)), "..", "audit")
sys.path.append(AUDIT)
network = importlib.import_module("network")
plain.MOST_NODES = network.SLOTS


class WideRig(plain.Rig):
    def __init__(self, folder, settings):
        self.folder, self.nodes, self.slots, self.cluster = folder, [], iter(range(network.SLOTS)), "shop"
        self.ids_barred_until, self.base = 0, int(os.environ.get("PORT", "20000"))
        self.settings = {"threads": 1, "shards": 16, "memory-mib": 128} | {k.replace("_", "-"): v for k, v in settings.items()}
        with open(f"{folder}/secret", "wb") as secret: secret.write(os.urandom(16).hex().encode())
        built = subprocess.run(["cc", "-O2", "-w", "-pthread", "-o", f"{folder}/proxy", f"{AUDIT}/proxy.c"], check=False)
        plain.need(built.returncode == 0, "(setup) the proxy does not compile")
        self.network = network.Network(f"{folder}/proxy", f"{folder}/links", self.base)

    def node(self, name):
        node = super().node(name)
        self.network.place(node.slot, node.region if node.region in network.REGIONS else network.REGIONS[node.slot % 5])
        return node

    def block(self, is_blocked):
        """Drops all traffic between each two nodes for which this holds, and no other."""
        self.network.block({(a.slot, b.slot) for a in self.nodes for b in self.nodes if a != b and is_blocked(a, b)}, True)

    def split(self, *sides):
        """Each of these groups of nodes reaches only itself. The nodes that are left are one more group."""
        def side(node): return next((at for at, group in enumerate(sides) if node in group), -1)
        self.block(lambda a, b: side(a) != side(b))

    def cut(self, *nodes): self.split(nodes)

    def set_round_trips(self, round_trip_ms):
        for a in self.nodes:
            for b in self.nodes: self.network.shared[len(network.LINKS) + a.slot * network.SLOTS + b.slot] = round_trip_ms(a, b) // 2


@contextmanager
def wide_rig(**settings):
    made = WideRig(tempfile.mkdtemp(prefix="trellis-"), settings)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try: yield made
    finally:
        for node in made.nodes: node.kill()
        made.network.process.kill()
        print("kept", made.folder) if os.environ.get("KEEP") else shutil.rmtree(made.folder, ignore_errors=True)
