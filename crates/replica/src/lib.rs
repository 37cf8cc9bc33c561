//! The protocol of Trellis, with no I/O.

mod placement;
mod request;
pub mod store;

pub use placement::{Seat, Seats, ShardId, Tenant};
pub use request::{
    Action, Answer, EditBytes, Frontier, Outcome, Refusal, Request, RequestId, SyncLevel, Ticket, View,
};
