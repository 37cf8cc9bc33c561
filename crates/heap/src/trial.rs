//! Switches for one trial.
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};
use crate::huge_pages::{HUGE, scan};
pub static MODE: AtomicU8 = AtomicU8::new(0);
pub static DEPTH_NOW: AtomicU8 = AtomicU8::new(32);
fn advise(at: usize, length: usize, advice: i32) -> bool { unsafe { libc::madvise(at as _, length, advice) == 0 } }
fn split(frame: usize) { advise(frame, 4096, libc::MADV_DONTDUMP); advise(frame, 4096, libc::MADV_DODUMP); }
pub fn start() {
    let Some(path) = std::env::var_os("TRIAL") else { return };
    if !std::env::args().any(|it| it == "serve") { return }
    std::thread::Builder::new().name("trial".into()).spawn(move || {
        let scratch = unsafe { libc::mmap(std::ptr::null_mut(), 2 * HUGE, 3, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0) } as usize;
        let scratch = scratch.next_multiple_of(HUGE);
        advise(scratch, HUGE, libc::MADV_HUGEPAGE);
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        let line = maps.lines().find(|it| it.contains("r-xp")).unwrap();
        let (a, b) = line.split(' ').next().unwrap().split_once('-').unwrap();
        let (a, b) = (usize::from_str_radix(a, 16).unwrap().next_multiple_of(HUGE), usize::from_str_radix(b, 16).unwrap() / HUGE * HUGE);
        let mut last = String::new();
        loop {
            std::thread::sleep(Duration::from_millis(100));
            let told = std::fs::read_to_string(&path).unwrap();
            if told == last { continue }
            let n: Vec<usize> = told.split_whitespace().map(|it| it.parse().unwrap()).collect();
            last = told;
            MODE.store(n[0] as u8, Relaxed);
            DEPTH_NOW.store(n[1] as u8, Relaxed);
            if n[2] == 0 { scan(true).unwrap().into_keys().for_each(split) } else {
                let began = Instant::now();
                let frames = scan(false).unwrap();
                let scanned = began.elapsed();
                let mut eighths = [0; 9];
                frames.values().for_each(|it| eighths[it * 8 / HUGE] += 1);
                let mut times = Vec::new();
                for (frame, _) in frames.into_iter().filter(|it| it.1 * 8 / HUGE >= n[2]) {
                    if n[4] == 1 { advise(scratch, HUGE, 23); advise(scratch, HUGE, libc::MADV_DONTNEED); }
                    let began = Instant::now();
                    if advise(frame, HUGE, 25) { times.push(began.elapsed().as_micros()) }
                }
                times.sort();
                eprintln!("TRIAL {n:?} scan {scanned:?} eighths {eighths:?} collapsed {} median {:?} p90 {:?} max {:?}", times.len(), times.get(times.len() / 2), times.get(times.len() * 9 / 10), times.last());
            }
            if n[3] == 1 { let ok = advise(a, b - a, 25); eprintln!("TRIAL text {ok} {} {}", std::io::Error::last_os_error(), std::fs::read_to_string("/proc/self/smaps_rollup").unwrap().lines().filter(|it| it.contains("Huge") || it.contains("Pmd") || it.starts_with("Anonymous")).collect::<String>()); }
            else { advise(a, b - a, libc::MADV_NOHUGEPAGE); (a..b).step_by(HUGE).for_each(split); if n[3] == 0 { advise(a, b - a, 22); } advise(a, b - a, libc::MADV_HUGEPAGE); }
        }
    }).unwrap();
}
