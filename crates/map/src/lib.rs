//! The cluster map: who the members are, who holds each shard's seat in each region, and how that changes.
//!
//! Everything here is a pure function from one map to the next. Storing a map, handing it on and deciding who
//! is dead are the node's business.
//!
//! | File | Its idea |
//! |---|---|
//! | `map` | The map itself, and its bytes |
//! | `member` | A member, and how it stands |
//! | `change` | Joins and removals, and why one may be refused |
//! | `plan` | Where a region's shards ought to be |
//! | `moves` | Getting them there, a step at a time |
//! | `routes` | Whom a node watches, tells of a new map, and passes requests to |

mod change;
mod map;
mod member;
mod moves;
mod plan;
mod routes;

pub use change::{Change, Refusal};
pub use map::{ClusterMap, MalformedMap};
pub use member::{BadName, Member, Standing, check_name};
pub use moves::{Progress, Share};
