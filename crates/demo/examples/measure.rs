//! How faithful and how cheap the proxy is on this machine:
//! `cargo run --release -p trellis-demo --example measure`.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use trellis_demo::{Network, NetworkConfig, REGIONS};

const IDLE_CONNECTIONS: usize = 4000;
const FLOOD: Duration = Duration::from_secs(3);

type Connection = (TcpStream, TcpStream);

struct World {
    network: Network,
    listeners: Vec<TcpListener>,
}

impl World {
    /// Opens connections between two regions, given by their indexes.
    fn connect(&self, from: usize, to: usize, count: usize) -> Result<Vec<Connection>> {
        let target = self.listeners[to].local_addr()?;
        let dial = |_| -> Result<TcpStream> {
            let mut socket = TcpStream::connect(self.network.address())?;
            socket.set_nodelay(true)?;
            write!(socket, "CONNECT {target} HTTP/1.1\r\nFrom: {}\r\n\r\n", REGIONS[from])?;
            Ok(socket)
        };
        let diallers = (0..count).map(dial).collect::<Result<Vec<_>>>()?;
        let accept = |mut dialler: TcpStream| {
            let accepted = self.listeners[to].accept()?.0;
            accepted.set_nodelay(true)?;
            let _answer = dialler.read(&mut [0; 64])?;
            Ok((dialler, accepted))
        };
        diallers.into_iter().map(accept).collect()
    }

    fn report_round_trips(&self, label: &str, (near, far): &mut Connection) -> Result<()> {
        let mut excess = Vec::new();
        for _ in 0..40 {
            let sent = Instant::now();
            near.write_all(&[1])?;
            far.read_exact(&mut [0])?;
            far.write_all(&[1])?;
            near.read_exact(&mut [0])?;
            excess.push(sent.elapsed() - self.network.round_trip("west", "central"));
        }
        excess.sort();
        println!("{label}: round trip over by {:.2?} in the median, {:.2?} at worst", excess[20], excess[39]);
        Ok(())
    }

    fn report_flood(&self, label: &str, connections: Vec<Connection>, probe: &mut Connection) -> Result<()> {
        let (before, started) = (self.network.wan_bytes(), Instant::now());
        thread::scope(|scope| {
            for (mut sender, mut receiver) in connections {
                scope.spawn(
                    move || while started.elapsed() < FLOOD && sender.write_all(&[0; 1 << 16]).is_ok() {},
                );
                scope.spawn(move || while receiver.read(&mut [0; 1 << 18]).is_ok_and(|length| length > 0) {});
            }
            self.report_round_trips(label, probe)?;
            let rate = (self.network.wan_bytes() - before) as f64 / started.elapsed().as_secs_f64();
            println!("{label}: {:.0} MB/s", rate / 1e6);
            Ok(())
        })
    }
}

fn main() -> Result<()> {
    let network = Network::start("127.0.0.1:0".parse()?, NetworkConfig::default())?;
    let listeners =
        REGIONS.iter().map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    for (region, listener) in REGIONS.iter().zip(&listeners) {
        network.register(region, region, listener.local_addr()?);
    }
    let world = World { network, listeners };
    let probe = &mut world.connect(0, 1, 1)?.remove(0);
    world.report_round_trips("alone", probe)?;

    let _idle = (0..IDLE_CONNECTIONS / 100).map(|_| world.connect(0, 1, 100)).collect::<Result<Vec<_>>>()?;
    world.report_round_trips(&format!("beside {IDLE_CONNECTIONS} idle connections"), probe)?;
    world.report_flood("one flood from west to east", world.connect(0, 4, 1)?, probe)?;
    let mut floods = Vec::new();
    for (from, to) in (0..5).flat_map(|from| (0..from).map(move |to| (from, to))) {
        floods.extend(world.connect(from, to, 1)?);
    }
    world.report_flood("a flood between each two regions", floods, probe)?;
    world.network.set_bandwidth(Some(1000.0))?;
    world.report_flood("four floods on the same link of 125 MB/s", world.connect(0, 1, 4)?, probe)
}
