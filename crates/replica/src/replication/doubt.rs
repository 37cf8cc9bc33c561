//! An object with an item [in doubt](Object::is_in_doubt): showing none of it, and seeking the copies that would end that.

use std::time::Duration;

use trellis_lattice::{Dot, Object, Point, Seen, counter};

use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::recovery::gate::{Event, Need, Passage};
use crate::{Refusal, View};

/// The edits that an object lacked, and since when. An earlier answer may be from before they were made.
#[derive(Default)]
pub struct SoughtCopies {
    dots: Seen,
    since: Duration,
}

impl<O: Object> Visit<'_, O> {
    /// For a request that came at that time. With all peers in reach, it asks whether any has the copies.
    pub fn is_in_doubt(&mut self, operation: Option<&[u8]>, arrived: Duration) -> bool {
        self.report(Event::Counting);
        let is_in_doubt =
            |it: &mut Self| it.slot.object.is_in_doubt(it.replica.stability.everywhere(), operation);
        if !is_in_doubt(self) {
            return false;
        }
        let lost = self.copies_that_cannot_come(arrived);
        self.slot.object.give_up_copies(&lost);
        is_in_doubt(self)
    }

    /// Those that the object has retired, that are of other objects, or that no seat has.
    /// The peers' progress would end such a doubt too, but it passes neither a gap nor an imported edit.
    fn copies_that_cannot_come(&mut self, arrived: Duration) -> Seen {
        let (others, now, dots) =
            (self.replica.tenancy.others(), self.cx.now(), self.slot.object.lacked_copies());
        let retired =
            Seen::from_iter(dots.iter().filter(|dot| self.can_show(*dot) || self.is_of_another_object(*dot)));
        if retired == dots || self.replica.peers_in_reach(self.cx) != others {
            return retired;
        }
        let sought = &mut self.slot.busy().sought_copies;
        if !sought.dots.covers(&dots) {
            *sought = SoughtCopies { dots: dots.clone(), since: now };
        }
        let since = sought.since.max(arrived).max(self.replica.tenancy.changed_at);
        let knows_tenants = self.knows_every_tenant(since);
        let are_lost = self.hear_from(others, since).covers(others)
            && knows_tenants
            && self.replica.undrained().is_empty()
            && self.gate(Need::GiveUp(&dots, since)) == Passage::Go;
        if are_lost { dots } else { retired }
    }

    /// For a dot that the object lacks. A token's bound on [what has spread](trellis_lattice::Token::as_for_an_old_disk) may be one.
    fn is_of_another_object(&mut self, dot: Dot) -> bool {
        dot.number <= self.replica.merged_everywhere(dot.origin) && self.gate(Need::Progress) == Passage::Go
    }

    /// Asks the peers in reach for the copies that would settle a doubt. Gives up once all have answered.
    pub fn seek_copies(&mut self, caller: &Caller) -> Option<Refusal> {
        let (in_reach, since) = (self.replica.peers_in_reach(self.cx), self.slot.busy().sought_copies.since);
        let heard = self.hear_from(in_reach, since.max(caller.arrived));
        self.when_all_are_heard(caller, in_reach, heard)?;
        Some(match self.slot.object.disputed_item() {
            None => Refusal::CopiesApart,
            Some(_) if self.slot.key.kind() == Some(counter::KIND) => Refusal::CounterDisputed,
            Some(name) => {
                Refusal::Disputed { item: std::array::from_fn(|at| name.get(at).copied().unwrap_or(0)) }
            }
        })
    }

    pub fn is_agreed_in_doubt(&self) -> bool {
        self.slot.object.is_agreed_in_doubt(self.replica.stability.everywhere())
    }

    /// For the answer to an ordered request. None if it may be wrong, or there is no room for it.
    pub fn agreed_view(&mut self, view_bytes: usize) -> Option<View> {
        if self.is_agreed_in_doubt() { None } else { self.view_for(view_bytes, Point::Agreed) }
    }
}
