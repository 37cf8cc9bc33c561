//! The terms on which a call may be sent, and sent again.
//!
//! A `remove` that is repeated as it was would also take what others have added since. And nodes know an edit's id
//! for only so long, after which a repeat would count twice. Both go by when the caller *first* made the call, so
//! that is remembered for a caller who makes it again under its id.
//!
//! The first copy is as dangerous: it may be held up on its way, and arrive after a repeat has been answered. So a
//! client sends it with `only_seen` too. To take what its replica has all the same, it carries the token of a read
//! that is made for it.
//!
//! A decrease cannot go that way, since with `only_seen` it would not add up with concurrent changes. Instead nodes refuse
//! a copy that comes late, and a call does not end while a copy that is in doubt could still be taken.
//!
//! A repeat in another process needs the same terms. They travel as a [`Handover`], in the token of the call's error.

use std::collections::{HashMap, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_api::request::Call;
use uuid::Uuid;

use crate::call::{self, CallExt};
use crate::clock::{Clock, Moment, parse_id};

/// Nodes know an edit's id for at least a minute. The rest is for the way there.
pub(crate) const REPEAT_EDITS_FOR: Duration = Duration::from_secs(50);
/// An edit that leaves later than this may meet what its caller could not have meant.
pub(crate) const LATE_AFTER: Duration = Duration::from_secs(1);
/// An edit that another process hands over counts as at least this old.
pub(crate) const HANDED_OVER_AFTER: Duration = LATE_AFTER.saturating_mul(2);
/// For how long after it has left a node may take a decrease without `only_seen`: 2 s for the way, and 1 s to get the list.
pub(crate) const DECREASE_LANDS_WITHIN: Duration = Duration::from_secs(3);
/// A list that was read only for `only_seen` serves the decreases that follow this closely.
pub(crate) const GLANCE_LASTS: Duration = Duration::from_secs(1);
/// Further than any node lets an id be ahead of its clock.
const MAX_REMEMBERED: Duration = Duration::from_secs(3600);

pub(crate) const NOTHING_SEEN: &str = "under a given id this takes only what the session has seen, which is nothing; \
    start from the token that it had before the first call, or read the list if this is the first";
pub(crate) const AFTER_REPLAY: &str = "this id is older than the list that a repeated call has shown, so it could take later adds, \
    and it was not sent; repeat it first, in a session that starts from its stored token, or make it under a new id if this is the first call";
pub(crate) const ID_AHEAD: &str = "the time in this id is still to come, so nobody could tell when a repeat might count \
    twice, and it was not sent; if this is the first call, make it under a new id";

pub(crate) struct Terms {
    pub deadline: Instant,
    /// When the caller first made the call.
    pub made: Moment,
    /// The caller gave the id, or a writer and number in its place, so an earlier call may have had an effect.
    pub is_given: bool,
    /// The call keeps the name that it has, so no id is made for it.
    pub keeps_name: bool,
    /// No session has prepared the call, so the pipeline must see to it that a `remove` or `set` is limited.
    pub is_bare: bool,
    /// For `only_seen`: the token of the last list that was shown before the call was made.
    pub seen: Option<Arc<str>>,
    /// Of a new `remove` or `set`: a token for all that the session and a replica had when it was made.
    pub found: Option<Arc<str>>,
}

impl Terms {
    pub fn new(call: &Call, clock: &Clock, now: Instant, patience: Duration) -> Self {
        let given = call.id().filter(|id| !id.is_empty()).and_then(parse_id);
        let made = given.map_or_else(|| Moment::at(now), |id| clock.moment_of(id));
        let is_numbered = call::is_named_by_number(call);
        Self {
            deadline: now + patience,
            made,
            is_given: given.is_some() || is_numbered,
            keeps_name: is_numbered,
            is_bare: false,
            seen: None,
            found: None,
        }
    }

    /// For a call outside any session.
    pub fn bare(call: &Call, clock: &Clock, now: Instant, patience: Duration) -> Self {
        Self { is_bare: true, ..Self::new(call, clock, now, patience) }
    }

    /// Gives the call an id, if it needs one.
    pub fn name(&self, call: &mut Call, clock: &Clock) {
        let needs_id = !call.asks_for_outcome() && !self.keeps_name;
        if let Some(id) = call.id_mut().filter(|id| id.is_empty() && needs_id) {
            *id = clock.new_id();
        }
    }

    pub fn verbatim(now: Instant, patience: Duration) -> Self {
        Self {
            deadline: now + patience,
            made: Moment::at(now),
            is_given: false,
            keeps_name: true,
            is_bare: false,
            seen: None,
            found: None,
        }
    }
}

/// What every copy of an edit must have in common with the first.
#[derive(Clone)]
pub(crate) struct FirstCopy {
    pub writer: Arc<str>,
    pub number: u64,
    pub made: Moment,
    pub seen: Option<Arc<str>>,
}

/// The terms of an edit in doubt, as one more part of a session's token. Every client writes and reads it alike.
///
/// Its text is `edit.ID.WRITER.NUMBER-MADE`, and then each token of `seen` after a dot. No node's token has a dot.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Handover {
    pub id: Uuid,
    pub writer: Arc<str>,
    pub number: u64,
    /// When the call was first made, by that device's clock. The time in the id may be from one node whose clock was ahead.
    pub made_millis: Option<u64>,
    pub seen: Option<Arc<str>>,
}

impl Handover {
    /// `None` if this part of a token is for the nodes.
    pub fn parse(part: &str) -> Option<Self> {
        let mut fields = part.strip_prefix("edit.")?.splitn(4, '.');
        let (id, writer, mut place) =
            (parse_id(fields.next()?)?, fields.next()?, fields.next()?.splitn(2, '-'));
        Some(Self {
            id,
            writer: writer.into(),
            number: place.next()?.parse().ok()?,
            made_millis: place.next().map(str::parse).transpose().ok()?,
            seen: fields.next().map(|it| it.replace('.', ",").into()),
        })
    }
}

impl fmt::Display for Handover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "edit.{}.{}.{}", self.id, self.writer, self.number)?;
        self.made_millis.iter().try_for_each(|millis| write!(f, "-{millis}"))?;
        let mut seen = self.seen.as_deref().unwrap_or_default().split(',').filter(|token| !token.is_empty());
        seen.try_for_each(|token| write!(f, ".{token}"))
    }
}

/// Tokens as one text, or `None` if both are empty.
pub(crate) fn joined(first: &str, second: &str) -> Option<Arc<str>> {
    Some(format!("{first},{second}").trim_matches(',')).filter(|both| !both.is_empty()).map(Into::into)
}

/// A name, and whether it is a counter's. A list may have the same name, and the same ids.
pub(crate) type Subject = (Arc<str>, bool);
type Name = (Subject, Uuid);

/// The edits that a caller may make again: those that take something away, ended in doubt, or have ids that it gave.
#[derive(Default)]
pub(crate) struct FirstCopies {
    by_name: HashMap<Name, FirstCopy>,
    oldest_first: VecDeque<Name>,
}

impl FirstCopies {
    pub fn get(&self, subject: Subject, id: Uuid) -> Option<FirstCopy> {
        self.by_name.get(&(subject, id)).cloned()
    }

    /// Forgets an edit only once the time in its id is enough to stop a repeat, or no node can have taken that id.
    pub fn remember(&mut self, subject: Subject, id: Uuid, copy: FirstCopy, clock: &Clock) {
        while let Some(name) = self.oldest_first.front() {
            let now = Instant::now();
            let (age, by_id) = (self.by_name[name].made.age(now), clock.moment_of(name.1).age(now));
            if age.min(by_id) <= REPEAT_EDITS_FOR && age <= MAX_REMEMBERED {
                break;
            }
            self.by_name.remove(name);
            self.oldest_first.pop_front();
        }
        if self.by_name.insert((subject.clone(), id), copy).is_none() {
            self.oldest_first.push_back((subject, id));
        }
    }
}
