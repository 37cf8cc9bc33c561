"""A `trellis demo` cluster, driven only through its public interface. $TRELLIS is the binary, and $PORT the first of 200 ports."""
import http.client, json, os, random, shutil, signal, subprocess, sys, tempfile, time, uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
import builds
from seeded import fresh_bits

REGIONS = ["west", "central", "north", "south", "east"]
PORT = int(os.environ.get("PORT", 20000))


def need(holds, why):
    if not holds:
        print("FAIL:", why)
        sys.exit(1)


def new_id(ahead_s=0):
    bits = int((time.time() + ahead_s) * 1000) << 80 | 7 << 76 | fresh_bits(12) << 64 | 2 << 62 | fresh_bits(62)
    return str(uuid.UUID(int=bits))


def new_list(): return f"list-{random.getrandbits(48):x}"
def code(answer): return answer.get("error", {}).get("code")
def verdict(answer): return answer.get("outcome", {}).get("verdict") or code(answer)


def together(work, items, threads=16):
    with ThreadPoolExecutor(threads) as pool: return list(pool.map(work, items))


def eventually(look, why, seconds=20):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if seen := look(): return seen
        except (OSError, KeyError, ValueError, http.client.HTTPException):
            pass
        time.sleep(.2)
    need(False, why)


class Demo:
    def __init__(self, trellis, folder): self.trellis, self.folder = trellis, folder

    def node(self, region):
        with open(f"{self.folder}/cluster.json") as f:
            return next(n for n in json.load(f)["nodes"] if n["region"] == region)

    def control(self, *words): subprocess.run([self.trellis, "demo", *words, "--dir", self.folder], check=True, stdout=subprocess.DEVNULL)
    def kill(self, region): self.control("kill", self.node(region)["name"])

    def start(self, region):
        self.control("start", self.node(region)["name"])
        eventually(lambda: self.raw(region, "GET", "/livez") == (200, b"ok\n"), f"{region} does not start")

    def cut(self, *regions):
        self.control("cut", *regions)
        time.sleep(3.2)

    def raw(self, region, method, path, body=None):
        link = http.client.HTTPConnection(self.node(region)["http"], timeout=8)
        link.request(method, path, body, {"content-type": "application/json"})
        answer = link.getresponse()
        return answer.status, answer.read()

    def post(self, region, name, verb, **fields):
        return json.loads(self.raw(region, "POST", f"/v1/lists/{name}/{verb}", json.dumps(fields))[1])

    def edit(self, region, name, verb, **fields):
        answer = self.post(region, name, verb, **fields)
        need("token" in answer, f"{verb} at {region} failed: {answer}")
        return answer["token"]

    def decide(self, region, name, verb, **fields):
        """Sends an ordered operation under one id until it has an outcome."""
        fields.setdefault("id", new_id())
        return eventually(lambda: "outcome" in (a := self.post(region, name, verb, **fields)) and a, f"no outcome for {verb} at {region}")

    def get(self, region, name, query=""): return json.loads(self.raw(region, "GET", f"/v1/lists/{name}?{query}")[1])

    def items(self, region, name):
        answer = self.get(region, name)
        return answer["list"]["items"] if "list" in answer else code(answer)

    def call(self, region, method, path, **fields):
        status, text = self.raw(region, method, path, json.dumps(fields) if fields else None)
        need(text.startswith(b"{"), f"{method} {path.split('/')[-1]} gave {status}")
        return json.loads(text)

    def settles(self, name, items, why):
        def same():
            views = [self.get(r, name)["list"] for r in REGIONS]
            return all(v == views[0] for v in views) and views[0]["items"] == items
        eventually(same, why)


@contextmanager
def demo(*flags, env={}):
    trellis, folder = builds.trellis(), tempfile.mkdtemp()
    process = subprocess.Popen([trellis, "demo", "--dir", folder, "--port", str(PORT), *flags],
                               stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, env=os.environ | env)
    try:
        cluster = Demo(trellis, folder)
        eventually(lambda: cluster.node("east"), "the demo does not start", 60)
        yield cluster
    finally:
        process.send_signal(signal.SIGTERM)
        process.wait(30)
        shutil.rmtree(folder, ignore_errors=True)
