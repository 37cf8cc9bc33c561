//! Which list and item each operation is about. It follows from the operation's number, so that every system gets
//! the same work, and what the lists must hold afterwards follows from how many operations were sent.

use std::collections::HashMap;

use anyhow::{Result, ensure};

/// Prime, so that multiplying by it shuffles.
const STRIDE: u64 = 1_000_003;
const RIVAL_EVERY: u64 = 50;
const AUDITED_LISTS: u64 = 40;

/// The lists of one connection.
#[derive(Clone, Copy)]
pub struct Lists {
    /// Keeps the names of one run apart from another's.
    pub set: u64,
    pub connection: usize,
    pub count: u64,
    pub items: u64,
}

impl Lists {
    pub fn of(self, connection: usize) -> Self {
        Self { connection, ..self }
    }

    pub fn name(&self, list: u64) -> String {
        format!("household-{:02}{:02}{list:06}", self.set, self.connection)
    }

    /// The list and the item. Each item has one turn in each `count * items` operations.
    pub fn place(&self, number: u64) -> (u64, u64) {
        let list = number % self.count * STRIDE % self.count;
        (list, number / self.count % self.items * STRIDE % self.items)
    }

    /// In a mix of three reads to each add. An item's turns are all reads or all adds, if `items` is a multiple of 4.
    pub fn is_read(&self, number: u64) -> bool {
        !(number + number / self.count).is_multiple_of(4)
    }

    /// A sample of the lists, each with what `sent` operations added to its items.
    pub fn audit(&self, sent: u64) -> impl Iterator<Item = (String, HashMap<String, i64>)> {
        (0..self.count).step_by(self.count.div_ceil(AUDITED_LISTS) as usize).map(move |first| {
            let mut added = HashMap::new();
            for number in (first..sent).step_by(self.count as usize) {
                *added.entry(item_name(self.place(number).1)).or_default() += 1;
            }
            (self.name(self.place(first).0), added)
        })
    }
}

/// Twenty bytes, with no long prefix in common.
pub fn item_name(item: u64) -> String {
    format!("{:016x}-box", (item + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// Claims, each for an item of its own, but for one in fifty that races the one before it.
#[derive(Default)]
pub struct Races {
    /// For each race with one answer so far, whether that one won.
    half_answered: HashMap<u64, bool>,
}

impl Races {
    /// The number whose place this claim is for, and its shopper.
    pub fn entrant(number: u64) -> (u64, &'static str) {
        if number % RIVAL_EVERY == 1 { (number - 1, "shopper-bob") } else { (number, "shopper-ann") }
    }

    pub fn judge(&mut self, number: u64, won: bool) -> Result<()> {
        if number % RIVAL_EVERY > 1 {
            ensure!(won, "claim {number} lost, though it had no rival");
        } else if let Some(rival_won) = self.half_answered.remove(&(number / RIVAL_EVERY)) {
            ensure!(won != rival_won, "claim {number} and its rival have the same verdict");
        } else {
            self.half_answered.insert(number / RIVAL_EVERY, won);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_item_has_one_turn_in_a_pass() {
        let lists = Lists { set: 0, connection: 0, count: 30, items: 12 };
        let audit: HashMap<_, _> = lists.audit(2 * 30 * 12).collect();
        assert_eq!(audit.len(), 30);
        assert!(audit.values().all(|added| added.len() == 12 && added.values().all(|sum| *sum == 2)));
    }

    #[test]
    fn a_race_has_exactly_one_winner() {
        let mut races = Races::default();
        assert!(races.judge(51, true).is_ok() && races.judge(50, false).is_ok());
        assert!(races.judge(100, true).is_ok() && races.judge(101, true).is_err());
        assert!(races.judge(150, false).is_ok() && races.judge(151, false).is_err());
        assert!(races.judge(152, false).is_err());
    }
}
