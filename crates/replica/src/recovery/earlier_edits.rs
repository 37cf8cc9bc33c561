//! Whether a replica speaks for the edits that its seat acknowledged in earlier incarnations, on this node or another.
//!
//! An edit that an empty, old or damaged disk has lost may be left at just one peer. A claim that hears this replica but not
//! that peer lacks the edit, so it must name both regions in `unheard`. That lasts until every seat has been compared with.
//! An old disk that shows no sign cannot be told from a restart, so it holds after every restart.

use trellis_lattice::{Dot, Origin};

use crate::disk::record::Record;
use crate::host::context::Context;
use crate::replica::{Replica, node_of};
use crate::replication::progress::{Progress, Source};
use crate::{Seat, Seats};

impl Replica {
    /// Just before it rejoins or leaves its seat, which overwrites the evidence.
    pub fn doubt_earlier_edits(&mut self, cx: &mut Context) {
        let disk = self.standing.disk;
        let is_whole = || self.has_all_it_showed(cx) && self.has_all_edits_of_predecessors();
        let has_restarted = self.tenancy.seat.is_some_and(|me| self.lives.of(me).count > 1);
        if has_restarted || disk.forgot.is_some() || self.is_outrun() || !disk.founded && !is_whole() {
            self.set_may_lack_earlier_edits(cx, true);
            // Its peers may have known of this life while the last tenant still sent them edits.
            if !self.tenancy.own_predecessors().is_empty() {
                self.standing.awaited_handover_at = Some(cx.now());
            }
            self.compare_earlier_edits(cx);
        }
    }

    pub fn compare_earlier_edits(&mut self, cx: &mut Context) {
        if !self.standing.may_lack_earlier_edits {
            return;
        }
        // The last tenant may yet send an edit to some other peer, and then lose it.
        if self.awaits_own_handover(cx) {
            return self.standing.awaited_handover_at = Some(cx.now());
        }
        let is_earlier = |origin: Origin| {
            let seat = self.tenancy.seat_of(node_of(origin));
            (seat.is_none() || seat == self.tenancy.seat) && origin != self.origin
        };
        let lacks = |dot: Dot| is_earlier(dot.origin) && self.streams.have_of(dot.origin) < dot.number;
        let has_no_more = |Source { progress, drained, heard, .. }: &Source| {
            // What a peer said before it knew of this incarnation may be from before the last one's edits reached it.
            let is_current =
                progress.lives == self.lives.digest() && Some(*heard) > self.standing.awaited_handover_at;
            // Nobody will ever get the rest of what a damaged peer once had.
            drained.is_some() || is_current && progress.accounted_for && !progress.have.iter().any(lacks)
        };
        let is_compared = |seat| self.sources.get(self.tenancy.node(seat)).is_some_and(has_no_more);
        if self.tenancy.others().iter().all(is_compared) {
            self.set_may_lack_earlier_edits(cx, false);
        }
    }

    fn set_may_lack_earlier_edits(&mut self, cx: &mut Context, may_lack: bool) {
        if std::mem::replace(&mut self.standing.may_lack_earlier_edits, may_lack) != may_lack {
            self.write(cx, &Record::MayLackEarlierEdits(may_lack));
            self.sources.speak_soon();
        }
    }

    /// A node that has left its seat never rejoins, so its heir must hear of the signs themselves, and of a start after which it never rejoined.
    pub fn doubts_earlier_edits(&self) -> bool {
        self.standing.may_lack_earlier_edits
            || self.tenancy.seat.is_none()
                && (self.standing.disk.tenancy_of_log().is_none() || !self.left_its_seat_rejoined())
    }

    /// `progress` is from the seat's present incarnation.
    pub fn note_earlier_edits(&mut self, seat: Seat, progress: &Progress) {
        if progress.rejoined && !progress.may_lack_earlier_edits {
            self.standing.with_earlier_edits = self.standing.with_earlier_edits.with(seat);
        }
    }

    /// Before it has rejoined, it cannot tell.
    pub fn has_earlier_edits(&self) -> bool {
        self.is_rejoined() && !self.standing.may_lack_earlier_edits
    }

    /// A seat may count, by its Raft messages, before its word on this has come. So it lacks them until it says otherwise.
    pub fn lacking_earlier_edits(&self) -> Seats {
        let me = self.tenancy.seat.filter(|_| self.has_earlier_edits());
        self.tenancy.seats().minus(self.standing.with_earlier_edits).minus(me.into_iter().collect())
    }
}
