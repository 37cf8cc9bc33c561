#!/bin/sh
# trial.sh BINARY SCALE WARM_UP ROUNDS [BENCH ARGUMENTS]
binary=$1 scale=$2 warm=$3 rounds=$4; shift 4
PARTS="base cpu all" python3 trial.py $binary $scale $warm $rounds base=0 share=1 letgo=0,1 once=0,0,1 cpu=0,0,0,0,1 \
  all=1,1,1,0,0,1 1ms=1,1,1,1000,0,1 -- "$@"
