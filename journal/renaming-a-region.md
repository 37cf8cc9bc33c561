# Renaming a region

## The problem

A region could move to another site, but kept its name. After a move from Virginia to Tokyo, `status`, `unheard` and every new node's config still said `east`.

Raft, tokens and outcomes know a region only by its seat, a fixed index. The name is in the cluster map, in configs, and in what operators and clients are shown.
A node compares its config's names with its map's at every start, and that check must stay: it catches a folder in the wrong region.

## Options

| Option | Why not |
|---|---|
| A backup, restored under other names | It works today, but stops the cluster |
| A label beside the founding name, shown in its place | About ten places show a name. Each would have to translate it, and so would every later one |
| Replace the name in the map, and have operators edit the configs | Between the two, any restart fails. A node that is down during the rename fits neither name at the right time |
| **Replace the name in the map, and remember the old ones** | Chosen. All that shows a name is unchanged, and a config's name is looked up in one function, `seat_named` |

A name stands for one region for ever. Otherwise a swap of two names would put an old config's new node in the wrong seat.

## Upgrades

An older build takes a map with other names for no successor of its own, and would stop following the cluster. So the change is refused until format 6 is written.
The old names follow the map's other fields, and only if there are any. A cluster that renames nothing has the same bytes as before.

## What a trial found

The demo's console looked for its two shoppers' nodes by region, and stayed blank after a rename. It now goes by the nodes' names.

## The move as a scenario

`move-region.toml` moves `south` 40 ms away under the peak's traffic. One run at scale 0.0001, for 34 s on two busy cores, had no violation and no failed call. That is 60 claims, too few for a figure.

## What is left

- Clients are not told the old names. A Rust client that connects with the old `region` is refused, in words that list the nodes and their regions.
- A node whose folder has not heard of the rename refuses a config with the new name. It could ask its peers first, but that check also runs behind a partition.
- The simulator draws no rename. The map's tests and `members-41` cover it.
