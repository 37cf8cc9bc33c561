//! Answers as JSON. Fields and names keep one order, so equal answers are equal byte for byte.

use serde::ser::{Serialize, SerializeMap, Serializer};
use trellis_api::response::Answer;
use trellis_api::{
    Claim, Counter, CounterOutcome, Error, Field, Item, ItemField, List, Outcome, Receipt, Shown,
};

/// Gives a message of the API its shape in JSON.
pub struct Json<'a, T: ?Sized>(pub &'a T);

pub fn text<T>(message: &T) -> String
where
    for<'a> Json<'a, T>: Serialize,
{
    serde_json::to_string(&Json(message)).expect("every key is a string")
}

pub fn write(out: impl std::io::Write, answer: &Answer) {
    serde_json::to_writer(out, &Json(answer)).expect("every key is a string");
}

/// What [`write`] would write, so that a long answer is allocated once, and can be refused before.
pub fn length(answer: &Answer) -> usize {
    struct Counter(usize);
    impl std::io::Write for Counter {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }
    let mut counter = Counter(0);
    write(&mut counter, answer);
    counter.0
}

fn entry_if_any<M: SerializeMap>(
    map: &mut M,
    key: &str,
    value: Option<impl Serialize>,
) -> Result<(), M::Error> {
    value.map_or(Ok(()), |value| map.serialize_entry(key, &value))
}

fn fields_if_any<M: SerializeMap>(
    map: &mut M,
    own: &[Field],
    of_items: &[ItemField],
) -> Result<(), M::Error> {
    entry_if_any(map, "fields", (!own.is_empty()).then_some(Json(own)))?;
    entry_if_any(map, "item_fields", (!of_items.is_empty()).then_some(Json(of_items)))
}

impl Serialize for Json<'_, Answer> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Answer::Error(error) => Json(error).serialize(serializer),
            Answer::Joined(joined) => serializer.collect_map([("token", &joined.token)]),
            Answer::Shown(shown) => Json(shown).serialize(serializer),
            Answer::Edited(edited) if edited.id.is_empty() => {
                serializer.collect_map([("token", &edited.token)])
            }
            Answer::Edited(edited) => serializer.collect_map([("id", &edited.id), ("token", &edited.token)]),
            Answer::Decided(decided) => {
                let mut map = serializer.serialize_map(None)?;
                map.serialize_entry("id", &decided.id)?;
                map.serialize_entry("token", &decided.token)?;
                entry_if_any(&mut map, "outcome", decided.outcome.as_ref().map(Json))?;
                map.serialize_entry("unheard", &decided.unheard)?;
                entry_if_any(&mut map, "list", decided.list.as_ref().map(Json))?;
                map.end()
            }
            Answer::Recorded(recorded) => {
                let mut map = serializer.serialize_map(None)?;
                map.serialize_entry("token", &recorded.token)?;
                entry_if_any(&mut map, "outcome", recorded.outcome.as_ref().map(Json))?;
                map.end()
            }
            Answer::CounterDecided(decided) => {
                let mut map = serializer.serialize_map(None)?;
                map.serialize_entry("id", &decided.id)?;
                map.serialize_entry("token", &decided.token)?;
                entry_if_any(&mut map, "outcome", decided.outcome.as_ref().map(Json))?;
                map.serialize_entry("unheard", &decided.unheard)?;
                map.end()
            }
            Answer::CounterShown(shown) => {
                let mut map = serializer.serialize_map(None)?;
                map.serialize_entry("token", &shown.token)?;
                entry_if_any(&mut map, "counter", shown.counter.as_ref().map(Json))?;
                entry_if_any(&mut map, "unverified", shown.unverified.then_some(true))?;
                entry_if_any(&mut map, "unheard", (!shown.unheard.is_empty()).then_some(&shown.unheard))?;
                map.end()
            }
            Answer::CounterRecorded(recorded) => {
                let mut map = serializer.serialize_map(None)?;
                map.serialize_entry("token", &recorded.token)?;
                entry_if_any(&mut map, "outcome", recorded.outcome.as_ref().map(Json))?;
                map.end()
            }
        }
    }
}

impl Serialize for Json<'_, Error> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut error = serde_json::json!({"code": self.0.code().name(), "message": self.0.message});
        if !self.0.id.is_empty() {
            error["id"] = self.0.id.as_str().into();
        }
        if !self.0.token.is_empty() {
            error["token"] = self.0.token.as_str().into();
        }
        if self.0.unix_millis != 0 {
            error["unix_millis"] = self.0.unix_millis.into();
        }
        serializer.collect_map([("error", error)])
    }
}

impl Serialize for Json<'_, Shown> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Shown { token, list, unverified, unheard } = self.0;
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("token", token)?;
        entry_if_any(&mut map, "list", list.as_ref().map(Json))?;
        entry_if_any(&mut map, "unverified", unverified.then_some(true))?;
        entry_if_any(&mut map, "unheard", (!unheard.is_empty()).then_some(unheard))?;
        map.end()
    }
}

impl Serialize for Json<'_, List> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("items", &Json(&*self.0.items))?;
        map.serialize_entry("claims", &Json(&*self.0.claims))?;
        fields_if_any(&mut map, &self.0.fields, &self.0.item_fields)?;
        map.serialize_entry("round", &self.0.round)?;
        map.serialize_entry("position", &self.0.position)?;
        map.end()
    }
}

impl Serialize for Json<'_, Outcome> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let outcome = self.0;
        let verdict = outcome.verdict().as_str_name().trim_start_matches("VERDICT_").to_lowercase();
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("verdict", &verdict)?;
        map.serialize_entry("position", &outcome.position)?;
        map.serialize_entry("round", &outcome.round)?;
        map.serialize_entry("stamp", &outcome.stamp)?;
        entry_if_any(&mut map, "holder", outcome.holder.as_ref())?;
        entry_if_any(&mut map, "quantity", outcome.quantity)?;
        entry_if_any(&mut map, "receipt", outcome.receipt.as_ref().map(Json))?;
        map.end()
    }
}

impl Serialize for Json<'_, Receipt> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("items", &Json(&*self.0.items))?;
        map.serialize_entry("claims", &Json(&*self.0.claims))?;
        fields_if_any(&mut map, &self.0.fields, &self.0.item_fields)?;
        map.end()
    }
}

impl Serialize for Json<'_, [Item]> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|item| (&item.name, item.quantity)))
    }
}

impl Serialize for Json<'_, [Claim]> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|claim| (&claim.item, &claim.shopper)))
    }
}

impl Serialize for Json<'_, [Field]> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|field| (&field.name, &field.text)))
    }
}

impl Serialize for Json<'_, [ItemField]> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let items = self.0.chunk_by(|one, other| one.item == other.item);
        serializer.collect_map(items.map(|fields| (&fields[0].item, OfOneItem(fields))))
    }
}

struct OfOneItem<'a>(&'a [ItemField]);

impl Serialize for OfOneItem<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|field| (&field.name, &field.text)))
    }
}

impl Serialize for Json<'_, Counter> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("value", &self.0.value)?;
        map.serialize_entry("position", &self.0.position)?;
        map.end()
    }
}

impl Serialize for Json<'_, CounterOutcome> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("taken", &self.0.taken)?;
        map.serialize_entry("left", &self.0.left)?;
        map.serialize_entry("position", &self.0.position)?;
        map.serialize_entry("stamp", &self.0.stamp)?;
        map.end()
    }
}
