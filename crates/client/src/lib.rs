//! The Rust client of Trellis.
//!
//! ```no_run
//! # async fn shop() -> Result<(), trellis_client::Error> {
//! use trellis_client::{Client, Options, api::Verdict};
//!
//! let client = Client::connect(&["127.0.0.1:7002"], Options::default()).await?;
//! let groceries = client.session("groceries");
//! groceries.add("milk", 2).await?;
//! let claim = groceries.claim("milk", "ann").await?;
//! if claim.outcome.is_some_and(|outcome| outcome.verdict() == Verdict::Won) {
//!     println!("{:?}", groceries.read().await?.list);
//! }
//!
//! // All or none. These claims end after ten minutes, unless they are kept.
//! groceries.claim_all(["tea", "eggs"], "ann").for_seconds(600).await?;
//! groceries.keep("tea", "ann").await?;
//! // It buys all, or says `changed` if the items differ.
//! let seen = groceries.read().await?.list.unwrap_or_default();
//! groceries.checkout("ann", seen.round).expecting(seen.items).await?;
//! // All three, or nothing.
//! client.counter("oat-milk").take(3).exact().await?;
//! # Ok(()) }
//! ```
//!
//! There are two layers. A [`Pipeline`] does the work: it batches calls onto one stream for each node, sends
//! them again under the same id, and leaves nodes that fall silent. One task owns it, and it spends no task,
//! timer or lock on a call. [`Client`] runs a pipeline in the background and offers [`Session`]s on top of it.

mod asking;
mod backlog;
mod call;
mod carrier;
mod client;
mod clock;
mod counter;
mod credentials;
mod dial;
mod discovery;
pub mod edit;
mod error;
mod fallback;
mod health;
mod link;
mod operation;
mod options;
pub mod outbox;
mod parts;
mod past;
mod pipeline;
mod ramp;
mod received;
mod retry;
mod routing;
mod session;
mod streams;
mod surveys;
mod terms;
mod tokens;
mod trials;
mod unshown;
mod watch;
mod watches;
mod wire;

pub use call::CallExt;
#[doc(hidden)]
pub use carrier::{Carrier, Consignment, Destination};
pub use client::Client;
pub use clock::new_id;
pub use counter::Counter;
pub use credentials::CredentialSource;
#[doc(hidden)]
pub use dial::Channel;
pub use discovery::{fetch_map, init};
pub use error::Error;
pub use operation::Operation;
pub use options::{Attempt, Observer, Options};
pub use outbox::Outbox;
pub use pipeline::{Finished, Pipeline, Submission};
pub use routing::Route;
pub use session::Session;
pub use tokens::{Sent, Tokens};
pub use trellis_api as api;
pub use trellis_api::Access;
pub use watch::Watch;
pub use watches::{News, Watches};
