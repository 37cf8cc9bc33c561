# An invalid prepared edit blocked its item's later ones in other sessions

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

A worker sent a note of 5 KB, which was refused. The add behind it got `behind` for ever.

## Cause

Only the session that had prepared the note knew it, and so could strike it.

## Fix

`prepare` judges an edit's shape and sizes, and no later edit names one that fails. A session also remembers the sealed edits that were refused to it.

## Test

`callers-05`.

## Cost

Each library repeats the nodes' limits on names, texts, amounts and batches.
