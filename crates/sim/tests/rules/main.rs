//! One story for each rule that safety rests on, told by message. Each fails if its rule is left out. The patch
//! in `mistakes/` that leaves it out is named above the story, with what then goes wrong.
//!
//! West leads. A claim with `session` polls nobody, so its entry is final at once. Many stories drop
//! `Raft.AppendResponse` and `Confirmed`, so that only its coordinator knows that an answered claim is committed.

mod acknowledging;
mod answering;
mod collecting;
mod confirming;
mod editing;
mod erasing;
mod leaving;
mod old_ids;
mod rejoining;
mod replacing;
mod restarting;
mod taking_over;
mod withdrawing;
