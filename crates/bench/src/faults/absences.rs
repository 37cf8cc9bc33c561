//! Which nodes the scenario's faults have put out of the others' reach, and when.

use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use trellis_api::Member;

use super::Fault;
use super::saboteur::lock;

/// What a node gets to start or to find its peers again.
const RETURNING: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    Killed,
    Paused,
    /// It is on the smaller side, and clients still reach it.
    CutOff,
    /// What only its disk had never comes back.
    Wiped,
}

#[derive(Clone, Debug)]
pub struct Absence {
    pub node: Member,
    pub cause: Cause,
    pub from: Instant,
    until: Option<Instant>,
}

#[derive(Default)]
pub struct Absences(Mutex<Vec<Absence>>);

impl Absences {
    /// To be called as each timed fault begins.
    pub fn note(&self, members: &[Member], fault: &Fault, now: Instant) {
        use Cause::*;
        let (begins, ends): (_, &[Cause]) = match fault {
            Fault::Kill(_) | Fault::Lose(_) => (Some(Killed), &[Paused]),
            Fault::Pause(_) => (Some(Paused), &[]),
            Fault::Wipe(_) => (Some(Wiped), &[Killed, Paused]),
            Fault::Start(_) => (None, &[Killed]),
            Fault::Resume(_) => (None, &[Paused]),
            Fault::Cut(_) => (Some(CutOff), &[]),
            Fault::CutOneWay(_) | Fault::Heal(_) => (Some(CutOff), &[CutOff]),
            _ => return,
        };
        let names = fault.names();
        let is_named = |node: &Member| names.contains(&node.name) || names.contains(&node.region);
        let mut absences = lock(&self.0);
        for absence in absences.iter_mut().filter(|it| it.until.is_none() && ends.contains(&it.cause)) {
            // One that stays cut off goes on as it was, so that its earlier edits stay out of reach.
            let is_over = match absence.cause {
                CutOff => !is_named(&absence.node),
                _ => names.is_empty() || is_named(&absence.node),
            };
            absence.until = is_over.then_some(now + RETURNING);
        }
        let Some(cause) = begins else { return };
        let names_the_larger_side =
            cause == CutOff && 2 * members.iter().filter(|it| is_named(it)).count() > members.len();
        let absent = members.iter().filter(|node| is_named(node) != names_the_larger_side);
        absences.extend(absent.map(|node| Absence { node: node.clone(), cause, from: now, until: None }));
    }

    /// Those that cover any part of this time.
    pub fn during(&self, time: Range<Instant>) -> Vec<Absence> {
        let overlaps = |it: &&Absence| it.from < time.end && it.until.is_none_or(|until| time.start < until);
        lock(&self.0).iter().filter(overlaps).cloned().collect()
    }
}

#[test]
fn an_absence_lasts_from_its_fault_until_just_after_its_repair() {
    let member =
        |region: &str| Member { name: format!("{region}-1"), region: region.into(), ..Member::default() };
    let (members, absences, start) = (["a", "b", "c"].map(member), Absences::default(), Instant::now());
    let (at, names) = (
        |s| start + Duration::from_secs(s),
        |names: &[&str]| names.iter().map(|it| it.to_string()).collect(),
    );
    for (at_s, fault) in [
        (10, Fault::Pause(names(&["a-1"]))),
        (20, Fault::Kill(names(&["a"]))),
        (30, Fault::Start(names(&[]))),
        (40, Fault::Stutter(names(&["b"]))),
        (50, Fault::Cut(names(&["a", "b"]))),
        (60, Fault::Heal(names(&[]))),
    ] {
        absences.note(&members, &fault, at(at_s));
    }
    let absent = |s| {
        Vec::from_iter(absences.during(at(s)..at(s + 1)).into_iter().map(|it| (it.node.region, it.cause)))
    };
    assert_eq!(absent(15), [("a".into(), Cause::Paused)]);
    assert_eq!(absent(31), [("a".into(), Cause::Killed)]);
    assert_eq!(absent(55), [("c".into(), Cause::CutOff)]);
    assert!([5, 34, 45, 64].into_iter().all(|s| absent(s).is_empty()));
}
