//! One line of a file that is loaded.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use anyhow::{Result, anyhow, ensure};
use serde::de::{Error, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use trellis_lattice::MAX_AMOUNT;
use trellis_lattice::list::MAX_CLAIM_SECONDS;

use crate::verbs::printable;

/// A quantity takes one edit for each [`MAX_AMOUNT`].
const MAX_QUANTITY: i64 = 10_000 * MAX_AMOUNT;
/// In 2001. No time in seconds is as high.
const EARLIEST_END: i64 = 1_000_000_000_000;
/// The clocks of the cluster that was exported may be ahead of this one's.
const LONGEST_CLAIM_MILLIS: i64 = (MAX_CLAIM_SECONDS as i64 + 60) * 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Record {
    pub name: String,
    pub list: Contents,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Contents {
    pub items: Option<Table<i64>>,
    fields: Table<String>,
    item_fields: Table<Table<String>>,
    pub claims: Option<Table<String>>,
    pub claim_ends: Table<i64>,
    // Each cluster counts these for itself.
    #[serde(rename = "round")]
    _round: IgnoredAny,
    #[serde(rename = "position")]
    _position: IgnoredAny,
}

/// A JSON object in which no key comes twice.
pub struct Table<V>(pub BTreeMap<String, V>);

impl Record {
    /// `unix_millis` is the cluster's time.
    pub fn parse(line: &[u8], unix_millis: i64) -> Result<Self> {
        let record: Self = serde_json::from_slice(line).map_err(|error| {
            anyhow!("it is no record: {}", printable(&error.to_string().replace("line 1 ", "")))
        })?;
        for (item, quantity) in record.list.items() {
            let is_valid = (1..=MAX_QUANTITY).contains(&quantity);
            ensure!(is_valid, "{} has the quantity {quantity}; give 1 to {MAX_QUANTITY}", printable(item));
        }
        for (item, end) in &record.list.claim_ends.0 {
            ensure!(
                record.list.holder(item).is_some(),
                "`claim_ends` has {}, and `claims` does not",
                printable(item)
            );
            ensure!(
                (EARLIEST_END..=unix_millis + LONGEST_CLAIM_MILLIS).contains(end),
                "the claim of {} ends at {end}; give Unix milliseconds, at most a week after the cluster's {unix_millis}",
                printable(item)
            );
        }
        Ok(record)
    }
}

impl Contents {
    pub fn items(&self) -> impl Iterator<Item = (&str, i64)> {
        self.items.iter().flat_map(|it| &it.0).map(|(item, quantity)| (item.as_str(), *quantity))
    }

    /// Each with its item, if it is not the list's own, and its text.
    pub fn fields(&self) -> impl Iterator<Item = ((Option<&str>, &str), &str)> {
        let owners = self.item_fields.0.iter().map(|(item, fields)| (Some(item.as_str()), fields));
        [(None, &self.fields)].into_iter().chain(owners).flat_map(|(item, fields)| {
            fields.0.iter().map(move |(field, text)| ((item, field.as_str()), text.as_str()))
        })
    }

    /// Items and their holders.
    pub fn claims(&self) -> impl Iterator<Item = (&str, &str)> {
        self.claims.iter().flat_map(|it| &it.0).map(|(item, holder)| (item.as_str(), holder.as_str()))
    }

    pub fn holder(&self, item: &str) -> Option<&str> {
        self.claims.as_ref()?.0.get(item).map(String::as_str)
    }
}

impl<V> Default for Table<V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for Table<V> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_map(TableVisitor(PhantomData))
    }
}

struct TableVisitor<V>(PhantomData<V>);

impl<'de, V: Deserialize<'de>> Visitor<'de> for TableVisitor<V> {
    type Value = Table<V>;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Table<V>, A::Error> {
        let mut table = BTreeMap::new();
        while let Some(key) = entries.next_key::<String>()? {
            if table.contains_key(&key) {
                return Err(A::Error::custom(format!("the key {key:?} comes twice")));
            }
            table.insert(key, entries.next_value()?);
        }
        Ok(Table(table))
    }
}

#[test]
fn what_could_be_misread_is_refused() {
    let parse = |list: &str| {
        Record::parse(format!(r#"{{"name": "a", "list": {list}}}"#).as_bytes(), 1_800_000_000_000)
    };
    let ending = |end: &str| format!(r#"{{"claims": {{"m": "ann"}}, "claim_ends": {{"m": {end}}}}}"#);
    assert!(parse(&ending("1800000300000")).is_ok() && parse(&ending("1700000000000")).is_ok());
    for (list, why) in [
        (r#"{"claims": {"m": "ann", "m": "bob"}}"#, r#"the key "m" comes twice"#),
        (r#"{"item_fields": {"m": {"note": "a", "note": "b"}}}"#, "comes twice"),
        (r#"{"items": {"m": 1}, "items": {"m": 2}}"#, "duplicate field"),
        (r#"{"claim_ends": {"m": 1800000300000}}"#, "`claims` does not"),
        (&ending("1800000300"), "Unix milliseconds"),
        (&ending("1800000300000000"), "Unix milliseconds"),
    ] {
        assert!(parse(list).is_err_and(|it| it.to_string().contains(why)), "{list}");
    }
}
