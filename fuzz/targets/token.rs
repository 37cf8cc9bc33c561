//! The input as a token, and then as the content of a genuine one.

#![no_main]

use trellis_format::FORMAT_6;
use trellis_fuzz::door;
use trellis_lattice::{Key, Token};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (seal, key) = (door::seal(), Key::new('l', "home"));
    let _ = seal.open(&key, &String::from_utf8_lossy(input), FORMAT_6);
    if let Ok(token) = Token::read(input) {
        let text = seal.token(&key, &token).text();
        let opened = seal.open(&key, &text, FORMAT_6).expect("the token is genuine");
        // What a token encloses counts only if the client asks for it.
        assert_eq!(opened, token.clone().without_enclosure());
        if token.encloses() {
            assert_eq!(seal.open(&key, &format!("shown.{text}"), FORMAT_6), Ok(token.clone().into_shown()));
        }
        // No part and no join may hide that a session has seen turns of an earlier epoch.
        for prefix in ["", "needs.", "saw.", "made.", "run."].into_iter().filter(|_| token.is_extended() && token.frontier.turn > 0) {
            let joined = seal.open(&key, &format!("{prefix}{text},{text}"), FORMAT_6).expect("both are genuine");
            assert_eq!(joined.epoch(), token.epoch());
        }
        token.as_for_an_old_disk(|_| true);
    }
});
