//! Getting a TCP connection to an address, directly or through an HTTP `CONNECT` proxy.
//!
//! The kernel repeats an unanswered dial after one second, then two, then four, so a dial begun during a cut
//! may outlast it by far. Fresh attempts therefore race it, and one of them gets through soon after the heal.
//!
//! A busy proxy is as silent as a cut, and each further attempt makes it busier. So the more members share a
//! proxy, the more slowly each of them races.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, timeout};

use crate::carrier::fit_narrow_paths;
use crate::names;

const ATTEMPT_EVERY: Duration = Duration::from_millis(200);
const INTERVAL_PER_MEMBER: Duration = Duration::from_millis(10);
/// The first attempt lasts this long, for the sake of slow links and busy machines.
const PATIENCE: Duration = Duration::from_secs(4);
/// The others give up after so many intervals, which keeps few sockets open.
const HASTE: f64 = 2.75;
const LONGEST_PROXY_ANSWER: usize = 4096;

pub(crate) struct Dialler {
    name: String,
    proxy: Option<String>,
    members: AtomicUsize,
}

impl Dialler {
    pub fn new(name: &str, proxy: Option<&str>) -> Self {
        Self { name: name.into(), proxy: proxy.map(String::from), members: AtomicUsize::new(0) }
    }

    pub fn set_members(&self, members: usize) {
        self.members.store(members, Relaxed);
    }

    /// Between two attempts.
    pub fn interval(&self) -> Duration {
        let sharing = if self.proxy.is_some() { self.members.load(Relaxed) } else { 0 };
        ATTEMPT_EVERY.max(INTERVAL_PER_MEMBER * sharing as u32)
    }

    pub async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        let doors = names::resolve(self.proxy.as_deref().unwrap_or(address)).await?;
        timeout(PATIENCE, self.race(address, doors)).await?
    }

    async fn race(&self, address: &str, mut doors: Vec<SocketAddr>) -> io::Result<TcpStream> {
        let request = format!("CONNECT {address} HTTP/1.1\r\nHost: {address}\r\nFrom: {}\r\n\r\n", self.name);
        let request = self.proxy.is_some().then_some(request);
        let mut attempts = JoinSet::new();
        attempts.spawn(timeout(PATIENCE, attempt(doors.clone(), request.clone())));
        let interval = self.interval();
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

/// To the first of these that takes it.
async fn connect(doors: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut connected = Err(io::Error::other("its name has no address"));
    for &door in doors {
        connected = async {
            let socket = if door.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            fit_narrow_paths(SockRef::from(&socket))?;
            socket.connect(door).await
        }
        .await;
        if connected.is_ok() {
            break;
        }
    }
    connected
}

async fn attempt(doors: Vec<SocketAddr>, proxy_request: Option<String>) -> io::Result<TcpStream> {
    let mut socket = connect(&doors).await?;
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
fn only_a_large_cluster_behind_a_proxy_races_more_slowly() {
    let millis = |proxy, members| {
        let dialler = Dialler::new("west-1", proxy);
        dialler.set_members(members);
        dialler.interval().as_millis()
    };
    assert_eq!(
        [millis(None, 300), millis(Some("proxy:1"), 20), millis(Some("proxy:1"), 300)],
        [200, 200, 3000]
    );
}

/// See `journal/hundreds-of-nodes.md`.
#[tokio::test]
#[should_panic(expected = "makes it busier")]
async fn known_issue_a_proxy_that_is_too_busy_to_answer_is_dialled_again_and_again() {
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let door = proxy.local_addr().unwrap();
    let (dialler, mut taken) = (Dialler::new("west-1", Some(&door.to_string())), Vec::new());
    let take_ten = async {
        while taken.len() < 10 {
            taken.extend(proxy.accept().await.ok());
        }
    };
    tokio::select! {
        _ = dialler.race("127.0.0.1:1", vec![door]) => {}
        _ = timeout(Duration::from_secs(60), take_ten) => {}
    }
    assert!(taken.len() < 10, "each further dial makes it busier");
}
