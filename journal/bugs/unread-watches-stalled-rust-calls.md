# Unread watches stalled a Rust client's calls

Status: fixed. It was found by a model testing the libraries.

## How it showed

An add took 6 s at a healthy node.

## Cause

The watches' unread states filled the window of the connection that calls share.

## Fix

A task reads each stream, and keeps the latest state.

## Test

`apps-18`.

## Cost

A watch that nobody reads still downloads each state.
