//! One object in memory, and the work that is done on it.
//!
//! All work on an object is a [`Task`](task::Task). If the object is not in memory its tasks are parked,
//! in order, while the store is read; nothing else waits. A task that cannot finish at once leaves a
//! waiter in the object's slot. Waiters are looked at again after every visit and on every tick, and
//! each works out afresh what it needs, so no event has to remember whom to wake.

pub mod cache;
pub mod decoding;
pub mod fingerprint;
pub mod grown_views;
pub mod history;
pub mod long_reads;
pub mod long_steps;
pub mod long_view;
pub mod old_ids;
pub mod rendered;
pub mod slot;
pub mod slots;
pub mod task;
pub mod used_ids;
pub mod visit;
