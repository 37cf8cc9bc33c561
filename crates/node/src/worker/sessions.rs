//! Opening requests' tokens in the memory of those that have been answered.
//!
//! A token owns half a dozen small blocks, and each one that the allocator hands out is cold.

use trellis_lattice::{Key, Token};
use trellis_replica::Answer;

use crate::token::{Scratch, Seal};

/// More than a busy worker answers in one turn.
const MAX_SPARE: usize = 64;

/// It declines a token that is bad, joined or has a prefix. [`Seal::open`] knows what to make of those.
#[derive(Default)]
pub struct Sessions {
    scratch: Scratch,
    /// Of the read that is being answered.
    reader: Token,
    spare: Vec<Token>,
}

/// A token whose seal is sound.
pub struct Unsealed<'a> {
    pub content: &'a [u8],
    token: &'a mut Token,
}

impl Sessions {
    /// For a read that is answered before the next token comes.
    #[inline]
    pub fn unseal(&mut self, seal: &Seal, key: &Key, text: &str) -> Option<Unsealed<'_>> {
        Some(Unsealed { content: seal.unseal(&mut self.scratch, key, text).ok()?, token: &mut self.reader })
    }

    /// For a request that goes to the host.
    #[inline]
    pub fn open(&mut self, seal: &Seal, key: &Key, text: &str) -> Option<Token> {
        let content = seal.unseal(&mut self.scratch, key, text).ok()?;
        let mut token = self.spare.pop().unwrap_or_default();
        Unsealed { content, token: &mut token }.open()?;
        Some(token)
    }

    /// The request's token must have been a short one, since this memory is in no account.
    #[inline]
    pub fn recycle(&mut self, answer: Answer) {
        if let Answer::Edited { token } | Answer::Shown { token, .. } = answer
            && self.spare.len() < MAX_SPARE
        {
            self.spare.push(token);
        }
    }
}

impl<'a> Unsealed<'a> {
    #[inline]
    pub fn open(self) -> Option<&'a mut Token> {
        self.token.reread(self.content).ok()?;
        self.token.drop_enclosure();
        Some(self.token)
    }
}

#[test]
fn a_token_opens_as_the_seal_would_open_it_or_is_left_to_that() {
    use trellis_lattice::{Dot, Frontier, Origin};
    let (seal, key) = (Seal::new(&[1; 16], &Default::default()), Key::new('l', "home"));
    let of_origins = |count| {
        let seen = (1..=count).map(|number| Dot { origin: Origin(number), number }).collect();
        Token::from(Frontier { turn: count, seen })
    };
    let (mut sessions, mut enclosing) = (Sessions::default(), of_origins(5));
    enclosing.enclose(of_origins(6));
    for token in [enclosing.clone(), of_origins(3), enclosing, of_origins(0)] {
        let text = seal.token(&key, &token).text();
        let opened = sessions.open(&seal, &key, &text).unwrap();
        assert_eq!(seal.open(&key, &text, trellis_format::FORMAT_6).as_ref(), Ok(&opened));
        sessions.recycle(Answer::Edited { token: opened });
        for other in [format!("saw.{text}"), format!("{text},{text}"), text[1..].into(), String::new()] {
            assert_eq!(sessions.open(&seal, &key, &other), None);
        }
        assert_eq!(sessions.open(&seal, &Key::new('l', "work"), &text), None);
    }
}
