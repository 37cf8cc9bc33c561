"""What rig.py lacks: nodes in network namespaces of their own, which speak UDP to each other over a wire that can misbehave.

`enter()` starts the script again in a new namespace, and nothing outside that is touched. It needs `unshare -Urn`, `ip` and /dev/net/tun.
Node n has 10.1.n.2 for its peers, on the TUN device `wan`, and 10.2.n.2 for clients, on a veth.
"""
import base64
import ctypes
import fcntl
import heapq
import http.server
import itertools
import json
import multiprocessing
import os
import random
import select
import signal
import ssl
import struct
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress

from field import Issuer, alone, start_under
from names import dial_directly
from rig import Node, code, count, need, new_id, rig, verdict, within
from secured import Client

UDP, TUNSETIFF, TUN_WITHOUT_HEADER = 17, 0x400454CA, 0x1001


def enter():
    if not os.environ.get("IN_OWN_NETWORK"):
        os.execvpe("unshare", ["unshare", "-Urn", sys.executable, *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"})
    need(not sh("ip -o addr"), "(setup) this is no fresh namespace")
    sh("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")


def sh(line, node=None):
    done = subprocess.run([*(node.inside if node else []), "sh", "-ec", line], capture_output=True, text=True, check=False)
    need(done.returncode == 0, f"(setup) `{line}` fails: {done.stderr}")
    return done.stdout


class Wire(ctypes.Structure):
    """Its settings, which may change at any time. All but the delay are off at 0, and hold for the nodes in the bits of `only`, or for all."""
    _fields_ = [(name, ctypes.c_double) for name in (
        "one_way_ms", "longest_udp", "udp_per_s", "longest", "no_tcp", "duplicated", "corrupted", "jitter_ms", "lost", "inbound", "dropped")] + [("only", ctypes.c_int)]


def carry(wire, devices):
    waiting, numbers, parent, credit = [], itertools.count(), os.getppid(), {}

    def fates(packet, source, target, now):
        if wire.only and not wire.only & (1 << target | (0 if wire.inbound else 1 << source)):
            return [(packet, 0)]
        if random.random() < wire.lost or wire.longest and len(packet) > wire.longest:
            return []
        if packet[9] != UDP:
            return [] if wire.no_tcp else [(packet, 0)]
        if wire.longest_udp and len(packet) > wire.longest_udp:
            return []
        if wire.udp_per_s:
            left, then = credit.get((source, target), (10, now))
            left = min(10, left + (now - then) * wire.udp_per_s)
            credit[source, target] = (left - (left >= 1), now)
            if left < 1:
                return []
        if random.random() < wire.corrupted:  # Behind the checksum, which 0 turns off.
            at = random.randrange(28, len(packet))
            packet = packet[:26] + b"\0\0" + packet[28:at] + bytes([packet[at] ^ 1 << random.randrange(8)]) + packet[at + 1:]
        return [(packet, random.random() * wire.jitter_ms)] + [(packet, random.random() * 3000)] * (random.random() < wire.duplicated)

    while os.getppid() == parent:
        for device in select.select(devices, [], [], max(0, waiting[0][0] - time.monotonic()) if waiting else .5)[0]:
            with suppress(BlockingIOError):
                for _ in range(64):
                    packet, now = os.read(device, 65536), time.monotonic()
                    if packet[0] >> 4 == 4 and packet[18] < len(devices):
                        copies = fates(packet, devices.index(device), packet[18], now)
                        wire.dropped += not copies
                        for copy, late_ms in copies:
                            heapq.heappush(waiting, (now + (wire.one_way_ms + late_ms) / 1000, next(numbers), copy))
        while waiting and waiting[0][0] <= time.monotonic():
            packet = heapq.heappop(waiting)[2]
            with suppress(OSError):
                os.write(devices[packet[18]], packet)


class Machine(Node):
    def move(self):
        self.slot = n = next(self.rig.slots)
        self.holder = subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE)
        need(within(10, lambda: os.readlink(f"/proc/{self.holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")), "(setup) no namespace")
        self.inside, self.variables = ["nsenter", "-t", str(self.holder.pid), "-n"], {}
        sh(f"ip link add l{n} type veth peer name lan netns {self.holder.pid}; ip addr add 10.2.{n}.1/24 dev l{n}; ip link set l{n} up")
        sh(f"ip link set w{n} netns {self.holder.pid} name wan txqueuelen 10000")
        sh(f"ip addr add 10.2.{n}.2/24 dev lan; ip addr add 10.1.{n}.2/16 dev wan; for it in lo lan wan; do ip link set $it up; done;"
           f"ip route add 10.2.0.0/16 via 10.2.{n}.1", self)
        self.http, self.grpc, self.peer = f"10.2.{n}.2:{self.rig.base}", f"10.2.{n}.2:{self.rig.base + 1}", f"10.1.{n}.2:{self.rig.base + 2}"
        dial_directly(self)

    def start(self, wait=True):
        self.flags += ["--insecure"] * ("--insecure" not in self.flags)
        start_under(self, *self.inside, **self.variables)
        return not wait or self.serves()


@contextmanager
def network(one_way_ms=40, **settings):
    with rig(**settings) as made:
        devices = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(6)]
        for n, device in enumerate(devices):
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", f"w{n}".encode(), TUN_WITHOUT_HEADER))
        made.wire, made.node = multiprocessing.RawValue(Wire, one_way_ms), lambda name: Machine(made, name, name.rsplit("-", 1)[0])
        carrier = multiprocessing.get_context("fork").Process(target=carry, args=(made.wire, devices), daemon=True)
        carrier.start()
        try:
            yield made
        finally:
            carrier.kill()
            for node in made.nodes:
                node.holder.kill()


class Shoppers:
    """Each adds an item at one node and claims it there, over and over. `calls` has (time, node, verb, result, seconds)."""

    def __init__(self, nodes, each=1, pause=.1, name_bytes=8):
        self.calls, self.is_over, self.pause, self.name_bytes = [], threading.Event(), pause, name_bytes
        self.threads = [threading.Thread(target=self.shop, args=(node,), daemon=True) for node in nodes for _ in range(each)]
        for thread in self.threads:
            thread.start()

    def shop(self, node):
        while not self.is_over.wait(self.pause):
            name, item = os.urandom(6).hex(), os.urandom(self.name_bytes // 2).hex()
            for verb, fields in ("add", {}), ("claim", {"shopper": "ann", "id": new_id()}):
                began, answer = time.time(), node.post(name, verb, item=item, **fields)
                result = (verdict(answer) or "ok") + ("+unheard" if answer.get("unheard") else "")
                self.calls.append((began, node.name, verb, result, time.time() - began))
                if code(answer):
                    break

    def claims(self, since, until=float("inf")):
        return [call for call in self.calls if since <= call[0] < until and call[2] == "claim"]

    def tell(self, since, until=float("inf")):
        times = sorted(call[4] for call in self.claims(since, until)) or [0]
        return f"{count(call[3] for call in self.claims(since, until))}, median {times[len(times) // 2]:.2f} s, longest {times[-1]:.2f} s"

    def end(self):
        self.is_over.set()
        for thread in self.threads:
            thread.join()


def text(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Login:
    """A mock of an identity provider on loopback, for a `secured` rig. It serves `published`, and counts its `fetches`."""

    def __init__(self, c):
        self.c, self.published, self.fetches, login = c, [], 0, self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = json.dumps({"keys": login.published}).encode()
                self.send_response_only(200)
                self.send_header("content-length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)
                login.fetches += 1

        issuer = Issuer(c)
        issuer.node("login")
        server, context = http.server.ThreadingHTTPServer(("127.0.0.1", c.base + 190), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(issuer.folder / "login.crt", issuer.folder / "login.key")
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with open(config := f"{c.folder}/trellis.toml", "w") as file:
            file.write(f'[identity_provider]\nissuer = "login"\naudience = "lists"\n'
                       f'jwks_url = "https://127.0.0.1:{c.base + 190}/keys"\nauthority = "{issuer.folder}/root.crt"\n')
        self.node = alone(c, "--config", config)

    def start_node(self):
        need(self.node.start() and self.c.orders([self.node]), f"(setup) the node does not start: {self.node.said()}")

    def openssl(self, words, data=b""):
        return subprocess.run(["openssl", *words.split()], input=data, cwd=self.c.folder, capture_output=True, check=True).stdout

    def rsa_key(self, name, before=b""):
        self.openssl(f"genrsa -out {name}.key 2048")
        modulus = bytes.fromhex(self.openssl(f"rsa -in {name}.key -noout -modulus").decode().partition("=")[2])
        return {"kty": "RSA", "use": "sig", "alg": "RS256", "kid": name, "n": text(before + modulus), "e": "AQAB"}

    def ed25519_key(self, name):
        self.openssl(f"genpkey -algorithm ed25519 -out {name}.key")
        return {"kty": "OKP", "crv": "Ed25519", "use": "sig", "kid": name, "x": text(self.openssl(f"pkey -in {name}.key -pubout -outform DER")[-32:])}

    def token(self, key, claims=None, **header):
        if claims is None:
            claims = {}
        header = {"alg": "RS256", "kid": key} | header
        claims = {"iss": "login", "aud": "lists", "sub": "ann", "exp": int(time.time()) + 3600, "rights": "write", "prefix": "smiths."} | claims
        with open(f"{self.c.folder}/signed", "w") as file:
            file.write(signed := ".".join(text(json.dumps(it).encode()) for it in (header, claims)))
        how = f"dgst -sha256 -sign {key}.key signed" if header["alg"] == "RS256" else f"pkeyutl -sign -rawin -inkey {key}.key -in signed"
        return f"{signed}.{text(self.openssl(how))}"

    def read(self, token):
        return Client(self.node, token).get("smiths.weekly")

    def publish(self, *keys):
        """Returns once the node has fetched them."""
        self.published, before = list(keys), self.fetches
        self.node.process.send_signal(signal.SIGHUP)
        need(within(20, lambda: self.fetches > before), "(setup) the node fetches no keys")
        time.sleep(1)
