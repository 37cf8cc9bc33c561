//! Two clusters part, and each takes concurrent decreases, some for more than there is. Each sums, and may be finalised at any
//! moment. After an import each decrease has taken only from what it saw, and as much as it can, or the import is in doubt.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use trellis_lattice::import::{Kinship, Remembered};
use trellis_lattice::list::{Edit, Operation};
use trellis_lattice::{Cut, EditRequest, Object, Origin, Point, Token};

use crate::replica::{Entry, Replica, id};

const MILK: &str = "milk";

/// By their serial numbers.
type Edits = BTreeSet<u64>;

#[derive(Clone, Copy, PartialEq)]
enum Did {
    Change(i64),
    Set(i64),
    Remove,
}

#[derive(Clone)]
struct Cluster {
    replicas: [(Replica, Edits); 2],
    format: u8,
    checkouts: u64,
}

struct Run {
    r: SmallRng,
    /// Each with those that it saw. A checkout counts as a removal.
    edits: BTreeMap<u64, (Did, Edits)>,
    unsummed: u32,
    /// Of each hundred edits.
    decreases: u32,
    has_removals: bool,
}

impl Cluster {
    fn restored(&self, origin: u64) -> Self {
        let mut copy = self.clone();
        copy.replicas.iter_mut().zip(origin..).for_each(|(it, origin)| it.0.origin = Origin(origin));
        copy
    }

    fn take(&mut self, entry: Entry) {
        let (is_of_format_5, is_of_format_6) = (self.format >= 5, self.format >= 6);
        let entry = Entry { delta: self.replicas[0].0.delta(), is_of_format_5, is_of_format_6, ..entry };
        self.replicas.iter_mut().for_each(|it| _ = it.0.take(&entry));
    }

    fn heal(&mut self) {
        let [west, east] = &mut self.replicas;
        west.0.merge(&east.0);
        east.0.merge(&west.0);
        west.1.append(&mut east.1);
        east.1 = west.1.clone();
    }

    fn quantity(&self) -> i64 {
        self.replicas[0].0.shown().quantity(MILK)
    }

    /// Says whether it is sure.
    fn import(&mut self, folder: &Self, shared_checkouts: u64) -> bool {
        let (live, old) = (&mut self.replicas[0], &folder.replicas[0]);
        let remembered = |it: &Replica| Remembered { certain: it.have.clone(), claimed: it.have.clone() };
        let kinship = Kinship {
            own: remembered(&live.0),
            theirs: remembered(&old.0),
            turn: old.0.turn,
            has_their_steps: folder.checkouts == shared_checkouts,
            they_have_own_steps: self.checkouts == shared_checkouts,
            may_bequeath: true,
            ..Kinship::default()
        };
        let lacked = live.0.object.lacked_of(&old.0.object, &kinship);
        live.0.object.merge(&lacked.delta, &live.0.retired()).unwrap();
        live.0.have.join(live.0.object.seen(Point::Merged));
        live.0.reload();
        live.1.extend(old.1.iter().filter(|_| lacked.doubt.is_none()));
        self.heal();
        lacked.doubt.is_none()
    }
}

impl Run {
    fn note(&mut self, did: Did, had: &mut Edits) -> u64 {
        let serial = self.edits.len() as u64 + 1;
        self.edits.insert(serial, (did, had.clone()));
        had.insert(serial);
        serial
    }

    fn edit(&mut self, cluster: &mut Cluster) {
        let (amount, (replica, had)) =
            (self.r.random_range(1..4), &mut cluster.replicas[self.r.random_range(0..2)]);
        let (did, edit) = match self.r.random_range(0..100) {
            0..3 if self.has_removals => (Did::Remove, Edit::Remove { item: MILK }),
            3..8 if self.has_removals => (Did::Set(amount), Edit::Set { item: MILK, quantity: amount }),
            share if share >= 100 - self.decreases => {
                (Did::Change(-amount), Edit::Change { item: MILK, by: -amount })
            }
            _ => (Did::Change(amount), Edit::Change { item: MILK, by: amount }),
        };
        let serial = self.note(did, had);
        (replica.is_of_format_4, replica.is_of_format_6) = (cluster.format < 5, cluster.format >= 6);
        let (edit, id) = (edit.encode(), Some(id(serial, serial)));
        let token = replica.read(Token::default()).unwrap();
        replica.submit(&EditRequest { edit, id, is_first_copy: true, ..Default::default() }, &token).unwrap();
    }

    fn go_on(&mut self, cluster: &mut Cluster, newest_format: u8) {
        for _ in 0..[0, 4, 12, 40][self.r.random_range(0..4)] {
            match self.r.random_range(0..50) {
                0..6 => cluster.heal(),
                6..16 => {
                    cluster.heal();
                    let Replica { have, turn, .. } = cluster.replicas[0].0.clone();
                    let unsummed = Some(self.unsummed);
                    let cut =
                        Some(Cut { seen: have, turn, ids_before: u64::MAX, unsummed, ..Cut::default() });
                    cluster.take(Entry { cut, ..Entry::default() });
                }
                16 if self.has_removals => {
                    cluster.heal();
                    let round = cluster.replicas[0].0.object.round();
                    let operation = Some(Operation::Checkout { shopper: "ann", round }.encode());
                    cluster.take(Entry { operation, ..Entry::default() });
                    self.note(Did::Remove, &mut cluster.replicas[0].1);
                    cluster.checkouts += 1;
                    cluster.heal();
                }
                17 | 18 => cluster.format = newest_format.min(cluster.format + 1),
                _ => self.edit(cluster),
            }
        }
        cluster.heal();
    }

    /// What is left once each unit that a decrease asks for is matched, if it can be, with a unit that it saw.
    fn due(&self, cluster: &Cluster) -> i64 {
        let had = Vec::from_iter(cluster.replicas[0].1.iter().map(|serial| (serial, &self.edits[serial])));
        let removals = had.iter().filter(|(_, it)| !matches!(it.0, Did::Change(_)));
        let spent = Edits::from_iter(removals.flat_map(|(_, it)| it.1.iter().copied()));
        let (mut units, mut asked, mut layers) = (Vec::new(), Vec::new(), BTreeMap::<_, Edits>::new());
        for (serial, (did, saw)) in had.into_iter().filter(|(serial, _)| !spent.contains(serial)) {
            match *did {
                Did::Change(by) if by > 0 => units.extend((0..by).map(|_| Edits::from([*serial]))),
                Did::Change(by) => asked.extend((by..0).map(|_| saw)),
                Did::Set(to) => {
                    (0..to).for_each(|layer| _ = layers.entry(layer).or_default().insert(*serial))
                }
                Did::Remove => {}
            }
        }
        units.extend(layers.into_values());
        let sights = Vec::from_iter(
            asked
                .iter()
                .map(|saw| Vec::from_iter((0..units.len()).filter(|it| !units[*it].is_disjoint(saw)))),
        );
        let mut takers = vec![None; units.len()];
        let taken =
            (0..sights.len()).filter(|it| finds_a_unit(*it, &sights, &mut takers, &mut BTreeSet::new()));
        (units.len() - taken.count()) as i64
    }
}

fn finds_a_unit(
    taker: usize,
    sights: &[Vec<usize>],
    takers: &mut [Option<usize>],
    tried: &mut BTreeSet<usize>,
) -> bool {
    sights[taker].iter().any(|&unit| {
        let is_free =
            tried.insert(unit) && takers[unit].is_none_or(|other| finds_a_unit(other, sights, takers, tried));
        takers[unit] = if is_free { Some(taker) } else { takers[unit] };
        is_free
    })
}

/// Says whether an import was judged.
fn search(seed: u64) -> bool {
    let mut r = SmallRng::seed_from_u64(seed);
    let (first_format, folders_format) =
        [(6, 6), (6, 6), (5, 6), (5, 5), (4, 5), (4, 4)][r.random_range(0..6)];
    let (unsummed, decreases) = ([2, 256][r.random_range(0..2)], [10, 25, 45][r.random_range(0..3)]);
    let run = &mut Run { has_removals: r.random_bool(0.5), r, edits: BTreeMap::new(), unsummed, decreases };
    let replicas = [1, 2].map(|origin| (Replica::list(origin), Edits::new()));
    let mut old = Cluster { replicas, format: first_format, checkouts: 0 };
    run.go_on(&mut old, folders_format);
    let (mut live, shared_checkouts) = (Cluster { format: 6, ..old.restored(1000) }, old.checkouts);
    run.go_on(&mut old, folders_format);
    run.go_on(&mut live, 6);
    // The old rule has wrong answers of its own.
    let is_right = |it: &Cluster| it.quantity() == run.due(it);
    if first_format < 6 && !(is_right(&old) && is_right(&live)) {
        return false;
    }
    let before = live.quantity();
    if !live.import(&old, shared_checkouts) {
        assert_eq!(live.quantity(), before, "seed {seed}: an item in doubt has changed");
        return false;
    }
    assert_eq!(live.quantity(), run.due(&live), "seed {seed}");
    if first_format == 6 {
        run.go_on(&mut live, 6);
        assert_eq!(live.quantity(), run.due(&live), "seed {seed}: after more edits");
    }
    live.import(&old, shared_checkouts);
    assert!(first_format < 6 || live.quantity() == run.due(&live), "seed {seed}: after a second run");
    true
}

#[test]
fn an_imported_decrease_takes_what_it_can_of_what_it_saw_or_the_import_is_in_doubt() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, count) = (number("FIRST_SEED", 0), number("IMPORT_SEEDS", 3000));
    let judged = (first..first + count).filter(|seed| search(*seed)).count() as u64;
    assert!(judged > count * 3 / 5, "only {judged} of {count} imports were judged");
}
