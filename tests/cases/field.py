"""What rig.py lacks: a lone node, a node under a wrapper, and certificates from an authority that is not Trellis's own."""
import os
import subprocess
from pathlib import Path

from names import dial_directly
from rig import TRELLIS, Node, Rig

AUTHORITY = "basicConstraints=critical,CA:TRUE\nkeyUsage=critical,keyCertSign,cRLSign"


def alone(c: Rig, *flags: str) -> Node:
    """It has yet to be started."""
    node = c.node("local-1")
    dial_directly(node)
    node.flags = [*node.listen()[2:], *flags]
    return node


def start_under(node: Node, *wrapper: str, **variables: str) -> None:
    with open(node.log, "a") as log:
        node.process = subprocess.Popen([*wrapper, TRELLIS, "serve", *node.words()],
                                        stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | variables)


def metric(node: Node, name: str) -> float | None:
    lines = node.raw("GET", "/metrics")[1].decode().splitlines()
    return next((float(line.split()[-1]) for line in lines if line.startswith(name)), None)


class Issuer:
    """Makes NAME.crt and NAME.key in its folder, beginning with `root`."""

    def __init__(self, c: Rig) -> None:
        self.folder = Path(c.folder, "issuer")
        self.folder.mkdir()
        self.sign("root", None, 3650, AUTHORITY)

    def sign(self, name: str, by: str | None, days: int, extensions: str) -> None:
        (self.folder / "extensions").write_text(extensions)
        signer = f"-CA {by}.crt -CAkey {by}.key -CAcreateserial" if by else f"-signkey {name}.key"
        for words in (f"req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key -subj /CN={name} -out request",
                      f"x509 -req -in request {signer} -days {days} -extfile extensions -out {name}.crt"):
            subprocess.run(["openssl", *words.split()], cwd=self.folder, check=True, capture_output=True)

    def node(self, name: str, by: str = "root", uses: str = "serverAuth,clientAuth", host: str = "127.0.0.1", days: int = 365) -> None:
        self.sign(name, by, days, f"subjectAltName=IP:{host}\nextendedKeyUsage={uses}")

    def text(self, *files: str) -> str:
        return "".join((self.folder / file).read_text() for file in files)
