use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;

use libmimalloc_sys as mi;
use crate::trial::{MODE, DEPTH_NOW};

const ALIGNMENT: usize = 16;
const SIZES: [usize; 20] = [16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024];
const MAX_SIZE: usize = SIZES[SIZES.len() - 1];
const DEPTH: usize = 255;
const CLASSES: [u8; MAX_SIZE / ALIGNMENT + 1] = {
    let (mut classes, mut step) = ([0; _], 1);
    while step < classes.len() {
        classes[step] = classes[step - 1] + (step * ALIGNMENT > SIZES[classes[step - 1] as usize]) as u8;
        step += 1;
    }
    classes
};

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    (layout.size() <= MAX_SIZE && layout.align() <= ALIGNMENT).then(|| CLASSES[layout.size().div_ceil(ALIGNMENT)].into())
}

struct Spares {
    counts: [Cell<u8>; SIZES.len()],
    blocks: [[Cell<*mut u8>; DEPTH]; SIZES.len()],
}

thread_local! {
    static SPARES: Spares = const { Spares { counts: [const { Cell::new(0) }; _], blocks: [const { [const { Cell::new(ptr::null_mut()) }; _] }; _] } };
}

impl Spares {
    #[inline]
    fn take(&self, class: usize) -> Option<*mut u8> {
        let count = self.counts[class].get().checked_sub(1)?;
        self.counts[class].set(count);
        Some(self.blocks[class][usize::from(count)].get())
    }
    #[inline]
    fn keep(&self, class: usize, block: *mut u8) -> bool {
        let count = self.counts[class].get();
        if count >= DEPTH_NOW.load(Relaxed) { return false }
        self.blocks[class][usize::from(count)].set(block);
        self.counts[class].set(count + 1);
        true
    }
}

pub struct Allocator;

unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let mode = MODE.load(Relaxed);
        unsafe {
            if mode == 0 || layout.align() > ALIGNMENT { return mi::mi_malloc_aligned(layout.size().max(16), layout.align()).cast() }
            if mode == 2 && let Some(class) = class_of(layout) && let Some(block) = SPARES.with(|it| it.take(class)) { return block }
            mi::mi_malloc(layout.size().max(16)).cast()
        }
    }
    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { mi::mi_zalloc_aligned(layout.size().max(16), layout.align()).cast() }
    }
    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if MODE.load(Relaxed) == 2 && let Some(class) = class_of(layout) && SPARES.with(|it| it.keep(class, block)) { return }
        unsafe { mi::mi_free(block.cast()) }
    }
    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            let new = Layout::from_size_align_unchecked(size, layout.align());
            if MODE.load(Relaxed) == 2 && let Some(class) = class_of(layout) {
                if class_of(new) == Some(class) { return block }
                let moved = self.alloc(new);
                ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                self.dealloc(block, layout);
                return moved;
            }
            mi::mi_realloc_aligned(block.cast(), size.max(16), layout.align()).cast()
        }
    }
}
