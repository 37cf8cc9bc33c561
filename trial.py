"""Changes one condition every few seconds of a run, and prints the nodes' microseconds for a call under each.

    trial.py BINARY SCALE ROUNDS STEP_SECONDS CONDITION,... [BENCH ARGUMENTS]
"""
import os, subprocess, sys, time, collections, json, statistics, tempfile, random
from pathlib import Path
binary, scale, rounds, step = sys.argv[1], float(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
# The allocator's mode, spare blocks, eighths of a huge page that must be resident, huge text, touch first, placement.
ALL = {"base": "0 32 0 0 0 -", "plain": "1 32 0 0 0 -", "spare8": "2 8 0 0 0 -", "spare32": "2 32 0 0 0 -", "spare255": "2 255 0 0 0 -",
    "heap8": "0 32 8 0 1 -", "heap6": "0 32 6 0 1 -", "heap6cold": "0 32 6 0 0 -", "heap1": "0 32 1 0 1 -", "text": "0 32 0 1 0 -", "all": "2 255 6 0 1 -",
    "nodes": "0 32 0 0 0 nodes", "workers": "0 32 0 0 0 workers", "threads": "0 32 0 0 0 threads"}
names = sys.argv[5].split(",")
work = Path(tempfile.mkdtemp(dir=".")).resolve(); trial = work / "trial.txt"
def tell(text): (work / "t").write_text(text); os.rename(work / "t", trial)
tell("0 32 0 0 0")
bench = subprocess.Popen([binary, "bench", "scenarios/slice.toml", "--scale", str(scale), "--warm-up", "55", "--duration", str(int(rounds * len(names) * step) + 4), "--json", "--dir", work / "c", *sys.argv[6:]],
    stdout=open(work / "r.json", "w"), stderr=open(work / "r.err", "w"), env={**os.environ, "TRIAL": str(trial)})
while "loaded" not in (work / "r.err").read_text():
    assert bench.poll() is None, (work / "r.err").read_text()
    time.sleep(0.2)
nodes = [int(p) for t in Path(f"/proc/{bench.pid}/task").iterdir() for p in (t / "children").read_text().split() if "\0serve\0" in Path(f"/proc/{p}/cmdline").read_text()]
def threads(p): return list(Path(f"/proc/{p}/task").iterdir())
def cpu():
    used = collections.Counter()
    for t in (t for p in nodes for t in threads(p)):
        try: used[(t / "comm").read_text()[:4]] += int((t / "schedstat").read_text().split()[0])
        except OSError: pass
    del used["tria"]
    return used
cores = sorted(os.sched_getaffinity(0))
def place(how):
    for i, p in enumerate([*nodes, bench.pid]):
        own = cores[4 * i:4 * i + 4] if p != bench.pid else cores[20:]
        for t in threads(p):
            try:
                name = (t / "comm").read_text().strip()
                one = [own[int(name[7:]) % 3]] if name.startswith("worker-") and own else None
                os.sched_setaffinity(int(t.name), {"-": cores, "nodes": own, "workers": one or cores, "threads": one or own}[how])
            except OSError: pass
time.sleep(55)
rows = collections.defaultdict(list)
for _ in range(rounds):
    for name in random.sample(names, len(names)):
        end = time.time() + step
        told, how = ALL[name].rsplit(" ", 1); tell(told); place(how)
        time.sleep(step * 0.4); a, t0 = cpu(), time.time(); time.sleep(max(0.1, end - time.time())); b = cpu(); calls = (time.time() - t0) * scale * 1.22e6
        rows[name].append((sum((b - a).values()) / calls / 1e3, (b - a)["work"] / calls / 1e3))
for name, row in rows.items():
    ratios = [r[0] / first[0] for r, first in zip(row, rows[names[0]])]
    print(f"{name:10} mean {statistics.mean(r[0] for r in row):.1f} ({statistics.mean(r[1] for r in row):.1f}), to the first: median {statistics.median(ratios):.3f} mean {statistics.mean(ratios):.3f} +- {statistics.stdev(ratios) / len(ratios) ** 0.5:.3f}", flush=True)
bench.wait()
r = json.loads((work / "r.json").read_text()); print({k: r.get(k) for k in ["violations", "errors", "most_memory_mib"]})
log = next((work / "c").rglob("west*.log")); print(*[l for l in log.read_text().splitlines() if "TRIAL" in l][:10], sep="\n")
subprocess.run(["rm", "-r", work])
