//! Peers that lie. Trellis does not promise right answers then, but no message may stop the node that gets it.

use std::collections::BTreeMap;

use crate::dice::{Dice, ms};
use crate::failure::Checked;
use crate::feature::Feature;
use crate::intercept::{Fate, Pattern, Which};
use crate::run::live;
use crate::shape::Shape;
use crate::trace::{Counts, Detail};
use crate::world::{Ailment, Input, Step, Trouble, World};

/// Those of ordering and rejoining.
const MESSAGES: [&str; 11] = [
    "Offer",
    "Report",
    "Confirmed",
    "Verdict",
    "Poll",
    "Acked",
    "Raft",
    "Undecided",
    "Rejoin",
    "Rejoined",
    "Lives",
];
const STEPS: usize = 300;
/// Each may be answered, and the answer forged in turn, so without a bound they could multiply.
const MAX_FORGERIES: usize = 40;
/// A piece's length and shard, and the kind of its message.
const HEADER: usize = 7;

/// Runs a busy cluster in which some messages are preceded by a forgery of themselves. Panics if a node does.
pub fn lie(seed: u64, detail: Detail) -> Counts {
    let mut dice = Dice::new(seed);
    let regions = dice.one_of(&[3, 5]);
    let mut world = World::new(
        Shape { regions, sessions_per_object: 6, tiny_limits: true, ..Shape::plain() },
        dice,
        detail,
    );
    // A lie that is believed soon breaks some promise, and that ends the run.
    let _ = live_with_lies(&mut world);
    world.finish_counts();
    world.trace.counts
}

fn live_with_lies(world: &mut World) -> Checked {
    world.boot()?;
    world.demand_settling()?;
    world.start_sessions();
    let names = MESSAGES.map(String::from).into();
    world.interceptor.rule(Pattern { names, ..Pattern::default() }, Fate::Hold);
    // The common kinds would otherwise end every run before a rare one was forged.
    let target = Pattern { names: vec![world.dice.one_of(&MESSAGES).into()], ..Pattern::default() };
    let mut forged = 0;
    for _ in 0..STEPS {
        world.run_for(ms(10))?;
        for (envelope, piece) in world.interceptor.take(&Pattern::default(), Which::All) {
            let is_due = forged < MAX_FORGERIES && target.matches(&envelope);
            let forgery = is_due.then(|| forge(&piece, &mut world.dice)).flatten();
            forged += usize::from(forgery.is_some());
            let frame = [forgery.unwrap_or_default(), piece].concat();
            world.plan(envelope.to, ms(0), Step::Input(Input::Frame(envelope.from, frame)));
        }
        let node = world.dice.any(world.shape.nodes()).expect("there are nodes");
        match world.dice.within(0..=150) {
            0 => world.plan(node, ms(0), Step::Input(Input::Campaign)),
            1 => world.begin(Trouble::Node(node, Ailment::Down)).and_then(|trouble| world.end(trouble))?,
            _ => {}
        }
    }
    Ok(())
}

/// Runs a seed with all its faults, moves and repairs, while messages of any kind are forged. Panics if a node does.
pub fn lie_in_a_storm(seed: u64, detail: Detail) -> Counts {
    let mut dice = Dice::new(seed);
    let rare = dice.one_of(&[Feature::Moves, Feature::Holes, Feature::SmallPages, Feature::LateReturns]);
    let mut world = World::new(Shape::draw(&mut dice, &[rare]), dice, detail);
    world.interceptor.employ(Liar { dice: Dice::new(!seed), kinds: BTreeMap::new() });
    let _ = live(&mut world);
    world.finish_counts();
    world.trace.counts
}

/// Forges messages as they arrive.
pub struct Liar {
    dice: Dice,
    /// For each kind that it has seen, the chance of a forgery and how many are left.
    kinds: BTreeMap<String, (f64, usize)>,
}

impl Liar {
    /// A forgery takes its message's place, or goes just ahead of it.
    pub fn tamper(&mut self, frame: Vec<u8>) -> Vec<u8> {
        let mut tampered = Vec::new();
        for (_, piece) in trellis_replica::split(&frame).flatten() {
            // Most kinds are left alone, or the common ones would end every run before a rare one was sent.
            let draw = || (self.dice.one_of(&[0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.01, 0.1, 1.0]), MAX_FORGERIES);
            let (chance, left) = self.kinds.entry(trellis_replica::message_name(piece)).or_insert_with(draw);
            let is_due = *left > 0 && piece.len() > HEADER && self.dice.chance(*chance);
            let forgery = is_due.then(|| forge(piece, &mut self.dice)).flatten();
            *left -= usize::from(forgery.is_some());
            let is_replaced = forgery.is_some() && self.dice.chance(0.5);
            tampered.extend(forgery.unwrap_or_default());
            tampered.extend_from_slice(if is_replaced { &[] } else { piece });
        }
        tampered
    }
}

/// The message with one byte changed, or turned into the greatest number. None if it no longer decodes.
fn forge(piece: &[u8], dice: &mut Dice) -> Option<Vec<u8>> {
    const GREATEST: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
    let at = dice.within(HEADER..=piece.len() - 1);
    let bytes = match dice.within(0..=4) {
        0 => vec![0],
        1 => vec![piece[at].wrapping_add(1)],
        2 => vec![piece[at].wrapping_sub(1)],
        3 => vec![dice.number() as u8],
        _ => GREATEST.into(),
    };
    let mut forgery = [&piece[..at], &bytes, &piece[at + 1..]].concat();
    let length = u32::from_le_bytes(*piece.first_chunk()?) + bytes.len() as u32 - 1;
    forgery[..4].copy_from_slice(&length.to_le_bytes());
    (!trellis_replica::message_name(&forgery).is_empty()).then_some(forgery)
}
