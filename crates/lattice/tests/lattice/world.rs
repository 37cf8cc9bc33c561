//! Replicas of one object of any type, with consensus taken as given and all else adversarial.
//!
//! There is one log, which each replica takes at its own pace. Edits and deltas are lost, repeated and
//! late, sessions roam, edits are retried elsewhere, replicas restart on old disks, and collections and
//! retirements are made with no regard for whether their dots are really stable, or their origins dead.

use proptest::prelude::*;
use trellis_lattice::{Cut, Dot, EditName, Numbered, Object, Origin, Point, Seen};

use crate::replica::{Manner, Replica, Sent, Token, written};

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
    ProposeCollection { lag: u64 },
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
        4 => (0..30_u64).prop_map(|lag| Move::ProposeCollection { lag }),
        2 => (0..=u8::MAX, 0..2_u64).prop_map(|(origins, lag)| Move::ProposeRetirement { origins, lag }),
        15 => (1..5_usize).prop_map(Move::TakeEntries),
        3 => Just(Move::Reload),
        1 => Just(Move::SaveDisk),
        2 => any().prop_map(Move::RestoreDisk),
    ];
    prop::collection::vec((0..REPLICAS, moves), 0..200)
}

#[derive(Clone, Debug)]
pub struct Member {
    pub replica: Replica,
    /// How many entries it has taken.
    pub turn: usize,
}

type Naming = (EditName, Option<Numbered>);

pub struct Made {
    pub edit: Vec<u8>,
    pub sent: Sent,
    pub manner: Manner,
    pub numbered: Option<Numbered>,
    /// Of the replica that took it.
    pub turn: usize,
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
    cut: Option<Cut>,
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
    /// Whether tokens carry the ids of their sessions' last edits.
    pub names_edits: bool,
    untouched: Replica,
    sessions: [(Token, u64); 3],
    disks: Vec<Member>,
    lives: u64,
    /// The ids of the edits before this one have expired.
    expired: usize,
}

/// One of the last few, as a rule.
fn pick<T>(all: &[T], choice: usize) -> Option<&T> {
    all.iter().rev().nth(choice % if choice < 800 { all.len().clamp(1, 6) } else { all.len().max(1) })
}

impl World {
    /// Shows `observe` each member after its move. Then heals, and demands that all end up the same.
    pub fn run(kind: char, script: &Script, mut observe: impl FnMut(&World, &Member)) -> Self {
        let mut world = Self::new(kind);
        world.play(script.iter().cloned(), &mut observe);
        world.heal(observe);
        world
    }

    pub fn new(kind: char) -> Self {
        let untouched = Replica::new(kind, 0);
        let members =
            (0..REPLICAS).map(|at| Member { replica: untouched.copy(100 * (at as u64 + 1)), turn: 0 });
        Self {
            members: members.collect(),
            edits: Vec::new(),
            deltas: Vec::new(),
            log: Vec::new(),
            names_edits: false,
            untouched,
            sessions: Default::default(),
            disks: Vec::new(),
            lives: 0,
            expired: 0,
        }
    }

    pub fn play(
        &mut self,
        moves: impl IntoIterator<Item = (usize, Move)>,
        mut observe: impl FnMut(&World, &Member),
    ) {
        for (at, next) in moves {
            self.make(at, next);
            observe(self, &self.members[at]);
        }
    }

    pub fn heal(&mut self, observe: impl FnMut(&World, &Member)) {
        let gather = (0..REPLICAS).map(|from| (0, Move::JoinWhole(from)));
        let spread = (0..REPLICAS).map(|at| (at, Move::JoinWhole(0)));
        let heal = (0..REPLICAS).map(|at| (at, Move::TakeEntries(usize::MAX))).chain(gather).chain(spread);
        self.play(heal, observe);
        for member in &self.members {
            assert_eq!(member.replica.bytes(), self.members[0].replica.bytes(), "replicas differ in the end");
        }
    }

    /// Once the first member has every edit and entry: a minute passes, in which every session reads, and all is collected. No older disk returns.
    pub fn collect_at_rest(&mut self, unfolded: Option<u32>, mut observe: impl FnMut(&World, &Member)) {
        for _ in 0..3 {
            let first = &self.members[0];
            self.append(vec![first.delta()], None, Some(Cut { unfolded, ..first.replica.whole_cut() }), None);
            self.heal(&mut observe);
        }
        let shown = self.members[0].replica.token();
        self.sessions.iter_mut().for_each(|(token, _)| token.join(&shown));
        // Numbers beside ids end with them, so that writer begins anew.
        (self.sessions[1].1, self.expired) = (0, self.edits.len());
        self.disks.clear();
    }

    pub fn agreed_at(&self, turn: usize) -> &Replica {
        turn.checked_sub(1).map_or(&self.untouched, |at| &self.log[at].agreed)
    }

    fn make(&mut self, at: usize, next: Move) {
        let member = &mut self.members[at];
        match next {
            Move::Edit { edit, session, times } => {
                for _ in 0..times {
                    let name = self.next_name(session);
                    self.edit(at, edit.clone(), name, session);
                }
            }
            Move::Retry(choice) => {
                if let Some(first) = pick(&self.edits[self.expired..], choice) {
                    self.edit(at, first.edit.clone(), (first.manner.name, first.numbered), choice);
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
            Move::ProposeCollection { lag } => {
                let lagging = |dot: Dot| Dot { number: dot.number.saturating_sub(lag), ..dot };
                let cut = Cut {
                    seen: member.replica.ever_seen().iter().map(lagging).collect(),
                    turn: member.replica.turn.saturating_sub(lag % 3),
                    unfolded: [None, Some(0), Some(4), Some(32)][lag as usize % 4],
                    ..Cut::default()
                };
                let deltas = vec![member.delta()];
                self.append(deltas, None, Some(cut), None);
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

    /// One session sends ids, one numbers them, and one sends numbers alone. Some numbers are skipped.
    fn next_name(&mut self, choice: usize) -> Naming {
        let (id, (_, number)) = (self.edits.len().to_le_bytes(), &mut self.sessions[choice % 3]);
        *number += 1 + u64::from(choice % 50 == 7);
        let writer = if choice % 3 == 1 { 2 + self.expired as u64 } else { 1 };
        let numbered = (!choice.is_multiple_of(3)).then_some(Numbered { writer, number: *number });
        (EditName::new((choice % 3 < 2).then_some(&id), numbered), numbered)
    }

    fn edit(&mut self, at: usize, edit: Vec<u8>, (name, numbered): Naming, choice: usize) {
        let (replica, (token, _)) = (&mut self.members[at].replica, &mut self.sessions[choice % 3]);
        let manner = Manner {
            name,
            token: token.clone(),
            only_seen: choice.is_multiple_of(7),
            lacks_object: choice.is_multiple_of(31),
        };
        if let Ok(sent) = replica.try_edit(&edit, &manner) {
            if self.names_edits {
                token.note_own(trellis_lattice::list::Edit::decode(&edit).unwrap(), name);
                token.read(replica);
            }
            self.edits.push(Made { edit, sent, manner, numbered, turn: replica.turn as usize });
            token.join(&replica.token());
        }
    }

    fn append(
        &mut self,
        mut deltas: Vec<Delta>,
        operation: Option<Vec<u8>>,
        cut: Option<Cut>,
        retires: Option<Seen>,
    ) {
        let mut agreed = self.agreed_at(self.log.len()).clone();
        self.deltas.extend(deltas.first().cloned());
        deltas.retain(|delta| delta.seen.retirements() == agreed.seen().retirements());
        let mut entry =
            Entry { deltas, operation, cut, retires, outcome: Vec::new(), agreed: self.untouched.clone() };
        entry.outcome = entry.take(&mut agreed);
        self.log.push(Entry { agreed, ..entry });
    }
}

impl Member {
    fn delta(&self) -> Delta {
        Delta { bytes: self.replica.delta(), seen: self.replica.ever_seen(), turn: self.turn }
    }

    pub fn join(&self, other: &Self) -> Self {
        Self { replica: self.replica.join(&other.replica), turn: self.turn.max(other.turn) }
    }
}

impl Entry {
    fn take(&self, replica: &mut Replica) -> Vec<u8> {
        for delta in &self.deltas {
            replica.object.agree(&delta.bytes).unwrap();
        }
        replica.turn += 1;
        if let Some(cut) = &self.cut {
            let before = replica.view(Point::Agreed);
            replica.object.collect(replica.turn, cut);
            assert_eq!(replica.view(Point::Agreed), before, "a collection changed what is agreed");
        }
        if let Some(last_dots) = &self.retires {
            let before = replica.view(Point::Agreed);
            replica.retire(last_dots);
            assert_eq!(replica.view(Point::Agreed), before, "a retirement changed what is agreed");
            assert!(replica.seen().iter().all(|dot| !last_dots.has(dot)), "a retired dot still shows");
        }
        written(|out| {
            self.operation
                .iter()
                .for_each(|operation| replica.object.step(replica.turn, operation, out).unwrap())
        })
    }
}
