//! The input as a token, and then as the frontier inside a genuine one.

#![no_main]

use trellis_fuzz::door;
use trellis_lattice::Key;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (seal, key) = (door::seal(), Key::new('l', "home"));
    let _ = seal.open(&key, &String::from_utf8_lossy(input));
    if let Ok(frontier) = postcard::from_bytes(input) {
        let mut text = Vec::new();
        seal.token(&key, &frontier).write_text(&mut text);
        assert_eq!(seal.open(&key, str::from_utf8(&text).unwrap()), Ok(frontier));
    }
});
