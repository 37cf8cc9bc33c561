# Restarts kept erased text in the log

## Who found it

A model testing the operator's tools.

## How it showed

A node that was restarted every 15 minutes had erased text in its log two and a quarter hours after the erase.

## Cause

The log is renewed every 20 minutes, and each run began to count those anew. A quiet log never overwrites its segment.

## Fix

A log that is not new is renewed two minutes after it is opened. A renewal at once was not tried: it would write the log's size in zeros while the node catches up. So a node that never runs for two minutes still keeps the text.

## Test

`tests/cases/erasing-02-restarts-keep-text-in-the-log`.

## Cost

One more renewal for each restart.
