"""A `trellis demo` on free ports and in a folder of its own, and the ways to disturb it."""

import json
import os
import random
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

BUILT = Path(os.environ.get("CARGO_TARGET_DIR", Path(__file__).parents[2] / "target")).resolve() / "debug"
# Far longer than anything takes, even on a slow and busy machine.
PATIENCE = 60
# From this age of a cut, what cannot be served is refused rather than left in doubt.
CUT_IS_KNOWN = 3
# The first of 200. The Fetch standard forbids port 10080.
FIRST_PORT = int(os.environ.get("PORT", "10100"))
REGIONS = ["west", "central", "north", "south", "east"]

direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def eventually(what, attempt):
    deadline = time.monotonic() + PATIENCE
    while not (result := attempt()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)
    return result


class Demo:
    def __init__(self):
        for _ in range(5):
            self._folder = tempfile.TemporaryDirectory(prefix="trellis-conformance-")
            self._manifest = Path(self._folder.name) / "cluster.json"
            port = str(random.randrange(FIRST_PORT, FIRST_PORT + 200, 20))
            command = self._command("--port", port, "--set", "shards=32")
            self._process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
            eventually("the demo starts", lambda: self._manifest.exists() or self._process.poll() is not None)
            if self._process.poll() is None:
                return
            self._folder.cleanup()
        raise RuntimeError("the demo does not start")

    def node(self, region):
        return next(node for node in json.loads(self._manifest.read_text())["nodes"] if node["region"] == region)

    def cut(self, *regions):
        self._order("cut", *regions)
        time.sleep(CUT_IS_KNOWN)

    def kill(self, region):
        self._order("kill", self.node(region)["name"])

    def pause(self, region):
        """On a busy machine a node goes on answering well after the signal, so this waits where it can tell."""
        pid = self.node(region)["pid"]
        os.kill(pid, signal.SIGSTOP)
        if (status := Path(f"/proc/{pid}/status")).exists():
            eventually(f"{region} is frozen", lambda: "T (stopped)" in status.read_text())

    def mend(self):
        """Undoes every disturbance, and waits until each region hears from all the others."""
        self._order("heal")
        for node in map(self.node, REGIONS):
            if node["pid"]:
                os.kill(node["pid"], signal.SIGCONT)
            else:
                self._order("start", node["name"])
        for region in REGIONS:
            eventually(f"{region} hears everyone", lambda: self._hears_everyone(region))

    def stop(self):
        self._process.terminate()
        self._process.wait()
        self._folder.cleanup()

    def _hears_everyone(self, region):
        url = f"http://{self.node(region)['http']}"
        claim = json.dumps({"item": "anything", "shopper": "anyone", "sync": "all"}).encode()
        try:
            direct.open(f"{url}/readyz/ordered", timeout=PATIENCE).close()
            direct.open(f"{url}/v1/lists/probe/claim", claim, timeout=PATIENCE).close()
        except urllib.error.URLError:
            return False
        return True

    def _order(self, *words):
        subprocess.run(self._command(*words), check=True, stdout=subprocess.DEVNULL)

    def _command(self, *words):
        return [BUILT / "trellis", "demo", *words, "--dir", self._folder.name]
