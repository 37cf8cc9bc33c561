//! Looking up peers' names, however slow the resolver is.
//!
//! A lookup may take longer than any dial or inquiry waits. So it runs to its end on a thread of its own, and its answer
//! serves later callers while the next one is slow or fails. An old answer does no harm: the handshake says who is there.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// For how long a lookup is awaited when there is an earlier answer.
const FRESH_ANSWER_TIMEOUT: Duration = Duration::from_millis(200);

/// Like the resolver, it belongs to the process: inquiries begin before there is a transport.
static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    addresses: Vec<SocketAddr>,
    failure: String,
    lookup_began: Option<Instant>,
}

pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let (mut name, began) = look_up(address)?;
    let _ = timeout_at(began + FRESH_ANSWER_TIMEOUT, name.wait_for(|it| it.lookup_began.is_none())).await;
    let name = name.wait_for(|it| it.lookup_began.is_none() || !it.addresses.is_empty()).await;
    match &*name.map_err(io::Error::other)? {
        Name { addresses, failure, .. } if addresses.is_empty() => Err(io::Error::other(failure.clone())),
        Name { addresses, .. } => Ok(addresses.clone()),
    }
}

/// Begins a lookup unless one is running, and says when that began.
fn look_up(address: &str) -> io::Result<(watch::Receiver<Name>, Instant)> {
    let mut names = NAMES.lock();
    let name = names.entry(address.into()).or_default();
    if let Some(began) = name.borrow().lookup_began {
        return Ok((name.subscribe(), began));
    }
    let (address, began) = (address.to_owned(), Instant::now());
    std::thread::Builder::new().name("peer-lookup".into()).spawn(move || {
        let found = address.to_socket_addrs();
        NAMES.lock()[&address].send_modify(|name| {
            name.lookup_began = None;
            match found {
                Ok(found) => name.addresses = found.collect(),
                Err(error) => name.failure = error.to_string(),
            }
        });
    })?;
    name.send_modify(|name| name.lookup_began = Some(began));
    Ok((name.subscribe(), began))
}
