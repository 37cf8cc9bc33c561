//! Making [shadows](Dot::shadows) of the edits that [salvage](super::salvage) has found, each just once.
//!
//! A run of shadows skips the edits that no disk in reach had, and its number in a version vector covers those too. A disk that
//! was swapped out may return with one. It goes into another run, unless it has been saved already: then it would count twice,
//! or bring back what was removed. The object tells which, until it has dropped rows of that age. So the
//! [record of losses](super::losses) also has the numbers that each run has skipped. If neither can tell, the item is disputed.
//!
//! Before format 6 there is only one run.

use trellis_format::FORMAT_6;
use trellis_lattice::{
    Dot, Malformed, Object, Point, Seen, as_a_possible_repeat, changes_of_delta, shadow_of_change,
};

use crate::Frontier;
use crate::disk::record::Record;
use crate::object::visit::Visit;
use crate::replication::stream::Change;

/// Whether an edit has been saved as a shadow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shadowed {
    Yes,
    No,
    Unknown,
}

impl<O: Object> Visit<'_, O> {
    pub(super) fn shadowed(&self, change: &Change) -> Shadowed {
        match self.shadowed_by_the_object(change) {
            Shadowed::Unknown => self.shadowed_by_the_record(change.dot),
            known => known,
        }
    }

    pub(super) fn needs_record_of_skips(&self, change: &Change) -> bool {
        !self.has(change.dot) && self.shadowed_by_the_object(change) == Shadowed::Unknown
    }

    fn shadowed_by_the_object(&self, &Change { dot, payload, .. }: &Change) -> Shadowed {
        if self.covered_shadows(dot).next().is_none() {
            return Shadowed::No;
        }
        if self.cx.format() < FORMAT_6 || dot.origin.is_shadow() {
            return Shadowed::Yes;
        }
        match self.slot.object.has_had_shadow(dot, payload) {
            Some(true) => Shadowed::Yes,
            Some(false) => Shadowed::No,
            None => Shadowed::Unknown,
        }
    }

    fn shadowed_by_the_record(&self, dot: Dot) -> Shadowed {
        let mut shadowed = Shadowed::No;
        for shadow in self.covered_shadows(dot) {
            match self.replica.losses.was_skipped(&self.slot.key, shadow) {
                Some(false) => return Shadowed::Yes,
                Some(true) => {}
                None => shadowed = Shadowed::Unknown,
            }
        }
        shadowed
    }

    /// The edit's dots in the runs that have come as far.
    fn covered_shadows(&self, dot: Dot) -> impl Iterator<Item = Dot> {
        dot.shadows().filter(|it| self.has(*it))
    }

    /// The edit's dot in the first run that has not. A retired run takes no more, since nothing tells where it ended.
    fn free_shadow(&self, dot: Dot) -> Option<Dot> {
        let is_retired =
            |it: &Dot| self.slot.seen().get(it.origin) == 0 && self.has(Dot { number: 1, ..*it });
        match self.cx.format() < FORMAT_6 || dot.origin.is_shadow() {
            true => Some(dot.shadow()),
            false => dot.shadows().find(|it| !self.has(*it) && !is_retired(it)),
        }
    }

    /// For an imported `folder` of this history, whose shadows pass for merged wherever a run here has skipped them.
    /// `before` is what the object had seen before the import. Returns how many edits it has saved.
    pub fn save_skipped_shadows_of(&mut self, folder: &O, before: &Seen) -> Result<u64, Malformed> {
        let is_covered = |dot: &Dot| dot.origin.is_shadow() && before.has(*dot);
        let mut seen = folder.seen(Point::Merged).clone();
        let firsts = Vec::from_iter(seen.iter().filter_map(|it| Dot { number: 1, ..it }.originals().next()));
        // A change is worded by its author's origins, and each must have its own among them.
        firsts.into_iter().for_each(|it| _ = seen.add(it));
        let mut delta = Vec::new();
        folder.unagreed(&mut delta);
        let mut skipped = changes_of_delta(&delta, &seen)?;
        skipped.retain(|(dot, _)| is_covered(dot) && !dot.originals().any(|it| self.has(it)));
        let (key, count) = (self.slot.key.clone(), self.cx.counters.shadowed_edits);
        let changes = skipped.iter().filter_map(|(shadow, payload)| {
            let dot = shadow.originals().next()?;
            let author = Frontier { turn: 0, seen: seen.iter().chain([dot]).collect() };
            Some(Change { key: key.clone(), dot, author, payload })
        });
        // A run that an earlier import has brought has no record, and a second import must dispute nothing.
        let changes = Vec::from_iter(changes.filter(|it| self.shadowed(it) == Shadowed::No));
        self.merge_as_shadows(changes.into_iter());
        Ok(self.cx.counters.shadowed_edits - count)
    }

    /// The changes are in the order of their dots.
    ///
    /// One that is a shadow already stays as it is. An origin's shadows are logged together, so it has lost no predecessor.
    pub(super) fn merge_as_shadows<'c>(&mut self, changes: impl Iterator<Item = Change<'c>>) {
        // For each run, the number up to which the object has no edit that is not among these changes or before them.
        let mut gapless = Seen::NONE;
        for change in changes {
            if change.payload.is_empty() || self.is_salvaged(&change) {
                continue;
            }
            let Some(dot) = self.free_shadow(change.dot) else { continue };
            let last = self.slot.seen().get(dot.origin);
            if !self.merge_as_shadow(&change, dot) {
                continue;
            }
            // That is the edit before it. But of a change from a difference, it is the last edit of that difference.
            let authors_last = change.author.seen.get(change.dot.origin);
            let follows = last > 0 && authors_last.min(dot.number - 1) <= gapless.get(dot.origin).max(last);
            if !follows && self.cx.format() >= FORMAT_6 {
                self.replica.losses.note_skip(&self.slot.key, last, dot);
            }
            gapless.add(Dot { number: authors_last, ..dot });
        }
    }

    /// Says whether it did. Malformed bytes would count as empty at every replica.
    fn merge_as_shadow(&mut self, change: &Change, dot: Dot) -> bool {
        let author = self.lasting_frontier();
        let mut payload = shadow_of_change(change.payload, &change.author.seen, &author.seen);
        if self.shadowed(change) == Shadowed::Unknown {
            payload = payload.and_then(|it| as_a_possible_repeat(&it, &author.seen));
        }
        let Ok(payload) = payload else { return false };
        let shadow = Change { key: change.key.clone(), dot, author, payload: &payload };
        self.note_lost_predecessors(&change.author.seen);
        self.log(&Record::Change(shadow.clone()));
        self.merge_change(&shadow);
        self.cx.counters.shadowed_edits += 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::list::{self, List};
    use trellis_lattice::{Cut, EditRequest, RequestId, Submission, Token};
    use trellis_mesh::NodeId;

    use super::*;
    use crate::Tenant;
    use crate::rig::{ME, Rig, edits, key};

    const MILK: u64 = 2;
    const EGGS: u64 = 3;

    fn dot(number: u64) -> Dot {
        edits(NodeId(1), number).iter().next().unwrap()
    }

    /// An add whose id a node has made. All are of one millisecond.
    fn add(item: &str) -> Vec<u8> {
        let id = Some(
            RequestId((2000 << 80 | u128::from(item.as_bytes()[0]) << 40).to_be_bytes()).made_by_a_node(),
        );
        let edit = list::Edit::Add { item, quantity: 1 }.encode();
        let (mut token, mut change) = (Token::default(), Vec::new());
        token.extend();
        let submission = Submission {
            request: &EditRequest { edit, id, is_first_copy: true, ..EditRequest::default() },
            token: &token,
            ahead: &Seen::NONE,
            hidden: &Seen::NONE,
            unsalvaged: &[],
            is_of_format_6: true,
            is_of_format_7: true,
            lacks_object: false,
            unix_millis: 0,
            old_ids_before: 0,
            is_unverified: false,
        };
        List::default().prepare(&submission, &mut change).unwrap();
        change
    }

    /// The list has the shadow of the eggs, and has forgotten the ids of their time. The milk waits behind a hole.
    fn with_forgotten_ids(milks_author: Seen) -> Rig {
        let mut rig = Rig::new(Tenant::founder(ME));
        rig.cx.raise_format(FORMAT_6);
        rig.slot.object.apply(dot(EGGS).shadow(), &Seen::NONE, &add("eggs")).unwrap();
        let (delta, _) = rig.visit().unagreed();
        rig.slot.object.agree(&delta).unwrap();
        rig.slot.object.mend(1);
        rig.slot.object.collect(
            1,
            &Cut { seen: rig.slot.seen().clone(), ids_before: 3000, unsummed: Some(256), ..Cut::default() },
        );
        let author = Frontier { turn: 0, seen: milks_author };
        rig.replica().salvage(&Change { key: key(), dot: dot(MILK), author, payload: &add("milk") });
        rig
    }

    fn shows_milk(rig: &mut Rig) -> bool {
        rig.cx.bytes(|out| rig.slot.object.view(Point::Merged, out)).windows(4).any(|it| it == b"milk")
    }

    #[test]
    fn a_forgotten_edit_goes_by_the_record_of_skips_and_is_disputed_without_one() {
        for author in [Seen::NONE, Seen::from_iter([dot(1)])] {
            for (first_shadow, is_merged, is_disputed) in
                [(Some(MILK), false, false), (Some(EGGS), true, false), (None, true, true)]
            {
                let mut rig = with_forgotten_ids(author.clone());
                first_shadow.inspect(|it| rig.replica().losses.note_skip(&key(), 0, dot(*it).shadow()));
                rig.replica().standing.verified = true;
                rig.visit().salvage_alone();
                assert_eq!(shows_milk(&mut rig), is_merged, "{first_shadow:?}");
                assert_eq!(rig.slot.object.disputed_item(), is_disputed.then(|| b"milk".to_vec()));
                assert!(!rig.visit().awaits_salvage());
            }
        }
    }

    #[test]
    fn an_import_brings_a_skipped_edit_once() {
        let (mut rig, mut folder) = (with_forgotten_ids(Seen::NONE), List::default());
        rig.replica().losses.note_skip(&key(), 0, dot(EGGS).shadow());
        folder.apply(dot(MILK).shadow(), &Seen::NONE, &add("milk")).unwrap();
        folder.apply(dot(EGGS).shadow(), &Seen::NONE, &add("eggs")).unwrap();
        for saved in [1, 0] {
            let before = rig.slot.seen().clone();
            assert_eq!(rig.visit().save_skipped_shadows_of(&folder, &before), Ok(saved));
            assert!(shows_milk(&mut rig) && rig.slot.object.disputed_item().is_none());
        }
    }

    #[test]
    fn a_forgotten_edit_is_kept_until_the_peers_have_told_of_their_skips() {
        let mut rig = with_forgotten_ids(Seen::NONE);
        rig.replica().losses.note_skip(&key(), 0, dot(1).shadow());
        rig.visit().begin_salvage();
        rig.replica().losses.note_skip(&key(), 1, dot(EGGS).shadow());
        rig.replica().standing.verified = true;
        rig.visit().begin_salvage();
        assert!(shows_milk(&mut rig));
    }
}
