//! Two clusters part. Each takes batches, some of them also sent to the other, collects parts of them, and claims, keeps and
//! buys. After an import each item is as after a heal of the same edits, and each claim is there, unless the import names it.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use trellis_lattice::import::{Kinship, Lacked, Remembered};
use trellis_lattice::list::{Edit, Names, Operation, View};
use trellis_lattice::{EditRequest, Object, Origin, Point, Token};

use crate::replica::{Entry, Replica, sealed};

const ITEMS: [&str; 2] = ["milk", "eggs"];
const SECOND: u64 = 1_000_000;

#[derive(Clone)]
struct Cluster {
    real: Replica,
    /// It has the same edits, with removes for checkouts. It never agrees or collects, so a merge of two is a heal.
    plain: Replica,
    steps: u32,
    /// The last step that has released a claim.
    last_release: u32,
}

struct Run {
    r: SmallRng,
    serial: u64,
    has_claims: bool,
    has_decreases: bool,
    /// What both replicas showed when the clusters parted.
    tokens: [Token; 2],
    /// Batches under those tokens, which either cluster may get.
    retried: Vec<EditRequest>,
}

impl Cluster {
    fn of(replica: Replica) -> Self {
        Self { real: replica.clone(), plain: replica, steps: 0, last_release: 0 }
    }

    fn tokens(&mut self) -> [Token; 2] {
        [&mut self.real, &mut self.plain].map(|it| it.read(Token::default()).unwrap())
    }

    fn submit(&mut self, request: &EditRequest, [real, plain]: &[Token; 2]) {
        if self.real.submit(request, real).is_ok() {
            self.plain.submit(request, plain).unwrap();
        }
    }

    fn step(&mut self, operation: Operation) {
        self.steps += 1;
        if matches!(operation, Operation::Release { .. }) {
            self.last_release = self.steps;
        }
        self.real.object.set_time(SECOND);
        self.real.take(&Entry { operation: Some(operation.encode()), ..self.real.entry() });
    }

    /// Each item's holder, and the Unix millisecond at which the claim ends.
    fn claims(&self) -> BTreeMap<String, (String, Option<i64>)> {
        let view = self.real.view(Point::Merged);
        let view = View::decode(&view).unwrap();
        let ends = BTreeMap::from_iter(view.claim_ends());
        view.claims().map(|(item, holder)| (item.into(), (holder.into(), ends.get(item).copied()))).collect()
    }

    fn import(&mut self, folder: &Self, shared_steps: u32, passed_micros: u64) -> Lacked {
        let remembered = |it: &Replica| Remembered { certain: it.have.clone(), claimed: it.have.clone() };
        let kinship = Kinship {
            own: remembered(&self.real),
            theirs: remembered(&folder.real),
            turn: folder.real.turn,
            has_their_steps: folder.steps == shared_steps,
            they_have_own_steps: self.steps == shared_steps,
            may_have_released: folder.last_release > shared_steps,
            may_bequeath: true,
            passed_micros,
            ..Kinship::default()
        };
        let lacked = self.real.object.lacked_of(&folder.real.object, &kinship);
        self.real.object.merge(&lacked.delta, &self.real.retired()).unwrap();
        self.real.have.join(self.real.object.seen(Point::Merged));
        self.real.reload();
        lacked
    }
}

impl Run {
    fn batch(&mut self) -> EditRequest {
        let part = |_| {
            let (item, amount) = (ITEMS[self.r.random_bool(0.2) as usize], self.r.random_range(1..9));
            match self.r.random_range(0..12) {
                0 | 1 => Edit::Set { item, quantity: amount },
                2 => Edit::Remove { item },
                3..6 => Edit::Put { item: Some(item), field: "note", text: "oat" },
                6 | 7 => Edit::Unset { item: Some(item), field: "note" },
                8 if self.has_decreases => Edit::Change { item, by: -1 },
                _ => Edit::Change { item, by: amount },
            }
        };
        let parts = Vec::from_iter((0..self.serial % 3 + 1).map(part));
        self.serial += 1;
        sealed(self.serial, &parts)
    }

    fn go_on(&mut self, cluster: &mut Cluster) {
        for _ in 0..[2, 6, 15][self.r.random_range(0..3)] {
            let (item, shopper) =
                (ITEMS[self.r.random_range(0..2)], ["ann", "bob"][self.r.random_range(0..2)]);
            let for_s = NonZeroU32::new([0, 10, 100][self.r.random_range(0..3)]);
            match self.r.random_range(0..20) {
                0..5 => _ = cluster.real.collect_in(true, 256),
                5..9 if !self.retried.is_empty() => {
                    cluster.submit(self.retried.choose(&mut self.r).unwrap(), &self.tokens)
                }
                9 => {
                    cluster.step(Operation::Checkout { shopper, round: cluster.real.object.round() });
                    self.serial += 1;
                    let [_, token] = cluster.tokens();
                    cluster
                        .plain
                        .submit(&sealed(self.serial, &ITEMS.map(|item| Edit::Remove { item })), &token)
                        .unwrap();
                }
                10 | 11 if self.has_claims => cluster.step(Operation::Claim { item, shopper, for_s }),
                12 if self.has_claims => cluster.step(Operation::Release { item, shopper }),
                13 if self.has_claims => cluster.step(Operation::Keep {
                    items: Names::pack(&[item], &mut Vec::new()),
                    shopper,
                    for_s,
                }),
                _ => {
                    let tokens = cluster.tokens();
                    cluster.submit(&self.batch(), &tokens);
                }
            }
        }
    }
}

/// Which of two concurrent puts shows is not compared, since the removes move the clocks of the plain replicas.
fn shown(replica: &Replica, item: &str) -> (i64, bool) {
    let shown = replica.shown();
    (shown.quantity(item), shown.text(item, "note").is_some())
}

/// Says whether the import was sure.
fn search(seed: u64) -> bool {
    let mut r = SmallRng::seed_from_u64(seed);
    let (has_claims, has_decreases) = (r.random_bool(0.5), r.random_bool(0.3));
    let run =
        &mut Run { r, serial: 0, has_claims, has_decreases, tokens: Default::default(), retried: Vec::new() };
    let mut old = Cluster::of([Replica::list_of_format_6, Replica::list_of_format_7][seed as usize % 2](1));
    run.go_on(&mut old);
    let (mut live, shared_steps) = (old.clone(), old.steps);
    (live.real.origin, live.plain.origin) = (Origin(2), Origin(2));
    (run.tokens, run.retried) = (old.tokens(), (0..2).map(|_| run.batch()).collect());
    run.go_on(&mut old);
    run.go_on(&mut live);
    let mut healed = live.plain.clone();
    healed.merge(&old.plain);

    // The second run may be the only one whose output is read, and some claims have ended by then.
    for seconds in [[0, 0], [0, 50], [50, 500]][run.r.random_range(0..3)] {
        let lacked = live.import(&old, shared_steps, seconds * SECOND);
        if lacked.doubt.is_some() {
            return false;
        }
        let named = BTreeSet::from_iter(lacked.left_out.iter().chain(&lacked.withheld).map(Vec::as_slice));
        for item in ITEMS.into_iter().filter(|it| !named.contains(it.as_bytes())) {
            assert_eq!(
                shown(&live.real, item),
                shown(&healed, item),
                "seed {seed}: {item} after {seconds} s"
            );
        }
        let here = live.claims();
        let is_over =
            |claim: &(String, Option<i64>)| claim.1.is_some_and(|millis| millis as u64 <= seconds * 1000);
        for (item, claim) in old.claims() {
            let has_ended = is_over(&claim);
            let is_here = old.steps == shared_steps
                || here.get(&item) == Some(&claim) && old.real.object.round() == live.real.object.round();
            let is_named = lacked.left_out.contains(&item.clone().into_bytes());
            assert!(is_here || is_named != has_ended, "seed {seed}: the claim of {item} after {seconds} s");
            let goes_on = here.get(&item).is_some_and(|it| it.0 == claim.0 && !is_over(it));
            let is_to_end = lacked.still_claimed.contains(&item.clone().into_bytes());
            assert!(
                is_here || !has_ended || !goes_on || is_to_end,
                "seed {seed}: the claim of {item} goes on"
            );
        }
    }
    true
}

#[test]
fn an_import_gives_what_a_heal_would_or_names_the_item() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, count) = (number("FIRST_SEED", 0), number("IMPORT_SEEDS", 3000));
    let sure = (first..first + count).filter(|seed| search(*seed)).count() as u64;
    assert!(sure > count * 4 / 5, "only {sure} of {count} imports were sure");
}

#[test]
fn a_claim_that_has_won_a_repeat_of_the_clusters_edit_leaves_that_edit() {
    for rival in ["ann", "bob"] {
        let [mut old, mut live] = [1, 2].map(Replica::list_of_format_6).map(Cluster::of);
        for (cluster, shopper) in [(&mut old, "ann"), (&mut live, rival)] {
            cluster.submit(&sealed(1, &[Edit::Set { item: "eggs", quantity: 6 }]), &Default::default());
            cluster.step(Operation::Claim { item: "eggs", shopper, for_s: None });
        }
        assert_eq!(live.import(&old, 0, 0).doubt, None);
        assert_eq!(shown(&live.real, "eggs").0, 6, "with {rival}");
    }
}
