# A backup through a replaced machine passed for whole

Status: fixed

## How it showed

A test of the operator's tools found it. A new machine took the name west-1, took an edit that did not spread, and went down.
The old machine booted where only the operator could reach it, and `--nodes` still led there. The backup lacked the edit, and exited with 0.

## Cause

A backup surveys the members in the map of the node that it first reaches. That map may be old, so each survey lists the node's
neighbours, and a region counts as unheard if one of those was not asked. They were listed by name. The old machine had answered
as west-1, so the new one passed for asked.

## Fix

Neighbours go by number, as awaited nodes already did, and the two lists are one. Every node that any survey names must have answered itself.

## Test

`tests/cases/operators-15-backup-through-a-replaced-machine`, also with `ALIVE=1`.

## Cost

The survey's format changes, so `trellis backup` must be of the nodes' build. The files of a backup do not change.
A backup through such a machine exits with 3 even if the new one is well, since it is not asked: name another node in `--nodes`.
