//! mimalloc, with a stack of freed blocks for each thread and size in front of it.
//!
//! mimalloc hands out all of a page's free blocks before it reuses one, and each links to the next. So in a heap that
//! eviction has left full of holes, most allocations wait for memory. The block that was freed last is still in the
//! processor's cache. See journal/cold-memory.md.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use libmimalloc_sys::{
    mi_free, mi_malloc, mi_malloc_aligned, mi_realloc_aligned, mi_zalloc, mi_zalloc_aligned,
};

/// `mi_malloc` gives that to any block of at least this size, as C requires.
const ALIGNMENT: usize = 16;
/// The sizes of mimalloc's own classes, so rounding up to them wastes nothing more.
const SIZES: [usize; 20] =
    [16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024];
const MAX_SIZE: usize = SIZES[SIZES.len() - 1];
const MAX_SPARES: usize = u8::MAX as usize;
/// For each class. With that, a thread keeps 0.3 MiB at most.
const MAX_SPARE_BYTES: usize = 16 << 10;

/// An index into [`SIZES`].
#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

impl Class {
    /// By size, in steps of [`ALIGNMENT`].
    const BY_STEPS: [u8; MAX_SIZE / ALIGNMENT + 1] = {
        let (mut classes, mut steps) = ([0; _], 1);
        while steps < classes.len() {
            let last = classes[steps - 1];
            classes[steps] = last + (steps * ALIGNMENT > SIZES[last as usize]) as u8;
            steps += 1;
        }
        classes
    };

    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let is_small = layout.size() <= MAX_SIZE && layout.align() <= ALIGNMENT;
        is_small.then(|| Self(Self::BY_STEPS[layout.size().div_ceil(ALIGNMENT)].into()))
    }

    #[inline]
    fn size(self) -> usize {
        SIZES[self.0]
    }
}

/// Blocks that nobody uses. Each is mimalloc's, and has the whole size of its class.
struct Spares {
    counts: [Cell<u8>; SIZES.len()],
    blocks: [[Cell<*mut u8>; MAX_SPARES]; SIZES.len()],
}

thread_local! {
    static SPARES: Spares = const {
        Spares {
            counts: [const { Cell::new(0) }; _],
            blocks: [const { [const { Cell::new(ptr::null_mut()) }; _] }; _],
        }
    };
}

impl Spares {
    #[inline]
    fn take(&self, Class(class): Class) -> Option<*mut u8> {
        let count = self.counts[class].get().checked_sub(1)?;
        self.counts[class].set(count);
        Some(self.blocks[class][usize::from(count)].get())
    }

    /// Says whether there was room.
    #[inline]
    fn keep(&self, class: Class, block: *mut u8) -> bool {
        let count = self.counts[class.0].get();
        let has_room = usize::from(count) < MAX_SPARES && usize::from(count) * class.size() < MAX_SPARE_BYTES;
        if has_room {
            self.blocks[class.0][usize::from(count)].set(block);
            self.counts[class.0].set(count + 1);
        }
        has_room
    }
}

impl Drop for Spares {
    fn drop(&mut self) {
        for class in (0..SIZES.len()).map(Class) {
            while let Some(block) = self.take(class) {
                // SAFETY: it is mimalloc's, and nobody uses it.
                unsafe { mi_free(block.cast()) }
            }
        }
    }
}

pub struct Allocator;

// SAFETY: a block whose layout has a class always has that class's whole size, and `ALIGNMENT`. So it fits any other
// layout of the class. All other blocks are left to mimalloc, which lets any thread free them.
unsafe impl GlobalAlloc for Allocator {
    // A copy in each caller would be cold code.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match Class::of(layout) {
            Some(class) => match SPARES.try_with(|spares| spares.take(class)) {
                Ok(Some(block)) => block,
                _ => unsafe { mi_malloc(class.size()).cast() },
            },
            // `mi_malloc_aligned` would add the alignment to the size, and so often take the next class.
            None if layout.align() <= ALIGNMENT => unsafe { mi_malloc(layout.size()).cast() },
            None => unsafe { mi_malloc_aligned(layout.size(), layout.align()).cast() },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let size = Class::of(layout).map_or(layout.size(), Class::size);
        if layout.align() <= ALIGNMENT {
            unsafe { mi_zalloc(size).cast() }
        } else {
            unsafe { mi_zalloc_aligned(size, layout.align()).cast() }
        }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let keep = |class| SPARES.try_with(|spares| spares.keep(class, block)).unwrap_or(false);
        if !Class::of(layout).is_some_and(keep) {
            unsafe { mi_free(block.cast()) }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this is a valid layout.
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (Class::of(layout), Class::of(wanted)) {
            (None, None) => unsafe { mi_realloc_aligned(block.cast(), size, layout.align()).cast() },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_size_has_the_least_class_that_holds_it() {
        for size in 1..=MAX_SIZE + 1 {
            let class = Class::of(Layout::from_size_align(size, 1).unwrap());
            assert_eq!(class.map(Class::size), SIZES.into_iter().find(|it| *it >= size));
        }
    }

    #[test]
    fn the_block_that_was_freed_last_is_used_next() {
        let layout = |size| Layout::from_size_align(size, 8).unwrap();
        unsafe {
            let blocks = [(); 3].map(|()| Allocator.alloc(layout(40)));
            blocks.iter().for_each(|block| Allocator.dealloc(*block, layout(40)));
            assert_eq!([(); 3].map(|()| Allocator.alloc(layout(48))), [blocks[2], blocks[1], blocks[0]]);
        }
    }

    proptest! {
        /// Each step replaces or resizes one of a few blocks. Each block is filled with its own number.
        #[test]
        fn blocks_are_aligned_and_keep_their_bytes(
            steps in prop::collection::vec((0..8u8, 0..3, prop_oneof![1..70usize, 1..1300usize], 0..7), 0..500)
        ) {
            let mut blocks = [None::<(*mut u8, Layout)>; 8];
            let holds = |block, size, byte| unsafe { std::slice::from_raw_parts(block, size) } == vec![byte; size];
            for (number, how, size, shift) in steps {
                let (old, mut layout) = (blocks[usize::from(number)], Layout::from_size_align(size, 1usize << shift)?);
                let block = unsafe {
                    if let Some((block, old)) = old {
                        prop_assert!(holds(block, old.size(), number + 1));
                        if how != 0 {
                            Allocator.dealloc(block, old);
                        }
                    }
                    let (block, known, byte) = match (how, old) {
                        (0, Some((block, old))) => {
                            layout = Layout::from_size_align(size, old.align())?;
                            (Allocator.realloc(block, old, size), size.min(old.size()), number + 1)
                        }
                        (1, _) => (Allocator.alloc_zeroed(layout), size, 0),
                        _ => (Allocator.alloc(layout), 0, 0),
                    };
                    prop_assert!(block.addr() % layout.align() == 0 && holds(block, known, byte));
                    block.write_bytes(number + 1, size);
                    block
                };
                blocks[usize::from(number)] = Some((block, layout));
            }
        }
    }
}
