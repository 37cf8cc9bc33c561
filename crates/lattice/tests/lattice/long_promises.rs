//! What is promised about quantities, on items that are long or about to be, wherever the promise leaves one answer.
//! It knows nothing of how they are counted. `HISTORIES=5000` tries more.

use rand::prelude::*;
use trellis_lattice::list::{self, Edit, Operation, Outcome};
use trellis_lattice::{EditName, Numbered};

use crate::replica::{Items, Manner, Replica, Token, items_of};

/// Each rate is a share of the edits.
#[derive(Debug)]
struct Habits {
    replicas: usize,
    sessions: usize,
    amounts: &'static [i64],
    roams: f64,
    only_seen: f64,
    removes: f64,
    /// Sessions give a writer and numbers beside their ids.
    numbers: bool,
    /// An edit is sent again to other replicas, after up to `delay` further edits.
    repeats: f64,
    delay: usize,
    /// A replica hears all that another has.
    hears: f64,
}

impl Habits {
    fn draw(random: &mut SmallRng) -> Self {
        Self {
            replicas: random.random_range(2..=5),
            sessions: *[1, 2, 4, 12, 30].choose(random).unwrap(),
            amounts: [&[1, -2][..], &[1, -1], &[-9, -1, 1, 2, 5], &[1, 1, -1]].choose(random).unwrap(),
            roams: *[0., 0.05, 1.].choose(random).unwrap(),
            only_seen: *[0., 0.2, 1.].choose(random).unwrap(),
            removes: *[0., 0., 0.002].choose(random).unwrap(),
            numbers: random.random(),
            repeats: *[0., 0., 0.02, 0.3, 1.].choose(random).unwrap(),
            delay: *[0, 5, 100].choose(random).unwrap(),
            hears: *[0., 0.02, 0.3].choose(random).unwrap(),
        }
    }
}

fn milk(replica: &Replica) -> i64 {
    replica.items().get("milk").copied().unwrap_or(0)
}

fn change(by: i64) -> Vec<u8> {
    Edit::Change { item: "milk", by }.encode().to_vec()
}

struct World {
    habits: Habits,
    random: SmallRng,
    replicas: Vec<Replica>,
    /// Each with its last number, and the sum of its own changes.
    sessions: Vec<(Token, u64, i64)>,
    /// With the count of edits at which each is due.
    repeats: Vec<(usize, Vec<u8>, Manner)>,
    edits: usize,
    /// The quantity, if the changes were made one after another.
    in_turn: i64,
}

impl World {
    fn new(seed: u64, adjust: impl FnOnce(Habits) -> Habits) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let habits = adjust(Habits::draw(&mut random));
        Self {
            replicas: (1..=habits.replicas as u64).map(|origin| Replica::new(list::KIND, origin)).collect(),
            sessions: vec![Default::default(); habits.sessions],
            repeats: Vec::new(),
            edits: 0,
            in_turn: 0,
            habits,
            random,
        }
    }

    /// `may_take` says how far a session may decrease the item, from its own sum and from that of all.
    fn run(&mut self, edits: usize, may_take: impl Fn(i64, i64) -> i64) {
        for _ in 0..edits {
            let Self { habits, random, replicas, .. } = self;
            let session = random.random_range(0..habits.sessions);
            let (token, number, own) = &mut self.sessions[session];
            let by = *habits.amounts.choose(random).unwrap();
            let by = if -by > may_take(*own, self.in_turn) { 1 } else { by };
            let edit = match random.random_bool(habits.removes) {
                true if by > 0 => Edit::Set { item: "milk", quantity: by }.encode().to_vec(),
                true => Edit::Remove { item: "milk" }.encode().to_vec(),
                false => change(by),
            };
            (*number, *own, self.in_turn) = (*number + 1, *own + by, (self.in_turn + by).max(0));
            let numbered = habits.numbers.then_some(Numbered { writer: session as u64, number: *number });
            let manner = Manner {
                name: EditName::new(Some(&self.edits.to_le_bytes()), numbered),
                token: token.clone(),
                only_seen: random.random_bool(habits.only_seen),
                lacks_object: false,
            };
            let at = if random.random_bool(habits.roams) { random.random_range(0..99) } else { session };
            let replica = &mut replicas[at % habits.replicas];
            replica.try_edit(&edit, &manner).unwrap();
            token.join(&replica.token());
            for _ in 0..if random.random_bool(habits.repeats) { random.random_range(1..=2) } else { 0 } {
                let due = self.edits + random.random_range(0..=habits.delay);
                self.repeats.push((due, edit.clone(), manner.clone()));
            }
            for (_, edit, manner) in self.repeats.extract_if(.., |(due, ..)| *due == self.edits) {
                _ = replicas.choose_mut(random).unwrap().try_edit(&edit, &manner);
            }
            if random.random_bool(habits.hears) {
                let [to, from] = [(); 2].map(|()| random.random_range(0..habits.replicas));
                replicas[to] = replicas[to].join(&replicas[from]);
            }
            self.edits += 1;
        }
    }

    fn healed(&self) -> Replica {
        self.replicas.iter().fold(Replica::new(list::KIND, 9), |all, replica| all.join(replica))
    }
}

fn unbounded(_: i64, _: i64) -> i64 {
    i64::MAX
}

/// Reports every seed that fails.
fn try_seeds(count: u64, check: impl Fn(u64) -> Result<(), String>) {
    let count = std::env::var("HISTORIES").map_or(count, |count| count.parse().unwrap());
    let failed = (0..count).filter_map(|seed| Some(format!("seed {seed}: {}", check(seed).err()?)));
    let failed = Vec::from_iter(failed);
    assert!(failed.is_empty(), "{} of {count} failed:\n{}", failed.len(), failed.join("\n"));
}

fn expect(world: &World, what: &str, shown: i64, due: i64) -> Result<(), String> {
    (shown == due).then_some(()).ok_or(format!("{what}: {shown} where {due} is due. {:?}", world.habits))
}

/// A session reads the healed item and changes it, forty times over. `send` has the change made.
fn read_and_change(seed: u64, send: impl Fn(&mut Replica, &[u8], &Manner)) -> Result<(), String> {
    let mut world = World::new(seed, |habits| habits);
    world.run(if seed.is_multiple_of(3) { 600 } else { 235 }, unbounded);
    let mut all = world.healed();
    for count in 0..40 {
        let (before, by) = (milk(&all), *[1, 1, 3, -1, -2, -40].choose(&mut world.random).unwrap());
        let by = if by == -40 && count < 30 { -1 } else { by };
        let only_seen = world.random.random();
        let manner = Manner { token: all.token(), only_seen, ..Manner::under(1 << 50 | count) };
        send(&mut all, &change(by), &manner);
        let what = format!("change {count}, by {by} of {before}, only_seen {only_seen}");
        expect(&world, &what, milk(&all), (before + by).max(0))?;
    }
    expect(&world, "counted anew", milk(&Replica::new(list::KIND, 99).join(&all)), milk(&all))
}

#[test]
fn a_change_that_saw_all_others_does_as_it_says() {
    try_seeds(30, |seed| {
        read_and_change(seed, |all, edit, manner| drop(all.try_edit(edit, manner).unwrap()))
    });
}

#[test]
fn also_at_a_replica_that_has_none_of_them() {
    try_seeds(30, |seed| {
        read_and_change(seed, |all, edit, manner| {
            let mut behind = Replica::new(list::KIND, 100 + all.seen().iter().len() as u64);
            behind.try_edit(edit, manner).unwrap();
            all.merge(&behind);
        })
    });
}

#[test]
fn changes_add_up_if_the_order_in_which_they_were_made_stays_at_or_above_zero() {
    try_seeds(30, |seed| {
        // With `only_seen`, a session can rely only on its own adds. Its token must not cover another session's decrease
        // without that one's adds.
        let mut world = World::new(seed, |habits| match habits.only_seen > 0. {
            true => Habits { removes: 0., roams: 0., repeats: 0., ..habits },
            false => Habits { removes: 0., ..habits },
        });
        let is_careful = world.habits.only_seen > 0.;
        world.run(600, |own, all| if is_careful { own } else { all });
        expect(&world, "healed", milk(&world.healed()), world.in_turn)
    });
}

#[test]
fn one_sessions_changes_act_in_its_order_however_often_and_wherever_they_are_sent() {
    for (seeds, edits) in [(6000, 12), (60, 200), (30, 600)] {
        try_seeds(seeds, |seed| {
            let mut world = World::new(seed, |it| Habits { sessions: 1, removes: 0., ..it });
            world.run(edits, unbounded);
            expect(&world, "healed", milk(&world.healed()), world.in_turn)
        });
    }
}

/// Two replicas that have the same edits, by whichever copies, each take an add.
#[test]
fn no_add_is_swallowed_by_repeated_decreases_that_it_saw() {
    try_seeds(30, |seed| {
        let mut world = World::new(seed, |habits| habits);
        let mut requests = Vec::from_iter((0..400).map(|id| (Manner::under(id), -1 - id as i64 % 3)));
        for replica in &mut world.replicas {
            requests.chunks_mut(1 + 4 * world.habits.delay).for_each(|some| some.shuffle(&mut world.random));
            requests.iter().for_each(|(manner, by)| drop(replica.try_edit(&change(*by), manner).unwrap()));
        }
        let mut due = 0;
        for (replica, amount) in world.replicas.iter_mut().rev().zip([5, 7]) {
            replica.edit(&change(amount));
            due += amount;
        }
        let mut all = world.healed();
        expect(&world, "healed", milk(&all), due)?;
        let mut behind = Replica::new(list::KIND, 99);
        let token = world.replicas.last().unwrap().token();
        behind.try_edit(&change(-6), &Manner { token, only_seen: true, ..Manner::under(u64::MAX) }).unwrap();
        all.merge(&behind);
        expect(&world, "after a decrease that saw the 5", milk(&all), 7)?;
        all.collect(Replica::whole_cut);
        expect(&world, "collected", milk(&all), 7)
    });
}

#[test]
fn a_removal_takes_what_it_saw_and_nothing_else() {
    try_seeds(10, |seed| {
        let mut world = World::new(seed, |habits| habits);
        world.run(400, unbounded);
        let all = world.healed();
        let [mut adds, mut three, mut five] = [11, 12, 13].map(|origin| all.copy(origin));
        (0..300).for_each(|_| drop(adds.edit(&change(1))));
        three.edit(&Edit::Set { item: "milk", quantity: 3 }.encode());
        five.edit(&Edit::Set { item: "milk", quantity: 5 }.encode());
        expect(&world, "after two sets", milk(&adds.join(&three).join(&five)), 305)?;
        let manner = Manner { token: all.token(), only_seen: true, ..Manner::under(u64::MAX) };
        adds.try_edit(&Edit::Remove { item: "milk" }.encode(), &manner).unwrap();
        expect(&world, "after a remove", milk(&adds), 300)
    });
}

/// Many of these decreases found nothing, and a collection would like to forget them.
#[test]
fn a_collection_leaves_the_agreed_quantity_as_it_was() {
    try_seeds(100, |seed| {
        let mut world = World::new(seed, |it| Habits { amounts: &[1, -2], only_seen: 1., removes: 0., ..it });
        world.run(300, unbounded);
        let mut all = world.healed();
        let before = milk(&all);
        all.collect(Replica::whole_cut);
        expect(&world, "collected", milk(&all), before)
    });
}

/// The item shows 100, by an offer that so many with larger debts hide.
fn with_a_hidden_offer(hiding: usize) -> Replica {
    let mut west = Replica::new(list::KIND, 1);
    [1, -1].into_iter().cycle().take(300).chain([-10]).for_each(|by| drop(west.edit(&change(by))));
    let mut east = west.copy(2);
    [-1, 100 + hiding as i64].into_iter().for_each(|by| drop(east.edit(&change(by))));
    [1, -2].into_iter().cycle().take(2 * hiding + 1).for_each(|by| drop(west.edit(&change(by))));
    let all = west.join(&east);
    assert_eq!(milk(&all), 100);
    all
}

/// A replica that has none of the item's edits takes a decrease of all that it shows.
fn after_a_late_decrease(all: Replica) -> Replica {
    let mut behind = Replica::new(list::KIND, 3);
    let manner = Manner { token: all.token(), only_seen: true, ..Manner::under(u64::MAX) };
    behind.try_edit(&change(-100), &manner).unwrap();
    all.join(&behind)
}

fn take_all_late(all: Replica) {
    assert_eq!(milk(&after_a_late_decrease(all)), 0, "the decrease took too little");
}

/// The fold makes the item short, and the decrease is then counted exactly.
fn fold_before_a_late_decrease(mut all: Replica) {
    let mut behind = Replica::new(list::KIND, 3);
    (0..40).for_each(|_| drop(all.edit(&change(1))));
    let manner = Manner { token: all.token(), only_seen: true, ..Manner::under(u64::MAX) };
    behind.try_edit(&change(-140), &manner).unwrap();
    let before = milk(&all.join(&behind));
    all.collect(Replica::whole_cut);
    assert_eq!(milk(&all.join(&behind)), before, "the fold moved the quantity");
}

#[test]
fn a_late_decrease_takes_all_that_it_saw_of_hundreds_of_changes_that_raced_below_zero() {
    take_all_late(with_a_hidden_offer(200));
}

#[test]
fn nor_does_a_fold_move_that_item_while_the_decrease_is_on_its_way() {
    fold_before_a_late_decrease(with_a_hidden_offer(200));
}

/// See journal/bug-one-item-freezes-nodes.md.
#[test]
#[should_panic(expected = "the decrease took too little")]
fn known_issue_a_late_decrease_can_take_too_little_of_a_long_item_that_raced_below_zero() {
    take_all_late(with_a_hidden_offer(3000));
}

/// See journal/bug-collection-moved-a-long-item.md.
#[test]
#[should_panic(expected = "the fold moved the quantity")]
fn known_issue_a_fold_can_move_a_long_item_that_has_edits_on_their_way() {
    fold_before_a_late_decrease(with_a_hidden_offer(3000));
}

/// A replica works out an outcome anew from its log, whichever build has answered it.
/// See journal/bug-upgrade-changes-an-outcome.md.
#[test]
#[should_panic(expected = "the replay changed the receipt")]
fn known_issue_an_upgrade_can_change_the_outcome_of_a_logged_checkout_of_a_long_item() {
    let answered_by_57ba3db = Items::from([("milk".to_owned(), 10)]);
    let checkout = Operation::Checkout { shopper: "jo", round: 0 }.encode();
    let outcome = after_a_late_decrease(with_a_hidden_offer(200)).order(&checkout);
    let receipt = items_of(Outcome::decode(&outcome).unwrap().receipt.unwrap());
    assert_eq!(receipt, answered_by_57ba3db, "the replay changed the receipt");
}

/// The quantity after so many `earlier` changes that undo each other, and then the requests of two sessions at four replicas.
/// A request is its id, its session, its amount and its replica. One with an earlier id is a repeat.
fn after_requests(earlier: usize, requests: &[(usize, usize, i64, usize)]) -> i64 {
    let mut first = Replica::new(list::KIND, 9);
    [1, -1].into_iter().cycle().take(earlier).for_each(|by| drop(first.edit(&change(by))));
    let mut replicas = [1, 2, 3, 4].map(|origin| first.copy(origin));
    let (mut sessions, mut sent) = (vec![(Token::default(), 0); 2], Vec::new());
    for &(id, session, by, at) in requests {
        if let Some(manner) = sent.get(id) {
            replicas[at].try_edit(&change(by), manner).unwrap();
            continue;
        }
        let (token, number) = &mut sessions[session];
        *number += 1;
        let numbered = Numbered { writer: session as u64, number: *number };
        let name = EditName::new(Some(&id.to_le_bytes()), Some(numbered));
        sent.push(Manner { name, token: token.clone(), ..Manner::default() });
        replicas[at].try_edit(&change(by), &sent[id]).unwrap();
        token.join(&replicas[at].token());
    }
    milk(&replicas.iter().fold(first, |all, replica| all.join(replica)))
}

/// In their order the changes stay at or above zero. See journal/bug-repeated-add-forgives-a-decrease.md.
#[test]
#[should_panic(expected = "the repeat raised the quantity")]
fn known_issue_a_repeated_add_can_forgive_a_part_of_a_later_decrease() {
    let start = [(0, 0, 1, 3), (1, 1, 1, 0), (2, 0, 1, 3), (3, 1, -2, 0), (4, 0, 1, 3), (5, 0, -2, 3)];
    let requests = [&start[..], &[(3, 1, -2, 1), (6, 0, 1, 3), (7, 1, 1, 2), (8, 1, -2, 1)]].concat();
    assert_eq!(after_requests(0, &requests), 0);
    let repeated = [&requests[..], &[(6, 0, 1, 1)]].concat();
    assert_eq!(after_requests(0, &repeated), 0, "the repeat raised the quantity");
}

#[test]
#[should_panic(expected = "the repeat raised the quantity")]
fn known_issue_it_can_on_a_long_item_where_it_does_not_on_a_short_one() {
    let start = [(0, 0, 1, 1), (1, 1, 1, 3), (2, 1, -2, 1), (3, 0, 1, 2), (4, 1, 1, 2), (5, 0, -2, 3)];
    let requests = [&start[..], &[(5, 0, -2, 0), (4, 1, 1, 0), (6, 1, 1, 1)]].concat();
    assert_eq!(after_requests(0, &requests), 1);
    assert_eq!(after_requests(300, &requests), 1, "the repeat raised the quantity");
}

/// East is cut off, and two shoppers there each take off the only milk. One copy of an add reaches east after that, and
/// another reaches west. Returns all rows, and the quantity as it was before the second copy.
fn with_two_copies_of_an_add(is_first_at_east: bool) -> (Replica, i64) {
    let mut west = Replica::new(list::KIND, 1);
    west.edit(&change(1));
    let mut east = west.copy(2);
    let add = |replica: &mut Replica| drop(replica.try_edit(&change(1), &Manner::under(u64::MAX)).unwrap());
    if !is_first_at_east {
        add(&mut west);
    }
    (0..2).for_each(|_| drop(east.edit(&change(-1))));
    if is_first_at_east {
        add(&mut east);
    }
    let before = milk(&west.join(&east));
    add(if is_first_at_east { &mut west } else { &mut east });
    (west.join(&east), before)
}

/// So under any rule, the second copy moves the quantity in one of them.
#[test]
fn two_histories_of_a_repeated_add_leave_the_same_rows_and_call_for_different_quantities() {
    let [(add_first, added_up), (add_last, not_swallowed)] = [false, true].map(with_two_copies_of_an_add);
    assert_eq!((added_up, not_swallowed), (0, 1));
    assert_eq!(add_first.bytes(), add_last.bytes());
}

#[test]
#[should_panic(expected = "the repeat lowered the quantity")]
fn known_issue_a_repeated_add_can_be_swallowed_by_decreases_that_its_first_copy_saw() {
    let (all, before) = with_two_copies_of_an_add(true);
    assert_eq!(milk(&all), before, "the repeat lowered the quantity");
}
