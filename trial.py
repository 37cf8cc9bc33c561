"""Changes one condition every six seconds of a run, and prints the nodes' microseconds for a call under each."""
import os, subprocess, sys, time, collections
from pathlib import Path
binary, scale = sys.argv[1], float(sys.argv[2])
trial = Path("trial.txt").resolve()
def tell(beat, budget):
    Path("t.tmp").write_text(f"{beat} {budget}"); os.rename("t.tmp", trial)
tell(2000, 1000)
bench = subprocess.Popen([binary, "bench", "scenarios/slice.toml", "--scale", str(scale), "--warm-up", "60", "--duration", "72", "--json"],
    stdout=open("r.json", "w"), stderr=open("r.err", "w"), env={**os.environ, "TRIAL": str(trial)})
while "loaded" not in open("r.err").read():
    assert bench.poll() is None, open("r.err").read()
    time.sleep(0.2)
nodes = [int(p) for t in Path(f"/proc/{bench.pid}/task").iterdir() for p in (t / "children").read_text().split()]
def threads(p): return list(Path(f"/proc/{p}/task").iterdir())
def cpu():
    used = collections.Counter()
    for t in (t for p in nodes for t in threads(p)):
        try: used[(t / "comm").read_text()[:4]] += int((t / "schedstat").read_text().split()[0])
        except OSError: pass
    return used
def pin(p, cores):
    for t in threads(p):
        try: os.sched_setaffinity(int(t.name), cores)
        except OSError: pass
time.sleep(59)
rows = collections.defaultdict(list)
for name, beat, budget in [("base", 2000, 1000), ("busier", 2000, 1700), ("4ms", 4000, 2000), ("1ms", 1000, 500), ("pinned", 2000, 1000), ("spin", 2000, 1000)] * 2:
    tell(beat, budget); spin = []
    for i, p in enumerate(nodes): pin(p, range(4 * i, 4 * i + 4) if name == "pinned" else range(32))
    pin(bench.pid, range(20, 32) if name == "pinned" else range(32))
    if name == "spin": spin = [subprocess.Popen(["chrt", "-i", "0", "taskset", "-c", str(c), "sh", "-c", "while :; do :; done"]) for c in range(32)]
    time.sleep(1.3); a, t0 = cpu(), time.time(); time.sleep(4.5); b = cpu(); calls = (time.time() - t0) * scale * 1.22e6
    rows[name].append(f"{sum((b - a).values()) / calls / 1e3:.1f} (" + " ".join(f"{k}{v / calls / 1e3:.1f}" for k, v in (b - a).most_common(5)) + ")")
    for s in spin: s.kill()
print(len(nodes), [l for l in open(f"/proc/{nodes[0]}/smaps_rollup") if "AnonHuge" in l])
for name, row in rows.items(): print(name, *row)
bench.wait()
