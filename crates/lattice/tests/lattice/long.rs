//! Items with thousands of standing edits, most of them concurrent. Merging and collecting one must take time in
//! proportion to its edits, and must give the same quantity at every replica.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use rand::prelude::*;
use trellis_lattice::list::{self, Edit};
use trellis_lattice::{Cut, EditName, Numbered, Point};

use crate::replica::{Manner, Replica, Sent, Token};

#[derive(Clone, Copy, Debug)]
struct Load {
    replicas: usize,
    sessions: usize,
    amounts: &'static [i64],
    /// What the item starts with.
    first: i64,
    /// Each is the share of the edits that go to any replica, say `only_seen`, are sent twice, or are a remove or a set.
    roams: f64,
    only_seen: f64,
    repeats: f64,
    removes: f64,
    /// Sessions number their edits, and shuffle the numbers in blocks of so many.
    disorder: Option<usize>,
    /// After how many further edits one reaches the other replicas. None during a cut.
    lag: Option<usize>,
}

const CUT: Load = Load {
    replicas: 2,
    sessions: 4,
    amounts: &[1, -2],
    first: 1,
    roams: 0.,
    only_seen: 0.,
    repeats: 0.,
    removes: 0.,
    disorder: None,
    lag: None,
};

fn milk(replica: &Replica) -> i64 {
    replica.items().get("milk").copied().unwrap_or(0)
}

fn change(by: i64) -> Vec<u8> {
    Edit::Change { item: "milk", by }.encode().to_vec()
}

struct World {
    load: Load,
    random: SmallRng,
    replicas: Vec<Replica>,
    /// Each with the numbers that it uses next, last first, and the highest that it has drawn.
    sessions: Vec<(Token, Vec<u64>, u64)>,
    sent: Vec<Sent>,
    delivered: usize,
    /// The quantity, if the edits were made one after another.
    in_turn: i64,
    plain: i64,
}

impl World {
    fn new(load: Load, seed: u64) -> Self {
        let mut first = Replica::new(list::KIND, 9);
        first.edit(&change(load.first));
        Self {
            load,
            random: SmallRng::seed_from_u64(seed),
            replicas: (1..=load.replicas as u64).map(|origin| first.copy(origin)).collect(),
            sessions: vec![(first.token(), Vec::new(), 0); load.sessions],
            sent: Vec::new(),
            delivered: 0,
            in_turn: load.first,
            plain: load.first,
        }
    }

    fn edit(&mut self) {
        let Self { load, random, .. } = self;
        let session = random.random_range(0..load.sessions);
        let (token, numbers, highest) = &mut self.sessions[session];
        let numbered = load.disorder.map(|block| {
            if numbers.is_empty() {
                numbers.extend(*highest + 1..=*highest + block as u64);
                numbers.shuffle(random);
                *highest += block as u64;
            }
            Numbered { writer: session as u64, number: numbers.pop().unwrap() }
        });
        let name = EditName::new(Some(&self.sent.len().to_le_bytes()), numbered);
        let manner = Manner {
            name,
            token: token.clone(),
            only_seen: random.random_bool(load.only_seen),
            lacks_object: false,
        };
        let by = *load.amounts.choose(random).unwrap();
        let edit = match random.random_bool(load.removes) {
            true if by > 0 => Edit::Set { item: "milk", quantity: by }.encode().to_vec(),
            true => Edit::Remove { item: "milk" }.encode().to_vec(),
            false => change(by),
        };
        let at = if random.random_bool(load.roams) { random.random_range(0..load.replicas) } else { session };
        for copy in 0..1 + usize::from(random.random_bool(load.repeats)) {
            let replica = &mut self.replicas[(at + copy) % load.replicas];
            self.sent.extend(replica.try_edit(&edit, &manner));
            token.join(&replica.token());
        }
        (self.in_turn, self.plain) = ((self.in_turn + by).max(0), self.plain + by);
        if let Some(lag) = load.lag {
            self.deliver(self.sent.len().saturating_sub(lag));
        }
    }

    fn run(mut self, edits: usize) -> Self {
        (0..edits).for_each(|_| self.edit());
        self
    }

    /// One by one.
    fn deliver(&mut self, until: usize) {
        for sent in self.sent.iter().take(until).skip(self.delivered) {
            self.replicas.iter_mut().filter(|it| !it.seen().has(sent.dot)).for_each(|it| it.receive(sent));
        }
        self.delivered = self.delivered.max(until);
    }

    /// The first replica, once it has merged the others' deltas.
    fn healed(&self) -> Replica {
        let mut all = self.replicas[0].clone();
        self.replicas[1..].iter().for_each(|other| all.merge(other));
        all
    }
}

/// What the rows give when they are all counted at once.
fn counted_anew(replica: &Replica) -> i64 {
    let mut fresh = Replica::new(list::KIND, 99);
    fresh.merge(replica);
    milk(&fresh)
}

fn random_load(random: &mut SmallRng) -> Load {
    Load {
        replicas: random.random_range(1..=4),
        sessions: *[1, 2, 4, 12].choose(random).unwrap(),
        amounts: [&[1, -2][..], &[1, -1], &[-9, -1, 1, 2, 5], &[1, 1, -1]].choose(random).unwrap(),
        first: *[1, 30].choose(random).unwrap(),
        roams: *[0., 0.05, 1.].choose(random).unwrap(),
        only_seen: *[0., 0.2, 1.].choose(random).unwrap(),
        repeats: *[0., 0., 0.01, 0.2].choose(random).unwrap(),
        removes: *[0., 0., 0.002].choose(random).unwrap(),
        disorder: *[None, Some(1), Some(4), Some(30)].choose(random).unwrap(),
        lag: *[None, Some(3), Some(40)].choose(random).unwrap(),
    }
}

#[test]
fn the_order_and_the_batches_in_which_its_edits_arrive_make_no_difference() {
    for seed in 0..std::env::var("HISTORIES").map_or(24, |count| count.parse().unwrap()) {
        let load = random_load(&mut SmallRng::seed_from_u64(seed));
        let mut world = World::new(load, seed).run(300);
        for _ in 0..20 {
            world = world.run(20);
            assert_eq!(milk(&world.replicas[0]), counted_anew(&world.replicas[0]), "seed {seed}, {load:?}");
        }
        let healed = world.healed();
        for until in (world.delivered..world.sent.len() + 25).step_by(25) {
            world.deliver(until.min(world.sent.len()));
            assert_eq!(milk(&world.replicas[0]), counted_anew(&world.replicas[0]), "seed {seed}, {load:?}");
        }
        for replica in &mut world.replicas {
            assert_eq!(milk(replica), milk(&healed), "seed {seed}, {load:?}");
            replica.settle();
            assert_eq!(replica.view(Point::Agreed), healed.view(Point::Merged), "seed {seed}, {load:?}");
        }
    }
}

/// Each of these takes a few seconds at most. At a cost of the square of the edits, or more, it would take hours.
fn within_minutes(work: impl FnOnce() + Send + 'static) {
    let (sender, done) = mpsc::channel::<()>();
    let worker = std::thread::spawn(move || {
        work();
        drop(sender);
    });
    assert_ne!(
        done.recv_timeout(Duration::from_secs(240)),
        Err(RecvTimeoutError::Timeout),
        "it takes too long"
    );
    worker.join().unwrap();
}

/// Also says what the item showed. A few later edits, which saw all others, must do as they say and let it be summed.
fn heal_and_collect(world: &World) -> i64 {
    let mut all = world.healed();
    let shown = milk(&all);
    all.collect(Replica::whole_cut);
    assert_eq!(milk(&all), shown, "a collection changed the quantity");
    (0..40).for_each(|_| drop(all.edit(&change(1))));
    all.collect(Replica::whole_cut);
    assert_eq!(milk(&all), shown + 40);
    assert!(all.bytes().len() < 2000, "{} bytes are left", all.bytes().len());
    shown
}

#[test]
fn one_that_fell_below_zero_on_both_sides_of_a_cut_heals_and_is_summed() {
    within_minutes(|| {
        for load in [CUT, Load { amounts: &[1, -3], replicas: 4, repeats: 0.002, ..CUT }] {
            assert!(heal_and_collect(&World::new(load, 1).run(40_000)) <= 10);
        }
    });
}

#[test]
fn one_session_that_roams_across_a_cut_gets_what_its_changes_give_in_turn() {
    within_minutes(|| {
        for (amounts, only_seen) in [(&[1, -1][..], 0.), (&[1, -1], 1.), (&[-9, -1, 1, 2, 5], 0.5)] {
            let load = Load { sessions: 1, roams: 1., amounts, only_seen, disorder: Some(1), ..CUT };
            let world = World::new(load, 2).run(20_000);
            assert_eq!(heal_and_collect(&world), world.in_turn, "{load:?}");
        }
    });
}

#[test]
fn changes_that_stay_above_zero_add_up_however_they_come() {
    within_minutes(|| {
        for seed in 0..8 {
            let load = random_load(&mut SmallRng::seed_from_u64(seed));
            let world = World::new(Load { first: 20_000, removes: 0., lag: None, ..load }, seed).run(2000);
            assert_eq!(milk(&world.healed()), world.plain, "{load:?}");
        }
    });
}

/// Decreases that find nothing must not seem to have taken something, or later ones would leave a surplus for good.
#[test]
fn decreases_that_take_only_what_they_saw_keep_a_falling_item_down() {
    let load = Load { replicas: 4, sessions: 12, roams: 0.05, only_seen: 1., lag: Some(40), ..CUT };
    assert!(milk(&World::new(load, 3).run(2000).healed()) < 20);
}

fn numbered(writer: u64, number: u64) -> EditName {
    EditName::new(None, Some(Numbered { writer, number }))
}

#[test]
fn an_outbox_that_is_sent_newest_first_counts_in_the_order_of_its_numbers() {
    within_minutes(|| {
        let (mut list, random) = (Replica::new(list::KIND, 1), &mut SmallRng::seed_from_u64(4));
        let amounts = Vec::from_iter((0..1500).map(|_| *[1, -1].choose(random).unwrap()));
        for (at, by) in amounts.iter().enumerate().rev() {
            let manner = Manner { name: numbered(1, at as u64 + 1), ..Manner::default() };
            list.try_edit(&change(*by), &manner).unwrap();
        }
        assert_eq!(milk(&list), amounts.iter().fold(0, |sum, by| (sum + by).max(0)));
    });
}

#[test]
fn blind_decreases_in_cycles_are_no_dearer() {
    within_minutes(|| {
        let load = Load {
            replicas: 1,
            sessions: 2,
            amounts: &[1, -1, -1],
            only_seen: 1.,
            disorder: Some(600),
            ..CUT
        };
        let mut list = World::new(load, 5).run(1200).healed();
        let shown = milk(&list);
        list.collect(Replica::whole_cut);
        assert_eq!((milk(&list), counted_anew(&World::new(load, 5).run(1200).healed())), (shown, shown));
    });
}

#[test]
fn nor_is_the_removal_of_what_thousands_of_them_saw() {
    within_minutes(|| {
        let mut list = Replica::new(list::KIND, 1);
        list.edit(&change(1_000_000));
        let first = |name| Manner { name, token: list.token(), only_seen: true, lacks_object: false };
        let manners = Vec::from_iter((0..16_000).map(|at| first(numbered(at % 2, at + 2))));
        let removal = first(Manner::under(u64::MAX).name);
        for (manner, by) in manners.iter().zip([-3, -3, 2, 2].into_iter().cycle()) {
            list.try_edit(&change(by), manner).unwrap();
        }
        assert_eq!(milk(&list), 1_000_000 - 8000);
        list.try_edit(&Edit::Remove { item: "milk" }.encode(), &removal).unwrap();
        // Each decrease is left with the one increase that its writer made just before.
        assert_eq!(milk(&list), 4);
        list.collect(Replica::whole_cut);
        assert_eq!(milk(&list), 4);
    });
}

#[test]
fn one_that_is_still_being_changed_after_the_heal_is_summed_too() {
    within_minutes(|| {
        let mut world = World::new(CUT, 7).run(100_000);
        let mut all = world.healed();
        all.edit(&change(1000));
        world.replicas = vec![all.copy(1), all.copy(2)];
        world.sessions.iter_mut().for_each(|(token, ..)| *token = all.token());
        (world.delivered, world.load) =
            (world.sent.len(), Load { amounts: &[1, -1], roams: 1., lag: Some(100), ..CUT });
        world = world.run(400);
        let seen = world.replicas[0].ever_seen();
        let mut all = world.run(400).healed();
        let shown = milk(&all);
        all.collect(|all| Cut { seen: seen.clone(), ..all.whole_cut() });
        assert_eq!(milk(&all), shown);
        assert!(all.bytes().len() < 50_000, "{} bytes are left", all.bytes().len());
    });
}

#[test]
fn the_edit_that_makes_an_item_long_moves_its_quantity_by_its_amount() {
    let load = Load { replicas: 4, sessions: 12, roams: 1., only_seen: 1., ..CUT };
    for seed in 0..20 {
        let mut all = World::new(load, seed).run(240).healed();
        for _ in 0..30 {
            let before = milk(&all);
            all.edit(&change(1));
            assert_eq!(milk(&all), before + 1, "an add of 1 moved the quantity by more or less");
        }
    }
}

/// Each remove was sent to both sides of a cut, so a checkout must ask whether it hid an add.
#[test]
fn nor_is_a_checkout_after_thousands_of_repeated_removes() {
    within_minutes(|| {
        const EDITS: u64 = 30_000;
        let [mut west, mut east] = [1, 2].map(|origin| Replica::new(list::KIND, origin));
        let remove = Edit::Remove { item: "milk" }.encode();
        for id in 0..EDITS {
            west.try_edit(&remove, &Manner::under(id)).unwrap();
            east.try_edit(&remove, &Manner { only_seen: true, ..Manner::under(id) }).unwrap();
        }
        (0..EDITS).for_each(|_| drop(west.edit(&change(1))));
        let mut all = west.join(&east);
        assert_eq!(milk(&all), EDITS as i64);
        all.order(&list::Operation::Checkout { shopper: "ann", round: 0 }.encode());
        all.reload();
        all.collect(Replica::whole_cut);
        assert_eq!(milk(&all), 0);
    });
}

/// Each decrease came after other removes than the last did, and ends with the add that it saw.
#[test]
fn nor_is_a_merge_of_decreases_that_roamed_between_thousands_of_removes() {
    within_minutes(|| {
        for writers in [0, 1, 7] {
            let [mut west, mut east] = [1, 2].map(|origin| Replica::new(list::KIND, origin));
            let remove = Edit::Remove { item: "milk" }.encode();
            for round in 0..40_000 {
                let manner = |step: u64, token| {
                    let number = 3 * round + step;
                    let numbered = round.checked_rem(writers).map(|writer| Numbered { writer, number });
                    Manner {
                        name: EditName::new(Some(&number.to_le_bytes()), numbered),
                        token,
                        ..Manner::default()
                    }
                };
                west.try_edit(&change(1), &manner(1, Token::default())).unwrap();
                // Another session's, which no remove at the other replica follows by its number.
                east.try_edit(&change(-1), &Manner { token: west.token(), ..Manner::under(!round) }).unwrap();
                west.try_edit(&remove, &manner(3, Token::default())).unwrap();
            }
            west.edit(&change(5));
            let mut all = west.join(&east);
            assert_eq!(milk(&all), 5);
            all.collect(Replica::whole_cut);
            assert_eq!(milk(&all), 5);
        }
    });
}

/// West adds and then removes, north only removes, and east takes a decrease of all the adds after each of those removes.
/// Returns west, once it has heard from north, and east.
fn with_decreases_between_removes(edits: u64, by: i64, are_adds_repeated: bool) -> [Replica; 2] {
    let [mut west, mut east, mut north, mut south] =
        [1, 2, 3, 4].map(|origin| Replica::new(list::KIND, origin));
    let remove = Edit::Remove { item: "milk" }.encode();
    for manner in (edits..2 * edits).map(Manner::under) {
        west.try_edit(&change(1), &manner).unwrap();
        if are_adds_repeated {
            south.try_edit(&change(1), &manner).unwrap();
        }
    }
    for id in 0..edits {
        let mut token = west.token();
        north.edit(&remove);
        token.join(&north.token());
        east.try_edit(&change(by), &Manner { token, ..Manner::under(id) }).unwrap();
    }
    west.edit(&remove);
    [west.join(&north).join(&south), east]
}

/// Each shrinks by all the adds, and takes the rest from an add that it did not see.
#[test]
fn nor_is_a_merge_of_huge_decreases_between_removes() {
    within_minutes(|| {
        const EDITS: i64 = 50_000;
        let [mut west, east] = with_decreases_between_removes(EDITS as u64, -EDITS - 1, false);
        west.edit(&change(EDITS + 5));
        assert_eq!(milk(&west.join(&east)), 5);
    });
}

/// See journal/bug-decreases-among-removes-froze-nodes.md. It takes dozens of times as long.
#[test]
#[should_panic(expected = "each decrease passes over all the adds")]
fn known_issue_huge_decreases_of_repeated_adds_between_removes_cost_the_square_of_their_number() {
    let merge = |by: i64, tries| {
        let [west, east] = with_decreases_between_removes(3000, by, true);
        let timed = |_| {
            let began = Instant::now();
            west.join(&east);
            began.elapsed()
        };
        (0..tries).map(timed).min().unwrap()
    };
    assert!(merge(-1_000_000, 1) < 3 * merge(-1, 10), "each decrease passes over all the adds");
}

/// See journal/bug-one-edit-recounts-its-item.md. It takes hundreds of times as long.
#[test]
#[should_panic(expected = "one repeat has the item counted anew")]
fn known_issue_one_repeat_counts_all_the_changes_of_its_item_in_one_step() {
    let mut west = Replica::new(list::KIND, 1);
    for (id, by) in (0..20_000).zip([2, -1].into_iter().cycle()) {
        west.try_edit(&change(by), &Manner::under(id)).unwrap();
    }
    let mut east = west.copy(2);
    let mut quickest = |is_repeat: bool| {
        let timed = |count: u64| {
            let manner = Manner::under(!(2 * count + u64::from(is_repeat)));
            let sent = east.try_edit(&change(1), &manner).unwrap();
            if is_repeat {
                west.try_edit(&change(1), &manner).unwrap();
            }
            let began = Instant::now();
            west.receive(&sent);
            began.elapsed()
        };
        (0..10).map(timed).min().unwrap()
    };
    let (first_copy, repeat) = (quickest(false), quickest(true));
    assert!(repeat < 10 * first_copy, "one repeat has the item counted anew");
}
