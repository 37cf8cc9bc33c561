//! An item with a long past is archived, summed and counted in other ways than a short one. None of that may depend on
//! the order in which a replica heard of its edits, or on when it was last read from its disk.

use rand::prelude::*;
use trellis_lattice::list::{self, Edit, Operation, Outcome};
use trellis_lattice::{AnyObject, EditName, Numbered, Object, Rejected};

use crate::replica::{Items, Manner, Replica, Token, items_of};
use crate::world::{Member, Move, World};

/// Each rate is once in so many moves.
#[derive(Debug)]
struct Habits {
    removal: u32,
    decrease: u32,
    /// Of roaming, repeats, `only_seen`, gaps and empty disks.
    oddity: u32,
    hearing: u32,
    entry: u32,
    checkout: u32,
    collection: u32,
    old_disk: u32,
}

const NEVER: u32 = u32::MAX;

impl Habits {
    fn draw(random: &mut SmallRng) -> Self {
        let mut one_of = |rates: &[u32]| *rates.choose(random).unwrap();
        let habits = Self {
            removal: one_of(&[4, 20, 100, 600, NEVER]),
            decrease: one_of(&[2, 5, 100, 600, NEVER]),
            oddity: one_of(&[2, 8, 30, 200]),
            hearing: one_of(&[1, 4, 40]),
            entry: one_of(&[10, 60, 300]),
            checkout: one_of(&[20, 100, 500, NEVER]),
            collection: one_of(&[10, 60, 300, NEVER]),
            old_disk: one_of(&[20, 300, NEVER]),
        };
        // Half of the items stay near zero, with hundreds of edits that stand.
        let (removal, checkout) = (one_of(&[300, NEVER]), one_of(&[1000, NEVER]));
        if one_of(&[0, 1]) == 0 { Self { removal, decrease: 2, checkout, ..habits } } else { habits }
    }
}

fn script(seed: u64, edits: usize) -> Vec<(usize, Move)> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (habits, mut moves, mut round, mut away) = (Habits::draw(random), Vec::new(), 0, None);
    println!("seed {seed}: {habits:?}");
    let rarely = |random: &mut SmallRng, rate| random.random_ratio(1, rate);
    for _ in 0..edits {
        let (item, amount) = ("milk", random.random_range(1..=4));
        let edit = match (rarely(random, habits.removal), random.random()) {
            (true, true) => Edit::Remove { item },
            (true, false) => Edit::Set { item, quantity: amount },
            _ if rarely(random, habits.decrease) => Edit::Change { item, by: -amount },
            _ => Edit::Add { item, quantity: amount },
        };
        // The world gives its other numbers an odd manner.
        let home = random.random_range(0..4);
        let session = if rarely(random, habits.oddity) { random.random_range(0..1000) } else { 3 + home % 3 };
        let at = if rarely(random, habits.oddity) { random.random_range(0..4) } else { home };
        moves.push((at, Move::Edit { edit: edit.encode().to_vec(), session, times: 1 }));
        if rarely(random, habits.oddity) {
            let choice = random.random_range(0..200) * *[1, 7, 35].choose(random).unwrap();
            moves.push((random.random_range(0..4), Move::Retry(choice)));
        }
        if rarely(random, 200) {
            away = [None, Some(random.random_range(0..4))][random.random_range(0..2)];
        }
        let [at, from] = [(); 2].map(|()| random.random_range(0..4));
        if away == Some(at) || away == Some(from) {
            continue;
        }
        if rarely(random, habits.hearing) {
            moves.push((at, Move::TakeEntries(random.random_range(0..4))));
            moves.push(match random.random_range(0..8) {
                0 => (at, Move::JoinWhole(from)),
                1 | 2 => (from, Move::SendDelta),
                3 | 4 => (at, Move::MergeDelta(0)),
                _ => (at, Move::ReceiveEdits(1_000_001 + 2 * from)),
            });
        }
        let checkout = Operation::Checkout { shopper: "ann", round }.encode();
        let rare = [
            (habits.entry, Move::Propose { also: None, operation: None }),
            (habits.checkout, Move::Propose { also: None, operation: Some(checkout) }),
            (habits.collection, Move::ProposeCollection { lag: random.random_range(0..100) }),
            (habits.old_disk, Move::SaveDisk),
            (habits.old_disk, Move::RestoreDisk(0)),
            (habits.old_disk, Move::ProposeRetirement { origins: random.random(), lag: 0 }),
            (300, Move::Reload),
        ];
        for (_, next) in rare.into_iter().filter(|(rate, _)| rarely(random, *rate)) {
            round += u64::from(matches!(next, Move::Propose { operation: Some(_), .. }));
            moves.push((at, next));
        }
    }
    moves
}

/// A replica that has only the log, from its disk, is sent all the member's other edits at once.
fn compare(world: &World, member: &Member) {
    let mut other = world.agreed_at(member.turn).clone();
    other.reload();
    other.merge(&member.replica);
    assert_eq!(other.items(), member.replica.items());
    assert!(other.bytes() == member.replica.bytes(), "the same edits are stored differently");
}

fn seeds(default: u64) -> std::ops::Range<u64> {
    0..std::env::var("HISTORIES").map_or(default, |count| count.parse().unwrap())
}

#[test]
fn replicas_with_the_same_edits_agree_however_long_the_past() {
    for seed in seeds(8) {
        let (mut world, mut moves) = (World::new(list::KIND), 0);
        world.names_edits = true;
        world.play(script(seed, 700), |world, member| {
            moves += 1;
            if moves % 41 == 0 {
                compare(world, member);
            }
        });
        world.heal(compare);
        world.collect_at_rest(Some(32), compare);
    }
}

fn milk(items: Items) -> i64 {
    items.get("milk").copied().unwrap_or(0)
}

/// Three replicas that are often cut off from each other, and meet at the end of each period. Requests are sent again
/// within their period, in either order, and collections lag by a period, as the protocol has it.
///
/// Returns each list and receipt that was shown. The requests that were `refused` are noted, or else left out.
fn shown_through_periods(seed: u64, collects: bool, refused: &mut Vec<u64>) -> Vec<i64> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let mut one_of = |rates: &[u32]| *rates.choose(random).unwrap();
    let (removal, checkout, hearing) = (one_of(&[3, 15, 80]), one_of(&[10, 60, 400]), one_of(&[2, 10, 60]));
    let (again, length) = (one_of(&[3, 20]), one_of(&[6, 15, 40, 90]));
    let mut lists = [1, 2, 3].map(|origin| Replica::new(list::KIND, origin));
    let mut sessions: [(Token, u64); 5] = Default::default();
    let (mut shown, mut round, mut count, mut last_cut) = (Vec::new(), 0, 0, None);
    for _ in 0..8 {
        let (mut requests, everywhere) = (Vec::new(), lists[0].seen().clone());
        for _ in 0..length {
            let [session, at, from] = [5, 3, 3].map(|len| random.random_range(0..len));
            let (item, amount) = ("milk", random.random_range(1..1000));
            if requests.is_empty() || !random.random_ratio(1, again) {
                let edit = match (random.random_ratio(1, removal), random.random()) {
                    (true, true) => Edit::Remove { item },
                    (true, false) => Edit::Set { item, quantity: amount },
                    _ => Edit::Add { item, quantity: amount },
                };
                let (token, number) = &mut sessions[session];
                *number += 1;
                let numbered = (session >= 3).then_some(Numbered { writer: session as u64, number: *number });
                let name = EditName::new((session < 4).then_some(&u64::to_le_bytes(count)), numbered);
                let token = if session == 0 { Token::default() } else { token.clone() };
                requests.push((edit, session, Manner { name, token, ..Manner::default() }));
            } else {
                requests.push(requests.iter().rev().take(30).choose(random).unwrap().clone());
            }
            let (edit, session, manner) = requests.last().unwrap().clone();
            let manner = Manner { only_seen: random.random(), ..manner };
            count += 1;
            if !refused.contains(&count) {
                if lists[at].try_edit(&edit.encode(), &manner).err() == Some(Rejected::TokenTooOld) {
                    refused.push(count);
                } else {
                    sessions[session].0.note_own(edit, manner.name);
                    sessions[session].0.read_beyond(&lists[at], &everywhere);
                }
            }
            shown.push(milk(lists[at].items()));
            if random.random_ratio(1, hearing) {
                lists[at] = lists[at].join(&lists[from]);
                shown.push(milk(lists[at].items()));
            }
            if random.random_ratio(1, checkout) {
                let outcome = lists[0].order(&Operation::Checkout { shopper: "ann", round }.encode());
                shown.push(milk(items_of(Outcome::decode(&outcome).unwrap().receipt.unwrap())));
                round += 1;
            }
        }
        lists[0] = lists[0].join(&lists[1]).join(&lists[2]);
        lists[0].settle();
        if let Some(cut) = last_cut.replace(lists[0].whole_cut()).filter(|_| collects) {
            let turn = lists[0].turn;
            lists[0].object.collect(turn, &cut);
            lists[0].reload();
        }
        lists = [1, 2, 3].map(|origin| lists[0].copy(origin));
        shown.push(milk(lists[0].items()));
    }
    shown
}

/// It has no decreases, since which increase one names may depend on what has been forgotten.
#[test]
fn collections_change_nothing_that_is_shown() {
    for seed in seeds(60) {
        let refused = &mut Vec::new();
        let [with, without] = [true, false].map(|collects| shown_through_periods(seed, collects, refused));
        assert_eq!(with, without, "seed {seed}");
    }
}

fn change(by: i64) -> Vec<u8> {
    Edit::Change { item: "milk", by }.encode().to_vec()
}

/// West and east each take a copy of every change, and west's copies count.
fn with_twins(changes: impl Iterator<Item = i64>) -> [Replica; 2] {
    let mut lists = [1, 2].map(|origin| Replica::new(list::KIND, origin));
    for (id, by) in (0..).zip(changes) {
        lists.iter_mut().for_each(|list| drop(list.try_edit(&change(by), &Manner::under(id)).unwrap()));
    }
    lists
}

/// A replica that has nothing takes it, so it can name no increase.
fn blind_decrease(amount: i64, token: Token) -> Replica {
    let mut north = Replica::new(list::KIND, 3);
    north.try_edit(&change(-amount), &Manner { token, only_seen: true, ..Manner::under(u64::MAX) }).unwrap();
    north
}

#[test]
fn a_decrease_takes_what_it_saw_of_hundreds_of_repeated_edits_and_no_more() {
    let [west, east] = with_twins(std::iter::repeat_n(1, 300));
    let mut all = west.join(&east).join(&blind_decrease(80, east.token()));
    assert_eq!(milk(all.items()), 220);
    all.collect(Replica::whole_cut);
    assert_eq!(milk(all.items()), 220);

    let [mut west, east] = with_twins([2, -1].into_iter().cycle().take(300));
    west.edit(&change(7));
    assert_eq!(milk(west.join(&east).join(&blind_decrease(200, east.token())).items()), 7);
}

#[test]
fn an_add_is_not_swallowed_by_hundreds_of_repeated_decreases_below_zero() {
    let [west, mut east] = with_twins(std::iter::repeat_n(-1, 300));
    east.edit(&change(1));
    assert_eq!(milk(west.join(&east).items()), 1, "the add was swallowed");
}

#[test]
fn a_long_item_is_counted_anew_if_an_earlier_build_stored_another_quantity() {
    let mut list = Replica::new(list::KIND, 1);
    [1, -1].into_iter().cycle().take(300).chain([5]).for_each(|by| drop(list.edit(&change(by))));
    let mut bytes = list.bytes();
    let quantity = bytes.windows(4).position(|name| name == b"milk").unwrap() + 4;
    let quantity = quantity + bytes[quantity..].iter().take(4).position(|byte| *byte == 5).unwrap();
    bytes[quantity] = 6;
    let read = Replica { object: AnyObject::decode(&list.key, &bytes).unwrap(), ..list.clone() };
    assert_eq!((read.items(), read.bytes()), (list.items(), list.bytes()));
}
