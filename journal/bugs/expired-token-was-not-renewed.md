# An expired token was not renewed while the provider was away

Status: fixed before any release. It was found by a model testing the libraries.

## How it showed

Every call got `no_replica`, though a fresh token worked at that node.

## Cause

A node that lacks a token's key and cannot reach the provider says `no_replica`, since the token may be sound. It said so of expired tokens too.

## Fix

Those get `unauthenticated`, since no key could make them sound.

## Test

`users-03`.

## Cost

None.
