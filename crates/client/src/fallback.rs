//! Regions share the lists of a failed one, if they are about as near as each other.
//!
//! The next nearest alone would get twice its usual calls, and shed them while the others had room.

use std::time::Duration;

/// Beyond half as far again. Sharing ends at twice this, or sessions would roam on noise.
const MARGIN: Duration = Duration::from_millis(10);

/// A region, as one client finds it.
#[derive(Clone, PartialEq)]
pub(crate) struct Ranked {
    pub name: String,
    /// The rank of the nearest region that it shares with, or else its own.
    pub tier: usize,
}

/// `regions` come nearest first, with their round trips as far as those are known.
pub(crate) fn into_tiers(regions: Vec<(Duration, String)>, before: &[Ranked]) -> Vec<Ranked> {
    let tier_before = |name: &str| before.iter().find(|it| it.name == name).map(|it| it.tier);
    let mut tier = 0;
    let rank = |(rank, (distance, name)): (usize, &(Duration, String))| {
        let (nearest, nearest_name) = &regions[tier];
        let margin = MARGIN * (1 + u32::from(tier_before(name) == tier_before(nearest_name)));
        if *distance == Duration::MAX || distance.saturating_sub(*nearest) >= *nearest / 2 + margin {
            tier = rank;
        }
        Ranked { name: name.clone(), tier }
    };
    regions.iter().enumerate().map(rank).collect()
}

impl Ranked {
    /// A shard tries its regions in this order. A list's claims are slower while two regions use it, so clients that rank
    /// the regions of a tier differently must still choose alike.
    pub fn order_for(&self, shard: usize) -> (usize, u32) {
        (self.tier, trellis_api::shard_of(&format!("{shard}/{}", self.name), u32::MAX))
    }
}

#[test]
fn regions_share_if_they_are_about_as_near_and_noise_does_not_end_that() {
    let names = ["west", "central", "north", "south", "east"];
    let mut ranked = Vec::from_iter((0..5).map(|tier| Ranked { name: names[tier].into(), tier }));
    let mut tiers = |millis: [u64; 5]| {
        let regions = millis.map(Duration::from_millis).into_iter().zip(names.map(String::from));
        ranked = into_tiers(regions.collect(), &ranked);
        Vec::from_iter(ranked.iter().map(|it| it.tier))
    };
    assert_eq!(tiers([1, 60, 105, 120, 150]), [0, 1, 2, 2, 2]);
    assert_eq!(tiers([1, 60, 80, 120, 150]), [0, 1, 1, 3, 3]);
    assert_eq!(tiers([1, 60, 105, 120, 150]), [0, 1, 1, 3, 3]);
    assert_eq!(tiers([1, 75, 90, 100, 120]), [0, 1, 1, 1, 1]);
}
