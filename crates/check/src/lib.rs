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
//! | `EditsSurvive` | A read includes what its own replica acknowledged before. The final reads include all that was acknowledged, or shown by a second replica. A decrease counts only while an increase that it may have seen stands, and takes from none that came after it; [in format 6](history::Setup::decreases_take_only_seen), from none that it has not seen. An edit with an id or a number takes nothing that was sent after its token was given, unless `after` names it. Where one part of a batch shows, all have arrived. A list that every replica had shown never shows as untouched. |
//! | `EditsCountOnce` | No quantity counts an edit twice, and what a receipt counts never shows again, at whichever nodes it was repeated. |
//! | `RemovalsHold` | A set, remove, put or unset takes what its session knew and what `after` names. Without an id it takes what its replica had acknowledged too; with one it must get `stale_token` if that changes its result. What a session or an ordered operation found gone does not come back. |
//! | `NothingInvented` | Every quantity is a sum of edits that had been sent. |
//! | `ReplicasConverge` | The final reads of a list are equal. |
//! | `ErrorsJustified` | No edit fails for want of a majority. A read's `behind` needs a token or a refilling node, an edit's an old id or one in `after` that its replica may lack, `stale_token` an increase or a put that the token may lack, `session_unreachable` a token, `no_replica` a node that holds none or is [stopping](history::Fault::Stopping), `no_majority` a cluster that is not [healthy](history::Fault::Healthy), `disk_full` more than a read, `session_lost` a lost disk, `invalid` a flaw, `id_reused` another request, `id_expired` an old id or an old higher one of the same writer, `token_too_old` over 512 edits with 256 since the token, `too_large` 50,000 items, and `not_found` an id whose position had not been shown. A token that cannot tell what a `brief` claim showed may get `stale_token` or `token_too_old` for an earlier edit that it has not surely seen, if that is of the claim's item or the replica may lack it. `token_too_old` must be for the claim's item. |
//! | `WellFormed` | Answers fit their requests, names are in order, quantities positive and tokens URL-safe. Invalid requests fail, and so does an edit at a node that must lack a young one in its `after`. |
//!
//! To "include" an edit is to count it, unless a receipt may have it or a set or remove may have
//! seen it. So every acknowledged edit ends in one receipt, on the list, or removed. A decrease counts
//! in full while the standing increases that it saw can cover it. A field is judged like an item that has only
//! sets and removes.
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
//! - An edit may count again if it is repeated under a number after 30 days, or if a disk that was given up brings
//!   a copy back after a minute. So may one that was removed before its first copy's disk was lost.
//! - A removal or a decrease that is repeated with a newer token may take what that covers, or leave no copy.
//! - It may miss the second copy of an edit that it does not name, until the copies meet.
//! - An item with over 512 edits, one of them from an old, empty or given-up disk, may show anything up to the
//!   sum of its increases.
//! - A claim on an item that is held but removed may be `lost` or `absent`.
//! - While the nodes' clocks are wrong, an id may expire after half its time.
//!
//! # What it cannot see
//!
//! - What a replica had received. A token is allowed to cover any edit that was sent before it was given,
//!   unless a [noted cut](history::Fault::Cut) lay between them.
//! - That a batch has arrived, if it shows only by what it took away.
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

pub mod batch;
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
