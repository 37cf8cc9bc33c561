//! The ways in which a seed's world may be wider than the plain one. Each is drawn by some seeds, and
//! `--with` forces it on all.

use clap::ValueEnum;

use crate::dice::Dice;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Feature {
    /// Nodes join, leave and are taken back, in several regions at once.
    Moves,
    /// Silent nodes are replaced, and return late with edits that nobody else has.
    LateReturns,
}

impl Feature {
    /// Of all seeds.
    fn share(self) -> f64 {
        match self {
            Self::Moves => 0.1,
            Self::LateReturns => 0.0,
        }
    }

    /// Forcing one feature leaves the draw of the others as it was.
    pub(crate) fn draw(dice: &mut Dice, forced: &[Self]) -> Vec<Self> {
        let is_on = |feature: &Self| (dice.fraction() < feature.share()) | forced.contains(feature);
        Self::value_variants().iter().copied().filter(is_on).collect()
    }
}
