//! A peer's stream, arriving in pieces of the size that its first byte gives. The same pieces also arrive as datagrams.

#![no_main]

#[path = "../../crates/transport/src/compression.rs"]
mod compression;

#[allow(dead_code, reason = "only the decoder is used")]
#[path = "../../crates/transport/src/frame.rs"]
mod frame;

#[allow(dead_code, reason = "only the assembler is used")]
#[path = "../../crates/transport/src/quic/assembly.rs"]
mod assembly;

#[allow(dead_code, reason = "only the unpacker is used")]
#[path = "../../crates/transport/src/quic/packing.rs"]
mod packing;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&piece, stream)) = input.split_first() else { return };
    let mut assembler = assembly::Assembler::default();
    for piece in stream.chunks(usize::from(piece) + 1) {
        if let Some((_, message)) = assembler.take(piece.to_vec().into()) {
            let _ = frame::Envelope::open(message);
        }
    }
    let mut unpacker = packing::Unpacker::default();
    let _ = stream.chunks(usize::from(piece) + 1).try_for_each(|piece| unpacker.read(piece, |_| ()));
    let mut decoder = frame::Decoder::default();
    for piece in stream.chunks(usize::from(piece) + 1) {
        decoder.push(piece);
        loop {
            match decoder.next() {
                Ok(Some(_)) => {}
                Ok(None) => break,
                Err(_) => return,
            }
        }
    }
});
