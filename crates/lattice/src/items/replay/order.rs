//! Where an edit goes in the replay of its item: before every edit that has seen it, whichever copies a replica has.
//!
//! Each copy is made above *some* copy of all that it has seen, and an edit's lowest copy counts. That would do if every
//! copy were at hand. But a replica may lack the low copy that a session heard of, and have a higher one. So a row names
//! the edits for which that can be so, and holds them down:
//!
//! - one that its token names, to that token's clock;
//! - one that its `after` names, or an earlier part of its batch, to just before wherever the row itself goes.
//!
//! Nothing is ever raised, which could pass a later edit that does not name it. And nothing goes below a place that a
//! real copy has, so it stays after all that it has seen. Only increases and decreases have an order between them.
//!
//! So each edit goes at the lowest of its copies' places and of the ceilings on it. Only one assignment of places meets
//! that, whatever the order of the rows. [`settle`] finds it, for a short pile and for any part of a long one.

use std::borrow::Borrow;

use smallvec::SmallVec;

use super::carry::is_remainder;
use crate::items::row::{Kind, Row};
use crate::{Dot, EditId};

/// A hold bears on an edit's increases or on its decreases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::items) enum Side {
    Increases,
    Decreases,
}

impl Side {
    /// None for a row that has no order.
    pub fn of(kind: Kind) -> Option<Self> {
        match kind {
            Kind::Add | Kind::Set => Some(Self::Increases),
            Kind::Decrease => Some(Self::Decreases),
            _ => None,
        }
    }

    fn held_by(kind: Kind) -> Option<Self> {
        match kind {
            Kind::Add => Some(Self::Decreases),
            Kind::Decrease => Some(Self::Increases),
            _ => None,
        }
    }
}

/// The highest place that comes before a row of this kind and place. Within one place, increases go first.
fn just_before(kind: Kind, place: u64) -> u64 {
    place.saturating_sub(u64::from(kind == Kind::Add))
}

/// What one row demands of another edit.
#[derive(Clone, Copy)]
pub(in crate::items) struct Hold {
    pub id: EditId,
    pub side: Side,
    /// None if the ceiling follows the row.
    clock: Option<u64>,
}

impl Hold {
    /// `row` is the one that holds, at the place where its edit goes.
    pub fn ceiling(&self, row: &Row) -> u64 {
        self.clock.unwrap_or_else(|| just_before(row.kind, row.place))
    }
}

#[inline]
pub(in crate::items) fn holds_of<'a>(row: &Row<'a>) -> impl Iterator<Item = Hold> + use<'a> {
    let (own, binding) = (row.id, row.binding);
    Side::held_by(row.kind).filter(|_| !binding.is_empty()).into_iter().flat_map(move |side| {
        let order = binding.order();
        let names = binding.names().take(order.held).enumerate().filter(move |(_, id)| *id != own);
        names.map(move |(at, id)| Hold { id, side, clock: (at >= order.followed).then_some(order.clock) })
    })
}

#[inline]
pub(in crate::items) fn holds_any(row: &Row) -> bool {
    holds_of(row).next().is_some()
}

/// Watches a pile's rows go by for a part that lies above a later part of its copy.
#[derive(Default)]
pub(in crate::items) struct PartOrder {
    copy: Option<Dot>,
    /// Of the copy's parts so far, on each side.
    highest: [u64; 2],
}

impl PartOrder {
    /// Whether the row has its copy's earlier parts before it.
    #[inline]
    pub fn admits(&mut self, row: &Row) -> bool {
        let Some(side) = Side::of(row.kind).filter(|_| row.batch != 0 && !row.is_spent && !is_remainder(row))
        else {
            return true;
        };
        if self.copy != Some(row.dot) {
            *self = Self { copy: Some(row.dot), ..Self::default() };
        }
        self.highest[side as usize] = self.highest[side as usize].max(row.place);
        Side::held_by(row.kind).is_none_or(|it| self.highest[it as usize] <= just_before(row.kind, row.place))
    }
}

/// For rows of one pile.
#[inline]
pub(in crate::items) fn are_parts_in_order<'a>(mut rows: impl Iterator<Item = impl Borrow<Row<'a>>>) -> bool {
    let mut order = PartOrder::default();
    rows.all(|row| order.admits(row.borrow()))
}

/// Moves each of these standing rows to where its edit goes. It takes time in proportion to the rows and their names.
///
/// Requests whose `after` lists form a ring hold each other down without end. They go at zero, with all that they hold.
pub(in crate::items) fn settle<'r, 'a: 'r>(standing: impl Iterator<Item = &'r mut Row<'a>>) {
    let mut rows = Vec::from_iter(standing.filter(|row| Side::of(row.kind).is_some()));
    rows.sort_by_key(|row| (row.id, row.batch, row.part, row.kind as u8, row.amount));
    let mut edits = Vec::from_iter(rows.chunk_by_mut(|a, b| a.is_copy_of(b)));
    let ids = Vec::from_iter(edits.iter().map(|copies| copies[0].id));
    // A hold names all parts of a batch at once. A node for each id and side spares it an edge to each of them.
    let node_of = |id, side: Side| {
        let first = ids.partition_point(|it| *it < id);
        (ids.get(first) == Some(&id)).then(|| ids.len() + 2 * first + side as usize)
    };
    let mut graph = Graph(vec![Node::default(); 3 * edits.len()]);
    for (at, copies) in edits.iter().enumerate() {
        let edit = &*copies[0];
        graph.0[at].kind = Some(edit.kind);
        copies.iter().for_each(|copy| graph.lower(at, copy.place));
        if let Some(named) = Side::of(edit.kind).and_then(|side| node_of(edit.id, side)) {
            graph.link(named, at);
        }
        let is_same_batch = |other: &Row| edit.batch != 0 && (other.id, other.batch) == (edit.id, edit.batch);
        for earlier in (0..at).rev().take_while(|it| is_same_batch(edits[*it][0])) {
            let other = &*edits[earlier][0];
            if other.part < edit.part && Side::of(other.kind) == Side::held_by(edit.kind) {
                graph.link(at, earlier);
            }
        }
        for hold in copies.iter().flat_map(|copy| holds_of(copy)) {
            match (node_of(hold.id, hold.side), hold.clock) {
                (Some(held), Some(clock)) => graph.lower(held, clock),
                (Some(held), None) => graph.link(at, held),
                (None, _) => {}
            }
        }
    }
    graph.pass_ceilings_on();
    for (copies, node) in edits.iter_mut().zip(&graph.0) {
        copies.iter_mut().for_each(|copy| copy.place = if node.holders > 0 { 0 } else { node.place });
    }
}

struct Graph(Vec<Node>);

#[derive(Clone)]
struct Node {
    place: u64,
    /// None for the node of an id.
    kind: Option<Kind>,
    /// How many have yet to pass their ceilings on to it. Only a ring leaves any.
    holders: u32,
    held: SmallVec<[u32; 4]>,
}

impl Default for Node {
    fn default() -> Self {
        Self { place: u64::MAX, kind: None, holders: 0, held: SmallVec::new() }
    }
}

impl Graph {
    fn lower(&mut self, at: usize, ceiling: u64) {
        self.0[at].place = self.0[at].place.min(ceiling);
    }

    fn link(&mut self, holder: usize, held: usize) {
        self.0[holder].held.push(held as u32);
        self.0[held].holders += 1;
    }

    /// In topological order, so that each edge is followed once.
    fn pass_ceilings_on(&mut self) {
        let mut ready = Vec::from_iter((0..self.0.len()).filter(|at| self.0[*at].holders == 0));
        while let Some(at) = ready.pop() {
            let Node { place, kind, held, .. } = &mut self.0[at];
            let ceiling = kind.map_or(*place, |kind| just_before(kind, *place));
            for held in std::mem::take(held).into_iter().map(|it| it as usize) {
                self.lower(held, ceiling);
                self.0[held].holders -= 1;
                ready.extend((self.0[held].holders == 0).then_some(held));
            }
        }
    }
}
