# Erased text came back to the disks after a long cut

Status: fixed from format 5 on.

## Who found it

A model that tested the core through HTTP.

## How it showed

A put reached both sides of a cut, and the majority erased the list and then passed `remember_mib`. Two hours after the heal the text was on every disk, though no read showed it.

## Cause

A collection that left the absent replica out dropped the masks, and so ended the erase. The late copy was stored as spent, with its text.

## Fix

Masks stay until a collection leaves nobody out. The replica's return brings one.

## Test

`tests/cases/ledger-05`.

## Cost

An erased list keeps its masks for as long as a replica is away.
