//! Forty million households in no memory at all: each one's regions and first items follow from the seed.

use anyhow::{Context, Result};
use compact_str::CompactString;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, LogNormal, Zipf};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::names::{self, Owner};
use crate::scenario::Scenario;

pub const MOST_QUANTITY: i32 = 9;
/// How many items the members in a household's second region keep on its list.
const AWAY_ITEMS: u16 = 2;
/// If there are more households than lists, one list in so many is a busy household's own. The rest are lent.
const ONE_OWN_LIST_IN: u32 = 10;
/// A list keeps the ids of no more.
const MAX_PAST_EDITS: f64 = 1e6;

/// An index into the scenario's regions.
pub type Region = u8;

/// The members of one household who are in one region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Side {
    /// Also its rank: household 0 is the busiest.
    pub household: u32,
    pub region: Region,
    pub owner: Owner,
}

/// Keeps the draws for different questions apart.
#[derive(Clone, Copy)]
pub enum Purpose {
    Tag,
    Home,
    Spanning,
    Away,
    Size,
    Quantity,
    Part,
    Audit,
    Races,
    Traffic,
    Faults,
    Auditors,
    Lending,
    Borrower,
    Aging,
}

pub struct Population {
    /// Of the lists.
    pub count: u32,
    households: u32,
    /// The households below this have the lists of their own numbers.
    with_own_lists: u32,
    seed: u64,
    shares: Vec<f64>,
    spanning: f64,
    away: f64,
    popularity: Zipf<f64>,
    zipf: f64,
    past_edits_of_busiest: f64,
    sizes: LogNormal<f64>,
    most_items: u16,
}

impl Population {
    pub fn new(scenario: &Scenario, seed: u64) -> Result<Self> {
        let lists = &scenario.lists;
        let households = lists.households.unwrap_or(lists.count);
        Ok(Self {
            count: lists.count,
            households,
            with_own_lists: if households > lists.count { lists.count / ONE_OWN_LIST_IN } else { households },
            seed,
            shares: scenario.regions.iter().map(|region| region.share).collect(),
            spanning: lists.spanning,
            away: scenario.sessions.away,
            popularity: Zipf::new(f64::from(households), lists.zipf).context("lists.zipf")?,
            zipf: lists.zipf,
            past_edits_of_busiest: match lists.past_edits {
                0.0 => 0.0,
                all => all / (1..=households).map(|rank| f64::from(rank).powf(-lists.zipf)).sum::<f64>(),
            },
            sizes: LogNormal::new(lists.median_items.ln(), lists.items_sigma).context("lists.items_sigma")?,
            most_items: lists.most_items,
        })
    }

    pub fn hash(&self, purpose: Purpose, key: u64) -> u64 {
        xxh3_64_with_seed(&(u128::from(key) << 8 | purpose as u128).to_le_bytes(), self.seed)
    }

    /// Uniform in 0..1.
    pub fn fraction(&self, purpose: Purpose, household: u32) -> f64 {
        (self.hash(purpose, household.into()) >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Goes into the name of every list, so that each seed has lists of its own.
    pub fn tag(&self) -> u32 {
        self.hash(Purpose::Tag, 0) as u32 & 0xff_ffff
    }

    pub fn list_name(&self, household: u32) -> CompactString {
        names::list(self.tag(), household)
    }

    pub fn home(&self, household: u32) -> Side {
        Side {
            household,
            region: self.region_at(self.fraction(Purpose::Home, household), None),
            owner: Owner::Home,
        }
    }

    pub fn away(&self, household: u32) -> Option<Side> {
        (self.fraction(Purpose::Spanning, household) < self.spanning).then(|| {
            let region =
                self.region_at(self.fraction(Purpose::Away, household), Some(self.home(household).region));
            Side { household, region, owner: Owner::Away }
        })
    }

    fn region_at(&self, fraction: f64, except: Option<Region>) -> Region {
        let mut left = fraction * (1.0 - except.map_or(0.0, |region| self.shares[usize::from(region)]));
        let mut found = 0;
        for region in (0..self.shares.len() as Region).filter(|region| Some(*region) != except) {
            found = region;
            left -= self.shares[usize::from(region)];
            if left < 0.0 {
                break;
            }
        }
        found
    }

    /// How many items the side keeps on the list. A home side's are loaded beforehand.
    pub fn size(&self, side: Side) -> u16 {
        if side.owner != Owner::Home {
            return AWAY_ITEMS;
        }
        let mut rng = SmallRng::seed_from_u64(self.hash(Purpose::Size, side.household.into()));
        (self.sizes.sample(&mut rng).round() as u16).clamp(1, self.most_items)
    }

    /// The serial number and quantity of each item that is loaded for the side.
    pub fn loaded(&self, side: Side) -> impl Iterator<Item = (u32, i32)> {
        let count = if side.owner == Owner::Home { self.size(side) } else { 0 };
        (1..=u32::from(count)).map(move |serial| {
            let draw = self.hash(Purpose::Quantity, u64::from(side.household) << 32 | u64::from(serial));
            (serial, 1 + (draw % MOST_QUANTITY as u64) as i32)
        })
    }

    /// How many edits the list has had before the run. One that is lent has had those of some borrower.
    pub fn past_edits(&self, list: u32) -> u32 {
        let mut rng = SmallRng::seed_from_u64(self.hash(Purpose::Borrower, list.into()));
        let mut household = list;
        if !self.has_own_list(list) {
            let mut draws = std::iter::repeat_with(|| self.draw_household(&mut rng));
            household = draws.find(|household| !self.has_own_list(*household)).expect("the draws never end");
        }
        (self.past_edits_of_busiest * f64::from(household + 1).powf(-self.zipf)).min(MAX_PAST_EDITS) as u32
    }

    pub fn has_own_list(&self, household: u32) -> bool {
        household < self.with_own_lists
    }

    /// One side of each list that is lent to the households without their own.
    pub fn sides_to_lend(&self) -> impl Iterator<Item = Side> {
        (self.with_own_lists..self.count).map(|list| {
            let away = self.away(list).filter(|_| self.fraction(Purpose::Lending, list) < self.away);
            away.unwrap_or_else(|| self.home(list))
        })
    }

    fn draw_household(&self, rng: &mut impl Rng) -> u32 {
        (self.popularity.sample(rng) as u32).clamp(1, self.households) - 1
    }

    /// A list by its popularity, the same in all threads.
    pub fn draw_list(&self, rng: &mut impl Rng) -> u32 {
        match self.draw_household(rng) {
            household if self.has_own_list(household) => household,
            household => self.with_own_lists + household % (self.count - self.with_own_lists),
        }
    }

    /// Who opens the next session. Its household may have no list of its own.
    pub fn draw_side(&self, rng: &mut impl Rng) -> Side {
        let household = self.draw_household(rng);
        self.away(household).filter(|_| rng.random_bool(self.away)).unwrap_or_else(|| self.home(household))
    }
}

#[test]
fn the_peak_has_the_shape_that_its_file_says() {
    let population = Population::new(&crate::scenario::tests::peak(), 1).unwrap();
    let mut sizes: Vec<_> =
        (0..100_000).map(|household| population.size(population.home(household))).collect();
    sizes.sort_unstable();
    assert_eq!(sizes[50_000], 12);
    assert!((120..170).contains(&sizes[99_900]));

    let mut rng = SmallRng::seed_from_u64(1);
    let sides: Vec<_> = (0..100_000).map(|_| population.draw_side(&mut rng)).collect();
    let share = |test: &dyn Fn(&Side) -> bool| sides.iter().filter(|side| test(side)).count() as f64 / 1e5;
    for (region, expected) in (0..).zip([0.30, 0.25, 0.20, 0.15, 0.10]) {
        assert!((share(&|side| side.region == region) - expected).abs() < 0.01);
    }
    assert!((share(&|side| side.owner == Owner::Away) - 0.05).abs() < 0.005);
    assert_eq!(
        share(&|side| side.owner == Owner::Away && side.region == population.home(side.household).region),
        0.0
    );
}
