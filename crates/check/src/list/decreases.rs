//! How much the decreases of an item take from it.
//!
//! The guarantees say three things. A decrease counts only while some increase that it saw stands. Changes add up
//! if the increases that the decreases saw can cover them. A decrease takes from no increase that it has not seen,
//! though before format 6 it may take a concurrent one. A history gives only bounds on what the edits had seen of each
//! other, so each rule is applied with whichever bound demands less.

use fixedbitset::FixedBitSet;

use super::quantity::{Part, Role, Span};

/// What has become of an increase or a set, in one choice of the edits that count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Adds,
    /// A live set, beside one that is at least as large.
    Outdone,
    OutdoneOrAbsent,
    Absent,
}

/// What is known of how the parts of one quantity came about.
pub struct Ties {
    pub decreases: Vec<Decrease>,
}

/// A decrease and the increases around it, all by their index among the parts.
pub struct Decrease {
    pub part: usize,
    /// Its amount, less what it has taken from receipts.
    pub unspent: Span,
    pub may_have_seen: FixedBitSet,
    pub saw: FixedBitSet,
    /// Those that it surely has not seen. Before format 6, only those that also came after it.
    pub out_of_reach: FixedBitSet,
}

/// An add, or what a set has above the next smaller one.
struct Share {
    amount: i64,
    /// The add, or all the sets that are at least so large.
    givers: FixedBitSet,
}

impl Ties {
    /// What each decrease takes if it is live. `None` if the item must show as more than `shown` whatever they take.
    pub fn worths(&self, parts: &[Part], fates: &[Fate], shown: i64) -> Option<Vec<(usize, Span)>> {
        let may_count = |it: &Decrease| it.may_have_seen.ones().any(|at| fates[at] != Fate::Absent);
        let most: Vec<_> =
            self.decreases.iter().map(|it| if may_count(it) { it.unspent.1 } else { 0 }).collect();
        if self.least_left(&shares(parts, |at| fates[at] != Fate::Absent), &most) > shown {
            return None;
        }
        // However the decreases share out what they saw, they take at least that. The certain ones go first, and
        // those that saw least, so that little is left over.
        let mut shares = shares(parts, |at| matches!(fates[at], Fate::Adds | Fate::Outdone));
        let mut decreases: Vec<_> = self.decreases.iter().zip(most).collect();
        decreases.sort_by_cached_key(|(it, _)| (!parts[it.part].certain, it.saw.count_ones(..)));
        let saw = |decrease: &Decrease, share: &Share| !decrease.saw.is_disjoint(&share.givers);
        shares.sort_by_cached_key(|share| self.decreases.iter().filter(|it| saw(it, share)).count());
        let worth = |(decrease, most): (&Decrease, i64)| {
            let mut least = 0;
            for share in shares.iter_mut().filter(|share| saw(decrease, share)) {
                let taken = (most - least).min(share.amount);
                (share.amount, least) = (share.amount - taken, least + taken);
            }
            (decrease.part, (least.min(decrease.unspent.0), most))
        };
        Some(decreases.into_iter().map(worth).collect())
    }

    /// Any group of shares keeps what exceeds the decreases that may take from it. This tries each share alone, and
    /// together with all that fewer decreases can reach.
    fn least_left(&self, shares: &[Share], most: &[i64]) -> i64 {
        let takers = |share: &Share| -> FixedBitSet {
            (0..most.len()).filter(|&at| !share.givers.is_subset(&self.decreases[at].out_of_reach)).collect()
        };
        let taken_by = |takers: &FixedBitSet| takers.ones().map(|at| most[at]).sum::<i64>();
        let mut shares: Vec<_> = shares.iter().map(|share| (share.amount, takers(share))).collect();
        shares.sort_by_cached_key(|(_, takers)| taken_by(takers));
        let (mut least, mut total, mut all_takers) = (0, 0, FixedBitSet::new());
        for (amount, takers) in shares {
            total += amount;
            all_takers.union_with(&takers);
            least = least.max(amount - taken_by(&takers)).max(total - taken_by(&all_takers));
        }
        least
    }
}

/// How much one decrease has taken from a quantity in which the parts have these roles.
pub fn taken_by(decrease: usize, parts: &[Part], roles: &[Role], shown: i64) -> Span {
    let sum = |counts: fn(Role) -> bool, is_wanted: fn(&Part) -> bool| {
        let counting =
            || (0..parts.len()).filter(|&at| at != decrease && counts(roles[at])).map(|at| parts[at]);
        let amounts =
            |is_set| counting().filter(move |it| it.is_set == is_set && is_wanted(it)).map(|it| it.amount);
        amounts(true).max().unwrap_or(0) + amounts(false).sum::<i64>()
    };
    let (surely, maybe) = (|role| role == Role::Counts, |role| role != Role::DoesNotCount);
    let least = sum(surely, |it| it.amount > 0) + sum(maybe, |it| it.amount < 0) - shown;
    (least.max(0), (sum(maybe, |it| it.amount > 0) - shown).max(0))
}

fn shares(parts: &[Part], stands: impl Fn(usize) -> bool) -> Vec<Share> {
    let (mut sets, adds): (Vec<_>, Vec<_>) =
        (0..parts.len()).filter(|&at| stands(at)).partition(|&at| parts[at].is_set);
    sets.sort_by_key(|&at| parts[at].amount);
    let of_set = |nth: usize| Share {
        amount: parts[sets[nth]].amount - sets[..nth].last().map_or(0, |&smaller| parts[smaller].amount),
        givers: sets[nth..].iter().copied().collect(),
    };
    let of_add = |at: usize| Share { amount: parts[at].amount, givers: [at].into_iter().collect() };
    (0..sets.len()).map(of_set).chain(adds.into_iter().map(of_add)).collect()
}
