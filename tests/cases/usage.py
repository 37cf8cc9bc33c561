"""What a running case uses. Its processes are known by their temporary folder, which even those that leave its group inherit."""
import collections
import os
import time
from pathlib import Path

TICKS_PER_S, PAGE_BYTES = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE")
BURST_S = 5  # The span over which the peak of a case's CPU is taken.


def processes_by_folder():
    found = collections.defaultdict(list)
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try: variables = b"\0" + Path("/proc", pid, "environ").read_bytes()
        except OSError: continue
        if folder := variables.partition(b"\0TMPDIR=")[2].partition(b"\0")[0]: found[os.fsdecode(folder)].append(int(pid))
    return found


class Meter:
    """Sampled, since the kernel tells a parent only of the descendants that were waited for, and nothing of bursts."""

    def __init__(self):
        self.cpu_s = self.peak_cores = self.peak_mib = 0
        self.recent = collections.deque([(time.monotonic(), 0)])

    def sample(self, pids, reaped_cpu_s=0):
        ticks = pages = 0
        for pid in pids:
            try: fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            except OSError: continue
            ticks += sum(map(int, fields[11:15]))  # Its own user and system time, and its dead children's.
            pages += int(fields[21])
        now = time.monotonic()
        self.cpu_s = max(self.cpu_s, ticks / TICKS_PER_S + reaped_cpu_s)
        self.peak_mib = max(self.peak_mib, pages * PAGE_BYTES >> 20)
        self.recent.append((now, self.cpu_s))
        while now - self.recent[1][0] >= BURST_S: self.recent.popleft()
        then, cpu_s_then = self.recent[0]
        self.peak_cores = max(self.peak_cores, (self.cpu_s - cpu_s_then) / max(now - then, BURST_S))
