//! The tokens of answers. Each covers the request's.

use trellis_format::{FORMAT_5, FORMAT_6, FORMAT_7};
use trellis_lattice::{Accepted, Dot, ItemKey, Object, RecentEdits, Span};

use super::edit::BlindSpots;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::{EditRequest, Frontier, Token};

/// A frontier that comes from a peer comes with that peer's `clock`, since this replica may lack some of its edits.
impl<O: Object> Visit<'_, O> {
    /// For a brief answer, whose outcome tells only of these items.
    pub fn show_items_to(
        &mut self,
        mut token: Token,
        items: &[ItemKey],
        frontier: &Frontier,
        clock: u64,
    ) -> Token {
        self.shorten(&mut token);
        self.extend_token(&mut token);
        self.note_epoch(&mut token, frontier);
        self.list_blurred_items(&mut token);
        token.show_items(items, frontier, clock.max(self.slot.object.clock()), &self.unreplicated_edits());
        self.finish_token(&mut token);
        token
    }

    /// For such an answer from the record, if it is not known how many of the agreed edits its step had seen.
    pub fn blur_items(&self, items: &[ItemKey], agreed: &Frontier) -> Token {
        let token = Token::blurred(items, &agreed.seen);
        if self.cx.format() >= FORMAT_6 { token } else { token.without_blurred_items() }
    }

    /// For an answer that shows the object at this frontier, which covers the token.
    pub fn show_to(&mut self, mut token: Token, frontier: &Frontier, clock: u64) -> Token {
        self.show_in_place(&mut token, frontier, clock);
        token
    }

    /// For the answer to a read.
    pub fn show_merged_to(&mut self, token: &mut Token) {
        let mut frontier = std::mem::take(&mut self.cx.frontier);
        frontier.turn = self.slot.head.turn;
        frontier.seen.clone_from(self.slot.seen());
        self.show_in_place(token, &frontier, 0);
        self.cx.frontier = frontier;
    }

    fn show_in_place(&mut self, token: &mut Token, frontier: &Frontier, clock: u64) {
        // The object may have been retired while the request waited.
        self.shorten(token);
        self.extend_token(token);
        self.note_epoch(token, frontier);
        // It may have seen edits that it does not need, and that this answer lacks.
        let has_seen_more =
            token.is_extended() && token.dots().any(|dot| !frontier.seen.has(dot) && !self.can_show(dot));
        let sight = has_seen_more.then(|| token.clone().sight_only());
        token.show(frontier, clock.max(self.slot.object.clock()), &self.unreplicated_edits());
        sight.inspect(|it| token.join(it));
        self.finish_token(token);
    }

    /// For a recorded outcome. A process that replays its calls must not widen the removals that follow this one, so
    /// the edits that were agreed since do not count as seen, even if the answer shows them.
    /// It encloses one with what was `shown` too, for a caller who knows that this is no replay.
    pub fn token_of_repeat(
        &self,
        caller: &Caller,
        agreed: &Frontier,
        clock: u64,
        shown: Option<Token>,
    ) -> Token {
        let mut token = caller.token.clone();
        if self.slot.object.has_skipped_retirement(&token.frontier.seen) {
            // It must go on naming its lost retirement, and nothing can be read under it.
            return token;
        }
        self.note_epoch(&mut token, agreed);
        token.cover(agreed, clock.max(self.slot.object.clock()));
        if let Some(shown) = shown.filter(|_| self.cx.format() >= FORMAT_5) {
            let mut both = token.clone();
            both.join(&shown);
            token.enclose(both);
        }
        token
    }

    /// Makes it the token of the edit's answer.
    pub(super) fn note_edit_in(
        &mut self,
        token: &mut Token,
        request: &EditRequest,
        accepted: Accepted,
        made: Option<Span>,
    ) {
        if let Some(answered) = &request.answered {
            token.let_go_of_copies(answered, self.slot.resent.get_or_insert_default());
            self.shorten(token);
        }
        let (mut frontier, clock) = (self.lasting_frontier(), self.slot.object.clock());
        if self.slot.object.has_skipped_retirement(&token.frontier.seen) {
            // A later retirement would take the lost one's place, and the session would never be told.
            frontier.seen.retain(|dot| dot.is_edit());
        }
        self.note_epoch(token, &frontier);
        token.note_edit(accepted, made, &frontier, clock, || self.unreplicated_edits());
        token.forget_unnamed(self.replica.stability.everywhere());
        self.finish_token(token);
    }

    pub(super) fn fresh_token(
        &mut self,
        mut token: Token,
        request: &EditRequest,
        blind: &BlindSpots,
    ) -> Token {
        let (items, frontier) = (self.slot.object.taken_items(&request.edit), self.lasting_frontier());
        self.note_epoch(&mut token, &frontier);
        self.list_blurred_items(&mut token);
        token.refresh(&items, &frontier, self.slot.object.clock(), &self.unreplicated_edits());
        blind.unsalvaged.iter().for_each(|(dot, payload)| token.refresh_by_unmerged(&items, *dot, payload));
        self.finish_token(&mut token);
        token
    }

    pub(super) fn extend_token(&self, token: &mut Token) {
        if self.cx.format() >= FORMAT_5 {
            token.extend();
        }
    }

    /// Whether it lacks edits up to this dot, which every replica has had. The dot itself may be of another object in the shard.
    pub(super) fn has_lost_spread(&self, dot: Dot, blind: &BlindSpots) -> bool {
        !self.can_show(dot)
            && (dot.number > self.replica.merged_everywhere(dot.origin) || blind.is_provisional)
    }

    fn list_blurred_items(&self, token: &mut Token) {
        if self.cx.format() >= FORMAT_6 {
            token.list_blurred_items();
        }
    }

    fn finish_token(&self, token: &mut Token) {
        if self.cx.format() >= FORMAT_6 {
            token.note_spread(self.replica.stability.everywhere());
        }
        if self.cx.format() < FORMAT_7 {
            token.drop_parts_of_format_7();
        }
    }

    fn unreplicated_edits(&mut self) -> RecentEdits {
        self.slot.object.unreplicated_edits(self.replica.stability.everywhere())
    }
}
