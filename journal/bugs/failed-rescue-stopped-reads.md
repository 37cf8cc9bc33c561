# After a rescue that failed, the session could read nowhere

Status: fixed. It was found by a model testing the libraries.

## How it showed

A claim was refused, since its session had read another's edit behind a cut. All its reads then got `behind` until the heal.

## Cause

The rescue had replaced the session's tokens with ones that needed both sides of the cut.

## Fix

The session keeps the earlier tokens until a request with the new ones is answered. It goes back to them if such a request gets `session_unreachable` or `behind`.

## Test

`devices-13`.

## Cost

An edit that was made and answered during the failing call tied the session to the new tokens. So [the undoing is gone](calls-beside-a-rescue-stranded-the-session.md): the session takes no token until the call is answered.
