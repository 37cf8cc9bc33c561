# A Rust client never asked its given addresses again

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

After all nodes had moved behind a balancer, every call got `no_replica` until a restart.

## Cause

It asked only live nodes for the map.

## Fix

With no live node, it asks the given addresses every ten seconds. It takes only a newer map of its own cluster.

## Test

`callers-07`.

## Cost

None.
