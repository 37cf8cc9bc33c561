# The repeat of a carried decrease got `id_reused`

Status: fixed. No release had it. It was a lead from reading the code.

**How it showed.** A decrease was carried over an erase, and a session read the list. It then repeated the decrease at a replica that lacked it, and was told that the id belonged to another request. The decrease had counted.

**Cause.** A carried row keeps its request's hash where a batch does, so the read's token named it as a batch. The repeat was no batch, and so seemed to differ.

**Fix.** A name that is about no one item is compared by its hash alone (`Name::may_be`). The repeat now waits for its first copy, as any other does.

**Test.** `a_token_that_was_shown_a_carried_decrease_tells_its_repeat_from_a_reused_id`.

**Cost.** At a replica that lacks a batch, one in 65,536 single edits that reuse its id is not refused for that. That was already so for another batch.
