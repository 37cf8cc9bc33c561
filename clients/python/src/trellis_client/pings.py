"""Telling a silent node from a slow answer.

A claim may rightly take seconds, so the age of a request says nothing about its node. Pings do: a node answers them at
once. Time is counted in ticks, so a client that was itself held up blames nobody.
"""

import asyncio
import time

from .connection import BROKEN, Pool
from .errors import Failed
from .tasks import spawn
from .wire import Endpoint, Identity

TICK_SECONDS = 0.025
PING_AFTER_SECONDS = 0.05
PING_TIMEOUT_SECONDS = 3.0
PROBE_EVERY_SECONDS = 1.0
# A ping may need a new connection, and so the handshakes of TCP and TLS.
ROUND_TRIPS_OF_A_PING = 3
# Of a node that has never answered.
ASSUMED_ROUND_TRIP_SECONDS = 0.15


class Pings:
    def __init__(self, endpoint: Endpoint, pool: Pool, patience: float) -> None:
        self._endpoint, self._pool, self._patience = endpoint, pool, patience
        self._quiet = self._probe_at = 0.0
        self._ping: asyncio.Task[None] | None = None

    def restart(self) -> None:
        """Something has come, or a wait has only just begun."""
        self._quiet = 0.0

    def tick(self) -> None:
        """For as long as calls wait at the node."""
        health = self._endpoint.health
        self._quiet += TICK_SECONDS
        if self._quiet >= PING_AFTER_SECONDS:
            self._send()
        on_the_way = ROUND_TRIPS_OF_A_PING * (health.round_trip or ASSUMED_ROUND_TRIP_SECONDS)
        health.is_silent |= self._quiet > PING_AFTER_SECONDS + on_the_way + self._patience

    def probe(self) -> None:
        """Asks whether a silent node is back, so that no call has to."""
        if time.monotonic() >= self._probe_at:
            self._send()

    def close(self) -> None:
        if self._ping:
            self._ping.cancel()

    def _send(self) -> None:
        if self._ping is None or self._ping.done():
            self._ping, self._probe_at = spawn(self._ping_once()), time.monotonic() + PROBE_EVERY_SECONDS

    async def _ping_once(self) -> None:
        try:
            await asyncio.wait_for(self.exchange(), max(PING_TIMEOUT_SECONDS, self._patience))
        except asyncio.TimeoutError:
            self._pool.close_idle()
            if self._endpoint.health.is_silent:
                self._endpoint.shun()
            return
        except (Failed, *BROKEN):
            # A node that is stopping takes no new connection, but still answers the calls that it has.
            pass
        self.restart()

    async def exchange(self) -> None:
        connection = await self._pool.take()
        try:
            await self._endpoint.send(connection, "/livez", "", Identity())
            await connection.body()
        except BaseException:
            connection.close()
            raise
        self._pool.give_back(connection)
