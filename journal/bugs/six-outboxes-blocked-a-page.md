# Six outboxes blocked all of a page's calls

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

Over HTTP/1.1, a claim hung until its deadline.

## Cause

Each held one of the browser's six connections.

## Fix

In a browser, all but one of a client's watches at a node share one request.

## Test

`reports-08`.

## Cost

Gateways must pass `POST /v1/watch`. Several tabs can still use up the six connections.
