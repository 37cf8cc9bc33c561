# Python took an enum member for another item

Status: fixed. It was found by a model testing the libraries.

## How it showed

A queued `remove` of `Item.MILK` took an add that no view had shown.

## Cause

`str` gives such a member's name, while JSON sends its value.

## Fix

An edit's texts are made plain when it is copied from the caller.

## Test

`devices-16`.
