# A repeat counted beside an import

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | 1,080 were added, and the counter showed 2,080 |
| Cause | The folder's memory of ids and numbers stayed behind, and copies were compared by their dots |
| Fix | That memory comes too. A live row with a number that the folder has dropped counts as shared, and one whose id either side may have forgotten is in doubt |
| Test | Case `tools-08`; `import_search` repeats adds before and after |
| Cost | Format 5. See [the design](../imports-in-doubt.md) |
