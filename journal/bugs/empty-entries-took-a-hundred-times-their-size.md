# Refused batches took a hundred times their size

Found by a model testing the node's guards.

**How it showed.** A gRPC batch of 520,000 empty edits raised a node's peak by 108 MiB before it was refused. 24 of them took a node past its budget.

**Cause.** prost bounds no repeated field, and the count came after decoding.

**Fix.** The fields of a message over 16 KiB are counted in its bytes first.

**Test.** `ingress-06`, and the test in `decoding.rs`.
