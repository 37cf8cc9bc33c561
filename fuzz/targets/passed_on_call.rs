//! Calls as a peer passes them on, which no door checks again.

#![no_main]

use trellis_fuzz::door;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut calls, mut rest) = (Vec::new(), input);
    while let Ok(((_, call), after)) = postcard::take_from_bytes::<(u64, _)>(rest) {
        calls.push(call);
        rest = after;
    }
    door::serve(&calls);
});
