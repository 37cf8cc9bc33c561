//! How much a decrease still takes from an item.
//!
//! The guarantees say three things of it. A decrease dies with what it decreased. Changes add up, if any causal
//! order of them stays at or above zero. And an increase is never swallowed by decreases that it came after.
//! Each depends on what the edits had seen of each other, of which a history gives only bounds. So each rule is
//! applied with whichever bound demands less.

use fixedbitset::FixedBitSet;

use super::quantity::{Part, Span};

/// What has become of an increase or a set, in one choice of the edits that count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Adds,
    /// A live set, beside one that is at least as large.
    Outdone,
    OutdoneOrAbsent,
    Absent,
}

/// What is known of how the parts of one quantity came about. All is by their index.
pub struct Ties {
    /// For each part, the parts that it may have seen.
    pub may_see: Vec<FixedBitSet>,
    /// Those that it surely saw.
    pub sees: Vec<FixedBitSet>,
    /// The decreases that it may come after, also by way of other parts.
    pub may_follow: Vec<FixedBitSet>,
    pub decreases: Vec<Decrease>,
}

pub struct Decrease {
    pub part: usize,
    /// The most that it can have found of increases and sets, whether or not they are still there.
    pub most_found: i64,
    /// The parts that are in `most_found`, and that it goes on taking from if they are live.
    pub rests_on: Vec<usize>,
    /// The least that it had to take from, up to its own amount. The rest may have been an overdraft.
    pub backed: i64,
    /// An `only_seen` decrease makes no overdraft.
    pub may_be_only_seen: bool,
    pub is_only_seen: bool,
}

impl Ties {
    /// What each decrease takes if it is live. `None` if the item must show as more than `shown` whatever they take.
    pub fn worths(&self, parts: &[Part], fates: &[Fate], shown: i64) -> Option<Vec<(usize, Span)>> {
        let mut worths: Vec<_> =
            self.decreases.iter().map(|it| (it.part, self.worth(it, parts, fates))).collect();
        let increases: Vec<_> = (0..parts.len()).filter(|&at| fates[at] == Fate::Adds).collect();
        for &increase in &increases {
            let is_later = |decrease| self.sees[increase][decrease] && !self.may_see[decrease][increase];
            let others = worths.iter().filter(|&&(decrease, _)| !is_later(decrease));
            if parts[increase].amount - others.map(|(_, (_, most))| most).sum::<i64>() > shown {
                return None;
            }
        }
        if !self.surely_add_up(&increases, &worths, parts) {
            // The quantity may have stopped at zero on the way. Only what came before a decrease is sure to feel it.
            let mut left: Vec<_> = increases.iter().map(|&at| (at, parts[at].amount)).collect();
            for (decrease, (least, _)) in &mut worths {
                let mut taken = 0;
                for (_, left) in left.iter_mut().filter(|(increase, _)| self.sees[*decrease][*increase]) {
                    let share = (*least - taken).min(*left);
                    (*left, taken) = (*left - share, taken + share);
                }
                *least = taken;
            }
        }
        Some(worths)
    }

    fn worth(&self, decrease: &Decrease, parts: &[Part], fates: &[Fate]) -> Span {
        let asked = -parts[decrease.part].amount;
        let may_be_live = self.may_see[decrease.part].ones().filter(|&at| fates[at] != Fate::Absent);
        let most_kept: i64 = may_be_live.map(|at| parts[at].amount).sum();
        let live = decrease.rests_on.iter().filter(|&&at| matches!(fates[at], Fate::Adds | Fate::Outdone));
        let most_gone = decrease.most_found - live.map(|&at| parts[at].amount).sum::<i64>();
        let most = match decrease.is_only_seen {
            true => asked.min(most_kept),
            false => asked - (decrease.backed - most_kept).max(0),
        };
        let least = if decrease.may_be_only_seen { decrease.backed } else { asked } - most_gone;
        (least.clamp(0, most), most)
    }

    /// Whether some order stays at or above zero, even if every increase has to wait for each decrease that it may
    /// have seen. An order that suits the most that can have been seen also suits what really was.
    fn surely_add_up(&self, increases: &[usize], worths: &[(usize, Span)], parts: &[Part]) -> bool {
        let mut increases = increases.to_vec();
        increases
            .sort_by_cached_key(|&at| worths.iter().filter(|(other, _)| self.may_follow[at][*other]).count());
        let (mut waiting, mut total) = (worths.to_vec(), 0);
        for increase in increases {
            let before = waiting.extract_if(.., |(decrease, _)| self.may_follow[increase][*decrease]);
            total -= before.map(|(_, (_, most))| most).sum::<i64>();
            if total < 0 {
                return false;
            }
            total += parts[increase].amount;
        }
        total >= waiting.iter().map(|(_, (_, most))| most).sum()
    }
}
