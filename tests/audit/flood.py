"""More requests than a node can take. Nobody reads their answers, and they edit no list of the record."""

import asyncio
import random
import struct

from pipeline import Pipeline, encode

CONNECTIONS, LISTS, BATCHES, BATCH = 40, 5000, 100, 100


class Unread(Pipeline):
    def deliver(self, body: bytearray) -> None:
        body.clear()


def batch() -> bytes:
    """Some of its reads are of the shoppers' lists, so that those are among the ones that a node sheds."""
    calls = [
        {"add": {"list": f"flood-{random.randrange(LISTS)}", "item": "x", "quantity": 1}}
        if tag % 10 == 0
        else {"read": {"list": f"shop-{random.randrange(60)}" if tag % 10 < 4 else f"flood-{random.randrange(LISTS)}"}}
        for tag in range(BATCH)
    ]
    data = encode("Requests", {"requests": calls})
    return struct.pack(">BI", 0, len(data)) + data


def run(addresses: list[str]) -> None:
    """Until its process is ended."""
    batches = [batch() for _ in range(BATCHES)]

    async def pour(address: str) -> None:
        while True:
            pipeline = Unread(address, None, None)
            while not pipeline.task.done():
                if not pipeline.unsent:
                    pipeline.unsent += b"".join(random.sample(batches, 5))
                pipeline.flush()
                await asyncio.sleep(0.1)

    async def main() -> None:
        await asyncio.gather(*map(pour, addresses * CONNECTIONS))

    asyncio.run(main())
