//! How a list looks with queued edits on top.

use std::collections::BTreeMap;

use trellis_api::{BatchEdit, Field, Item, ItemField, List, Op, Shown};

use super::queue::Entry;
use crate::call::is_increase;
use crate::edit;

pub(super) fn expected(shown: &Shown, entries: &[Entry]) -> List {
    let list = shown.list.clone().unwrap_or_default();
    let mut items: BTreeMap<_, _> = list.items.iter().map(|it| (&*it.name, it.quantity)).collect();
    let own = list.fields.iter().map(|it| ((None, &*it.name), &*it.text));
    let of_items = list.item_fields.iter().map(|it| ((Some(&*it.item), &*it.name), &*it.text));
    let mut texts: BTreeMap<_, _> = own.chain(of_items).collect();
    let parts = |entry: &Entry| {
        let spared = entry.spared.iter().map(|it| edit::add(&it.name, it.quantity));
        Vec::from_iter(entry.edits.iter().cloned().chain(spared))
    };
    let parts = Vec::from_iter(entries.iter().filter(|it| !it.is_unclear).flat_map(parts));
    for part in &parts {
        let (quantity, key) = (items.entry(part.item()).or_default(), (part.item.as_deref(), part.field()));
        match part.op() {
            Op::Add => *quantity = quantity.saturating_add(part.quantity.unwrap_or(1)),
            Op::Change => *quantity = quantity.saturating_add(part.by()).max(0),
            Op::Set => *quantity = part.quantity(),
            Op::Remove => {
                *quantity = 0;
                texts.retain(|(item, _), _| *item != Some(part.item()));
            }
            Op::Put => _ = texts.insert(key, part.text()),
            Op::Unset => _ = texts.remove(&key),
            Op::Unspecified => {}
        }
    }
    let shown = items.into_iter().filter(|(_, quantity)| *quantity > 0);
    let items = shown.map(|(name, quantity)| Item { name: name.into(), quantity }).collect();
    let (mut fields, mut item_fields) = (Vec::new(), Vec::new());
    for ((item, name), text) in texts {
        let (name, text) = (name.into(), text.into());
        match item {
            None => fields.push(Field { name, text }),
            Some(item) => item_fields.push(ItemField { item: item.into(), name, text }),
        }
    }
    List { items, fields, item_fields, ..list }
}

/// An item, and one of its fields or else its quantity.
type Place<'a> = (&'a str, Option<&'a str>);

/// Whether `edits` take something that is not as it was `then`, or that edits which they have not seen take too.
pub(super) fn is_contested(edits: &[BatchEdit], now: &List, then: &List, unseen: &[Entry]) -> bool {
    let (now, then) = (values(now), values(then));
    let changed = Vec::from_iter(now.keys().filter(|place| now.get(place) != then.get(place)));
    edits.iter().filter(|part| !is_increase(part)).any(|part| {
        let is_covered = then.get(&place_of(part)).map_or(0, |it| it.0).saturating_add(part.by()) >= 0;
        let mut rivals = unseen.iter().flat_map(|it| &it.edits).filter(|it| !(is_increase(it) && is_covered));
        changed.iter().any(|place| reaches(part, **place))
            || rivals.any(|other| reaches(part, place_of(other)) || reaches(other, place_of(part)))
    })
}

pub(super) fn takes_any(edits: &[BatchEdit], shown: &Shown) -> bool {
    let taking = Vec::from_iter(edits.iter().filter(|part| !is_increase(part)));
    let list = shown.list.as_ref().filter(|_| !taking.is_empty());
    list.is_some_and(|list| values(list).keys().any(|place| taking.iter().any(|part| reaches(part, *place))))
}

fn values(list: &List) -> BTreeMap<Place<'_>, (i64, &str)> {
    let quantities = list.items.iter().map(|it| ((&*it.name, None), (it.quantity, "")));
    let own = list.fields.iter().map(|it| (("", Some(&*it.name)), (0, &*it.text)));
    let of_items = list.item_fields.iter().map(|it| ((&*it.item, Some(&*it.name)), (0, &*it.text)));
    quantities.chain(own).chain(of_items).collect()
}

fn place_of(part: &BatchEdit) -> Place<'_> {
    (part.item(), part.field.as_deref())
}

fn reaches(part: &BatchEdit, place: Place<'_>) -> bool {
    place == place_of(part) || part.op() == Op::Remove && place.0 == part.item()
}

/// All that a list shows of the items of these edits.
pub(super) fn look(list: List, edits: &[BatchEdit]) -> List {
    let List { mut items, mut fields, mut item_fields, round, .. } = list;
    let is_edited = |item: &str| edits.iter().any(|part| part.item() == item);
    items.retain(|it| is_edited(&it.name));
    fields.retain(|_| is_edited(""));
    item_fields.retain(|it| is_edited(&it.item));
    List { items, fields, item_fields, round, ..List::default() }
}
