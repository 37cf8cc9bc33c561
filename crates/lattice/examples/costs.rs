//! What a list's operations cost on one core: `cargo run --release -p trellis-lattice --example costs [LISTS]`.
//!
//! First on single lists that stay in the processor's cache, to compare sizes.
//! Then on a cache full of lists, picked at random, as a node meets them.

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Instant;

use rand::prelude::*;
use trellis_lattice::list::{self, Edit, Operation, View};
use trellis_lattice::{
    AnyObject, Cut, Dot, EditBytes, EditName, Key, Numbered, Object, Origin, Point, Seen, Submission,
};

const ORIGIN: Origin = Origin(0x5eed);
/// Numbers run across a whole shard, so after some hours they take three bytes.
const FIRST_NUMBER: u64 = 1_000_000;

/// Twenty bytes, in no particular order.
fn name(number: usize) -> String {
    format!("{:016x} jar", (number as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

#[derive(Default)]
struct Scratch {
    change: Vec<u8>,
    out: Vec<u8>,
    edits: u64,
}

impl Scratch {
    fn edit(&mut self, list: &mut AnyObject, edit: &[u8]) {
        self.edit_at(ORIGIN, list, edit);
    }

    fn edit_at(&mut self, origin: Origin, list: &mut AnyObject, edit: &[u8]) -> Dot {
        self.change.clear();
        self.edits += 1;
        let (nothing, last) = (&Seen::default(), list.seen(Point::Merged).get(origin).max(FIRST_NUMBER));
        let number = last - FIRST_NUMBER + 1;
        let submission = Submission {
            edit,
            name: EditName::new(
                Some(&self.edits.to_le_bytes()),
                Some(Numbered { writer: origin.0 + 1, number }),
            ),
            only_seen: false,
            token: nothing,
            ahead: nothing,
            turn: 0,
            covers_session: true,
            named_edits: &Default::default(),
            lacks_object: false,
            origin,
        };
        list.prepare(&submission, &mut self.change).unwrap();
        let author = list.seen(Point::Merged).clone();
        let dot = Dot { origin, number: last + 1 };
        list.apply(dot, &author, &self.change).unwrap();
        dot
    }

    fn settle(&mut self, list: &mut AnyObject) {
        list.unagreed(self.out());
        list.agree(&self.out).unwrap();
    }

    fn collect(&mut self, list: &mut AnyObject) {
        self.settle(list);
        list.collect(1, &Cut { seen: list.seen(Point::Agreed).clone(), ..Cut::default() });
    }

    fn out(&mut self) -> &mut Vec<u8> {
        self.out.clear();
        &mut self.out
    }

    fn list(&mut self, names: &[String]) -> AnyObject {
        let mut list = AnyObject::empty(&Key::new(list::KIND, "home"));
        for item in names {
            self.edit(&mut list, &Edit::Add { item, quantity: 1 }.encode());
        }
        self.collect(&mut list);
        list
    }
}

fn nanos_each(times: usize, run: impl FnMut(usize)) -> f64 {
    let start = Instant::now();
    (0..times).for_each(run);
    start.elapsed().as_nanos() as f64 / times as f64
}

/// Each turn sets one item (or adds to the first, if that is to be tall), and claims or releases it
/// in an entry that is taken two turns later. Prints the best of five runs.
fn one_list(label: &str, names: &[String], extra_dots: usize) {
    const TURNS: usize = 20_000;
    let mut best = [f64::MAX; 4];
    for _ in 0..5 {
        let mut scratch = Scratch::default();
        let mut list = scratch.list(names);
        for _ in 0..extra_dots {
            scratch.edit(&mut list, &Edit::Change { item: &names[0], by: 1 }.encode());
        }
        scratch.settle(&mut list);
        let (mut random, mut in_flight, mut spent) = (SmallRng::seed_from_u64(1), VecDeque::new(), [0.0; 4]);
        for turn in 0..TURNS {
            let item = if extra_dots > 0 { &names[0] } else { names.choose(&mut random).unwrap() };
            let edit =
                if extra_dots > 0 { Edit::Change { item, by: 1 } } else { Edit::Set { item, quantity: 2 } };
            let (edit, mut delta) = (edit.encode(), Vec::with_capacity(256));
            let clock = nanos_each(1, |_| ());
            spent[0] += nanos_each(1, |_| scratch.edit(&mut list, &edit)) - clock;
            spent[1] += nanos_each(1, |_| list.unagreed(&mut delta)) - clock;
            in_flight.push_back((delta, item));
            if turn >= 2 {
                let (delta, item) = in_flight.pop_front().unwrap();
                let claim = Operation::Claim { item, shopper: "ann" }.encode();
                spent[2] += nanos_each(1, |_| list.agree(&delta).unwrap()) - clock;
                spent[3] += nanos_each(1, |_| list.step(1, &claim, scratch.out()).unwrap()) - clock;
                list.step(1, &Operation::Release { item, shopper: "ann" }.encode(), scratch.out()).unwrap();
            }
        }
        best = std::array::from_fn(|at| best[at].min(spent[at] / TURNS as f64));
    }
    println!("{label:<24}{}", best.map(|nanos| format!("{nanos:>16.0}")).concat());
}

/// Something to time, given a list, and an edit and a claim that suit it.
type Work = fn(&mut AnyObject, &mut Scratch, &[u8], &[u8]);

fn many_lists(count: usize, names: &[String]) {
    const TIMES: usize = 2_000_000;
    const BATCH: usize = 16;
    let (mut random, mut scratch) = (SmallRng::seed_from_u64(1), Scratch::default());
    // Log-normal, with a median of 12 and a mean of 25.
    let mut size = || {
        let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
        ((12.0 * (1.21 * normal).exp()).round() as usize).clamp(1, 1000)
    };
    let sizes: Vec<usize> = (0..count).map(|_| size()).collect();
    let mut lists: Vec<_> = sizes.iter().map(|&size| scratch.list(&names[..size])).collect();
    let stored = lists.iter().map(|list| {
        list.encode(scratch.out());
        scratch.out.len()
    });
    let (stored, heap): (usize, usize) = (stored.sum(), lists.iter().map(Object::heap_bytes).sum());
    println!(
        "\n{count} lists of {:.1} items: each {} bytes encoded, {} + {} in memory",
        sizes.iter().sum::<usize>() as f64 / count as f64,
        stored / count,
        size_of::<AnyObject>(),
        heap / count
    );

    let picks = (0..TIMES).map(|_| {
        let at = random.random_range(0..count);
        let item = &names[random.random_range(0..=sizes[at])];
        let edit = match random.random_range(0..4) {
            0 => Edit::Remove { item },
            1 => Edit::Change { item, by: 1 },
            _ => Edit::Add { item, quantity: 1 },
        };
        (at, edit.encode(), Operation::Claim { item, shopper: "ann" }.encode())
    });
    let picks: Vec<_> = picks.collect();
    println!("{:<32}{:>16}{:>16}", "ns", "one by one", "prefetched");
    let mut report = |label: &str, run: Work| {
        let mut half = |picks: &[(usize, EditBytes, Vec<u8>)], prefetches| {
            let nanos = nanos_each(picks.len() / BATCH, |turn| {
                let batch = &picks[turn * BATCH..][..BATCH];
                if prefetches {
                    batch.iter().for_each(|(at, ..)| _ = black_box(lists[*at].heap_bytes()));
                    batch.iter().for_each(|(at, ..)| lists[*at].prefetch(trellis_lattice::Purpose::Anything));
                }
                batch.iter().for_each(|(at, edit, claim)| run(&mut lists[*at], &mut scratch, edit, claim));
            });
            nanos / BATCH as f64
        };
        let (first, second) = picks.split_at(TIMES / 2);
        println!("{label:<32}{:>16.0}{:>16.0}", half(first, false), half(second, true));
    };
    report("prepare + apply", |list, scratch, edit, _| scratch.edit(list, edit));
    report("view", |list, scratch, _, _| list.view(Point::Merged, scratch.out()));
    report("view + decode it + iterate", |list, scratch, _, _| {
        list.view(Point::Merged, scratch.out());
        View::decode(&scratch.out).unwrap().items().for_each(|item| _ = black_box(item));
    });
    report("unagreed + agree + claim", |list, scratch, _, claim| {
        scratch.settle(list);
        list.step(1, claim, scratch.out()).unwrap();
    });
    report("4 edits + agree + collect", |list, scratch, edit, _| {
        (0..4).for_each(|_| scratch.edit(list, edit));
        scratch.collect(list);
    });
    report("encode", |list, scratch, _, _| list.encode(scratch.out()));
    report("encode + decode", |list, scratch, _, _| {
        list.encode(scratch.out());
        black_box(AnyObject::decode(&Key::new(list::KIND, "home"), &scratch.out).unwrap());
    });
}

/// What lists store while a region is away, at the peak's mix: a fifth changes, a tenth sets, the rest adds and removes.
fn remembered(names: &[String]) {
    const LISTS: usize = 1000;
    const EDITS: usize = 200;
    let (mut random, mut scratch, mut grown) = (SmallRng::seed_from_u64(1), Scratch::default(), 0);
    for _ in 0..LISTS {
        let mut list = scratch.list(&names[..12]);
        let (mut present, mut unused) = (names[..12].to_vec(), names[12..].iter());
        list.encode(scratch.out());
        let before = scratch.out.len();
        for _ in 0..EDITS {
            let at = random.random_range(0..present.len());
            let edit = match random.random_range(0..10) {
                0..2 => {
                    Edit::Change { item: &present[at], by: if random.random() { 1 } else { -1 } }.encode()
                }
                2 => Edit::Set { item: &present[at], quantity: 3 }.encode(),
                _ if present.len() > 12 => Edit::Remove { item: &present.swap_remove(at) }.encode(),
                _ => {
                    Edit::Add { item: present.push_mut(unused.next().unwrap().clone()), quantity: 2 }.encode()
                }
            };
            scratch.edit(&mut list, &edit);
        }
        list.encode(scratch.out());
        grown += scratch.out.len() - before;
    }
    println!("\nwith nothing collected, {:.1} bytes for each edit", grown as f64 / (LISTS * EDITS) as f64);
}

/// Five replicas change one item by 1 or -1, and hear of each other some rounds late. It keeps touching zero.
fn contended_item() {
    const ROUNDS: usize = 10_000;
    const LAG: usize = 15;
    let (mut random, mut sent) = (SmallRng::seed_from_u64(1), Vec::new());
    let mut lists: Vec<_> = (0..5).map(|_| AnyObject::empty(&Key::new(list::KIND, "home"))).collect();
    let mut scratch = Scratch::default();
    let nanos = nanos_each(ROUNDS, |round| {
        for (at, list) in lists.iter_mut().enumerate() {
            let (author, origin) = (list.seen(Point::Merged).clone(), Origin(at as u64));
            let by = if random.random() { 1 } else { -1 };
            let dot = scratch.edit_at(origin, list, &Edit::Change { item: "milk", by }.encode());
            sent.push((dot, author, scratch.change.clone()));
        }
        for (dot, author, change) in round.checked_sub(LAG).map_or(&[][..], |late| &sent[5 * late..][..5]) {
            let others = lists.iter_mut().filter(|list| !list.seen(Point::Merged).has(*dot));
            others.for_each(|list| list.apply(*dot, author, change).unwrap());
        }
    });
    lists[0].encode(scratch.out());
    let decoding = nanos_each(1, |_| drop(AnyObject::decode(&Key::new(list::KIND, "home"), &scratch.out)));
    println!(
        "50,000 concurrent changes of one item: {:.0} ns each at a replica, {:.0} ms to decode",
        nanos / 25.0,
        decoding / 1e6
    );
}

fn main() {
    let names: Vec<_> = (0..25_000).map(name).collect();
    let columns = ["prepare + apply", "unagreed", "agree", "claim"];
    println!("{:<24}{}", "ns, one list", columns.map(|column| format!("{column:>16}")).concat());
    one_list("12 items", &names[..12], 0);
    one_list("100 items", &names[..100], 0);
    one_list("500 items", &names[..500], 0);
    one_list("25,000 items", &names, 0);
    one_list("an item of 50,000 rows", &names[..12], 50_000);
    remembered(&names);
    contended_item();
    many_lists(
        std::env::args().nth(1).map_or(2_000_000, |count| count.parse().expect("a number of lists")),
        &names,
    );
}
