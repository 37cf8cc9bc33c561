//! Closing a hole among the objects, by learning which objects it hid.
//!
//! Every name that this replica or a peer has within the hole is read in, which makes the object provisional or
//! shows it to be sound. Once a checkpoint has recorded that, the hole hides nothing more and the store may forget
//! it. A peer cannot speak for the keys within its own holes, so what is left of a hole is its meet with theirs.

use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};
use trellis_format::FORMAT_6;
use trellis_lattice::{Dot, Key, Object};
use trellis_mesh::{Lane, NodeId};

use super::losses::Span;
use super::outliving::rowless_owners;
use super::remains::Remains;
use super::{Case, Coverage, RepairMessage, RepairResult, RepairWork, Retry, next_seat};
use crate::Seats;
use crate::catch_up::listing::Mark;
use crate::disk::job::object_key;
use crate::host::context::Context;
use crate::object::task::Task;
use crate::replica::Replica;
use crate::shard::Shard;
use crate::store::{Hole, Store, Table, fingerprint};

#[derive(Debug, Serialize, Deserialize)]
pub struct NamesWanted {
    within: Vec<Hole>,
    from: Vec<u8>,
    pub mark: Mark,
}

/// Every name that the sender has within the holes, from one key up to the next.
#[derive(Debug, Serialize, Deserialize)]
pub struct Names {
    from: Vec<u8>,
    next: Option<Vec<u8>>,
    keys: Vec<Key>,
    /// The sender's own.
    holes: Vec<Hole>,
    coverage: Coverage,
    /// If this changes, the sender's earlier pages may have left out what it has since found lost or erased.
    server: trellis_lattice::Origin,
}

/// The store's part of one page.
pub struct Scan {
    to: NodeId,
    case: Case,
    within: Vec<Hole>,
    max_names: usize,
    /// It also names the objects of which only outcomes are left.
    reads_outcomes: bool,
    names: Names,
}

impl Scan {
    pub fn run<S: Store>(self, remains: &mut Remains<S>) -> Result<RepairResult, S::Error> {
        let Self { to, case, within, max_names, reads_outcomes, mut names } = self;
        if reads_outcomes {
            names.keys.extend(rowless_owners(remains.store(), remains.shard(), &within)?);
        }
        let (shard, Range { start: from, end }) = (remains.shard(), remains.keys(&names.from, None));
        let start = within.iter().map(|hole| &hole.keys.start).min().map_or(&from, |first| first.max(&from));
        let end = within.iter().map(|hole| &hole.keys.end).max().map_or(&end, |last| last.min(&end));
        let full = names.keys.len() + max_names;
        names.holes = remains.objects(start.clone()..end.clone(), |key, _, _| {
            if names.keys.len() == full {
                names.next = Some(key.as_bytes().to_vec());
                return ControlFlow::Break(());
            }
            let stored = object_key(shard, key.as_bytes());
            names.keys.extend(within.iter().any(|hole| hole.matches(&stored)).then_some(key));
            ControlFlow::Continue(())
        })?;
        Ok(RepairResult::Names(to, case, names))
    }
}

/// One round of asking about all the holes, first this replica's own store and then each peer in turn.
pub struct NameSearch {
    holes: Vec<Hole>,
    /// What is still hidden, going by the peers that have everything, and by those that have every entry.
    hidden: Vec<Hole>,
    hidden_turns: Vec<Hole>,
    /// Of the lost rows, those whose names nobody has given.
    unnamed: Vec<u16>,
    has_own_names: bool,
    answered: Seats,
    asking: Option<Asking>,
    /// The generation of the checkpoint that will hold all that was examined.
    stored_by: Option<u64>,
    /// Once it is over: when to begin another, and whether it found something to have no copy.
    ended: Option<(Retry, bool)>,
    was_lost: bool,
}

struct Asking {
    node: NodeId,
    from: Vec<u8>,
    retry: Retry,
    /// From its pages so far.
    told: Option<Names>,
}

impl NameSearch {
    fn new(holes: Vec<Hole>, was_lost: bool) -> Self {
        Self {
            unnamed: holes.iter().flat_map(|hole| hole.fingerprints.iter().flatten().copied()).collect(),
            hidden: holes.clone(),
            hidden_turns: holes.clone(),
            holes,
            has_own_names: false,
            answered: Seats::NONE,
            asking: None,
            stored_by: None,
            ended: None,
            was_lost,
        }
    }

    pub fn is_lost(&self) -> bool {
        self.ended.as_ref().map_or(self.was_lost, |(_, is_lost)| *is_lost)
    }

    fn note_whole_answer(&mut self, told: &Names) {
        if told.coverage == Coverage::Everything {
            self.hidden = meet(&self.hidden, &told.holes);
        }
        if told.coverage >= Coverage::Entries {
            self.hidden_turns = meet(&self.hidden_turns, &told.holes);
        }
    }

    /// What is left of one hole, and whether that is only rows which no peer ever had.
    fn rest_of(&self, id: u64, has_heard_all: bool) -> (Vec<Hole>, bool) {
        let parts = |holes: &[Hole]| holes.iter().filter(|hole| hole.id == id).cloned().collect::<Vec<_>>();
        let own = parts(&self.holes);
        if !has_heard_all {
            return (narrowed(&own, &parts(&self.hidden)), false);
        }
        let unnamed = |hole: &Hole| {
            let lost = Hole { fingerprints: Some(self.unnamed.clone()), ..hole.clone() };
            hole.fingerprints.as_ref().and_then(|_| hole.meet(&lost))
        };
        let mut rest = parts(&self.hidden_turns);
        let is_orphaned = rest.is_empty();
        rest.extend(meet(&own.iter().filter_map(unnamed).collect::<Vec<_>>(), &parts(&self.hidden)));
        (narrowed(&own, &rest), is_orphaned && !rest.is_empty())
    }
}

/// What to keep of a hole's parts, so that all of `hidden` stays hidden.
///
/// The next search asks only for names within the hole. A fingerprint whose row lies outside would never be named, and
/// would pass for a list that no peer knows. So a hole with fingerprints keeps its range, and one without takes none.
fn narrowed(own: &[Hole], hidden: &[Hole]) -> Vec<Hole> {
    let lost: Vec<u16> = hidden.iter().flat_map(|part| part.fingerprints.iter().flatten().copied()).collect();
    let rest_of = |part: &Hole| match part.fingerprints {
        Some(_) => vec![Hole { fingerprints: Some(lost.clone()), ..part.clone() }],
        None => hidden.iter().map(|it| Hole { fingerprints: None, ..it.clone() }).collect(),
    };
    meet(own, &own.iter().flat_map(rest_of).collect::<Vec<_>>())
}

fn is_within(part: &Hole, whole: &Hole) -> bool {
    part.id == whole.id && part.meet(whole).as_ref() == Some(part)
}

/// No part lies within another. Holes may overlap, so two damaged replicas would otherwise multiply each other's.
fn meet(own: &[Hole], theirs: &[Hole]) -> Vec<Hole> {
    let mut parts = Vec::new();
    for part in own.iter().flat_map(|own| theirs.iter().filter_map(|it| own.meet(it))) {
        if !parts.iter().any(|it| is_within(&part, it)) {
            parts.retain(|it| !is_within(it, &part));
            parts.push(part);
        }
    }
    parts
}

impl Replica {
    /// The peers have never heard of what these holes hide. They are told, lest they show those objects as empty.
    fn note_orphans(&mut self, cx: &Context, ids: Vec<u64>) {
        let Some((_, mark)) = &self.damage.case else { return };
        // None of them can have gone further on this replica's word, which it has withheld until now.
        let spread = |origin| self.sources.known.iter().map(|it| it.progress.have.get(origin)).max();
        let unspread = |last: Dot| Span::between(spread(last.origin).unwrap_or(0), last);
        let spans: Vec<Span> = mark.have.iter().filter_map(unspread).collect();
        for hole in self.damage.holes_of(Table::Objects).filter(|hole| ids.contains(&hole.id)) {
            self.losses.note_orphans(cx.clock.wall_micros / 1000, hole.clone(), spans.clone());
        }
        self.damage.orphaned_holes.extend(ids);
        self.sources.speak_soon();
    }

    pub(super) fn send_names(&self, cx: &mut Context, to: NodeId, case: Case, mut names: Names) {
        if names.server == self.origin {
            // Those hide only what no other replica has.
            names.holes.retain(|hole| !self.damage.orphaned_holes.contains(&hole.id));
            self.send_repair(cx, to, Lane::Bulk, RepairMessage::Names(case, names));
        }
    }
}

impl<O: Object> Shard<O> {
    /// Memory goes first: whatever leaves it afterwards is in the store by the time of the scan.
    pub(super) fn list_names(&mut self, cx: &mut Context, to: NodeId, case: Case, wanted: NamesWanted) {
        let (NamesWanted { within, from, mark }, replica) = (wanted, &self.replica);
        let cached = self.cache.slots.values().filter(|slot| slot.head.turn > 0 || !slot.seen().is_empty());
        let is_within = |key: &&Key| {
            let key = object_key(replica.id, key.as_bytes());
            within.iter().any(|hole| hole.matches(&key))
        };
        // An object that is provisional here may have no row yet, and the asker must not take it for absent.
        let provisional = replica.damage.objects.keys().filter(|_| to != cx.settings.node);
        let unspread = replica.unspread.keys().filter(|_| to == cx.settings.node);
        // Nor has one whose edits all wait behind a hole in the log. Unless it is named, no loss is noted for it, so
        // the asker's `have` goes on counting those edits, and they are dropped here as merged.
        let rowless = provisional.chain(unspread).chain(replica.checkpoints.salvage.keys());
        let in_memory = cached.map(|slot| &slot.key).chain(rowless).filter(|_| from.is_empty());
        let keys = in_memory.filter(is_within).cloned().collect();
        let (coverage, server) = (replica.coverage(&replica.mark(), &mark), replica.origin);
        // Only a hole of its own can have taken a row and left the outcomes.
        let is_shared = |own: &Hole| within.iter().any(|hole| hole.meet(own).is_some());
        let reads_outcomes = cx.format() >= FORMAT_6
            && from.is_empty()
            && replica.damage.holes_of(Table::Objects).any(is_shared);
        let names = Names { from, next: None, keys, holes: Vec::new(), coverage, server };
        let max_names = cx.settings.limits.listed_objects;
        replica
            .run_repair(cx, RepairWork::Names(Scan { to, case, within, max_names, reads_outcomes, names }));
    }

    pub(super) fn on_names(&mut self, cx: &mut Context, from: NodeId, case: Case, mut names: Names) {
        let replica = &mut self.replica;
        let is_merely_behind =
            from != cx.settings.node && names.coverage == Coverage::Behind && names.holes.is_empty();
        if is_merely_behind && replica.may_peers_yet_apply_their_logs(cx) {
            return;
        }
        let is_current = replica.damage.is_current(case);
        let Some(search) = replica.damage.name_search.as_mut().filter(|_| is_current) else { return };
        let Some(asking) = search.asking.take_if(|it| it.node == from && it.from == names.from) else {
            return;
        };
        for key in std::mem::take(&mut names.keys) {
            let named = fingerprint(&object_key(replica.id, key.as_bytes()));
            search.unnamed.retain(|lost| *lost != named);
            replica.damage.unexamined += 1;
            replica.tasks.push_back((key, Task::Examine));
        }
        if let Some(earlier) = asking.told {
            if earlier.server != names.server {
                return;
            }
            // Memory was listed with the first page, so only how far the peer had come by then counts.
            names.coverage = earlier.coverage;
            let further = earlier.holes.into_iter().filter(|hole| !names.holes.contains(hole));
            names.holes.extend(further.collect::<Vec<_>>());
        }
        if let Some(next) = names.next.take() {
            search.asking =
                Some(Asking { node: from, from: next, retry: Retry::default(), told: Some(names) });
        } else if from == cx.settings.node {
            search.has_own_names = true;
        } else if let Some(seat) = replica.tenancy.seat_of(from) {
            search.answered = search.answered.with(seat);
            search.note_whole_answer(&names);
        }
    }

    pub(super) fn tick_name_search(&mut self, cx: &mut Context, case: Case, mark: &Mark) {
        let (replica, me) = (&mut self.replica, cx.settings.node);
        let in_reach = replica.peers_in_reach(cx);
        let round_trip = replica.round_trip(cx, in_reach);
        let damage = &mut replica.damage;
        let is_open = |hole: &&Hole| !damage.orphaned_holes.contains(&hole.id);
        let open: Vec<Hole> = damage.holes_of(Table::Objects).filter(is_open).cloned().collect();
        if open.is_empty() {
            return damage.name_search = None;
        }
        let search = damage.name_search.get_or_insert_with(|| NameSearch::new(open.clone(), false));
        match &search.ended {
            Some((pause, _)) if !pause.is_due(cx) => return,
            Some((_, is_lost)) => *search = NameSearch::new(open, *is_lost),
            None => {}
        }
        let unanswered = damage.objects.values().filter(|it| !it.has_any_answer()).count();
        let is_flooded = unanswered > cx.settings.limits.listed_objects && !in_reach.is_empty();
        if damage.unexamined > 0 || is_flooded || !cx.can_load() {
            return;
        }

        // One that has lost its seat may never answer, and its answer would not count.
        let has_left = |node| node != me && replica.tenancy.seat_of(node).is_none();
        search.asking.take_if(|asking| !cx.reaches(asking.node) || has_left(asking.node));
        if let Some(silent) =
            search.asking.as_mut().filter(|it| it.node != me && it.retry.is_in_vain() && it.retry.is_due(cx))
        {
            let next = next_seat(in_reach.minus(search.answered), replica.tenancy.seat_of(silent.node));
            if let Some(node) =
                next.map(|seat| replica.tenancy.node(seat)).filter(|node| *node != silent.node)
            {
                (silent.node, silent.from, silent.told) = (node, Vec::new(), None);
            }
        }
        if search.asking.is_none() && search.stored_by.is_none() {
            let peer = in_reach
                .minus(search.answered)
                .iter()
                .next()
                .filter(|_| !search.hidden.is_empty() || damage.is_accepted);
            let node =
                if search.has_own_names { peer.map(|seat| replica.tenancy.node(seat)) } else { Some(me) };
            search.asking =
                node.map(|node| Asking { node, from: Vec::new(), retry: Retry::default(), told: None });
        }
        let Some(asking) = &mut search.asking else { return self.end_name_search(cx, case) };
        if asking.retry.is_due(cx) {
            asking.retry.hurry_if(damage.is_accepted);
            asking.retry.note_asked(cx, round_trip);
            let wanted =
                NamesWanted { within: search.holes.clone(), from: asking.from.clone(), mark: mark.clone() };
            match asking.node {
                node if node == me => self.list_names(cx, me, case, wanted),
                node => replica.send_repair(cx, node, Lane::Bulk, RepairMessage::NamesWanted(case, wanted)),
            }
        }
    }

    fn end_name_search(&mut self, cx: &mut Context, case: Case) {
        let Some(mut search) = self.replica.damage.name_search.take() else { return };
        let has_heard_all = search.answered.covers(self.replica.tenancy.others());
        let is_given_up = has_heard_all && self.replica.damage.is_accepted;
        // The logs may name objects that no store does.
        if is_given_up && !self.replica.damage.logged_turns.are_known() {
            return self.replica.damage.name_search = Some(search);
        }
        let mut ids: Vec<u64> = search.holes.iter().map(|hole| hole.id).collect();
        ids.dedup();
        if is_given_up
            && search.stored_by.is_none()
            && ids.iter().any(|id| !search.rest_of(*id, true).0.is_empty())
        {
            // Objects that nobody can name begin no lineage.
            let lost_by = self.replica.lost_by_millis(cx);
            self.replica.note_turns_given_up(cx, lost_by);
        }
        let rest_of = |id| {
            if is_given_up { (id, (Vec::new(), false)) } else { (id, search.rest_of(id, has_heard_all)) }
        };
        let rests: Vec<_> = ids.into_iter().map(rest_of).collect();
        let is_same = rests.iter().flat_map(|(_, (rest, _))| rest).eq(&search.holes);
        if !is_same && search.stored_by.is_none() {
            self.replica.note_unnamed_orphans(cx);
        }
        let is_stored = is_same || {
            let generation = search.stored_by.unwrap_or_else(|| self.replica.want_checkpoint(cx));
            search.stored_by = Some(generation);
            self.store_through(cx, generation)
        };
        if is_stored {
            let is_lost = has_heard_all && rests.iter().any(|(_, (rest, _))| !rest.is_empty());
            let mut pause =
                Retry { times: if is_lost { super::MAX_DOUBLINGS } else { 2 }, ..Retry::default() };
            pause.note_asked(cx, std::time::Duration::ZERO);
            search.ended = Some((pause, is_lost));
            let orphaned = rests.iter().filter(|(_, (_, is_orphaned))| *is_orphaned).map(|(id, _)| *id);
            if is_same && orphaned.clone().next().is_some() {
                self.replica.note_orphans(cx, orphaned.collect());
                self.replica.want_checkpoint(cx);
                self.checkpoint(cx);
            } else if !is_same {
                if self
                    .replica
                    .damage
                    .holes_of(Table::Objects)
                    .all(|hole| rests.iter().any(|(id, (rest, _))| *id == hole.id && rest.is_empty()))
                {
                    // Their loss is noted, and the others are about to spread.
                    self.replica.forget_unnamed();
                }
                // Only the store's narrowed hole may be called orphaned, which the next round will do.
                search.ended = Some((Retry::default(), false));
                self.replica.narrow(cx, case, rests.into_iter().map(|(id, (rest, _))| (id, rest)).collect());
            }
        }
        self.replica.damage.name_search = Some(search);
    }
}

#[test]
fn a_search_does_not_wait_for_a_node_that_has_lost_its_seat() {
    use crate::rig::{ME, NEIGHBOUR, Rig};
    let mut rig = Rig::new(crate::Tenant::founder(ME));
    let hole = Hole { id: 1, table: Table::Objects, keys: vec![0]..vec![9], fingerprints: None };
    let mut search = NameSearch::new(vec![hole.clone()], false);
    (search.has_own_names, search.answered) = (true, rig.replica().tenancy.others());
    search.asking = Some(Asking { node: NEIGHBOUR, from: Vec::new(), retry: Retry::default(), told: None });
    rig.replica().damage.holes.insert(1, vec![hole]);
    rig.replica().damage.name_search = Some(search);
    rig.shard.tick_name_search(&mut rig.cx, Case(1), &Mark::default());
    assert!(rig.replica().damage.name_search.as_ref().is_some_and(|it| it.asking.is_none()));
}

#[test]
fn overlapping_holes_do_not_multiply() {
    let hole =
        |id, start, end| Hole { id, table: Table::Objects, keys: vec![start]..vec![end], fingerprints: None };
    let own = [hole(1, 0, 9), hole(2, 3, 7)];
    let theirs = meet(&[hole(3, 0, 9), hole(4, 2, 8)], &own);
    assert_eq!(meet(&own, &theirs), own);
}

/// Rows 2 and 7 are lost, and have fingerprints 2 and 7. The only peer in reach has lost those from 5 on.
#[test]
fn a_row_that_one_search_has_named_is_no_orphan_to_the_next() {
    let hole = |start, end, lost: Option<&[u16]>| Hole {
        id: 1,
        table: Table::Objects,
        keys: vec![start]..vec![end],
        fingerprints: lost.map(<[u16]>::to_vec),
    };
    let search = |own: Vec<Hole>, theirs: Vec<Hole>, coverage, has_heard_all| {
        let mut search = NameSearch::new(own.clone(), false);
        search.unnamed.retain(|row| !own.iter().any(|hole| hole.keys.contains(&vec![*row as u8])));
        let server = trellis_lattice::Origin(1);
        let told = Names { from: Vec::new(), next: None, keys: Vec::new(), holes: theirs, coverage, server };
        search.note_whole_answer(&told);
        search.rest_of(1, has_heard_all)
    };
    let both = Some(&[2, 7][..]);
    for (own, theirs) in [(hole(0, 9, both), hole(5, 9, None)), (hole(5, 9, None), hole(0, 9, both))] {
        let (rest, _) = search(vec![own], vec![theirs], Coverage::Everything, false);
        assert!(rest.iter().any(|hole| hole.keys.contains(&vec![7])));
        assert_eq!(search(rest, Vec::new(), Coverage::Entries, true), (Vec::new(), false));
    }
}
