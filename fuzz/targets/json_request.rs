//! HTTP bodies, one to a line, each after its verb.

#![no_main]

use trellis_fuzz::{door, story};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let requests = input.split(|byte| *byte == b'\n').filter_map(story::parse);
    door::serve(&Vec::from_iter(requests.filter_map(|request| door::check(&request))));
});
