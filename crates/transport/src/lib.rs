//! Frames between nodes over QUIC: authenticated, relayed around dead links, and never blocking the sender.
//!
//! Two nodes share one connection. Either may dial it, over TCP, where the two prove who they are (`handshake`).
//! They then set up `quic` through that socket, and move its packets to UDP if those get through (`carrier`).
//! A frame may be lost with its connection or overtaken, but is never damaged or delivered twice.
//!
//! A frame's way: [`Transport::send`] finds the first hop of its route (`hub`), that peer's `line`, and the line's
//! `connection`. It joins the `backlog` of its [`Flow`], and normally leaves there and then, on the caller's thread.
//! At the other end it is handed to the [`Shell`], or on to the next hop.
//!
//! Processes that cannot shake hands yet, since they do not know each other, can still make an `inquiry`.
//!
//! One thread reads packets, keeps the connections' timers and drives the mesh (`pacemaker`). Dials and handshakes,
//! which anyone can cause, have another (`door`).

mod addresses;
mod backlog;
mod carrier;
mod compression;
mod config;
mod connection;
mod dial;
mod door;
mod failures;
mod flow;
mod frame;
mod handshake;
mod hub;
mod inquiry;
mod intake;
mod line;
mod link_monitor;
mod names;
mod namesakes;
mod pacemaker;
mod peer;
mod quic;
mod threads;
mod tls;
mod transport;
mod udp;

pub use backlog::max_queued_bytes;
pub use config::{Config, Pem, Shell, StartError};
pub use connection::Writes;
pub use flow::{EDIT_STREAMS, Flow};
pub use frame::{Channel, Frame, MAX_FRAME};
pub use inquiry::Inquirer;
pub use peer::Traffic;
pub use tls::{Tls, provider as crypto_provider};
pub use transport::Transport;

pub static ONCE: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);
