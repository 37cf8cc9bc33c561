# A retried remove missed what a settled claim had shown

Status: fixed in part. It was found by a model testing the libraries.

## How it showed

A `remove` whose first attempt was lost was acknowledged, and took nothing.

## Cause

Only a call that began with `only_seen` got the sight of a repeat's answer. A plain call gains `only_seen` once it is in doubt.

## Fix

Every new edit gets that sight. A session still remembers only its last repeat's answer.

## Test

`devices-10`. With `TWICE=1` it is expected to fail.
