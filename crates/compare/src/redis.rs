//! Redis with five durable copies: a primary and four replicas, each syncing every write to its append-only file.
//!
//! A list is a hash, an edit is `HINCRBY`, and a read `HGETALL`. Snapshots and rewrites of the file are off, so Redis
//! is charged for no compaction, and nothing delays its replication.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::drive::{Connection, Pace, Run, block_on, drive, metered};
use crate::machine::{Server, Setup, eventually, free_addresses};
use crate::work::{Lists, item_name};

const COPIES: usize = 5;
const SETTINGS: [[&str; 2]; 7] = [
    ["--bind", "127.0.0.1"],
    ["--appendonly", "yes"],
    ["--appendfsync", "always"],
    ["--save", ""],
    ["--auto-aof-rewrite-percentage", "0"],
    ["--repl-diskless-sync-delay", "0"],
    ["--client-output-buffer-limit", "replica 0 0 0"],
];

pub struct Redis {
    servers: Vec<Server>,
    /// The primary first.
    addresses: Vec<SocketAddr>,
    _dir: TempDir,
}

impl Redis {
    pub fn start(setup: &Setup, server: &Path) -> Result<Self> {
        let (dir, addresses) = (TempDir::with_prefix("redis-")?, free_addresses(COPIES)?);
        let start = |address: &SocketAddr| {
            let (port, mut command) = (address.port().to_string(), Command::new(server));
            let data = dir.path().join(&port);
            std::fs::create_dir(&data)?;
            command.args(["--port", &port]).arg("--dir").arg(&data).args(SETTINGS.as_flattened());
            if *address != addresses[0] {
                command.args(["--replicaof", "127.0.0.1", &addresses[0].port().to_string()]);
            }
            Server::start(&mut command, &data.join("log"))
        };
        let servers = setup.on_server_cores(None, || addresses.iter().map(start).collect())?;
        eventually(|| block_on(is_followed(addresses[0])))?;
        Ok(Self { servers, addresses, _dir: dir })
    }

    /// Adds 1 to items, after `earlier` passes over all of them, and ends when every copy shows it.
    pub fn edit(&self, lists: Lists, earlier: i64, connections: usize, pace: Pace) -> Result<Run> {
        metered(&self.pids(), || {
            let run = self.send(lists, earlier, false, connections, pace)?;
            for (index, sent) in run.sent.iter().enumerate() {
                let audit: Vec<_> = lists.of(index).audit(*sent).collect();
                for address in &self.addresses {
                    eventually(|| block_on(shows(*address, &audit, earlier)))?;
                }
            }
            Ok(run)
        })
    }

    /// Three reads to each add, after one pass over all items.
    pub fn read_and_edit(&self, lists: Lists, connections: usize, pace: Pace) -> Result<Run> {
        metered(&self.pids(), || self.send(lists, 1, true, connections, pace))
    }

    fn send(
        &self,
        lists: Lists,
        earlier: i64,
        has_reads: bool,
        connections: usize,
        pace: Pace,
    ) -> Result<Run> {
        let primary = self.addresses[0];
        let connect = async |index| {
            Ok(Calls {
                link: Link::open(primary).await?,
                lists: lists.of(index),
                earlier,
                has_reads,
                answered: 0,
            })
        };
        drive(connections, pace, connect)?.without_failures()
    }

    fn pids(&self) -> Vec<u32> {
        self.servers.iter().map(Server::pid).collect()
    }
}

async fn is_followed(primary: SocketAddr) -> Result<()> {
    let mut link = Link::open(primary).await?;
    link.queue(&["WAIT", "4", "100"]);
    ensure!(link.numbers().await? == [4], "Redis's replicas do not follow");
    Ok(())
}

async fn shows(copy: SocketAddr, audit: &[(String, HashMap<String, i64>)], earlier: i64) -> Result<()> {
    let mut link = Link::open(copy).await?;
    let (mut due, mut shown) = (Vec::new(), Vec::new());
    for (list, added) in audit {
        for (item, added) in added {
            link.queue(&["HGET", list, item]);
            due.push(earlier + added);
        }
    }
    while shown.len() < due.len() {
        shown.extend(link.numbers().await?);
    }
    ensure!(shown == due, "Redis at {copy} does not show what was sent");
    Ok(())
}

/// Just enough of the protocol for commands that answer with a number. A hash stands for the number of its fields.
struct Link {
    socket: TcpStream,
    unsent: Vec<u8>,
    unread: Vec<u8>,
    /// What is left of a hash.
    lines_to_skip: i64,
}

impl Link {
    async fn open(address: SocketAddr) -> Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        Ok(Self { socket, unsent: Vec::new(), unread: Vec::with_capacity(1 << 16), lines_to_skip: 0 })
    }

    fn queue(&mut self, words: &[&str]) {
        let mut line = |line: std::fmt::Arguments| {
            std::io::Write::write_fmt(&mut self.unsent, line).expect("a vector takes any write");
        };
        line(format_args!("*{}\r\n", words.len()));
        words.iter().for_each(|word| line(format_args!("${}\r\n{word}\r\n", word.len())));
    }

    /// Sends what is queued, and waits for at least one answer. Safe to cancel.
    async fn numbers(&mut self) -> Result<Vec<i64>> {
        while !self.unsent.is_empty() {
            let written = self.socket.write(&self.unsent).await?;
            self.unsent.drain(..written);
        }
        let mut numbers = Vec::new();
        while numbers.is_empty() {
            ensure!(self.socket.read_buf(&mut self.unread).await? > 0, "Redis hung up");
            let whole = self.unread.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
            for line in str::from_utf8(&self.unread[..whole])?.lines() {
                match line.split_at_checked(1) {
                    _ if self.lines_to_skip > 0 => self.lines_to_skip -= 1,
                    Some(("$", "-1")) => bail!("Redis lacks an item"),
                    Some(("$", _length)) => {}
                    Some(("*", strings)) => {
                        self.lines_to_skip = 2 * strings.parse::<i64>()?;
                        numbers.push(self.lines_to_skip / 4);
                    }
                    _ => numbers.push(line.trim_start_matches(':').parse().context(line.to_owned())?),
                }
            }
            self.unread.drain(..whole);
        }
        Ok(numbers)
    }
}

struct Calls {
    link: Link,
    lists: Lists,
    earlier: i64,
    has_reads: bool,
    answered: u64,
}

impl Connection for Calls {
    fn send(&mut self, number: u64) {
        let (list, item) = self.lists.place(number);
        if self.has_reads && self.lists.is_read(number) {
            return self.link.queue(&["HGETALL", &self.lists.name(list)]);
        }
        self.link.queue(&["HINCRBY", &self.lists.name(list), &item_name(item), "1"]);
    }

    async fn receive(&mut self, answers: &mut Vec<(u64, bool)>) -> Result<()> {
        for quantity in self.link.numbers().await? {
            let due = match self.has_reads && self.lists.is_read(self.answered) {
                true => self.lists.items as i64,
                false => self.earlier + 1 + (self.answered / (self.lists.count * self.lists.items)) as i64,
            };
            ensure!(quantity == due, "Redis answered {quantity} where {due} was due");
            answers.push((self.answered, true));
            self.answered += 1;
        }
        Ok(())
    }
}
