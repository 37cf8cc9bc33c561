//! What an answer shows of a list, borrowed from the answer. Decoding it in full would allocate for each item.

use smallvec::SmallVec;
use trellis_api as api;

/// Protobuf's keys for the fields of `List`.
const ITEM: u8 = 0x0a;
const CLAIM: u8 = 0x12;
const ROUND: u8 = 0x18;
const POSITION: u8 = 0x20;
/// Of `Item` and `Claim`.
const NAME: u8 = 0x0a;
const QUANTITY: u8 = 0x10;
const SHOPPER: u8 = 0x12;

/// A list or a receipt. Names are bytes, since the ledger knows what each byte of a right one is.
#[derive(Debug, Default)]
pub struct Listing<'a> {
    /// With their quantities.
    pub items: SmallVec<[(&'a [u8], i64); 48]>,
    /// Items and their shoppers.
    pub claims: SmallVec<[(&'a str, &'a str); 8]>,
    pub has_fields: bool,
    pub round: u64,
    pub position: u64,
}

impl<'a> Listing<'a> {
    pub fn new(items: &'a [api::Item], claims: &'a [api::Claim], round: u64, position: u64) -> Self {
        Self {
            items: items.iter().map(|item| (item.name.as_bytes(), item.quantity)).collect(),
            claims: claims.iter().map(|claim| (&*claim.item, &*claim.shopper)).collect(),
            has_fields: false,
            round,
            position,
        }
    }

    pub fn of(list: &'a api::List) -> Self {
        let has_fields = !list.fields.is_empty() || !list.item_fields.is_empty();
        Self { has_fields, ..Self::new(&list.items, &list.claims, list.round, list.position) }
    }

    /// Lets `look` see an encoded `List`. `None` if the bytes are no list.
    pub fn with_encoded<R>(bytes: &[u8], look: impl FnOnce(&Listing) -> R) -> Option<R> {
        let mut listing = Listing::default();
        match listing.read_usual(bytes) {
            Some(()) => Some(look(&listing)),
            None => Some(look(&Listing::of(&prost::Message::decode(bytes).ok()?))),
        }
    }

    /// Gives up on all but short names, small quantities, claims, a round and a position.
    fn read_usual(&mut self, mut bytes: &'a [u8]) -> Option<()> {
        loop {
            bytes = match *bytes {
                [] => return Some(()),
                [ITEM, length @ ..0x80, ref rest @ ..] => {
                    let (item, rest) = rest.split_at_checked(length.into())?;
                    let (name, &[QUANTITY, quantity @ ..0x80]) = text(NAME, item)? else { return None };
                    self.items.push((name, quantity.into()));
                    rest
                }
                [CLAIM, length @ ..0x80, ref rest @ ..] => {
                    let (claim, rest) = rest.split_at_checked(length.into())?;
                    let (item, claim) = text(NAME, claim)?;
                    let (shopper, []) = text(SHOPPER, claim)? else { return None };
                    self.claims.push((str::from_utf8(item).ok()?, str::from_utf8(shopper).ok()?));
                    rest
                }
                [key @ (ROUND | POSITION), ref rest @ ..] => {
                    let (mut rest, number) =
                        (rest, if key == ROUND { &mut self.round } else { &mut self.position });
                    *number = prost::encoding::decode_varint(&mut rest).ok()?;
                    rest
                }
                _ => return None,
            };
        }
    }
}

/// The field with this key, if it comes first and is short, and what follows it.
fn text(key: u8, bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    match *bytes {
        [first, length @ ..0x80, ref rest @ ..] if first == key => rest.split_at_checked(length.into()),
        _ => None,
    }
}

#[test]
fn it_reads_what_prost_does_whichever_bit_is_wrong_and_wherever_the_bytes_end() {
    use prost::Message;

    let items = [("milk", 2), ("é", 127)].map(|(name, quantity)| api::Item { name: name.into(), quantity });
    let claims = vec![api::Claim { item: "milk".into(), shopper: "ann".into() }];
    let usual = api::List { items: items.into(), claims, round: 3, position: 400, ..Default::default() };
    let encoded = usual.encode_to_vec();
    assert!(Listing::default().read_usual(&encoded).is_some());
    let mut unusual = api::List { fields: vec![api::Field::default()], ..usual.clone() };
    unusual.items.push(api::Item { name: "x".repeat(130), quantity: -1 });
    for right in [encoded.clone(), unusual.encode_to_vec()] {
        let flipped = (0..8 * right.len()).map(|bit| {
            let mut bytes = right.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        for bytes in flipped.chain((0..=right.len()).map(|end| right[..end].to_vec())) {
            let list = api::List::decode(&bytes[..]).ok();
            let agrees = Listing::with_encoded(&bytes, |listing| match &list {
                Some(list) => format!("{listing:?}") == format!("{:?}", Listing::of(list)),
                // The ledger objects to such a name.
                None => listing.items.iter().any(|(name, _)| str::from_utf8(name).is_err()),
            });
            assert!(agrees.unwrap_or(list.is_none()), "{bytes:?}");
        }
    }
}
