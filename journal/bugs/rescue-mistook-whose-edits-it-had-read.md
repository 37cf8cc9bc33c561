# A rescue mistook whose edits the session had read

Status: fixed from format 5 on. It was found by a model testing the libraries.

## How it showed

A session stayed stranded after it had sent 65 of others' texts, or two in a row, or if a watch had shown its own add before the answer.
Others were rescued wrongly: a counter's `take` missed what a text's preparer had added, and a checkout after `forget` missed what an outbox's view had shown. Both sessions had read those.

## Cause

A read takes every edit that its token has not seen for another's, and any other for the session's own. A foreign text's answer went whole with a read, so the libraries kept a token for each such text, but not for counters.
A `saw.` part did not say which of its edits were others'.

## Fix

A read gets only the needs of a foreign answer, so no token is kept. Format 4 keeps one with each answered text. A `saw.` part keeps the others' edits as unread.
An edit's answer now has its *run*: the dots up to its own, among which is no other edit. A resend carries the runs of all the session's answers, and the node stops needing those.

## Test

`afterfix-93`, `devices-12`, `replays-05`, `shoppers-01` and `shoppers-02`.

## Cost

An answer's token is a few bytes longer, and a rescue of over eight edits first has their runs joined. A node looks at the list's recent edits for each repeat. None of that was measured.
Another session's repeat between two edits breaks their runs apart. If a list has also overtaken their answers, the session stays stranded.
