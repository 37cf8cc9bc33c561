"""Measures how well the machine serves the nodes, so that a late answer can be traced. It excuses nothing."""

import contextlib, glob, json, multiprocessing, os, re, time

TIMED_RULES = {"majority_orders", "minority_refuses", "edits_accepted", "errors_justified", "answers_in_time", "stranded_moves_on"}


def thread_times(parent):
    """For each thread of the parent's nodes, the seconds that it has run and that it has waited for a core."""
    times = {}
    with open(f"/proc/{parent}/task/{parent}/children") as file:
        children = file.read().split()
    for child in children:
        with contextlib.suppress(OSError, ValueError), open(f"/proc/{child}/cmdline") as command:
            for path in glob.glob(f"/proc/{child}/task/*/schedstat") if "\0serve\0" in command.read() else []:
                with open(path) as file:
                    times[path] = [int(nanoseconds) / 1e9 for nanoseconds in file.read().split()[:2]]
    return times


def measure(cluster, parent):
    probe, before, began = os.open(f"{cluster.folder}/disks/probe", os.O_CREAT | os.O_WRONLY), {}, cluster.now()
    with contextlib.suppress(OSError), open(f"{cluster.folder}/machine.jsonl", "w", buffering=1) as record:  # Not every kernel keeps these figures.
        while os.getppid() == parent:
            time.sleep(1)
            syncing = cluster.now()
            os.pwrite(probe, bytes(4096), 0)
            os.fdatasync(probe)
            now, times = cluster.now(), thread_times(parent)
            ran, waited = (max((times[path][n] - before[path][n] for path in times if path in before), default=0) / (now - began) for n in (0, 1))
            print(json.dumps({"at": began, "done": now, "ran": ran, "waited": waited, "sync_s": now - syncing}), file=record)
            before, began = times, now


@contextlib.contextmanager
def measured(cluster):
    process = multiprocessing.get_context("fork").Process(target=measure, args=(cluster, os.getpid()), daemon=True)
    process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()


def annotate(result, folder):
    """Adds to each violation of a rule about time what the machine did during its request."""
    if not os.path.exists(path := f"{folder}/machine.jsonl"):
        return result
    with open(path) as file:
        seconds = [json.loads(line) for line in file]

    def with_figures(example):
        sent, ended = map(float, re.search(r" ([0-9.]+)-([0-9.]+)s ", example).groups())
        during = [second for second in seconds if second["done"] > sent and second["at"] < ended]
        ran, waited, sync_s = (max((second[key] for second in during), default=0) for key in ("ran", "waited", "sync_s"))
        return f"{example} (at worst, a node's thread ran {ran:.0%} of a second, one waited {waited:.0%} for a core, and a sync took {sync_s:.2f} s)"

    for rule in TIMED_RULES & set(result["violations"]):
        result["violations"][rule] = list(map(with_figures, result["violations"][rule]))
    return result
