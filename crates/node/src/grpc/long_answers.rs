//! gRPC's libraries drop an answer that is over their limit, but hand over its headers. So those have its verdict.

use axum::http::{HeaderName, HeaderValue};
use prost::Message;
use trellis_api::Verdict;

use crate::door::Rendered;

const USUAL_LIMIT_BYTES: usize = 4 << 20;
const VERDICT_HEADER: HeaderName = HeaderName::from_static("trellis-verdict");
/// Of a `Response`.
const DECIDED_FIELD: u64 = 4;

/// These skip the list and the receipt.
#[derive(Message)]
struct Decided {
    #[prost(message, optional, tag = "3")]
    outcome: Option<Outcome>,
}

#[derive(Message)]
struct Outcome {
    #[prost(enumeration = "Verdict", tag = "1")]
    verdict: i32,
}

pub fn verdict_header(answer: &Rendered) -> Option<(HeaderName, HeaderValue)> {
    let (field, message) = answer.as_field();
    if field != DECIDED_FIELD || message.len() <= USUAL_LIMIT_BYTES {
        return None;
    }
    let verdict = Decided::decode(message).ok()?.outcome?.verdict();
    Some((VERDICT_HEADER, HeaderValue::from_static(verdict.as_str_name())))
}
