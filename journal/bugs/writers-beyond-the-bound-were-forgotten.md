# Writers beyond 131,072 were forgotten, and their repeats counted twice

Status: fixed from format 7 on. It was found by a model testing edits and their bounds on real processes.

**How it showed.** 135,000 devices each added 1 to a counter while a region was down. After the collection, 3,928 repeats got `too_large`. Repeats at an old disk counted again, with no dispute.

**Cause.** Replicas refuse a new writer only once a collection has noted 65,536. The collection noted at most twice that, and dropped the rest in silence.

**Fix.** A collection remembers every writer that has an edit which can stand. The cap stays for writers of removes, which are never refused and take nothing more when repeated. No writer expires while a replica is left out.

**Test.** `every_writer_that_has_counted_is_remembered`, and the searches with tiny bounds.

**Cost.** About 100 bytes of memory for each such writer. Their number is bounded by the edits that an object can take between two collections.
