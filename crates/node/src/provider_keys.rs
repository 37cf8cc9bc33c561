//! Keeps an identity provider's keys fresh, and on disk: a node that restarts behind a cut must still let shoppers in.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use trellis_security::Provider;
use trellis_storage::DataFolder;

/// The URL on a line, since another provider's keys must not count, and then the JWKS.
const FILE: &str = "provider-keys";
const REFRESH_EVERY: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Well within a client's timeout, so that it can still ask another node.
const MAX_WAIT: Duration = Duration::from_secs(2);

pub fn keep_fresh(provider: Arc<Provider>, folder: Arc<DataFolder>) -> Result<()> {
    let heading = format!("{}\n", provider.jwks_url()).into_bytes();
    let mut saved = folder.read_mirrored(FILE).ok().flatten().unwrap_or_default();
    if let Some(Ok(keys)) = saved.strip_prefix(&*heading).map(|jwks| provider.take_keys(jwks)) {
        tracing::debug!(keys, "read the identity provider's keys from the folder");
    }
    let source = provider.clone();
    let mut refresh = move || {
        let fetched = source.fetch_keys().and_then(|jwks| Ok((source.take_keys(&jwks)?, jwks)));
        source.note_fetch(fetched.is_ok());
        let (keys, jwks) = fetched?;
        let contents = [&*heading, &jwks].concat();
        if contents != saved {
            folder.replace_mirrored(FILE, &contents)?;
            saved = contents;
            tracing::info!(keys, "stored the identity provider's keys");
            if keys == 0 {
                tracing::warn!(
                    "the identity provider publishes no key for signatures, so none of its tokens is taken"
                );
            }
        }
        anyhow::Ok(())
    };
    std::thread::Builder::new().name("provider-keys".into()).spawn(move || {
        let (mut due, mut is_failing) = (Instant::now(), false);
        loop {
            if provider.take_wish_to_refresh() || is_failing || Instant::now() >= due {
                let refreshed = refresh();
                match (&refreshed, is_failing) {
                    (Err(error), false) => tracing::warn!(
                        "cannot refresh the identity provider's keys; going on with any at hand: {error:#}"
                    ),
                    (Ok(()), true) => tracing::info!("the identity provider's keys are fresh again"),
                    _ => {}
                }
                (due, is_failing) = (Instant::now() + REFRESH_EVERY, refreshed.is_err());
                std::thread::sleep(Provider::MIN_PAUSE);
            }
            std::thread::sleep(LOOK_EVERY);
        }
    })?;
    Ok(())
}

/// Waits for the fetch that a token has asked for, unless the last one failed.
pub async fn await_fetch(provider: &Provider) {
    let deadline = Instant::now() + MAX_WAIT;
    while provider.is_current() == Some(false) && Instant::now() < deadline {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
