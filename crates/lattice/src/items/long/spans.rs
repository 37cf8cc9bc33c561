//! The part of a [tally](super::Tally) for rows that cover [spans](crate::Span) of dots.

use std::ops::RangeInclusive;

use super::tally::{FIRST_DOT, Group, INCREASES, after};
use super::update::Update;
use crate::items::binding::Binding;
use crate::items::row::Row;
use crate::items::tree::{Entry, Only, Tree};
use crate::{Dot, EditId, Span};

#[derive(Clone, Debug, Default)]
pub(super) struct BySpan {
    /// What removals cover, for the rows that are yet to come. Spans overlap, so each is cut into aligned blocks.
    removed: Tree<Block>,
    /// No block has as many bits.
    bits: u8,
    /// Each idle decrease, under each of its spans.
    idle: Tree<Only<(Span, Dot, u8)>>,
    /// The same once more. A shadow may come into a span that its origin's own rows, or other shadows, have passed.
    idle_for_shadows: Tree<Only<(Span, Dot, u8)>>,
}

/// The dots that differ from its first only in so many low bits.
#[derive(Clone, Copy, Debug)]
struct Block {
    key: (Group, Dot, u8),
    /// None if several edits take it. A set may cover its own first copy, and must not take that.
    by: Option<EditId>,
}

impl Entry for Block {
    type Key = (Group, Dot, u8);

    fn key(&self) -> Self::Key {
        self.key
    }
}

impl BySpan {
    pub fn heap_bytes(&self) -> usize {
        self.removed.heap_bytes() + self.idle.heap_bytes() + self.idle_for_shadows.heap_bytes()
    }

    pub fn takes(&self, group: Group, row: &Row) -> bool {
        row.dot.origin.with_originals().any(|origin| {
            let first = |bits: u8| Dot { origin, number: row.dot.number >> bits << bits };
            let mut blocks = (0..self.bits).filter_map(|bits| self.removed.get((group, first(bits), bits)));
            blocks.any(|block| block.by != Some(row.id))
        })
    }

    fn remove(&mut self, group: Group, Span { origin, mut after, last }: Span, by: EditId) {
        while after < last {
            let bits = (after + 1).trailing_zeros().min((last - after).ilog2()) as u8;
            let key = (group, Dot { origin, number: after + 1 }, bits);
            self.removed.update(key, |old| {
                Some(Block { key, by: old.is_none_or(|it| it.by == Some(by)).then_some(by) })
            });
            (after, self.bits) = (after + (1 << bits), self.bits.max(bits + 1));
        }
    }
}

fn first_dot(span: Span) -> Dot {
    Dot { origin: span.origin, number: span.after + 1 }
}

impl Update<'_, '_> {
    /// The removal is filed under `group`, and takes from `groups`, but for the rows at the `spared` dots.
    pub(super) fn remove_by_spans(
        &mut self,
        removal: &Row,
        group: Group,
        groups: &RangeInclusive<Group>,
        spared: &[Dot],
    ) {
        removal.binding.spans().for_each(|span| self.tally.by_span.remove(group, span, removal.id));
        let merged = &self.source.cx.seen.merged;
        for span in removal.binding.spans().flat_map(|it| it.with_shadows_in(merged)) {
            let start_of = |group| (group, first_dot(span), 0);
            let mut from = Some(start_of(*groups.start()));
            while let Some(entry) = from.and_then(|it| self.tally.standing.first_from(it)) {
                let key @ (group, dot, _) = entry.key();
                from = if !groups.contains(&group) {
                    None
                } else if dot < first_dot(span) {
                    Some(start_of(group))
                } else if dot > span.last_dot() {
                    group.checked_add(1).map(start_of)
                } else {
                    if !spared.contains(&dot) {
                        self.spend(entry);
                    }
                    Some(after(key))
                };
            }
        }
    }

    /// A standing increase within the spans of a decrease's copies. If there is none, the decrease waits for one.
    pub(super) fn backer_by_span(&mut self, copies: &[Binding], dot: Dot, part: u8) -> Option<Dot> {
        let spans = || copies.iter().flat_map(Binding::spans);
        let merged = &self.source.cx.seen.merged;
        let backer = spans().flat_map(|it| it.with_shadows_in(merged)).find_map(|span| {
            let first = self.tally.standing.first_from((INCREASES, first_dot(span), 0))?;
            (first.kind.is_increase() && first.dot <= span.last_dot()).then_some(first.dot)
        });
        if backer.is_none() {
            for span in spans() {
                self.tally.by_span.idle.insert(Only((span, dot, part)));
                self.tally.by_span.idle_for_shadows.insert(Only((span, dot, part)));
            }
        }
        backer
    }

    /// Has the decreases judged again that may have waited for this row. An origin's rows come in order, so none need
    /// go on waiting for a span that this has passed.
    pub(super) fn wake_by_span(&mut self, row: &Row) {
        let idle = &mut self.tally.by_span.idle;
        let start = (Span { after: 0, last: 0, ..Span::of(row.dot) }, FIRST_DOT, 0);
        let is_due = |it: &Only<(Span, Dot, u8)>| row.kind.is_increase() && first_dot(it.0.0) <= row.dot;
        while let Some(Only(key @ (span, dot, part))) = idle.first_from(start).filter(is_due) {
            idle.remove(key);
            self.unbacked.extend((row.dot <= span.last_dot()).then_some((dot, part)));
        }
        if row.dot.origin.is_shadow() && row.kind.is_increase() {
            self.wake_by_shadow(row.dot);
        }
    }

    #[cold]
    fn wake_by_shadow(&mut self, shadow: Dot) {
        let (idle, mut woken) = (&mut self.tally.by_span.idle_for_shadows, Vec::new());
        for origin in shadow.origin.with_originals() {
            let from = |after| (Span { origin, after, last: 0 }, FIRST_DOT, 0);
            idle.visit(&(from(0)..from(shadow.number)), |entries| {
                woken.extend(entries.iter().map(|it| it.0).filter(|it| it.0.has(shadow)));
            });
        }
        for key @ (_, dot, part) in woken {
            idle.remove(key);
            self.unbacked.push((dot, part));
        }
    }
}
