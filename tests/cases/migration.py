"""Adds to a rig: nodes of the last build of format 3, and `trellis-migrate`."""
import hashlib
from pathlib import Path

from rig import *

OLD_TRELLIS, MIGRATE = builds.format_3(), builds.migrate()


def old(*words): return subprocess.run([OLD_TRELLIS, *words], capture_output=True, text=True, timeout=200)


def start_old(c, nodes):
    """They dial each other directly, since the rig's network is for today's build."""
    for node in nodes:
        shared = ["--cluster", c.cluster, "--secret-file", f"{c.folder}/secret", "--threads", "1", "--shards", str(c.settings["shards"])]
        with open(node.log, "a") as log:
            node.process = subprocess.Popen([OLD_TRELLIS, "serve", *shared, "--name", node.name, "--data", node.data, *node.flags], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    for node in nodes: need(node.serves(), f"(setup) the old build does not start: {node.said()}")


def found_old(c, *names):
    start_old(c, nodes := c.founders(*names))
    old("init", "--nodes", nodes[0].grpc)
    need(c.orders(nodes, 60), f"(setup) the old cluster does not form: {nodes[0].said()}")
    return nodes


def migration(to, *words): return [MIGRATE, "--old-build", OLD_TRELLIS, "--to", to, *words]


def migrate(to, *words, exits=0, says="", env=None):
    ended = subprocess.run(migration(to, *words), capture_output=True, text=True, timeout=400, env=env)
    said = ended.stdout + ended.stderr
    need(ended.returncode == exits and says in said, f"migrating {words} should exit with {exits} and say {says!r}, but exits with {ended.returncode}: {said}")
    need(not os.path.exists(f"{to}.migrating"), f"migrating {words} leaves its work folder")


def contents(*folders):
    """Of every file and folder in them, with the time of its last change."""
    def describe(path): return path.stat().st_ctime_ns, path.is_file() and hashlib.sha1(path.read_bytes()).digest()
    return {path: describe(path) for folder in folders for path in Path(folder).rglob("*")}
