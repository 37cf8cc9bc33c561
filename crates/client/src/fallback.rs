//! Two regions share the lists of a failed one, if they are about as near as each other.
//!
//! The next nearest alone would get twice its usual calls, and shed them while the others had room.

use std::time::Duration;

/// Beyond half as far again. Sharing ends at twice this, or sessions would roam on noise.
const MARGIN: Duration = Duration::from_millis(10);

/// Whether the second and the third region should share, given whether they do.
pub(crate) fn should_share(second: Duration, third: Duration, shares: bool) -> bool {
    third.saturating_sub(second) < second / 2 + MARGIN * (1 + u32::from(shares))
}

/// Whether this shard tries the third region before the second. A list's claims are slower while two regions use it, so
/// clients that rank those two differently must still choose alike.
pub(crate) fn prefers_third(shard: usize, second: &str, third: &str) -> bool {
    // Not by its lowest bit, which would leave half of a node's workers out.
    (shard.count_ones() % 2 == 1) == (second < third)
}

#[test]
fn regions_share_if_they_are_about_as_near_and_noise_does_not_end_that() {
    let at = |third, shares| should_share(Duration::from_millis(60), Duration::from_millis(third), shares);
    assert_eq!([at(80, false), at(105, false), at(105, true), at(120, true)], [true, false, true, false]);
}

#[test]
fn each_takes_half_of_the_shards_whichever_seems_nearer() {
    assert_eq!((0..1024).step_by(4).filter(|shard| prefers_third(*shard, "central", "north")).count(), 128);
    assert!(
        (0..1024).all(|it| prefers_third(it, "central", "north") != prefers_third(it, "north", "central"))
    );
}
