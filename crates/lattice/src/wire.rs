//! The few primitives from which every byte format of this crate is made.
//!
//! Numbers are varints. Readers borrow from their input and check every bound, so that no decoder
//! built on them can panic, or allocate more than its input justifies.

use crate::{Dot, Malformed, Origin, Seen};

/// In an ASCII number, which has six bits to a byte, this bit says that more bytes follow.
pub(crate) const ASCII_MORE: u8 = 0x40;

/// Somewhere to append bytes.
pub trait Put {
    fn put(&mut self, bytes: &[u8]);
    fn put_byte(&mut self, byte: u8);

    #[inline]
    fn put_number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.put_byte(number as u8 | 0x80);
            number >>= 7;
        }
        self.put_byte(number as u8);
    }

    #[inline]
    fn put_signed(&mut self, number: i64) {
        self.put_number(((number << 1) ^ (number >> 63)) as u64);
    }

    #[inline]
    fn put_sized(&mut self, bytes: &[u8]) {
        self.put_number(bytes.len() as u64);
        self.put(bytes);
    }

    /// A number whose bytes are all ASCII, so that it can stand between names in one valid string.
    #[inline]
    fn put_ascii_number(&mut self, mut number: u64) {
        while number >= u64::from(ASCII_MORE) {
            self.put_byte(number as u8 & (ASCII_MORE - 1) | ASCII_MORE);
            number >>= 6;
        }
        self.put_byte(number as u8);
    }

    fn put_seen(&mut self, seen: &Seen) {
        self.put_number(seen.iter().len() as u64);
        for dot in seen.iter() {
            self.put(&dot.origin.0.to_le_bytes());
            self.put_number(dot.number);
        }
    }
}

impl Put for Vec<u8> {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn put_byte(&mut self, byte: u8) {
        self.push(byte);
    }
}

impl<const N: usize> Put for smallvec::SmallVec<[u8; N]> {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn put_byte(&mut self, byte: u8) {
        self.push(byte);
    }
}

/// For a few numbers, which must fit. It spares each byte the checks of a vector that may grow.
pub(crate) struct Few {
    bytes: [u8; 80],
    len: usize,
}

impl Default for Few {
    #[inline]
    fn default() -> Self {
        Self { bytes: [0; 80], len: 0 }
    }
}

impl std::ops::Deref for Few {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

impl Put for Few {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.bytes[self.len..self.len + bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }

    #[inline(always)]
    fn put_byte(&mut self, byte: u8) {
        self.bytes[self.len] = byte;
        self.len += 1;
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn finish(self) -> Result<(), Malformed> {
        if self.0.is_empty() { Ok(()) } else { Err(Malformed) }
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        let (&byte, rest) = self.0.split_first().ok_or(Malformed)?;
        self.0 = rest;
        Ok(byte)
    }

    #[inline(always)]
    pub fn number(&mut self) -> Result<u64, Malformed> {
        match *self.0 {
            [first @ ..0x80, ref rest @ ..] => {
                self.0 = rest;
                Ok(first.into())
            }
            [low, high @ ..0x80, ref rest @ ..] => {
                self.0 = rest;
                Ok(u64::from(low & 0x7f) | u64::from(high) << 7)
            }
            [low, middle, high @ ..0x80, ref rest @ ..] => {
                self.0 = rest;
                Ok(u64::from(low & 0x7f) | u64::from(middle & 0x7f) << 7 | u64::from(high) << 14)
            }
            _ => {
                let (number, length) = long_number(self.0).ok_or(Malformed)?;
                self.0 = self.0.get(length..).unwrap_or_default();
                Ok(number)
            }
        }
    }

    #[inline(always)]
    pub fn signed(&mut self) -> Result<i64, Malformed> {
        self.number().map(|number| (number >> 1) as i64 ^ -((number & 1) as i64))
    }

    #[inline]
    pub fn ascii_number(&mut self) -> Result<u64, Malformed> {
        if let [first @ ..ASCII_MORE, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok((*first).into());
        }
        // The size of any pile with a few rows.
        if let [low @ ..0x80, high @ ..ASCII_MORE, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok(u64::from(low - ASCII_MORE) | u64::from(*high) << 6);
        }
        self.long_ascii_number()
    }

    fn long_ascii_number(&mut self) -> Result<u64, Malformed> {
        let mut number = 0;
        for shift in (0..64).step_by(6) {
            let byte = self.byte()?;
            if byte < ASCII_MORE {
                return Ok(number | u64::from(byte) << shift);
            } else if !byte.is_ascii() {
                break;
            }
            number |= u64::from(byte - ASCII_MORE) << shift;
        }
        Err(Malformed)
    }

    #[inline(always)]
    pub fn number_up_to(&mut self, most: u64) -> Result<u64, Malformed> {
        self.number().and_then(|number| if number <= most { Ok(number) } else { Err(Malformed) })
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(Malformed)?;
        self.0 = rest;
        Ok(*bytes)
    }

    #[inline]
    pub fn fixed(&mut self) -> Result<u64, Malformed> {
        self.array().map(u64::from_le_bytes)
    }

    #[inline]
    pub fn seen(&mut self) -> Result<Seen, Malformed> {
        let mut seen = Seen::default();
        self.seen_into(&mut seen).map(|()| seen)
    }

    #[inline]
    pub fn seen_into(&mut self, seen: &mut Seen) -> Result<(), Malformed> {
        seen.clear();
        for _ in 0..self.number()? {
            seen.push(Dot { origin: Origin(self.fixed()?), number: self.number()? });
        }
        Ok(())
    }

    #[inline(always)]
    pub fn sized(&mut self) -> Result<&'a [u8], Malformed> {
        self.number().and_then(|length| self.take(length))
    }

    #[inline]
    pub fn take(&mut self, length: u64) -> Result<&'a [u8], Malformed> {
        let length = usize::try_from(length).map_err(|_| Malformed)?;
        let (bytes, rest) = self.0.split_at_checked(length).ok_or(Malformed)?;
        self.0 = rest;
        Ok(bytes)
    }

    pub fn text(&mut self) -> Result<&'a str, Malformed> {
        std::str::from_utf8(self.sized()?).map_err(|_| Malformed)
    }
}

/// The varint at the front, and its length. Every row has a time of six bytes, so it is read as one word.
#[inline]
fn long_number(bytes: &[u8]) -> Option<(u64, usize)> {
    const MORE: u64 = 0x8080_8080_8080_8080;
    if let Some(word) = bytes.first_chunk().map(|it| u64::from_le_bytes(*it))
        && let ends @ 1.. = !word & MORE
    {
        let bits = word & (ends ^ (ends - 1)) & !MORE;
        let bits = bits & 0x007f_007f_007f_007f | (bits & 0x7f00_7f00_7f00_7f00) >> 1;
        let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x3fff_0000_3fff_0000) >> 2;
        return Some((bits & 0x0fff_ffff | bits >> 32 << 28, ends.trailing_zeros() as usize / 8 + 1));
    }
    number_by_bytes(bytes)
}

fn number_by_bytes(bytes: &[u8]) -> Option<(u64, usize)> {
    let mut number = 0;
    for (at, byte) in bytes.iter().take(10).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * at);
        if *byte < 0x80 {
            return Some((number, at + 1));
        }
    }
    None
}

#[inline]
pub(crate) fn is_text(bytes: &[u8]) -> bool {
    bytes.is_ascii() || std::str::from_utf8(bytes).is_ok()
}

/// The origins that dots are written against. One of them takes a byte, and any other nine.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Origins<'a>(pub &'a [Origin]);

impl Origins<'_> {
    #[inline]
    pub fn put_dot(self, out: &mut impl Put, dot: Dot) {
        match self.0.iter().rposition(|origin| *origin == dot.origin) {
            Some(at) => out.put_number(at as u64 + 1),
            None => {
                out.put_byte(0);
                out.put(&dot.origin.0.to_le_bytes());
            }
        }
        out.put_number(dot.number);
    }

    #[inline(always)]
    pub fn read_dot(self, reader: &mut Reader) -> Result<Dot, Malformed> {
        let origin = match reader.number()?.checked_sub(1) {
            Some(at) => *self.0.get(at as usize).ok_or(Malformed)?,
            None => Origin(reader.fixed()?),
        };
        Ok(Dot { origin, number: reader.number()? })
    }

    pub fn put_seen(self, out: &mut impl Put, seen: &Seen) {
        out.put_number(seen.iter().len() as u64);
        seen.iter().for_each(|dot| self.put_dot(out, dot));
    }

    pub fn read_seen(self, reader: &mut Reader) -> Result<Seen, Malformed> {
        let mut seen = Seen::default();
        self.read_seen_into(reader, &mut seen).map(|()| seen)
    }

    pub fn read_seen_into(self, reader: &mut Reader, seen: &mut Seen) -> Result<(), Malformed> {
        seen.clear();
        (0..reader.number()?).try_for_each(|_| self.read_dot(reader).map(|dot| seen.push(dot)))
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_number_is_read_alike_by_words_and_by_bytes(mut bytes: Vec<u8>, continued in 0..12usize) {
        bytes.iter_mut().take(continued).for_each(|byte| *byte |= 0x80);
        let mut reader = Reader(&bytes);
        let read = reader.number().ok().map(|number| (number, bytes.len() - reader.0.len()));
        assert_eq!(read, number_by_bytes(&bytes));
    }
}
