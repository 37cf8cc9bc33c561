//! What a list's operations cost on one core: `cargo run --release -p trellis-lattice --example costs [LISTS [BACKLOG]]`.
//!
//! First on a cache full of small lists, picked at random, as a node meets them. Then on busy lists, and on one item with a long backlog.

use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::prelude::*;
use trellis_lattice::list::{self, Edit, Operation};
use trellis_lattice::{
    AnyObject, Cut, Dot, EditRequest, Frontier, Key, Object, Origin, Point, Purpose, RequestId, Seen,
    Submission, Token,
};

/// Numbers run across a whole shard, so after some hours they take three bytes.
const FIRST_NUMBER: u64 = 1_000_000;

/// Twenty bytes, in no particular order.
fn name(number: usize) -> String {
    format!("{:016x} jar", (number as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn key() -> Key {
    Key::new(list::KIND, "home")
}

fn request(serial: usize, edit: Edit) -> EditRequest {
    let id = RequestId((1_800_000_000_000 << 80 | serial as u128).to_be_bytes());
    EditRequest { edit: edit.encode(), id: Some(id), is_first_copy: true, ..EditRequest::default() }
}

struct Change {
    dot: Dot,
    author: Seen,
    bytes: Vec<u8>,
}

impl Change {
    fn apply(&self, list: &mut AnyObject) {
        list.apply(self.dot, &self.author, &self.bytes).unwrap();
    }
}

fn accept(list: &mut AnyObject, origin: u64, request: &EditRequest) -> Change {
    let (token, origin, author) = (&Token::default(), Origin(origin), list.seen(Point::Merged).clone());
    let dot = Dot { origin, number: author.get(origin).max(FIRST_NUMBER) + 1 };
    let mut change = Change { dot, author, bytes: Vec::with_capacity(128) };
    let submission = Submission {
        request,
        token,
        ahead: &Seen::NONE,
        hidden: &Default::default(),
        unsalvaged: &[],
        is_of_format_6: true,
        is_of_format_7: true,
        lacks_object: false,
        unix_millis: 0,
        old_ids_before: 0,
        is_unverified: false,
    };
    list.prepare(&submission, &mut change.bytes).unwrap();
    change.apply(list);
    change
}

fn agree(list: &mut AnyObject, out: &mut Vec<u8>) {
    list.unagreed(out);
    list.agree(out).unwrap();
}

fn collect(list: &mut AnyObject, turn: u64) {
    let seen = list.seen(Point::Agreed).clone();
    list.collect(turn, &Cut { seen, turn, ids_before: u64::MAX, unsummed: Some(256), ..Cut::default() });
}

fn time(run: impl FnOnce()) -> Duration {
    let start = Instant::now();
    run();
    start.elapsed()
}

fn edit_of_the_peak<'a>(names: &'a [String], random: &mut SmallRng) -> Edit<'a> {
    let item = names.choose(random).unwrap();
    match random.random_range(0..10) {
        0..2 => Edit::Change { item, by: if random.random() { 1 } else { -1 } },
        2 => Edit::Set { item, quantity: 3 },
        3..6 => Edit::Remove { item },
        _ => Edit::Add { item, quantity: 2 },
    }
}

/// Each list has about 12 items, and takes 8 edits of the peak's mix before it is collected.
fn small_lists(count: usize) {
    const BATCH: usize = 16;
    let (random, names) = (&mut SmallRng::seed_from_u64(1), Vec::from_iter((0..16).map(name)));
    let mut first = AnyObject::empty(&key());
    for (serial, item) in names[..12].iter().enumerate() {
        accept(&mut first, 1, &request(serial, Edit::Add { item, quantity: 1 }));
    }
    agree(&mut first, &mut Vec::new());
    collect(&mut first, 1);
    let (mut lists, mut peers) = (vec![first.clone(); count], vec![first; count]);
    let picks = Vec::from_iter((0..8 * count).map(|serial| {
        (random.random_range(0..count), request(12 + serial, edit_of_the_peak(&names, random)))
    }));
    let report = |label: &str,
                  lists: &mut [AnyObject],
                  times,
                  run: &mut dyn FnMut(&mut AnyObject, usize, &mut Vec<u8>)| {
        let mut out = Vec::new();
        let spent = time(|| {
            for (nth, batch) in picks[..times].chunks(BATCH).enumerate() {
                batch.iter().for_each(|(at, _)| lists[*at].prefetch(Purpose::Anything));
                for (pick, (at, _)) in (nth * BATCH..).zip(batch) {
                    out.clear();
                    run(&mut lists[*at], pick, &mut out);
                }
            }
        });
        println!("{label:<40}{:>8.0} ns", spent.as_nanos() as f64 / times as f64);
    };
    let memory = |label: &str, lists: &[AnyObject]| {
        println!(
            "{label:<40}{:>8} bytes",
            size_of::<AnyObject>() + lists.iter().map(Object::heap_bytes).sum::<usize>() / count
        )
    };
    let (mut changes, claim) = (
        Vec::with_capacity(picks.len()),
        Operation::Claim { item: &names[0], shopper: "ann", for_s: None }.encode(),
    );
    println!("{count} lists of 12 items");
    memory("at rest", &lists);
    report("accept an edit", &mut lists, picks.len(), &mut |list, pick, _| {
        changes.push(accept(list, 1, &picks[pick].1))
    });
    report("merge it at a peer", &mut peers, picks.len(), &mut |list, pick, _| changes[pick].apply(list));
    memory("after 8 edits", &lists);
    report("view", &mut lists, picks.len(), &mut |list, _, out| list.view(Point::Merged, out));
    report("encode and decode", &mut lists, count, &mut |list, _, out| {
        list.encode(out);
        black_box(AnyObject::decode(&key(), out).unwrap());
    });
    report("agree and claim", &mut lists, count, &mut |list, _, out| {
        agree(list, out);
        list.step(&claim, out).unwrap();
    });
    report("collect", &mut lists, count, &mut |list, _, _| collect(list, 2));
}

/// A list in the processor's cache that takes three reads to each edit, and is collected after so many edits.
/// The last twentieth of those have yet to reach every replica.
fn busy_list(edits: usize) {
    let (random, names) = (&mut SmallRng::seed_from_u64(1), Vec::from_iter((0..16).map(name)));
    let (mut list, mut peer, out) = (AnyObject::empty(&key()), AnyObject::empty(&key()), &mut Vec::new());
    let ([mut merging, mut reading, mut collecting], total) = ([Duration::ZERO; 3], 100_000);
    for serial in 1..=total {
        let change = accept(&mut list, 1, &request(serial, edit_of_the_peak(&names, random)));
        merging += time(|| change.apply(&mut peer));
        let everywhere =
            Seen::from_iter([Dot { number: change.dot.number - edits as u64 / 20, ..change.dot }]);
        let frontier = Frontier { turn: 0, seen: list.seen(Point::Merged).clone() };
        reading += time(|| {
            for mut token in [(); 3].map(|()| Token::default()) {
                out.clear();
                list.view(Point::Merged, out);
                token.show(&frontier, list.clock(), &list.unreplicated_edits(&everywhere));
                token.write(out);
            }
        });
        if serial % edits == 0 {
            agree(&mut list, &mut Vec::new());
            let seen = Seen::from_iter([Dot { number: change.dot.number - edits as u64, ..change.dot }]);
            let cut = Cut { seen, turn: serial as u64, ids_before: u64::MAX, ..Cut::default() };
            collecting += time(|| list.collect(serial as u64, &cut));
            peer = list.clone();
        }
    }
    println!("\none list that remembers {edits} edits or more");
    for (label, spent) in [
        ("merge an edit", merging),
        ("a read with its token", reading / 3),
        ("collect, for each edit", collecting),
    ] {
        println!("{label:<40}{:>8} ns", spent.as_nanos() / total as u128);
    }
}

/// Both sides of a cut change one item, and an eighth of the edits reach both.
fn long_item(edits: usize) {
    let (random, item) = (&mut SmallRng::seed_from_u64(1), "milk");
    let (mut west, mut east, mut backlog) = (AnyObject::empty(&key()), AnyObject::empty(&key()), Vec::new());
    for serial in 0..edits {
        let [ours, theirs] = [0, edits]
            .map(|it| request(it + serial, Edit::Change { item, by: *[2, 1, -1].choose(random).unwrap() }));
        accept(&mut west, 1, &ours);
        backlog.push(accept(&mut east, 2, if serial % 8 == 0 { &ours } else { &theirs }));
    }
    println!("\none item with {edits} edits from each side of a cut");
    let steps = Vec::from_iter(backlog.iter().map(|change| time(|| change.apply(&mut west))));
    println!("{:<40}{:>8} ns", "merge an edit", (steps.iter().sum::<Duration>() / edits as u32).as_nanos());
    println!("{:<40}{:>8} bytes", "memory for each", west.heap_bytes() / (2 * edits));
    let step = |label: &str, spent: Duration| println!("{label:<40}{:>8.1} ms", spent.as_secs_f64() * 1e3);
    step("the slowest merge", steps.into_iter().max().unwrap());
    let (remove, mut all, mut half) = (request(2 * edits, Edit::Remove { item }), west.clone(), west.clone());
    step("remove all", time(|| _ = accept(&mut all, 1, &remove)));
    let of_one_side = accept(&mut east, 2, &remove);
    step("remove one side's", time(|| of_one_side.apply(&mut half)));
    let (mut delta, mut bytes) = (Vec::new(), Vec::new());
    step("propose all", time(|| west.unagreed(&mut delta)));
    step("in a job: agree on all", time(|| west.agree(&delta).unwrap()));
    step("in a job: encode", time(|| west.encode(&mut bytes)));
    step("in a job: decode", time(|| all = AnyObject::decode(&key(), &bytes).unwrap()));
    step("in a job: collect, which seals", time(|| collect(&mut west, 1)));
    step("in a job: collect, which sums", time(|| collect(&mut west, 2)));
    step("free it", time(|| drop(all)));
    println!("{:<40}{:>8} bytes", "stored for each", bytes.len() / (2 * edits));
}

fn main() {
    let number = |nth, default| std::env::args().nth(nth).map_or(default, |it| it.parse().expect("a number"));
    small_lists(number(1, 200_000));
    [30, 100, 1000].into_iter().for_each(busy_list);
    long_item(number(2, 300_000));
}
