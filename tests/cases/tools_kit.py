"""What the cases of the operator's tools share."""
from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def back_up(c, through, name):
    ended = c.backup(through, name)
    need(ended.returncode == 0, f"(setup) the backup exits with {ended.returncode}: {ended.stdout}{ended.stderr}")


def restore(c, nodes, name, aside="old"):
    """As docs/backups.md says. Gives the old folders, by their nodes' names."""
    for node in nodes: node.kill()
    folders = {node.name: f"{node.data}.{aside}" for node in nodes}
    for node in nodes:
        if os.path.exists(node.data): os.rename(node.data, folders[node.name])
        need((ended := c.restore(node, name)).returncode == 0, f"(setup) the restore fails: {ended.stderr}")
    need(c.start(nodes) and c.orders(nodes, 60), f"(setup) the restored cluster does not serve: {nodes[0].said()}")
    return folders


def import_folder(c, through, folder, *flags):
    for _ in range(3):
        ended = c.run("import", folder, "--nodes", through.grpc, "--scratch", c.folder, *flags)
        if ended.returncode == 0: break
    print(f"import {os.path.basename(folder)} exits with {ended.returncode}: {ended.stdout.strip()[-250:]}")
    need(ended.returncode == 0, f"(setup) the import fails: {ended.stderr.strip()}")
    return ended.stdout


def import_in_doubt(c, through, folder, names):
    """The import must exit with 3, and leave out just these lists."""
    ended = c.run("import", folder, "--nodes", through.grpc, "--scratch", c.folder)
    named = {line.split('"')[1] for line in ended.stdout.splitlines() if ": NOT IMPORTED, since" in line}
    need(ended.returncode == 3 and named == set(names), f"the import exits with {ended.returncode}, and leaves out {sorted(named)}: {ended.stderr}")


def import_without_claims(c, through, folder, claims, receipts=()):
    """The import must exit with 3, and name just these claims, each as a list and an item, and a receipt of just these lists."""
    ended = c.run("import", folder, "--nodes", through.grpc, "--scratch", c.folder)
    named = {tuple(line.split('"')[1:4:2]) for line in ended.stdout.splitlines() if " is LEFT OUT" in line}
    claims = [*claims, *((name,) for name in receipts)]
    is_right = ended.returncode == 3 and named == set(claims) and "NOT IMPORTED" not in ended.stdout
    need(is_right, f"the import exits with {ended.returncode}, and says: {ended.stdout}{ended.stderr}")


def all_show(nodes, name, items, seconds=20):
    return within(seconds, lambda: all(node.view(name).get("items") == items for node in nodes))


class Links:
    """A CONNECT proxy that can break the link between two nodes alone. Give it the nodes before they start."""

    def __init__(self, c, nodes):
        import socket
        import threading
        self.broken, self.open, port = set(), [], c.base + 190
        by_port = {int(it.peer.rsplit(":", 1)[1]): it for it in nodes} | {int(it.http.rsplit(":", 1)[1]): it for it in nodes}
        spawn = lambda work, *words: threading.Thread(target=work, args=words, daemon=True).start()

        def pump(source, sink):
            try:
                while data := source.recv(1 << 16): sink.sendall(data)
            except OSError: pass
            self.close(source, sink)

        def serve(node, near):
            try:
                head = b""
                while not head.endswith(b"\r\n\r\n"):
                    if not (byte := near.recv(1)): return near.close()
                    head += byte
                to = int(head.split()[1].rsplit(b":", 1)[1])
                if (pair := frozenset([node, by_port[to]])) in self.broken: return near.close()
                far = socket.create_connection(("127.0.0.1", to))
                for end in near, far: end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.open.append((pair, near, far))
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                spawn(pump, far, near), pump(near, far)
            except (OSError, KeyError): near.close()

        def listen(node, server):
            while True: spawn(serve, node, server.accept()[0])
        for node in nodes:
            spawn(listen, node, socket.create_server((f"127.0.1.{node.slot + 1}", port)))
            node.flags += ["--peer-proxy", f"127.0.1.{node.slot + 1}:{port}"]

    def close(self, *ends):
        for end in ends:
            try: end.shutdown(2)
            except OSError: pass

    def cut(self, one, other):
        self.broken.add(frozenset([one, other]))
        for pair, *ends in self.open:
            if pair in self.broken: self.close(*ends)
