//! What `docs/api.md` says of decreases and sets across checkouts, in format 6. Nothing here knows what a checkout keeps.

use rand::prelude::*;
use trellis_lattice::list::{Edit, Operation};
use trellis_lattice::{Dot, Token};

use crate::carried::{change, check_out, entry_of, search, send};
use crate::replica::{Replica, Sent, sealed};

fn set(quantity: i64) -> Edit<'static> {
    Edit::Set { item: "milk", quantity }
}

const REMOVE: Edit = Edit::Remove { item: "milk" };
const TEA: Edit = Edit::Add { item: "tea", quantity: 1 };

fn milk(replica: &Replica) -> i64 {
    replica.shown().quantity("milk")
}

/// West with so many spent rows, which make the item long.
fn west_with(spent_rows: usize) -> Replica {
    let mut west = Replica::list_of_format_6(1);
    (0..spent_rows).for_each(|_| _ = west.plain(REMOVE));
    west
}

/// The quantity grows by half of the changes.
fn change_and_sum(west: &mut Replica, changes: usize) {
    (0..changes).for_each(|nth| _ = west.plain(Edit::Change { item: "milk", by: [2, -1][nth % 2] }));
    (0..3).for_each(|_| _ = west.collect(256));
    west.reload();
}

/// In each round a new session sets the milk, adds 4 behind the cut, and decreases by one more than its set.
#[test]
fn a_decrease_takes_all_of_its_own_rounds_set_before_it_takes_from_a_late_add() {
    for (rounds, changes) in [(2, 0), (2, 40), (2, 1000), (3, 1000), (12, 1000), (20, 1000)] {
        let (mut west, mut adds) = (west_with(0), Vec::new());
        for round in 0..rounds {
            let (mut token, quantity, serial) = (Token::default(), 3 + round % 5, 3 * round as u64 + 1);
            send(&mut west, &sealed(serial, &[set(quantity)]), &mut token);
            adds.extend(send(&mut Replica::list_of_format_6(serial + 1), &change(serial + 1, 4), &mut token));
            send(&mut west, &change(serial + 2, -quantity - 1), &mut token);
            assert_eq!(check_out(&mut west), 0);
        }
        west.apply(&adds[0]);
        change_and_sum(&mut west, changes);
        adds.iter().for_each(|add| west.apply(add));
        assert_eq!(milk(&west), 3 * rounds + changes as i64 / 2, "{rounds} rounds, {changes} changes");
    }
}

/// Ann puts 3 on the list at west, and takes 2 away at north and 2 at south. Then Bob edits at north, which has only that decrease.
#[test]
fn what_was_used_up_before_a_checkout_or_an_erase_does_not_come_back_with_a_late_removal() {
    let endings = [Operation::Checkout { shopper: "bob", round: 0 }, Operation::Erase];
    for (anns, ending) in [set(3), Edit::Add { item: "milk", quantity: 3 }]
        .into_iter()
        .flat_map(|it| endings.map(|end| (it, end)))
    {
        for (bobs, due, spent_rows) in [(REMOVE, 0, 0), (set(5), 5, 0), (REMOVE, 0, 40), (set(5), 5, 40)] {
            let [mut east, mut north, mut south] = [2, 3, 4].map(Replica::list_of_format_6);
            let (mut west, mut ann) = (west_with(spent_rows), Token::default());
            send(&mut east, &sealed(1, &[TEA]), &mut ann);
            send(&mut west, &sealed(2, &[anns]), &mut ann);
            west.apply(&send(&mut north, &change(3, -2), &mut ann).unwrap());
            west.apply(&send(&mut south, &change(4, -2), &mut ann).unwrap());
            west.take(&entry_of(&west, ending));
            west.apply(&north.plain(bobs));
            assert_eq!(milk(&west), due, "{anns:?}, {ending:?}, {bobs:?}");
            change_and_sum(&mut west, 1000);
            assert_eq!((check_out(&mut west), milk(&west)), (due + 500, 0), "{anns:?}, {ending:?}, {bobs:?}");
        }
    }
}

/// Sessions edit the milk at four replicas, and west checks out. South, which nobody hears until the end, takes only adds:
/// of milk if `has_late_adds`, and else of tea. West's twin takes the same steps, but hears south at once.
struct History {
    west: Replica,
    twin: Replica,
    south: Replica,
    told: Vec<String>,
}

impl History {
    fn draw(seed: u64, has_late_adds: bool) -> Result<Self, String> {
        let r = &mut SmallRng::seed_from_u64(seed);
        let west = west_with(40 * (seed % 2) as usize);
        let (twin, south) = (west.clone(), Replica::list_of_format_6(9));
        let mut it = Self { west, twin, south, told: vec![format!("seed {seed}")] };
        let mut others = [2, 3, 4].map(Replica::list_of_format_6);
        let mut sessions = vec![Token::default(); r.random_range(1..5)];
        let (mut increases, removals) = (Vec::<(Dot, Edit)>::new(), r.random_range(0..3));
        for serial in 1..r.random_range(8..40) {
            let (session, at) = (r.random_range(0..sessions.len()), r.random_range(0..6));
            let amount = r.random_range(1..6);
            let weights = [3, 4, 7, removals, 4, 3, 3, 1];
            let edit = match *[0, 1, 2, 3, 4, 5, 6, 7].choose_weighted(r, |it| weights[*it]).unwrap() {
                0 => Edit::Add { item: "milk", quantity: amount },
                1 => set(amount),
                2 => Edit::Change { item: "milk", by: -amount - r.random_range(0..3) },
                3 => REMOVE,
                4 => {
                    let add = if has_late_adds { Edit::Add { item: "milk", quantity: amount } } else { TEA };
                    let sent = send(&mut it.south, &sealed(serial, &[add]), &mut sessions[session]);
                    sent.iter().for_each(|sent| it.twin.apply(sent));
                    it.told.push(format!("{session}: {add:?} at south"));
                    continue;
                }
                5 => {
                    it.told.push(format!("west hears {}", at % 3));
                    it.hear(&others[at % 3]);
                    continue;
                }
                6 => {
                    it.told.push("checkout".into());
                    _ = [&mut it.west, &mut it.twin].map(check_out);
                    increases.retain(|(dot, _)| !it.west.have.has(*dot));
                    continue;
                }
                _ => {
                    it.told.push(format!("{session} is a new session"));
                    sessions[session] = Token::default();
                    continue;
                }
            };
            let is_plain = at < 3 && r.random_ratio(1, 3);
            it.told.push(format!("{session}: {edit:?} at {at}{}", if is_plain { ", plain" } else { "" }));
            let sent: Sent = match others.get_mut(at) {
                Some(replica) if is_plain => replica.plain(edit),
                replica => {
                    let replica = replica.unwrap_or(&mut it.west);
                    send(replica, &sealed(serial, &[edit]), &mut sessions[session]).unwrap()
                }
            };
            if at >= others.len() {
                it.twin.apply(&sent);
            }
            increases.push((sent.dot, edit));
            it.check(&increases, has_late_adds)?;
        }
        others.iter().for_each(|other| it.hear(other));
        it.check(&increases, has_late_adds).map(|()| it)
    }

    fn hear(&mut self, other: &Replica) {
        [&mut self.west, &mut self.twin].into_iter().for_each(|it| it.merge(other));
    }

    /// `edits` are those that every checkout has lacked.
    fn check(&self, edits: &[(Dot, Edit)], has_late_adds: bool) -> Result<(), String> {
        let (mut added, mut largest_set) = (0, 0);
        for (_, edit) in edits.iter().filter(|it| self.west.have.has(it.0)) {
            match *edit {
                Edit::Add { quantity, .. } => added += quantity,
                Edit::Set { quantity, .. } => largest_set = quantity.max(largest_set),
                _ => {}
            }
        }
        let shown = milk(&self.west);
        self.demand(shown <= added + largest_set, format!("{shown} is more than this round has had"))?;
        let twins = milk(&self.twin);
        self.demand(has_late_adds || shown == twins, format!("{shown}, but {twins} beside the tea"))
    }

    fn demand(&self, holds: bool, failure: String) -> Result<(), String> {
        if holds { Ok(()) } else { Err(format!("{failure}: {:?}", self.told)) }
    }
}

#[test]
fn nothing_of_an_earlier_round_shows_and_an_edit_of_tea_has_no_say_in_the_milk() {
    search(|seed| History::draw(seed, false).map(drop));
}

#[test]
fn a_checkout_that_lacks_only_adds_does_not_change_what_the_receipts_and_the_list_add_up_to() {
    search(|seed| {
        let history = History::draw(seed, true)?;
        let totals = [0, 1].map(|checkouts| {
            let mut west = history.west.clone();
            let bought: i64 = (0..checkouts).map(|_| check_out(&mut west)).sum();
            west.merge(&history.south);
            bought + milk(&west)
        });
        history.demand(totals[0] == totals[1], format!("{totals:?} without and with one more checkout"))
    });
}
