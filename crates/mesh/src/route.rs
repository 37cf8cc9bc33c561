//! Routes around links that are dead, one-way, flapping, lossy or slow, or that carry only heartbeats.
//!
//! Nothing is advertised while links work. A node that doubts its link to a neighbour lists it as *wanted*
//! in its heartbeats, and every neighbour with a route answers with an *offer* of that whole path. Those may
//! be relayed in turn, so reach is transitive. Every link on them works both ways, so it is symmetric wherever the
//! relays have both ends for neighbours. A frame carries its path and cannot loop.
//!
//! Offers alone would keep a dead node in reach until the last relay had timed out and said so. So an offer
//! carries the node's latest pulse, and counts only while that advances. A dead node then times out as if no
//! relays existed, while a node behind a dead link never does.
//!
//! Only a node's neighbours can be reached or relay. The replicas of a shard are all each other's neighbours,
//! so whichever of them are connected at all find each other, unless the way round takes seconds. While one is out
//! of reach, a few spare relays become neighbours too.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::NodeId;
use crate::blockages::Way;
use crate::heartbeat::{Offer, micros};
use crate::neighbour::Neighbour;
use crate::quality::COST_OF_LOSING_HALF;

/// Enough for seven regions in a row.
pub const MOST_RELAYS: usize = 5;

/// Word that a relay has lost its target is as slow as the route, and a cut must be known within three seconds.
const SLOWEST_RELAYED: Duration = Duration::from_secs(2);

const COST_OF_RELAY: Duration = Duration::from_millis(5);
const COST_OF_AILING_RELAY: Duration = Duration::from_millis(500);
/// Frames overtake each other when a route changes, so a new one must be clearly better.
const COST_OF_CHANGE: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub relays: Vec<NodeId>,
    pub round_trip: Duration,
    /// Summed over its links.
    cost_of_loss: Duration,
    /// No link on it has been coming and going, and the other end can find it too.
    pub steady: bool,
    /// A link on it may carry only heartbeats. That is no mark against its other end's health.
    pub is_blocked: bool,
}

/// The best route from `own` to its neighbour `to`.
pub(crate) fn choose(
    now: Duration,
    own: NodeId,
    (to, target): (NodeId, &Neighbour),
    neighbours: &BTreeMap<NodeId, Neighbour>,
) -> Option<Route> {
    let direct = target.link.is_up().then(|| Route {
        relays: Vec::new(),
        round_trip: target.link.round_trip(),
        cost_of_loss: target.link.quality().cost_of_loss(),
        steady: target.link.is_steady(now),
        is_blocked: target.is_blocked(),
    });
    // Queues make heartbeats late too. A way round one of several full links would only fill two others.
    let is_crowded = || {
        let mut full = neighbours.values().filter(|it| now < it.crowded_until);
        target.link.is_up()
            && !target.is_blocked()
            && !target.link.quality().is_lossy()
            && full.nth(1).is_some()
    };
    if target.is_clear(now) || now >= target.alive_until || is_crowded() {
        return direct;
    }
    // A path through a node that we can ask ourselves is needlessly long, or older than that node's own word.
    let is_detour = |node: &NodeId| {
        *node == own || *node == to || neighbours.get(node).is_some_and(|near| near.is_clear(now))
    };
    // A relay offers routes only to its own neighbours, so the target may have no way back past a stranger to this
    // node. If it passed for well, a leader that can answer nobody would keep its followers for ever.
    let leads_back =
        |relays: &[NodeId]| relays.iter().all(|node| neighbours.get(node).is_some_and(|it| it.chosen));
    let relayed =
        neighbours.iter().filter(|(id, relay)| **id != to && relay.link.is_up()).filter_map(|(id, relay)| {
            let offer = relay.offers.iter().find(|offer| offer.to == to)?;
            (!offer.relays.iter().any(is_detour)).then(|| Route {
                relays: [*id].iter().chain(&offer.relays).copied().collect(),
                round_trip: relay.link.round_trip() + Duration::from_micros(offer.round_trip_micros.into()),
                cost_of_loss: relay.link.quality().cost_of_loss()
                    + Duration::from_millis(offer.cost_of_loss_millis.into()),
                steady: offer.steady && relay.link.is_steady(now) && leads_back(&offer.relays),
                is_blocked: relay.is_blocked() || offer.is_blocked,
            })
        });
    let relayed = relayed.filter(|route| route.round_trip <= SLOWEST_RELAYED);
    direct.into_iter().chain(relayed).min_by_key(|route| {
        let relay_cost = |node| match neighbours.get(node) {
            Some(relay) if relay.ailing => COST_OF_AILING_RELAY,
            _ => COST_OF_RELAY,
        };
        let in_use = target.route.as_ref().is_some_and(|used| used.relays == route.relays);
        let change = if in_use { Duration::ZERO } else { COST_OF_CHANGE };
        let cost = route.round_trip + route.cost_of_loss + route.relays.iter().map(relay_cost).sum() + change;
        (Rank::of(route, cost, target, now), cost)
    })
}

/// What counts before a route's cost. Less is better, and earlier fields weigh more.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Usual {
        is_unsteady: bool,
        is_blocked: bool,
    },
    /// Some way to the target has carried only heartbeats, so they no longer say which way is best.
    Searching {
        /// Frames between two other nodes have already failed on one of its links.
        is_hopeless: bool,
        blocked_until: Option<Duration>,
        relays: usize,
        is_unfit: bool,
        /// Both ends must try the same way at the same time, and their measures of cost differ.
        way: Way,
    },
}

impl Rank {
    fn of(route: &Route, cost: Duration, target: &Neighbour, now: Duration) -> Self {
        if target.blockages.is_empty() {
            return Self::Usual { is_unsteady: !route.steady, is_blocked: route.is_blocked };
        }
        let way = Way::through(&route.relays);
        Self::Searching {
            is_hopeless: way != Way::DIRECT && route.is_blocked,
            blocked_until: match route.cost_of_loss >= COST_OF_LOSING_HALF {
                true => target.blockages.until_if_lossy(way, now),
                false => target.blockages.until(way),
            },
            relays: route.relays.len(),
            is_unfit: !route.steady || cost >= COST_OF_AILING_RELAY,
            way,
        }
    }
}

/// What this node can offer `asker` as a route to `to`.
pub(crate) fn offer(asker: NodeId, to: NodeId, target: &Neighbour) -> Option<Offer> {
    let route = target.route.as_ref()?;
    if route.relays.len() >= MOST_RELAYS || route.relays.contains(&asker) {
        return None;
    }
    Some(Offer {
        to,
        relays: route.relays.clone(),
        round_trip_micros: u32::try_from(micros(route.round_trip)).unwrap_or(u32::MAX),
        cost_of_loss_millis: u16::try_from(route.cost_of_loss.as_millis()).unwrap_or(u16::MAX),
        steady: route.steady,
        is_blocked: route.is_blocked,
        pulse: target.pulse?,
        ailing: target.ailing,
    })
}
