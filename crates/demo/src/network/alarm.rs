//! Wakes a poll at an instant. Linux rounds a poll's own timeout up to a whole millisecond, which
//! would add as much to every round trip, so there a timer descriptor does the waking.

pub use platform::Alarm;

#[cfg(target_os = "linux")]
mod platform {
    use std::io;
    use std::os::fd::{AsRawFd, OwnedFd};
    use std::time::{Duration, Instant};

    use mio::unix::SourceFd;
    use mio::{Interest, Registry, Token};
    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };

    pub struct Alarm {
        timer: OwnedFd,
        set_for: Option<Instant>,
    }

    impl Alarm {
        pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
            registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
            Ok(Self { timer, set_for: None })
        }

        /// Returns the timeout to give to the poll.
        pub fn set(&mut self, at: Instant) -> Option<Duration> {
            let wait = at.saturating_duration_since(Instant::now());
            if wait.is_zero() {
                return Some(wait);
            }
            if self.set_for != Some(at) {
                let value = Timespec { tv_sec: wait.as_secs() as _, tv_nsec: wait.subsec_nanos().into() };
                let once = Itimerspec { it_interval: Timespec::default(), it_value: value };
                if timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).is_err() {
                    return Some(wait);
                }
                self.set_for = Some(at);
            }
            None
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use std::time::{Duration, Instant};

    pub struct Alarm;

    impl Alarm {
        pub fn new(_: &mio::Registry, _: mio::Token) -> std::io::Result<Self> {
            Ok(Self)
        }

        /// Returns the timeout to give to the poll.
        pub fn set(&mut self, at: Instant) -> Option<Duration> {
            Some(at.saturating_duration_since(Instant::now()))
        }
    }
}
