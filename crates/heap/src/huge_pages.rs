use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

pub const HUGE: usize = 2 << 20;

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Region { pub start: u64, pub end: u64, categories: u64 }

#[repr(C)]
#[derive(Default)]
struct Scan { size: u64, flags: u64, start: u64, end: u64, walk_end: u64, vec: u64, vec_len: u64, max_pages: u64, inverted: u64, mask: u64, any_of: u64, returned: u64 }

pub fn scan(huge: bool) -> io::Result<BTreeMap<usize, usize>> {
    const FILE: u64 = 1 << 2; const PRESENT: u64 = 1 << 3; const ZERO: u64 = 1 << 5; const IS_HUGE: u64 = 1 << 6;
    let file = File::open("/proc/self/pagemap")?;
    let mut regions = [Region::default(); 512];
    let mut frames = BTreeMap::new();
    let (mut start, end) = (0, (1u64 << 47) - 4096);
    while start < end {
        let mut scan = Scan { size: 96, start, end, vec: regions.as_mut_ptr() as u64, vec_len: 512, inverted: FILE | ZERO | if huge { 0 } else { IS_HUGE }, mask: FILE | ZERO | IS_HUGE | PRESENT, returned: PRESENT, ..Scan::default() };
        let found = unsafe { libc::ioctl(file.as_raw_fd(), 0xC060_6610, &raw mut scan) };
        let found = usize::try_from(found).map_err(|_| io::Error::last_os_error())?;
        for region in &regions[..found] {
            let (mut at, end) = (region.start as usize, region.end as usize);
            while at < end {
                let frame = at / HUGE * HUGE;
                let next = end.min(frame + HUGE);
                *frames.entry(frame).or_default() += next - at;
                at = next;
            }
        }
        start = scan.walk_end;
    }
    Ok(frames)
}
