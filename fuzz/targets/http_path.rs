//! HTTP requests, one to a line: a path with its query, and then a space and a body if it is a POST.

#![no_main]

use axum::http::Uri;
use trellis_fuzz::door;
use trellis_fuzz::paths::{self, Asked};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let call = |line: &[u8]| {
        let mut parts = line.splitn(2, |byte| *byte == b' ');
        match paths::parse(&Uri::try_from(parts.next()?).ok()?, parts.next()).ok()? {
            Asked::Call(request) => door::check(&request),
            Asked::Watch(_) => None,
        }
    };
    door::serve(&Vec::from_iter(input.split(|byte| *byte == b'\n').filter_map(call)));
});
