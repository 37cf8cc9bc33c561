//! Clocks that go wrong: any number of wall clocks at once, and the monotonic clock of any node.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use trellis_lattice::Key;
use trellis_mesh::NodeId;
use trellis_replica::RequestId;

use crate::dice::ms;
use crate::failure::{Checked, demand};
use crate::feature::Feature;
use crate::shape::REGIONS;
use crate::world::{self, Ailment, Trouble, World};

const HOUR: Duration = Duration::from_secs(3600);
const MAX_DEVICE_LEAD_SECONDS: i64 = 30;
const TIME_TO_HEAR_CLOCKS: Duration = ms(2000);

/// The one case in which no store can tell a young id from an old one: the clocks of all regions are ahead, and have
/// been since the founding. A right store would give an old id `id_expired` then, and that is final.
#[derive(Default)]
pub struct Misled {
    /// Until when a node may still have such readings.
    until: Duration,
    /// The latest id that was sent by then, as a Unix millisecond.
    newest_id: Option<u64>,
    /// When each id that was dated ahead was first sent.
    pub sent_early: BTreeMap<RequestId, u64>,
    /// The ids that got `id_expired` too early. Those of counters are in no history, so no checker sees that it is final.
    expired: BTreeSet<(Key, RequestId)>,
    /// The furthest that a clock of each region has been ahead.
    max_lead_micros: [u64; REGIONS.len()],
    /// The furthest that any clock has been behind.
    pub max_lag_micros: u64,
    common_leads: Vec<CommonLead>,
    /// The same for the clocks of a majority of the regions.
    majority_leads: Vec<CommonLead>,
    /// The regions in which a clock has been wrong. A vote outlasts its clock's correction for as long as a cut does.
    wrong_regions: BTreeSet<usize>,
}

/// A span in which every region's clock was at least so far ahead. All are in Unix microseconds.
struct CommonLead {
    span: Range<u64>,
    lead: u64,
}

impl Misled {
    /// Whether the id may have been given `id_expired` then, or a later one of its list may.
    pub fn covers(&self, id: RequestId) -> bool {
        Some(id.unix_millis()) <= self.newest_id
    }

    /// For a cluster that is restored from this one's backup. Its clocks are right, but an expired id stays expired.
    pub fn after_restore(&self) -> Self {
        Self { newest_id: self.newest_id, ..Self::default() }
    }

    pub fn note_expired(&mut self, key: &Key, id: RequestId) {
        self.expired.insert((key.clone(), id));
    }

    pub fn demand_unexpired(&self, key: &Key, id: RequestId) -> Checked {
        let name = (key.clone(), id);
        demand!(!self.expired.contains(&name), "an id that got `id_expired` was decided", "{name:?}");
        Ok(())
    }

    /// Devices whose clocks were seconds ahead may have had so many ids expired that their list refuses the times
    /// between those too. Ids from further ahead must hold up nobody.
    pub fn seconds_ahead_of(&self, unix_micros: u64) -> i64 {
        let ahead = |newest: u64| (newest + 1).saturating_sub(unix_micros / 1000).div_ceil(1000) as i64;
        self.newest_id.map(ahead).filter(|seconds| *seconds <= MAX_DEVICE_LEAD_SECONDS).unwrap_or(0)
    }
}

/// The median of the regions' leads. Where a region's nodes differ, it votes with any of them, by which are in reach.
fn possible_votes(regions: &[Vec<u64>], majority: usize) -> BTreeSet<u64> {
    let has_majority = |holds: &dyn Fn(&u64) -> bool| {
        regions.iter().filter(|leads| leads.iter().any(holds)).count() >= majority
    };
    let is_median = |lead: &u64| has_majority(&|it| it >= lead) && has_majority(&|it| it <= lead);
    regions.iter().flatten().copied().filter(is_median).collect()
}

const MAX_RIGHT_CLOCK_ERROR_MICROS: u64 = 10_000;

impl World {
    /// Sets some or all wall clocks wrong before the nodes first start, for up to most of the storm.
    pub fn begin_with_wrong_clocks(&mut self) -> Checked {
        let share = self.dice.one_of(&[0.5, 0.8, 1.0]);
        let nodes = self.shape.nodes().filter(|_| self.dice.chance(share)).collect();
        let span = self.dice.up_to(self.shape.storm);
        for trouble in self.wrong_clocks(nodes) {
            let id = self.begin(trouble)?;
            self.agenda.after(span, world::Event::Storm(super::Event::End(id)));
        }
        Ok(())
    }

    /// How far the node's wall clock is ahead.
    pub fn lead_micros(&self, node: NodeId) -> u64 {
        self.clock_of(node).system_micros.saturating_sub(self.unix_micros())
    }

    /// After any change of a wall clock.
    pub fn review_clocks(&mut self) {
        for node in self.shape.nodes() {
            let lead = self.lead_micros(node);
            let max = &mut self.misled.max_lead_micros[self.shape.region_of(node)];
            *max = lead.max(*max);
            let lag = self.unix_micros().saturating_sub(self.clock_of(node).system_micros);
            self.misled.max_lag_micros = lag.max(self.misled.max_lag_micros);
            if self.clock_of(node).system_micros.abs_diff(self.unix_micros()) > MAX_RIGHT_CLOCK_ERROR_MICROS {
                self.misled.wrong_regions.insert(self.shape.region_of(node));
            }
        }
        if self.misled.wrong_regions.len() > self.shape.regions - self.shape.majority() {
            let now = self.now().as_micros() as u64;
            self.history.setup.most_clocks_wrong_since_us.get_or_insert(now);
        }
        self.note_common_lead();
        let least = self.unix_micros() + self.shape.outcome_life.as_micros() as u64 / 2;
        let is_ahead =
            |region| self.shape.nodes_in(region).any(|node| self.clock_of(node).system_micros > least);
        if !(0..self.shape.regions).all(is_ahead) {
            self.misled.until = self.misled.until.min(self.now() + TIME_TO_HEAR_CLOCKS);
        } else if !self.is_founded {
            self.misled.until = Duration::MAX;
        }
    }

    fn note_common_lead(&mut self) {
        let leads_in =
            |region| Vec::from_iter(self.shape.nodes_in(region).map(|node| self.lead_micros(node)));
        let regions = Vec::from_iter((0..self.shape.regions).map(leads_in));
        let of_all = regions.iter().filter_map(|it| it.iter().copied().max()).min().unwrap_or(0);
        let (of_most, now) = (possible_votes(&regions, self.shape.majority()), self.unix_micros());
        let Misled { common_leads, majority_leads, .. } = &mut self.misled;
        for (leads, mut new) in [(common_leads, BTreeSet::from([of_all])), (majority_leads, of_most)] {
            for open in leads.iter_mut().filter(|it| it.span.end == u64::MAX) {
                if !new.remove(&open.lead) {
                    open.span.end = now + TIME_TO_HEAR_CLOCKS.as_micros() as u64;
                }
            }
            leads.extend(new.into_iter().map(|lead| CommonLead { span: now..u64::MAX, lead }));
        }
    }

    /// The Unix milliseconds that most regions' clocks have shown too early, up to this true one.
    pub fn times_shown_early(&self, until_millis: u64) -> impl Iterator<Item = Range<u64>> {
        let until = until_millis * 1000;
        let leads = self.misled.majority_leads.iter().filter(move |it| it.lead > 0 && it.span.start <= until);
        leads.map(move |it| (it.span.start + it.lead) / 1000..(it.span.end.min(until) + it.lead) / 1000)
    }

    /// If all clocks are ahead, that is the time, and an edit's id may expire by it. One from a time that neither they
    /// nor a device have shown is young once they are right again.
    pub fn was_old_by_all_clocks(&self, edit: RequestId) -> bool {
        let (born, life) = (edit.unix_millis() * 1000, self.shape.limits().unverified_id_life());
        let now = self.unix_micros();
        let device_lead =
            u64::from(self.shape.has(Feature::WrongDevices)) * MAX_DEVICE_LEAD_SECONDS as u64 * 1_000_000;
        self.misled.common_leads.iter().any(|CommonLead { span, lead }| {
            let is_skipped = span.end < now && (span.end + device_lead..span.start + lead).contains(&born);
            *lead > 0 && born + life.as_micros() as u64 <= span.end.min(now) + lead && !is_skipped
        })
    }

    /// Whether all clocks were ahead, and ran through the whole life of this id's outcome. A store may then have dropped it,
    /// though its time is yet to come.
    pub fn was_outlived_by_all_clocks(&self, id: RequestId) -> bool {
        let end = id.unix_millis() * 1000 + self.shape.outcome_life.as_micros() as u64;
        self.misled.common_leads.iter().any(|CommonLead { span, lead }| {
            (span.start + lead..span.end.min(self.unix_micros()) + lead).contains(&end)
        })
    }

    /// An id that is old by the right time needs no excuse, and may have been decided. The checker judges that one.
    pub fn is_early_expiry_excused(&self, id: RequestId) -> bool {
        let expires_millis = id.unix_millis() + self.shape.outcome_life.as_millis() as u64;
        self.misled.covers(id) && self.unix_micros() / 1000 < expires_millis
    }

    /// A restarted node cannot tell clocks that are ahead from a long time spent down. It goes by the last that it has
    /// heard of most regions' clocks, or else by its own as it is during the request.
    pub fn may_look_old_at(&self, node: NodeId, edit: RequestId, lead_when_sent: u64) -> bool {
        let mut leads = self.misled.max_lead_micros;
        let own = self.lead_micros(node).max(lead_when_sent);
        leads.sort_unstable();
        // A leap of its monotonic clock looks like a pause in which its wall clock was set back.
        let leapt = self.machine(node).process().map_or(0, |it| it.uptime.leapt.as_micros() as u64);
        let lead = own.max(leads[leads.len() - self.shape.majority()] + leapt);
        let expires_millis = edit.unix_millis() + self.shape.limits().unverified_id_life().as_millis() as u64;
        lead > 0 && expires_millis < (self.unix_micros() + lead) / 1000
    }

    pub fn note_id_sent(&mut self, id: RequestId) {
        let millis = self.unix_micros() / 1000;
        if millis < id.unix_millis() {
            self.misled.sent_early.entry(id).or_insert(millis);
        }
        if self.now() < self.misled.until {
            self.misled.newest_id = self.misled.newest_id.max(Some(id.unix_millis()));
        }
    }

    /// Leaps the monotonic clocks of the victim and perhaps of others, for good. Or else returns the troubles
    /// that set their wall clocks wrong, or that suspend them with their monotonic clocks standing still.
    pub fn leap_clocks(&mut self, victim: NodeId) -> Vec<Trouble> {
        // A node trusts its monotonic clock over a wall clock that seems to leap, so these mislead it too.
        self.history.setup.node_clocks_skewed = true;
        let share = self.dice.one_of(&[0.0, 0.5, 0.5, 1.0]);
        let nodes: Vec<_> =
            self.shape.nodes().filter(|node| *node == victim || self.dice.chance(share)).collect();
        match self.dice.within(0..=5) {
            0 | 1 => {
                let leap = self.some_leap(HOUR * 6);
                nodes.into_iter().for_each(|node| self.leap_uptime(node, leap));
                Vec::new()
            }
            2 => nodes.into_iter().map(|node| Trouble::Node(node, Ailment::Suspended)).collect(),
            _ => self.wrong_clocks(nodes),
        }
    }

    fn wrong_clocks(&mut self, nodes: Vec<NodeId>) -> Vec<Trouble> {
        self.history.setup.node_clocks_skewed = true;
        // One bad time server makes many clocks wrong in the same way, and then they outvote the rest.
        let common = Some(self.some_wrong_clock()).filter(|_| self.dice.chance(0.7));
        let wrong = |node| Trouble::Node(node, common.unwrap_or_else(|| self.some_wrong_clock()));
        nodes.into_iter().map(wrong).collect()
    }

    fn some_wrong_clock(&mut self) -> Ailment {
        let off = self.some_leap(HOUR * 24 * 40).as_micros() as i64;
        Ailment::WrongClock { ahead_micros: self.dice.one_of(&[off, off, -off]) }
    }

    /// Half of them are beyond every timer.
    fn some_leap(&mut self, longest: Duration) -> Duration {
        let shortest = self.dice.one_of(&[ms(100), HOUR * 2]);
        self.dice.span(shortest, longest)
    }
}

#[test]
fn the_regions_have_one_vote_unless_the_nodes_of_a_region_differ() {
    let votes = |regions: [Vec<u64>; 3]| Vec::from_iter(possible_votes(&regions, 2));
    assert_eq!(votes([vec![0], vec![40], vec![900]]), [40]);
    assert_eq!(votes([vec![0, 0], vec![0, 0], vec![7, 900]]), [0]);
    assert_eq!(votes([vec![0, 0], vec![40, 400], vec![900, 900]]), [40, 400]);
}
