//! Moves the filled parts of the heap to huge pages, so that a worker misses the TLB less dearly.
//!
//! The allocator never asks for them itself. Whoever first touched one would wait for all of it, for over 5 ms on some
//! virtual machines, and a barely used one would take 2 MiB. So a background thread finds the *ranges*, each the size
//! of a huge page, that are nearly full, and has the kernel copy them. That needs Linux 6.7. See journal/cold-memory.md.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

const RANGE_BYTES: usize = 2 << 20;
/// The rest of the range becomes resident too.
const MIN_RESIDENT_BYTES: usize = RANGE_BYTES / 8 * 7;
const SCAN_EVERY: Duration = Duration::from_secs(3);
/// Whoever touches a range during its copy waits, about 1 ms. So the thread rests this many times as long as it has worked.
const REST: u32 = 9;

/// Runs until the kernel refuses. It makes no huge page while `has_room` says that memory is short.
pub fn keep_collapsing(has_room: impl Fn() -> bool) -> io::Result<Infallible> {
    refuse_unasked();
    let pagemap = File::open("/proc/self/pagemap")?;
    let mut earlier = Vec::new();
    loop {
        std::thread::sleep(SCAN_EVERY);
        let full = then_rest(|| nearly_full_ranges(&pagemap))?;
        // One that was not full before may be a buffer that is soon freed.
        for &range in full.iter().filter(|it| earlier.binary_search(*it).is_ok()).take_while(|_| has_room()) {
            // Other errors are about this range. This one may mean that the machine has no huge page free.
            if then_rest(|| collapse(range)).is_err_and(|error| error.kind() == io::ErrorKind::OutOfMemory) {
                break;
            }
        }
        earlier = full;
    }
}

fn then_rest<T>(work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    std::thread::sleep(began.elapsed() * REST);
    result
}

/// A kernel that is set to `always` gives huge pages at the first touch. Before Linux 6.18 it goes on doing so.
fn refuse_unasked() {
    const EXCEPT_ADVISED: libc::c_ulong = 1 << 1;
    let (yes, unused): (libc::c_ulong, libc::c_ulong) = (1, 0);
    // SAFETY: it takes only numbers.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, yes, EXCEPT_ADVISED, unused, unused) };
}

fn collapse(range: usize) -> io::Result<()> {
    const MADV_COLLAPSE: i32 = 25;
    // SAFETY: this changes no byte that a program can see, whatever is at that address by now.
    unsafe { advise(range, MADV_COLLAPSE) }
}

unsafe fn advise(range: usize, advice: i32) -> io::Result<()> {
    let has_failed = unsafe { libc::madvise(range as *mut _, RANGE_BYTES, advice) } != 0;
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Those of the process's own memory that still have small pages, in order.
fn nearly_full_ranges(pagemap: &File) -> io::Result<Vec<usize>> {
    let mut resident = BTreeMap::<usize, usize>::new();
    for_each_run_of_small_pages(pagemap, |start, end| {
        for range in (start - start % RANGE_BYTES..end).step_by(RANGE_BYTES) {
            *resident.entry(range).or_default() += end.min(range + RANGE_BYTES) - start.max(range);
        }
    })?;
    resident.retain(|_, bytes| *bytes >= MIN_RESIDENT_BYTES);
    Ok(resident.into_keys().collect())
}

/// The kernel's `pm_scan_arg`. See PAGEMAP_SCAN(2const).
#[repr(C)]
#[derive(Default)]
struct Scan {
    size: u64,
    flags: u64,
    start: u64,
    end: u64,
    walk_end: u64,
    vec: u64,
    vec_len: u64,
    max_pages: u64,
    category_inverted: u64,
    category_mask: u64,
    category_anyof_mask: u64,
    return_mask: u64,
}

fn for_each_run_of_small_pages(pagemap: &File, mut visit: impl FnMut(usize, usize)) -> io::Result<()> {
    const PRESENT: u64 = 1 << 3;
    const FILE_OR_ZERO_OR_HUGE: u64 = 1 << 2 | 1 << 5 | 1 << 6;
    const END_OF_ADDRESSES: u64 = (1 << 47) - RANGE_BYTES as u64;
    // Each has its start, its end and its categories.
    let mut runs = [[0u64; 3]; 256];
    let mut start = 0;
    while start < END_OF_ADDRESSES {
        let mut scan = Scan {
            size: size_of::<Scan>() as u64,
            start,
            end: END_OF_ADDRESSES,
            vec: runs.as_mut_ptr().expose_provenance() as u64,
            vec_len: runs.len() as u64,
            // The process's memory map is locked for that long.
            max_pages: 8192,
            category_inverted: FILE_OR_ZERO_OR_HUGE,
            category_mask: FILE_OR_ZERO_OR_HUGE | PRESENT,
            return_mask: PRESENT,
            ..Scan::default()
        };
        // SAFETY: the kernel writes only to `scan`, and to at most `vec_len` of the runs.
        let found =
            unsafe { libc::ioctl(pagemap.as_raw_fd(), libc::_IOWR::<Scan>(b'f'.into(), 16), &raw mut scan) };
        let found = usize::try_from(found).map_err(|_| io::Error::last_os_error())?;
        runs[..found].iter().for_each(|[start, end, _]| visit(*start as usize, *end as usize));
        start = scan.walk_end;
    }
    Ok(())
}

#[test]
fn only_a_range_that_is_nearly_full_of_small_pages_is_found() {
    let mut memory = vec![0u8; 40 * RANGE_BYTES];
    let skipped = memory.as_ptr().align_offset(RANGE_BYTES);
    let mut ranges = Vec::from_iter(memory[skipped..].chunks_exact_mut(RANGE_BYTES));
    let addresses = Vec::from_iter(ranges.iter().map(|it| it.as_ptr().addr()));
    // SAFETY: it changes no byte.
    addresses.iter().for_each(|range| _ = unsafe { advise(*range, libc::MADV_NOHUGEPAGE) });
    // These take several calls to scan.
    ranges[..30].iter_mut().for_each(|range| range[..MIN_RESIDENT_BYTES].fill(1));
    ranges[30][..RANGE_BYTES / 2].fill(1);
    std::hint::black_box(ranges);
    match nearly_full_ranges(&File::open("/proc/self/pagemap").unwrap()) {
        Err(error) if error.raw_os_error() == Some(libc::ENOTTY) => {
            eprintln!("skipped: this needs Linux 6.7")
        }
        found => {
            let ours = found.unwrap().into_iter().filter(|it| addresses.contains(it));
            assert_eq!(Vec::from_iter(ours), addresses[..30]);
        }
    }
}
