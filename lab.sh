n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
B=../candidate/target/release/trellis; cd ../candidate
t="--node-setting threads"
case $n in
0) s=("OLD=1;" ";" "BUDGET=1500,BUSY=70;");;
1) s=("OLD=1;" ";" "MIN_WORTH_ROUSING=0;");;
2) s=("OLD=1;" ";" "BUDGET=1500,BUSY=70;");;
3) s=(";$t=4" "OLD=1;$t=12" ";$t=6 --threads 16");;
4) s=("OLD=1;--scale 0.02" ";--scale 0.02")
   sed -i 's/--scale 0.2 --set lists.count=600000/--set lists.count=600000/' lab.py
   for b in start candidate; do timeout 55 target/release/trellis-compare interfaces --rounds 1 --trellis $PWD/../$b/target/release/trellis 2>&1 | grep '^{' | cut -c1-170; done;;
5) s=(":");;
esac
[ $n = 5 ] && { python3 lab.py $B "OLD=1;--scale 0.05" ";--scale 0.05"; exit; }
python3 lab.py $B "${s[@]}"
