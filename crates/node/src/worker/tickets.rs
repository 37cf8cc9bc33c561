//! The requests that a worker owes an answer, by ticket.
//!
//! A ticket is a place in a table and a serial number. Serials start at random, so an answer that comes too
//! late, even from a peer that was asked in an earlier run, never meets another request in its place.

use std::collections::BTreeSet;
use std::time::Duration;

use slab::Slab;
use trellis_mesh::NodeId;
use trellis_replica::{ShardId, Ticket};

use super::copies::SecondCopy;
use super::replies::ReplyId;
use crate::admission::{Awaits, Hold, MAX_PLACES, Wait, roomy};
use crate::call::Call;

const PLACE_BITS: u32 = (2 * MAX_PLACES).ilog2() + 1;

pub struct Pending {
    pub reply: ReplyId,
    pub tag: u64,
    pub shard: ShardId,
    pub list: u64,
    pub arrived: Duration,
    pub call: Call,
    /// The token's text, if it came sealed. Then the host is given the session itself, and no copy is kept.
    pub sealed: Option<Box<str>>,
    pub with: Holder,
    pub awaits: Awaits,
    pub _wait: Option<Wait>,
    pub copy: SecondCopy,
    /// Memory that is set aside for a long answer.
    pub room: Option<Hold>,
}

/// Who has the request now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    Host,
    Peer(NodeId),
}

pub struct Tickets {
    table: Slab<(Ticket, Pending)>,
    serial: u64,
}

impl Tickets {
    pub fn new() -> Self {
        Self { table: Slab::new(), serial: rand::random() }
    }

    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    /// The nodes that have any of the requests.
    pub fn peers(&self) -> BTreeSet<NodeId> {
        let mut peers = BTreeSet::new();
        for (_, (_, pending)) in &self.table {
            if let Holder::Peer(node) = pending.with {
                peers.insert(node);
            }
        }
        peers
    }

    pub fn issue(&mut self, pending: Pending) -> (Ticket, &Pending) {
        self.serial = self.serial.wrapping_add(1);
        let ticket = Ticket(self.serial << PLACE_BITS | self.table.vacant_key() as u64);
        let place = self.table.insert((ticket, pending));
        (ticket, &self.table[place].1)
    }

    /// Takes the request out, if it is still there and with `holder`.
    pub fn redeem(&mut self, ticket: Ticket, holder: Holder) -> Option<Pending> {
        let place = (ticket.0 % (1 << PLACE_BITS)) as usize;
        let (issued, pending) = self.table.get(place)?;
        (*issued == ticket && pending.with == holder).then(|| self.table.remove(place).1)
    }

    /// After a burst, the few tickets in use would lie scattered over a table that every sweep walks whole.
    pub fn shrink(&mut self) {
        if self.table.capacity() > roomy(self.table.len()) {
            self.table.shrink_to_fit();
        }
    }

    pub fn take_all(&mut self, wanted: impl Fn(&Pending) -> bool) -> Vec<Pending> {
        let places = self.table.iter().filter(|(_, (_, pending))| wanted(pending)).map(|(place, _)| place);
        places.collect::<Vec<_>>().into_iter().map(|place| self.table.remove(place).1).collect()
    }
}
