# A token of format 4 needed an edit that its session never read

The simulator found it: seed 140020764 on `7b1b53bb`, one of over 20,000.

## How it showed

Just after the upgrade to format 5, an `unset` under its caller's id got `stale_token`, though nobody had written that field. Its repeat was taken. Nothing was lost or miscounted.

## Cause

The refusal is the one in `spread/edit.rs` for a replica that lacks others' edits which the token needs and has not seen. Of one origin, this token had seen 122 edits, and its `others` said 128.

In format 4, `Token::show` adds all that a token has seen to `others`, even beyond the list that it shows. It then cuts what the token has seen back to that list.
The session's own edits then moved its needs past 128, and format 5 took the difference for edits that it needs and has not seen.
The refusal and the token were observed. The way to that token was read, and the test repeats it.

## Attempt

`show` can limit each number in `others` to the list's, in one line. The seed is then clean, but it takes another course, so that shows nothing.
It was not taken. Such tokens are also given out by the last release, which no change here reaches. And format 5 cannot tell one from a token that truly needs those edits.

## Fix

The guess that format 5 cannot tell was wrong: it can at the moment when it extends the token, since format 4 has no parts. `others` is cut down to `saw` there.
At first only `Token::extend` did that. A join, an enclosure and an epoch extend a token too, so all now go through one function.

## Test

`a_token_of_format_4_needs_only_what_it_has_read`.
