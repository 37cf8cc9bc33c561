//! Decoding a client's protobuf in little more memory than its bytes.
//!
//! prost bounds no repeated field, and makes a hundred bytes of an empty entry of two. So a long message's fields are
//! counted first. These bounds are far above the API's own, whose errors say more.

use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use trellis_api::{Error, Request};

use crate::door::{MOST_REQUEST_BYTES, malformed, too_large};
use crate::errors::invalid;

/// Of a call, with each entry of its repeated ones.
const MAX_FIELDS: usize = 8192;
/// The one field of any call that holds a repeated field itself: a checkout's `expect`.
const EXPECT: u32 = 8;
/// A valid item takes seven bytes or more.
const MAX_EXPECTED: usize = MOST_REQUEST_BYTES / 7;

/// The request of a method.
pub fn call<M: Message + Default>(bytes: &[u8]) -> Result<M, Error> {
    decode(bytes, || fields(bytes))
}

/// A request of a pipeline. If it has its call several times, they are merged.
pub fn request(bytes: &[u8]) -> Result<Request, Error> {
    decode(bytes, || fields(bytes).flat_map(|(_, call)| fields(call)))
}

fn decode<'a, M: Message + Default, I: Iterator<Item = (u32, &'a [u8])>>(
    bytes: &[u8],
    of_call: impl Fn() -> I,
) -> Result<M, Error> {
    if bytes.len() > MOST_REQUEST_BYTES {
        return Err(too_large());
    }
    let mut expected = of_call().filter(|(number, _)| *number == EXPECT).flat_map(|(_, it)| fields(it));
    if bytes.len() > 2 * MAX_FIELDS
        && (of_call().nth(MAX_FIELDS).is_some() || expected.nth(MAX_EXPECTED).is_some())
    {
        return Err(invalid("the request has far too many entries in a repeated field; send fewer"));
    }
    M::decode(bytes).map_err(|_| malformed())
}

/// As far as they are well-formed.
fn fields(mut message: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        take_field(&mut message).map(|(number, bytes)| (number, bytes.unwrap_or_default()))
    })
}

/// Its number, and its bytes if it has a length.
pub fn take_field<'a>(message: &mut &'a [u8]) -> Option<(u32, Option<&'a [u8]>)> {
    let (number, kind) = decode_key(message).ok()?;
    if kind != WireType::LengthDelimited {
        return skip_field(kind, number, message, DecodeContext::default()).ok().map(|()| (number, None));
    }
    let length = usize::try_from(decode_varint(message).ok()?).ok()?;
    Some((number, Some(message.split_off(..length)?)))
}

#[test]
fn a_flood_of_empty_entries_is_not_decoded_and_the_longest_valid_requests_are() {
    use trellis_api::request::Call;
    use trellis_api::{BatchRequest, CheckoutRequest, Expected, Item};

    let batch = |edits, ids| {
        let (edits, after) = (vec![Default::default(); edits], vec!["x".repeat(36); ids]);
        BatchRequest { edits, after, ..Default::default() }
    };
    let checkout = |item: Item, count| {
        Call::Checkout(CheckoutRequest {
            expect: Some(Expected { items: vec![item; count] }),
            ..Default::default()
        })
    };
    let encoded = |call| Request { tag: 1, call: Some(call) }.encode_to_vec();
    assert!(call::<BatchRequest>(&batch(100, 1000).encode_to_vec()).is_ok());
    assert!(call::<BatchRequest>(&batch(20_000, 0).encode_to_vec()).is_err());
    assert!(request(&encoded(Call::Batch(batch(100, 1000)))).is_ok());
    assert!(request(&encoded(Call::Batch(batch(5000, 0))).repeat(4)).is_err());
    assert!(request(&encoded(checkout(Item { name: "a".into(), quantity: 1 }, 149_000))).is_ok());
    assert!(request(&encoded(checkout(Item::default(), 200_000))).is_err());
}
