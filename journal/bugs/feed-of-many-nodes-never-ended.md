# With many nodes in a region, the feed always said that there was more

Status: fixed before any release. It was found by a model testing the libraries.

## How it showed

On an idle cluster of 24 nodes every page took over 2 s, and had `more: true`.

## Cause

A page asked the shards in their order, and a node's lie together. So the nodes' [proofs](../feed-that-knows-it-is-current.md) ran one after another.

## Fix

A page steps through the shards by a stride, so that up to 32 nodes prove at once. That page now takes 0.9 s.

## Test

`users-04`.

## Cost

None. By estimate, some 300 nodes in a region would fill the 2 s again, unless readers take parts.
