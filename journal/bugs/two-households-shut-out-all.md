# Two households could shut everybody out of a node

## How it showed

Each of 1,500 idle connections showed the credentials of two households. New households, application servers, `/livez` and `status` then failed.

## Cause

A connection with two households counts as a gateway's, and was moved to the account of the credentials for all lists, with no check of its room.

## Fix

A gateway's connection stays on its first household's account, and is only spared that household's pace. It moves to the other account
only if it shows a credential for all lists, and there is room.

## Test

`tests/cases/security-03-two-households-shut-out-all`, and `two_households_on_each_connection_get_no_more_than_their_two_shares`.

## Cost

A gateway's connections count towards the share of whichever household used each first.
