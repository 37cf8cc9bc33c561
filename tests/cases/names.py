"""What rig.py lacks: nodes that go by names, and that dial each other without its proxy."""
import os
import subprocess

from rig import Node, Rig

RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **) = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!name || !strstr(name, ".shop.test")) return real(name, port, hints, found);
    char path[600], address[64];
    int wait_ms = 0;
    snprintf(path, sizeof path, "%s/%s", getenv("NAMES"), name);
    FILE *record = fopen(path, "re");
    if (!record) return EAI_NONAME;
    int parts = fscanf(record, "%63s %d", address, &wait_ms);
    fclose(record), usleep(1000 * wait_ms);
    return parts == 2 ? real(address, port, hints, found) : EAI_AGAIN;
}
"""


def dial_directly(node: Node) -> None:
    def words() -> list[str]:
        given = Node.words(node)
        at = given.index("--peer-proxy")
        return given[:at] + given[at + 2:]
    node.words = words


class Names:
    """Stands in for the DNS under `shop.test`, in processes that have `env`. No query leaves them."""

    def __init__(self, c: Rig) -> None:
        os.mkdir(folder := f"{c.folder}/names")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{folder}/names.so", "-x", "c", "-", "-ldl"], input=RESOLVER.encode(), check=True)
        self.folder, self.env = folder, {"LD_PRELOAD": f"{folder}/names.so", "NAMES": folder}

    def point(self, node: Node, wait_ms: int = 0) -> None:
        with open(draft := f"{self.folder}/draft", "w") as record:
            record.write(f"127.0.0.1 {wait_ms}")
        os.rename(draft, f"{self.folder}/{node.name}.shop.test")

    def list_members(self, nodes: list[Node]) -> None:
        """As in deploy/trellis.toml: the members go by names, and each listens on an address."""
        def member(node: Node) -> str:
            ports = (address.rsplit(":", 1)[1] for address in (node.http, node.grpc, node.peer))
            return ",".join([node.name, node.region, *(f"{node.name}.shop.test:{port}" for port in ports)])
        for node in nodes:
            dial_directly(node)
            node.flags = [word for other in nodes for word in ("--member", member(other))] + node.listen()[2:]
            self.point(node)
