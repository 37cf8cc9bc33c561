//! Finds the packets in what a node sends through its tunnel.
//!
//! First comes a handshake, which is TLS records or has a fixed length, and which TCP would deliver whole. Then each
//! packet follows its length, in two bytes. Any other connection, such as an inquiry, has no packets.

/// The start of a handshake without TLS, and the first version after which packets follow.
const GREETING: &[u8] = b"TRLS";
const FIRST_VERSION: u8 = 8;
const PLAIN_HANDSHAKE_BYTES: usize = 74;
const TLS_HANDSHAKE: u8 = 0x16;
/// No packet is so long that its length begins like a TLS record.
const FIRST_TLS_TYPE: u8 = 0x14;
const TLS_HEADER_BYTES: usize = 5;

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Opening,
    Handshake {
        bytes_left: usize,
    },
    Tunnel,
    Other,
}

#[derive(Default)]
pub struct Splitter {
    phase: Phase,
    incomplete: Vec<u8>,
}

impl Splitter {
    /// Hands on each piece that `bytes` completes, and says whether it is a packet.
    pub fn split(&mut self, bytes: &[u8], mut take: impl FnMut(&[u8], bool)) {
        let mut joined = std::mem::take(&mut self.incomplete);
        let mut rest = if joined.is_empty() {
            bytes
        } else {
            joined.extend_from_slice(bytes);
            &joined[..]
        };
        while let Some((length, is_packet)) = self.next_piece(rest) {
            take(&rest[..length], is_packet);
            rest = &rest[length..];
        }
        self.incomplete = rest.to_vec();
    }

    /// What is left when the sender closes.
    pub fn finish(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.incomplete)
    }

    fn next_piece(&mut self, bytes: &[u8]) -> Option<(usize, bool)> {
        if self.phase == Phase::Opening {
            // A greeting is written at once, and so comes whole.
            self.phase = match bytes {
                [] => return None,
                [TLS_HANDSHAKE, 3, ..] => Phase::Tunnel,
                [_, _, _, _, (FIRST_VERSION..), ..] if bytes.starts_with(GREETING) => {
                    Phase::Handshake { bytes_left: PLAIN_HANDSHAKE_BYTES }
                }
                _ => Phase::Other,
            };
        }
        let number = |high, low| usize::from(u16::from_be_bytes([high, low]));
        let (length, is_packet) = match (self.phase, bytes) {
            (_, []) => return None,
            (Phase::Handshake { bytes_left }, _) => {
                self.phase = match bytes_left.saturating_sub(bytes.len()) {
                    0 => Phase::Tunnel,
                    bytes_left => Phase::Handshake { bytes_left },
                };
                (bytes_left.min(bytes.len()), false)
            }
            (Phase::Tunnel, &[(FIRST_TLS_TYPE..), _, _, high, low, ..]) => {
                (TLS_HEADER_BYTES + number(high, low), false)
            }
            (Phase::Tunnel, &[high @ ..FIRST_TLS_TYPE, low, ..]) => (2 + number(high, low), true),
            (Phase::Tunnel, _) => return None,
            (Phase::Opening | Phase::Other, _) => (bytes.len(), false),
        };
        (length <= bytes.len()).then_some((length, is_packet))
    }
}

#[test]
fn packets_are_found_after_either_handshake_and_nowhere_else_however_the_bytes_are_cut() {
    let packets = [vec![0, 2, 7, 7], [&[1, 0][..], &[0x17; 256]].concat()];
    let plain = [GREETING, &[FIRST_VERSION], &[0; 69]].concat();
    let tls = vec![0x16, 3, 1, 0, 2, 0, 0, 0x17, 3, 3, 0, 1, 0];
    for (opening, expected) in [(plain, &packets[..]), (tls, &packets[..]), (b"hello".to_vec(), &[][..])] {
        let sent = [opening, packets.concat()].concat();
        for step in 5..sent.len() {
            let (mut splitter, mut all, mut found) = (Splitter::default(), Vec::new(), Vec::new());
            for bytes in sent.chunks(step) {
                splitter.split(bytes, |piece, is_packet| {
                    all.extend_from_slice(piece);
                    found.extend(is_packet.then(|| piece.to_vec()));
                });
            }
            assert_eq!((&all, &found[..]), (&sent, expected));
        }
    }
}
