"""The way in: a cluster's addresses, and how to be let in there."""

import os
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Generator, Iterable, Iterator, Sequence

from .background import run
from .blocking import Counter, Session, each
from .clock import Clock
from .counters import AsyncCounter
from .credentials import Credential, Credentials
from .feed import Feed, feed_page
from .lists import AsyncSession
from .listing import pages
from .node import Node
from .retry import Cluster
from .watches import News, follow_all


class _Client:
    def __init__(
        self,
        nodes: str | Sequence[str],
        *,
        # `credential` and `ca_file` gain a secured cluster. TLS cost the nodes 0.5 to 10% more CPU,
        # and the client's cost was not measured. Off, since a node without [tls] speaks no
        # TLS; give them for any node that has it. See journal/security.md.
        credential: Credential | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        deadline: float = 15.0,
        patience: float = 0.1,
    ) -> None:
        """`nodes` are HTTP addresses, nearest first, each a `host:port` or a URL. A call goes to the first that works.

        `credential` is sent as a bearer, and only over TLS. If it is a function, that is called before the first request,
        and whenever a node says `unauthenticated`. `ca_file` names the authority to trust. With either, `host:port` means TLS.
        `deadline` is how many seconds a call may take, retries included.
        `patience` is how many seconds a node may leave a ping unanswered, beyond its round trip, before calls go elsewhere.
        """
        addresses = [nodes] if isinstance(nodes, str) else nodes
        if not addresses:
            raise ValueError("name at least one node")
        tls, clock = ssl.create_default_context(cafile=ca_file) if ca_file else None, Clock()
        members = [Node(address, tls, bool(credential), clock, patience) for address in addresses]
        self._cluster = Cluster(members, clock, Credentials(credential, deadline), deadline)

    def new_id(self) -> str:
        """A fresh id, by the nodes' time once any has answered.

        Store one before a call if you must be able to settle that call after a crash.
        """
        return self._cluster.clock.new_id()


class AsyncClient(_Client):
    """Connections to a cluster, for asyncio. Make one for the process, and use it on one event loop at a time."""

    # Two copies let an edit outlive its region's disk. Off, since each edit then waits a round trip to the nearest
    # region; use it where losing an edit matters more than that wait. See journal/two-copies.md.
    def session(self, list: str, *, token: str = "", copies: int = 1) -> AsyncSession:
        """A session on one list. With the `token` of an earlier one, it carries on from there.

        With `copies=2`, its edits are answered once a second region has them on disk, or else after at most a second.
        Each answer's `copies` says which.
        """
        return AsyncSession(self._cluster, "list", list, token, copies)

    def counter(self, name: str, *, token: str = "", copies: int = 1) -> AsyncCounter:
        return AsyncCounter(self._cluster, "counter", name, token, copies)

    async def names(self, prefix: str = "") -> AsyncIterator[str]:
        """Every list that is not empty, once, in any order. It asks every shard, so it is for tools."""
        async for page in pages(self._cluster, prefix):
            for name in page:
                yield name

    async def receipts(self, cursor: str = "", *, part: str = "", wait_s: int = 0) -> Feed:
        """The next receipts of all lists: each at least once, and in order for each list. Without a cursor, the oldest kept.

        `part`, such as "2/8", shares the lists out among several readers. It waits up to `wait_s`, at most 50, for a receipt.
        """
        return await feed_page(self._cluster, cursor, part, wait_s)

    def watch(self, sessions: Iterable[AsyncSession]) -> AsyncGenerator[News, None]:
        """Follows up to 1,000 lists on one connection, each as its session's `watch` does, and outlasts any outage.

        It gives a list's name with its next state, or with the final refusal that has ended that list's watch.
        """
        return follow_all(self._cluster, list(sessions))

    async def close(self) -> None:
        """Closes the idle connections."""
        await self._cluster.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()


class Client(_Client):
    """The same with calls that block. Threads may share it, and so may forked workers."""

    def session(self, list: str, *, token: str = "", copies: int = 1) -> Session:
        """A session on one list. With the `token` of an earlier one, it carries on from there."""
        return Session(AsyncSession(self._cluster, "list", list, token, copies))

    def counter(self, name: str, *, token: str = "", copies: int = 1) -> Counter:
        return Counter(AsyncCounter(self._cluster, "counter", name, token, copies))

    def names(self, prefix: str = "") -> Iterator[str]:
        """As `AsyncClient.names`."""
        for page in each(lambda: pages(self._cluster, prefix)):
            yield from page

    def receipts(self, cursor: str = "", *, part: str = "", wait_s: int = 0) -> Feed:
        """As `AsyncClient.receipts`."""
        return run(feed_page(self._cluster, cursor, part, wait_s))

    def watch(self, sessions: Iterable[Session]) -> Generator[News, None, None]:
        """As `AsyncClient.watch`."""
        twins = [session._twin for session in sessions]
        return each(lambda: follow_all(self._cluster, twins))

    def close(self) -> None:
        """Closes the idle connections."""
        run(self._cluster.close())

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
