//! Knobs and a tracer of stalls, for experiments.
use std::time::{Duration, Instant};
pub fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| $crate::lab::knob($name, $default));
        *VALUE
    }};
}
fn cpu() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
pub fn stall(kind: &str, wall: Duration, cpu: Duration) {
    if wall > Duration::from_millis(4) {
        let at = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        let line = format!("STALL {kind} {at} {} {}\n", wall.as_millis(), cpu.as_millis());
        eprint!("{line}");
    }
}
pub struct Span(&'static str, Instant, Duration);
pub fn span(kind: &'static str) -> Span {
    Span(kind, Instant::now(), cpu())
}
impl Drop for Span {
    fn drop(&mut self) {
        if self.1.elapsed() > Duration::from_millis(4) {
            stall(self.0, self.1.elapsed(), cpu() - self.2);
        }
    }
}
