//! Which node gets a call: the list's replica in the preferred region, or else its nearest replica that is alive.
//!
//! Any node takes any request, so a stale map or a poor choice costs a hop and never an answer.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::sync::mpsc;
use trellis_api::{Access, Error, ErrorCode, Map, shard_of};

use crate::Options;
use crate::discovery::ask_for_map;
use crate::fallback::{Ranked, into_tiers};
use crate::link::{Carriage, Event, Link, State};

/// In a larger cluster, only one node in each region is dialled before a call needs it.
const DIAL_ALL_UP_TO: usize = 32;
/// A region must be nearer by this much to displace another, or sessions would roam on noise.
const NEARER_BY: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Route {
    /// The client's own region, and the next nearest when that one fails. Those that are about as near share its lists.
    #[default]
    Nearest,
    /// The same, for a caller who stands in this region.
    Near(Arc<str>),
    /// This region's replica and no other.
    Region(Arc<str>),
    /// The node of this name and no other.
    Node(Arc<str>),
}

/// A client that was made before its cluster was founded takes the first id that it hears.
pub(crate) fn supersedes(new: &Map, old: &Map) -> bool {
    if new.cluster == old.cluster { new.epoch > old.epoch } else { old.cluster.is_empty() }
}

pub(crate) struct Router {
    /// Every node ever named by a map, so that an index stays valid.
    pub links: Vec<Link>,
    pub map: Map,
    /// The link of each member of `map`.
    member_links: Vec<usize>,
    /// The links of each shard's replicas, in the order in which they [stand in](crate::fallback) for the preferred one.
    shard_links: Vec<SmallVec<[usize; 5]>>,
    /// Nearest first.
    regions: Vec<Ranked>,
    home: Option<String>,
    pub access: Access,
    carriage: Carriage,
    pub events: mpsc::Sender<Event>,
}

impl Router {
    pub fn new(map: Map, options: &Options, events: mpsc::Sender<Event>) -> Self {
        let (links, member_links, shard_links, regions) = Default::default();
        let (home, access) = (options.region.clone(), options.access.clone());
        let leaves_lists_encoded = options.leaves_lists_encoded && options.observer.is_none();
        let carriage = Carriage { carrier: options.carrier.clone(), leaves_lists_encoded };
        let mut router = Self {
            links,
            map: Map::default(),
            member_links,
            shard_links,
            regions,
            home,
            access,
            carriage,
            events,
        };
        router.adopt(map);
        router
    }

    /// Takes a new map, and returns the links of the members that have left.
    pub fn adopt(&mut self, map: Map) -> Vec<usize> {
        // Until round trips say otherwise, the region that we were pointed at is the nearest.
        let pointed_at = map.members.get(map.answered_by as usize);
        for member in pointed_at.into_iter().chain(&map.members) {
            if self.region(&member.region).is_none() {
                self.regions.push(Ranked { name: member.region.clone(), tier: self.regions.len() });
            }
        }
        let mut left = std::mem::take(&mut self.member_links);
        // A connection names its cluster, so none serves another.
        let is_same_cluster = std::mem::replace(&mut self.map.cluster, map.cluster.clone()) == map.cluster;
        for (index, member) in map.members.iter().enumerate() {
            let kept =
                left.iter().copied().find(|&link| is_same_cluster && *self.links[link].member == *member);
            let link = kept.unwrap_or_else(|| {
                self.links.push(Link::new(member.clone()));
                self.links.len() - 1
            });
            self.member_links.push(link);
            let first_of_region = map.members[..index].iter().all(|other| other.region != member.region);
            if first_of_region || map.members.len() <= DIAL_ALL_UP_TO {
                self.open(link);
            }
        }
        left.retain(|link| !self.member_links.contains(link));
        self.map = map;
        self.sort_replicas();
        left
    }

    /// The map of the other cluster at this link, if that answers in most regions, as after a restore in place.
    /// A rehearsal at a dead member's address, or a forgotten node, is only one.
    pub fn successor(&self, link: usize) -> Option<Map> {
        let foreign = self.links[link].foreign.as_ref()?;
        let members = || self.member_links.iter().map(|&link| &self.links[link]);
        let agrees = |link: &&Link| link.foreign.as_ref().is_some_and(|map| map.cluster == foreign.cluster);
        let all: HashSet<_> = members().map(|link| &link.member.region).collect();
        let moved: HashSet<_> = members().filter(agrees).map(|link| &link.member.region).collect();
        (2 * moved.len() > all.len()).then(|| foreign.clone())
    }

    /// Asks a live node for the map in the background. If none is, all may have moved, so it asks the `seeds`.
    pub fn refresh_map(&self, turn: usize, seeds: &Arc<[String]>) {
        let live: Vec<_> = self.links.iter().filter(|link| link.state() == State::Live).collect();
        let stream = live.get(turn % live.len().max(1)).and_then(|link| link.stream.as_ref());
        let (streams, events) = (stream.map(|it| it.others.clone()), self.events.clone());
        let (seeds, access) = (seeds.clone(), self.access.clone());
        tokio::spawn(async move {
            let event = match streams {
                Some(streams) => streams.open(ask_for_map).await.ok().map(|(map, _)| Event::Map(map)),
                None => match crate::fetch_map(&seeds, &access).await {
                    Ok(map) => Some(Event::Map(map)),
                    Err(error) => (error.code() == ErrorCode::Unauthenticated).then_some(Event::ShutOut),
                },
            };
            if let Some(event) = event {
                let _ = events.send(event).await;
            }
        });
    }

    fn region(&self, name: &str) -> Option<&Ranked> {
        self.regions.iter().find(|region| region.name == name)
    }

    /// A region that fails keeps its rank. Otherwise the next would become the preferred one, and get all its lists.
    pub fn rank_regions(&mut self) {
        let distance = |region: &str| {
            let links = self.member_links.iter().map(|&link| &self.links[link]);
            let measured = links.filter(|link| link.member.region == region).filter_map(Link::distance).min();
            if self.home.as_deref() == Some(region) { None } else { Some(measured.unwrap_or(Duration::MAX)) }
        };
        let mut ranked: Vec<_> =
            self.regions.iter().map(|region| (distance(&region.name), region.name.clone())).collect();
        for sorted in 1..ranked.len() {
            for at in (1..=sorted).rev() {
                if ranked[at].0.map(|distance| distance.saturating_add(NEARER_BY)) < ranked[at - 1].0 {
                    ranked.swap(at, at - 1);
                }
            }
        }
        let ranked = ranked.into_iter().map(|(distance, name)| (distance.unwrap_or_default(), name));
        let ranked = into_tiers(ranked.collect(), &self.regions);
        if ranked != self.regions {
            self.regions = ranked;
            self.sort_replicas();
        }
    }

    fn sort_replicas(&mut self) {
        let sorted = self.map.shards.iter().enumerate().map(|(number, shard)| {
            let links =
                shard.replicas.iter().filter_map(|&member| self.member_links.get(member as usize).copied());
            let mut links: SmallVec<[usize; 5]> = links.collect();
            links.sort_by_cached_key(|&link| {
                self.region(&self.links[link].member.region).map(|region| region.order_for(number))
            });
            links
        });
        self.shard_links = sorted.collect();
    }

    /// Whether the nodes that most calls will go to have been tried.
    pub fn is_settled(&self) -> bool {
        let mut needed = self
            .links
            .iter()
            .filter(|link| self.home.as_ref().is_none_or(|home| link.member.region == *home));
        needed.all(|link| link.state() != State::Opening)
    }

    pub fn replace_access(&mut self, access: Access) {
        self.access = access;
        for link in &mut self.links {
            (link.is_outdated, link.is_shut_out) = (true, false);
        }
    }

    pub fn redial(&mut self, link: usize) {
        let (access, cluster) = (self.access.clone(), self.map.cluster.clone());
        self.links[link].redial(link, access, cluster, self.carriage.clone(), self.events.clone());
    }

    fn open(&mut self, link: usize) {
        if self.links[link].state() == State::Unopened {
            self.redial(link);
        }
    }

    /// Refuses a route that names no member of the cluster.
    pub fn check(&self, route: &Route) -> Result<(), Error> {
        let (known, kind, name) = match route {
            Route::Nearest => return Ok(()),
            Route::Near(name) | Route::Region(name) => (self.region(name).is_some(), "region", name),
            Route::Node(name) => (self.map.members.iter().any(|member| *member.name == **name), "node", name),
        };
        if known {
            return Ok(());
        }
        let names: Vec<_> =
            self.map.members.iter().map(|member| format!("{} ({})", member.name, member.region)).collect();
        Err(Error::new(
            ErrorCode::Invalid,
            format!("there is no {kind} {name}; the nodes are {}", names.join(", ")),
        ))
    }

    /// The links that `route` allows for `list`, best first.
    pub fn candidates(&self, list: &str, route: &Route) -> SmallVec<[usize; 5]> {
        let in_region = |link: &usize, region: &str| self.links[*link].member.region == region;
        let mut links = match self.shard_links.len() as u32 {
            0 => self.member_links.iter().copied().collect(),
            shards => self.shard_links[shard_of(list, shards) as usize].clone(),
        };
        let mut prefer = |region: &str| {
            if let Some(at) = links.iter().position(|link| in_region(link, region)) {
                links[..=at].rotate_right(1);
            }
        };
        match route {
            Route::Nearest => self.regions.iter().take(1).for_each(|nearest| prefer(&nearest.name)),
            Route::Near(region) => prefer(region),
            Route::Region(region) => links.retain(|link| in_region(link, region)),
            Route::Node(name) => {
                let named =
                    self.member_links.iter().copied().filter(|&link| *self.links[link].member.name == **name);
                links = named.collect();
            }
        }
        links
    }

    /// Whether most of the replicas that `route` allows for `list` are live, and not too busy.
    pub fn has_room(&self, list: &str, route: &Route) -> bool {
        let candidates = self.candidates(list, route);
        let links = candidates.iter().map(|&link| &self.links[link]);
        2 * links.filter(|link| link.state() == State::Live && !link.ramp.is_busy()).count()
            > candidates.len()
    }

    /// For a call that `link` has shed or been slow with. It is a guest if its own node was too busy for it.
    pub fn note_if_guest(&mut self, link: usize, list: &str, route: &Route) {
        let home = self.candidates(list, route).first().copied();
        if home.is_some_and(|home| home != link && self.links[home].ramp.is_relieved()) {
            self.links[link].ramp.note_failed_guest();
        }
    }

    /// The best live link that is not in `avoid`. `None` means that the call has to wait.
    pub fn choose(&mut self, list: &str, route: &Route, avoid: &[usize]) -> Option<usize> {
        let mut warming = None;
        for link in self.candidates(list, route).into_iter().filter(|link| !avoid.contains(link)) {
            match self.links[link].state() {
                State::Live if self.links[link].ramp.admits(list) => return Some(link),
                State::Live => warming = warming.or(Some(link)),
                State::Down => {}
                // The first dial ends in moments, and is a smaller price than a trip to another region.
                State::Unopened | State::Opening => {
                    self.open(link);
                    return warming;
                }
            }
        }
        warming
    }
}

#[cfg(test)]
mod tests {
    use trellis_api::{Member, Shard};

    use super::*;

    const REGIONS: [&str; 5] = ["west", "central", "north", "south", "east"];
    const SHARDS: usize = 1024;

    /// For each shard, the region that a client with these round trips tries after the one that has failed.
    fn stand_ins(millis: [u64; 5], route: &Route, failed: usize) -> Vec<usize> {
        let member = |name: &str| Member { name: name.into(), region: name.into(), ..Member::default() };
        let shards = vec![Shard { replicas: (0..5).collect() }; SHARDS];
        let map = Map { members: REGIONS.map(member).into(), shards, ..Map::default() };
        let (mut router, now) =
            (Router::new(map, &Options::default(), mpsc::channel(1).0), std::time::Instant::now());
        for (link, millis) in router.links.iter_mut().zip(millis) {
            link.health.pinged(now);
            link.health.ping_answered(now + Duration::from_millis(millis));
        }
        router.rank_regions();
        router.redial(failed);
        router.rank_regions();
        let mut stand_ins = vec![usize::MAX; SHARDS];
        for list in (0..20 * SHARDS).map(|number| number.to_string()) {
            let links = router.candidates(&list, route);
            assert_eq!(links[0], failed);
            stand_ins[shard_of(&list, SHARDS as u32) as usize] = links[1];
        }
        assert!(!stand_ins.contains(&usize::MAX));
        stand_ins
    }

    /// A fixed hash deals the shards out, so the shares are the same in every run.
    #[tokio::test]
    async fn the_lists_of_a_failed_region_go_to_all_that_are_about_as_near_however_long_it_stays_down() {
        for (millis, route, failed, due) in [
            ([1, 60, 80, 120, 150], Route::Nearest, 0, [0., 50., 50., 0., 0.]),
            ([120, 100, 90, 1, 75], Route::Nearest, 3, [25., 25., 25., 0., 25.]),
            ([1; 5], Route::Near("north".into()), 2, [25., 25., 0., 25., 25.]),
        ] {
            let stand_ins = stand_ins(millis, &route, failed);
            // All shards, and then those of each of a node's four workers.
            for (first, step, points) in [(0, 1, 4.), (0, 4, 7.5), (1, 4, 7.5), (2, 4, 7.5), (3, 4, 7.5)] {
                for (region, due) in due.into_iter().enumerate() {
                    let shards = stand_ins[first..].iter().step_by(step).filter(|it| **it == region).count();
                    let share = 100. * (shards * step) as f64 / SHARDS as f64;
                    assert!(
                        (share - due).abs() <= f64::min(points, due),
                        "{millis:?}: {region} has {share}%"
                    );
                }
            }
        }
    }

    #[tokio::test]
    async fn clients_that_rank_the_sharing_regions_differently_choose_alike() {
        let choices = |millis| stand_ins(millis, &Route::Nearest, 0);
        assert_eq!(choices([1, 60, 80, 120, 150]), choices([1, 80, 60, 150, 120]));
        for millis in [[1, 120, 105, 90, 75], [1, 90, 120, 75, 105], [1, 105, 75, 120, 90]] {
            assert_eq!(choices(millis), choices([1, 75, 90, 105, 120]));
        }
    }
}
