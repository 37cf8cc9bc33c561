# A writer's edit expired within minutes if a node had made its id

Status: fixed from format 7 on. It was found by a model testing edits and their bounds on real processes.

**How it showed.** An add with a `writer` and no id got `unknown`, and never counted. Five minutes later its repeat under the error's id got `id_expired`.

**Cause.** A list keeps one watermark for all ids that nodes have made. A repeat was held against that even with a writer, since its first copy might have had none.

**Fix.** An id that a node makes for a writer has a mark of its own, and is kept and judged as any writer's id is. To prefer the writer for every id would have let a repeat that gains one count twice.

**Test.** `counts-04`.

**Cost.** None.
