"""How `scripts/contract` drives the demo, and talks to its nodes."""

import contextlib
import http.client
import json
import random
import subprocess
import sys
import tempfile
import time
import urllib.parse
import uuid
from pathlib import Path

TRELLIS, FOLDER = sys.argv[1], Path(tempfile.mkdtemp())
REGIONS = ["west", "central", "north", "south", "east"]


def demo(*words):
    subprocess.run([TRELLIS, "demo", *words, "--dir", FOLDER], check=True, stdout=subprocess.DEVNULL)


def trellis(*words):
    return subprocess.run([TRELLIS, *words], capture_output=True, text=True)


@contextlib.contextmanager
def alone(name, *flags, before=lambda flags: None):
    """A cluster of one node. Gives its HTTP address."""
    port = random.randrange(20_000, 30_000)
    addresses = [f"--listen-{kind}=127.0.0.1:{port + n}" for n, kind in enumerate(["http", "grpc", "peer"])]
    flags = [f"--cluster={name}", f"--data={FOLDER / name}", "--name=one", *addresses, *flags]
    before(flags)
    running = subprocess.Popen([TRELLIS, "serve", *flags], stderr=subprocess.DEVNULL)
    try:
        time.sleep(3)
        yield f"127.0.0.1:{port}"
    finally:
        running.terminate()
        running.wait()


def node(region):
    return next(it for it in json.loads((FOLDER / "cluster.json").read_text())["nodes"] if it["region"] == region)


def send(region, path, body=None):
    connection = http.client.HTTPConnection(node(region)["http"] if region in REGIONS else region, timeout=20)
    text = body if body is None or isinstance(body, bytes) else json.dumps(body)
    connection.request("GET" if body is None else "POST", path, text, {"Content-Type": "application/json"})
    return connection.getresponse()


def ask(region, path, body=None):
    began, response = time.monotonic(), send(region, path, body)
    answer = json.loads(response.read())
    assert time.monotonic() - began < 5.5, f"{path} took over five seconds"
    if response.status != 200:
        assert answer["error"]["message"], answer
        return {"refusal": (response.status, answer["error"]["code"]), **answer}
    return answer


def until(test, seconds=30):
    deadline = time.monotonic() + seconds
    while not test():
        assert time.monotonic() < deadline, "it never came to pass"
        time.sleep(0.1)


def is_ready(region, path="/readyz/ordered"):
    try:
        return send(region, path).status == 200
    except (OSError, http.client.HTTPException):
        return False


def make_id(age_s=0):
    return str(uuid.UUID(int=int((time.time() - age_s) * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def same(got, expected):
    assert got == expected, f"{got} is not {expected}"


def refused(answer, status, code):
    same(answer.get("refusal", answer), (status, code))


class List:
    def __init__(self, **items):
        self.path = f"/v1/lists/{uuid.uuid4().hex}"
        for item, quantity in items.items():
            self.do("west", "add", item=item, quantity=quantity)
        self.ends_as(items)

    def post(self, region, verb, **body):
        return ask(region, f"{self.path}/{verb}", body)

    def do(self, region, verb, **body):
        answer = self.post(region, verb, **body)
        assert "error" not in answer, answer
        return answer

    def claim(self, region, shopper="ann", item="milk", **more):
        return self.post(region, "claim", item=item, shopper=shopper, **more)

    def read(self, region, **query):
        return ask(region, f"{self.path}?{urllib.parse.urlencode(query)}")

    def ends_as(self, items):
        shown = lambda: [self.read(region)["list"] for region in REGIONS]
        try:
            until(lambda: all(it["items"] == items and it == lists[0] for lists in [shown()] for it in lists))
        except AssertionError:
            raise AssertionError(f"{shown()} is not {items}") from None


def mend():
    demo("heal")
    until(lambda: all(map(is_ready, REGIONS)))
    until(lambda: all(List().claim(region, sync="all").get("unheard") == [] for region in REGIONS))
    until(lambda: all(ask(region, "/v1/status")["unsettled"] == 0 for region in REGIONS))


def restart(region, meanwhile=lambda data: None):
    demo("kill", f"{region}-1")
    meanwhile(FOLDER / f"{region}-1")
    demo("start", f"{region}-1")
    until(lambda: is_ready(region, "/readyz"))
