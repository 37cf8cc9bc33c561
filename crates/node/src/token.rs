//! A session's [`Token`] for one object, sealed so that no client can make one up.
//!
//! In URL-safe base64: a version byte, marks of the secret and the cluster, the token's content, a 64-bit SipHash of those and the object's name
//! under the key, and a short checksum. A forged token would name edits that never come, and an edit made under it
//! would remove them in advance.
//!
//! The key comes from the secret and the cluster's id, so a restore or a new secret ends every token, as does a new
//! version. Their holders have done nothing wrong, and must be told to drop them. The marks and the checksum,
//! which needs no key, tell such a token from a damaged one and from a stranger's. Nothing else in it is believed.
//!
//! A client may put a prefix such as `needs.` before a token, to send only [a part](part) of it. The version byte makes the
//! text's first letter, which tells the client whether every node understands that.

use std::cell::RefCell;
use std::hash::Hasher;

use base64_simd::URL_SAFE_NO_PAD;
use siphasher::sip::SipHasher24;
use trellis_format::{FORMAT_5, Format};
use trellis_lattice::{Key, Token};
use trellis_map::{Charter, ClusterId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Its text begins with `A`.
const VERSION: u8 = 3;
/// With `B`: it has format 5's form, and takes a prefix.
const EXTENDED_VERSION: u8 = VERSION + 4;
/// With `C`: it also encloses a token that has seen more.
const ENCLOSING_VERSION: u8 = VERSION + 8;
/// No build opens this one.
const LOST_VERSION: u8 = 0;
const HEAD_BYTES: usize = 1 + 2 * size_of::<Mark>();
const CHECKSUM_BYTES: usize = 3;
const MAC_BYTES: usize = 8;
/// Enough for a frontier of five origins and a few named edits.
const USUAL_BYTES: usize = 256;
/// A [`Scratch`] lets go of more than this.
const MAX_KEPT_BYTES: usize = 8 << 10;
/// The edit may or may not have seen what this part has. It is kept apart from the others.
const MAYBE: &str = "maybe.";
/// A library's prepared edit carries others in its token. A library that does not know of that passes them on.
const CARRIED: &str = "edit.";

type Mark = [u8; 2];

#[derive(Clone)]
pub struct Seal {
    hasher: SipHasher24,
    head: [u8; HEAD_BYTES],
    /// Of this cluster, and of the one that it was restored from.
    clusters: [Mark; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadToken {
    /// Damaged, forged, or about another object or an unrelated cluster.
    Invalid,
    /// From before a restore, a new founding, a new secret or a new version.
    OtherHistory,
}

/// A token before base64.
pub struct Sealed(Vec<u8>);

/// The memory in which a thread opens and seals one token after another.
#[derive(Default)]
pub struct Scratch(Vec<u8>);

impl Seal {
    pub fn new(secret: &[u8; 16], charter: &Charter) -> Self {
        let derive = |purpose: &[u8], id: ClusterId| {
            SipHasher24::new_with_key(secret).hash(&[purpose, &id.0.to_le_bytes()].concat())
        };
        let hasher = SipHasher24::new_with_keys(derive(b"first", charter.id), derive(b"second", charter.id));
        let parent = charter.backup.map_or(charter.id, |backup| backup.cluster);
        let clusters = [charter.id, parent].map(|id| (id.0 as u16).to_le_bytes());
        let ([a, b], [c, d]) = ((derive(b"mark", ClusterId(0)) as u16).to_le_bytes(), clusters[0]);
        Self { hasher, head: [VERSION, a, b, c, d], clusters }
    }

    pub fn token(&self, key: &Key, token: &Token) -> Sealed {
        let mut scratch = Scratch(Vec::with_capacity(USUAL_BYTES));
        self.seal_in(&mut scratch, key, Some(token));
        Sealed(scratch.0)
    }

    /// Gives the bytes for [`write_text`]. A session that is lost has no token, and gets bytes that never open.
    /// A sound token would hide the loss from its later calls.
    pub fn seal_in<'a>(&self, scratch: &'a mut Scratch, key: &Key, token: Option<&Token>) -> &'a [u8] {
        let bytes = scratch.emptied();
        bytes.extend_from_slice(&self.head);
        bytes[0] = match token {
            None => LOST_VERSION,
            Some(token) if token.encloses() => ENCLOSING_VERSION,
            Some(token) if token.is_extended() => EXTENDED_VERSION,
            Some(_) => bytes[0],
        };
        token.inspect(|it| it.write(bytes));
        bytes.extend_from_slice(&self.mac(key, bytes).to_le_bytes());
        bytes.extend_from_slice(&checksum(key, bytes));
        bytes
    }

    /// The join of any number of tokens with commas between them, if all are ours and about this object.
    pub fn open(&self, key: &Key, tokens: &str, format: Format) -> Result<Token, BadToken> {
        if tokens.is_empty() {
            return Ok(Default::default());
        }
        if !tokens.as_bytes().contains(&b',') && !tokens.as_bytes().contains(&b'.') {
            return self.open_one(key, tokens).map(Token::without_enclosure);
        }
        let sure = tokens.split(',').filter(|it| !it.starts_with(MAYBE) && !it.starts_with(CARRIED));
        let mut joined = self.join(key, sure, format)?;
        let mut unsure = tokens.split(',').filter(|it| it.starts_with(MAYBE)).peekable();
        if unsure.peek().is_some() {
            joined.enclose(self.join(key, unsure, format)?);
        }
        Ok(joined)
    }

    fn join<'a>(
        &self,
        key: &Key,
        tokens: impl Iterator<Item = &'a str>,
        format: Format,
    ) -> Result<Token, BadToken> {
        let mut opened = tokens.map(|token| self.open_part(key, token));
        let mut joined = opened.next().transpose()?.unwrap_or_default();
        let others: Vec<_> = opened.collect::<Result<_, _>>()?;
        if !others.is_empty() {
            if format >= FORMAT_5 {
                joined.extend();
            }
            joined.join_all(&others);
        }
        Ok(joined)
    }

    fn open_part(&self, key: &Key, text: &str) -> Result<Token, BadToken> {
        let mut words = text.rsplit('.');
        let token = self.open_one(key, words.next().unwrap_or_default())?;
        words.try_fold(token, part).map(Token::without_enclosure).ok_or(BadToken::Invalid)
    }

    fn open_one(&self, key: &Key, text: &str) -> Result<Token, BadToken> {
        Scratch::of_this_thread(|scratch| {
            Token::read(self.unseal(scratch, key, text)?).map_err(|_| BadToken::Invalid)
        })
    }

    /// The [content](Token::read) of one token that is ours and about this object. A prefix or a comma is `Invalid` here.
    pub fn unseal<'a>(&self, scratch: &'a mut Scratch, key: &Key, text: &str) -> Result<&'a [u8], BadToken> {
        let bytes = scratch.emptied();
        URL_SAFE_NO_PAD.decode_append(text, bytes).map_err(|_| BadToken::Invalid)?;
        let whole = bytes.split_last_chunk().filter(|(rest, sum)| **sum == checksum(key, rest));
        let (sealed, mac) =
            whole.and_then(|it| it.0.split_last_chunk::<MAC_BYTES>()).ok_or(BadToken::Invalid)?;
        let (head @ &[version, a, b, c, d], content) = sealed.split_first_chunk().ok_or(BadToken::Invalid)?;
        if head[1..] != self.head[1..] || ![VERSION, EXTENDED_VERSION, ENCLOSING_VERSION].contains(&version) {
            let is_related = [a, b] == self.head[1..3] || self.clusters.contains(&[c, d]);
            return Err(if is_related { BadToken::OtherHistory } else { BadToken::Invalid });
        }
        if u64::from_le_bytes(*mac) != self.mac(key, sealed) {
            return Err(BadToken::Invalid);
        }
        Ok(content)
    }

    fn mac(&self, key: &Key, sealed: &[u8]) -> u64 {
        let mut hasher = self.hasher;
        hasher.write(&(key.as_bytes().len() as u64).to_le_bytes());
        hasher.write(key.as_bytes());
        hasher.write(sealed);
        hasher.finish()
    }
}

fn part(token: Token, prefix: &str) -> Option<Token> {
    match prefix {
        _ if !token.is_extended() => None,
        "needs" => Some(token.needs_only()),
        "saw" | "maybe" => Some(token.sight_only()),
        "made" => Some(token.edit_only()),
        "run" => Some(token.run_only()),
        "shown" => Some(token.into_shown()),
        _ => None,
    }
}

fn checksum(key: &Key, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let [a, b, c, ..] = xxh3_64_with_seed(bytes, xxh3_64(key.as_bytes())).to_le_bytes();
    [a, b, c]
}

impl Scratch {
    /// `work` must not ask for it again.
    pub fn of_this_thread<T>(work: impl FnOnce(&mut Self) -> T) -> T {
        thread_local! {
            static SCRATCH: RefCell<Scratch> = RefCell::default();
        }
        SCRATCH.with_borrow_mut(work)
    }

    fn emptied(&mut self) -> &mut Vec<u8> {
        self.0.clear();
        self.0.shrink_to(MAX_KEPT_BYTES);
        &mut self.0
    }
}

impl Sealed {
    pub fn text(&self) -> String {
        URL_SAFE_NO_PAD.encode_to_string(&self.0)
    }
}

pub fn text_len(sealed: &[u8]) -> usize {
    URL_SAFE_NO_PAD.encoded_length(sealed.len())
}

pub fn write_text(sealed: &[u8], out: &mut Vec<u8>) {
    URL_SAFE_NO_PAD.encode_append(sealed, out);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trellis_lattice::{Dot, Frontier, Origin};
    use trellis_map::BackupId;

    use super::*;

    fn text(seal: &Seal, key: &Key, frontier: &Frontier) -> String {
        let mut text = Vec::new();
        write_text(seal.seal_in(&mut Scratch::default(), key, Some(&frontier.clone().into())), &mut text);
        String::from_utf8(text).unwrap()
    }

    fn seal_of(secret: u8, id: u128, restored_from: Option<u128>) -> Seal {
        let backup = restored_from.map(|id| BackupId { cluster: ClusterId(id), digest: 0, format: 4 });
        Seal::new(&[secret; 16], &Charter { id: ClusterId(id), backup, ..Charter::default() })
    }

    #[test]
    fn only_a_token_from_this_clusters_past_is_to_be_dropped() {
        let key = Key::new('l', "home");
        let token = text(&seal_of(1, 1, None), &key, &Frontier::default());
        for later in
            [seal_of(2, 1, None), seal_of(1, 2, None), seal_of(1, 2, Some(1)), seal_of(2, 2, Some(1))]
        {
            assert_eq!(later.open(&key, &token, FORMAT_5), Err(BadToken::OtherHistory));
        }
        assert_eq!(seal_of(2, 2, Some(3)).open(&key, &token, FORMAT_5), Err(BadToken::Invalid));
    }

    #[test]
    fn a_token_of_an_earlier_version_or_a_lost_session_is_to_be_dropped() {
        let (seal, key) = (seal_of(1, 1, None), Key::new('l', "home"));
        let mut earlier = seal.clone();
        earlier.head[0] = VERSION - 1;
        assert_eq!(
            seal.open(&key, &text(&earlier, &key, &Frontier::default()), FORMAT_5),
            Err(BadToken::OtherHistory)
        );
        let lost = Sealed(seal.seal_in(&mut Scratch::default(), &key, None).to_vec());
        assert_eq!(seal.open(&key, &lost.text(), FORMAT_5), Err(BadToken::OtherHistory));
    }

    #[test]
    fn the_first_letter_says_which_prefixes_a_token_takes() {
        let (seal, key) = (seal_of(1, 1, None), Key::new('l', "home"));
        let up_to = |number| {
            Token::from(Frontier { turn: 1, seen: [Dot { origin: Origin(1), number }].into_iter().collect() })
        };
        let text = |token: &Token| seal.token(&key, token).text();
        let open =
            |prefix: &str, token: &Token| seal.open(&key, &format!("{prefix}{}", text(token)), FORMAT_5);
        let (mut token, mut shown) = (up_to(3), up_to(5));
        assert!(text(&token).starts_with('A'));
        assert_eq!(open("needs.", &token), Err(BadToken::Invalid));

        token.extend();
        assert!(text(&token).starts_with('B'));
        let [needs, saw] = ["needs.", "saw."].map(|prefix| open(prefix, &token).unwrap());
        assert!(needs.frontier == token.frontier && needs.saw().is_empty());
        assert!(saw.frontier == Frontier::default() && saw.saw() == token.saw());
        assert_eq!(open("other.", &token), Err(BadToken::Invalid));

        let mut enclosing = token.clone();
        shown.extend();
        enclosing.enclose(shown.clone());
        assert!(text(&enclosing).starts_with('C'));
        assert_eq!((open("", &enclosing), open("shown.", &enclosing)), (Ok(token), Ok(shown)));
    }

    fn frontiers() -> impl Strategy<Value = Frontier> {
        let dot = (0..20u64, 1..u64::MAX).prop_map(|(origin, number)| Dot { origin: Origin(origin), number });
        (any::<u64>(), prop::collection::vec(dot, 0..20))
            .prop_map(|(turn, dots)| Frontier { turn, seen: dots.into_iter().collect() })
    }

    proptest! {
        /// Earlier releases used that library.
        #[test]
        fn text_is_read_and_written_as_the_plain_library_does(bytes: Vec<u8>, text in "[AQgw_=+/ ,.a-c-]{0,9}") {
            use base64::Engine;
            let plain = base64::engine::general_purpose::URL_SAFE_NO_PAD;
            let long = plain.encode(&bytes);
            prop_assert_eq!(&Sealed(bytes).text(), &long);
            for text in [format!("{long}{text}"), format!("{text}{long}"), text] {
                prop_assert_eq!(URL_SAFE_NO_PAD.decode_to_vec(&text).ok(), plain.decode(&text).ok());
            }
        }

        #[test]
        fn tokens_open_to_their_join(a in frontiers(), b in frontiers()) {
            let (seal, key) = (seal_of(1, 1, None), Key::new('l', "home"));
            let both = format!("{},{}", text(&seal, &key, &a), text(&seal, &key, &b));
            let mut joined = Token::from(a);
            joined.extend();
            joined.join(&b.into());
            prop_assert_eq!(seal.open(&key, &both, FORMAT_5), Ok(joined));
        }

        #[test]
        fn a_token_that_is_damaged_forged_or_about_another_list_does_not_open(
            frontier in frontiers(), at in any::<prop::sample::Index>(), other in any::<char>(),
        ) {
            let (seal, key) = (seal_of(1, 1, None), Key::new('l', "home"));
            let token = text(&seal, &key, &frontier);
            let at = at.index(token.len());
            let changed = format!("{}{other}{}", &token[..at], &token[at + 1..]);
            prop_assert!(changed == token || seal.open(&key, &changed, FORMAT_5) == Err(BadToken::Invalid));
            prop_assert_eq!(seal.open(&key, &token[..at.max(1)], FORMAT_5), Err(BadToken::Invalid));
            prop_assert_eq!(seal.open(&Key::new('l', "work"), &token, FORMAT_5), Err(BadToken::Invalid));
            let forger = Seal { head: seal.head, ..seal_of(2, 1, None) };
            prop_assert_eq!(seal.open(&key, &text(&forger, &key, &frontier), FORMAT_5), Err(BadToken::Invalid));
        }
    }
}
