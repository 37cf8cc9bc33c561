//! Trellis as clients see it: the messages and services of `proto/`, and the error codes.
//!
//! This crate knows nothing of how the store works, so clients and the history checker can share it.

mod access;
mod error;
mod overload;

pub use access::Access;
pub use error::ERROR_TRAILER;
pub use overload::Overload;

#[allow(clippy::large_enum_variant)]
mod generated {
    tonic::include_proto!("trellis.v1");
}
pub use generated::*;

/// An HTTP header that a client may set to anything. The node's answer repeats it, and so is known to be a node's,
/// and to this very request.
pub const REQUEST_HEADER: &str = "trellis-request";
/// The HTTP header with the node's clock, in Unix milliseconds.
pub const TIME_HEADER: &str = "trellis-time";
/// The HTTP and gRPC header with a cluster's id, as [`Map::cluster`] has it. A member sets it on every answer, and
/// refuses with `no_replica` a call or stream that names another cluster.
pub const CLUSTER_HEADER: &str = "trellis-cluster";
/// In an HTTP answer: how many regions that cluster has. It tells a client with one address a rehearsal from a restore.
pub const REGIONS_HEADER: &str = "trellis-regions";

/// `trellis.proto` as an encoded `FileDescriptorSet`.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// The HTTP API in OpenAPI 3.1. It is written by hand, and an end-to-end test holds it to the real routes.
pub const OPENAPI: &str = include_str!("../openapi.json");

/// The shard that holds the object of this name.
pub fn shard_of(name: &str, shards: u32) -> u32 {
    (xxhash_rust::xxh3::xxh3_64(name.as_bytes()) % u64::from(shards)) as u32
}
