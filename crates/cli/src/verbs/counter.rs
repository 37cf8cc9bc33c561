//! `trellis counter`: the verbs of the second type.

use clap::Subcommand;
use trellis_client::api::response::Answer;
use trellis_client::{Counter, Error};

use super::{Copies, EXIT_CODES, Ordered, Subject, under};

#[derive(Subcommand)]
pub enum CounterVerb {
    /// Add to a counter, even in a region that is cut off
    Add {
        #[command(flatten)]
        on: Subject,
        #[arg(default_value_t = 1, allow_negative_numbers = true)]
        amount: i64,
        /// A UUIDv7. Sent again under the same id, the addition counts once
        #[arg(long)]
        id: Option<String>,
        #[command(flatten)]
        copies: Copies,
    },
    /// Take an amount, or what there is if that is less
    #[command(after_help = EXIT_CODES)]
    Take {
        #[command(flatten)]
        ordered: Ordered,
        #[arg(allow_negative_numbers = true)]
        amount: i64,
        /// Take nothing if there is less, and exit with 3
        #[arg(long)]
        exact: bool,
    },
    /// Take all that there is
    Reset {
        #[command(flatten)]
        ordered: Ordered,
    },
    /// Show a counter
    Show {
        #[command(flatten)]
        on: Subject,
        // `ordered` gains other sessions' latest edits (wait not measured apart). Off, since it needs a majority; use
        // it when a stale answer will not do. No journal entry covers it.
        /// Show what a take sent now would see. Needs a majority
        #[arg(long)]
        ordered: bool,
    },
    /// Look up how a take or reset ended
    Outcome {
        #[command(flatten)]
        on: Subject,
        id: String,
    },
}

impl CounterVerb {
    pub(super) fn on(&self) -> &Subject {
        match self {
            Self::Add { on, .. } | Self::Show { on, .. } | Self::Outcome { on, .. } => on,
            Self::Take { ordered, .. } | Self::Reset { ordered } => &ordered.on,
        }
    }

    pub(super) fn id(&self) -> Option<&str> {
        match self {
            Self::Add { id, .. } => id.as_deref(),
            Self::Take { ordered, .. } | Self::Reset { ordered } => ordered.id.as_deref(),
            Self::Outcome { id, .. } => Some(id),
            Self::Show { .. } => None,
        }
    }

    pub(super) async fn perform(&self, counter: Counter) -> Result<Answer, Error> {
        Ok(match self {
            Self::Add { amount, id, .. } => Answer::Edited(under(id, counter.add(*amount)).await?),
            Self::Take { ordered, amount, exact } => {
                let take = if *exact { counter.take(*amount).exact() } else { counter.take(*amount) };
                Answer::CounterDecided(under(&ordered.id, take.sync(ordered.sync())).await?)
            }
            Self::Reset { ordered } => {
                Answer::CounterDecided(under(&ordered.id, counter.reset().sync(ordered.sync())).await?)
            }
            Self::Show { ordered: false, .. } => Answer::CounterShown(counter.read().await?),
            Self::Show { ordered: true, .. } => Answer::CounterShown(counter.read_ordered().await?),
            Self::Outcome { id, .. } => Answer::CounterRecorded(counter.outcome(id).await?),
        })
    }
}
