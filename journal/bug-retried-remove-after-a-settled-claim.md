# A retried remove missed what a settled claim had shown

Status: open. It was found by a model testing the libraries.

## How it showed

A `remove` whose first attempt was lost was acknowledged, and took nothing.

## Cause

Only a call that began with `only_seen` got the sight of a repeat's answer. A plain call gains `only_seen` once it is in doubt.

## Fix

Giving every new edit that sight was tried, and taken back. The session kept it, so after any plain edit a replayed remove took a later add (`afterfix-94`), which is worse.

## Test

`devices-10`, which is expected to fail.
