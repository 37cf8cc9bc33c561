//! Ports that stay a cluster's own, also while one of its nodes is down.
//!
//! A port that the system hands out could go to some outgoing connection before a killed node comes
//! back. So free ports are taken from below that range, in blocks. A cluster owns a block for as long
//! as it listens on the block's first port, which keeps clusters of different processes apart.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use tokio::net::TcpSocket;

/// The cases in `tests/cases` take those above, without asking.
const RANGE: Range<u16> = 12_000..20_000;
const BLOCK: u16 = 32;

pub struct Ports {
    ports: Vec<u16>,
    _blocks: Vec<TcpListener>,
}

impl Ports {
    pub fn from(first: u16, count: usize) -> Result<Self> {
        let ports: Vec<u16> = (first..=u16::MAX).take(count).collect();
        ensure!(first > 0 && ports.len() == count, "there are not {count} ports from {first} up");
        for &port in &ports {
            probe(port).with_context(|| {
                let last = ports[count - 1];
                format!(
                    "the cluster needs ports {first} to {last}; choose others with --port, or free {port}"
                )
            })?;
        }
        Ok(Self { ports, _blocks: Vec::new() })
    }

    pub fn free(count: usize) -> Result<Self> {
        let mut candidates: Vec<u16> = RANGE.step_by(BLOCK.into()).collect();
        candidates.shuffle(&mut rand::rng());
        let (mut ports, mut blocks) = (Vec::new(), Vec::new());
        while ports.len() < count {
            let first = candidates.pop().with_context(|| format!("cannot find {count} free ports"))?;
            if let Ok(block) = listen(first) {
                blocks.push(block);
                ports.extend((first + 1..first + BLOCK).filter(|&port| probe(port).is_ok()));
            }
        }
        Ok(Self { ports, _blocks: blocks })
    }

    pub fn address(&self, index: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.ports[index]).into()
    }
}

/// It must not listen. A child that another thread is starting shares the socket until it runs its program, and the
/// port would be in use for that long.
fn probe(port: u16) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}

fn listen(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::thread;

    use super::*;

    #[test]
    fn a_free_port_can_be_used_at_once_while_other_threads_start_programs() {
        let start_programs = || (0..300).for_each(|_| _ = Command::new("true").status().unwrap());
        let others = [(); 4].map(|()| thread::spawn(start_programs));
        while !others.iter().all(|it| it.is_finished()) {
            let ports = Ports::free(1).unwrap();
            listen(*ports.ports.last().unwrap()).unwrap();
        }
    }
}
