//! What the headers of a gRPC call ask for: a deadline, or a compression.

use std::time::Duration;

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use axum::response::Response;
use tokio::time::Instant;
use tonic::Status;
use trellis_api::Error;

use crate::errors;

const ENCODING: HeaderName = HeaderName::from_static("grpc-encoding");
const TIMEOUT: HeaderName = HeaderName::from_static("grpc-timeout");

pub fn refuse_compression(headers: &HeaderMap) -> Option<Response> {
    headers.get(ENCODING).filter(|encoding| *encoding != "identity")?;
    let mut refusal = Status::unimplemented(errors::compressed().message).into_http();
    refusal.headers_mut().insert("grpc-accept-encoding", HeaderValue::from_static("identity"));
    Some(refusal)
}

pub fn deadline(headers: &HeaderMap) -> Result<Option<Instant>, Error> {
    let Some(text) = headers.get(TIMEOUT) else { return Ok(None) };
    let malformed = || errors::invalid("grpc-timeout is malformed; send up to 8 digits and a unit");
    Ok(Instant::now().checked_add(text.to_str().ok().and_then(parse_timeout).ok_or_else(malformed)?))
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
