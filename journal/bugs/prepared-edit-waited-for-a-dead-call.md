# A prepared edit waited for a call that had died with its process

Status: fixed before any release. It was found by a model testing the libraries.

## How it showed

A phone prepared `set 5` while an add was under way, and was killed. The text got `behind` for good.

## Cause

It [named that call](prepared-edit-missed-a-call-under-way.md), whose body only the dead process had.

## Fix

The text carries the plain calls that it names. They are sent if a node lacks them.
At first they took the text's writer, and so counted twice at a node of format 4. `afterfix-50` shows that.
Such a node also waits for one that has expired, so that leaves the `after`, as the last release never named it.

## Test

`users-06`.

## Cost

Libraries of the last release refused such a text, and it carried only the last 64 of those calls. [Both are mended](prepared-texts-at-their-bounds.md).
