"""Disks that can lose power or fail a sync, and disks that can fill up."""

import contextlib, ctypes, os, subprocess, sys, types

CLONE_NEWNS, CLONE_NEWUSER = 0x20000, 0x10000000


def on_mains(node):
    """A disk of `../cases/power.py`, which notes every write that no sync has covered, and can undo it by sectors."""
    os.environ["TRELLIS"] = node.cluster.trellis
    sys.path.append(f"{os.path.dirname(os.path.abspath(__file__))}/../cases")
    import power

    return power.Disk(types.SimpleNamespace(data=node.data, rig=types.SimpleNamespace(folder=f"{node.cluster.folder}/disks"), kill=lambda: None))


def take_own_mounts():
    """Hides this process's mounts from all but its children. They end with the last of those."""
    user, group, libc = os.getuid(), os.getgid(), ctypes.CDLL(None, use_errno=True)
    if libc.unshare(CLONE_NEWNS | (CLONE_NEWUSER if user else 0)):
        raise OSError(ctypes.get_errno(), "this profile needs the right to mount a tmpfs under `unshare -m`")
    for name, text in {"setgroups": "deny", "uid_map": f"0 {user} 1", "gid_map": f"0 {group} 1"}.items() if user else []:
        with open(f"/proc/self/{name}", "w") as file:
            file.write(text)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


class Volume:
    """A small file system for one node, which a stranger's file can fill."""

    def __init__(self, path):
        self.path, self.ballast = path, f"{path}/ballast"
        os.mkdir(path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "none", path], check=True)

    def fill(self, but_bytes):
        with open(self.ballast, "ab", buffering=0) as file:
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(1 << 20))
            file.truncate(max(0, os.path.getsize(self.ballast) - but_bytes))

    def clear(self):
        os.remove(self.ballast)

    def unmount(self):
        subprocess.run(["umount", "--lazy", self.path])
