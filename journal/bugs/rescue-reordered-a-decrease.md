# After a rescue, a checkout bought what the session's own decrease had taken

Status: fixed. It was found by a model testing the libraries.

## How it showed

Behind a cut a session prepared `add 5`, called `change -2`, and sent the text. The receipt had 5. If it read in place of sending, it was not rescued at all.

## Cause

The session sent the add for the decrease's sake, and did not note that answer. A rescue went by the order of the answers, and struck the add from the decrease's `after`.

## Fix

Such an answer is noted. A rescue also puts each edit after those that it names, since one in doubt may be settled late.

## Test

`users-08`, and the second form of `users-09`.

## Cost

None.
