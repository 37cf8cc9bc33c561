//! Who speaks for a region whose seat has passed to an heir. Follows `replica/src/membership/{announcing,roll_call}.rs`,
//! and `heard_by` and `decide` in `claims/coordinator.rs`.
//!
//! Seat 0 has passed from its last tenant, which may not know it, to an heir. The heir takes one edit, which reaches nobody.
//! After that one request comes. It must not be answered, or recorded, as having heard that region.
//!
//! The heir never gets the request's messages, since the edit would then be seen. So node 0 is the last tenant.
//! Raft is reduced to terms and the request's one entry, and its messages pass only between nodes that know the same.

use clap::ValueEnum;

use crate::search::{Broken, Rules};
use crate::{MAJORITY, SEATS, Set};

const LAST_TENANT: u8 = 0;
const LAST_TERM: u8 = 3;
const MISSED: Broken = "a region counts as heard without its heir's edit";

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mistake {
    AnnounceByRejoining,
    /// The heir goes by a leader that has committed nothing in its term.
    AnnounceByAnyLeader,
    CountAReplacedNodesReport,
    AmendAVerdictByReports,
    HearAllWithoutARollCall,
    /// A last tenant that has left need not answer it.
    CallTheRollOfAMajorityOnly,
}

#[derive(Clone, Copy, Debug)]
pub struct Heirs {
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    /// Of the heir. The last tenant has then left its seat.
    knows: bool,
    term: u8,
    leads: bool,
    /// The term of the last entry in its log, and whether the request's is among them.
    log: (u8, bool),
    /// It has answered the heir's request to rejoin.
    has_answered: bool,
    coordinates: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Request {
    is_sync_all: bool,
    /// The coordinator went by the last tenant when the request came.
    is_outdated: bool,
    /// The last tenant has answered a fetch, and whether it had left its seat by then.
    fetched: Option<bool>,
    /// A majority has said that it knows no more than the coordinator.
    has_roll: bool,
    is_offered: bool,
    has_report: bool,
    entry: Option<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Entry {
    /// It leaves the region to the coordinator.
    Tentative,
    Final {
        has_heard_region: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    nodes: [Node; SEATS as usize],
    /// The highest among the answers to the heir.
    heirs_term: u8,
    has_heir_rejoined: bool,
    has_edit: bool,
    request: Option<Request>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// All begin level, under this leader.
    Found(u8),
    Learn(u8),
    AnswerHeir(u8),
    Elect(u8, Set),
    Replicate {
        leader: u8,
        follower: u8,
    },
    Edit,
    Request {
        at: u8,
        is_sync_all: bool,
    },
    Fetch,
    CallRoll,
    Offer,
    Report,
    Append {
        leader: u8,
        leader_gathers: bool,
    },
    Answer,
}

impl State {
    fn node(&self, number: u8) -> Node {
        self.nodes[usize::from(number)]
    }

    fn those(&self, is_so: impl Fn(Node) -> bool) -> Set {
        (0..SEATS).filter(|it| is_so(self.node(*it))).collect()
    }

    fn is_seated(&self, number: u8) -> bool {
        number != LAST_TENANT || !self.node(number).knows
    }

    fn can_talk(&self, a: u8, b: u8) -> bool {
        self.is_seated(a) && self.is_seated(b) && self.node(a).knows == self.node(b).knows
    }

    /// Whether a majority has this leader's whole log. The heir is one of them if it may be.
    fn has_committed(&self, leader: u8) -> bool {
        let it = self.node(leader);
        let followers = (0..SEATS).filter(|other| self.can_talk(leader, *other));
        let level =
            followers.filter(|other| (self.node(*other).term, self.node(*other).log) == (it.term, it.log));
        let heir = it.knows && self.has_heir_rejoined && it.term >= self.heirs_term;
        it.leads && level.count() + usize::from(heir) >= MAJORITY
    }

    fn coordinator(&self) -> Option<u8> {
        self.those(|it| it.coordinates).iter().next()
    }
}

impl Heirs {
    fn errs(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn is_announced(&self, state: &State) -> bool {
        let is_followed = |number: u8| {
            let it = state.node(number);
            let is_established = state.has_committed(number) || self.errs(Mistake::AnnounceByAnyLeader);
            state.is_seated(number) && it.leads && it.knows && it.term >= state.heirs_term && is_established
        };
        !state.is_seated(LAST_TENANT)
            || state.has_heir_rejoined
                && (self.errs(Mistake::AnnounceByRejoining) || (0..SEATS).any(is_followed))
    }

    fn may_offer(&self, state: &State, coordinator: u8, request: Request) -> bool {
        let knows_tenants = |has_left: bool| {
            request.has_roll && (!has_left || self.errs(Mistake::CallTheRollOfAMajorityOnly))
                || self.errs(Mistake::HearAllWithoutARollCall)
        };
        !request.is_sync_all || !state.node(coordinator).knows && request.fetched.is_some_and(knows_tenants)
    }

    /// The entry is committed. Returns whether the answer or the record has heard the region.
    fn has_heard_region(&self, state: &State, coordinator: u8, request: Request) -> bool {
        let it = state.node(coordinator);
        let is_disregarded = it.knows && !self.errs(Mistake::CountAReplacedNodesReport);
        let may_count = it.log.1 || self.errs(Mistake::AmendAVerdictByReports);
        match request.entry {
            Some(Entry::Final { has_heard_region }) => has_heard_region,
            _ => request.has_report && may_count && !is_disregarded,
        }
    }
}

impl Rules for Heirs {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, steps: &mut Vec<Step>) {
        if state.node(0).term == 0 {
            return steps.extend([LAST_TENANT, 1].map(Step::Found));
        }
        let seated = || (0..SEATS).filter(|it| state.is_seated(*it));
        steps.extend((0..SEATS).map(Step::Learn));
        steps.extend((1..SEATS).filter(|_| !state.has_heir_rejoined).map(Step::AnswerHeir));
        for candidate in seated().filter(|it| state.node(*it).term < LAST_TERM) {
            let it = state.node(candidate);
            let would_vote = |voter: &u8| {
                let other = state.node(*voter);
                *voter != candidate
                    && state.can_talk(candidate, *voter)
                    && other.term < LAST_TERM
                    && other.log <= it.log
            };
            let voters: Vec<_> = (0..SEATS).filter(would_vote).collect();
            for (at, first) in voters.iter().enumerate() {
                steps.extend(
                    voters[at + 1..].iter().map(|second| Step::Elect(candidate, Set::of([*first, *second]))),
                );
            }
        }
        let leaders = || seated().filter(|it| state.node(*it).leads);
        for leader in leaders() {
            let follows = |it: &u8| {
                *it != leader
                    && state.can_talk(leader, *it)
                    && state.node(*it).term <= state.node(leader).term
            };
            steps.extend((0..SEATS).filter(follows).map(|follower| Step::Replicate { leader, follower }));
        }
        if !state.has_edit {
            return steps.extend(self.is_announced(state).then_some(Step::Edit));
        }
        let Some((request, coordinator)) = state.request.zip(state.coordinator()) else {
            let requests =
                seated().flat_map(|at| [false, true].map(|is_sync_all| Step::Request { at, is_sync_all }));
            return steps.extend(requests);
        };
        if !request.is_offered {
            if request.is_sync_all {
                let roll = (0..SEATS).filter(|it| state.can_talk(coordinator, *it));
                steps.extend(
                    [Step::Fetch].into_iter().chain((roll.count() >= MAJORITY).then_some(Step::CallRoll)),
                );
            }
            let may_offer = state.is_seated(coordinator) && self.may_offer(state, coordinator, request);
            return steps.extend(may_offer.then_some(Step::Offer));
        }
        if request.is_outdated && !request.is_sync_all && state.can_talk(coordinator, LAST_TENANT) {
            steps.push(Step::Report);
        }
        if request.entry.is_none() {
            // One that knows of the heir takes nothing from the last tenant.
            for leader in leaders().filter(|it| coordinator != LAST_TENANT || !state.node(*it).knows) {
                steps.extend([false, true].map(|leader_gathers| Step::Append { leader, leader_gathers }));
            }
        } else if leaders().any(|it| state.node(it).log.1 && state.has_committed(it)) {
            steps.push(Step::Answer);
        }
    }

    fn take(&self, state: &mut State, step: Step) -> Result<(), Broken> {
        let before = state.clone();
        let nodes = &mut state.nodes;
        match (step, &mut state.request) {
            (Step::Found(leader), _) => {
                *nodes = [Node { term: 1, log: (1, false), ..Node::default() }; SEATS as usize];
                nodes[usize::from(leader)].leads = true;
            }
            (Step::Learn(number), _) => nodes[usize::from(number)].knows = true,
            (Step::AnswerHeir(number), _) => {
                let it = &mut nodes[usize::from(number)];
                (it.knows, it.has_answered, state.heirs_term) = (true, true, state.heirs_term.max(it.term));
                if nodes.iter().filter(|it| it.has_answered).count() == MAJORITY {
                    state.has_heir_rejoined = true;
                    nodes.iter_mut().for_each(|it| it.has_answered = false);
                }
            }
            (Step::Elect(candidate, voters), _) => {
                // Refused votes have told it the highest of their terms.
                let term = voters.with(candidate).iter().map(|it| before.node(it).term).fold(0, u8::max) + 1;
                for voter in voters.iter() {
                    (nodes[usize::from(voter)].term, nodes[usize::from(voter)].leads) = (term, false);
                }
                let it = &mut nodes[usize::from(candidate)];
                (it.term, it.leads, it.log.0) = (term, true, term);
            }
            (Step::Replicate { leader, follower }, _) => {
                let (Node { term, log, .. }, it) = (before.node(leader), &mut nodes[usize::from(follower)]);
                (it.term, it.leads, it.log) = (term, false, log);
            }
            (Step::Edit, _) => state.has_edit = true,
            (Step::Request { at, is_sync_all }, request) => {
                nodes[usize::from(at)].coordinates = true;
                *request =
                    Some(Request { is_sync_all, is_outdated: !before.node(at).knows, ..Request::default() });
            }
            (_, None) => {}
            (Step::Fetch, Some(request)) => request.fetched = Some(!before.is_seated(LAST_TENANT)),
            (Step::CallRoll, Some(request)) => request.has_roll = true,
            (Step::Offer, Some(request)) => request.is_offered = true,
            (Step::Report, Some(request)) => request.has_report = true,
            (Step::Append { leader, leader_gathers }, Some(request)) => {
                let is_own = leader == LAST_TENANT || before.coordinator() == Some(LAST_TENANT);
                let has_report = request.is_outdated && request.has_report && !before.node(leader).knows;
                nodes[usize::from(leader)].log.1 = true;
                request.entry = Some(match () {
                    _ if is_own || request.is_sync_all => Entry::Final { has_heard_region: true },
                    _ if leader_gathers => Entry::Final { has_heard_region: has_report },
                    _ => Entry::Tentative,
                });
            }
            (Step::Answer, Some(request)) => {
                let coordinator = before.coordinator().expect("a request has one");
                return if self.has_heard_region(&before, coordinator, *request) {
                    Err(MISSED)
                } else {
                    Ok(())
                };
            }
        }
        Ok(())
    }

    fn canonical(state: &State) -> State {
        let mut state = state.clone();
        state.nodes[1..].sort_unstable();
        state
    }
}
