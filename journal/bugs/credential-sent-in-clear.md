# Two libraries sent a credential without TLS

Status: fixed

## How it showed

A test of the client libraries gave Python a `host:port` and a credential but no CA file, as one would with a publicly trusted certificate.
The credential went out in clear five or six times, and the caller was told only `no_replica`. TypeScript did the same for an `http://` URL.

## Cause

Both added the header whatever the scheme was.

## Fix

With a credential, Python takes `host:port` to mean TLS. Both libraries refuse to make a client from a credential and an `http://` URL.

## Test

`tests/cases/libraries-09-credential-in-clear`.

## Cost

A program that sent its credential in clear to a local proxy, which added TLS, must now speak TLS to that proxy.
