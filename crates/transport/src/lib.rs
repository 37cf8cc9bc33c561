//! Frames between nodes over TCP: authenticated, relayed around dead links, and never blocking the sender.
//!
//! Two nodes share one connection for each [`Lane`](trellis_mesh::Lane) and one for heartbeats. Either may
//! dial it, and both write to it. A frame may be lost or overtaken, but is never damaged or delivered twice:
//! nothing here ever sends again, since the protocol above repairs losses better than a queue could.
//!
//! A frame's way: [`Transport::send`] finds the first hop of its route (`hub`), that peer's `line` for the
//! lane, and the line's `connection`, and normally writes it there and then, on the caller's thread (`outbox`).
//! At the other end a reader thread hands it to the [`Shell`], or on to the next hop.
//!
//! Processes that cannot shake hands yet, since they do not know each other, can still make an `inquiry`.
//!
//! Each kind of work has its own thread, so that none can hold up a more urgent one: heartbeats and the mesh
//! (`pacemaker`), dials and handshakes (`door`), reading the order and live lanes, and reading bulk.

mod addresses;
mod config;
mod connection;
mod dial;
mod door;
mod failures;
mod frame;
mod handshake;
mod hub;
mod inquiry;
mod line;
mod namesakes;
mod outbox;
mod pacemaker;
mod peer;
mod threads;
mod tls;
mod transport;

pub use config::{Config, Shell, StartError, Tls};
pub use connection::Writes;
pub use frame::{Channel, Frame, MAX_FRAME};
pub use inquiry::Inquirer;
pub use peer::Traffic;
pub use transport::Transport;
