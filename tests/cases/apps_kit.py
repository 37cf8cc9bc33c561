"""What the apps cases share: a library's process with any options, and a device's network that can be switched off."""
import itertools
import json
import os
import queue
import socket
import subprocess
import threading
import time
from concurrent.futures import Future, TimeoutError

from libraries import LANGUAGES, command  # noqa: F401
from rig import need, within

_commands = {}


def member(node, http=None, grpc=None): return {"name": node.name, "region": node.region, "http": http or node.http, "grpc": grpc or node.grpc}
def add(item, quantity=1): return {"op": "add", "item": item, "quantity": quantity}
def remove(item): return {"op": "remove", "item": item}


def others_use(node, names, clocks, minutes):
    """Every two minutes by the node's clock, somebody else adds 40 items to each list and removes them again."""
    for _ in range(minutes // 2):
        for name in names:
            for edit in add, remove: need("token" in node.post(name, "batch", edits=[edit(f"jam-{n}") for n in range(40)]), "(setup) a batch is refused")
        clocks.let_pass(120)


class App:
    """One process of a library's conformance driver, with one client. Session 1 is on the list `name`."""

    def __init__(self, language, members, name, deadline=3, **options):
        if language not in _commands: _commands[language] = command(language)
        self.language, self.tags, self.waiting, self.lock = language, itertools.count(), {}, threading.Lock()
        self.process = subprocess.Popen(_commands[language], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                                        env=os.environ | {"PYTHONPATH": "clients/python/src"})
        threading.Thread(target=self._listen, daemon=True).start()
        opened = self.order({"op": "open", "nodes": members, "deadline": deadline, "kind": "list", "name": name, "token": "", **options})
        need("answer" in opened, f"(setup) {language} does not connect: {opened}")

    def _listen(self):
        for line in self.process.stdout:
            try: report = json.loads(line)
            except ValueError: return
            self.waiting.pop(report["tag"]).set_result({key: it for key, it in report.items() if key not in ("tag", "sent_us", "answered_us")})

    def begin(self, order):
        with self.lock:
            self.waiting[tag := next(self.tags)] = future = Future()
            print(json.dumps({"tag": tag, "session": 1, "args": [], "options": {}, **order}), file=self.process.stdin, flush=True)
        return future

    def order(self, order, seconds=60):
        """Has `answer`, `refused` or `unknown`. It is empty if the call has not ended by then."""
        try: return self.begin(order).result(seconds)
        except TimeoutError: return {}

    def call(self, op, *args, seconds=60, session=1, **options): return self.order({"op": op, "args": args, "options": options, "session": session}, seconds)

    def must(self, op, *args, **options):
        need("answer" in (report := self.call(op, *args, **options)), f"(setup) {self.language}: {op} gave {report}")
        return report["answer"]

    def open(self, session, name, token=""): return self.order({"op": "open", "session": session, "kind": "list", "name": name, "token": token})
    def viewed(self): return self.must("view")["list"]["items"]

    def views(self, items, seconds=30):
        """Waits until the outbox shows just these, with nothing pending."""
        def is_shown(): return (view := self.must("view"))["list"]["items"] == items and not view["pending"]
        need(within(seconds, is_shown), f"(setup) {self.language}: the outbox shows {self.must('view')}, not {items}")

    def close(self): self.process.kill(), self.process.wait()


class Network:
    """One device's way to a port. While it is off, connections are closed. `delay_s` is the latency each way."""

    def __init__(self, port, target, delay_s=0):
        self.address, self.is_on, self.sockets = f"127.0.0.1:{port}", True, []
        listener = socket.create_server(("127.0.0.1", port))

        def pump(source, sink):
            under_way = queue.Queue()

            def deliver():
                try:
                    while True:
                        due, data = under_way.get()
                        time.sleep(max(0, due - time.monotonic()))
                        if not data: return sink.shutdown(socket.SHUT_WR)
                        sink.sendall(data)
                except OSError: pass
            threading.Thread(target=deliver, daemon=True).start()
            try:
                while data := source.recv(1 << 16): under_way.put((time.monotonic() + delay_s, data))
            except OSError: pass
            under_way.put((0, b""))

        def accept():
            while True:
                near, _ = listener.accept()
                try:
                    if not self.is_on: raise OSError
                    far = socket.create_connection(("127.0.0.1", int(target.rsplit(":", 1)[1])))
                except OSError:
                    near.close()
                    continue
                self.sockets += [near, far]
                for ends in (near, far), (far, near):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=pump, args=ends, daemon=True).start()
        threading.Thread(target=accept, daemon=True).start()

    def on(self): self.is_on = True

    def off(self):
        self.is_on = False
        while self.sockets:
            try: self.sockets.pop().shutdown(socket.SHUT_RDWR)
            except OSError: pass
