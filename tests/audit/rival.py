"""Takes part of a core from whatever runs there. It needs the right to use a real-time priority, as root has.

Stopping a process by signals is not the same. Its threads queue anew after each SIGCONT, and if the first ones want all
of its time, the last may not run for many seconds.
"""

import multiprocessing
import os
import time


def take(core: int, seconds: float, share: float, period_s: float) -> None:
    def run() -> None:
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        end = time.monotonic() + seconds
        while (began := time.monotonic()) < end:
            while time.monotonic() < began + share * period_s:
                pass
            time.sleep((1 - share) * period_s)

    process = multiprocessing.get_context("fork").Process(target=run, daemon=True)
    process.start()
    process.join()
    if process.exitcode:
        raise PermissionError("starving a flooded node needs a real-time priority; run the audit as root, or raise `ulimit -r`")
