//! Asking for memory before it is needed. The lattice has its like, but the benchmark shares no code with what it checks.

const CACHE_LINE: usize = 64;

/// Starts to bring a value's own bytes into the processor's cache, and does not wait for them.
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let before = start.addr() % CACHE_LINE;
    for offset in (0..before + size_of_val(value)).step_by(CACHE_LINE) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_sub(before).wrapping_add(offset));
    }
}
