//! Getting a TCP connection to an address, directly or through an HTTP `CONNECT` proxy.
//!
//! The kernel repeats an unanswered dial after one second, then two, then four, so a dial begun during a cut
//! may outlast it by far. Fresh attempts therefore race it, and one of them gets through soon after the heal.
//!
//! A busy proxy is as silent as a cut, and each further attempt makes it busier. So attempts through a proxy come no
//! faster than it has lately answered.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, timeout};

use crate::names;

const ATTEMPT_EVERY: Duration = Duration::from_millis(200);
/// The first attempt lasts this long, for the sake of slow links and busy machines.
const PATIENCE: Duration = Duration::from_secs(4);
/// The others give up after so many intervals, which keeps few sockets open.
const HASTE: f64 = 2.75;
const SLOWNESS_HALF_LIFE: Duration = Duration::from_secs(5);
const LONGEST_PROXY_ANSWER: usize = 4096;

pub(crate) struct Dialler {
    name: String,
    proxy: Option<String>,
    slowness: Mutex<Slowness>,
}

/// How long the proxy has lately taken to connect, and when it last did.
struct Slowness(Duration, Instant);

impl Slowness {
    fn at(&self, now: Instant) -> Duration {
        self.0.mul_f64(0.5_f64.powf((now - self.1).div_duration_f64(SLOWNESS_HALF_LIFE)))
    }

    fn note(&mut self, took: Duration, now: Instant) {
        *self = Self((self.at(now) + took) / 2, now);
    }

    fn interval(&self, now: Instant) -> Duration {
        ATTEMPT_EVERY.max(3 * self.at(now))
    }
}

impl Dialler {
    pub fn new(name: &str, proxy: Option<&str>) -> Self {
        let slowness = Mutex::new(Slowness(Duration::ZERO, Instant::now()));
        Self { name: name.into(), proxy: proxy.map(String::from), slowness }
    }

    pub async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        let doors = names::resolve(self.proxy.as_deref().unwrap_or(address)).await?;
        let began = Instant::now();
        let socket = timeout(PATIENCE, self.race(address, doors)).await??;
        if self.proxy.is_some() {
            self.slowness.lock().note(began.elapsed(), Instant::now());
        }
        Ok(socket)
    }

    async fn race(&self, address: &str, mut doors: Vec<SocketAddr>) -> io::Result<TcpStream> {
        let request = format!("CONNECT {address} HTTP/1.1\r\nHost: {address}\r\nFrom: {}\r\n\r\n", self.name);
        let request = self.proxy.is_some().then_some(request);
        let mut attempts = JoinSet::new();
        attempts.spawn(timeout(PATIENCE, attempt(doors.clone(), request.clone())));
        let interval = self.slowness.lock().interval(Instant::now());
        let mut next = interval_at(Instant::now() + interval, interval);
        next.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some(ended) = attempts.join_next() => if let Ok(Ok(answer)) = ended {
                    return answer;
                },
                _ = next.tick() => {
                    // A name may have one address that hangs and another that works.
                    let shift = doors.len().min(1);
                    doors.rotate_left(shift);
                    attempts.spawn(timeout(interval.mul_f64(HASTE), attempt(doors.clone(), request.clone())));
                }
            }
        }
    }
}

async fn attempt(doors: Vec<SocketAddr>, proxy_request: Option<String>) -> io::Result<TcpStream> {
    let mut socket = TcpStream::connect(&doors[..]).await?;
    socket.set_nodelay(true)?;
    let Some(request) = proxy_request else { return Ok(socket) };
    socket.write_all(request.as_bytes()).await?;
    // The peer says nothing until it is greeted, so all that comes is the proxy's.
    let mut answer = Vec::with_capacity(128);
    while !answer.windows(4).any(|bytes| bytes == b"\r\n\r\n") {
        if answer.len() > LONGEST_PROXY_ANSWER || socket.read_buf(&mut answer).await? == 0 {
            return Err(io::Error::other("the proxy gave no answer"));
        }
    }
    let answer = String::from_utf8_lossy(&answer);
    let status = answer.lines().next().unwrap_or_default();
    match status.split(' ').nth(1) {
        Some("200") => Ok(socket),
        Some("502" | "503" | "504") => Err(io::Error::other(format!("the proxy says {status}"))),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, format!("the proxy says {status}"))),
    }
}

#[test]
fn attempts_slow_down_only_while_the_proxy_is_slow() {
    let now = Instant::now();
    let mut slowness = Slowness(Duration::ZERO, now);
    slowness.note(Duration::from_millis(60), now);
    assert_eq!(slowness.interval(now), ATTEMPT_EVERY);
    slowness.note(Duration::from_secs(1), now);
    assert!(slowness.interval(now) > Duration::from_secs(1));
    assert_eq!(slowness.interval(now + 4 * SLOWNESS_HALF_LIFE), ATTEMPT_EVERY);
}
