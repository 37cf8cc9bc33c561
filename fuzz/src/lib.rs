//! What the targets share. The node's private decoders are compiled in from their own source files.

#[path = "../../crates/node/src/http/answers.rs"]
pub mod answers;
#[path = "../../crates/node/src/call.rs"]
pub mod call;
#[path = "../../crates/node/src/errors.rs"]
pub mod errors;
#[path = "../../crates/node/src/in_place.rs"]
pub mod in_place;
#[path = "../../crates/node/src/http/paths.rs"]
pub mod paths;
#[path = "../../crates/node/src/render/mod.rs"]
pub mod render;
#[path = "../../crates/node/src/http/requests.rs"]
pub mod requests;
#[path = "../../crates/node/src/token.rs"]
pub mod token;
#[path = "../../crates/node/src/http/transcode.rs"]
pub mod transcode;

use membership as feed;
use membership as names;
use trellis_map as map;
mod membership {
    /// Any field number will do.
    pub const ANSWER_FIELD: u8 = 15;
}

pub mod cluster;
pub mod door;
pub mod invariants;
pub mod patch;
pub mod story;
