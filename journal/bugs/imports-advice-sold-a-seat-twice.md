# Following an import's advice sold a seat twice

A model that adopted Trellis for a ticket sale found it.

**How it showed.** A hold was in the backup, and its `keep` came later. The import said to claim it again. That gave `lost` with the same holder, and left the old end, at which a rival won the seat. Abandoned holds got the same line as sales.

**Cause.** The message knew nothing of holders or ends.

**Fix.** The import prints the holder, the end, and the command that fits what the cluster has (`cli/src/import/claims.rs`). A claim whose time is up by the regions' clocks counts as released, so its edits come.
An earlier run on the same folder may have kept those edits out, while the claim still stood. A later run then names the item, and does not exit with 0.
The first version forgot that the cluster may have the same claim with a later end, or none. That claim is named as one that the folder may have ended.
Claims are not listed among the differences if the cluster has taken all the folder's steps: those lines read like double sales.

**Test.** `imports-07`, which runs the printed commands; `the_remedy_gives_the_cluster_the_holder`; `import_heal.rs`.

**Cost.** None.
