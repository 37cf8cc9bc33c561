//! From a backup of format 2 or 3 to one of today's.
//!
//! Each object begins anew with what it showed, and is read back to see that it shows the same. Heads, outcomes and
//! horizons are carried over, so a repeated claim gets its recorded outcome.

use std::collections::BTreeSet;
use std::io::Read;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde::Deserialize;
use trellis_backup::stream::{Contents, Reader, Writer};
use trellis_backup::{Archive, Draft, Manifest};
use trellis_lattice::migrated::{self, Past};
use trellis_lattice::{AnyObject, Dot, Key, Object, Origin, Point, counter, list};
use trellis_replica::backup::{Head, Item, Kept, UsedIds};
use trellis_replica::{IdTimes, ShardId};

/// Of every migrated item. No old dot can turn up again, since a restored cluster takes no old token or folder.
const ORIGIN: Origin = Origin(1);
const SECONDS_PER_DAY: u64 = 24 * 60 * 60;

/// What it converts to. The cluster that restores it begins in its build's newest format.
const FORMAT: u8 = 4;

/// An item of format 3. `Outcome`, `UsedIds` and `IdTimes` still read that format's bytes: the cases `upgrades-*` hold them to it.
#[derive(Deserialize)]
enum OldItem<'a> {
    Object(Key, OldHead, &'a [u8]),
    /// With the highest id up to it.
    Outcome(Key, u64, trellis_replica::Outcome),
    Horizon(IdTimes),
    Retired,
}

#[derive(Deserialize)]
struct OldHead {
    turn: u64,
    position: u64,
    _tip: Option<[u8; 8]>,
    stamp: u64,
    used_ids: UsedIds,
    _index: u64,
    _indexed_turn: u64,
    expired: IdTimes,
    forgotten: IdTimes,
    lineage_position: u64,
}

pub fn backup(old: &Archive, folder: &Path, unheard: BTreeSet<String>) -> Result<Contents> {
    let manifest = Manifest { format: FORMAT, unheard, ..old.manifest().clone() };
    // Not when the backup began: it also has edits from while it was being taken.
    let now = SystemTime::UNIX_EPOCH.elapsed()?.max(Duration::from_secs(manifest.began_unix_seconds.into()));
    let (draft, shards, done) = (Draft::create(folder)?, manifest.shards, AtomicU32::new(0));
    let convert = |id| {
        let converted = old.read_stream(ShardId(id), |input| shard(input, now))?;
        let written = draft.write(ShardId(id), shards, &converted[..])?;
        let done = done.fetch_add(1, Relaxed) + 1;
        if done.is_multiple_of(shards.div_ceil(10)) || done == shards {
            eprintln!("converted {done} of {shards} shards");
        }
        Ok(written)
    };
    let written: Vec<_> = (0..shards).into_par_iter().map(convert).collect::<Result<_>>()?;
    let contents: Contents = written.iter().map(|(_, contents)| *contents).sum();
    ensure!(contents == manifest.contents, "the backup is damaged: it does not hold what its manifest says");
    draft.finish(&manifest, written.into_iter().map(|(sum, _)| sum))?;
    Ok(contents)
}

fn shard(input: impl Read, now: Duration) -> Result<Vec<u8>> {
    let (mut reader, mut writer, mut number) = (Reader::new(input)?, Writer::new(Vec::new())?, 0);
    loop {
        match reader.item()? {
            OldItem::Object(key, head, stored) => {
                let OldHead { turn, position, stamp, used_ids, expired, forgotten, lineage_position, .. } =
                    head;
                // A turn of its own agrees on the edits that were only merged.
                let turn = turn + 1;
                let head = Head {
                    turn,
                    position,
                    stamp,
                    used_ids,
                    expired,
                    forgotten,
                    lineage_position,
                    ..Head::default()
                };
                number += 1;
                let past = Past {
                    seen: [Dot { origin: ORIGIN, number }].into_iter().collect(),
                    turn,
                    ids_before: now.as_millis().try_into()?,
                    numbers: Vec::new(),
                    day: (now.as_secs() / SECONDS_PER_DAY).try_into()?,
                };
                let encoded =
                    object(&key, stored, past).with_context(|| format!("cannot convert {:?}", key.name()))?;
                writer.write(&Item::Object(key, head, &encoded))?;
            }
            OldItem::Outcome(key, newest_id, outcome) => {
                writer.write(&Item::Outcome(key, Kept { newest_id, outcome, index: 0 }))?
            }
            OldItem::Retired => {}
            OldItem::Horizon(forgotten) => {
                reader.finish()?;
                writer.write(&Item::Horizon(forgotten))?;
                return Ok(writer.finish()?);
            }
        }
    }
}

/// A view without fields has the same bytes in both formats.
fn object(key: &Key, stored: &[u8], mut past: Past) -> Result<Vec<u8>> {
    let old = match key.kind() {
        Some(list::KIND) => trellis_format3::list(stored)?,
        Some(counter::KIND) => trellis_format3::counter(stored)?,
        _ => bail!("it is neither a list nor a counter"),
    };
    past.numbers.extend(old.numbers.into_iter().map(|(writer, run)| (trellis_lattice::Writer(writer), run)));
    let (mut encoded, mut shown) = (Vec::new(), Vec::new());
    if key.kind() == Some(list::KIND) {
        let view = list::View::decode(&old.view)?;
        migrated::list(&past, view.round, view.items(), view.claims())?.encode(&mut encoded);
    } else {
        migrated::counter(&past, counter::View::decode(&old.view)?.value)?.encode(&mut encoded);
    }
    let new = AnyObject::decode(key, &encoded)?;
    for point in [Point::Agreed, Point::Merged] {
        shown.clear();
        new.view(point, &mut shown);
        ensure!(shown == old.view, "it would not show what it did");
    }
    Ok(encoded)
}
