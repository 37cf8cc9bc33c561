//! The cluster map: who the members are, who holds each shard's seat in each region, and how that changes.
//!
//! Nothing here does I/O. Storing a map, handing it on and asking who is there are the node's business.
//!
//! | File | Its idea |
//! |---|---|
//! | `map` | The map itself, and its bytes |
//! | `founding` | A cluster's id, and when one may be drawn |
//! | `folder` | Whether a node may start on a data folder, and how an empty one gets its number |
//! | `introduction` | What processes tell each other of who they are |
//! | `displacement` | When another cluster has been put in this one's place |
//! | `member` | A member, and how it stands |
//! | `change` | Joins and removals, and why one may be refused |
//! | `loss` | Which shards an operator has given up |
//! | `upgrade` | When the cluster may go on to a newer format |
//! | `plan` | Where a region's shards ought to be |
//! | `moves` | Getting them there, a step at a time |
//! | `silence` | When a silent node is given up |
//! | `routes` | Whom a node watches, tells of a new map, and passes requests to |

mod change;
mod displacement;
mod folder;
mod founding;
mod introduction;
mod loss;
mod map;
mod member;
mod moves;
mod plan;
mod renaming;
mod routes;
mod silence;
mod upgrade;

pub use change::{Change, Refusal};
pub use displacement::Strangers;
pub use folder::{Entry, Folder, History, Intent, Place, Unfit, Way};
pub use founding::{BackupId, Charter, ClusterId, DiskId, Obstacle, Shape};
pub use introduction::{Introduction, Role, prevailing_cluster};
pub use loss::Loss;
pub use map::{ClusterMap, MalformedMap};
pub use member::{BadName, Member, Standing, check_name};
pub use moves::{Progress, Share};
pub use silence::Silences;
pub use upgrade::NotReady;
