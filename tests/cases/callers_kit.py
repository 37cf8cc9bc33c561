"""What the callers cases share: a device's way to a node, which can lose, slow or redirect what it carries."""
import contextlib
import socket
import threading
import time

from rig import need


class Way:
    """Passes TCP on to `target`. While `is_dark`, it takes all bytes and delivers none.

    `loses_answers` does that only to the answers, and `bytes_a_second` caps those on each connection."""

    def __init__(self, port, target):
        self.address, self.target, self.is_dark, self.bytes_a_second, self.sockets = f"127.0.0.1:{port}", target, False, 0, []
        self.loses_answers = self.slows_requests = False
        threading.Thread(target=self._accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True).start()

    def _accept(self, listener):
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", int(self.target.rsplit(":", 1)[1])))
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            for ends in (near, far, False), (far, near, True):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pump, args=ends, daemon=True).start()

    def _pump(self, source, sink, is_of_answers):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                if not (self.is_dark or is_of_answers and self.loses_answers):
                    sink.sendall(data if is_of_answers else self.passed_on(data))
                if (is_of_answers or self.slows_requests) and self.bytes_a_second:
                    time.sleep(len(data) / self.bytes_a_second)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def passed_on(self, data):
        """What the target gets of these bytes."""
        return data

    def reset(self):
        """Ends the connections so far. New ones work."""
        broken, self.sockets = self.sockets, []
        for each in broken:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
        self.is_dark = self.loses_answers = False


def lone_node_behind_ways(c):
    """A node, its ways for HTTP and gRPC, and the `members` of a client that takes those. The Rust client dials what the map names."""
    node = c.node("west-1")
    http, grpc = Way(c.base + 190, node.http), Way(c.base + 191, node.grpc)
    node.flags = ["--member", f"{node.name},{node.region},{node.http},{grpc.address},{node.peer}", *node.listen()[2:]]
    need(node.start() and c.init(node).returncode == 0 and c.orders([node]), f"(setup) the node does not serve: {node.said()}")
    return node, [http, grpc], [{"name": node.name, "region": node.region, "http": http.address, "grpc": grpc.address}]
