"""The way in: a cluster's addresses, and how to be let in there."""

import os
import ssl
from collections.abc import Sequence

from .clock import Clock
from .counters import Counter
from .lists import Session
from .node import Node
from .retry import Cluster


class Client:
    """Connections to a cluster. Make one for the process: threads may share it, and so may forked workers.

    `nodes` are HTTP addresses, nearest first, each a `host:port` or a URL. A call goes to the first that works.
    `credential` is sent as a bearer, and only over TLS. `ca_file` names the authority to trust. With either, `host:port` means TLS.
    `deadline` is how many seconds a call may take, retries included.
    """

    def __init__(
        self,
        nodes: str | Sequence[str],
        *,
        # `credential` and `ca_file` gain a secured cluster. TLS cost the nodes 0.5 to 10% more CPU
        # (docs/performance.md), and the client's cost was not measured. Off, since a node without [tls] speaks no
        # TLS; give them for any node that has it. See journal/security.md.
        credential: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        deadline: float = 15.0,
    ) -> None:
        addresses = [nodes] if isinstance(nodes, str) else nodes
        if not addresses:
            raise ValueError("name at least one node")
        tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
        credential = credential.strip() if credential else None
        clock = Clock()
        self._cluster = Cluster([Node(address, tls, credential, clock) for address in addresses], clock, deadline)

    def new_id(self) -> str:
        """A fresh id, by the nodes' time once any has answered.

        Store one before a call if you must be able to settle that call after a crash.
        """
        return self._cluster.clock.new_id()

    def session(self, list: str, *, token: str = "") -> Session:
        """A session on one list. With the `token` of an earlier one, it carries on from there."""
        return Session(self._cluster, "list", list, token)

    def counter(self, name: str, *, token: str = "") -> Counter:
        return Counter(self._cluster, "counter", name, token)

    def close(self) -> None:
        """Closes the idle connections."""
        for node in self._cluster.nodes:
            node.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
