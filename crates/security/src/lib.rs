//! Who may speak to a cluster, and how they prove it.
//!
//! A cluster has two roots of trust. Its [`Authority`] signs a certificate for each node, by which nodes know
//! each other and clients know nodes. Its [`Secret`] is shared by the nodes, and signs the credentials by which
//! nodes know clients. `docs/security.md` says what each protects.
//!
//! Nothing here is on the path of a request but [`Signer::open`], or [`refuse_pages`] at a node without credentials,
//! once for each HTTP request or gRPC call.

mod access;
mod authority;
mod browser;
mod credential;
mod http;
mod pem;
mod private_file;
mod provider;
mod provider_key;
mod redaction;
mod secret;
mod withdrawal;

pub use access::AccessArgs;
pub use authority::{Authority, NodeFiles};
pub use browser::{FromAPage, OwnSite, name_in, refuse_pages};
pub use credential::{BadCredential, Grant, Rights, Scope, Signer};
pub use http::{Http, Refused};
pub use pem::read_pem;
pub use provider::{Provider, ProviderSettings};
pub use redaction::redacted;
pub use secret::Secret;
pub use trellis_api::Access;
pub use withdrawal::{Fingerprint, Policy, Withdrawals};
