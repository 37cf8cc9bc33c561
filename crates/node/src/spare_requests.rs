//! Decodes a stream's commonest requests into the strings of earlier ones, so that they allocate nothing.

use std::cell::RefCell;

use prost::Message;
use prost::encoding::{decode_key, decode_varint};
use trellis_api::Request;
use trellis_api::request::Call;

/// Bounds what the spares keep.
const MAX_BYTES: usize = 2048;

thread_local! {
    /// By the number of the call's field.
    static SPARES: RefCell<[Request; 10]> = RefCell::default();
}

/// Lends `take` the tag of a short read or single edit, its call without the token, and the token.
/// Gives `None` for any other bytes.
pub fn with_decoded<T>(bytes: &[u8], take: impl FnOnce(u64, &Call, &str) -> Option<T>) -> Option<T> {
    let field = second_field(bytes).filter(|_| bytes.len() <= MAX_BYTES)?;
    SPARES.with_borrow_mut(|spares| {
        let request = spares.get_mut(field as usize)?;
        clear(request);
        request.merge(bytes).ok()?;
        let call = request.call.as_mut()?;
        let token = std::mem::take(token_of(call)?);
        let taken = take(request.tag, call, &token);
        *token_of(call)? = token;
        taken
    })
}

/// Usual encoders put the call after the tag. A wrong guess only costs allocations.
fn second_field(mut bytes: &[u8]) -> Option<u32> {
    decode_key(&mut bytes).ok()?;
    decode_varint(&mut bytes).ok()?;
    Some(decode_key(&mut bytes).ok()?.0)
}

/// Decoding leaves absent fields alone, so anything that stayed here would pass into another client's request.
fn clear(request: &mut Request) {
    request.tag = 0;
    match &mut request.call {
        Some(Call::Read(it)) => it.clear(),
        Some(Call::Add(it)) => it.clear(),
        Some(Call::Change(it)) => it.clear(),
        Some(Call::Set(it)) => it.clear(),
        Some(Call::Remove(it)) => it.clear(),
        other => *other = None,
    }
}

fn token_of(call: &mut Call) -> Option<&mut String> {
    match call {
        Call::Read(it) => Some(&mut it.token),
        Call::Add(it) => Some(&mut it.token),
        Call::Change(it) => Some(&mut it.token),
        Call::Set(it) => Some(&mut it.token),
        Call::Remove(it) => Some(&mut it.token),
        _ => None,
    }
}

#[test]
fn nothing_of_a_request_shows_in_the_next_even_if_it_was_cut_short() {
    let text = || String::from("text");
    let full = trellis_api::AddRequest {
        list: text(),
        item: text(),
        quantity: Some(3),
        token: text(),
        after: vec![text()],
        ..Default::default()
    };
    let [full, bare] =
        [(7, full), (8, Default::default())].map(|(tag, it)| Request { tag, call: Some(Call::Add(it)) });
    let decode = |bytes: &[u8]| {
        with_decoded(bytes, |tag, call, token| {
            let mut call = call.clone();
            token_of(&mut call)?.push_str(token);
            Some(Request { tag, call: Some(call) })
        })
    };
    let bytes = full.encode_to_vec();
    for length in 0..=bytes.len() {
        let expected = Request::decode(&bytes[..length]).ok().filter(|it| it.call.is_some());
        assert_eq!(decode(&bytes[..length]), expected);
        assert_eq!(decode(&bare.encode_to_vec()).as_ref(), Some(&bare));
    }
}
