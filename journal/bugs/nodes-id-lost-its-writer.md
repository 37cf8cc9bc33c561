# A writer's repeat expired in minutes if a node had made its id

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** An add with a `writer` and no id was repeated under the id of its answer, and got `id_expired`.

**Cause.** A node's id left only a watermark, with or without a writer.

**Fix.** A first copy with a writer keeps its id whole.

**Test.** `tests/cases/replica-09`.

**Cost.** 11 bytes for each such edit, for 30 days.
