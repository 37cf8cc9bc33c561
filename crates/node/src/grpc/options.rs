//! What the headers of a gRPC call ask for: a deadline, or a compression.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::HeaderValue;
use axum::http::request::Parts;
use axum::response::Response;
use tokio::time::Instant;
use tonic::Status;

use crate::errors;
use crate::guard::Caller;
use crate::node::Node;

/// A caller with the deadline of its `grpc-timeout`.
pub struct GrpcCaller(pub Caller);

impl FromRequestParts<Arc<Node>> for GrpcCaller {
    type Rejection = Response;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> Result<Self, Response> {
        if parts.headers.get("grpc-encoding").is_some_and(|encoding| encoding != "identity") {
            let mut refusal = Status::unimplemented(errors::compressed().message).into_http();
            refusal.headers_mut().insert("grpc-accept-encoding", HeaderValue::from_static("identity"));
            return Err(refusal);
        }
        let Ok(mut caller) = Caller::from_request_parts(parts, node).await;
        if let Some(text) = parts.headers.get("grpc-timeout") {
            let malformed = || errors::invalid("grpc-timeout is malformed; send up to 8 digits and a unit");
            let timeout = text.to_str().ok().and_then(parse_timeout);
            let timeout = timeout.ok_or_else(|| super::refusal(caller.door().refuse(malformed())))?;
            caller.deadline = Instant::now().checked_add(timeout);
        }
        Ok(Self(caller))
    }
}

fn parse_timeout(text: &str) -> Option<Duration> {
    let (digits, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(digits.parse().ok()?)
}

#[test]
fn a_timeout_is_digits_and_a_unit() {
    let millis = |text| parse_timeout(text).map(|timeout| timeout.as_millis());
    assert_eq!(
        ["2H", "2M", "2S", "2m", "2000u", "2000000n"].map(millis),
        [7_200_000, 120_000, 2000, 2, 2, 2].map(Some)
    );
    assert_eq!(["", "S", "5", "-1S", "1.5S", "5é"].map(millis), [None; 6]);
}
