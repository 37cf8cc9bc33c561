//! What goes wrong during a run: faults at given times (`timed`), or drawn from the seed (`random`).
//!
//! Both work through a `Saboteur`, which tells the history what it did. Only a cluster that the benchmark
//! started can be reached that way. With any other, someone else does the damage, and the benchmark announces it.

mod absences;
mod cuts;
mod links;
mod machines;
mod members;
mod operator;
mod random;
mod saboteur;
mod timed;
mod vouching;

use anyhow::Result;
use trellis_demo::LocalCluster;

use crate::nodes::{self, Status};
use crate::plan::{join, sleep_until};
use crate::report::Violations;
use crate::scene::Scene;
pub use absences::{Absence, Absences, Cause};
pub use links::BadLinks;
pub use members::FULLEST;
pub use random::RandomFaults;
pub use saboteur::LostDisks;
use saboteur::Saboteur;
pub use timed::{Fault, LEADER, TimedFault, validate};

/// Returns the faults with the times at which they really began.
pub fn inflict(scene: &Scene, violations: &mut Violations) -> Result<Vec<TimedFault>> {
    let saboteur = scene.cluster.map(|cluster| Saboteur::new(scene, cluster));
    if let Some(recorder) = scene.plan.recorder.as_ref().filter(|_| scene.is_healthy()) {
        recorder.healthy(scene.timing.start, scene.timing.end);
    }
    let faults = std::thread::scope(|scope| {
        let random = saboteur.as_ref().zip(scene.plan.scenario.random_faults.as_ref());
        let random = random.map(|(saboteur, spec)| scope.spawn(|| spec.inflict(saboteur)));
        let timed = timed::inflict(scene, saboteur.as_ref());
        random.map(join).transpose().and(timed)
    })?;
    // Only the saboteur knows which spares have become part of the cluster.
    for saboteur in saboteur.iter().filter(|saboteur| !saboteur.cluster.spares().is_empty()) {
        sleep_until(scene.timing.end);
        saboteur.each(&[], LocalCluster::start)?;
    }
    violations.merge(saboteur.map(Saboteur::finish).unwrap_or_default());
    Ok(faults)
}

/// Ends every fault, and waits until all nodes take claims and have made up for their disks.
pub fn mend(scene: &Scene) -> Result<()> {
    if let Some(cluster) = scene.cluster {
        cluster.network().heal();
        cluster.network().set_bandwidth(None)?;
        cluster.network().impair(scene.plan.scenario.cluster.links)?;
        cluster.nodes().iter().try_for_each(|node| cluster.resume(&node.name))?;
        cluster.start_all()?;
        if !cluster.spares().is_empty() {
            cluster.founders().iter().try_for_each(|node| cluster.wait_until_live(&node.name))?;
            cluster.wait_until_at_rest()?;
        }
    } else if scene.plan.scenario.has_faults() {
        eprintln!("-- due: end all faults");
    }
    let leaves = scene.plan.scenario.faults.iter().filter(|timed| matches!(timed.fault, Fault::Leave(_)));
    let left = Vec::from_iter(leaves.flat_map(|timed| timed.fault.names()));
    let members = Vec::from_iter(scene.map.members.iter().filter(|it| !left.contains(&&it.name)).cloned());
    nodes::wait_for(&scene.http, &members, scene.patience(), Status::is_whole)
}
