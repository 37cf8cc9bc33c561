"""The three client libraries behind their conformance drivers, and a TCP relay that can misbehave. Run from a checkout; it needs cargo and npm."""
import queue, socket, threading
from rig import *

LANGUAGES = os.environ.get("LANGUAGES", "python typescript rust").split()


def command(language):
    if language == "python": return [sys.executable, "clients/conformance/drivers/python.py"]
    if language == "rust": return [builds.rust_driver()]
    builds.typescript()
    return ["node", "clients/conformance/drivers/typescript.mjs"]


class Process:
    """One process with one client and one session. It ends with the script."""
    commands = {}

    def __init__(self, language, node, name, token="", deadline=3, http=None, **options):
        if language not in self.commands: self.commands[language] = command(language)
        self.process = subprocess.Popen(self.commands[language], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                                        env=os.environ | {"PYTHONPATH": "clients/python/src"})
        self.reports = queue.Queue()
        threading.Thread(target=lambda: [self.reports.put(json.loads(line)) for line in self.process.stdout], daemon=True).start()
        member = {"name": node.name, "region": node.region, "http": http or node.http, "grpc": node.grpc}
        opened = self.order({"op": "open", "nodes": [member], "deadline": deadline, "kind": "list", "name": name, "token": token, **options})
        need("answer" in opened, f"(setup) {language} does not connect: {opened}")

    def order(self, order, seconds=30):
        """Has `answer`, `refused` or `unknown`. It is empty if the call has not ended by then."""
        print(json.dumps({"tag": 0, "session": 1, "args": [], "options": {}, **order}), file=self.process.stdin, flush=True)
        try: return {key: value for key, value in self.reports.get(timeout=seconds).items() if key not in ("tag", "sent_us", "answered_us")}
        except queue.Empty: return {}

    def call(self, op, *args, seconds=30, **options): return self.order({"op": op, "args": args, "options": options}, seconds)

    def must(self, op, *args, **options):
        need("answer" in (report := self.call(op, *args, **options)), f"(setup) {op} gave {report}")
        return report["answer"]

    def repeat(self, op, *args, id):
        """A call under a stored id. If the node has more than the token covers, the caller says that it meant only that."""
        report = self.call(op, *args, id=id)
        return self.call(op, *args, id=id, only_seen=True) if report.get("last") == "stale_token" else report

    def close(self): self.process.kill(), self.process.wait()


class Relay:
    """Passes TCP on. `go_dark` silently drops all that the connections so far carry, as a NAT does that has forgotten them."""

    def __init__(self, port, target):
        self.address, self.era, listener = f"127.0.0.1:{port}", 0, socket.create_server(("127.0.0.1", port))

        def pump(source, sink, era):
            try:
                while data := source.recv(1 << 16):
                    if era == self.era: sink.sendall(data)
                if era == self.era: sink.shutdown(socket.SHUT_WR)
            except OSError: pass

        def accept():
            while True:
                near, _ = listener.accept()
                try: far = socket.create_connection(("127.0.0.1", int(target.rsplit(":", 1)[1])))
                except OSError: near.close(); continue
                self.kept += [near, far]
                for ends in (near, far), (far, near): threading.Thread(target=pump, args=(*ends, self.era), daemon=True).start()
        self.kept = []
        threading.Thread(target=accept, daemon=True).start()

    def go_dark(self): self.era += 1
