"""Lists that are erased again and again while several sessions edit, read and claim. Each edit has a text of its own, and nothing else removes any."""

import asyncio
from collections.abc import Callable
from typing import Any

from client import Client, code_of

Json = dict[str, Any]
PREFIX, SESSIONS, STEPS, TRIES = "erased-", 4, 40, 20


class Household:
    def __init__(self, client: Client, is_closed: Callable[[], bool]) -> None:
        self.client, self.random, self.is_closed, self.name = client, client.random, is_closed, PREFIX + client.unique()
        self.sent: list[tuple[str, Json, list[Json]]] = []

    async def live(self) -> None:
        await asyncio.gather(*(self.session() for _ in range(SESSIONS)))

    def draw(self) -> tuple[str, Json]:
        text, named = self.client.unique(), {"id": self.client.new_id()}
        item = self.random.choice([body["item"] for verb, body, _ in self.sent[-9:] if verb == "add"] or ["none"])
        calls = [
            (35, "add", named | {"item": text}),
            (15, "put", named | {"field": text, "text": text} | self.random.choice([{}, {"item": item}])),
            (35, "read", {}),
            (10, "claim", named | {"item": item, "shopper": text}),
            (5, "erase", named | {"sync": self.random.choice(["reachable", "reachable", "all", "session"])}),
        ]
        return self.random.choices([call[1:] for call in calls], [call[0] for call in calls])[0]

    async def session(self) -> None:
        """It keeps to its node when an ordered operation is refused, so that it goes on editing behind a cut."""
        client, node, tokens = self.client, self.client.any_node(), []
        for _ in range(STEPS):
            if self.is_closed():
                return
            verb, body = self.draw()
            if body:
                self.sent.append((verb, body, tokens))
            if not (code := code_of(attempt := await client.send(node, self.name, verb, body, tokens))):
                tokens = [attempt]
            elif code != "no_majority":
                node = client.any_node(but=node)
            if self.sent and self.random.random() < 0.3:
                await self.repeat(self.random.choice([node, client.any_node()]))
            await asyncio.sleep(0.3 * self.random.random())

    async def repeat(self, node: str) -> None:
        verb, body, tokens = self.random.choice(self.sent)
        if verb in ("claim", "erase") and self.random.random() < 0.5:
            verb, body = "lookup", {"id": body["id"]}
        await self.client.send(node, self.name, verb, body, tokens)

    async def read_at_rest(self) -> None:
        ordered = await self.insist(self.client.any_node(), {"ordered": "true"}, [])
        for node in self.client.nodes:
            await self.insist(node, {}, [] if code_of(ordered) else [ordered])

    async def insist(self, node: str, body: Json, tokens: list[Json]) -> Json:
        for left in reversed(range(TRIES)):
            if not code_of(attempt := await self.client.send(node, self.name, "read", body, tokens, final=True, last_try=not left)):
                break
            await asyncio.sleep(0.3)
        return attempt


async def run(client: Client, is_closed: Callable[[], bool], at_once: int = 5) -> None:
    households: list[Household] = []

    async def one_after_another() -> None:
        while not is_closed():
            households.append(Household(client, is_closed))
            await households[-1].live()

    keeping_time = asyncio.create_task(client.keep_time())
    await asyncio.gather(*(one_after_another() for _ in range(at_once)))
    await asyncio.sleep(3)  # An ordered read may leave a region unheard, so the last edits get time to spread.
    await asyncio.gather(*(household.read_at_rest() for household in households))
    keeping_time.cancel()
    client.record.close()
