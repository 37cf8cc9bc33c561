# Over a slow link, a long answer never arrived

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

A list of 800 KB at 100 KB/s was downloaded five times, and the read failed.

## Cause

An attempt's 6 s included the transfer. In Rust the pings' answers also queued behind it.

## Fix

An attempt goes on, up to the deadline, while bytes keep coming. Rust counts them at the socket. Python and TypeScript also allow for a long request.

## Test

`callers-06`.

## Cost

In Rust, a busy watch on the same connection can delay the repeat of a call whose answer is lost. A long request still has only 6 s there.
