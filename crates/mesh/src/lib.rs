//! Which nodes can reach which, by what route, and what time they think it is.

mod peers;

pub use peers::{Clock, Health, Lane, Link, NodeId, Peers};
