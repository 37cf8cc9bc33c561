//! What goes wrong during a run: faults at given times (`timed`), or drawn from the seed (`random`).
//!
//! Both work through a `Saboteur`, which tells the history what it did. Only a cluster that the benchmark
//! started can be reached that way. With any other, someone else does the damage, and the benchmark announces it.

mod cuts;
mod machines;
mod random;
mod saboteur;
mod timed;

use anyhow::Result;

use crate::nodes::{self, Status};
use crate::plan::join;
use crate::report::Violations;
use crate::scene::Scene;
pub use random::RandomFaults;
pub use saboteur::LostDisks;
use saboteur::Saboteur;
pub use timed::{Fault, LEADER, TimedFault, validate};

/// Returns the faults with the times at which they really began.
pub fn inflict(scene: &Scene, violations: &mut Violations) -> Result<Vec<TimedFault>> {
    let saboteur = scene.cluster.map(|cluster| Saboteur::new(scene, cluster));
    let faults = std::thread::scope(|scope| {
        let random = saboteur.as_ref().zip(scene.plan.scenario.random_faults.as_ref());
        let random = random.map(|(saboteur, spec)| scope.spawn(|| spec.inflict(saboteur)));
        let timed = timed::inflict(scene, saboteur.as_ref());
        random.map(join).transpose().and(timed)
    })?;
    violations.merge(saboteur.map(Saboteur::finish).unwrap_or_default());
    Ok(faults)
}

/// Ends every fault, and waits until all nodes take claims and have made up for their disks.
pub fn mend(scene: &Scene) -> Result<()> {
    if let Some(cluster) = scene.cluster {
        cluster.network().heal();
        cluster.network().set_bandwidth(None)?;
        cluster.nodes().iter().try_for_each(|node| cluster.resume(&node.name))?;
        cluster.start_all()?;
    } else if !scene.plan.scenario.faults.is_empty() || scene.plan.scenario.random_faults.is_some() {
        eprintln!("-- due: end all faults");
    }
    nodes::wait_for(&scene.http, &scene.map.members, scene.patience(), Status::is_whole)
}
