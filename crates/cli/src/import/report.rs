//! What `trellis import` says of one object.

use std::collections::BTreeMap;

use anyhow::Result;
use trellis_backup::{Foreign, Sent};
use trellis_lattice::{AnyObject, Object, Point, counter, list};

use super::claims::Claims;

pub struct Report {
    /// What the import did to the object, or did not do, beside bringing edits.
    pub remarks: Vec<String>,
    /// What the folder shows and the cluster does not. What only the cluster has gained is no difference.
    pub differences: Vec<String>,
}

impl Report {
    /// `unix_millis` is the cluster's time.
    pub fn of(sent: &Sent, unix_millis: i64) -> Result<Self> {
        let (Foreign { key, object, .. }, imported, mut view) = (sent.copy(), &sent.imported, Vec::new());
        let name = key.name();
        AnyObject::decode(key, object)?.view(Point::Merged, &mut view);
        if key.kind() == Some(counter::KIND) {
            let (old, live) =
                (counter::View::decode(&view)?.value, counter::View::decode(&imported.view)?.value);
            let difference = (old != live)
                .then(|| format!("counter {name:?}: {old} in the folder, {live} in the cluster"));
            let remarks = remarks(&format!("counter {name:?}"), sent, Vec::new());
            return Ok(Self { remarks, differences: Vec::from_iter(difference) });
        }
        let (old, live) = (list::View::decode(&view)?, list::View::decode(&imported.view)?);
        let claims = Claims::new(name, &old, &live, unix_millis);
        let left_out = imported.left_out.iter().map(|item| claims.left_out(&String::from_utf8_lossy(item)));
        let remarks = remarks(&format!("list {name:?}"), sent, left_out.collect());
        Ok(Self { remarks, differences: differences(sent, &old, &live, &claims) })
    }
}

fn remarks(object: &str, Sent { imported, .. }: &Sent, left_out: Vec<String>) -> Vec<String> {
    let taken = imported.taken.iter().map(|item| {
        let what = str::from_utf8(item).map_or("its own fields".into(), |item| format!("{item:?}"));
        format!("{object}: took from {what} what was removed, bought or claimed in the folder")
    });
    let withheld = imported.withheld.iter().map(|item| {
        let item = String::from_utf8_lossy(item);
        format!("{object}: {item:?} is NOT IMPORTED, since it is not known how much of it a claim took")
    });
    let left_out = left_out.into_iter().map(|words| format!("{object}: {words}"));
    let doubt = imported.doubt.map(|doubt| format!("{object}: NOT IMPORTED, since {doubt}"));
    let claims = imported.still_claimed.iter().filter(|_| !imported.lacks_erase).map(|item| {
        let item = String::from_utf8_lossy(item);
        format!("{object}: NOT IMPORTED in full, since the folder may have ended the claim of {item:?}; release it unless it is newer")
    });
    let erase = imported.lacks_erase.then(|| {
        format!("{object}: NOT IMPORTED in full, since the folder has erased it, and its text, claims or receipts are still here; erase it again")
    });
    let race = imported.has_met_a_step.then(|| {
        format!("{object}: NOT IMPORTED in full, since an ordered operation ran meanwhile, and may have taken again what the folder's had taken; check it")
    });
    doubt
        .into_iter()
        .chain(race)
        .chain(erase)
        .chain(claims)
        .chain(withheld)
        .chain(left_out)
        .chain(taken)
        .collect()
}

fn differences(sent: &Sent, old: &list::View, live: &list::View, claims: &Claims) -> Vec<String> {
    let (name, imported, mut lines) = (sent.foreign.key.name(), &sent.imported, Vec::new());
    let mut compare = |what: String, old: String, live: String| {
        if old != live {
            lines.push(format!("list {name:?}: {what} {old} in the folder, {live} in the cluster"));
        }
    };
    let quoted = |text: Option<&&str>, none: &str| text.map_or(none.into(), |it| format!("{it:?}"));
    if old.round > live.round {
        compare("checkouts:".into(), old.round.to_string(), live.round.to_string());
    }
    let items = BTreeMap::from_iter(live.items());
    let gone = imported.gone.iter().filter_map(|item| Some((str::from_utf8(item).ok()?, 0)));
    for (item, quantity) in old.items().chain(gone) {
        compare(format!("{item:?} is"), quantity.to_string(), items.get(item).unwrap_or(&0).to_string());
    }
    // If the cluster has taken all the folder's steps, its own later ones have ended the claims that it lacks.
    if imported.shared_position < sent.copy().position() {
        for (item, old, live) in claims.holders() {
            compare(format!("{item:?} is claimed by"), format!("{old:?}"), quoted(live.as_ref(), "nobody"));
        }
    }
    let fields = BTreeMap::from_iter(live.fields().map(|(item, field, text)| ((item, field), text)));
    for (item, field, text) in old.fields() {
        let owner = item.map_or("the list".into(), |item| format!("{item:?}"));
        let live = quoted(fields.get(&(item, field)), "unset");
        compare(format!("{field:?} of {owner} is"), format!("{text:?}"), live);
    }
    lines
}
