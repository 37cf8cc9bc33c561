//! How each error code is spelled in JSON, HTTP and gRPC.

use std::fmt;

use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::{Error, ErrorCode};

/// The gRPC trailer that names the error code of a failed single call.
pub const ERROR_TRAILER: &str = "trellis-error";
/// The ones that have its [`Error::id`], [`Error::token`] and [`Error::unix_millis`].
const ID_TRAILER: &str = "trellis-id";
const TOKEN_TRAILER: &str = "trellis-token";
const TIME_TRAILER: &str = "trellis-unix-millis";

const SPELLINGS: [(ErrorCode, &str, u16, Code); 19] = [
    (ErrorCode::Unknown, "unknown", 504, Code::DeadlineExceeded),
    (ErrorCode::Invalid, "invalid", 400, Code::InvalidArgument),
    (ErrorCode::Unauthenticated, "unauthenticated", 401, Code::Unauthenticated),
    (ErrorCode::Forbidden, "forbidden", 403, Code::PermissionDenied),
    (ErrorCode::NotFound, "not_found", 404, Code::NotFound),
    (ErrorCode::IdReused, "id_reused", 409, Code::AlreadyExists),
    (ErrorCode::IdExpired, "id_expired", 409, Code::FailedPrecondition),
    (ErrorCode::TooLarge, "too_large", 413, Code::InvalidArgument),
    (ErrorCode::Overloaded, "overloaded", 429, Code::Unavailable),
    (ErrorCode::NoMajority, "no_majority", 503, Code::Unavailable),
    (ErrorCode::NotAllHeard, "not_all_heard", 503, Code::Unavailable),
    (ErrorCode::SessionUnreachable, "session_unreachable", 503, Code::Unavailable),
    (ErrorCode::Behind, "behind", 503, Code::Unavailable),
    (ErrorCode::NoReplica, "no_replica", 503, Code::Unavailable),
    (ErrorCode::SessionLost, "session_lost", 410, Code::DataLoss),
    (ErrorCode::DiskFull, "disk_full", 507, Code::Unavailable),
    (ErrorCode::TokenTooOld, "token_too_old", 409, Code::FailedPrecondition),
    (ErrorCode::StaleToken, "stale_token", 409, Code::FailedPrecondition),
    (ErrorCode::OutcomeErased, "outcome_erased", 410, Code::FailedPrecondition),
];

impl ErrorCode {
    /// Codes are numbered from 0, with no gaps.
    pub const COUNT: usize = SPELLINGS.len();

    /// The code as JSON spells it, such as `no_majority`.
    pub fn name(self) -> &'static str {
        SPELLINGS[self as usize].1
    }

    pub fn from_name(name: &str) -> Option<Self> {
        SPELLINGS.iter().find(|spelling| spelling.1 == name).map(|spelling| spelling.0)
    }

    pub fn http_status(self) -> u16 {
        SPELLINGS[self as usize].2
    }

    /// Whether the attempt is certain to have had no effect.
    pub fn is_refusal(self) -> bool {
        !matches!(self, Self::Unknown | Self::OutcomeErased)
    }
}

impl Error {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code: code.into(), message: message.into(), ..Self::default() }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code().name(), self.message)
    }
}

impl std::error::Error for Error {}

impl From<Error> for Status {
    fn from(error: Error) -> Self {
        let (_, name, _, code) = SPELLINGS[error.code() as usize];
        let mut status = Status::new(code, error.message);
        status.metadata_mut().insert(ERROR_TRAILER, MetadataValue::from_static(name));
        let time = if error.unix_millis == 0 { String::new() } else { error.unix_millis.to_string() };
        for (trailer, text) in [(ID_TRAILER, error.id), (TOKEN_TRAILER, error.token), (TIME_TRAILER, time)] {
            if let Some(value) = text.parse().ok().filter(|_| !text.is_empty()) {
                status.metadata_mut().insert(trailer, value);
            }
        }
        status
    }
}

impl From<Status> for Error {
    /// A status without our trailer came from the transport, so the request's fate is unknown.
    fn from(status: Status) -> Self {
        let trailer = |name| status.metadata().get(name).and_then(|value| value.to_str().ok());
        let code = trailer(ERROR_TRAILER).and_then(ErrorCode::from_name).unwrap_or(ErrorCode::Unknown);
        Self {
            id: trailer(ID_TRAILER).unwrap_or_default().to_owned(),
            token: trailer(TOKEN_TRAILER).unwrap_or_default().to_owned(),
            unix_millis: trailer(TIME_TRAILER).and_then(|text| text.parse().ok()).unwrap_or(0),
            ..Self::new(code, status.message())
        }
    }
}

#[test]
fn an_error_passes_through_trailers_whole() {
    let bare = Error::new(ErrorCode::StaleToken, "read again");
    let full = Error { id: "an-id".into(), token: "a_token".into(), unix_millis: 7, ..bare.clone() };
    for error in [bare, full] {
        assert_eq!(Error::from(Status::from(error.clone())), error);
    }
}

/// gRPC's libraries report an answer that is too long for them as one of these, though its call has run.
#[test]
fn no_refusal_has_the_status_of_a_long_answer() {
    assert!(SPELLINGS.iter().all(|it| !matches!(it.3, Code::ResourceExhausted | Code::OutOfRange)));
}

#[test]
fn spellings_are_in_the_order_of_the_codes() {
    for (number, (code, name, ..)) in SPELLINGS.into_iter().enumerate() {
        assert_eq!(code as usize, number);
        assert_eq!(code.as_str_name(), format!("ERROR_CODE_{}", name.to_uppercase()));
    }
    assert!(ErrorCode::try_from(ErrorCode::COUNT as i32).is_err(), "a code has no spelling");
}
