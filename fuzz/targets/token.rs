//! The input as a token, and then as the content of a genuine one.

#![no_main]

use trellis_format::FORMAT_5;
use trellis_fuzz::door;
use trellis_lattice::{Key, Token};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (seal, key) = (door::seal(), Key::new('l', "home"));
    let _ = seal.open(&key, &String::from_utf8_lossy(input), FORMAT_5);
    if let Ok(token) = Token::read(input) {
        let text = seal.token(&key, &token).text();
        let opened = seal.open(&key, &text, FORMAT_5).expect("the token is genuine");
        assert_eq!(opened, token);
    }
});
