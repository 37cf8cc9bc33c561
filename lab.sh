n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
B=../candidate/target/release/trellis; cd ../candidate
t="--node-setting threads"
case $n in
0) s=(";$t=2" ";$t=6");;
1) s=(";$t=12" ";$t=1");;
2) s=("BUDGET=1600;$t=2" "BEAT=1000;$t=2");;
3) s=("BEAT=4000,BUDGET=3200;$t=2" "BEAT=500;$t=2");;
4) s=(";$t=6" "BUDGET=1600;$t=6");;
5) s=(";$t=2" ";$t=2 --node-setting shards=64");;
esac
python3 lab.py $B "${s[@]}"
