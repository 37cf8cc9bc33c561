//! What a session has seen, by its answers alone. It never looks into a token: it tries what a removal under one takes.

use std::collections::BTreeSet;

use trellis_lattice::list::Edit;
use trellis_lattice::{EditRequest, RequestId, Token};

use crate::replica::{Replica, sealed};
use crate::world::Verdict;

/// A token, and the requests that the answers behind it have made or shown.
#[derive(Clone, Default)]
pub struct Known {
    pub token: Token,
    pub requests: BTreeSet<usize>,
    /// And so what all replicas had from the start.
    pub has_seen_a_replica: bool,
    /// A resend has let go of its session's edits that were out of reach.
    pub may_lack_some: bool,
}

impl Known {
    pub fn join(&mut self, other: &Self) {
        self.token.join(&other.token);
        self.requests.extend(&other.requests);
        self.has_seen_a_replica |= other.has_seen_a_replica;
        self.may_lack_some |= other.may_lack_some;
    }

    /// A removal under the token must take just what one takes that names these requests. `whole` has every edit.
    pub fn check(&self, whole: &Replica, item: &str, ids: Vec<RequestId>) -> Verdict {
        let removal = |serial| sealed(u64::MAX - serial, &[Edit::Remove { item }]);
        let left = |removals: &[&(EditRequest, Token)]| {
            let mut replica = whole.clone();
            removals.iter().for_each(|(request, token)| _ = replica.submit(request, token).unwrap());
            replica.shown()
        };
        let by_token = (removal(0), self.token.clone());
        let by_name = (EditRequest { after: ids, ..removal(1) }, Token::default());
        let (both, known) = (left(&[&by_token, &by_name]), &self.requests);
        if left(&[&by_name]) != both {
            Err(format!("a token takes more {item} than its session has seen, which is {known:?}"))
        } else if !self.may_lack_some && left(&[&by_token]) != both {
            Err(format!("a token takes less {item} than its session has seen, which is {known:?}"))
        } else {
            Ok(())
        }
    }
}
