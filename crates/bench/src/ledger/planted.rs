//! Every way to get one thing wrong in the answer to a read must bring an objection.

use prost::Message;
use trellis_api::{self as api, Verdict};

use super::*;
use crate::plan::Part;

const ANN: u32 = 1;
const BOB: u32 = 2;

/// A list as it was loaded, after a claim of its first item and the removal of its second. Also the right answer.
fn list_in_use(checks: &mut Checks) -> (Ledger, Source, api::List) {
    let population = crate::plan::tests::small_peak(None, Part::WHOLE).population;
    let side =
        (0..).map(|household| population.home(household)).find(|side| population.size(*side) == 12).unwrap();
    let (mut ledger, here) = (Ledger::new(&population, side, 0), Source::replica(0, side.region));
    let remove = ledger.send(Intent::Edit { serial: 2, quantity: 0, replaces: true }, ANN, Past::NONE);
    ledger.edited(&remove, here, Manner::default());

    let item = |(serial, quantity): (u32, i32)| api::Item {
        name: ledger.item_name(serial),
        quantity: quantity.into(),
    };
    let mut items = Vec::from_iter(population.loaded(side).filter(|(serial, _)| *serial != 2).map(item));
    let (quantity, holder) = (Some(items[0].quantity), names::shopper(ANN));
    items.sort_by(|a, b| a.name.cmp(&b.name));
    let claims = vec![api::Claim { item: ledger.item_name(1), shopper: holder.clone() }];
    let list = api::List { items, claims, position: 1, ..Default::default() };
    let (verdict, holder, stamp) = (Verdict::Won.into(), Some(holder), "1".into());
    let outcome = Some(api::Outcome { verdict, holder, quantity, position: 1, stamp, ..Default::default() });
    let claim = ledger.send(Intent::Claim { serial: 1 }, ANN, Past::NONE);
    let decided = api::Decided { outcome, list: Some(list.clone()), ..Default::default() };
    ledger.decided(&claim, &decided, Heard::Regions(u8::MAX), checks);
    (ledger, here, list)
}

/// Each answer follows a right one, so that nothing which the ledger keeps of that can hide it.
fn are_bytes_accepted(spoil: impl FnOnce(&Ledger, api::List) -> Vec<u8>) -> bool {
    let (mut checks, mut past) = (Checks::default(), Past::NONE);
    let (mut ledger, here, list) = list_in_use(&mut checks);
    past.note(1, false);
    let mut accepts = |ledger: &mut Ledger, bytes: &[u8]| {
        let read = ledger.send(Intent::Read, BOB, past);
        let look = |listing: &Listing| ledger.shown(&read, listing, Heard::Replica(here), &mut checks);
        Listing::with_encoded(bytes, look).is_some() && checks.violations.count == 0
    };
    assert!(accepts(&mut ledger, &list.encode_to_vec()));
    let spoilt = spoil(&ledger, list);
    accepts(&mut ledger, &spoilt)
}

fn is_accepted(spoil: impl FnOnce(&Ledger, &mut api::List)) -> bool {
    are_bytes_accepted(|ledger, mut list| {
        spoil(ledger, &mut list);
        list.encode_to_vec()
    })
}

fn insert(list: &mut api::List, name: String) {
    list.items.insert(list.items.partition_point(|item| item.name < name), api::Item { name, quantity: 1 });
}

#[test]
fn no_wrong_item_passes() {
    assert!(is_accepted(|_, _| ()));
    for at in 0..11 {
        for by in [1, -1, -100, 1 << 32] {
            assert!(!is_accepted(|_, list| list.items[at].quantity += by), "{at} by {by}");
        }
        assert!(!is_accepted(|_, list| drop(list.items.remove(at))));
        assert!(!is_accepted(|_, list| list.items.insert(at, list.items[at].clone())));
        assert!(!is_accepted(|_, list| list.items.swap(at, (at + 1) % 11)));
    }
    for serial in [0, 2, 13, u32::MAX] {
        assert!(!is_accepted(|ledger, list| insert(list, ledger.item_name(serial))), "{serial}");
    }
    assert!(!is_accepted(|_, list| insert(list, "milk".into())));
}

#[test]
fn no_wrong_bit_in_a_name_passes() {
    let flip = |name: &mut String, bit: usize| {
        let mut bytes = std::mem::take(name).into_bytes();
        let at = bit / 7 % bytes.len();
        bytes[at] ^= 1 << (bit % 7);
        *name = String::from_utf8(bytes).unwrap();
    };
    for bit in 0..7 * 24 {
        for at in 0..11 {
            assert!(!is_accepted(|_, list| flip(&mut list.items[at].name, bit)), "bit {bit} of item {at}");
        }
        assert!(!is_accepted(|_, list| flip(&mut list.claims[0].item, bit)), "bit {bit} of the claim");
        assert!(!is_accepted(|_, list| flip(&mut list.claims[0].shopper, bit)), "bit {bit} of its shopper");
    }
}

#[test]
fn no_byte_that_makes_the_list_unreadable_passes() {
    let right = list_in_use(&mut Checks::default()).2;
    // The ledger knows less of a list that a checkout has reached first.
    for round in [0, 1] {
        let right = api::List { round, ..right.clone() }.encode_to_vec();
        for bit in 0..8 * right.len() {
            let mut bytes = right.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(api::List::decode(&bytes[..]).is_ok() || !are_bytes_accepted(|_, _| bytes), "bit {bit}");
        }
    }
}

#[test]
fn no_wrong_claim_field_or_position_passes() {
    let claim = |list: &mut api::List, item: String| {
        let at = list.claims.partition_point(|claim| claim.item < item);
        list.claims.insert(at, api::Claim { item, shopper: names::shopper(BOB) });
    };
    assert!(!is_accepted(|_, list| list.claims.clear()));
    assert!(!is_accepted(|_, list| list.claims[0].shopper = names::shopper(BOB)));
    for serial in [1, 2, 3, 13] {
        assert!(!is_accepted(|ledger, list| claim(list, ledger.item_name(serial))), "{serial}");
    }
    assert!(!is_accepted(|_, list| claim(list, "milk".into())));
    assert!(!is_accepted(|_, list| list.position = 0));
    assert!(!is_accepted(|_, list| list.fields.push(api::Field::default())));
    assert!(!is_accepted(|_, list| list.item_fields.push(api::ItemField::default())));
}
