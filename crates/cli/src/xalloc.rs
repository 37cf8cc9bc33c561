#![allow(unsafe_code)]
use std::alloc::{GlobalAlloc, Layout};
use std::cell::UnsafeCell;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
unsafe extern "C" { fn mi_malloc(s: usize) -> *mut u8; fn mi_free(p: *mut u8); fn mi_realloc(p: *mut u8, s: usize) -> *mut u8; fn getenv(n: *const u8) -> *const u8; }
static MODE: AtomicU8 = AtomicU8::new(9);
#[inline(always)] fn mode() -> u8 { let m = MODE.load(Relaxed); if m != 9 { m } else { init() } }
#[cold] fn init() -> u8 { let p = unsafe { getenv(b"XA\0".as_ptr()) }; let m = if p.is_null() { 0 } else { unsafe { *p - b'0' } }; MODE.store(m, Relaxed); m }
const MAX: usize = 32768; const D: usize = 255;
#[derive(Clone, Copy)] struct Stack { n: usize, p: [*mut u8; D] }
thread_local! { static C: UnsafeCell<[Stack; 44]> = const { UnsafeCell::new([Stack { n: 0, p: [std::ptr::null_mut(); D] }; 44]) }; }
#[inline(always)] fn class(s: usize) -> (usize, usize) {
    if s <= 64 { let c = s.div_ceil(16); return (c, c * 16); }
    let b = (s - 1).ilog2() as usize; let q = (s - 1) >> (b - 2);
    ((b - 6) * 4 + q + 1, (q + 1) << (b - 2))
}
pub struct X;
unsafe impl GlobalAlloc for X {
    #[inline] unsafe fn alloc(&self, l: Layout) -> *mut u8 { unsafe {
        if mode() == 0 || l.align() > 8 { return mimalloc::MiMalloc.alloc(l); }
        if mode() == 1 || l.size() > MAX { return mi_malloc(l.size()); }
        let (c, s) = class(l.size());
        C.with(|it| { let st = &mut (*it.get())[c]; if st.n > 0 { st.n -= 1; st.p[st.n] } else { mi_malloc(s) } })
    } }
    #[inline] unsafe fn dealloc(&self, p: *mut u8, l: Layout) { unsafe {
        if mode() < 2 || l.align() > 8 || l.size() > MAX { return mi_free(p); }
        let (c, s) = class(l.size());
        C.with(|it| { let st = &mut (*it.get())[c]; if st.n < D && st.n * s < 1 << 17 { st.p[st.n] = p; st.n += 1 } else { mi_free(p) } })
    } }
    unsafe fn alloc_zeroed(&self, l: Layout) -> *mut u8 { unsafe {
        if mode() == 0 || l.size() > MAX { return mimalloc::MiMalloc.alloc_zeroed(l); }
        let p = self.alloc(l); p.write_bytes(0, l.size()); p
    } }
    unsafe fn realloc(&self, p: *mut u8, l: Layout, n: usize) -> *mut u8 { unsafe {
        if mode() == 0 || l.align() > 8 { return mimalloc::MiMalloc.realloc(p, l, n); }
        if mode() == 1 || n > MAX && l.size() > MAX { return mi_realloc(p, n); }
        if n <= MAX && l.size() <= MAX && class(n) == class(l.size()) { return p; }
        let q = self.alloc(Layout::from_size_align_unchecked(n, l.align())); q.copy_from_nonoverlapping(p, n.min(l.size())); self.dealloc(p, l); q
    } }
}
