//! When a seat speaks for the edits that it has acknowledged. Follows `replica/src/life/{earlier_edits,tenancy}.rs`.
//!
//! One seat has acknowledged one edit. Its disks are then harmed, with a sign or without, and it moves from node to node.
//! If only peers have the edit, the seat must not count as heard: a claim that missed those peers would not name its region.
//! Progress is read in one step, and the peers' own disks are sound.

use clap::ValueEnum;

use crate::Set;
use crate::search::{Broken, Rules};

const PEERS: u8 = crate::SEATS - 1;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mistake {
    /// It doubts only a disk that shows a sign.
    TrustARestart,
    CompareWithAMajority,
    InheritNoDoubt,
    /// A last tenant whose disk is harmed says so only once it has rejoined in its seat.
    OverlookAHarmedPredecessor,
    TrustARestartedPredecessor,
    /// An heir has no doubt if the last tenant has none, though that one has yet to hand over.
    TrustAnUndrainedPredecessor,
    /// A peer's progress counts though the last tenant may have sent it more since.
    CompareBeforeTheHandover,
}

#[derive(Clone, Copy, Debug)]
pub struct Earlier {
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Node {
    has_edit: bool,
    /// Rejoining overwrites this sign.
    is_harmed: bool,
    is_heir: bool,
    has_restarted: bool,
    doubts: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    tenant: Node,
    has_rejoined: bool,
    /// For as long as the map names it.
    predecessor: Option<Node>,
    is_destroyed: bool,
    /// What the tenant has last heard from it.
    last_word: Option<Node>,
    holders: Set,
    /// The peers that lacked the edit when the tenant last heard from them, and all that it has heard from.
    said_no: Set,
    heard: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    SpreadToPeer(u8),
    SpreadToTenant,
    Restart {
        is_harmed: bool,
    },
    /// On a snapshot from before the edit, which shows no sign.
    RollBack,
    RollBackPredecessor,
    HarmPredecessor,
    Hear(u8),
    HearPredecessor,
    Rejoin,
    Move,
    Destroy,
    DropPredecessor,
}

impl State {
    fn is_drained(&self) -> bool {
        self.predecessor.is_none() || self.last_word.is_some_and(|it| self.tenant.has_edit || !it.has_edit)
    }

    fn has_a_copy(&self) -> bool {
        self.tenant.has_edit || self.predecessor.is_some_and(|it| it.has_edit) || !self.holders.is_empty()
    }

    fn begin_life(&mut self) {
        (self.has_rejoined, self.last_word, self.heard, self.said_no) = Default::default();
    }
}

impl Earlier {
    fn errs(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn has_all_of_predecessor(&self, state: &State) -> bool {
        let is_whole = |it: Node| {
            (!it.doubts || self.errs(Mistake::InheritNoDoubt))
                && (!it.is_harmed || self.errs(Mistake::OverlookAHarmedPredecessor))
                && (!it.has_restarted || self.errs(Mistake::TrustARestartedPredecessor))
                && (state.is_drained() || self.errs(Mistake::TrustAnUndrainedPredecessor))
        };
        state.predecessor.is_none() || state.last_word.is_some_and(is_whole)
    }

    fn rejoin(&self, state: &mut State) {
        let Node { is_harmed, is_heir, has_restarted, doubts, .. } = state.tenant;
        let doubts = doubts
            || is_harmed
            || has_restarted && !self.errs(Mistake::TrustARestart)
            || is_heir && !self.has_all_of_predecessor(state);
        state.tenant =
            Node { is_harmed: false, is_heir: false, has_restarted: false, doubts, ..state.tenant };
        state.has_rejoined = true;
    }

    fn compare(&self, state: &mut State) {
        if !(state.is_drained() || state.is_destroyed || self.errs(Mistake::CompareBeforeTheHandover)) {
            (state.heard, state.said_no) = Default::default();
        }
        let level = if state.tenant.has_edit { state.heard } else { state.said_no };
        let needed = if self.errs(Mistake::CompareWithAMajority) { crate::MAJORITY } else { PEERS.into() };
        state.tenant.doubts &= level.len() < needed;
    }
}

impl Rules for Earlier {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State { tenant: Node { has_edit: true, ..Node::default() }, has_rejoined: true, ..State::default() }
    }

    fn steps(&self, state: &State, steps: &mut Vec<Step>) {
        if state.has_a_copy() {
            steps.extend((0..PEERS).map(Step::SpreadToPeer).chain([Step::SpreadToTenant]));
        }
        steps.extend([false, true].map(|is_harmed| Step::Restart { is_harmed }));
        steps.extend((0..PEERS).map(Step::Hear).chain([Step::Rejoin, Step::RollBack]));
        if state.predecessor.is_none() {
            return steps.push(Step::Move);
        }
        if !state.is_destroyed {
            steps.extend([
                Step::RollBackPredecessor,
                Step::HarmPredecessor,
                Step::HearPredecessor,
                Step::Destroy,
            ]);
        }
        if state.has_rejoined && (state.is_destroyed || state.is_drained()) {
            steps.push(Step::DropPredecessor);
        }
    }

    fn take(&self, state: &mut State, step: Step) -> Result<(), Broken> {
        let harmed = Node { is_harmed: true, ..Node::default() };
        match step {
            Step::SpreadToPeer(peer) => state.holders = state.holders.with(peer),
            Step::SpreadToTenant => state.tenant.has_edit = true,
            Step::Restart { is_harmed } => {
                state.tenant = if is_harmed { harmed } else { state.tenant };
                state.tenant.has_restarted = true;
                state.begin_life();
            }
            Step::RollBack => {
                state.tenant = Node { has_restarted: true, ..Node::default() };
                state.begin_life();
            }
            Step::RollBackPredecessor => {
                state.predecessor = Some(Node { has_restarted: true, ..Node::default() })
            }
            Step::HarmPredecessor => state.predecessor = Some(harmed),
            Step::Hear(peer) => {
                state.heard = state.heard.with(peer);
                state.said_no = state.said_no.with(peer).minus(state.holders.and(Set::of([peer])));
            }
            Step::HearPredecessor => state.last_word = state.predecessor,
            Step::Rejoin => self.rejoin(state),
            Step::Move => {
                let heir = Node { is_heir: true, ..Node::default() };
                state.predecessor = Some(std::mem::replace(&mut state.tenant, heir));
                state.begin_life();
            }
            Step::Destroy => (state.predecessor, state.is_destroyed) = (Some(harmed), true),
            Step::DropPredecessor => {
                (state.predecessor, state.last_word, state.is_destroyed) = Default::default()
            }
        }
        self.compare(state);
        let is_heard = state.has_rejoined && !state.tenant.doubts && state.is_drained();
        match is_heard && !state.tenant.has_edit && !state.holders.is_empty() {
            true => Err("a region counts as heard without an edit that it has acknowledged"),
            false => Ok(()),
        }
    }

    fn canonical(state: &State) -> State {
        state.clone()
    }
}
