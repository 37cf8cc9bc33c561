//! Failures, sorted by what the caller may conclude from them.

use trellis_api::ErrorCode;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// Nothing that was sent for this call, or before it under its id, had any effect or ever will.
    #[error(transparent)]
    Refused(trellis_api::Error),
    /// Some attempt may have taken effect, or may yet. A refusal of a later attempt does not change that. A call under
    /// an id that the caller gave may not be the first, so it fails in this way too, and `last` says why.
    #[error("unknown: it may or may not take effect, {} {id} (last attempt: {last})", advice(.last))]
    Unknown {
        id: String,
        /// Of a session's edit: what a session of another client must resume from to repeat it. Of an edit outside a
        /// session: the token for the repeat.
        token: String,
        last: trellis_api::Error,
    },
}

fn advice(last: &trellis_api::Error) -> &'static str {
    match last.code() {
        ErrorCode::IdExpired | ErrorCode::TokenTooOld => {
            "so read the list: it is too late to settle it under the id"
        }
        ErrorCode::OutcomeErased => {
            "but a node says that it ran, and that its list has since been erased; it had the id"
        }
        ErrorCode::StaleToken => "so read the list, and if you still mean it, send it again under the id",
        _ => "so send it again under the id",
    }
}

impl Error {
    pub fn code(&self) -> ErrorCode {
        match self {
            Self::Refused(error) => error.code(),
            Self::Unknown { .. } => ErrorCode::Unknown,
        }
    }

    /// Whether no other node and no later time would give the same request another answer.
    pub fn is_final(&self) -> bool {
        crate::retry::is_final(self.last().code())
    }

    /// How the last attempt ended.
    pub fn last(&self) -> &trellis_api::Error {
        let (Self::Refused(last) | Self::Unknown { last, .. }) = self;
        last
    }

    /// This failure as it bears on a call under an id that may have been used before.
    pub fn under_given_id(self, id: &str) -> Self {
        match self {
            // The id is another request's, so this one can never have run under it.
            Self::Refused(last) if last.code() != ErrorCode::IdReused => Self::unknown(id, last),
            settled => settled,
        }
    }

    pub(crate) fn unknown(id: &str, last: trellis_api::Error) -> Self {
        Self::Unknown { id: id.to_owned(), token: String::new(), last }
    }

    pub(crate) fn refused(code: ErrorCode, message: impl Into<String>) -> Self {
        Self::Refused(trellis_api::Error::new(code, message))
    }

    /// The failure of a call that has no effect to be in doubt about.
    pub(crate) fn without_effect(last: trellis_api::Error) -> Self {
        if last.code() == ErrorCode::Unknown {
            return Self::refused(ErrorCode::NoReplica, last.message);
        }
        Self::Refused(last)
    }
}
