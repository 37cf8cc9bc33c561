//! The input as a token, and then as the frontier and the named edits inside a genuine one.

#![no_main]

use trellis_fuzz::door;
use trellis_lattice::{Key, NamedEdits};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (seal, key) = (door::seal(), Key::new('l', "home"));
    let _ = seal.open(&key, &String::from_utf8_lossy(input));
    if let Ok((frontier, rest)) = postcard::take_from_bytes(input) {
        let (mut text, named) = (Vec::new(), NamedEdits::read(rest));
        seal.token(&key, &frontier, &named).write_text(&mut text);
        let opened = seal.open(&key, str::from_utf8(&text).unwrap()).expect("the token is genuine");
        assert_eq!(opened.0, frontier);
        assert!(opened.1.iter().eq(named.iter()));
    }
});
