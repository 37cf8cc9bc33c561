#!/bin/sh
# trial.sh BINARY SCALE WARM_UP ROUNDS [BENCH ARGUMENTS]
binary=$1 scale=$2 warm=$3 rounds=$4; shift 4
PARTS="base first live all" python3 trial.py $binary $scale $warm $rounds base=0 first=1,0,0,0,0,0,0,0,1 again=1,2,0,0,0,0,0,0,1 live=1,1,0,0,8,0,0,0,1 \
  door=1,1,0,0,8,0,0,150,1 full=1,1,600,0,8,0,0,0,1 order=1,1,0,4,8,4,4,0,1 all=1,1,600,4,8,4,4,0,1 -- "$@"
