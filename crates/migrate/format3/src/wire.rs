//! The few primitives from which every byte format of this crate is made.
//!
//! Numbers are varints. Readers borrow from their input and check every bound, so that no decoder
//! built on them can panic, or allocate more than its input justifies.

use crate::{Dot, Malformed, Origin, Seen};

/// In an ASCII number, which has six bits to a byte, this bit says that more bytes follow.
pub(crate) const ASCII_MORE: u8 = 0x40;

/// Somewhere to append bytes.
pub(crate) trait Put {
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

#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        let (&byte, rest) = self.0.split_first().ok_or(Malformed)?;
        self.0 = rest;
        Ok(byte)
    }

    #[inline]
    pub fn number(&mut self) -> Result<u64, Malformed> {
        let first = self.byte()?;
        if first < 0x80 {
            return Ok(first.into());
        }
        let mut number = u64::from(first & 0x7f);
        for shift in (7..64).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Malformed)
    }

    #[inline]
    pub fn signed(&mut self) -> Result<i64, Malformed> {
        self.number().map(|number| (number >> 1) as i64 ^ -((number & 1) as i64))
    }

    #[inline]
    pub fn ascii_number(&mut self) -> Result<u64, Malformed> {
        if let [first @ ..ASCII_MORE, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok((*first).into());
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

    #[inline]
    pub fn fixed(&mut self) -> Result<u64, Malformed> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(Malformed)?;
        self.0 = rest;
        Ok(u64::from_le_bytes(*bytes))
    }

    #[inline]
    pub fn seen(&mut self) -> Result<Seen, Malformed> {
        let mut seen = Seen::default();
        for _ in 0..self.number()? {
            seen.add(Dot { origin: Origin(self.fixed()?), number: self.number()? });
        }
        Ok(seen)
    }

    #[inline]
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
}

#[inline]
pub(crate) fn is_text(bytes: &[u8]) -> bool {
    bytes.is_ascii() || std::str::from_utf8(bytes).is_ok()
}

/// Sums are kept in 128 bits, where they cannot overflow, and shown in 64.
pub(crate) fn clamp(sum: i128) -> i64 {
    sum.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
