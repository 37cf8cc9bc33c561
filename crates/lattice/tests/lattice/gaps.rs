//! A list that sums an item around gaps in writers' numbers, against one that sums nothing. Whatever then fills the
//! gaps, the two must show the same.

use rand::prelude::*;
use trellis_lattice::list::{self, Edit};
use trellis_lattice::{Cut, EditName, Numbered};

use crate::replica::{Manner, Replica, Token};

fn milk(replica: &Replica) -> i64 {
    replica.items().get("milk").copied().unwrap_or(0)
}

fn change(by: i64) -> Vec<u8> {
    Edit::Change { item: "milk", by }.encode().to_vec()
}

fn numbered(writer: u64, number: u64) -> Manner {
    Manner {
        name: EditName::new(None, Some(Numbered::new(&writer.to_string(), number))),
        ..Manner::default()
    }
}

#[test]
fn a_missing_number_counts_as_it_would_have_before_the_sum() {
    // The phone's number 2, then 200 changes by others, then its number 1.
    let stories = [(-1, [1, 1], 5, 204), (9, [2, -1], -500, 0), (-3, [-1, 2], 1, 101)];
    for (second, others, first, quantity) in stories {
        let mut list = Replica::new(list::KIND, 1);
        list.try_edit(&change(second), &numbered(1, 2)).unwrap();
        (0..200).for_each(|at| drop(list.edit(&change(others[at % 2]))));
        let mut unsummed = list.clone();
        list.collect(Replica::whole_cut);
        assert!(list.bytes().len() < 40 * 16);
        for list in [&mut unsummed, &mut list] {
            list.try_edit(&change(first), &numbered(1, 1)).unwrap();
            assert_eq!(milk(list), quantity, "after {second}, {others:?} and {first}");
        }
        list.collect(Replica::whole_cut);
        assert_eq!(milk(&list), quantity);
    }
}

/// Three replicas, each with a double that is never collected.
struct Pairs {
    random: SmallRng,
    pairs: [[Replica; 2]; 3],
    edits: u64,
    seed: u64,
}

impl Pairs {
    fn edit(&mut self, edit: &[u8], manner: Manner) {
        let (at, shown_at) = (self.random.random_range(0..3), self.random.random_range(0..3));
        let token =
            if self.random.random_bool(0.7) { self.pairs[shown_at][0].token() } else { Token::default() };
        let manner = Manner { token, only_seen: self.random.random_bool(0.4), ..manner };
        let [summed, double] = &mut self.pairs[at];
        // Both take the double's row, since a row that names a sum means nothing without one.
        if summed.clone().try_edit(edit, &manner).is_ok() {
            summed.receive(&double.try_edit(edit, &manner).unwrap());
        }
        self.check(at);
    }

    fn edit_under_an_id(&mut self, by: i64) {
        self.edits += 1;
        self.edit(&change(by), Manner::under(self.edits));
    }

    fn sync(&mut self, from: usize, to: usize) {
        self.pairs[to] = [0, 1].map(|kind| self.pairs[to][kind].join(&self.pairs[from][kind]));
        self.check(to);
    }

    fn heal(&mut self) {
        [(1, 0), (2, 0), (0, 1), (0, 2)].into_iter().for_each(|(from, to)| self.sync(from, to));
    }

    fn collect(&mut self) {
        self.heal();
        let unfolded = Some(self.random.random_range(0..4));
        for [summed, _] in &mut self.pairs {
            summed.collect(|list| Cut { unfolded, ..list.whole_cut() });
            summed.reload();
        }
        self.check(0);
    }

    fn check(&self, at: usize) {
        assert_eq!(milk(&self.pairs[at][0]), milk(&self.pairs[at][1]), "seed {}", self.seed);
    }
}

/// Says whether the sums had halved the list by the time that the gaps were filled.
fn try_seed(seed: u64) -> bool {
    let pairs = [1, 2, 3].map(|origin| [(); 2].map(|()| Replica::new(list::KIND, origin)));
    let mut world = Pairs { random: SmallRng::seed_from_u64(seed), pairs, edits: 0, seed };
    let random = &mut SmallRng::seed_from_u64(!seed);
    let amounts = *[&[-1, 1][..], &[-3, -1, 1, 2], &[-1, 1, 2, 5], &[1]].choose(random).unwrap();
    let (mut last_numbers, mut missing) = ([0; 2], Vec::new());
    for _ in 0..random.random_range(20..120) {
        match random.random_range(0..40) {
            0..3 => {
                let writer = random.random_range(0..2);
                for _ in 0..random.random_range(0..3) {
                    last_numbers[writer] += 1;
                    missing.push(numbered(writer as u64, last_numbers[writer]));
                }
                last_numbers[writer] += 1;
                let by = *[-9, -2, -1, 1, 3, 40].choose(random).unwrap();
                world.edit(&change(by), numbered(writer as u64, last_numbers[writer]));
            }
            3 => world.collect(),
            4..12 => world.sync(random.random_range(0..3), random.random_range(0..3)),
            12..16 => world.heal(),
            _ => world.edit_under_an_id(*amounts.choose(random).unwrap()),
        }
    }
    world.collect();
    let is_halved = world.pairs[0][0].bytes().len() * 2 < world.pairs[0][1].bytes().len();
    missing.shuffle(random);
    for manner in missing {
        let edit = match random.random_range(0..12) {
            0 => Edit::Remove { item: "milk" }.encode().to_vec(),
            _ => change(*[-100, -7, -1, 1, 4, 100].choose(random).unwrap()),
        };
        world.edit(&edit, manner);
        match random.random_range(0..6) {
            0 => world.collect(),
            1 => world.edit_under_an_id(*amounts.choose(random).unwrap()),
            _ => world.heal(),
        }
    }
    world.collect();
    is_halved
}

#[test]
fn so_do_any_edits_that_fill_any_gaps() {
    // This one has a cycle of blind decreases, through one that is summed.
    try_seed(362);
    let count = std::env::var("HISTORIES").map_or(300, |count| count.parse().unwrap());
    let halved = (0..count).filter(|seed| try_seed(*seed)).count() as u64;
    println!("Sums had halved {halved} of {count} lists");
    assert!(halved > count / 2);
}
