//! Queues of changes are bounded by a count, and a change may be a megabyte. So a long one counts as many.

/// What a usual change takes in a queue.
pub const USUAL_BYTES: usize = 256;

/// How many usual changes one of this length stands for.
pub fn of_bytes(bytes: usize) -> usize {
    1 + bytes / USUAL_BYTES
}
