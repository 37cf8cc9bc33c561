//! Replicas of one object of any type, with consensus taken as given and all else adversarial.
//!
//! There is one log, which each replica takes at its own pace. Edits and deltas are lost, repeated and
//! late, sessions roam, edits are retried elsewhere, replicas restart on old disks, and folds and
//! retirements are made with no regard for whether their dots are really stable, or their origins dead.

use proptest::prelude::*;
use trellis_lattice::{Dot, Object, Origin, Point, Seen};

use crate::replica::{Replica, Sent, written};

const REPLICAS: usize = 4;

/// Numbers choose among whatever there is at the time.
#[derive(Clone, Debug)]
pub enum Move {
    Edit { edit: Vec<u8>, session: usize, times: usize },
    Retry(usize),
    ReceiveEdits(usize),
    SendDelta,
    MergeDelta(usize),
    JoinWhole(usize),
    Propose { also: Option<usize>, operation: Option<Vec<u8>> },
    ProposeFold { lag: u64 },
    ProposeRetirement { origins: u8, lag: u64 },
    TakeEntries(usize),
    Reload,
    SaveDisk,
    RestoreDisk(usize),
}

/// Each move is made by one replica.
pub type Script = Vec<(usize, Move)>;

pub fn scripts(
    edits: impl Strategy<Value = Vec<u8>> + 'static,
    operations: impl Strategy<Value = Vec<u8>> + 'static,
) -> impl Strategy<Value = Script> {
    let any = || 0..1000_usize;
    let times = prop_oneof![12 => Just(1), 1 => 10..40_usize];
    let moves = prop_oneof![
        30 => (edits, any(), times).prop_map(|(edit, session, times)| Move::Edit { edit, session, times }),
        5 => any().prop_map(Move::Retry),
        10 => any().prop_map(Move::ReceiveEdits),
        5 => Just(Move::SendDelta),
        6 => any().prop_map(Move::MergeDelta),
        4 => any().prop_map(Move::JoinWhole),
        10 => (prop::option::of(any()), prop::option::of(operations))
            .prop_map(|(also, operation)| Move::Propose { also, operation }),
        3 => (0..30_u64).prop_map(|lag| Move::ProposeFold { lag }),
        2 => (0..=u8::MAX, 0..2_u64).prop_map(|(origins, lag)| Move::ProposeRetirement { origins, lag }),
        15 => (1..5_usize).prop_map(Move::TakeEntries),
        3 => Just(Move::Reload),
        1 => Just(Move::SaveDisk),
        1 => any().prop_map(Move::RestoreDisk),
    ];
    prop::collection::vec((0..REPLICAS, moves), 0..200)
}

#[derive(Clone, Debug)]
pub struct Member {
    pub replica: Replica,
    /// How many entries it has taken.
    pub turn: usize,
}

/// An edit, and all that its meaning depends on.
pub struct Made {
    pub edit: Vec<u8>,
    pub sent: Sent,
    pub turn: usize,
    pub session: Seen,
    pub covers_session: bool,
}

#[derive(Clone)]
pub struct Delta {
    pub bytes: Vec<u8>,
    pub seen: Seen,
    turn: usize,
}

pub struct Entry {
    pub deltas: Vec<Delta>,
    pub operation: Option<Vec<u8>>,
    pub fold: Option<Seen>,
    pub retires: Option<Seen>,
    pub outcome: Vec<u8>,
    /// The whole state, after this entry, of a replica that has heard nothing but the log.
    pub agreed: Replica,
}

pub struct World {
    pub members: Vec<Member>,
    pub edits: Vec<Made>,
    pub deltas: Vec<Delta>,
    pub log: Vec<Entry>,
    untouched: Replica,
    sessions: [(Seen, usize); 3],
    disks: Vec<Member>,
    lives: u64,
}

/// One of the last few, as a rule.
fn pick<T>(all: &[T], choice: usize) -> Option<&T> {
    all.iter().rev().nth(choice % if choice < 800 { all.len().clamp(1, 6) } else { all.len().max(1) })
}

impl World {
    /// Shows `observe` each member after its move. Then heals, and demands that all end up the same.
    pub fn run(kind: char, script: &Script, mut observe: impl FnMut(&World, &Member)) -> Self {
        let untouched = Replica::new(kind, 0);
        let members =
            (0..REPLICAS).map(|at| Member { replica: untouched.copy(100 * (at as u64 + 1)), turn: 0 });
        let mut world = Self {
            members: members.collect(),
            edits: Vec::new(),
            deltas: Vec::new(),
            log: Vec::new(),
            untouched,
            sessions: Default::default(),
            disks: Vec::new(),
            lives: 0,
        };
        let gather = (0..REPLICAS).map(|from| (0, Move::JoinWhole(from)));
        let spread = (0..REPLICAS).map(|at| (at, Move::JoinWhole(0)));
        let heal = (0..REPLICAS).map(|at| (at, Move::TakeEntries(usize::MAX))).chain(gather).chain(spread);
        for (at, next) in script.iter().cloned().chain(heal) {
            world.make(at, next);
            observe(&world, &world.members[at]);
        }
        for member in &world.members {
            assert_eq!(
                member.replica.bytes(),
                world.members[0].replica.bytes(),
                "replicas differ in the end"
            );
        }
        world
    }

    pub fn agreed_at(&self, turn: usize) -> &Replica {
        turn.checked_sub(1).map_or(&self.untouched, |at| &self.log[at].agreed)
    }

    fn make(&mut self, at: usize, next: Move) {
        let member = &mut self.members[at];
        match next {
            Move::Edit { edit, session, times } => {
                (0..times).for_each(|_| self.edit(at, edit.clone(), self.edits.len() as u64 * 16, session));
            }
            Move::Retry(choice) => {
                if let Some(first) = pick(&self.edits, choice) {
                    self.edit(at, first.edit.clone(), first.sent.id, choice);
                }
            }
            Move::ReceiveEdits(choice) => {
                let from = self.edits.iter().map(|made| &made.sent).filter(|sent| {
                    choice % 2 == 0 || sent.dot.origin.0 / 100 == 1 + (choice / 2 % REPLICAS) as u64
                });
                for sent in from.take(choice) {
                    let seen = member.replica.ever_seen();
                    if seen.covers(&sent.author) && !seen.has(sent.dot) {
                        member.replica.receive(sent);
                    }
                }
            }
            Move::SendDelta => self.deltas.push(member.delta()),
            Move::MergeDelta(choice) => {
                if let Some(delta) = pick(&self.deltas, choice).filter(|delta| delta.turn <= member.turn) {
                    member.replica.merge_delta(&delta.bytes);
                }
            }
            Move::JoinWhole(from) => self.members[at] = self.members[at].join(&self.members[from % REPLICAS]),
            Move::Propose { also, operation } => {
                let also = also.and_then(|choice| pick(&self.deltas, choice)).cloned();
                let deltas = [member.delta()].into_iter().chain(also).collect();
                self.append(deltas, operation, None, None);
            }
            Move::ProposeFold { lag } => {
                let lagging = |dot: Dot| Dot { number: dot.number.saturating_sub(lag), ..dot };
                let (stable, delta) = (member.replica.seen().iter().map(lagging).collect(), member.delta());
                self.append(vec![delta], None, Some(stable), None);
            }
            Move::ProposeRetirement { origins, lag } => {
                let deltas = vec![member.delta()];
                let agreed = self.agreed_at(self.log.len()).seen().iter().filter(Dot::is_edit);
                let chosen = agreed.enumerate().filter(|(at, _)| origins >> (at % 8) & 1 == 1);
                let last_dots = chosen.map(|(_, dot)| Dot { number: dot.number - lag, ..dot }).collect();
                self.append(deltas, None, None, Some(last_dots));
            }
            Move::TakeEntries(count) => {
                for entry in self.log[member.turn..].iter().take(count) {
                    assert_eq!(entry.take(&mut member.replica), entry.outcome, "outcomes differ");
                    member.turn += 1;
                }
            }
            Move::Reload => member.replica.reload(),
            Move::SaveDisk => self.disks.push(member.clone()),
            Move::RestoreDisk(choice) => {
                self.lives += 1;
                let origin = Origin(100 * (at as u64 + 1) + self.lives);
                *member = pick(&self.disks, choice).unwrap_or(member).clone();
                member.replica.origin = origin;
            }
        }
    }

    fn edit(&mut self, at: usize, edit: Vec<u8>, id: u64, session: usize) {
        let Member { replica, turn } = &mut self.members[at];
        let (session, session_turn) = &mut self.sessions[session % 3];
        if session.iter().any(|dot| replica.retired.has(dot)) {
            session.retain(|dot| !replica.retired.has(dot));
            session.add(Dot { origin: Origin::RETIRED, number: replica.seen().retirements() });
        }
        let covers_session = replica.seen().covers(session) && turn >= session_turn;
        if let Ok(sent) = replica.try_edit(&edit, id, session, covers_session) {
            self.edits.push(Made { edit, sent, turn: *turn, session: session.clone(), covers_session });
            session.join(replica.seen());
            *session_turn = (*turn).max(*session_turn);
        }
    }

    fn append(
        &mut self,
        mut deltas: Vec<Delta>,
        operation: Option<Vec<u8>>,
        fold: Option<Seen>,
        retires: Option<Seen>,
    ) {
        let mut agreed = self.agreed_at(self.log.len()).clone();
        self.deltas.extend(deltas.first().cloned());
        deltas.retain(|delta| delta.seen.retirements() == agreed.seen().retirements());
        let mut entry =
            Entry { deltas, operation, fold, retires, outcome: Vec::new(), agreed: self.untouched.clone() };
        entry.outcome = entry.take(&mut agreed);
        self.log.push(Entry { agreed, ..entry });
    }
}

impl Member {
    fn delta(&self) -> Delta {
        Delta { bytes: self.replica.delta(), seen: self.replica.ever_seen(), turn: self.turn }
    }

    /// As the protocol joins whole objects: the one that is ahead merges the other's delta.
    pub fn join(&self, other: &Self) -> Self {
        let (ahead, behind) = if other.turn > self.turn { (other, self) } else { (self, other) };
        let mut replica = ahead.replica.copy(self.replica.origin.0);
        replica.merge(&behind.replica);
        Self { replica, turn: ahead.turn }
    }
}

impl Entry {
    fn take(&self, replica: &mut Replica) -> Vec<u8> {
        for delta in &self.deltas {
            replica.object.agree(&delta.bytes).unwrap();
        }
        if let Some(stable) = &self.fold {
            let before = replica.view(Point::Agreed);
            replica.object.fold(stable);
            assert_eq!(replica.view(Point::Agreed), before, "a fold changed what is agreed");
        }
        if let Some(last_dots) = &self.retires {
            let before = replica.view(Point::Agreed);
            replica.retire(last_dots);
            assert_eq!(replica.view(Point::Agreed), before, "a retirement changed what is agreed");
            assert!(replica.seen().iter().all(|dot| !last_dots.has(dot)), "a retired dot still shows");
        }
        written(|out| {
            self.operation.iter().for_each(|operation| replica.object.step(operation, out).unwrap())
        })
    }
}
