# An import passed over the claim of a removed item

A model testing the operator's tools found it.

**How it showed.** Ann won milk and took it off the list. After a restore the import named no claim and exited with 0, and Bob won milk.

**Cause.** The import went over the names that have rows in either copy. A claim outlives the rows of its item.

**Fix.** It goes over the folder's claims too. The command that it prints adds the item, claims it and removes it.

**Test.** `imports-06`, and `import_heal.rs`.

**Cost.** None.
