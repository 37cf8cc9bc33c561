"""What the cases on a node's guards share. Standard library only."""
import select
import socket
import struct

from secured import decode, varint


def field(number, data): return varint(number << 3 | 2) + varint(len(data)) + data
def grpc_message(data): return struct.pack(">BI", 0, len(data)) + data
def frame(kind, flags, stream, payload): return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def metrics(node, *names):
    text = node.raw("GET", "/metrics")[1].decode()
    return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in text.splitlines() if line.startswith(names) and float(line.rsplit(" ", 1)[1])}


class Link:
    """One HTTP/2 connection that keeps to flow control. `window` is how much of each answer it takes."""
    def __init__(self, node, address, window=1 << 30):
        self.host, port = address.split(":")
        self.socket = socket.create_connection((self.host, port), 20)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if hasattr(node.rig, "tls_h2"): self.socket = node.rig.tls_h2.wrap_socket(self.socket, server_hostname=self.host)
        self.next, self.first_room, self.room, self.unparsed, self.ended, self.bodies, self.keeps = 1, 65535, {0: 65535}, bytearray(), set(), {}, True
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, window)) + frame(8, 0, 0, struct.pack(">I", 1 << 30)))
        while self.first_room == 65535: self.receive()

    def open(self, path, credential, method="POST"):
        def text(it): return (bytes([len(it)]) if len(it) < 127 else b"\x7f" + varint(len(it) - 127)) + it.encode()
        stream, self.next = self.next, self.next + 2
        headers = {":method": method, ":scheme": "https", ":path": path, ":authority": self.host, "content-type": "application/grpc", "authorization": f"Bearer {credential}"}
        self.room[stream], self.bodies[stream] = self.first_room, bytearray()
        self.socket.sendall(frame(1, 4 | (method == "GET"), stream, b"".join(b"\0" + text(name) + text(value) for name, value in headers.items())))
        return stream

    def send(self, stream, data, size=16384, end=False):
        for at in range(0, len(data), 1 << 16):
            part = data[at:at + (1 << 16)]
            while min(self.room[0], self.room[stream]) < len(part) and stream not in self.ended: self.receive()
            if stream in self.ended: return
            self.room[0], self.room[stream] = self.room[0] - len(part), self.room[stream] - len(part)
            self.socket.sendall(b"".join(frame(0, 0, stream, part[n:n + size]) for n in range(0, len(part), size)))
        if end: self.socket.sendall(frame(0, 1, stream, b""))

    def poll(self):
        while self.socket.pending() if hasattr(self.socket, "pending") and self.socket.pending() else select.select([self.socket], [], [], 0)[0]: self.receive()

    def receive(self):
        if not (chunk := self.socket.recv(1 << 20)): raise ConnectionError("closed")
        self.unparsed += chunk
        while len(self.unparsed) >= (end := 9 + int.from_bytes(self.unparsed[:3], "big")):
            (kind, flags, stream), payload = struct.unpack_from(">BBI", self.unparsed, 3), bytes(self.unparsed[9:end])
            del self.unparsed[:end]
            if kind == 0 and self.keeps: self.bodies[stream] += payload
            if kind in (0, 1) and flags & 1 or kind == 3: self.ended.add(stream)
            if kind in (4, 6) and not flags: self.socket.sendall(frame(kind, 1, 0, payload if kind == 6 else b""))
            if kind == 4 and not flags: self.first_room = dict(struct.iter_unpack(">HI", payload)).get(4, self.first_room)
            if kind == 8: self.room[stream] += int.from_bytes(payload, "big")
            if kind == 7: raise ConnectionError(f"goaway {payload[4:]}")

    def answers(self, stream):
        """Takes the (field, message) of each of a pipeline's answers that have come."""
        body, found = self.bodies[stream], []
        while len(body) >= (end := 5 + int.from_bytes(body[1:5], "big")):
            found += [list(decode(response))[-1] for _, response in decode(bytes(body[5:end]))]
            del body[:end]
        return found


def words(answer): return dict(decode(answer[1])).get(2, b"").decode()[:70] if answer[0] == 2 else "ok"
