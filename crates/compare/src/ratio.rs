//! The result of a comparison: one ratio for each round, told by its median and its worst.

use serde_json::{Map, Value};

#[derive(Clone, Copy)]
pub enum Target {
    AtMost(f64),
    AtLeast(f64),
}

pub struct Ratio {
    name: &'static str,
    target: Target,
    /// The best first.
    rounds: Vec<f64>,
    /// Whether `--json` has it.
    is_headline: bool,
}

impl Ratio {
    pub fn new(name: &'static str, target: Target, rounds: impl IntoIterator<Item = f64>) -> Self {
        let mut rounds: Vec<f64> = rounds.into_iter().collect();
        rounds.sort_by(f64::total_cmp);
        if let Target::AtLeast(_) = target {
            rounds.reverse();
        }
        Self { name, target, rounds, is_headline: true }
    }

    pub fn aside(self) -> Self {
        Self { is_headline: false, ..self }
    }

    /// Of two in the middle, the worse.
    fn median(&self) -> f64 {
        self.rounds[self.rounds.len() / 2]
    }

    fn worst(&self) -> f64 {
        self.rounds[self.rounds.len() - 1]
    }
}

pub fn print(ratios: &[Ratio], json: bool) {
    println!("{:<32}{:>8}{:>8}  target", "", "median", "worst");
    for ratio in ratios {
        let (target, is_met) = match ratio.target {
            Target::AtMost(most) => (format!("at most {most}"), ratio.worst() <= most),
            Target::AtLeast(least) => (format!("at least {least}"), ratio.worst() >= least),
        };
        let verdict = if is_met { "met" } else { "MISSED" };
        println!("{:<32}{:>8.3}{:>8.3}  {target}: {verdict}", ratio.name, ratio.median(), ratio.worst());
    }
    if json {
        let headlines = ratios.iter().filter(|ratio| ratio.is_headline);
        let fields: Map<_, _> =
            headlines.map(|ratio| (ratio.name.into(), rounded(ratio.median(), 3).into())).collect();
        println!("{}", Value::from(fields));
    }
}

pub fn rounded(figure: f64, decimals: i32) -> f64 {
    (figure * 10f64.powi(decimals)).round() / 10f64.powi(decimals)
}

#[test]
fn the_worst_round_is_on_the_far_side_of_the_target() {
    let cost = Ratio::new("cost", Target::AtMost(1.0), [0.5, 3.0, 0.7]);
    let rate = Ratio::new("rate", Target::AtLeast(10.0), [12.0, 8.0, 20.0, 11.0]);
    assert_eq!([cost.median(), cost.worst(), rate.median(), rate.worst()], [0.7, 3.0, 11.0, 8.0]);
}
