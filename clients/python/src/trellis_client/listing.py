"""The names of a cluster's lists."""

from collections.abc import AsyncGenerator
from urllib.parse import urlencode

from .errors import Failed
from .retry import Cluster


async def pages(cluster: Cluster, prefix: str) -> AsyncGenerator[list[str], None]:
    query = {"prefix": prefix}
    while True:
        call = cluster.begin(prefix, "read")
        try:
            page = await cluster.send(call, f"/v1/lists?{urlencode(query)}", None, "names")
        except Failed as failure:
            raise call.error(failure) from None
        yield page["names"]
        if "next" not in page:
            return
        query["after"] = page["next"]
