# A token did not read back as it was read

The fuzzer `token` found it.

**How it showed.** Bytes with a filter of items, but no edits for it to describe, gave a token that lost the filter when it was written. No node writes such bytes, and a caller cannot seal them, so no answer was wrong.

**Fix.** Reading drops that filter too.

**Test.** `a_token_with_a_filter_of_no_edits_reads_back_as_it_was_read`.
