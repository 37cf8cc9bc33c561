"""gRPC's pipelined stream, with just enough of HTTP/2 and protobuf. Answers are given the shape that they have over HTTP, so one set of rules judges both."""

import asyncio, itertools, os, re, struct

DATA, HEADERS, RESET, SETTINGS, PING, GO_AWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
WINDOW, BALLAST = 1 << 30, 1 << 40
NO_REPLICA = bytes.fromhex("a8f1585ae83107")  # That code in a header, as HPACK's Huffman table spells it.

with open(f"{os.path.dirname(os.path.abspath(__file__))}/../../crates/api/proto/trellis.proto") as file:
    PROTO = re.sub(r"//.*", "", file.read())
# {message: {field: (number, type, "repeated" or "optional" or "")}} and {enum: {name: number}}
MESSAGES = {
    name: {field: (int(number), kind, label) for label, kind, field, number in re.findall(r"(?:(repeated|optional) )?(\w+) (\w+) = (\d+);", body)}
    for name, body in re.findall(r"message (\w+) \{(.*?)\}\n(?!  )", PROTO, re.S)
}
MESSAGES["List"] = dict(sorted(MESSAGES["List"].items(), key=lambda pair: pair[0] in ("round", "position")))  # JSON has those last.
ENUMS = {
    name: {value.lower(): int(number) for value, number in re.findall(r"(?:SYNC|VERDICT|ERROR_CODE|OP)_(\w+) = (\d+);", body)}
    for name, body in re.findall(r"enum (\w+) \{(.*?)\}", PROTO, re.S)
}


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def encode(message, fields):
    out = b""
    for field, value in [(field, one) for field, value in fields.items() for one in (value if isinstance(value, list) else [value])]:
        number, kind, _ = MESSAGES[message][field]
        if kind == "string" or kind in MESSAGES:
            value = value.encode() if kind == "string" else encode(kind, value)
            out += varint(number << 3 | 2) + varint(len(value)) + value
        else:
            value = ENUMS[kind][value] if kind in ENUMS else bool(value) if kind == "bool" else value << 1 ^ value >> 63 if kind == "sint64" else value
            out += varint(number << 3) + varint(value % 2**64)
    return out


def raw_fields(data):
    at = 0

    def number():
        nonlocal at
        value = 0
        for shift in itertools.count(0, 7):
            value, at = value | (data[at] & 127) << shift, at + 1
            if data[at - 1] < 128:
                return value

    while at < len(data):
        key, value = number(), number()
        if key & 7 == 2:
            value, at = data[at : at + value], at + value
        yield key >> 3, value


def decode_value(kind, value):
    if kind in MESSAGES:
        return decode(kind, value)
    if kind in ENUMS:
        return next(name for name, number in ENUMS[kind].items() if number == value)
    if kind == "string":
        return (value or b"").decode()
    return bool(value) if kind == "bool" else value >> 1 ^ -(value & 1) if kind == "sint64" else value


def decode(message, data):
    found, fields = {}, {}
    for number, value in raw_fields(data):
        found.setdefault(number, []).append(value)
    for field, (number, kind, label) in MESSAGES[message].items():
        if label == "repeated":
            values = [decode_value(kind, value) for value in found.get(number, [])]
            if kind == "ItemField":
                for value in values:
                    fields.setdefault(field, {}).setdefault(value["item"], {})[value["name"]] = value["text"]
            elif values or field not in ("fields", "quantities", "claim_ends"):
                fields[field] = dict(value.values() for value in values) if kind in ("Item", "Claim", "ClaimEnd", "Field") else values
        elif number in found or not (label or kind in MESSAGES):
            fields[field] = decode_value(kind, found.get(number, [0])[-1])
    return fields


class Pipeline:
    """One stream to one node, which all sessions of a process share."""

    def __init__(self, address, tls, credential):
        self.waiting, self.tags, self.unsent, self.room = {}, itertools.count(1), bytearray(), [65535, 65535]
        self.writer, self.task = None, asyncio.create_task(self.run(address, tls, credential))

    async def ask(self, call, fields):
        tag = next(self.tags)
        data, self.waiting[tag] = encode("Requests", {"requests": {"tag": tag, call: fields}}), asyncio.get_running_loop().create_future()
        self.unsent += struct.pack(">BI", 0, len(data)) + data
        self.flush()
        return await self.waiting[tag]

    def pour(self, call, fields):
        """Sends a request whose answer nobody waits for."""
        data = encode("Requests", {"requests": {"tag": BALLAST, call: fields}})
        self.unsent += struct.pack(">BI", 0, len(data)) + data

    def frame(self, kind, flags, stream, payload):
        self.writer.write(len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload)

    def flush(self):
        while self.writer and not self.writer.is_closing() and (size := min(len(self.unsent), 16384, *self.room)) > 0:
            self.frame(DATA, 0, 1, bytes(self.unsent[:size]))
            del self.unsent[:size]
            self.room = [room - size for room in self.room]

    def greet(self, host, credential):
        headers = {":method": "POST", ":scheme": "https" if credential else "http", ":path": "/trellis.v1.Lists/Pipeline", ":authority": host}
        headers |= {"content-type": "application/grpc"} | ({"authorization": f"Bearer {credential}"} if credential else {})

        def text(word):
            return (bytes([len(word)]) if len(word) < 127 else b"\x7f" + varint(len(word) - 127)) + word.encode()

        self.writer.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.frame(SETTINGS, 0, 0, struct.pack(">HI", 4, WINDOW))
        self.frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", WINDOW))
        self.frame(HEADERS, 4, 1, b"".join(b"\0" + text(name) + text(value) for name, value in headers.items()))

    def deliver(self, body):
        while len(body) >= (end := 5 + int.from_bytes(body[1:5], "big")):
            for _, data in raw_fields(bytes(body[5:end])):
                if next(raw_fields(data)) == (1, BALLAST):
                    continue
                response = decode("Response", data)
                if not (waiter := self.waiting.pop(response["tag"])).done():
                    waiter.set_result(next({key: value} if key == "error" else value for key, value in response.items() if isinstance(value, dict)))
            del body[:end]

    async def run(self, address, tls, credential):
        (host, port), body, failure, has_begun = address.split(":"), bytearray(), EOFError, False
        try:
            reader, self.writer = await asyncio.open_connection(host, port, ssl=tls)
            self.greet(host, credential)
            while True:
                self.flush()
                head = await reader.readexactly(9)
                (kind, flags, stream), payload = struct.unpack(">BBI", head[3:]), await reader.readexactly(int.from_bytes(head[:3], "big"))
                if kind == DATA:
                    body += payload
                    self.deliver(body)
                elif kind in (SETTINGS, PING) and not flags:
                    self.frame(kind, 1, 0, payload if kind == PING else b"")
                    self.room[1] += dict(struct.iter_unpack(">HI", payload)).get(4, 65535) - 65535 if kind == SETTINGS else 0
                elif kind == WINDOW_UPDATE:
                    self.room[stream] += int.from_bytes(payload, "big")
                elif kind == HEADERS and flags & 1 and not has_begun and NO_REPLICA in payload:
                    for waiter in [waiter for waiter in self.waiting.values() if not waiter.done()]:
                        waiter.set_result({"error": {"code": "no_replica"}})  # The whole stream was refused.
                    return
                elif kind == RESET or kind == HEADERS and flags & 1:
                    return
                has_begun |= kind == HEADERS
        except ConnectionRefusedError:
            failure = ConnectionRefusedError
        except (OSError, EOFError):
            pass
        finally:
            if self.writer:
                self.writer.close()
            for waiter in self.waiting.values():
                if not waiter.done():
                    waiter.set_exception(failure())
