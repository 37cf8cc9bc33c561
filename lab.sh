n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
B=../candidate/target/release/trellis; cd ../candidate
t="--node-setting threads"
case $n in
0) s=("OLD=1;" ";" "NO_STAGGER=1;");;
1) s=("PROMPT=0,MAX_DOZE=2000;" "MAX_DOZE=2000;" "BUDGET=1500,BUSY=75;");;
2) s=("OLD=1;" ";" "BEAT=1000;");;
3) s=(";$t=2" ";$t=6" "OLD=1;$t=6");;
4) s=("OLD=1;" ";");;
5) s=("READNOW=0;" ";$t=12");;
esac
python3 lab.py $B "${s[@]}"
