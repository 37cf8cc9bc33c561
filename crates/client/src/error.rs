//! Failures, sorted by what the caller may conclude from them.

use trellis_api::ErrorCode;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// No attempt had any effect, and none ever will.
    #[error(transparent)]
    Refused(trellis_api::Error),
    /// Some attempt may have taken effect, or may yet. A refusal of a later attempt does not change that.
    #[error(
        "unknown: it may or may not take effect, so send it again under the id {id} (last attempt: {last})"
    )]
    Unknown { id: String, last: trellis_api::Error },
}

impl Error {
    pub fn code(&self) -> ErrorCode {
        match self {
            Self::Refused(error) => error.code(),
            Self::Unknown { .. } => ErrorCode::Unknown,
        }
    }

    pub(crate) fn refused(code: ErrorCode, message: impl Into<String>) -> Self {
        Self::Refused(trellis_api::Error::new(code, message))
    }
}
