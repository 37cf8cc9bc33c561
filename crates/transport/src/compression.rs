//! Shortens frames on a lossy link, which pays for the copies of datagrams. It saves a quarter, for about 5 µs a kilobyte.
//!
//! Each frame stands alone, since datagrams keep no order.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

/// Higher levels save 2% more, and take twice as long.
pub(crate) const LEVEL: i32 = -1;
/// Shorter payloads gain nothing, and longer ones would hold up their thread.
const LENGTHS: RangeInclusive<usize> = 256..=256 << 10;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(LEVEL).expect("the level exists").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The latest payloads, and what became of them. All replicas get the same edits, and often the same entries.
#[derive(Default)]
pub(crate) struct Recent(VecDeque<(Bytes, Option<Bytes>)>);

impl Recent {
    /// More than one peer gets at a time, unless something has held the sender up.
    const MAX: usize = 32;

    /// None if that is not worth it.
    pub fn compress(&mut self, payload: &Bytes) -> Option<Bytes> {
        if !LENGTHS.contains(&payload.len()) {
            return None;
        }
        if let Some((_, compressed)) = self.0.iter().find(|(earlier, _)| earlier == payload)
            && crate::ONCE.load(std::sync::atomic::Ordering::Relaxed)
        {
            return compressed.clone();
        }
        let compressed = compress(payload);
        self.0.truncate(Self::MAX - 1);
        self.0.push_front((payload.clone(), compressed.clone()));
        compressed
    }
}

fn compress(payload: &[u8]) -> Option<Bytes> {
    let compressed = COMPRESSOR.with_borrow_mut(|it| it.compress(payload)).ok()?;
    (compressed.len() < payload.len()).then(|| compressed.into())
}

pub(crate) fn decompress(compressed: &[u8]) -> io::Result<Bytes> {
    let length = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten();
    let length = length.and_then(|it| usize::try_from(it).ok()).filter(|it| LENGTHS.contains(it));
    let length = length.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a frame is garbled"))?;
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(compressed, length)).map(Bytes::from)
}

#[test]
fn a_payload_comes_back_as_it_was_unless_it_is_cut_short_or_too_long() {
    let payload = b"almond milk ".repeat(100);
    let compressed = compress(&payload).unwrap();
    assert_eq!(decompress(&compressed).unwrap(), payload);
    assert!(decompress(&compressed[..compressed.len() - 1]).is_err());
    assert!(decompress(&zstd::bulk::compress(&vec![0; LENGTHS.end() + 1], 1).unwrap()).is_err());
}
