# A rescue that sent nothing forgot what the session had read

Status: fixed before any release. It was found by a model testing the libraries.

## How it showed

A session read milk behind a cut, and won an empty receipt.

## Cause

Every resend got `id_expired`, and the old answers replaced the session's token. Only a new copy's token covers what was read.

## Fix

Without a new copy the token stays.

## Test

`devices-05`.
