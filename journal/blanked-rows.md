# Erasing a removal that can still be voided

## The problem

A late copy of an erased `put` or `set` [kept its text](review-of-the-last-fixes.md#awaited-sets) for as long as an edit that its token had seen was out of reach. That edit may [void](await-after.md#an-awaited-id-is-never-bound-anew) it,
and what a mask takes is spent for good, so the copy could not be masked. A test showed the text after four collections.

## The options

None was timed. They were settled by the histories that they get wrong.

| Weighed | Set aside because |
|---|---|
| Mask it all the same | Its mask spends the edit that replaced it, which may be from after the erase |
| Let a dead copy take nothing | An edit that an acknowledged `put` had seen would stand |
| A mask that marks what it takes as spent for now | The voiding edit is merged before it is agreed, so one mark cannot serve both points |
| Empty its text, and leave it in its pile | The names of its item and field stay |
| **Blank it, and let it rest** | Chosen |

A *blanked* row has a mask's content, and takes only through the count of its item's pile, so the rule for void removals applies to it unchanged. Its field is a hash that compares equal to the name.
While its item has no other row it rests among the masks, as carried rows already did. So an item's name stays only while some other edit has it. A second erase makes it a mask.

This replaces the rule that masked a copy if some mask had seen all that it had. The mark shares a number with that of a void removal, in format 6.

## Checks

`an_erased_put_that_is_repeated_under_a_newer_token_loses_its_text_though_it_waits` has the story, with and without an edit that voids the copy, on short and long items.
The searches demanded that no name stays only directly after an erase. They now also demand it whenever a replica has nothing but agreed copies of erased edits, in histories without a disk fault or a carried edit.

An import treats a blanked row as a mask. No test has an import of one.
