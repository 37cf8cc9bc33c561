//! Room for watches and other requests beside a link's pipeline.
//!
//! They share its connection. A node allows any number of streams there, but a gateway often only 100, and HTTP/2 queues
//! the rest in silence. So once many are open and no more will open, the next go on further connections.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use tokio::sync::Mutex;
use tonic::Status;

use crate::carrier::Destination;
use crate::dial::{Channel, dial_unwatched};
use crate::link::Connection;

/// Any gateway allows so many on one connection.
const SURE_STREAMS: usize = 64;
const STALL: Duration = Duration::from_secs(1);

pub(crate) type Located = (Connection, Arc<Streams>);

pub(crate) struct Streams {
    to: Destination,
    first: Shared,
    /// How many have opened on the first.
    opened: AtomicU64,
    is_full: AtomicBool,
    further: Mutex<Vec<Shared>>,
}

/// Each request keeps a clone for as long as its stream is open.
pub(crate) type Shared = Arc<Channel>;

impl Streams {
    pub fn new(first: Channel, to: Destination) -> Arc<Self> {
        let (opened, is_full, further) = Default::default();
        Arc::new(Self { to, first: first.into(), opened, is_full, further })
    }

    /// It may `ask` a second time, so that must change nothing.
    pub async fn open<T, F>(&self, ask: impl Fn(Channel) -> F) -> Result<(T, Shared), Status>
    where
        F: Future<Output = Result<T, Status>>,
    {
        if !(self.is_full.load(Relaxed) && is_crowded(&self.first)) {
            let first = self.first.clone();
            tokio::select! {
                answer = ask(Channel::clone(&first)) => {
                    self.opened.fetch_add(1, Relaxed);
                    return Ok((answer?, first));
                }
                () = self.until_stalled() => self.is_full.store(true, Relaxed),
            }
        }
        let further = self.one_with_room().await?;
        Ok((ask(Channel::clone(&further)).await?, further))
    }

    async fn until_stalled(&self) {
        loop {
            let opened = self.opened.load(Relaxed);
            tokio::time::sleep(STALL).await;
            if opened > 0 && self.opened.load(Relaxed) == opened && is_crowded(&self.first) {
                return;
            }
        }
    }

    async fn one_with_room(&self) -> Result<Shared, Status> {
        let mut further = self.further.lock().await;
        further.retain(|it| Arc::strong_count(it) > 1);
        if let Some(with_room) = further.iter().find(|it| !is_crowded(it)) {
            return Ok(with_room.clone());
        }
        let new = Arc::new(dial_unwatched(&self.to.member.grpc, &self.to.access, &self.to.cluster).await?);
        further.push(new.clone());
        Ok(new)
    }
}

fn is_crowded(connection: &Shared) -> bool {
    Arc::strong_count(connection) > SURE_STREAMS
}
