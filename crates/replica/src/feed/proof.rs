//! Proof that a replica has every receipt that was decided before some moment.
//!
//! A replica cannot tell that by itself: just after a cut or a pause it reaches a majority, and has yet to learn that it is behind.
//! So it asks its peers where their logs end. Whatever was decided before the question is in one log of any majority. Once
//! the replica has applied as far as the best of those, it has it too. That takes no leader, and nobody writes anything.

use std::time::Duration;

use trellis_format::FORMAT_5;
use trellis_mesh::NodeId;

use crate::Seat;
use crate::host::context::Context;
use crate::membership::lives::Digest;
use crate::message::Message;
use crate::raft::raft_log::LogEnd;
use crate::replica::Replica;

/// Times are this host's uptimes.
#[derive(Default)]
pub struct Proof {
    /// Each seat's latest. Few shards are ever asked for the feed.
    answers: Vec<Answer>,
    /// The answers that are being caught up with, and when they were asked for. Newer ones would keep a busy shard behind for ever.
    awaited: Option<(LogEnd, Duration)>,
    current_as_of: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Answer {
    seat: Seat,
    /// Like acknowledgements, answers add up only within one set of incarnations.
    lives: Digest,
    asked: Duration,
    end: LogEnd,
}

impl Proof {
    fn note(&mut self, answer: Answer) {
        self.answers.retain(|it| it.seat != answer.seat || it.asked > answer.asked);
        if self.answers.iter().all(|it| it.seat != answer.seat) {
            self.answers.push(answer);
        }
    }

    /// The last moment as of which a replica that has `applied` so far is known to be current.
    fn advance(&mut self, applied: LogEnd, lives: Digest, majority: usize) -> Option<Duration> {
        loop {
            if let Some((_, asked)) = self.awaited.take_if(|(end, _)| applied >= *end) {
                self.current_as_of = self.current_as_of.max(Some(asked));
            }
            self.answers.retain(|it| it.lives == lives && Some(it.asked) > self.current_as_of);
            if self.awaited.is_some() || self.answers.len() < majority {
                return self.current_as_of;
            }
            self.answers.sort_unstable_by_key(|it| (std::cmp::Reverse(it.asked), it.end));
            let newest = &self.answers[..majority];
            self.awaited = newest.iter().map(|it| it.end).max().zip(newest.iter().map(|it| it.asked).min());
        }
    }
}

impl Replica {
    pub fn ask_for_log_ends(&mut self, cx: &mut Context) {
        if let Some((seat, end)) =
            self.tenancy.seat.zip(self.promised_end()).filter(|_| cx.format() >= FORMAT_5)
        {
            self.feed.proof.note(Answer { seat, lives: self.lives.digest(), asked: cx.now(), end });
            self.tell_at_once(cx, self.tenancy.others(), &Message::AskLogEnd(cx.now()));
        }
    }

    /// How far the entries may go that this seat has acknowledged, in any incarnation. None until it has rejoined.
    fn promised_end(&self) -> Option<LogEnd> {
        let end = self.group.log().end().max(self.fragments.end());
        (self.is_open() && self.may_promise()).then(|| end.max(self.standing.bar().unwrap_or_default()))
    }

    /// An entry that is not yet synced here only makes the asker wait for more than it must.
    pub fn on_ask_log_end(&self, cx: &mut Context, from: NodeId, asked: Duration) {
        if let Some(end) = self.promised_end() {
            let seat = self.tenancy.seat_of(from).into_iter().collect();
            self.tell_at_once(cx, seat, &Message::LogEnd(self.lives.digest(), asked, end));
        }
    }

    pub fn on_log_end(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        lives: Digest,
        asked: Duration,
        end: LogEnd,
    ) {
        if self.is_open()
            && asked <= cx.now()
            && let Some(seat) = self.current_seat(cx, from, lives)
        {
            self.roll_call.note(seat, asked);
            self.feed.proof.note(Answer { seat, lives, asked, end });
            self.current_as_of(cx);
        }
    }

    /// By the last answers, or for lack of any way to ask.
    pub(super) fn may_be_behind(&self, cx: &Context) -> bool {
        let is_behind = self.feed.proof.awaited.is_some_and(|(end, _)| self.group.applied_end() < end);
        is_behind || cx.format() < FORMAT_5 && self.majority() > 1
    }

    /// An uptime before which nothing was decided that the objects lack.
    pub fn current_as_of(&mut self, cx: &Context) -> Option<Duration> {
        // A peer of format 4 cannot be asked, so this is only what the replica believes.
        if cx.format() < FORMAT_5 {
            let has_applied_all = self.group.applied() >= self.group.log().hard.commit;
            return (self.can_order(cx)
                && self.keeps_up_with_log()
                && !self.is_catching_up()
                && has_applied_all)
                .then(|| cx.now());
        }
        let (applied, lives, majority) = (self.group.applied_end(), self.lives.digest(), self.majority());
        self.feed.proof.advance(applied, lives, majority)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(term: u64, index: u64) -> LogEnd {
        LogEnd { term, index }
    }

    fn hear(proof: &mut Proof, seat: u8, asked: u64, end: LogEnd) {
        proof.note(Answer {
            seat: Seat(seat),
            lives: Digest::default(),
            asked: Duration::from_secs(asked),
            end,
        });
    }

    fn current(proof: &mut Proof, applied: LogEnd) -> Option<u64> {
        proof.advance(applied, Digest::default(), 2).map(|it| it.as_secs())
    }

    #[test]
    fn it_takes_a_majoritys_answers_and_the_best_of_their_logs() {
        let mut proof = Proof::default();
        hear(&mut proof, 0, 5, at(1, 3));
        assert_eq!(current(&mut proof, at(1, 3)), None);
        hear(&mut proof, 1, 5, at(1, 9));
        assert_eq!(current(&mut proof, at(1, 8)), None);
        assert_eq!(current(&mut proof, at(2, 4)), Some(5), "a later term has replaced those entries");
    }

    #[test]
    fn an_answer_to_an_earlier_question_proves_nothing_later_and_newer_ones_put_off_no_proof() {
        let mut proof = Proof::default();
        hear(&mut proof, 0, 6, at(1, 4));
        hear(&mut proof, 1, 5, at(1, 4));
        assert_eq!(current(&mut proof, at(1, 3)), None);
        hear(&mut proof, 1, 6, at(1, 9));
        assert_eq!([4, 9].map(|index| current(&mut proof, at(1, index))), [Some(5), Some(6)]);
    }

    #[test]
    fn answers_from_before_another_incarnation_do_not_count() {
        let mut proof = Proof::default();
        (0..2).for_each(|seat| hear(&mut proof, seat, 5, at(1, 3)));
        assert_eq!(proof.advance(at(1, 3), crate::wire::decode(&[1; 8]).unwrap(), 2), None);
    }
}
