//! The blocking HTTP client with which this crate talks to processes on loopback.

use std::time::Duration;

/// Ignores proxies named in the environment, and treats every status as an answer.
pub fn client(timeout: Duration) -> ureq::Agent {
    ureq::Agent::config_builder()
        .proxy(None)
        .http_status_as_error(false)
        .timeout_global(Some(timeout))
        .build()
        .into()
}
