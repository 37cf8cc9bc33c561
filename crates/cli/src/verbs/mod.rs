//! The verbs that edit, read and order a list or a counter. Each run is one session, made through the client
//! library; `--token` carries a session from one run to the next.

mod counter;
pub mod json;
mod output;
mod text;

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::{Args, Subcommand, ValueEnum};
use trellis_client::api::response::Answer;
use trellis_client::api::{self, Decided, Edited};
use trellis_client::{Error, Operation, Session, Watches};

use crate::target::Target;
pub use output::EXIT_CODES;
use output::Output;
pub use text::{printable, time_of};

#[derive(Subcommand)]
pub enum Verb {
    /// Add to an item's quantity
    Add {
        #[command(flatten)]
        edit: Edit,
        item: String,
        #[arg(default_value_t = 1, allow_negative_numbers = true)]
        quantity: i64,
    },
    /// Raise or lower an item's quantity
    Change {
        #[command(flatten)]
        edit: Edit,
        item: String,
        #[arg(allow_negative_numbers = true)]
        by: i64,
    },
    /// Replace an item's quantity
    Set {
        #[command(flatten)]
        edit: Edit,
        item: String,
        #[arg(allow_negative_numbers = true)]
        quantity: i64,
    },
    /// Take an item off a list
    Remove {
        #[command(flatten)]
        edit: Edit,
        item: String,
    },
    /// Write a text into a field of a list, or of one of its items
    Put {
        #[command(flatten)]
        edit: Edit,
        #[command(flatten)]
        field: Field,
        /// Up to 4 KiB
        #[arg(allow_hyphen_values = true)]
        text: String,
    },
    /// Take a field off a list, or off one of its items
    Unset {
        #[command(flatten)]
        edit: Edit,
        #[command(flatten)]
        field: Field,
    },
    /// Make up to 100 edits in order, so that all show or none
    Batch {
        #[command(flatten)]
        edit: Edit,
        /// A JSON array such as '[{"op": "add", "item": "milk"}]', or - to read it from standard input
        #[arg(value_parser = parse_edits)]
        edits: Edits,
    },
    /// Show a list
    Show {
        #[command(flatten)]
        on: Subject,
        // `ordered` gains other sessions' latest edits (wait not measured apart). Off, since it needs a majority; use
        // it when a stale answer will not do. No journal entry covers it.
        /// Show what a claim sent now would see. Needs a majority
        #[arg(long)]
        ordered: bool,
    },
    /// Show a list, and again whenever it changes
    Watch {
        #[command(flatten)]
        on: Subject,
        /// More lists to watch. With --json, each line then has its list's `name`
        #[arg(conflicts_with = "token")]
        others: Vec<String>,
    },
    /// Claim an item for a shopper. Exactly one claimant wins
    #[command(after_help = EXIT_CODES)]
    Claim {
        #[command(flatten)]
        ordered: Ordered,
        item: String,
        shopper: String,
        /// Claim this item too, and win all or none. May be given up to 99 times
        #[arg(long, value_name = "ITEM")]
        and: Vec<String>,
        /// End the claim after so many seconds, up to a week [default: when it is released or bought]
        #[arg(long = "for", value_name = "SECONDS")]
        for_s: Option<u32>,
    },
    /// Confirm a claim that a shopper holds, or give it a new end
    #[command(after_help = EXIT_CODES)]
    Keep {
        #[command(flatten)]
        ordered: Ordered,
        item: String,
        shopper: String,
        /// Keep this item too. Nothing changes unless the shopper holds all. May be given up to 99 times
        #[arg(long, value_name = "ITEM")]
        and: Vec<String>,
        /// End the claim so many seconds from now, up to a week [default: when it is released or bought]
        #[arg(long = "for", value_name = "SECONDS")]
        for_s: Option<u32>,
    },
    /// Give up a shopper's claim
    #[command(after_help = EXIT_CODES)]
    Release {
        #[command(flatten)]
        ordered: Ordered,
        item: String,
        shopper: String,
    },
    /// Buy all that is on a list, and open its next round
    #[command(after_help = EXIT_CODES, mut_arg("id", |id| id.requires("round")))]
    Checkout {
        #[command(flatten)]
        ordered: Ordered,
        shopper: String,
        /// Win only if this round is still open [default: the round that the list shows now]
        #[arg(long)]
        round: Option<u64>,
        /// Win only if the list has just these items, such as '{"milk": 2}'
        #[arg(long, value_name = "JSON", value_parser = |text: &str| serde_json::from_str::<BTreeMap<String, i64>>(text))]
        expect: Option<BTreeMap<String, i64>>,
    },
    /// Erase a list's items, fields, claims and receipts for good, and open its next round
    #[command(after_help = EXIT_CODES)]
    Erase {
        #[command(flatten)]
        ordered: Ordered,
    },
    /// Look up how a claim, keep, release, checkout or erase ended
    #[command(after_help = EXIT_CODES)]
    Outcome {
        #[command(flatten)]
        on: Subject,
        id: String,
    },
    /// Show who checked a round out, and what was bought. Receipts are kept for a day
    Receipt {
        #[command(flatten)]
        on: Subject,
        round: u64,
    },
    /// Add to, take from, reset or show a counter
    #[command(subcommand)]
    Counter(counter::CounterVerb),
}

#[derive(Args)]
pub struct Subject {
    /// The name of the list or counter
    name: String,
    /// Carry on a session: see at least what this token, from an earlier --json answer, covers
    #[arg(long, allow_hyphen_values = true)]
    token: Option<String>,
    /// Print the answer as the HTTP API gives it
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Args)]
pub struct Edit {
    #[command(flatten)]
    on: Subject,
    /// A UUIDv7. Sent again under the same id, the edit counts once. It then takes only what --token covers, and
    /// gets stale_token if the node has more that matters
    #[arg(long)]
    id: Option<String>,
    /// Take what --token covers and leave the rest. Say so when you send an edit again, with its first token
    #[arg(long)]
    only_seen: bool,
    /// Up to 64 random bytes that name this device, so that the edit can be sent again for 30 days and not a minute
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    writer: Option<String>,
    #[command(flatten)]
    copies: Copies,
}

#[derive(Args)]
pub struct Copies {
    /// With 2, wait up to a second until a second region has the edit on disk, and say whether it has
    #[arg(long = "copies", value_name = "1|2", default_value_t = 1)]
    wanted: u32,
}

#[derive(Args)]
pub struct Field {
    field: String,
    /// The item that has the field [default: the list itself]
    #[arg(long)]
    item: Option<String>,
}

#[derive(Clone)]
pub struct Edits(Vec<api::BatchEdit>);

fn parse_edits(argument: &str) -> anyhow::Result<Edits> {
    let text = if argument == "-" { std::io::read_to_string(std::io::stdin())? } else { argument.into() };
    Ok(Edits(trellis_node::batch_from_json(&text)?))
}

impl Edit {
    async fn send(&self, mut operation: Operation<Edited>) -> Result<Answer, Error> {
        if self.only_seen {
            operation = operation.only_seen();
        }
        if let Some(writer) = &self.writer {
            operation = operation.writer(writer);
        }
        under(&self.id, operation).await.map(Answer::Edited)
    }
}

#[derive(Args)]
pub struct Ordered {
    #[command(flatten)]
    on: Subject,
    /// A UUIDv7. Sent again under the same id, the operation gives its first outcome
    #[arg(long)]
    id: Option<String>,
    // `sync`: "session" cut a claim's p50 from 127-159 ms to 98-148, but can miss others' edits; use it where those
    // do not matter (journal/one-round-trip.md). "all" misses none (wait not measured), but fails while a region is
    // away; use it where a refusal is the lesser harm (journal/succession.md).
    /// Whose edits it must see, beyond the session's own
    #[arg(long, value_enum, default_value_t = SyncLevel::Reachable)]
    sync: SyncLevel,
}

#[derive(Clone, Copy, ValueEnum)]
enum SyncLevel {
    /// Those of every region that answers in time
    Reachable,
    /// Those of every region, or else be refused
    All,
    /// No one else's: the shortest wait
    Session,
}

impl Ordered {
    fn sync(&self) -> api::Sync {
        match self.sync {
            SyncLevel::Reachable => api::Sync::Reachable,
            SyncLevel::All => api::Sync::All,
            SyncLevel::Session => api::Sync::Session,
        }
    }

    async fn send(&self, operation: Operation<Decided>) -> Result<Answer, Error> {
        under(&self.id, operation.sync(self.sync())).await.map(Answer::Decided)
    }
}

impl Verb {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let on = self.on();
        let (addresses, access) = (on.target.addresses()?, on.target.access()?);
        let output = Output::new(&self, on.json);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let ended = runtime.block_on(async {
            let session = on.target.session(&addresses, access, &on.name, output.observer()).await;
            // That the cluster is out of reach now says nothing of an earlier run under the same id.
            let session =
                session.map_err(|error| self.id().into_iter().fold(error, Error::under_given_id))?;
            let session = session.resume(on.token.as_deref().unwrap_or_default()).with_copies(self.copies());
            self.perform(&session, &output).await
        });
        Ok(ended.unwrap_or_else(|error| output.failure(&error)))
    }

    fn copies(&self) -> u32 {
        match self {
            Self::Add { edit, .. }
            | Self::Change { edit, .. }
            | Self::Set { edit, .. }
            | Self::Remove { edit, .. }
            | Self::Put { edit, .. }
            | Self::Unset { edit, .. }
            | Self::Batch { edit, .. } => edit.copies.wanted,
            Self::Counter(counter::CounterVerb::Add { copies, .. }) => copies.wanted,
            _ => 1,
        }
    }

    /// The id that the caller gave, if any.
    fn id(&self) -> Option<&str> {
        match self {
            Self::Add { edit, .. }
            | Self::Change { edit, .. }
            | Self::Set { edit, .. }
            | Self::Remove { edit, .. }
            | Self::Put { edit, .. }
            | Self::Unset { edit, .. }
            | Self::Batch { edit, .. } => edit.id.as_deref(),
            Self::Claim { ordered, .. }
            | Self::Release { ordered, .. }
            | Self::Keep { ordered, .. }
            | Self::Checkout { ordered, .. }
            | Self::Erase { ordered } => ordered.id.as_deref(),
            Self::Outcome { id, .. } => Some(id),
            Self::Show { .. } | Self::Watch { .. } | Self::Receipt { .. } => None,
            Self::Counter(verb) => verb.id(),
        }
    }

    fn on(&self) -> &Subject {
        match self {
            Self::Add { edit, .. }
            | Self::Change { edit, .. }
            | Self::Set { edit, .. }
            | Self::Remove { edit, .. }
            | Self::Put { edit, .. }
            | Self::Unset { edit, .. }
            | Self::Batch { edit, .. } => &edit.on,
            Self::Show { on, .. }
            | Self::Watch { on, .. }
            | Self::Outcome { on, .. }
            | Self::Receipt { on, .. } => on,
            Self::Claim { ordered, .. }
            | Self::Release { ordered, .. }
            | Self::Keep { ordered, .. }
            | Self::Checkout { ordered, .. }
            | Self::Erase { ordered } => &ordered.on,
            Self::Counter(verb) => verb.on(),
        }
    }

    async fn perform(&self, session: &Session, output: &Output<'_>) -> Result<ExitCode, Error> {
        let answer = match self {
            Self::Add { edit, item, quantity } => edit.send(session.add(item, *quantity)).await?,
            Self::Change { edit, item, by } => edit.send(session.change(item, *by)).await?,
            Self::Set { edit, item, quantity } => edit.send(session.set(item, *quantity)).await?,
            Self::Remove { edit, item } => edit.send(session.remove(item)).await?,
            Self::Put { edit, field: Field { field, item }, text } => {
                edit.send(session.put(item.as_deref(), field, text)).await?
            }
            Self::Unset { edit, field: Field { field, item } } => {
                edit.send(session.unset(item.as_deref(), field)).await?
            }
            Self::Batch { edit, edits } => edit.send(session.batch(edits.0.clone())).await?,
            Self::Show { ordered: false, .. } => Answer::Shown(session.read().await?),
            Self::Show { ordered: true, .. } => Answer::Shown(session.read_ordered().await?),
            Self::Watch { others, .. } if others.is_empty() => return watch(session, output).await,
            Self::Watch { others, .. } => return watch_many(session, others, output).await,
            Self::Claim { ordered, item, shopper, and, for_s } => {
                let claim = match and.is_empty() {
                    true => session.claim(item, shopper),
                    false => session.claim_all([item].into_iter().chain(and), shopper),
                };
                ordered.send(for_s.iter().copied().fold(claim, Operation::for_seconds)).await?
            }
            Self::Keep { ordered, item, shopper, and, for_s } => {
                let keep = session.keep_all([item].into_iter().chain(and), shopper);
                ordered.send(for_s.iter().copied().fold(keep, Operation::for_seconds)).await?
            }
            Self::Release { ordered, item, shopper } => ordered.send(session.release(item, shopper)).await?,
            Self::Checkout { ordered, shopper, round, expect } => {
                let round = match round {
                    Some(round) => *round,
                    None => session.read().await?.list.unwrap_or_default().round,
                };
                output.note_round(round);
                let item = |(name, quantity)| api::Item { name, quantity };
                let expected = expect.iter().map(|items| items.clone().into_iter().map(item));
                ordered.send(expected.fold(session.checkout(shopper, round), Operation::expecting)).await?
            }
            Self::Erase { ordered } => ordered.send(session.erase()).await?,
            Self::Outcome { id, .. } => Answer::Recorded(session.outcome(id).await?),
            Self::Receipt { round, .. } => Answer::Recorded(session.receipt(*round).await?),
            Self::Counter(verb) => verb.perform(session.clone().into()).await?,
        };
        Ok(output.finish(&answer))
    }
}

/// Goes on until whoever reads the output stops.
async fn watch(session: &Session, output: &Output<'_>) -> Result<ExitCode, Error> {
    let mut watch = session.watch();
    loop {
        if let Err(error) = output.print(&Answer::Shown(watch.next().await?)) {
            return Ok(output::end_of_watch(&error));
        }
    }
}

async fn watch_many(session: &Session, others: &[String], output: &Output<'_>) -> Result<ExitCode, Error> {
    let mut watches = Watches::from_iter([session]);
    others.iter().for_each(|name| watches.add(&session.on_another(name.as_str())));
    while let Some((name, shown)) = watches.next().await {
        if let Err(error) = output.print_named(&name, shown?) {
            return Ok(output::end_of_watch(&error));
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn under<A>(id: &Option<String>, operation: Operation<A>) -> Operation<A> {
    match id {
        Some(id) => operation.id(id),
        None => operation,
    }
}
