//! A peer's stream, arriving in pieces of the size that its first byte gives.

#![no_main]

#[allow(dead_code, reason = "only the decoder is used")]
#[path = "../../crates/transport/src/frame.rs"]
mod frame;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    xxhash_rust::go_blind();
    let Some((&piece, stream)) = input.split_first() else { return };
    let mut decoder = frame::Decoder::new(frame::MAX_FRAME);
    for piece in stream.chunks(usize::from(piece) + 1) {
        decoder.room().extend_from_slice(piece);
        loop {
            match decoder.next() {
                Ok(Some(_)) => {}
                Ok(None) => break,
                Err(_) => return,
            }
        }
    }
});
