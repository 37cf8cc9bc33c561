//! One story for each rule that safety rests on, told by message. Each fails if its rule is left out. The patch
//! in `mistakes/` that leaves it out is named above the story, with what then goes wrong.
//!
//! West leads. A claim with `session` names only four witnesses: from east or south it leaves out central, and from
//! the other three it leaves out east. Most stories drop Raft's messages and `Confirmed`, so that the witnesses'
//! holds are the only trace of a claim that was answered.

mod answering;
mod collecting;
mod editing;
mod holding;
mod leaving;
mod recovery;
mod rejoining;
mod restarting;
