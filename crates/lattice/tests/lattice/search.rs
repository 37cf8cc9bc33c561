//! Random histories, and all the small ones. `HISTORIES=1000000` tries more.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use rand::prelude::*;
use trellis_lattice::{counter, list};

use crate::oracle::{Op, Part};
use crate::world::{Manner, Met, Step, Verdict, Way, World};

pub struct Mix {
    pub kind: char,
    pub items: &'static [&'static str],
    pub removals: u32,
    pub has_fields: bool,
}

impl Mix {
    pub fn part(&self, r: &mut SmallRng) -> Part {
        let (amount, item) = (r.random_range(1..=5), *self.items.choose(r).unwrap());
        let (field, text) =
            (*["note", "aisle"].choose(r).unwrap(), *["a", "b", "c", "d", ""].choose(r).unwrap());
        let owner = *[item, item, ""].choose(r).unwrap();
        match r.random_range(0..70 + self.removals) {
            _ if self.kind == counter::KIND => ("milk", Op::Count(r.random_range(-5..=5))),
            _ if self.has_fields && r.random_ratio(1, 4) => (owner, Op::Put(field, text)),
            _ if self.has_fields && r.random_ratio(1, 8) => (owner, Op::Unset(field)),
            0..40 => (item, Op::Change(amount)),
            40..70 => (item, Op::Change(-amount)),
            _ => (item, *[Op::Set(amount), Op::Remove].choose(r).unwrap()),
        }
    }
}

/// Each seed draws its own mix, so some histories are mostly cut, some mostly repeats, and half have bad disks.
pub fn history(seed: u64) -> (World, Vec<Step>) {
    draw_history(seed, true)
}

fn draw_history(seed: u64, has_erasures: bool) -> (World, Vec<Step>) {
    let r = &mut SmallRng::seed_from_u64(seed);
    let (replicas, sessions, is_long) =
        (*[3, 3, 3, 5].choose(r).unwrap(), r.random_range(1..5), r.random_ratio(1, 25));
    let mix = Mix {
        kind: if r.random_ratio(1, 10) { counter::KIND } else { list::KIND },
        items: if is_long || r.random() { &["milk"] } else { &["milk", "eggs"] },
        removals: *[2, 10, 30].choose(r).unwrap(),
        has_fields: r.random_ratio(1, 3),
    };
    let world = World::new(mix.kind, replicas, sessions, *[0, 1, 2, 20, 256, 256].choose(r).unwrap());
    let (disks, restarts, batches) = (seed as u32 % 2, r.random_range(0..2), r.random_ratio(1, 3));
    let edits = if is_long { 60 } else { 12 };
    let weights = [edits, 8, 6, 8, 3, 3, 1, 5, 3, disks, disks, disks, restarts, 1, 4];
    let weights: Vec<_> = weights.iter().map(|most| most * r.random_range(1..5)).enumerate().collect();
    let (mut steps, mut made) = (vec![], 0);
    for _ in 0..if is_long { 200 } else { r.random_range(10..60) } {
        let (at, session) = (r.random_range(0..replicas), r.random_range(0..sessions));
        steps.push(match weights.choose_weighted(r, |it| it.1).unwrap().0 {
            1 if made > 0 => {
                let back = if r.random() { made.min(2) } else { made };
                let request = made - 1 - r.random_range(0..back);
                Step::Copy { request, at, heard: r.random(), newer_token: r.random_ratio(1, 4) }
            }
            0 | 1 => {
                use Manner::*;
                let manner =
                    *[Plain, Plain, Prompt, Prompt, Sealed, Sealed, Queued, Numbered].choose(r).unwrap();
                // Some devices' clocks are far ahead or far behind.
                let is_skewed = manner != Plain && r.random_ratio(1, 8);
                let millis = if is_skewed { r.random_range(1..200) } else { 50 + 2 * made as u64 };
                let count =
                    if batches && mix.kind == list::KIND && r.random() { r.random_range(2..5) } else { 1 };
                let parts = (0..count).map(|_| mix.part(r)).collect();
                let at = (manner == Plain || r.random_ratio(7, 8)).then_some(at);
                made += 1;
                Step::Edit { session, parts, millis, manner, at, heard: r.random_ratio(3, 4) }
            }
            2 => Step::Read { session, at },
            3 => {
                let ways =
                    [Way::Changes(1), Way::Changes(2), Way::Changes(usize::MAX), Way::Fetch, Way::Whole];
                Step::Pass { from: r.random_range(0..replicas), to: at, way: *ways.choose(r).unwrap() }
            }
            4 => Step::Learn { at },
            5 => Step::Report { at },
            6 if has_erasures && r.random_ratio(1, 4) => Step::Erase { at },
            6 => Step::Agree { at, checkout: r.random() },
            7 => Step::Collect { at },
            8 => Step::Heal,
            9 => Step::Snapshot { at },
            10 => Step::Swap { at, empty: r.random_ratio(1, 3) },
            11 => Step::Return { to: at },
            12 => Step::Restart { at },
            13 => Step::Resend { session, at },
            _ => Step::Age(48 + 2 * made as u64),
        });
    }
    (world, steps)
}

/// One session has the milk almost to itself, and its copies go astray. Others' eggs drive the replicas' clocks apart.
pub fn script(seed: u64) -> (World, Vec<Step>) {
    use Manner::*;
    let r = &mut SmallRng::seed_from_u64(seed);
    let world = World::new(list::KIND, 4, 3, *[1, 256, 256].choose(r).unwrap());
    let mix =
        Mix { kind: list::KIND, items: &["milk"], removals: r.random_range(0..2) * 4, has_fields: false };
    let (manner, answered, home) =
        (*[Sealed, Queued].choose(r).unwrap(), r.random_range(1..=4), r.random_range(0..4));
    let rare = [(); 8].map(|()| r.random_range(0..2));
    let weights: Vec<u32> = [8, 8, 3, 2, r.random_range(0..4)].into_iter().chain(rare).collect();
    let (mut steps, mut own, mut made) = (vec![], vec![], 0);
    for _ in 0..r.random_range(10..50) {
        let (at, millis) = (r.random_range(0..4), 50 + made as u64);
        let mut edit = |session, parts, manner, at, heard| {
            made += 1;
            Step::Edit { session, parts, millis, manner, at: Some(at), heard }
        };
        match *Vec::from_iter(0..weights.len()).choose_weighted(r, |it| weights[*it]).unwrap() {
            1 if !own.is_empty() => {
                let (request, newer_token) = (*own.choose(r).unwrap(), r.random_ratio(1, 20));
                steps.push(Step::Copy { request, at, heard: r.random_ratio(1, 5), newer_token })
            }
            0 | 1 => {
                let parts = (0..*[1, 1, 1, 1, 3].choose(r).unwrap()).map(|_| mix.part(r)).collect();
                let at = if r.random_range(0..3) < home { 0 } else { at };
                steps.push(edit(0, parts, manner, at, r.random_ratio(answered, 4)));
                own.push(made - 1);
            }
            2 => steps.push(edit(1, vec![("eggs", Op::Change(1)); r.random_range(1..9)], Plain, at, false)),
            3 => steps.push(Step::Resend { session: 0, at }),
            4 => steps.push(Step::Pass { from: r.random_range(0..4), to: at, way: Way::Fetch }),
            5 => steps.push(edit(2, vec![mix.part(r)], Sealed, at, true)),
            6 => steps.push(Step::Read { session: 2 * r.random_range(0..2), at }),
            7 => steps.extend((0..9).map(|_| edit(0, vec![("eggs", Op::Change(1))], manner, 0, true))),
            8 => steps.extend([Step::Age(millis), Step::Restart { at }]),
            9 => steps.push(Step::Swap { at, empty: true }),
            10 => steps.extend([Step::Age(millis), Step::Heal, Step::Collect { at }]),
            11 => steps.push(Step::Agree { at, checkout: false }),
            // Rows that are spent make the pile long.
            _ if millis == 50 => {
                let churn = [Op::Change(1), Op::Remove].repeat(17).into_iter();
                steps.extend(churn.map(|op| edit(1, vec![("milk", op)], Plain, at, false)));
                steps.push(Step::Heal);
            }
            _ => {}
        }
    }
    (world, steps)
}

/// Sessions seldom read, and edit the same few items between each other's edits, so their tokens are full of gaps.
pub fn unread_runs(seed: u64) -> (World, Vec<Step>) {
    use Manner::*;
    let r = &mut SmallRng::seed_from_u64(seed);
    let world = World::new(list::KIND, 3, 3, *[2, 256, 256].choose(r).unwrap());
    let items: &[_] = if r.random() { &["milk"] } else { &["milk", "eggs"] };
    let mix =
        Mix { kind: list::KIND, items, removals: *[1, 4, 10].choose(r).unwrap(), has_fields: r.random() };
    let rare = [(); 8].map(|()| r.random_range(0..2));
    let weights: Vec<u32> =
        [30, r.random_range(1..20), r.random_range(0..6)].into_iter().chain(rare).collect();
    let (mut steps, mut made, roaming) = (vec![], 0, r.random_range(0..4));
    for _ in 0..r.random_range(15..70) {
        let (at, millis) = (r.random_range(0..3), 50 + made as u64);
        match *Vec::from_iter(0..weights.len()).choose_weighted(r, |it| weights[*it]).unwrap() {
            session @ (0 | 1) => {
                let parts = (0..*[1, 1, 1, 1, 3].choose(r).unwrap()).map(|_| mix.part(r)).collect();
                let manner = if r.random_ratio(1, 30) {
                    Plain
                } else {
                    *[Sealed, Queued, Numbered].choose(r).unwrap()
                };
                let (at, heard) =
                    (Some(if r.random_ratio(roaming, 8) { at } else { 0 }), r.random_ratio(15, 16));
                steps.push(Step::Edit { session, parts, millis, manner, at, heard });
                made += 1;
            }
            2 => steps.push(Step::Pass {
                from: r.random_range(0..3),
                to: at,
                way: Way::Changes(r.random_range(1..20)),
            }),
            3 if made > 0 => {
                let (request, newer_token) = (r.random_range(0..made), r.random_ratio(1, 4));
                steps.push(Step::Copy { request, at, heard: r.random(), newer_token })
            }
            4 => steps.push(Step::Pass { from: r.random_range(0..3), to: at, way: Way::Fetch }),
            5 => steps.push(Step::Resend { session: 0, at }),
            6 => steps.push(Step::Read { session: r.random_range(0..2), at }),
            7 => steps.push(Step::Restart { at }),
            8 => steps.extend([Step::Age(millis), Step::Heal, Step::Collect { at }]),
            9 => steps.push(Step::Agree { at, checkout: r.random_ratio(1, 4) }),
            _ => steps.push(Step::Heal),
        }
    }
    (world, steps)
}

/// A session hears few answers, so its edits await each other. It reads, and repeats them under its newer tokens.
fn rebound_edits(seed: u64) -> (World, Vec<Step>) {
    draw_rebound_edits(seed, false)
}

/// The same, but many edits are batches that remove the item and fill it again.
pub fn rebound_batches(seed: u64) -> (World, Vec<Step>) {
    draw_rebound_edits(seed, true)
}

fn draw_rebound_edits(seed: u64, refills: bool) -> (World, Vec<Step>) {
    let r = &mut SmallRng::seed_from_u64(seed);
    let world = World::new(list::KIND, 4, 2, *[0, 1, 256].choose(r).unwrap());
    let mix = Mix {
        kind: list::KIND,
        items: &["milk"],
        removals: *[60, 300].choose(r).unwrap(),
        has_fields: r.random_ratio(1, 4),
    };
    let rare = [(); 5].map(|()| r.random_range(0..3));
    let weights: Vec<u32> = [8, 16, 8, 2, 2].into_iter().chain(rare).collect();
    let (mut steps, mut own, mut made) = (vec![], vec![], 0);
    for _ in 0..r.random_range(12..40) {
        let (at, millis) = (r.random_range(0..4), 50 + made as u64);
        let mut parts = Vec::from_iter((0..*[1, 1, 1, 3].choose(r).unwrap()).map(|_| mix.part(r)));
        if refills {
            let put = Op::Put(["note", "aisle"].choose(r).unwrap(), ["a", "b", "c"].choose(r).unwrap());
            parts.splice(0..0, [Op::Remove, put].into_iter().filter(|_| r.random()).map(|op| ("milk", op)));
        }
        match *Vec::from_iter(0..weights.len()).choose_weighted(r, |it| weights[*it]).unwrap() {
            1 if !own.is_empty() => {
                let (request, newer_token) = (*own.choose(r).unwrap(), r.random_ratio(3, 4));
                steps.push(Step::Copy { request, at, heard: false, newer_token })
            }
            0 | 1 => {
                let (at, heard) = (r.random_ratio(2, 3).then_some(at), r.random());
                steps.push(Step::Edit { session: 0, parts, millis, manner: Manner::Sealed, at, heard });
                own.push(made);
                made += 1;
            }
            2 => steps.push(Step::Read { session: 0, at }),
            3 => steps.push(Step::Pass { from: r.random_range(0..4), to: at, way: Way::Fetch }),
            4 => {
                steps.push(Step::Edit {
                    session: 1,
                    parts,
                    millis,
                    manner: Manner::Plain,
                    at: Some(at),
                    heard: true,
                });
                made += 1;
            }
            5 => steps.push(Step::Erase { at }),
            6 => steps.push(Step::Agree { at, checkout: r.random() }),
            7 => steps.push(Step::Collect { at }),
            8 => steps.extend([Step::Age(millis), Step::Heal]),
            _ => steps.push(Step::Heal),
        }
    }
    (world, steps)
}

fn run(world: &World, steps: &[Step]) -> Result<Met, String> {
    let mut world = world.clone();
    or_panic(|| steps.iter().try_for_each(|step| world.step(step)).and_then(|()| world.finish()))?;
    Ok(world.met)
}

/// Makes a failed assertion a failure like any other, whose report has the seed and the history.
pub fn or_panic(run: impl FnOnce() -> Verdict) -> Verdict {
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| Err("it panics".into()))
}

/// Drops steps for as long as the history still fails.
fn shrink(world: &World, mut steps: Vec<Step>) -> Vec<Step> {
    let without = |steps: &[Step], at: usize| {
        let is_edit = |step: &&Step| matches!(step, Step::Edit { .. });
        let gone = if is_edit(&&steps[at]) { steps[..at].iter().filter(is_edit).count() } else { usize::MAX };
        let mut rest = [&steps[..at], &steps[at + 1..]].concat();
        for step in &mut rest {
            if let Step::Copy { request, .. } = step {
                *request -= usize::from(*request > gone);
            }
        }
        rest
    };
    for _ in 0..4 {
        for at in (0..steps.len()).rev() {
            if matches!(steps[at], Step::Finalise { .. }) {
                continue;
            }
            steps = Some(without(&steps, at)).filter(|it| run(world, it).is_err()).unwrap_or(steps);
        }
    }
    steps
}

#[derive(Clone, Copy, PartialEq)]
pub enum Formats {
    Five,
    Six,
    /// Format 6 is finalised somewhere in each history.
    FiveThenSix,
    Seven,
    /// The same for format 7. Half the histories begin in format 5, and half in 6.
    ThenSeven,
}

impl Formats {
    /// Its draws are its own, so a seed has the same steps in each.
    fn apply(self, seed: u64, (world, mut steps): (World, Vec<Step>)) -> (World, Vec<Step>) {
        if self.has_upgrade() {
            let r = &mut SmallRng::seed_from_u64(!seed);
            steps.insert(r.random_range(0..=steps.len()), Step::Finalise { at: r.random_range(0..3) });
        }
        let mut world = match self {
            Self::Six => world.in_format_6(),
            Self::ThenSeven if seed % 4 < 2 => world.in_format_6(),
            Self::Seven => world.in_format_7(),
            _ => world,
        };
        world.supports_format_7 |= self == Self::ThenSeven;
        (world, steps)
    }

    fn has_upgrade(self) -> bool {
        matches!(self, Self::FiveThenSix | Self::ThenSeven)
    }
}

/// Makes a test of each search for each of the [`Formats`].
macro_rules! in_all_formats {
    ($($search:ident),*) => {
        $crate::search::in_all_formats!(format_5: Five; $($search),*);
        $crate::search::in_all_formats!(format_6: Six; $($search),*);
        $crate::search::in_all_formats!(format_7: Seven; $($search),*);
        $crate::search::in_all_formats!(upgraded: FiveThenSix; $($search),*);
    };
    ($module:ident: $formats:ident; $($search:ident),*) => {
        mod $module {
            $(#[test]
            fn $search() {
                super::$search($crate::search::Formats::$formats);
            })*
        }
    };
}
pub(crate) use in_all_formats;

in_all_formats!(
    random_histories_show_what_the_oracle_says,
    a_sessions_edits_keep_their_order_whichever_copies_a_replica_has,
    a_session_that_does_not_read_takes_its_own_edits_and_no_others
);
in_all_formats!(upgraded_to_7: ThenSeven; random_histories_show_what_the_oracle_says);

/// `HISTORIES` says how many, and `FIRST_SEED` where they begin.
pub fn seeds(histories: u64) -> std::ops::Range<u64> {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("FIRST_SEED", 0);
    first..first + number("HISTORIES", histories)
}

pub fn search(history: fn(u64) -> (World, Vec<Step>), formats: Formats, histories: u64) -> Met {
    const THREADS: usize = 4;
    let seeds = seeds(if formats.has_upgrade() { histories / 2 } else { histories });
    let (met, failures) = (Mutex::new(Met::new()), Mutex::new(Vec::new()));
    let try_seed = |seed| {
        let (world, steps) = formats.apply(seed, history(seed));
        match run(&world, &steps) {
            Ok(new) => new
                .into_iter()
                .for_each(|(case, times)| *met.lock().unwrap().entry(case).or_default() += times),
            Err(_) => {
                let steps = shrink(&world, steps);
                let (told, why) =
                    (steps.iter().map(|step| format!("{step:?}")), run(&world, &steps).unwrap_err());
                let head = format!("seed {seed}, {} unsummed: {why}", world.unsummed);
                failures.lock().unwrap().push(Vec::from_iter([head].into_iter().chain(told)));
            }
        }
    };
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds = seeds.clone().skip(first).step_by(THREADS);
            scope.spawn(|| seeds.take_while(|_| failures.lock().unwrap().len() < 8).for_each(try_seed));
        }
    });
    let (met, mut failures) = (met.into_inner().unwrap(), failures.into_inner().unwrap());
    failures.sort_by_key(Vec::len);
    assert!(failures.is_empty(), "\n{}", failures.concat().join("\n"));
    met
}

fn random_histories_show_what_the_oracle_says(formats: Formats) {
    let (met, cases) = (search(history, formats, 20_000), if formats == Formats::Five { 14 } else { 15 });
    assert!(met.len() == cases && met.values().all(|times| *times > 200), "too tame: {met:#?}");
}

/// One more draw would give each seed another history, so each comes with the digest of the steps that found its bug.
#[test]
fn the_histories_that_have_found_bugs_show_what_the_oracle_says() {
    const FOUND_BUGS: [(u64, u64); 7] = [
        (24_497, 0xcfea_2864_42a8_a671),
        (25_453, 0x031d_b45b_c83f_92d0),
        (51_241, 0x9905_20f9_5a0b_5193),
        (155_028, 0x9451_1972_4f17_9afd),
        (243_735, 0xac99_3765_d186_395d),
        (265_423, 0x68fd_bb24_9e41_1c85),
        (283_601, 0x0ade_bd25_83ce_6966),
    ];
    for (seed, digest) in FOUND_BUGS {
        let (world, steps) = draw_history(seed, false);
        let drawn = xxhash_rust::xxh3::xxh3_64(format!("{} {steps:?}", world.unsummed).as_bytes());
        assert_eq!(
            drawn, digest,
            "seed {seed} has another history now; leave new draws out of it, as erasures are"
        );
        for world in [world.clone(), world.clone().in_format_6(), world.in_format_7()] {
            run(&world, &steps).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        }
    }
}

fn a_sessions_edits_keep_their_order_whichever_copies_a_replica_has(formats: Formats) {
    let met = search(script, formats, 20_000);
    assert!(met["a resent copy"] > 200 && met["an exact view of a long item"] > 200, "too tame: {met:#?}");
}

fn a_session_that_does_not_read_takes_its_own_edits_and_no_others(formats: Formats) {
    let met = search(unread_runs, formats, 3000);
    assert!(met["a resent copy"] > 200 && met["an exact view of a long item"] > 200, "too tame: {met:#?}");
}

#[test]
fn an_awaited_edit_that_is_repeated_under_a_newer_token_shows_what_the_oracle_says() {
    search(rebound_edits, Formats::Six, 10_000);
    let has_void_removal = |seed: &u64| {
        let (mut world, steps) = Formats::Six.apply(*seed, rebound_edits(*seed));
        steps.iter().try_for_each(|step| world.step(step)).and_then(|()| world.finish()).unwrap();
        world.has_void_removal()
    };
    let voids = (0..1000).filter(has_void_removal).count();
    assert!(voids > 50, "too tame: {voids}");
}

#[test]
fn a_batch_that_is_repeated_under_a_newer_token_shows_what_the_oracle_says() {
    search(rebound_batches, Formats::Six, 5000);
    search(rebound_batches, Formats::Seven, 5000);
}

/// Three replicas and one item. Replicas that no step has named yet are alike, so only the first of them is tried.
/// `left` has how many more edits, copies, reads, passes, checkouts, collections, empty disks and restarts may come.
fn explore(world: &World, left: [u8; 8], named: usize) -> Verdict {
    let count = world.requests();
    for at in 0..3.min(named + 1) {
        let mut moves = vec![(2, vec![Step::Read { session: 0, at }])];
        for op in [Op::Change(2), Op::Change(-3), Op::Set(count as i64 + 4), Op::Remove] {
            for (session, manner) in [(0, Manner::Sealed), (1, Manner::Plain)] {
                let (parts, millis, heard) = (vec![("milk", op)], count as u64 + 1, session == 0);
                moves.push((0, vec![Step::Edit { session, parts, millis, manner, at: Some(at), heard }]));
            }
        }
        moves.extend(
            (0..count).map(|request| (1, vec![Step::Copy { request, at, heard: false, newer_token: false }])),
        );
        let sources = (0..named).filter(|from| *from != at);
        moves.extend(sources.map(|from| (3, vec![Step::Pass { from, to: at, way: Way::Fetch }])));
        moves.extend([
            (4, vec![Step::Agree { at, checkout: true }]),
            // Only one replica learns of the collection, so that later edits race with it.
            (5, vec![Step::Age(count as u64 + 1), Step::Heal, Step::Collect { at }]),
            (6, vec![Step::Swap { at, empty: true }]),
            (7, vec![Step::Restart { at }]),
        ]);
        for (kind, steps) in moves.into_iter().filter(|it| left[it.0] > 0 && (count > 0 || it.0 == 0)) {
            let (mut next, mut left) = (world.clone(), left);
            left[kind] -= 1;
            let verdict = steps.iter().try_for_each(|step| next.step(step));
            verdict
                .and_then(|()| explore(&next, left, named.max(at + 1)))
                .map_err(|why| format!("{steps:?}\n{why}"))?;
        }
    }
    if left == [0; 8] { world.clone().finish() } else { Ok(()) }
}

#[test]
fn so_do_all_small_histories() {
    explore_all(|| World::new(list::KIND, 3, 2, 0));
}

#[test]
fn so_do_all_small_histories_in_format_6() {
    explore_all(|| World::new(list::KIND, 3, 2, 0).in_format_6());
}

fn explore_all(world: fn() -> World) {
    let scopes = [
        [3, 1, 0, 0, 0, 0, 0, 0],
        [3, 0, 0, 0, 0, 1, 0, 0],
        [2, 1, 1, 1, 0, 0, 0, 0],
        [2, 1, 0, 0, 1, 1, 0, 0],
        [2, 1, 0, 0, 0, 1, 1, 0],
        [2, 0, 0, 0, 0, 2, 0, 1],
    ];
    std::thread::scope(|threads| {
        _ = scopes
            .map(|it| threads.spawn(move || explore(&world(), it, 0).unwrap_or_else(|why| panic!("{why}"))));
    });
}
