//! Which node is where, and the routes between their regions.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use super::{RoundTrips, Traffic};

pub struct Endpoint {
    pub name: String,
    pub region: String,
    pub address: SocketAddr,
}

/// One direction between two regions.
pub struct Route {
    pub from: String,
    pub to: String,
    /// Numbers the pairs of regions from 0, and is the same for both directions.
    pub pair: usize,
    pub delay: Duration,
    pub bytes: AtomicU64,
}

/// The ends of a connection, the dialler first, and the route that leads away from each.
pub struct Path {
    pub ends: [Arc<Endpoint>; 2],
    pub routes: [Arc<Route>; 2],
}

pub struct Directory {
    round_trips: RoundTrips,
    entries: Mutex<Entries>,
}

#[derive(Default)]
struct Entries {
    by_name: HashMap<String, Arc<Endpoint>>,
    by_address: HashMap<SocketAddr, Arc<Endpoint>>,
    regions: Vec<String>,
    routes: Vec<Arc<Route>>,
}

impl Directory {
    pub fn new(round_trips: RoundTrips) -> Self {
        Self { round_trips, entries: Mutex::default() }
    }

    pub fn register(&self, name: &str, region: &str, address: SocketAddr) {
        let entries = &mut *self.entries();
        let endpoint = Arc::new(Endpoint { name: name.to_owned(), region: region.to_owned(), address });
        entries.by_name.insert(name.to_owned(), endpoint.clone());
        entries.by_address.insert(address, endpoint);
        if entries.regions.iter().any(|known| known == region) {
            return;
        }
        entries.regions.push(region.to_owned());
        for other in &entries.regions {
            let pair = entries.routes.last().map_or(0, |route| route.pair + 1);
            let delay = self.round_trips.between(region, other) / 2;
            let route = |from: &str, to: &str| {
                Arc::new(Route { from: from.into(), to: to.into(), pair, delay, bytes: AtomicU64::new(0) })
            };
            entries.routes.push(route(region, other));
            if other != region {
                entries.routes.push(route(other, region));
            }
        }
    }

    pub fn path(&self, dialler: &str, target: SocketAddr) -> Option<Path> {
        let entries = self.entries();
        let ends = [entries.by_name.get(dialler)?.clone(), entries.by_address.get(&target)?.clone()];
        let route = |from: &Endpoint, to: &Endpoint| {
            entries.routes.iter().find(|route| route.from == from.region && route.to == to.region).cloned()
        };
        Some(Path { routes: [route(&ends[0], &ends[1])?, route(&ends[1], &ends[0])?], ends })
    }

    pub fn knows(&self, node_or_region: &str) -> bool {
        let entries = self.entries();
        entries.by_name.contains_key(node_or_region) || entries.regions.iter().any(|r| r == node_or_region)
    }

    pub fn regions(&self) -> Vec<String> {
        self.entries().regions.clone()
    }

    pub fn traffic(&self) -> Vec<Traffic> {
        let traffic = |route: &Arc<Route>| Traffic {
            from: route.from.clone(),
            to: route.to.clone(),
            bytes: route.bytes.load(Ordering::Relaxed),
        };
        self.entries().routes.iter().map(traffic).collect()
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().expect("nothing panics while holding the directory")
    }
}
