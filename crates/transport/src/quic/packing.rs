//! Compresses a stream as a whole while its link is full. That leaves 58% of the bytes, where
//! [frames by themselves](crate::compression) keep 75 to 90%.
//!
//! A stream is a run of chunks, which may end in the middle of a frame:
//!
//! ```text
//! length u16 | mode u8 | bytes
//! ```

use std::io::{self, Write};
use std::time::{Duration, Instant};

use zstd::stream::raw::{DParameter, Decoder, Operation};
use zstd::stream::write::Encoder;

use crate::compression::LEVEL;

/// A window of 64 KiB. Each end then keeps about 300 KB for a stream that is being packed.
const WINDOW_LOG: u32 = 16;
const HEADER_BYTES: usize = 3;

const PLAIN: u8 = 0;
/// It continues the packed chunk before it, if there is one.
const PACKED: u8 = 1;

const MIN_HOLD: Duration = Duration::from_secs(4);
const MAX_HOLD: Duration = Duration::from_secs(64);

/// When to pack. Packing may be all that keeps a link from being full, and only stopping can tell. But a busy machine
/// can look like a full link, and is short of the CPU that packing takes. So it is
/// brief at first, and lasts longer each time that stopping fails.
pub(super) struct Schedule {
    until: Option<Instant>,
    hold: Duration,
}

impl Schedule {
    pub const NEVER: Self = Self { until: None, hold: MIN_HOLD };

    pub fn note_backlog(&mut self, now: Instant) {
        if !self.is_on(now) {
            self.hold = if self.is_recent(now) { (4 * self.hold).min(MAX_HOLD) } else { MIN_HOLD };
        }
        self.until = Some(now + self.hold);
    }

    /// Whether it is on, or its end is still on trial.
    pub fn is_recent(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until + MIN_HOLD)
    }

    pub fn is_on(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }
}

#[derive(Default)]
pub(super) struct Packer(Option<Encoder<'static, Vec<u8>>>);

impl Packer {
    /// Appends one chunk, of at most 32 KiB.
    pub fn write(&mut self, bytes: &[u8], packs: bool, out: &mut Vec<u8>) {
        let mut append = |mode, bytes: &[u8]| {
            out.extend_from_slice(&u16::try_from(bytes.len()).expect("chunks are short").to_le_bytes());
            out.push(mode);
            out.extend_from_slice(bytes);
        };
        if !packs {
            self.0 = None;
            return append(PLAIN, bytes);
        }
        let encoder = self.0.get_or_insert_with(|| {
            let mut encoder = Encoder::new(Vec::new(), LEVEL).expect("the level exists");
            encoder.window_log(WINDOW_LOG).expect("so does the window");
            encoder
        });
        encoder.write_all(bytes).and_then(|()| encoder.flush()).expect("writing to memory cannot fail");
        append(PACKED, encoder.get_ref());
        encoder.get_mut().clear();
    }
}

#[derive(Default)]
pub(super) struct Unpacker {
    header: Vec<u8>,
    bytes_left: usize,
    /// While chunks are packed, with a buffer for what it puts out.
    decoder: Option<(Decoder<'static>, Vec<u8>)>,
}

impl Unpacker {
    /// Takes the stream's next bytes, however they are cut.
    pub fn read(&mut self, mut bytes: &[u8], mut take: impl FnMut(&[u8])) -> io::Result<()> {
        while !bytes.is_empty() {
            let wanted = if self.bytes_left > 0 { self.bytes_left } else { HEADER_BYTES - self.header.len() };
            let part = bytes.split_off(..wanted.min(bytes.len())).expect("it is within them");
            if self.bytes_left == 0 {
                self.read_header(part)?;
            } else {
                self.bytes_left -= part.len();
                self.read_body(part, &mut take)?;
            }
        }
        Ok(())
    }

    fn read_header(&mut self, part: &[u8]) -> io::Result<()> {
        self.header.extend_from_slice(part);
        let [low, high, mode] = self.header[..] else { return Ok(()) };
        self.header.clear();
        self.bytes_left = u16::from_le_bytes([low, high]).into();
        match mode {
            PLAIN => self.decoder = None,
            PACKED if self.decoder.is_some() => {}
            PACKED => {
                let mut decoder = Decoder::new()?;
                decoder.set_parameter(DParameter::WindowLogMax(WINDOW_LOG))?;
                self.decoder = Some((decoder, vec![0; 8 << 10]));
            }
            _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "a stream is garbled")),
        }
        Ok(())
    }

    fn read_body(&mut self, mut part: &[u8], take: &mut impl FnMut(&[u8])) -> io::Result<()> {
        let Some((decoder, buffer)) = &mut self.decoder else {
            take(part);
            return Ok(());
        };
        loop {
            let status = decoder.run_on_buffers(part, buffer)?;
            take(&buffer[..status.bytes_written]);
            part = &part[status.bytes_read..];
            if part.is_empty() && status.bytes_written < buffer.len() {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_chunk_comes_out_whole_before_the_next_however_it_is_packed_or_cut(
            chunks in vec((vec(any::<u8>(), 1..300), 1..100usize, any::<bool>()), 1..12),
            piece in 1..2000usize,
        ) {
            let (mut packer, mut unpacker) = (Packer::default(), Unpacker::default());
            for (bytes, repeats, packs) in chunks {
                let (sent, mut stream, mut received) = (bytes.repeat(repeats), Vec::new(), Vec::new());
                packer.write(&sent, packs, &mut stream);
                for piece in stream.chunks(piece) {
                    unpacker.read(piece, |bytes| received.extend_from_slice(bytes)).unwrap();
                }
                prop_assert_eq!(sent, received);
            }
        }
    }

    #[test]
    fn a_garbled_stream_is_refused() {
        for stream in [&[1, 0, 2, 7][..], &[8, 0, PACKED, 1, 2, 3, 4, 5, 6, 7, 8]] {
            assert!(Unpacker::default().read(stream, |_| ()).is_err());
        }
    }

    #[test]
    fn a_chunk_is_short_if_an_earlier_one_had_the_same_bytes() {
        let (mut packer, bytes) = (Packer::default(), Vec::from_iter(0..=255));
        let lengths = [(); 2].map(|()| {
            let mut stream = Vec::new();
            packer.write(&bytes, true, &mut stream);
            stream.len()
        });
        assert!(lengths[0] >= 256 && lengths[1] < 32, "{lengths:?}");
    }

    #[test]
    fn packing_ends_soon_after_one_backlog_and_lasts_longer_each_time_that_its_end_brings_another() {
        let (mut schedule, mut now) = (Schedule::NEVER, Instant::now());
        let seconds = [60, 1, 1, 1, 60].map(|pause| {
            now += Duration::from_secs(pause);
            schedule.note_backlog(now);
            let is_off = |_: &u64| {
                now += Duration::from_secs(1);
                !schedule.is_on(now)
            };
            (1..100).find(is_off).unwrap()
        });
        assert_eq!(seconds, [4, 16, 64, 64, 4]);
    }
}
