# The peak at full size, on the short paths

## The questions

[Three runs at full size](whole-peak.md) ran out of CPU. Since then [an operation has become a quarter cheaper](short-paths-measured.md), but one machine
holds only an eighth of the lists, in its page cache, and carries a third of the rates. So these need fifteen servers:

1. Do they carry `peak.toml` at scale 1 for twenty minutes, and do the last five cost what the first five did?
2. Where does the CPU go when a node has 13 million lists, and what gives way first?
3. What do the failures cost under that load?
