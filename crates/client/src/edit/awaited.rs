//! The queued edits that a call was still waiting for when it ended in Unknown.
//!
//! They had no ids yet, so its first copy has `QUEUED` in its `after`. No copy is sent until their ids have replaced that.

use std::time::Instant;

use trellis_api::request::Call;
use trellis_api::{Error, ErrorCode};

use super::unanswered::MAX_AFTER;
use crate::{Session, call};

pub(super) const QUEUED: &str = "queued";

pub(super) fn lacks_ids(edit: &Call) -> bool {
    call::after(edit).iter().any(|id| id == QUEUED)
}

/// It stays as it is unless they have all been answered or have failed.
pub(super) fn fill_in(session: &Session, edit: &mut Call) {
    let ends = lacks_ids(edit).then(|| session.client.first_copies().awaited_by(edit));
    let Some(ids) = ends.flatten().and_then(|it| it.ids()) else { return };
    let others = call::after(edit).iter().filter(|id| *id != QUEUED && !ids.contains(id));
    let after = Vec::from_iter(others.chain(&ids).cloned());
    if after.len() <= MAX_AFTER {
        call::set_after(edit, after);
    }
}

/// Makes it fit to be sent.
pub(super) async fn complete(session: &Session, edit: &mut Call, deadline: Instant) -> Result<(), Error> {
    if !lacks_ids(edit) {
        return Ok(());
    }
    let ends = session.client.first_copies().awaited_by(edit);
    ends.unwrap_or_default().wait(deadline).await?;
    fill_in(session, edit);
    if call::takes(edit) == call::Takes::Nothing {
        // An increase takes nothing, so it is not refused. It may then be concurrent with the queued decrease.
        call::set_after(edit, call::after(edit).iter().filter(|id| *id != QUEUED).cloned().collect());
    } else if lacks_ids(edit) {
        let why =
            "this client cannot tell which edits this one had waited for; read the list, and decide again";
        return Err(Error::new(ErrorCode::StaleToken, why));
    }
    session.past.log().unanswered.amend(edit);
    Ok(())
}
