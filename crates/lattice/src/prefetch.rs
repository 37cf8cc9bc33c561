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
    let Some(last) = length.checked_sub(1) else { return };
    // A chain of iterators would take more instructions than the requests do.
    let mut offset = 0;
    while offset < last {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
        offset += CACHE_LINE;
    }
    branches::prefetch_read_data::<u8, 0>(start.wrapping_add(last));
}

/// The same for the room that so many more bytes would take in a buffer. It may be in another core's cache.
#[inline(always)]
pub fn prefetch_room(buffer: &Vec<u8>, bytes: usize) {
    let (end, mut offset) = (buffer.capacity().min(buffer.len() + bytes), buffer.len());
    while offset < end {
        branches::prefetch_write_data::<u8, 0>(buffer.as_ptr().wrapping_add(offset));
        offset += CACHE_LINE;
    }
}
