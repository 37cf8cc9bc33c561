//! Getting a new credential when a node refuses the old one.

use std::error::Error;
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use trellis_api::{Access, ErrorCode};

use crate::Options;
use crate::link::Event;

/// A source whose credentials are all refused must not be asked without a pause.
const MIN_INTERVAL: Duration = Duration::from_millis(250);

type Fetching = Pin<Box<dyn Future<Output = Result<String, Box<dyn Error + Send + Sync>>> + Send>>;

/// A function that gives a fresh credential. It is called on connecting, and whenever a node says `unauthenticated`.
#[derive(Clone)]
pub struct CredentialSource(Arc<dyn Fn() -> Fetching + Send + Sync>);

impl CredentialSource {
    pub fn new<F, E>(fetch: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<String, E>> + Send + 'static,
        E: Into<Box<dyn Error + Send + Sync>>,
    {
        Self(Arc::new(move || {
            let fetching = fetch();
            Box::pin(async { fetching.await.map_err(Into::into) })
        }))
    }
}

/// The access of these options, with a fresh credential if they have a source.
pub(crate) async fn fresh_access(options: &Options) -> Result<Access, trellis_api::Error> {
    let Some(CredentialSource(fetch)) = &options.credentials else { return Ok(options.access.clone()) };
    let Some(authority) = options.access.authority_pem() else {
        let why = "a credential is sent only over TLS; give `access` the cluster's authority";
        return Err(trellis_api::Error::new(ErrorCode::Invalid, why));
    };
    let fetched =
        tokio::time::timeout(options.deadline, fetch()).await.unwrap_or_else(|late| Err(late.into()));
    fetched.map(|credential| Access::secured(authority, &credential)).map_err(|error| {
        let why = format!("the function that gives the credential has failed ({error})");
        trellis_api::Error::new(ErrorCode::Unauthenticated, why)
    })
}

/// Calls that were refused together share one new credential.
#[derive(Default)]
pub(crate) struct Renewal {
    is_under_way: bool,
    ended: Option<Instant>,
}

impl Renewal {
    pub fn is_under_way(&self) -> bool {
        self.is_under_way
    }

    pub fn begin(&mut self, options: &Options, events: &mpsc::Sender<Event>) {
        if options.credentials.is_none() || std::mem::replace(&mut self.is_under_way, true) {
            return;
        }
        let pause = self.ended.map_or(Duration::ZERO, |ended| MIN_INTERVAL.saturating_sub(ended.elapsed()));
        let (options, events) = (options.clone(), events.clone());
        tokio::spawn(async move {
            tokio::time::sleep(pause).await;
            let _ = events.send(Event::Renewed(fresh_access(&options).await)).await;
        });
    }

    pub fn end(&mut self, now: Instant) {
        *self = Self { is_under_way: false, ended: Some(now) };
    }
}
