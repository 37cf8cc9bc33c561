# Reads a failed step's output, and prints one line for each test that failed, with its reason.
# Below it come the next lines of a panic's message or a checker's violation, up to an empty one.
# If it knows none of the lines, it prints the last three.

BEGIN { MAX_CHARS = 400; MAX_DETAILS = 30; MAX_WORD = 80 }

# A long token would push the rest out of the line. Its end tells it from others.
function shorten(text,    short, word) {
  while (match(text, /[A-Za-z0-9_-]+/)) {
    word = substr(text, RSTART, RLENGTH)
    if (RLENGTH > MAX_WORD && word ~ /[A-Z]/) word = "..." substr(word, RLENGTH - 7)
    short = short substr(text, 1, RSTART - 1) word
    text = substr(text, RSTART + RLENGTH)
  }
  return substr(short text, 1, MAX_CHARS)
}
function tell(reason) {
  gsub(/[ \t]+/, " ", reason)
  print shorten(test (test == "" ? "" : ": ") reason)
  told++
  test = state = ""
}
function begin(name, kind) {
  if (state != "") tell("it gave no reason")
  test = name
  state = kind
}

NF { last[++lines % 3] = $0 }

details && (!NF || /^(note: run with|stack backtrace:|---- )/) { details = 0 }
details && /^  T[0-9]+ = / { next }
details { print "    " shorten($0); details--; next }

# trellis check
state == "" && !told && /^VIOLATED: / { tell($0); details = MAX_DETAILS; next }

# tests/cases/run
/^FAILED  [^ ]+: / { tell(substr($0, 9)); next }

# cargo test
/^---- .* stdout ----$/ { begin($2, "rust"); next }
state == "rust" && /panicked at / { sub(/.*panicked at /, ""); place = $0; state = "panic"; next }
state == "panic" { tell(place " " $0); details = MAX_DETAILS; next }
state == "rust" && /^(Error: |note: test did not panic)/ { tell($0); next }

# rustc and clippy
state == "" && /^error(\[E[0-9]+\])?: / && !/could not compile|test failed|targets? failed/ { error = $0; at = NR; next }
at && NR == at + 1 && /^ +--> / { tell($2 ": " error); next }

# Python's unittest
/^(FAIL|ERROR): [^ ]+ \(/ { begin(substr($0, index($0, " ") + 1), "python"); next }
state == "python" && /^[A-Za-z_.]+(Error|Exception|Expired|Refused|Unknown)(:|$)/ { tell($0); next }

# node --test
/^ *not ok [0-9]+ - / { sub(/^ *not ok [0-9]+ - /, ""); begin($0, "node"); next }
state == "node" && /^ +error: \|/ { getline; tell($0); next }
state == "node" && /^ +error: / { tell($0); next }

# trellis-sim, rustfmt, mypy
state == "" && /^FAILED [0-9]+ times: |^no seed reached|^Diff in |^[^ ]+:[0-9]+: error: / { tell($0) }

END {
  if (state != "") tell("it gave no reason")
  if (!told) for (n = lines - 2; n <= lines; n++) if (n > 0) tell(last[n % 3])
}
