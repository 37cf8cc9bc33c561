//! The map through whole lives of a cluster, with nodes that do at once whatever it asks of them.

mod changes;
mod cluster;
mod founding;
mod growth;
mod renaming;
mod routes;
mod silence;
mod upgrade;
