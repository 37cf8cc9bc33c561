//! A connection between two nodes: two sockets, and a pipe that leads away from each.
//!
//! Opening it takes a round trip, like TCP's handshake: the target is dialled after one crossing,
//! and the proxy's answer travels back through the pipe. While either direction is cut, it hangs.

use std::io::{ErrorKind, Read};
use std::net::Shutdown;
use std::time::Instant;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::conditions::Conditions;
use super::directory::Path;
use super::link::Link;
use super::packets::Splitter;
use super::pipe::Pipe;

const DIALLER: usize = 0;
const TARGET: usize = 1;
const CONNECTED: &[u8] = b"HTTP/1.1 200 Connected\r\n\r\n";
const REFUSED: &[u8] = b"HTTP/1.1 502 Connection refused\r\n\r\n";

/// One end of one connection. Connections' numbers are never used twice.
#[derive(Clone, Copy)]
pub struct EndId {
    pub connection: usize,
    pub side: usize,
}

impl From<EndId> for Token {
    fn from(id: EndId) -> Self {
        Token(id.connection * 2 + id.side)
    }
}

impl From<Token> for EndId {
    fn from(Token(token): Token) -> Self {
        Self { connection: token / 2, side: token % 2 }
    }
}

/// A dialler whose request has been read.
pub struct Arrival {
    pub socket: TcpStream,
    pub path: Path,
    /// What it sent behind its request, without waiting for the answer.
    pub early_bytes: Vec<u8>,
}

#[derive(Default)]
pub struct End {
    socket: Option<TcpStream>,
    readable: bool,
    /// The socket has signalled its end, and will not signal again.
    hung_up: bool,
    /// The socket's buffer is full.
    blocked: bool,
    splitter: Splitter,
    /// What this end has sent.
    pipe: Pipe,
    /// Whether what this end sends is held.
    cut: bool,
    /// The carrier's index of the link on which this end sends.
    pub link: usize,
    pub awaits_turn: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Crossing { due: Instant },
    Dialling,
    Open,
}

pub struct Connection {
    number: usize,
    path: Path,
    phase: Phase,
    pub ends: [End; 2],
    /// The wake-up that the carrier has noted for this connection.
    pub wake_at: Option<Instant>,
}

impl Connection {
    pub fn new(
        number: usize,
        arrival: Arrival,
        links: [usize; 2],
        registry: &Registry,
        now: Instant,
    ) -> std::io::Result<Self> {
        let Arrival { mut socket, path, early_bytes } = arrival;
        register(registry, &mut socket, EndId { connection: number, side: DIALLER })?;
        let due = now + path.routes[DIALLER].delay;
        let mut ends = links.map(|link| End { link, ..End::default() });
        ends[DIALLER].socket = Some(socket);
        let End { splitter, pipe, .. } = &mut ends[DIALLER];
        splitter.split(&early_bytes, |piece, _| pipe.push(piece.to_vec(), due));
        Ok(Self { number, path, phase: Phase::Crossing { due }, ends, wake_at: None })
    }

    pub fn impose(&mut self, conditions: &Conditions, now: Instant) {
        for (side, end) in self.ends.iter_mut().enumerate() {
            let cut = conditions.is_cut(&self.path.ends[side], &self.path.ends[1 - side]);
            if std::mem::replace(&mut end.cut, cut) && !cut {
                end.pipe.postpone(now + self.path.routes[side].delay);
                if let Phase::Crossing { due } = &mut self.phase {
                    *due = now + self.path.routes[DIALLER].delay;
                }
            }
        }
    }

    pub fn drop_held_from(&mut self, node: &str, now: Instant) {
        for (end, endpoint) in self.ends.iter_mut().zip(&self.path.ends) {
            if end.cut && endpoint.name == node && self.phase == Phase::Open && !end.pipe.is_finished() {
                end.pipe = Pipe::default();
                end.pipe.push_end(now);
            }
        }
    }

    pub fn notice(&mut self, side: usize, event: &Event) {
        let end = &mut self.ends[side];
        end.hung_up |= event.is_read_closed() || event.is_error();
        end.readable |= event.is_readable() || end.hung_up;
        end.blocked &= !(event.is_writable() || event.is_write_closed() || event.is_error());
    }

    /// Does whatever is due, and says when there will be more.
    pub fn advance(&mut self, registry: &Registry, now: Instant) -> Option<Instant> {
        if let Phase::Crossing { due } = self.phase {
            if self.ends.iter().any(|end| end.cut) {
                return None;
            } else if due > now {
                return Some(due);
            }
            self.dial(registry, now);
        }
        if self.phase == Phase::Dialling {
            self.check_dial(now);
        }
        if self.phase != Phase::Open {
            return None;
        }
        [DIALLER, TARGET].into_iter().filter_map(|side| self.deliver(side, now)).min()
    }

    pub fn wants_turn(&self, side: usize, window: usize, now: Instant) -> bool {
        let end = &self.ends[side];
        self.phase == Phase::Open && end.readable && !end.cut && end.pipe.has_room(window, now)
    }

    /// Moves up to a buffer's worth from one end's socket into its pipe.
    pub fn take_turn(&mut self, side: usize, link: &mut Link, buffer: &mut [u8]) {
        let end = &mut self.ends[side];
        let Some(socket) = &mut end.socket else { return };
        match socket.read(buffer) {
            Ok(length @ 1..) => {
                // A short read has emptied the socket, which saves the call that would find that out.
                end.readable = length == buffer.len() || end.hung_up;
                let now = Instant::now();
                let due = link.send(length, now);
                end.splitter.split(&buffer[..length], |piece, is_packet| {
                    if is_packet {
                        link.fates.draw(now).for_each(|held_up| end.pipe.push_packet(piece, due + held_up));
                    } else {
                        end.pipe.push(piece.to_vec(), due);
                    }
                });
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => end.readable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Ok(0) | Err(_) => {
                let due = link.send(0, Instant::now());
                end.pipe.push(end.splitter.finish(), due);
                end.pipe.push_end(due);
            }
        }
    }

    pub fn is_over(&self) -> bool {
        let given_up = self.phase != Phase::Open && self.ends[DIALLER].hung_up;
        given_up || self.ends.iter().all(|end| end.pipe.is_finished())
    }

    fn dial(&mut self, registry: &Registry, now: Instant) {
        let socket = TcpStream::connect(self.path.ends[TARGET].address).and_then(|mut socket| {
            register(registry, &mut socket, EndId { connection: self.number, side: TARGET })?;
            Ok(socket)
        });
        match socket {
            Ok(socket) => {
                self.ends[TARGET].socket = Some(socket);
                self.phase = Phase::Dialling;
            }
            Err(_) => self.answer(false, now),
        }
    }

    fn check_dial(&mut self, now: Instant) {
        let target = &self.ends[TARGET];
        match &target.socket {
            Some(socket) if socket.peer_addr().is_ok() => {
                let connected = socket.set_nodelay(true).is_ok();
                self.answer(connected, now);
            }
            _ if target.hung_up => self.answer(false, now),
            _ => {}
        }
    }

    fn answer(&mut self, connected: bool, now: Instant) {
        let due = now + self.path.routes[TARGET].delay;
        let [dialler, target] = &mut self.ends;
        if connected {
            target.pipe.push(CONNECTED.to_vec(), due);
        } else {
            target.socket = None;
            target.pipe.push(REFUSED.to_vec(), due);
            target.pipe.push_end(due);
            dialler.pipe.finish();
        }
        self.phase = Phase::Open;
    }

    /// Delivers what `side` has sent. Returns no time while it takes a heal or the socket to go on.
    fn deliver(&mut self, side: usize, now: Instant) -> Option<Instant> {
        let [dialler, target] = &mut self.ends;
        let (sender, receiver) = if side == DIALLER { (dialler, target) } else { (target, dialler) };
        let due = sender.pipe.next_due().filter(|_| !sender.cut && !receiver.blocked)?;
        if due > now {
            return Some(due);
        }
        let socket = receiver.socket.as_ref()?;
        match sender.pipe.deliver(socket, now) {
            Ok(false) => {}
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => receiver.blocked = true,
            Ok(true) | Err(_) => {
                let _ = socket.shutdown(Shutdown::Write);
                sender.pipe.finish();
            }
        }
        sender.pipe.next_due().filter(|_| !receiver.blocked)
    }
}

fn register(registry: &Registry, socket: &mut TcpStream, id: EndId) -> std::io::Result<()> {
    registry.register(socket, id.into(), Interest::READABLE | Interest::WRITABLE)
}
