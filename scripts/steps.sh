# How scripts/test runs its steps: phase after phase, lanes side by side, and a lane's steps in turn.
# The caller sets PHASES, MIN_CORES_FOR_LANES and may_skip.

MAX_REASONS=20
scratch=$(mktemp -d)
lanes=()
: >"$scratch/summary"
trap 'for lane in ${lanes[*]:-}; do kill -- "-$lane" 2>/dev/null; done; rm -rf "$scratch"' EXIT

# step PHASE LANE NAME COMMAND… plans a step, unless it is planned already.
step() {
  local file=$scratch/$1.lanes/$2 line
  mkdir -p "${file%/*}"
  line=$(printf '%q ' run_step "${@:3}")
  grep -qsxF -- "$line" "$file" || echo "$line" >>"$file"
}

# skip NAME NEED
skip() {
  echo "SKIPPED  $1: it needs $2" >>"$scratch/summary"
  $may_skip || : >"$scratch/wrongly-skipped"
}

run_step() {
  local name=$1 began=$SECONDS verdict=passed log
  shift
  log=$(mktemp "$scratch/log.XXXXXX")
  if $is_side_by_side; then
    echo "began: $name"
    "$@" >"$log" 2>&1 || verdict=FAILED
    printf '\n== %s\n%s\n' "$name" "$(<"$log")"
  else
    printf '\n== %s\n' "$name"
    "$@" 2>&1 | tee "$log" || verdict=FAILED
  fi
  if [[ $verdict == FAILED ]]; then
    { echo "$name"; awk -f scripts/failures.awk "$log" | head -n $MAX_REASONS | sed 's/^/  /'; } >>"$scratch/failures"
  fi
  printf '%-7s %5d s  %s\n' $verdict $((SECONDS - began)) "$name" | tee -a "$scratch/summary"
}

# A container may see all of its host's cores, and be allowed the time of only a few.
usable_cores() {
  local cores quota=max period
  cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
  [[ ! -r /sys/fs/cgroup/cpu.max ]] || read -r quota period </sys/fs/cgroup/cpu.max
  if [[ $quota != max ]] && ((quota / period < cores)); then cores=$((quota / period)); fi
  echo "$cores"
}

# Succeeds only if every planned step has passed, so a lane that was killed fails the run too.
run_phases() {
  local phase began files file planned=0
  for phase in "${PHASES[@]}"; do
    [[ -d $scratch/$phase.lanes ]] || continue
    began=$SECONDS files=("$scratch/$phase.lanes"/*) is_side_by_side=false
    planned=$((planned + $(cat "${files[@]}" | wc -l)))
    if ((${#files[@]} > 1 && $(usable_cores) >= MIN_CORES_FOR_LANES)); then
      is_side_by_side=true
      # Each lane is a process group, to be ended whole. Without this it would also ignore SIGINT, which tests send.
      set -m
      for file in "${files[@]}"; do
        (. "$file") </dev/null &
        lanes+=($!)
      done
      set +m
      wait
      lanes=()
    else
      for file in "${files[@]}"; do . "$file"; done
    fi
    printf '%-7s %5d s  %s\n\n' phase $((SECONDS - began)) "$phase" | tee -a "$scratch/summary"
  done
  printf '\n== Summary\n%s\n%-7s %5d s\n' "$(<"$scratch/summary")" total $SECONDS
  # Last, since a CI service may show only the end.
  [[ ! -e $scratch/failures ]] || printf '\n== What failed\n%s\n' "$(<"$scratch/failures")"
  [[ $(grep -c '^passed ' "$scratch/summary") == "$planned" && ! -e $scratch/wrongly-skipped ]]
}
