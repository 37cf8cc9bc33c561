//! The faults that a scenario lists, each at its time.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use trellis_api::Member;
use trellis_demo::LocalCluster;

use super::{BadLinks, Saboteur, members};
use crate::plan::{since_1970, sleep_until};
use crate::scene::Scene;
use crate::{cast, nodes};

/// In place of a name: whichever node leads the hot list's shard at that time.
pub const LEADER: &str = "$leader";
/// Someone else's fault may come a little early, and then the leader could no longer be named.
const NAME_AHEAD: Duration = Duration::from_secs(1);
/// How long a node is paused, and how long it then runs.
const STUTTER: [Duration; 2] = [Duration::from_millis(200); 2];
const SLOW: [Duration; 2] = [Duration::from_millis(8), Duration::from_millis(4)];
const FREEZE: [Duration; 2] = [Duration::from_millis(300), Duration::from_millis(9700)];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimedFault {
    /// Seconds after the warm-up.
    pub at_s: f64,
    #[serde(flatten)]
    pub fault: Fault,
}

/// Each names nodes or whole regions.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Kill(Vec<String>),
    /// Nodes that are killed, and stay down until they have been replaced. Their last edits come back with them, and
    /// until then claims must name their regions in `unheard`.
    Lose(Vec<String>),
    /// Without a name, all that are down.
    Start(Vec<String>),
    /// To everyone else this is a loss of power: no connection closes, and nothing answers.
    Pause(Vec<String>),
    /// Paused on and off, until the next fault.
    Stutter(Vec<String>),
    /// Paused for 300 ms in every ten seconds, until the next fault.
    Freeze(Vec<String>),
    /// Runs for a third of the time, in bursts of 4 ms, until the next fault.
    Slow(Vec<String>),
    /// Until the next fault.
    Pauses(Pauses),
    /// Without a name, all that are paused.
    Resume(Vec<String>),
    /// These on one side and the rest on the other, on top of earlier cuts.
    Cut(Vec<String>),
    /// These still hear the rest, in place of earlier cuts.
    CutOneWay(Vec<String>),
    /// Ends all cuts. Those named, if any, stay cut off.
    Heal(Vec<String>),
    /// Spares, of which `cluster.spares_per_region` says how many there are. Without a name, all.
    Join(Vec<String>),
    /// The same, or founders by their own names.
    Leave(Vec<String>),
    /// Lasts until the shards have come to rest. It names nobody.
    Rest(Vec<String>),
    /// One node is killed, and started again on an empty disk.
    Wipe(Vec<String>),
    /// Lasts until these nodes have made up for their disks.
    Refilled(Vec<String>),
    /// In place of the last such fault.
    Links(BadLinks),
}

/// Each of the nodes is paused in a rhythm of its own, so their pauses meet in every way.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pauses {
    nodes: Vec<String>,
    for_ms: u64,
    /// One for each of the `nodes`.
    every_ms: Vec<u64>,
}

impl Pauses {
    fn impose(&self, saboteur: &Saboteur, until: Instant) -> Result<()> {
        ensure!(
            self.every_ms.len() == self.nodes.len() && self.every_ms.iter().all(|every| *every > self.for_ms),
            "`pauses` needs an `every_ms` for each node, above `for_ms`"
        );
        std::thread::scope(|scope| {
            let start = |(node, every): (_, &u64)| {
                let beats = [self.for_ms, every - self.for_ms].map(Duration::from_millis);
                scope.spawn(move || stutter(saboteur, std::slice::from_ref(node), beats, until))
            };
            let threads: Vec<_> = self.nodes.iter().zip(&self.every_ms).map(start).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })
    }
}

impl Fault {
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Kill(_) => "kill",
            Self::Lose(_) => "lose",
            Self::Start(_) => "start",
            Self::Pause(_) => "pause",
            Self::Stutter(_) => "stutter",
            Self::Freeze(_) => "freeze",
            Self::Slow(_) => "slow",
            Self::Pauses(_) => "pauses",
            Self::Resume(_) => "resume",
            Self::Cut(_) => "cut",
            Self::CutOneWay(_) => "cut_one_way",
            Self::Heal(_) => "heal",
            Self::Join(_) => "join",
            Self::Leave(_) => "leave",
            Self::Rest(_) => "rest",
            Self::Wipe(_) => "wipe",
            Self::Refilled(_) => "refilled",
            Self::Links(_) => "links",
        }
    }

    pub fn describe(&self) -> String {
        let details = if let Self::Links(links) = self { links.describe() } else { Vec::new() };
        [&[self.kind().to_owned()], self.names(), &details].concat().join(" ")
    }

    pub fn names(&self) -> &[String] {
        use Fault::*;
        let (Kill(names)
        | Lose(names)
        | Start(names)
        | Pause(names)
        | Stutter(names)
        | Freeze(names)
        | Slow(names)
        | Pauses(self::Pauses { nodes: names, .. })
        | Resume(names)
        | Cut(names)
        | CutOneWay(names)
        | Heal(names)
        | Join(names)
        | Leave(names)
        | Rest(names)
        | Wipe(names)
        | Refilled(names)
        | Links(BadLinks { between: names, .. })) = self;
        names
    }

    pub fn names_mut(&mut self) -> &mut Vec<String> {
        use Fault::*;
        let (Kill(names)
        | Lose(names)
        | Start(names)
        | Pause(names)
        | Stutter(names)
        | Freeze(names)
        | Slow(names)
        | Pauses(self::Pauses { nodes: names, .. })
        | Resume(names)
        | Cut(names)
        | CutOneWay(names)
        | Heal(names)
        | Join(names)
        | Leave(names)
        | Rest(names)
        | Wipe(names)
        | Refilled(names)
        | Links(BadLinks { between: names, .. })) = self;
        names
    }

    pub fn is_repair(&self) -> bool {
        matches!(self, Self::Start(_) | Self::Resume(_) | Self::Heal(_) | Self::Rest(_) | Self::Refilled(_))
            || matches!(self, Self::Links(links) if links.describe().is_empty())
    }

    pub fn is_about_spares(&self) -> bool {
        matches!(self, Self::Join(_) | Self::Leave(_))
    }

    fn strike(&self, saboteur: &Saboteur, until: Instant) -> Result<()> {
        let names = self.names();
        saboteur.announce(self.kind(), names);
        match self {
            Self::Kill(_) => saboteur.each(names, LocalCluster::kill),
            Self::Lose(_) => saboteur.each(names, LocalCluster::kill).map(|()| saboteur.expect_moves(names)),
            Self::Start(_) => saboteur.each(names, LocalCluster::start),
            Self::Pause(_) => saboteur.each(names, LocalCluster::pause),
            Self::Stutter(_) => stutter(saboteur, names, STUTTER, until),
            Self::Freeze(_) => stutter(saboteur, names, FREEZE, until),
            Self::Slow(_) => stutter(saboteur, names, SLOW, until),
            Self::Pauses(pauses) => pauses.impose(saboteur, until),
            Self::Resume(_) => saboteur.each(names, LocalCluster::resume),
            Self::Cut(_) => saboteur.isolate(names),
            Self::CutOneWay(_) => {
                saboteur.heal_but(&[]).and_then(|()| saboteur.cluster.network().partition_one_way(names))
            }
            Self::Heal(_) => saboteur.heal_but(names),
            Self::Join(_) => saboteur.join(names),
            Self::Leave(_) => saboteur.leave(names),
            Self::Rest(_) => saboteur.rest(),
            Self::Wipe(_) => names.iter().try_for_each(|node| saboteur.restart_empty(node)),
            Self::Refilled(_) => {
                wait_for_refill(saboteur.scene, names)?;
                names.iter().try_for_each(|node| saboteur.note_if_refilled(node).map(drop))
            }
            Self::Links(links) => {
                links.impose(saboteur.cluster.network(), &saboteur.scene.plan.scenario.cluster)
            }
        }
    }
}

pub(super) fn stutter(
    saboteur: &Saboteur,
    names: &[String],
    beats: [Duration; 2],
    until: Instant,
) -> Result<()> {
    while Instant::now() < until {
        for (act, beat) in [LocalCluster::pause, LocalCluster::resume].into_iter().zip(beats) {
            saboteur.each(names, act)?;
            sleep_until(until.min(Instant::now() + beat));
        }
    }
    Ok(())
}

/// A refill may outlast the traffic, and the report must then still say how long it took.
fn wait_for_refill(scene: &Scene, names: &[String]) -> Result<()> {
    let members: Vec<_> = scene.map.members.iter().filter(|it| names.contains(&it.name)).cloned().collect();
    let deadline = scene.timing.end + Duration::from_secs(scene.plan.scenario.converge_s.into());
    nodes::wait_for(&scene.http, &members, deadline, |status| status.is_whole() && status.catching_up == 0)
}

/// Finds a misspelt name before the lists are loaded.
pub fn validate(faults: &[TimedFault], members: &[Member]) -> Result<()> {
    for name in faults
        .iter()
        .filter(|timed| !timed.fault.is_about_spares())
        .flat_map(|timed| timed.fault.names())
        .filter(|name| *name != LEADER)
    {
        let is_known = members.iter().any(|member| member.name == *name || member.region == *name);
        ensure!(is_known, "a fault names {name}, which is no node or region of the cluster");
    }
    Ok(())
}

pub(super) fn inflict(scene: &Scene, saboteur: Option<&Saboteur>) -> Result<Vec<TimedFault>> {
    let mut faults = scene.plan.scenario.faults.clone();
    if saboteur.is_none() {
        if scene.plan.scenario.hot_list.is_some() {
            eprintln!("-- {LEADER} leads the list {}", cast::hot_list_name(scene));
        }
        if faults.iter().any(|timed| timed.fault.is_about_spares() || matches!(timed.fault, Fault::Lose(_))) {
            let regions = || scene.plan.scenario.region_names();
            scene.plan.recorder.iter().for_each(|recorder| recorder.shards_begin_to_move(regions()));
        }
        for TimedFault { at_s, fault } in &faults {
            let time = since_1970() + scene.at(*at_s).saturating_duration_since(Instant::now());
            eprintln!("-- yours to do at {:.1}: {}", time.as_secs_f64(), fault.describe());
        }
    }
    for index in 0..faults.len() {
        let next = faults.get(index + 1).map_or(scene.timing.end, |next| scene.at(next.at_s));
        let TimedFault { at_s, fault } = &mut faults[index];
        for name in fault.names_mut().iter_mut().filter(|name| *name == LEADER) {
            sleep_until(scene.at(*at_s) - NAME_AHEAD);
            *name = nodes::leader(&scene.http, scene.map, &cast::hot_list_name(scene), scene.patience())?;
        }
        sleep_until(scene.at(*at_s));
        scene.absences.note(&scene.map.members, fault, Instant::now());
        match saboteur {
            Some(saboteur) => {
                *at_s = scene.seconds_now();
                fault.strike(saboteur, next)?;
                if matches!(fault, Fault::Rest(_) | Fault::Refilled(_)) {
                    *at_s = scene.seconds_now();
                }
            }
            None if matches!(fault, Fault::Rest(_)) => {
                members::watch_for_rest(scene);
                *at_s = scene.seconds_now();
            }
            None if matches!(fault, Fault::Refilled(_)) => {
                wait_for_refill(scene, fault.names())?;
                *at_s = scene.seconds_now();
            }
            None => eprintln!("-- due: {}", fault.describe()),
        }
    }
    Ok(faults)
}
