"""Runs the slice with switches that change every 170 ms, and prints the request rows under each mask."""
import importlib.machinery, importlib.util, os, re, subprocess, sys, json, collections
from pathlib import Path
loader = importlib.machinery.SourceFileLoader("prof", "scripts/profile")
P = importlib.util.module_from_spec(importlib.util.spec_from_loader("prof", loader)); sys.modules["prof"] = P; loader.exec_module(P)
folder, masks = Path(sys.argv[1]), sys.argv[2].split(",")
P.HERTZ, P.CPU_SECONDS = 1999, range(1, 31)
P.NODE_RULES.insert(0, ("edit at origin: short", r"host/mod\.rs:edit_now"))
P.NODE_RULES.insert(1, ("request: answer an edit or step", r"short_edit\.rs"))
if not (folder / "report.json").exists():
    folder.mkdir(exist_ok=True); os.environ["TRIAL"] = sys.argv[2]
    subprocess.run(["cp", "target/profile/quick/trellis", folder / "trellis"])
    popen = subprocess.Popen
    subprocess.Popen = lambda c, **k: popen(c[:2] + ["-k", "realtime"] + c[2:] if c[0] == "perf" else c, **k)
    b = str(folder / "trellis")
    P.record([b, "bench", *P.USUAL_BENCH, "--warm-up", "40"][:3] + ["--warm-up", "45", "--set", "generator.turn_us=2000", "--scale", os.environ.get("SCALE", "0.04"), "--duration", "31", "--trellis", b, "--json"], None, folder)
    subprocess.Popen = popen
report = json.loads((folder / "report.json").read_text()); rate = sum(f["per_s"] for f in report["ops"].values())
def raw(file):
    told = P.output_of("perf", "script", "-i", file, "-F", "comm,pid,time,ip,sym,dso", "--no-inline", "--no-demangle")
    for thread, process, time, body in re.findall(r"^(\S.*?) +(\d+) +([\d.]+):.*\n((?:\t.*\n)*)", told, re.MULTILINE):
        if int(process) not in report["node_processes"]: continue
        frames = []
        for at, name, library in re.findall(r"^\t *(\w+) (\S+) \((.*)\)$", body, re.MULTILINE):
            if "trellis" in library.rpartition("/")[2]: frames.append((library, int(at, 16) - bool(frames and not str(frames[-1]).endswith("[k]"))))
            elif "kernel" in library: frames.append(f"{name}[k]")
            else: frames.append(library.rpartition("/")[2] if name == "[unknown]" else name)
        yield int(float(time) * 1e6) // 170000 % len(masks), "@" + re.sub(r"-?\d+$", "", thread), tuple(frames[::-1]), 0
P.raw_samples = raw
table = collections.defaultdict(lambda: [0.0] * len(masks)); stacks = []
for s, n in P.samples_in(folder / "cpu.perf").items():
    kind = P.kind_of(s.stack, P.NODE_RULES); cost = n * 1e6 / P.HERTZ / len(P.CPU_SECONDS) / rate * len(masks)
    group = kind.split(":")[0]; mine = group in ("read", "request", "edit at origin")
    for k in [kind if mine else group, "~mine" if mine else "~others", "~~all"]: table[k][s.process] += cost
    if len(sys.argv) > 3 and masks[s.process] == sys.argv[3] and re.search(sys.argv[4], kind): stacks.append((s.stack, cost / masks.count(sys.argv[3])))
if stacks:
    P.SMALLEST_BRANCH_MICROS = 0.04
    P.print_functions(stacks, 70); P.print_tree([(tuple(f for f in s if not P.IS_NOISE(f)), c) for s, c in stacks])
print(" " * 40 + "".join(f"{m:>8}" for m in masks))
for k in sorted(table): print(f"{k:40}" + "".join(f"{c:8.2f}" for c in table[k]))
print(rate, "failed", sum(f["failed"] for f in report["ops"].values()), "violations", report["violations"], report["generator"]["calls_per_message"])
