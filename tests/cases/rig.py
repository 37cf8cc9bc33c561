"""Real `trellis serve` processes on loopback, behind a CONNECT proxy that can delay and cut. Standard library only.

$TRELLIS is the binary, $PORT the first of 200 ports (default 20000), $KEEP=1 keeps the folder with the nodes' logs.
"""
import asyncio, collections, http.client, json, multiprocessing, os, random, shutil, signal, subprocess, sys, tempfile, time, uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
import builds
from seeded import TEST_SEED, fresh_bits

REGIONS = ["west", "central", "north", "south", "east"]
TRELLIS = builds.trellis()
MOST_NODES = 60
BARRED_S = 61  # For so long after a loss, new ids may get `id_expired`.
distances_ms = multiprocessing.Array("h", MOST_NODES, lock=False)  # By slot. A new connection is slower by the difference.
longest_stall_s = multiprocessing.Value("d", lock=False)  # Of the proxy. To the nodes, that is a cut of every link.


def need(holds, why):
    if not holds:
        if longest_stall_s.value > .5: print(f"the machine has held up the proxy, and so every link, for up to {longest_stall_s.value:.1f} s")
        print("FAIL:", why)
        sys.exit(1)


def new_id():
    bits = int(time.time() * 1000) << 80 | 7 << 76 | fresh_bits(12) << 64 | 2 << 62 | fresh_bits(62)
    return str(uuid.UUID(int=bits))


def code(answer): return answer.get("error", {}).get("code")
def verdict(answer): return answer.get("outcome", {}).get("verdict") or code(answer)
def count(values): return dict(collections.Counter(values))


def together(work, items, threads=16):
    with ThreadPoolExecutor(threads) as pool: return list(pool.map(work, items))


def within(seconds, look):
    """What `look` gives once it is true, or else None."""
    end = time.time() + seconds
    while time.time() < end:
        if seen := look(): return seen
        time.sleep(.2)


def proxy(base, sides, delay_s):
    """Slot n has the ports base+3n.. and dials through base+3*MOST_NODES with a proxy address of 127.0.1.(n+1)."""
    async def pump(reader, writer, is_cut, delay_s):
        queue = asyncio.Queue()

        async def deliver():
            while True:
                due, data = await queue.get()
                if (wait := due - time.monotonic()) > 0: await asyncio.sleep(wait)
                while is_cut(): await asyncio.sleep(.05)
                if not data: return writer.close()
                writer.write(data)
        task = asyncio.create_task(deliver())
        while True:
            try: data = await reader.read(1 << 18)
            except OSError: data = b""
            queue.put_nowait((time.monotonic() + delay_s, data))
            if not data: return await task

    async def serve(reader, writer):
        try:
            port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rsplit(b":", 1)[1])
            source, target = int(writer.get_extra_info("sockname")[0].rsplit(".", 1)[1]) - 1, (port - base) // 3
            is_cut = lambda: sides[source] != sides[target]
            if is_cut(): return await reader.read(1)
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            delay = delay_s + abs(distances_ms[source] - distances_ms[target]) / 1000
            await asyncio.gather(pump(reader, far_writer, is_cut, delay), pump(far_reader, writer, is_cut, delay))
        except (OSError, EOFError, RuntimeError): pass
        finally: writer.close()

    async def main():
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        parent = os.getppid()
        await asyncio.start_server(serve, [f"127.0.1.{n + 1}" for n in range(MOST_NODES)], base + 3 * MOST_NODES, backlog=1024)
        while os.getppid() == parent:
            due = time.monotonic() + .2
            await asyncio.sleep(.2)
            longest_stall_s.value = max(longest_stall_s.value, time.monotonic() - due)
    import logging; logging.disable()
    asyncio.run(main())


class Node:
    def __init__(self, rig, name, region):
        self.rig, self.name, self.region, self.process, self.flags = rig, name, region, None, []
        self.move()
        self.data, self.log = f"{rig.folder}/{name}.{self.slot}", f"{rig.folder}/{name}.{self.slot}.log"
        rig.nodes.append(self)

    def move(self):
        """Gives it addresses that nobody has had."""
        self.slot = next(self.rig.slots)
        self.http, self.grpc, self.peer = (f"127.0.0.1:{self.rig.base + 3 * self.slot + n}" for n in range(3))

    def member(self): return ["--member", f"{self.name},{self.region},{self.http},{self.grpc},{self.peer}"]
    def listen(self): return ["--region", self.region, "--listen-http", self.http, "--listen-grpc", self.grpc, "--listen-peer", self.peer]

    def words(self):
        settings = {"cluster": self.rig.cluster, "secret-file": f"{self.rig.folder}/secret", "name": self.name, "data": self.data,
                    "peer-proxy": f"127.0.1.{self.slot + 1}:{self.rig.base + 3 * MOST_NODES}"} | self.rig.settings
        return [w for key, value in settings.items() if f"--{key}" not in self.flags for w in (f"--{key}", str(value))] + self.flags

    def start(self, wait=True):
        """Says whether it serves. It may refuse to."""
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([TRELLIS, "serve", *self.words()], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        return not wait or self.serves()

    def serves(self): return bool(within(20, lambda: not self.runs() or self.raw("GET", "/livez") == (200, b"ok\n"))) and self.runs()
    def runs(self): return self.process is not None and self.process.poll() is None
    def has_crashed(self): return self.process is not None and self.process.poll() is not None

    def kill(self, how=signal.SIGKILL):
        if self.runs(): self.process.send_signal(how), self.process.send_signal(signal.SIGCONT), self.process.wait(15)
        self.process = None

    def stop(self): self.kill(signal.SIGTERM)
    def rejoin_on_a_word(self):
        """A node that is still opening its shards takes no word for them, so it is given until all count."""
        need(within(20, lambda: self.json("GET", "/v1/status").get("awaiting_word")), f"{self.name} asks for no word")
        need(within(20, lambda: self.json("POST", "/v1/admin/vouch").get("rejoining") == 0), f"{self.name} does not rejoin on a word")

    def wipe(self): self.kill(), shutil.rmtree(self.data, ignore_errors=True)
    def said(self, lines=3): return "".join(open(self.log).readlines()[-lines:]).strip()

    def raw(self, method, path, body=None):
        link = http.client.HTTPConnection(self.http, timeout=12)
        try:
            link.request(method, path, body and json.dumps(body), {"content-type": "application/json"})
            answer = link.getresponse()
            return answer.status, answer.read()
        except ConnectionRefusedError: return 0, b'{"error": {"code": "down"}}'
        except (OSError, http.client.HTTPException): return 0, b'{"error": {"code": "unknown"}}'
        finally: link.close()

    def json(self, method, path, body=None):
        status, text = self.raw(method, path, body)
        return json.loads(text) if text.startswith(b"{") else {"error": {"code": f"http {status}"}}

    def post(self, name, verb, **fields): return self.json("POST", f"/v1/lists/{name}/{verb}", fields)
    def get(self, name, query=""): return self.json("GET", f"/v1/lists/{name}?{query}")
    def view(self, name): return (answer := self.get(name)).get("list") or {"error": code(answer)}
    def members(self, verb, name, **fields): return self.json("POST", "/v1/admin/members", {verb: {"name": name, **fields}})
    def cluster(self): return self.json("GET", "/v1/cluster")
    def orders(self): return self.raw("GET", "/readyz/ordered")[0] == 200

    def add(self, name, item, **fields):
        answer = self.post(name, "add", item=item, **fields)
        need("token" in answer, f"(setup) {self.name} refuses an edit: {answer}")
        return answer["token"]

    def decide(self, name, verb, seconds=15, **fields):
        """Sends an ordered operation under one id until it has an outcome, or the time is over."""
        fields.setdefault("id", new_id())
        end = time.time() + seconds
        while "outcome" not in (answer := self.post(name, verb, **fields)) and time.time() < end: time.sleep(.2)
        return answer

    def claim(self, name, shopper, item="milk", **fields): return self.decide(name, "claim", item=item, shopper=shopper, **fields)

    def claim_once_ids_run(self, name, shopper, item="milk"):
        """Draws new ids while a loss bars them. A restart that resumes an acceptance begins that minute anew."""
        end = time.time() + BARRED_S + 15
        while code(answer := self.claim(name, shopper, item, seconds=2)) and time.time() < end: pass
        return answer


class Rig:
    def __init__(self, folder, delay_ms, settings):
        self.folder, self.nodes, self.slots, self.cluster = folder, [], iter(range(MOST_NODES)), "shop"
        self.ids_barred_until = 0
        self.base, self.sides = int(os.environ.get("PORT", 20000)), multiprocessing.Array("b", MOST_NODES, lock=False)
        self.settings = {"threads": 1, "shards": 16, "memory-mib": 128} | {k.replace("_", "-"): v for k, v in settings.items()}
        with open(f"{folder}/secret", "wb") as secret: secret.write(os.urandom(16).hex().encode())
        self.proxy = multiprocessing.get_context("fork").Process(target=proxy, args=(self.base, self.sides, delay_ms / 1000), daemon=True)
        self.proxy.start()

    def node(self, name): return Node(self, name, name.rsplit("-", 1)[0])

    def founders(self, *names):
        nodes = [self.node(name) for name in names or [f"{region}-1" for region in REGIONS]]
        self.list_members(nodes)
        return nodes

    def list_members(self, nodes):
        for node in nodes: node.flags = [word for other in nodes for word in other.member()]

    def start(self, nodes):
        for node in nodes: node.start(wait=False)
        return all([node.serves() for node in nodes])

    def orders(self, nodes, seconds=30): return within(seconds, lambda: all(node.orders() for node in nodes))

    def found(self, *names):
        nodes = self.founders(*names)
        if self.start(nodes): self.init(nodes[0])
        need(self.orders(nodes), f"(setup) the cluster does not form: {nodes[0].said()}")
        for node in nodes: need(node.runs(), f"(setup) another program answers at {node.name}'s address: {node.said()}")
        return nodes

    def join(self, name, through):
        node = self.node(name)
        node.flags = [*node.listen(), "--join", through.http]
        need(node.start(), f"(setup) {name} cannot join: {node.said()}")
        return node

    def rests(self, node, seconds=60): return within(seconds, lambda: node.cluster().get("at_rest"))

    def cut(self, *nodes):
        for node in self.nodes: self.sides[node.slot] = node in nodes

    def heal(self): self.cut()
    def run(self, *words):
        ended = subprocess.run([TRELLIS, *words], capture_output=True, text=True, timeout=200)
        if "--no-wait" in words and "may get id_expired" in ended.stdout: self.ids_barred_until = time.time() + BARRED_S
        return ended

    def wait_out_barred_ids(self):
        """What `accept-loss --no-wait` has left out."""
        time.sleep(max(0, self.ids_barred_until - time.time()))

    def init(self, through): return self.run("init", "--nodes", through.grpc)  # A build without `init` founds by itself.
    def backup(self, through, name): return self.run("backup", f"{self.folder}/{name}", "--nodes", through.grpc)
    def restore(self, node, name): return self.run("restore", f"{self.folder}/{name}", *node.words())
    def verify(self, through): return self.run("status", "--verify", "--nodes", through.grpc)


@contextmanager
def rig(delay_ms=15, **settings):
    made = Rig(tempfile.mkdtemp(prefix="trellis-"), delay_ms, settings)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try: yield made
    finally:
        for node in made.nodes: node.kill()
        made.proxy.kill()
        print("kept", made.folder) if os.environ.get("KEEP") else shutil.rmtree(made.folder, ignore_errors=True)
