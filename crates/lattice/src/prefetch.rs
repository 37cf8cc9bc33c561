//! Asking for memory before it is needed.

const CACHE_LINE: usize = 64;

/// What an object is about to be used for. Each use leaves some of its memory alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    View,
    Edit,
    Anything,
}

/// Starts to bring a value's own bytes into the processor's cache, and does not wait for them.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, length) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    if length > 0 {
        for offset in (0..length - 1).step_by(CACHE_LINE).chain([length - 1]) {
            branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
        }
    }
}
