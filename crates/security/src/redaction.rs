//! An error quotes what it could not use. That may be a secret, put where a file's name or a number belongs.

use std::fmt::Display;

/// Every secret and key that Trellis makes is a longer run of letters and digits.
const MIN_SECRET_CHARS: usize = 32;
/// `{"` in Base64.
const JWT_START: &str = "eyJ";
const HIDDEN: &str = "[a secret?]";

/// The text, without anything that has the form of a secret, a key or a credential.
pub fn redacted(text: impl Display) -> String {
    let text = text.to_string();
    if text.contains("PRIVATE KEY") {
        return HIDDEN.into();
    }
    let is_secret = |word: &str| {
        word.contains(JWT_START) && word.len() >= MIN_SECRET_CHARS
            || word.split(['-', '_', '.']).any(|run| run.len() >= MIN_SECRET_CHARS)
    };
    let is_between_words = |it: char| !it.is_ascii_alphanumeric() && !"-_.".contains(it);
    let hide = |piece: &str| match piece.trim_end_matches(is_between_words) {
        word if is_secret(word) => piece.replacen(word, HIDDEN, 1),
        _ => piece.into(),
    };
    text.split_inclusive(is_between_words).map(hide).collect()
}

#[test]
fn secrets_go_and_the_rest_stays() {
    use crate::{Grant, Rights, Secret, Signer};

    let secret = Secret::new(vec![1; 16]);
    let grant = Grant::new(Rights::Admin, None, std::time::Duration::from_secs(60)).unwrap();
    for text in [Signer::new(&secret).mint(&grant), secret.signing_key(), "aB3".repeat(16)] {
        assert_eq!(redacted(format!("not \"{text}\", é")), "not \"[a secret?]\", é");
    }
    assert_eq!(redacted("-----BEGIN PRIVATE KEY-----\nMIGH+AgEA/MBMG"), HIDDEN);
    let path = "/var/lib/kubelet/pods/0b6f3a52-6d0e-4c57-a3f1-5b1f0c9a7e11/west-1.example.com.key";
    assert_eq!(redacted(path), path);
}
