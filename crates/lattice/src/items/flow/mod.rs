//! The [rule](super::rule) of format 6: a decrease takes only from the increases that it has seen.
//!
//! The quantity is what the increases have left when the decreases take as much as they can together. That is a maximum
//! flow. Its value is unique, so it depends on no clock and on no order, and an add that no decrease saw shows in full.
//!
//! - [`taking`] turns an item's rows into a [`network`], which finds the flow;
//! - [`carry`] says what a checkout leaves, and [`past`] how that counts afterwards;
//! - [`seal`] says which edits of a long item are summed, and [`sum`] what becomes of them.

pub(super) mod carry;
pub(super) mod network;
pub(super) mod past;
pub(super) mod seal;
pub(super) mod sum;
pub(super) mod taking;
