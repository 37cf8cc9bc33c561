# Several tabs, or six watches of one list, blocked a browser's calls

Status: fixed. The tabs were left open by [an earlier fix](six-outboxes-blocked-a-page.md), and a model testing the libraries found the watches.

## How it showed

Over HTTP/1.1, a claim hung until its deadline.

## Cause

All tabs share six connections to a node, and each had a watch. In one page, each watch of the same list needed a request of its own.

## Fix

A stream stays open only while it holds one of three Web Locks for its node. Any other takes its lists and comes back a second later.
Watches of one list share an entry with all their tokens. If that fails they part, so that one session's token ends no other's watch.

## Test

`reports-08:FRAMES=1`, also with `HOST=shop.test`, and `users-07`.

## Cost

Further tabs see changes up to a second late and fetch their lists each second, also over HTTP/2. A page that is neither on HTTPS nor on localhost has no locks, so all its watches ask every second.
