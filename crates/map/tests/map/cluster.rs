//! A map, and the rules that every step of it must keep.

use std::collections::{BTreeMap, BTreeSet};

use trellis_map::{Change, ClusterMap, Member, Progress, Refusal, Standing};
use trellis_mesh::NodeId;

pub const REGIONS: [&str; 5] = ["west", "central", "north", "south", "east"];

const ALLOWANCE: usize = 1000;

pub struct Cluster {
    pub map: ClusterMap,
    /// How many seats have changed hands.
    pub moved: usize,
    /// The seats that have done so and not yet said that they are settled.
    unsettled: BTreeSet<(usize, usize)>,
    joined: usize,
}

pub fn member(number: usize, region: &str) -> Member {
    format!("n{number},{region},h{number}:1,h{number}:2,h{number}:3").parse().unwrap()
}

impl Cluster {
    pub fn found(regions: &[&str], shards: u32) -> Self {
        let founders: Vec<_> = regions.iter().enumerate().map(|(at, region)| member(at, region)).collect();
        let map = ClusterMap::found(&founders, shards);
        Self { map, moved: 0, unsettled: BTreeSet::new(), joined: regions.len() }
    }

    pub fn apply(&mut self, change: Change) -> Result<bool, Refusal> {
        self.map = self.map.draft();
        self.map.apply(&change)
    }

    pub fn join(&mut self, region: &str) -> NodeId {
        let member = member(self.joined, region);
        self.joined += 1;
        assert_eq!(self.apply(Change::Join(member.clone())), Ok(true));
        self.map.node_named(&member.name).unwrap()
    }

    /// One step, in which the nodes for which `speaks` holds have done all that they were asked.
    pub fn step(&mut self, speaks: impl Fn(NodeId) -> bool) -> bool {
        let mut heard = BTreeMap::<NodeId, Progress>::new();
        for &node in self.map.members.keys() {
            heard.entry(node).or_default().is_empty = self.map.standing(node) == Standing::Leaving;
        }
        for shard in self.map.shard_ids() {
            for tenant in self.map.tenants(shard) {
                let news = (shard, tenant.since);
                if let Some(successor) = tenant.successor {
                    heard.entry(successor).or_default().ready.insert(news, Default::default());
                }
                for &predecessor in &tenant.predecessors {
                    heard.entry(tenant.node).or_default().settled.insert(news);
                    heard.entry(predecessor).or_default().handed_over.insert(news);
                }
            }
        }
        heard.retain(|&node, _| speaks(node) && !self.map.standing(node).is_absent());
        self.unsettled.retain(|&(shard, seat)| !heard.contains_key(&self.map.shards[shard][seat].node));

        let mut next = self.map.draft();
        let stepped = next.advance(&heard, &mut { ALLOWANCE });
        for (shard, (before, after)) in self.map.shards.iter().zip(&next.shards).enumerate() {
            for (seat, (before, after)) in before.iter().zip(after).enumerate() {
                assert_eq!(next.members[&after.node].region, next.regions[seat], "a replica in each region");
                assert_ne!(after.successor, Some(after.node));
                if before.node != after.node {
                    assert_eq!((before.successor, after.since), (Some(after.node), next.epoch), "copy first");
                    self.unsettled.insert((shard, seat));
                    let is_alone = self.unsettled.range((shard, 0)..(shard + 1, 0)).count() == 1;
                    let had_no_vote = before.succession.is_some() || next.destroyed.contains(&before.node);
                    assert!(is_alone || had_no_vote, "one vote at a time");
                    self.moved += 1;
                }
                for left in before.predecessors.iter().filter(|node| !after.predecessors.contains(node)) {
                    let is_back = after.node == *left;
                    assert!(
                        heard.contains_key(left) || next.destroyed.contains(left) || is_back,
                        "hand over first"
                    );
                }
            }
        }
        self.map = next;
        stepped
    }

    pub fn come_to_rest(&mut self) {
        while self.step(|_| true) {}
        assert!(self.map.is_at_rest());
        let shares = self.map.shares();
        for seat in self.map.seats() {
            let active = self.map.active(seat);
            let mean = self.map.shards.len() as f64 / active.len() as f64;
            let seats = || active.iter().map(|node| shares[node].seats);
            assert_eq!(seats().sum::<usize>(), self.map.shards.len(), "only active nodes have seats");
            let fullest = seats().max().unwrap() as f64;
            assert!(fullest <= (1.2 * mean).max(mean.ceil()), "{fullest} shards where the mean is {mean}");
        }
    }

    pub fn most_neighbours(&self) -> usize {
        self.map.members.keys().map(|&node| self.map.neighbours(node).len()).max().unwrap()
    }
}
