# How scripts/test runs its steps: phase after phase, lanes side by side, and a lane's steps in turn.
# The caller sets PHASES, MIN_CORES_FOR_LANES and may_skip.

MAX_REASON_LINES=120
LOAD_EVERY_S=20
scratch=$(mktemp -d)
lanes=()
lingering=()
: >"$scratch/summary"
trap 'for lane in ${lanes[*]:-} ${lingering[*]:-} ${watcher:-}; do kill -- "-$lane" 2>/dev/null; done; rm -rf "$scratch"' EXIT

# step PHASE LANE NAME COMMAND… plans a step, unless it is planned already.
step() {
  local file=$scratch/$1.lanes/$2 line
  mkdir -p "${file%/*}"
  line=$(printf '%q ' run_step "${@:3}")
  grep -qsxF -- "$line" "$file" || echo "$line" >>"$file"
}

# lingers PHASE LANE lets that lane go on beside later phases. Only the last phase waits for it.
lingers() { echo "$scratch/$1.lanes/$2" >>"$scratch/lingering"; }

# Gives a program only the cores that no other lane wants.
idly() {
  if ! $is_side_by_side; then "$@"; elif chrt -i 0 true 2>/dev/null; then chrt -i 0 "$@"; else nice -n 19 "$@"; fi
}

# confined EIGHTHS COMMAND… keeps a program and its bursts to that part of the cores, if other lanes may run beside it.
confined() {
  local range cores
  if ! $is_side_by_side || ! command -v taskset >/dev/null; then
    "${@:2}"
    return
  fi
  cores=($(for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do seq "${range%-*}" "${range#*-}"; done))
  taskset -c "$(tr ' ' , <<<"${cores[*]:0:$(usable_cores) * $1 / 8}")" "${@:2}"
}

# skip NAME NEED
skip() {
  echo "SKIPPED  $1: it needs $2" >>"$scratch/summary"
  $may_skip || : >"$scratch/wrongly-skipped"
}

run_step() {
  local name=$1 began=$SECONDS verdict=passed log user system TIMEFORMAT='%0U %0S'
  shift
  log=$(mktemp "$scratch/log.XXXXXX")
  if $is_side_by_side; then
    echo "began: $name"
    { time "$@" >"$log" 2>&1; } 2>"$log.cpu" || verdict=FAILED
    printf '\n== %s\n%s\n' "$name" "$(<"$log")"
  else
    printf '\n== %s\n' "$name"
    { time "$@" 2>&1; } 2>"$log.cpu" | tee "$log" || verdict=FAILED
  fi
  if [[ $verdict == FAILED ]]; then
    { echo "$name"; awk -f scripts/failures.awk "$log" | head -n $MAX_REASON_LINES | sed 's/^/  /'; } >>"$scratch/failures"
  fi
  read -r user system < <(tail -n 1 "$log.cpu")
  printf '%-7s %5d s from %4d, %5d s of CPU  %s\n' $verdict $((SECONDS - began)) $began $((user + system)) "$name" |
    tee -a "$scratch/summary"
}

# A container may see all of its host's cores, and be allowed the time of only a few.
usable_cores() {
  local cores quota=max period
  cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
  [[ ! -r /sys/fs/cgroup/cpu.max ]] || read -r quota period </sys/fs/cgroup/cpu.max
  if [[ $quota != max ]] && ((quota / period < cores)); then cores=$((quota / period)); fi
  echo "$cores"
}

has_lanes() { (($(usable_cores) >= MIN_CORES_FOR_LANES)); }

watch_load() {
  while :; do
    grep -hsE '^(cpu|some|MemAvailable:) ' /proc/stat /proc/pressure/io /proc/meminfo
    echo "now $SECONDS"
    sleep $LOAD_EVERY_S
  done >"$scratch/load"
}

# It tells what may run side by side, and whether a test failed for want of a core.
print_load() {
  printf '\n== The load\nuntil s  busy cores  %% waiting for the disk  free GiB\n'
  awk -v ticks="$(getconf CLK_TCK)" '
    $1 == "cpu" { busy = ($2 + $3 + $4 + $7 + $8) / ticks }
    $1 == "some" { sub(/.*total=/, ""); disk = $0 / 1e6; next }
    $1 == "MemAvailable:" { free = $2 / 2^20 }
    $1 == "now" {
      if (samples++) printf "%7d %11.1f %23d %9d\n", $2, (busy - was_busy) / ($2 - then), 100 * (disk - was_disk) / ($2 - then), free
      then = $2; was_busy = busy; was_disk = disk
    }' "$scratch/load"
}

await() { (($# == 0)) || wait "$@"; }

# Each lane is a process group, to be ended whole. Without that it would also ignore SIGINT, which tests send.
start_lanes() {
  local file
  set -m
  for file; do
    (. "$file") </dev/null &
    if grep -qsxF -- "$file" "$scratch/lingering"; then lingering+=($!); else lanes+=($!); fi
  done
  set +m
}

# Succeeds only if every planned step has passed, so a lane that was killed fails the run too.
run_phases() {
  local phase began files file planned=0
  if has_lanes && [[ -r /proc/stat ]]; then
    set -m
    watch_load </dev/null &
    watcher=$!
    set +m
    disown $watcher
  fi
  for phase in "${PHASES[@]}"; do
    if [[ $phase == "${PHASES[${#PHASES[@]} - 1]}" ]]; then
      await ${lingering[*]:-}
      lingering=()
    fi
    [[ -d $scratch/$phase.lanes ]] || continue
    began=$SECONDS files=("$scratch/$phase.lanes"/*) is_side_by_side=false
    planned=$((planned + $(cat "${files[@]}" | wc -l)))
    if ((${#files[@]} > 1)) && has_lanes; then
      is_side_by_side=true
      start_lanes "${files[@]}"
      await ${lanes[*]:-}
      lanes=()
    else
      for file in "${files[@]}"; do . "$file"; done
    fi
    printf '%-7s %5d s  %s\n\n' phase $((SECONDS - began)) "$phase" | tee -a "$scratch/summary"
  done
  [[ ! -s $scratch/load ]] || print_load
  printf '\n== Summary\n%s\n%-7s %5d s\n' "$(<"$scratch/summary")" total $SECONDS
  # Last, since a CI service may show only the end.
  [[ ! -e $scratch/failures ]] || printf '\n== What failed\n%s\n' "$(<"$scratch/failures")"
  [[ $(grep -c '^passed ' "$scratch/summary") == "$planned" && ! -e $scratch/wrongly-skipped ]]
}
