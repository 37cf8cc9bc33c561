//! An item whose changes never pause. Every seal then has edits that are concurrent with it, and must fold all the same.

use rand::prelude::*;
use trellis_lattice::list::{self, Edit};
use trellis_lattice::{Cut, EditName, Numbered, Object, Seen};

use crate::replica::{Manner, Replica, Sent, Token};

const REPLICAS: usize = 5;
/// In rounds, in each of which every session makes one change.
const LAG: usize = 3;
const COLLECT_EVERY: usize = 10;
const ID_LIFE: usize = 20;
const ROUNDS: usize = 200;

#[derive(Clone, Copy, Debug, Default)]
struct Load {
    /// Sessions take their tokens to replicas that are behind them.
    roams: bool,
    /// Each session's edits overtake each other.
    overtakes: bool,
    only_seen: bool,
    /// One change in four is also sent to the next replica.
    repeats: bool,
    /// It begins at 1 and mostly falls, so many decreases find less than they ask for.
    is_near_zero: bool,
    /// A phone makes these as its second, third and so on, one in each of the first rounds. Its first comes at the end.
    behind_a_gap: &'static [Edit<'static>],
}

fn by_phone(number: usize, token: Token) -> Manner {
    let name = EditName::new(None, Some(Numbered::new("phone", number as u64)));
    Manner { name, token, ..Manner::default() }
}

/// The most bytes that the list took after a collection, in the second half.
fn run(load: Load) -> usize {
    let mut random = StdRng::seed_from_u64(1);
    let (mut first, mut quantity) = (Replica::new(list::KIND, 1), if load.is_near_zero { 1 } else { 1000 });
    first.edit(&Edit::Add { item: "milk", quantity }.encode());
    let mut replicas: Vec<_> = (1..=REPLICAS as u64).map(|origin| first.copy(origin)).collect();
    let (mut tokens, mut most) = (vec![first.token(); REPLICAS], 0);
    let (mut sent, mut marks) = (vec![Vec::<Sent>::new(); ROUNDS], Vec::<(Seen, u64)>::new());
    for round in 0..ROUNDS {
        if let Some(edit) = load.behind_a_gap.get(round) {
            // All have the same at that moment, so that a set takes every change.
            let mut all = replicas.iter().fold(replicas[0].copy(9), |all, replica| all.join(replica));
            all.try_edit(&edit.encode(), &by_phone(round + 2, Token::default())).unwrap();
            replicas.iter_mut().for_each(|replica| replica.merge(&all));
            tokens.iter_mut().for_each(|token| token.join(&all.token()));
            quantity = all.items()["milk"];
        }
        for (session, token) in tokens.iter_mut().enumerate() {
            let at = if load.roams { random.random_range(0..REPLICAS) } else { session };
            let number = 1 + (round ^ if load.overtakes { 3 } else { 0 }) as u64;
            let name = EditName::new(
                Some(&(round * REPLICAS + session).to_le_bytes()),
                Some(Numbered { writer: session as u64, number }),
            );
            let manner =
                Manner { name, token: token.clone(), only_seen: load.only_seen, lacks_object: false };
            let by = *[if load.is_near_zero { -2 } else { -1 }, 1].choose(&mut random).unwrap();
            for copy in 0..1 + usize::from(load.repeats && random.random_bool(0.25)) {
                let (replica, change) =
                    (&mut replicas[(at + copy) % REPLICAS], Edit::Change { item: "milk", by });
                sent[round].push(replica.try_edit(&change.encode(), &manner).unwrap());
                token.join(&replica.token());
            }
            quantity += by;
        }
        for change in round.checked_sub(LAG).map_or(&[][..], |round| &sent[round]) {
            replicas.iter_mut().filter(|it| !it.seen().has(change.dot)).for_each(|it| it.receive(change));
        }
        marks.push((replicas[0].seen().clone(), replicas[0].turn));
        if round % COLLECT_EVERY == 0 && round >= ID_LIFE {
            let (seen, turn) = (marks[round - ID_LIFE].0.clone(), marks[round - 3 * LAG].1);
            let (cut, delta) =
                (Cut { seen, turn, unfolded: Some(32), ..Cut::default() }, replicas[0].delta());
            for replica in &mut replicas {
                replica.agree(&delta);
                let items = replica.items();
                replica.object.collect(replica.turn, &cut);
                assert_eq!(replica.items(), items, "a collection changed the quantity");
            }
            most = most.max(if round > ROUNDS / 2 { replicas[0].bytes().len() } else { 0 });
        }
    }
    if load.is_near_zero {
        return most;
    }
    let mut all = replicas.iter().fold(replicas[0].clone(), |all, replica| all.join(replica));
    assert_eq!(all.items()["milk"], quantity);
    let first = Edit::Add { item: "milk", quantity: 3 }.encode();
    all.try_edit(&first, &by_phone(1, Token::default())).unwrap();
    let is_replaced = load.behind_a_gap.iter().any(|edit| matches!(edit, Edit::Set { .. }));
    assert_eq!(all.items()["milk"], quantity + if is_replaced { 0 } else { 3 });
    most
}

#[test]
fn an_item_does_not_grow_though_its_sessions_roam_or_their_edits_overtake_each_other() {
    // Twice the rows that cannot be folded yet, at 32 bytes each.
    const MOST_BYTES: usize = 2 * REPLICAS * (ID_LIFE + COLLECT_EVERY) * 32;
    for (roams, overtakes, only_seen) in
        [(false, false, false), (true, false, false), (false, true, false), (true, true, true)]
    {
        let load = Load { roams, overtakes, only_seen, ..Load::default() };
        let bytes = run(load);
        assert!(bytes < MOST_BYTES, "{bytes} bytes with {load:?}");
    }
}

#[test]
fn nor_does_one_whose_blind_decreases_find_less_than_they_ask_for() {
    let bytes = run(Load { roams: true, only_seen: true, is_near_zero: true, ..Load::default() });
    assert!(bytes < 2 * REPLICAS * (ID_LIFE + COLLECT_EVERY) * 32, "{bytes} bytes");
}

/// A session that roams is ahead of its replicas, so both copies of its decreases are blind.
#[test]
fn the_twins_of_blind_decreases_are_summed_and_count_once() {
    const MOST_BYTES: usize = 2 * REPLICAS * (ID_LIFE + COLLECT_EVERY) * 32;
    for (overtakes, only_seen) in [(false, false), (true, false), (true, true)] {
        let load = Load { roams: true, overtakes, only_seen, repeats: true, ..Load::default() };
        let bytes = run(load);
        assert!(bytes < MOST_BYTES, "{bytes} bytes with {load:?}");
    }
}

#[test]
fn an_item_does_not_grow_behind_a_gap_in_one_writers_numbers() {
    // As above, and the sealed rows that may wait for the gap.
    const MOST_BYTES: usize = (2 * REPLICAS * (ID_LIFE + COLLECT_EVERY) + 128) * 32;
    const UP: Edit = Edit::Change { item: "milk", by: 2 };
    const DOWN: Edit = Edit::Change { item: "milk", by: -2 };
    const SET: Edit = Edit::Set { item: "milk", quantity: 500 };
    for behind_a_gap in [&[UP][..], &[DOWN], &[UP, DOWN, UP, DOWN], &[DOWN, UP, SET, DOWN]] {
        for is_unruly in [false, true] {
            let load = Load {
                roams: is_unruly,
                overtakes: is_unruly,
                only_seen: is_unruly,
                behind_a_gap,
                ..Load::default()
            };
            let bytes = run(load);
            assert!(bytes < MOST_BYTES, "{bytes} bytes with {load:?}");
        }
    }
}

#[test]
fn a_sum_does_not_stand_in_for_a_removed_edit_that_it_went_around() {
    let mut list = Replica::new(list::KIND, 1);
    let add = |quantity| Edit::Add { item: "milk", quantity }.encode();
    list.try_edit(&add(5), &by_phone(2, Token::default())).unwrap();
    let late = list.copy(2).edit(&Edit::Change { item: "milk", by: -1 }.encode());
    let removal = Manner { only_seen: true, ..by_phone(3, Token::default()) };
    list.try_edit(&Edit::Remove { item: "milk" }.encode(), &removal).unwrap();
    (0..200).for_each(|_| drop(list.edit(&add(1))));
    list.collect(Replica::whole_cut);
    assert!(list.bytes().len() < 40 * 16);
    list.receive(&late);
    assert_eq!(list.items()["milk"], 200);
}

/// Decreases are forgiven all the time there, and the one behind the gap among them.
#[test]
fn nor_does_one_that_keeps_going_below_zero() {
    for (by, only_seen) in [(2, false), (-2, false), (-2, true)] {
        let (mut list, mut random) = (Replica::new(list::KIND, 1), StdRng::seed_from_u64(1));
        list.edit(&Edit::Add { item: "milk", quantity: 1 }.encode());
        let manner = Manner { only_seen, ..by_phone(2, list.token()) };
        list.try_edit(&Edit::Change { item: "milk", by }.encode(), &manner).unwrap();
        let mut uncollected = list.clone();
        for _ in 0..8 {
            for _ in 0..200 {
                let change =
                    Edit::Change { item: "milk", by: *[-2, 1].choose(&mut random).unwrap() }.encode();
                list.edit(&change);
                uncollected.edit(&change);
                assert_eq!(list.items(), uncollected.items());
            }
            list.collect(Replica::whole_cut);
            assert!(list.bytes().len() < 40 * 16, "{} bytes after {by}", list.bytes().len());
        }
    }
}

/// Nothing is collected while a replica is absent.
#[test]
fn removed_edits_take_little_memory_and_still_count_once_and_as_seen() {
    const EDITS: u64 = 20_000;
    let (mut west, add) = (Replica::new(list::KIND, 1), Edit::Add { item: "milk", quantity: 1 }.encode());
    let mut east = west.copy(2);
    for id in 0..EDITS {
        let remove = Edit::Remove { item: "milk" }.encode();
        west.try_edit(if id % 4 == 2 { &remove } else { &add }, &Manner::under(id)).unwrap();
    }
    let is_small = |it: &Replica| it.object.heap_bytes() < 80 * EDITS as usize;
    assert!(is_small(&west), "{} bytes", west.object.heap_bytes());
    assert_eq!(west.try_edit(&add, &Manner::under(4)).err(), Some(trellis_lattice::Rejected::Repeated));

    // A thousand of them were sent to east too, and one add was new there.
    (0..1000).for_each(|n| drop(east.try_edit(&add, &Manner::under(4 * n)).unwrap()));
    east.edit(&add);
    let (here, mut there) = (west.join(&east), east.join(&west));
    assert_eq!((here.items()["milk"], here.bytes()), (2, there.bytes()));
    there.reload();
    assert_eq!(there.items(), here.items());
}

#[test]
fn a_removal_that_took_a_part_of_a_sum_holds_however_many_edits_follow() {
    let (mut list, add) = (Replica::new(list::KIND, 1), Edit::Add { item: "milk", quantity: 1 }.encode());
    (0..50).for_each(|_| drop(list.edit(&add)));
    let removal = list.copy(2).edit(&Edit::Remove { item: "milk" }.encode());
    (0..150).for_each(|_| drop(list.edit(&add)));
    list.collect(Replica::whole_cut);
    list.receive(&removal);
    for _ in 0..500 {
        assert_eq!(list.items()["milk"], 150);
        list.edit(&Edit::Change { item: "milk", by: 0 }.encode());
    }
}

#[test]
fn adds_take_little_memory_too_and_can_still_be_decreased_and_bought() {
    const EDITS: i64 = 20_000;
    let (mut list, add) = (Replica::new(list::KIND, 1), Edit::Add { item: "milk", quantity: 1 }.encode());
    (0..EDITS).for_each(|_| drop(list.edit(&add)));
    assert!(list.object.heap_bytes() < 80 * EDITS as usize, "{} bytes", list.object.heap_bytes());
    let mut other = list.copy(2);
    other.edit(&Edit::Change { item: "milk", by: -10 }.encode());
    assert_eq!(other.items()["milk"], EDITS - 10);
    list.order(&list::Operation::Checkout { shopper: "ann", round: 0 }.encode());
    list.edit(&add);
    assert_eq!(list.join(&other).items()["milk"], 1);
}

/// An item that takes these edits in turn while a replica is absent.
fn after_an_absence(count: usize, edits: &[Edit]) -> Replica {
    let mut list = Replica::new(list::KIND, 1);
    edits.iter().cycle().take(count).for_each(|edit| drop(list.edit(&edit.encode())));
    list
}

const ADD_AND_REMOVE: [Edit; 2] = [Edit::Add { item: "milk", quantity: 1 }, Edit::Remove { item: "milk" }];

#[test]
fn an_item_that_is_decreased_and_never_removed_takes_little_memory() {
    let list = after_an_absence(4000, &[2, -1].map(|by| Edit::Change { item: "milk", by }));
    let each = list.object.heap_bytes() / 4000;
    assert!(each < 200, "{each} bytes for each edit");
}

#[test]
#[should_panic(expected = "grows with the absence")]
fn known_issue_a_list_in_use_keeps_its_whole_backlog_in_memory() {
    let [short, long] =
        [10_000, 40_000].map(|count| after_an_absence(count, &ADD_AND_REMOVE).object.heap_bytes());
    assert!(long < 2 * short, "its memory grows with the absence, from {short} to {long} bytes");
}

/// Until every replica has merged both sides of a cut, edits keep coming that have seen only one.
#[test]
fn a_blind_decrease_from_one_side_of_a_cut_unpacks_neither_backlog() {
    const EDITS: u64 = 4000;
    let by = |writer: u64, number: u64| {
        let name =
            EditName::new(Some(&(writer << 32 | number).to_le_bytes()), Some(Numbered { writer, number }));
        Manner { name, ..Manner::default() }
    };
    let mut sides = [1, 2].map(|origin| {
        let mut side = Replica::new(list::KIND, origin);
        for (number, edit) in (1..=EDITS + 1).zip(ADD_AND_REMOVE.iter().cycle()) {
            side.try_edit(&edit.encode(), &by(origin, number)).unwrap();
        }
        side
    });
    let mut healed = sides[0].join(&sides[1]).copy(3);
    for (side, quantity) in sides.iter_mut().zip([1, 0]) {
        // The gap in its writer's numbers makes it blind.
        let decrease = Edit::Change { item: "milk", by: -1 }.encode();
        healed.receive(&side.try_edit(&decrease, &by(side.origin.0, EDITS + 3)).unwrap());
        assert_eq!(healed.items().get("milk").copied().unwrap_or(0), quantity);
        let each = healed.object.heap_bytes() / (2 * EDITS as usize);
        assert!(each < 80, "{each} bytes for each edit");
    }
}

/// See journal/bug-one-edit-recounts-its-item.md. The memory shows how many rows that one step has unpacked and counted.
#[test]
#[should_panic(expected = "one edit has unpacked every add")]
fn known_issue_one_decrease_counts_all_the_adds_of_its_item_in_one_step() {
    let mut list = after_an_absence(20_000, &[Edit::Add { item: "milk", quantity: 1 }]);
    let before = list.object.heap_bytes();
    list.edit(&Edit::Change { item: "milk", by: -1 }.encode());
    assert!(list.object.heap_bytes() < 2 * before, "one edit has unpacked every add");
}
