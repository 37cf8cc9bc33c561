//! How a list looks with queued edits on top.

use std::collections::BTreeMap;

use trellis_api::{BatchEdit, Field, Item, ItemField, List, Op, Shown};

use super::queue::Entry;
use crate::edit;

pub(super) fn expected(shown: &Shown, entries: &[Entry]) -> List {
    let list = shown.list.clone().unwrap_or_default();
    let mut items: BTreeMap<_, _> = list.items.iter().map(|it| (&*it.name, it.quantity)).collect();
    let own = list.fields.iter().map(|it| ((None, &*it.name), &*it.text));
    let of_items = list.item_fields.iter().map(|it| ((Some(&*it.item), &*it.name), &*it.text));
    let mut texts: BTreeMap<_, _> = own.chain(of_items).collect();
    let parts = |entry: &Entry| {
        let spared = entry.spared.iter().map(|it| edit::add(&it.name, it.quantity));
        Vec::from_iter(entry.edits.iter().chain(&entry.spared_texts).cloned().chain(spared))
    };
    let parts = Vec::from_iter(entries.iter().flat_map(parts));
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

/// The texts that an entry would remove from the list as it is `now`, though they were not there `then`.
pub(super) fn spared_texts(entry: &Entry, now: List, then: &List) -> Vec<BatchEdit> {
    let texts = |list: &List| {
        let own = list.fields.iter().map(|it| ((None, it.name.clone()), it.text.clone()));
        let of_items =
            list.item_fields.iter().map(|it| ((Some(it.item.clone()), it.name.clone()), it.text.clone()));
        BTreeMap::from_iter(own.chain(of_items))
    };
    let (present, seen) = (texts(&now), texts(then));
    let left = texts(&expected(&Shown { list: Some(now), ..Shown::default() }, std::slice::from_ref(entry)));
    let spared =
        present.into_iter().filter(|(key, text)| !left.contains_key(key) && seen.get(key) != Some(text));
    spared.map(|((item, name), text)| edit::put(item.as_deref(), name, text)).collect()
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
