//! Holds what clients sent and got back against the promises of Trellis.
//!
//! The checker was written from the promises alone, and links nothing of the store but its API.
//! It never raises a false alarm on purpose: where the promises allow two things, so does it.
//! Record a [`history`], then call [`check`] on it in memory or [`check_files`] on files of any size.
//! The [`workload`] makes traffic that leaves the least doubt.
//!
//! # The promises, and how each is checked
//!
//! "Claim" stands for any ordered operation or ordered read. "Before" means by more than the
//! history's clock uncertainty.
//!
//! | [`Promise`] | Check |
//! |---|---|
//! | `OneOrder` | No two ids share a position. Porcupine holds the order of the positions against real time, with ordered reads and the first sight of each position. No operation is ordered before its own token. |
//! | `OneWinner` | The operations are replayed in that order, and each verdict must be the replay's: a free item is won, a held one lost to its holder, one checkout wins each round. `absent` is judged with the items, so rivals for an item that they must see cannot all go without. |
//! | `ExactlyOnce` | An id has one position, and serves one request. A position without a known outcome needs an unanswered operation of its own, sent in time. |
//! | `OutcomesNeverChange` | Every answer under an id has the same outcome. Every list shown has the claims and round of the replay at its position. The final reads are at the last position that anyone saw. |
//! | `RefusedMeansNever` | Refused attempts are left out of all explanations, so any trace of one is a violation. Nothing takes a position after its id got `id_expired`. A library's "refused" covers every earlier call under the id, and is never `not_found`. |
//! | `MinorityRefuses` | Nothing sent to the smaller side of a noted cut gets a new outcome, an ordered read, `not_found` or `id_expired` while the cut lasts. |
//! | `UnheardIsTrue` | What is asked and answered on the larger side of a noted cut names all of the other side in `unheard`. So `sync = all` must be refused there. |
//! | `Stamps` | They rise along each list and are unique across all. Unless the nodes' clocks were skewed, an operation sent after another's answer has the higher one. |
//! | `ClaimsSeeSession`, `ReadsCoverToken` | The items include every edit made or shown along the chain of tokens. |
//! | `ClaimsSeeEarlier`, `ReadsAfterResults` | The items at a position include all that the operations up to it saw or had to see. A read is at or past the position that its token covers. |
//! | `ClaimsSeeSynced` | The items include every edit acknowledged before the request, outside the regions that every answer to it names in `unheard`; with `sync = all`, anywhere. |
//! | `EditsSurvive` | A read includes what its own replica acknowledged before. The final reads include all that was acknowledged, or shown by a second replica. No decrease takes from what it never saw once its own increases are gone, nor from an increase that came after it. An `only_seen` edit takes nothing that was sent after its token was given, and no edit takes its writer's higher numbers. A list that every replica had shown never shows as untouched. |
//! | `EditsCountOnce` | No quantity counts an edit twice, and what a receipt counts never shows again, at whichever nodes it was repeated. |
//! | `RemovalsHold` | A set or remove takes what its session knew, its writer's lower numbers, and unless `only_seen` what its replica had acknowledged. What a session or an ordered operation found gone does not come back. |
//! | `NothingInvented` | Every quantity is a sum of edits that had been sent. |
//! | `ReplicasConverge` | The final reads of a list are equal. |
//! | `ErrorsJustified` | No edit fails for want of a majority or a token. `behind` needs a token or a refilling node, `session_unreachable` a token, `no_replica` a node that holds none or is [stopping](history::Fault::Stopping), `no_majority` a cluster that is not [healthy](history::Fault::Healthy), `disk_full` more than a read, `session_lost` a lost disk, `invalid` a flaw, `id_reused` another request, `id_expired` an old id, `token_too_old` an old token and over 32 edits since, `too_large` 50,000 items, and `not_found` an id whose position had not been shown. |
//! | `WellFormed` | Answers fit their requests, names are in order, quantities positive and tokens URL-safe. Invalid requests fail. |
//!
//! To "include" an edit is to count it, unless a receipt may have it or a set or remove may have
//! seen it. So every acknowledged edit ends in one receipt, on the list, or removed. A decrease counts
//! in full while all that it may have decreased does, and some causal order stays at or above zero.
//!
//! Calls that were [recorded above a client library](history::LibraryCall) are held to the same, and so
//! are the events of its watches.
//!
//! # What is excused
//!
//! - An attempt without an answer, or with `unknown`, may take effect at any later time or never.
//! - An edit that only a lost or damaged disk acknowledged need not show, unless a token, an ordered
//!   operation or a second replica has it.
//! - Nor need one that only one other replica showed, if that disk was then damaged too, before the cluster
//!   was next [healthy](history::Fault::Healthy).
//! - A node that is refilling may answer a read with `behind`, and treat a set or remove as `only_seen`.
//! - An edit that is repeated after a minute, or after 30 days under a number, may count again. So may
//!   one that was removed before its first copy's disk was lost.
//! - A set or remove that is repeated at another node without `only_seen` may take what came in between.
//! - What the first copy of a set or remove took may return, if an `only_seen` repeat made a copy of its own. What was
//!   sent after that repeat's answer must: the final reads include it, unless a checkout may have bought it.
//! - A claim on an item that is held but removed may be `lost` or `absent`.
//! - While the nodes' clocks are wrong, an id may expire after half its time.
//!
//! # What it cannot see
//!
//! - What a replica had received. A remove is allowed to take any edit that was sent before the
//!   remove was answered, unless a [noted cut](history::Fault::Cut) lay between them.
//! - Whether `behind` or `unheard` was needed, nor `no_majority` during a fault.
//! - Whose fault a late answer was. [`Waits`] counts them.
//! - Which bytes a damaged disk lost. Any edit that is not known to have spread may have been among them.
//! - That a refilling node tried to get the list, or that a forged token is refused.
//!
//! # Traffic that is checked exactly
//!
//! Any traffic is checked soundly, but `add 1` twenty times over says little about which adds
//! count. [`Coverage`] tells how much doubt was left. To leave none:
//!
//! - give each edit of an item an amount that no sum of the others equals (large and random will do);
//! - keep most decreases small beside increases, and keep fewer than a dozen edits of an item in doubt;
//! - make each id when its request is first sent, use it on one list only, and retry until it has an answer;
//! - ask nodes that hold the list, send tokens, and leave `brief` off;
//! - record with one clock, note every cut, and end with a final read at every replica.

mod circumstances;
mod command;
pub mod history;
mod in_memory;
mod library;
mod list;
mod on_disk;
mod promise;
mod report;
mod spill;
mod stamps;
pub mod workload;

pub use command::{Args, run};
pub use in_memory::check;
pub use on_disk::check_files;
pub use promise::Promise;
pub use report::{Coverage, Report, Tally, Violation, Waits};
