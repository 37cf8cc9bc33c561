//! Reads a pipeline's usual requests where they lie. Generated code would make a string of every field.
//!
//! It knows reads, adds, changes, sets and removes, as a usual encoder writes them. It judges nothing: whatever else it
//! meets is left to the generated code. Debug builds, the tests and the fuzzer hold it to that code.

use prost::encoding::decode_varint;
use smallvec::SmallVec;
use trellis_api::{AddRequest, ChangeRequest, ReadRequest, RemoveRequest, Request, SetRequest, request};

/// Each call's number is that of its field in a `Request`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Add = 2,
    Change = 3,
    Set = 4,
    Remove = 5,
    Read = 9,
}

/// A `Request` that borrows its text. The fields that its kind lacks are empty.
#[derive(Debug)]
pub struct Borrowed<'a> {
    pub tag: u64,
    pub kind: Kind,
    pub list: &'a str,
    pub token: &'a str,
    pub ordered: bool,
    pub id: &'a str,
    pub item: &'a str,
    /// The `quantity`, or a change's `by`.
    pub amount: Option<i64>,
    pub writer: &'a str,
    pub number: u64,
    pub only_seen: bool,
    pub after: SmallVec<[&'a str; 2]>,
    pub await_after: bool,
    pub answered: &'a str,
}

/// Protobuf's wire types.
const NUMBER: u8 = 0;
const SIZED: u8 = 2;

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// A field's number and wire type. The first byte of a longer key gives a number of 16 or more.
    fn key(&mut self) -> Option<(u8, u8)> {
        self.0.split_off_first().map(|key| (key >> 3, key & 7))
    }

    #[inline]
    fn number(&mut self) -> Option<u64> {
        decode_varint(&mut self.0).ok()
    }

    #[inline]
    fn sized(&mut self) -> Option<&'a [u8]> {
        let length = usize::try_from(self.number()?).ok()?;
        self.0.split_off(..length)
    }

    #[inline]
    fn text(&mut self) -> Option<&'a str> {
        str::from_utf8(self.sized()?).ok()
    }
}

impl<'a> Borrowed<'a> {
    #[inline]
    pub fn parse(request: &'a [u8]) -> Option<Self> {
        let mut request = Reader(request);
        let (tag, key) = match request.key()? {
            (1, NUMBER) => (request.number()?, request.key()?),
            key => (0, key),
        };
        let kinds = [Kind::Read, Kind::Add, Kind::Change, Kind::Set, Kind::Remove];
        let kind = kinds.into_iter().find(|&kind| key == (kind as u8, SIZED))?;
        let mut call = Reader(request.sized().filter(|_| request.0.is_empty())?);
        let mut it = Self::empty(tag, kind);
        while let Some(key) = call.key() {
            match (kind, key) {
                (_, (1, SIZED)) => it.list = call.text()?,
                (_, (3, SIZED)) => it.token = call.text()?,
                (Kind::Read, (4, NUMBER)) => it.ordered = call.number()? != 0,
                (Kind::Read, _) => return None,
                (_, (2, SIZED)) => it.id = call.text()?,
                (_, (4, SIZED)) => it.item = call.text()?,
                (Kind::Add | Kind::Set, (5, NUMBER)) => it.amount = Some(call.number()? as i64),
                (Kind::Change, (5, NUMBER)) => it.amount = Some(unzigzag(call.number()?)),
                (_, (6, SIZED)) => it.writer = call.text()?,
                (_, (7, NUMBER)) => it.number = call.number()?,
                (_, (8, NUMBER)) => it.only_seen = call.number()? != 0,
                (_, (10, SIZED)) => it.after.push(call.text()?),
                (_, (11, SIZED)) => it.answered = call.text()?,
                (_, (15, NUMBER)) => it.await_after = call.number()? != 0,
                _ => return None,
            }
        }
        Some(it)
    }

    fn empty(tag: u64, kind: Kind) -> Self {
        let (list, token, ordered, id, item, amount) = Default::default();
        let (writer, number, only_seen, after, await_after, answered) = Default::default();
        Self {
            tag,
            kind,
            list,
            token,
            ordered,
            id,
            item,
            amount,
            writer,
            number,
            only_seen,
            after,
            await_after,
            answered,
        }
    }

    /// What the generated code makes of the same bytes.
    pub fn to_request(&self) -> Request {
        macro_rules! edit {
            ($request:ident $(, $field:ident: $value:expr)?) => {
                $request {
                    list: self.list.into(),
                    id: self.id.into(),
                    token: self.token.into(),
                    item: self.item.into(),
                    writer: self.writer.into(),
                    number: self.number,
                    only_seen: self.only_seen,
                    after: self.after.iter().map(|&id| id.into()).collect(),
                    await_after: self.await_after,
                    answered: self.answered.into(),
                    copies: None,
                    $($field: $value)?
                }
            };
        }
        let amount = self.amount.unwrap_or(0);
        let call = match self.kind {
            Kind::Add => request::Call::Add(edit!(AddRequest, quantity: self.amount)),
            Kind::Change => request::Call::Change(edit!(ChangeRequest, by: amount)),
            Kind::Set => request::Call::Set(edit!(SetRequest, quantity: amount)),
            Kind::Remove => request::Call::Remove(edit!(RemoveRequest)),
            Kind::Read => request::Call::Read(ReadRequest {
                list: self.list.into(),
                token: self.token.into(),
                ordered: self.ordered,
            }),
        };
        Request { tag: self.tag, call: Some(call) }
    }
}

fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

#[cfg(test)]
pub mod tests {
    use proptest::prelude::*;
    use proptest::sample::{Index, select};
    use prost::Message;
    use prost::encoding::encode_varint;

    use super::*;

    /// Many of them are valid.
    pub fn requests() -> impl Strategy<Value = Request> {
        const ID: &str = "01943a6e-7c00-7d3b-9f41-5b2c8e6a1d07";
        let mostly =
            |usual: &'static str| prop_oneof![8 => Just(usual.to_string()), 1 => ".{0,3}", 1 => ".{0,200}"];
        let kinds = select(&[Kind::Add, Kind::Change, Kind::Set, Kind::Remove, Kind::Read][..]);
        let texts = (mostly("home"), mostly(""), mostly(ID), mostly("milk"), mostly("phone"), mostly(""));
        let numbers = || prop_oneof![-2..3i64, any::<i64>()];
        let after = prop::collection::vec(mostly(ID), 0..4);
        (kinds, texts, [numbers(), numbers()], prop::option::of(numbers()), any::<[bool; 3]>(), after)
            .prop_map(
                |(kind, (list, token, id, item, writer, answered), [tag, number], amount, flags, after)| {
                    let ([ordered, only_seen, await_after], after) =
                        (flags, after.iter().map(String::as_str).collect());
                    let [list, token, id, item, writer, answered] =
                        [&list, &token, &id, &item, &writer, &answered];
                    let (tag, number) = (tag as u64, number as u64);
                    Borrowed {
                        tag,
                        kind,
                        list,
                        token,
                        ordered,
                        id,
                        item,
                        amount,
                        writer,
                        number,
                        only_seen,
                        after,
                        await_after,
                        answered,
                    }
                    .to_request()
                },
            )
    }

    /// Of any number, with a number or a few bytes in it.
    fn fields() -> impl Strategy<Value = Vec<u8>> {
        let bytes = prop::collection::vec(prop_oneof![9 => 0..128u8, 1 => any::<u8>()], 0..3);
        (1..18u64, any::<bool>(), prop_oneof![0..3u64, any::<u64>()], bytes).prop_map(
            |(field, is_sized, number, bytes)| {
                let mut out = Vec::new();
                encode_varint(field << 3 | u64::from(if is_sized { SIZED } else { NUMBER }), &mut out);
                encode_varint(if is_sized { bytes.len() as u64 } else { number }, &mut out);
                out.extend(bytes.iter().filter(|_| is_sized));
                out
            },
        )
    }

    fn assert_agrees(bytes: &[u8]) {
        if let Some(parsed) = Borrowed::parse(bytes) {
            assert_eq!(Request::decode(bytes), Ok(parsed.to_request()));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn what_a_usual_encoder_writes_is_read_in_place(request in requests()) {
            let bytes = request.encode_to_vec();
            prop_assert_eq!(Borrowed::parse(&bytes).map(|it| it.to_request()), Some(request));
        }

        #[test]
        fn damaged_bytes_are_read_as_the_generated_code_reads_them_or_not_at_all(
            request in requests(), at: Index, byte: u8, more in fields(),
        ) {
            let mut bytes = request.encode_to_vec();
            let at = at.index(bytes.len());
            assert_agrees(&bytes[..at]);
            assert_agrees(&[&bytes[..], &more].concat());
            assert_agrees(&bytes.repeat(2));
            bytes[at] = byte;
            assert_agrees(&bytes);
        }

        #[test]
        fn so_are_fields_that_are_unknown_repeated_or_out_of_order(
            call in 1..16u8, fields in prop::collection::vec(fields(), 0..4),
        ) {
            let fields = fields.concat();
            assert_agrees(&[&[8, 1, call << 3 | SIZED, fields.len() as u8][..], &fields].concat());
        }
    }
}
