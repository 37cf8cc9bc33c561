"""Adds a second from one Python process with many callers. Every caller has its own list, whose sum is checked.

    PYTHONPATH=clients/python/src python3 clients/throughput/adds.py HOST:PORT [--threads] [--callers N] [--seconds S]
"""

import argparse
import asyncio
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import trellis_client

ITEMS = [f"item number {number}" for number in range(12)]


async def on_asyncio(address: str, callers: int, until: float) -> int:
    async def shop(session: "trellis_client.AsyncSession") -> int:
        count = 0
        while time.monotonic() < until:
            await session.add(ITEMS[count % len(ITEMS)])
            count += 1
        assert sum((await session.read()).list.items.values()) == count
        return count

    async with trellis_client.AsyncClient(address) as client:
        return sum(await asyncio.gather(*(shop(client.session(str(uuid.uuid4()))) for _ in range(callers))))


def on_threads(address: str, callers: int, until: float) -> int:
    def shop(session: trellis_client.Session) -> int:
        count = 0
        while time.monotonic() < until:
            session.add(ITEMS[count % len(ITEMS)])
            count += 1
        assert sum(session.read().list.items.values()) == count
        return count

    with trellis_client.Client(address) as client, ThreadPoolExecutor(callers) as threads:
        return sum(threads.map(shop, [client.session(str(uuid.uuid4())) for _ in range(callers)]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("address")
    parser.add_argument("--threads", action="store_true", help="use the blocking client, with a thread for each caller")
    parser.add_argument("--callers", type=int, default=500)
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    began, cpu = time.monotonic(), time.process_time()
    load = options.address, options.callers, began + options.seconds
    adds = on_threads(*load) if options.threads else asyncio.run(on_asyncio(*load))
    print(f"{adds / (time.monotonic() - began):.0f} adds/s, {(time.process_time() - cpu) / adds * 1e6:.0f} µs of CPU each")


if __name__ == "__main__":
    main()
