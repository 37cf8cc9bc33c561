# Where the time goes at full size

## The questions

[Fifteen machines carried 73% of the peak](fourth-peak.md), and what was fixed since has not run at that size. One machine holds an eighth of the lists, and carries under half of the rates. So these need separate machines:

1. Is the whole of `peak.toml` carried for twenty minutes, with every answer right? An operation cost 43 µs, and a node shed calls at half of its cores. With the machines' noise, that asks for 25 servers of 8 cores.
2. How far is each phase from the hardware's limit, what do the machines do meanwhile, and which are last?
3. What do the failures cost at the whole peak, and what gives way first above it?
4. How much do fifteen servers carry now?
