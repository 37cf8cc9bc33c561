//! From a protobuf message to JSON, by a table, with nothing built in between. Generated code would spend a string
//! on every item of every list.
//!
//! Every function gives `None` for bytes that are no such message.

use std::io::Write;

use prost::encoding::decode_varint;

/// A message's fields, in the order that JSON has them.
pub type Shape = &'static [Field];

pub struct Field {
    number: usize,
    name: &'static str,
    kind: Kind,
    is_optional: bool,
}

const MAX_FIELDS: usize = 16;

/// A field that JSON has even if protobuf leaves it out, as zero or empty.
pub const fn always(number: usize, name: &'static str, kind: Kind) -> Field {
    assert!(number < MAX_FIELDS);
    Field { number, name, kind, is_optional: false }
}

pub const fn if_any(number: usize, name: &'static str, kind: Kind) -> Field {
    Field { is_optional: true, ..always(number, name, kind) }
}

#[derive(Clone, Copy)]
pub enum Kind {
    Text,
    Flag,
    /// `uint64`, `int64` and `sint64`.
    Number,
    Signed,
    Zigzag,
    /// An enum.
    Name(fn(i32) -> String),
    Object(Shape),
    /// A repeated string.
    Texts,
    /// A repeated message, with a key as its first field and a value of this kind as its second.
    Map(&'static Kind),
    /// A repeated message of an outer key, an inner key and a text, with equal outer keys side by side.
    NestedMap,
}

/// A field on the wire has one of the two. One that is left out has neither.
#[derive(Clone, Copy, Default)]
struct Value<'a> {
    number: u64,
    bytes: &'a [u8],
}

pub fn write_object(out: &mut impl Write, shape: Shape, message: &[u8]) -> Option<()> {
    // For each field, from where it first occurs to where it last ends.
    let (mut spans, mut rest) = ([(0, 0); MAX_FIELDS], message);
    while !rest.is_empty() {
        let start = message.len() - rest.len();
        if let Some(span) = spans.get_mut(take_field(&mut rest)?.0) {
            *span = (if span.1 == 0 { start } else { span.0 }, message.len() - rest.len());
        }
    }
    let present = shape.iter().filter(|field| !field.is_optional || spans[field.number].1 > 0);
    write_each(out, b"{}", present, |out, field| {
        put(out, b"\"")?;
        put(out, field.name.as_bytes())?;
        put(out, b"\":")?;
        let mut span = &message[spans[field.number].0..spans[field.number].1];
        let fields = std::iter::from_fn(|| take_field(&mut span));
        write_field(out, field.kind, fields.filter(|it| it.0 == field.number).map(|it| it.1))
    })
}

fn write_field<'a>(out: &mut impl Write, kind: Kind, values: impl Iterator<Item = Value<'a>>) -> Option<()> {
    match kind {
        Kind::Texts => write_each(out, b"[]", values, |out, value| write_text(out, value.bytes)),
        Kind::Map(kind) => write_each(out, b"{}", values, |out, entry| {
            let [key, value] = first_fields(entry.bytes)?;
            write_entry(out, key, *kind, value)
        }),
        Kind::NestedMap => {
            let rows: Vec<[Value; 3]> = values.map(|row| first_fields(row.bytes)).collect::<Option<_>>()?;
            write_each(out, b"{}", rows.chunk_by(|one, other| one[0].bytes == other[0].bytes), |out, rows| {
                write_text(out, rows[0][0].bytes)?;
                put(out, b":")?;
                write_each(out, b"{}", rows.iter(), |out, row| write_entry(out, row[1], Kind::Text, row[2]))
            })
        }
        _ => write_value(out, kind, values.last().unwrap_or_default()),
    }
}

fn write_entry(out: &mut impl Write, key: Value, kind: Kind, value: Value) -> Option<()> {
    write_text(out, key.bytes)?;
    put(out, b":")?;
    write_value(out, kind, value)
}

fn write_value(out: &mut impl Write, kind: Kind, Value { number, bytes }: Value) -> Option<()> {
    match kind {
        Kind::Text => write_text(out, bytes),
        Kind::Flag => serde_json::to_writer(out, &(number != 0)).ok(),
        Kind::Number => serde_json::to_writer(out, &number).ok(),
        Kind::Signed => serde_json::to_writer(out, &(number as i64)).ok(),
        Kind::Zigzag => serde_json::to_writer(out, &((number >> 1) as i64 ^ -((number & 1) as i64))).ok(),
        Kind::Name(name) => write_text(out, name(number as i32).as_bytes()),
        Kind::Object(shape) => write_object(out, shape, bytes),
        Kind::Texts | Kind::Map(_) | Kind::NestedMap => None,
    }
}

fn write_text(out: &mut impl Write, text: &[u8]) -> Option<()> {
    // Without a branch for each byte, so that a token is looked at in a few steps.
    let is_plain = |byte: u8| (b' '..=b'~').contains(&byte) & (byte != b'"') & (byte != b'\\');
    if !text.iter().fold(true, |all, byte| all & is_plain(*byte)) {
        return serde_json::to_writer(out, str::from_utf8(text).ok()?).ok();
    }
    put(out, b"\"")?;
    put(out, text)?;
    put(out, b"\"")
}

fn write_each<W: Write, T>(
    out: &mut W,
    &[open, close]: &[u8; 2],
    all: impl Iterator<Item = T>,
    mut write: impl FnMut(&mut W, T) -> Option<()>,
) -> Option<()> {
    put(out, &[open])?;
    for (index, one) in all.enumerate() {
        if index > 0 {
            put(out, b",")?;
        }
        write(out, one)?;
    }
    put(out, &[close])
}

#[inline]
fn put(out: &mut impl Write, bytes: &[u8]) -> Option<()> {
    out.write_all(bytes).ok()
}

/// Fields 1 to `N`.
fn first_fields<const N: usize>(mut message: &[u8]) -> Option<[Value<'_>; N]> {
    let mut values = [Value::default(); N];
    while !message.is_empty() {
        let (number, value) = take_field(&mut message)?;
        if let Some(slot) = values.get_mut(number.wrapping_sub(1)) {
            *slot = value;
        }
    }
    Some(values)
}

#[inline]
fn take_field<'a>(message: &mut &'a [u8]) -> Option<(usize, Value<'a>)> {
    const VARINT: u64 = 0;
    const DELIMITED: u64 = 2;
    message.first()?;
    let (key, number) = (decode_varint(message).ok()?, decode_varint(message).ok()?);
    let value = match key & 7 {
        VARINT => Value { number, bytes: &[] },
        DELIMITED => Value { number: 0, bytes: message.split_off(..usize::try_from(number).ok()?)? },
        _ => return None,
    };
    Some(((key >> 3) as usize, value))
}
