//! A batch on a pipeline. The single calls carry the same messages.

#![no_main]

use prost::Message;
use trellis_api::Request;
use trellis_fuzz::in_place::Borrowed;
use trellis_fuzz::{door, render};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut batch = input;
    let requests = std::iter::from_fn(|| render::take_message(&mut batch)).flat_map(|bytes| {
        let decoded = Request::decode(bytes);
        if let Some(borrowed) = Borrowed::parse(bytes) {
            assert_eq!(decoded, Ok(borrowed.to_request()));
        }
        decoded
    });
    door::serve(&Vec::from_iter(requests.filter_map(|request| door::check(&request.call?))));
});
