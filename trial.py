"""trial.py BINARY SCALE WARM_UP ROUNDS NAME=SWITCH,SWITCH,... ... [-- BENCH ARGUMENTS]

Changes the switches of worker/trial.rs every five seconds of a run, and prints CPU, waits and the parts of a turn under each."""
import collections, json, os, statistics, subprocess, sys, tempfile, time
from pathlib import Path
args, more = (sys.argv[1:sys.argv.index("--")], sys.argv[sys.argv.index("--") + 1:]) if "--" in sys.argv else (sys.argv[1:], [])
binary, scale, warm, rounds = args[0], float(args[1]), int(args[2]), int(args[3])
conditions, WINDOW = [it.split("=") for it in args[4:]], 5
folder = Path(tempfile.mkdtemp()); trial = folder / "trial"
def tell(name, switches):
    (folder / "t").write_text(" ".join([name, *(switches.split(",") + ["0"] * 16)[:16]])); os.rename(folder / "t", trial)
tell("-", conditions[0][1])
plan = [it for n in range(rounds) for it in (conditions[::-1] if n % 2 else conditions)]
bench = subprocess.Popen([binary, "bench", "scenarios/slice.toml", "--scale", str(scale), "--warm-up", str(warm), "--duration", str(WINDOW * len(plan) + 1), "--json", *more],
    stdout=open(folder / "json", "w"), stderr=open(folder / "err", "w"), env={**os.environ, "TRIAL": str(trial)})
while "loaded" not in (folder / "err").read_text():
    assert bench.poll() is None, (folder / "err").read_text()
    time.sleep(0.05)
start = time.time() + warm
nodes = [int(p) for t in Path(f"/proc/{bench.pid}/task").iterdir() for p in (t / "children").read_text().split()]
def cpu():
    used = collections.Counter()
    for t in (t for p in nodes for t in Path(f"/proc/{p}/task").iterdir()):
        try:
            name, (ran, waited, _) = (t / "comm").read_text()[:4], (t / "schedstat").read_text().split()
            used[name] += int(ran); used["queued"] += int(waited)
        except OSError: pass
    return used
def until(moment): time.sleep(max(0, moment - time.time()))
used = collections.defaultdict(list)
for n, (name, switches) in enumerate(plan):
    until(start + n * WINDOW); tell("-", switches)
    until(start + n * WINDOW + 0.7); tell(name, switches); a, t0 = cpu(), time.time()
    until(start + (n + 1) * WINDOW - 0.05); calls = (time.time() - t0) * scale * 1.22e6
    used[name].append({k: v / calls / 1e3 for k, v in (cpu() - a).items()})
tell("-", conditions[0][1]); bench.wait()
report = json.loads((folder / "json").read_text()); timeline = {it["second"]: it for it in report["timeline"]}
parts = collections.defaultdict(lambda: [0] * 401)
for line in (line.split() for file in folder.glob("trial.*") for line in file.read_text().splitlines()):
    if len(line) == 403: parts[line[0], line[1]] = [a + int(b) for a, b in zip(parts[line[0], line[1]], line[2:])]
def quantile(counts, q):
    left = sum(counts) * q
    return next(25 * (i + 1) for i, c in enumerate(counts) if (left := left - c) <= 0)
median = statistics.median
for name, _ in conditions:
    rows = [f"{k} {median(it.get(k, 0) for it in used[name]):.1f}" for k in ["work", "door", "log\n", "peer", "queued"]]
    totals = " ".join(f"{sum(v for k, v in it.items() if k not in ('stor', 'queued')):.1f}" for it in used[name])
    seconds = [timeline[n * WINDOW + s] for n, it in enumerate(plan) if it[0] == name for s in (1, 2, 3)]
    waits = " ".join(f"{op} " + "/".join(f"{median(s['ops'][op][q] for s in seconds):.1f}" for q in ("p50_ms", "p99_ms")) for op in ("read", "edit", "claim"))
    print(name, totals, "(" + " ".join(rows).replace("\n", "") + ")", waits, f"late {median(s['late_p99_ms'] for s in seconds):.1f}")
    if name in os.environ.get("PARTS", name).split():
        print("  ", " ".join(f"{part} {c[400] // sum(c[:400])}/{quantile(c[:400], .99)}/{quantile(c[:400], .999)}" for (of, part), c in parts.items() if of == name and sum(c) and part not in ("loads1", "loads2", "door_done")), f"turns/s {sum(parts[name, 'turn'][:400]) // (4.3 * rounds * 5):.0f}")
print("visible", report["visible_p50_ms"], report["visible_p99_ms"], "violations", report["violations"], report["errors"])
