//! Which nodes can reach which, by what route, and what time they think it is.
//!
//! A node watches only its *neighbours*, the few dozen nodes that it shares shards with, and watches each
//! once however many shards they share. One small heartbeat to each, normally ten a second, answers five
//! questions:
//!
//! - Does the direct link work both ways, and how long does it take? (`link`) Does it work well? (`quality`)
//! - If not, who can relay (`route`), and which ways carry only heartbeats? (`blockages`)
//! - Is the node fit to be waited for? Each judges itself (`condition`), and its peers judge whether it
//!   keeps dropping out (`stumbles`).
//! - How well placed is it to lead? (`leading`)
//! - What time is it, by the regions' vote? (`clocks`)
//!
//! [`Mesh`] does no I/O and reads no clock, so the simulator runs the same code as the transport.

mod blockages;
mod clocks;
mod condition;
mod heartbeat;
mod leading;
mod link;
mod mesh;
mod neighbour;
mod peers;
mod quality;
mod route;
mod stumbles;

pub use clocks::{ClockRule, Now, Region};
pub use condition::Condition;
pub use heartbeat::{LONGEST_HEARTBEAT, Malformed};
pub use leading::{cost_to_match, is_shunned};
pub use mesh::{Mesh, Settings};
pub use peers::{Clock, Health, Lane, Link, NodeId, Peers};
pub use quality::{Quality, Waits};
pub use route::MOST_RELAYS;
