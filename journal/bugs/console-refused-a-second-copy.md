# The console called a request refused that had taken effect

## Who found it

A model reading the console.

## How it showed

The first copy of a claim took effect, the browser sent it again by itself, and the console said "Refused". An erase with no answer said only "No answer". One node with a wrong clock could date every id. Find never watched a list again after an error, and a credential with a character outside Latin-1 was never asked for again.

## Cause

The TypeScript library had learnt that browsers resend and that clocks differ, but the console has its own calls. `fetch` throws on such a header before any node can refuse it.

## Fix

A page cannot tell whether the browser has resent. So the console says that a first copy may yet take effect, unless every copy gets that refusal. Ids take the median of the nodes' clocks. Find renews its request after an error. Odd characters of a credential are replaced, so that the node refuses it.

## Test

In `crates/node/console/test/console.test.js`: "a refusal that may be of the browser's second copy says so", "one node's wrong clock dates no id", "a list that was found is watched again after an error", and the secured node's test.

## Cost

The demo's refusals take two lines.
