# TypeScript named an edit with half a character

Status: fixed. It was found by a model testing the libraries.

## How it showed

A sound prepared add got `behind` in every other session.

## Cause

It named an edit with a lone surrogate, which no node takes.

## Fix

`isValid` refuses such a text.

## Test

`devices-24`.
