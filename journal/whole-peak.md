# The whole peak on fifteen nodes

## The questions

The lattice, the transport and the claim protocol are new, and none has run beyond a fifth of the peak. One machine of
32 cores carries about a third of it, over a proxy and one disk. So these need separate machines:

1. Can a machine of 8 cores carry one node's share of the peak over real UDP, and hold a third of a region's lists?
   Five nodes at a third of the peak answer that, since each then has the work of one among fifteen.
2. Do fifteen nodes carry all of it on 40 million lists: healthy, while a node and then a region lose power, while a
   region returns with its backlog, and while an empty node refills? If not, what gives way first?
3. The first of those runs showed a catch-up that crawls under load. Does the changed window cure that? One machine
   cannot say, since the delays that closed the window come from five busy machines.
