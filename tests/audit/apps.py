"""An app's back end at work: lists that are bought, erased and filled again, beside readers of the feed and the listing.

It has a record of its own, since an erase changes outcomes, which the other rules forbid.
"""

import asyncio
import json
from collections.abc import Callable
from typing import Any

from client import BROKEN, Client, code_of, error

Json = dict[str, Any]
SESSIONS, PARTS, LAST_READS_S = 4, 2, 45
FINAL = {"session_lost", "id_expired", "outcome_erased", "invalid", "id_reused"}


class Abandoned(Exception):
    pass


class BackEnd:
    def __init__(self, client: Client, is_closed: Callable[[], bool]) -> None:
        self.client, self.is_closed, self.prefix = client, is_closed, f"app-{client.name}-"
        client.grpc_share = 0
        self.cursors = {f"{part + 1}/{PARTS}": "" for part in range(PARTS)}

    async def run(self) -> None:
        async def repeat(work: Callable[[], Any]) -> None:
            while not self.is_closed():
                try:
                    await work()
                except Abandoned:
                    pass
                await asyncio.sleep(0.2)

        keeping_time = asyncio.create_task(self.client.keep_time())
        await asyncio.gather(*map(repeat, [self.live_one_life] * SESSIONS + [self.read_feed, self.read_listing]))
        # Reads without a token may lag, so the last ones wait until the last writes have spread.
        await asyncio.sleep(3)
        end = self.client.now() + LAST_READS_S
        for read in self.read_feed, self.read_listing:
            while not await read(final=True) and self.client.now() < end:
                await asyncio.sleep(0.2)
        keeping_time.cancel()
        self.client.record.close()

    async def live_one_life(self) -> None:
        """Every text that is written before the erase begins with `secret`."""
        client, name, tokens = self.client, f"app-{self.client.unique()}", []

        async def call(verb: str, body: Json, must_succeed: bool = True) -> None:
            while not self.is_closed():
                code = code_of(attempt := await client.send(client.any_node(), name, verb, body, tokens))
                if not code:
                    tokens[:] = [attempt]
                    return
                if code in FINAL and not must_succeed:
                    return
                if code in FINAL:
                    break
                await asyncio.sleep(0.1)
            raise Abandoned

        earlier = [("add", {"item": "secret-0"}), ("checkout", {"shopper": "secret", "round": 0}), ("add", {"item": "secret-1"})]
        earlier += [("checkout", {"shopper": "secret", "round": 1}), ("add", {"item": "secret-2"}), ("claim", {"item": "secret-2", "shopper": "secret"})]
        for verb, body in earlier:
            body["id"] = client.new_id()
            await call(verb, body)
        await call("erase", {"id": client.new_id()})
        for verb, body in client.random.sample(earlier, 3):
            # As a late copy would come, which knows nothing of the erase.
            await (client.send(client.any_node(), name, verb, body) if verb == "add" else call(verb, body, must_succeed=False))
            await call("read", {})
        await call("read", {"ordered": "true"})
        if client.random.random() < 0.5:
            await call("add", {"item": "fresh", "id": client.new_id()})
            await call("claim", {"item": "fresh", "shopper": "ann", "id": client.new_id()})

    async def read_feed(self, final: bool = False) -> bool:
        """Says whether every part has come to its end."""
        has_ended = True
        for part, cursor in self.cursors.items():
            page = await self.ask("POST", "/v1/receipts", json.dumps({"cursor": cursor, "part": part}))
            own = [receipt for receipt in page.get("receipts", []) if receipt["list"].startswith(self.prefix)]
            self.cursors[part], has_ended = page.get("cursor", cursor), has_ended and page.get("receipts") == [] and not page["more"]
            self.note("feed", {"receipts": own, "error": page.get("error")})
        self.note("feed", {"receipts": [], "final": final and has_ended})
        return has_ended

    async def read_listing(self, final: bool = False) -> bool:
        names, page = [], {"next": ""}
        while "next" in page:
            page = await self.ask("GET", f"/v1/lists?prefix={self.prefix}&after={page['next']}", "")
            names += page.get("names", [])
        self.note("listing", {"names": names, "final": final and "error" not in page, "error": page.get("error")})
        return "error" not in page

    def note(self, verb: str, answer: Json) -> None:
        print(json.dumps({"verb": verb, "list": self.prefix, "ended": self.client.now(), "answer": answer}), file=self.client.record)

    async def ask(self, method: str, path: str, body: str) -> Json:
        client, writer = self.client, None
        try:
            async with asyncio.timeout(client.timeout_s):
                reader, writer = await asyncio.open_connection(*client.addresses[client.any_node()].split(":"), limit=1 << 24)
                writer.write(f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
                return await client.body_of(reader, (await reader.readuntil(b"\r\n\r\n")).lower())
        except BROKEN:
            return error("broken")
        finally:
            if writer:
                writer.close()
