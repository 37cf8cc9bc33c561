//! One shard, as a node sends it and as it is kept: a zstd frame with a checksum, and in it the shard's
//! [`Item`]s, each after its length. The last is the horizon, so a stream that was cut short cannot pass for whole.

use std::io::{self, BufReader, BufWriter, Read, Write};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use trellis_lattice::{AnyObject, Key};
use trellis_replica::backup::{Founding, Item};
use trellis_replica::store::Row;
use trellis_replica::{Seat, Seats, ShardId};

const COMPRESSION_LEVEL: i32 = 1;
/// Holds the decompressor to a few megabytes, whatever a file asks for.
const MOST_WINDOW_LOG: u32 = 23;
/// Far more than any name has, and few enough for the store's keys.
const MOST_KEY_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    pub objects: u64,
    pub outcomes: u64,
}

impl std::iter::Sum for Contents {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| Self {
            objects: sum.objects + one.objects,
            outcomes: sum.outcomes + one.outcomes,
        })
    }
}

pub struct Writer<W: Write> {
    encoder: BufWriter<zstd::Encoder<'static, W>>,
    item: Vec<u8>,
}

impl<W: Write> Writer<W> {
    pub fn new(out: W) -> io::Result<Self> {
        let mut encoder = zstd::Encoder::new(out, COMPRESSION_LEVEL)?;
        encoder.include_checksum(true)?;
        Ok(Self { encoder: BufWriter::new(encoder), item: Vec::new() })
    }

    pub fn write(&mut self, item: &Item) -> io::Result<()> {
        self.item.clear();
        self.item = postcard::to_extend(item, std::mem::take(&mut self.item)).map_err(io::Error::other)?;
        let length = u32::try_from(self.item.len()).map_err(|_| io::Error::other("an item is over 4 GiB"))?;
        self.encoder.write_all(&length.to_le_bytes())?;
        self.encoder.write_all(&self.item)
    }

    pub fn finish(self) -> io::Result<W> {
        self.encoder.into_inner()?.finish()
    }
}

pub struct Reader<R: Read> {
    decoder: BufReader<zstd::Decoder<'static, BufReader<R>>>,
    item: Vec<u8>,
}

impl<R: Read> Reader<R> {
    pub fn new(input: R) -> io::Result<Self> {
        let mut decoder = zstd::Decoder::new(input)?;
        decoder.window_log_max(MOST_WINDOW_LOG)?;
        Ok(Self { decoder: BufReader::new(decoder), item: Vec::new() })
    }

    pub fn item<'a, T: Deserialize<'a>>(&'a mut self) -> Result<T> {
        let mut length = [0; 4];
        self.decoder.read_exact(&mut length).context("it ends too soon")?;
        let length = u32::from_le_bytes(length);
        self.item.clear();
        let count = self.decoder.by_ref().take(length.into()).read_to_end(&mut self.item)?;
        ensure!(count == length as usize, "it ends too soon");
        postcard::from_bytes(&self.item).context("an item cannot be read")
    }

    /// Reading to the end is also what checks the frame's checksum.
    pub fn finish(&mut self) -> Result<()> {
        ensure!(self.decoder.read(&mut [0])? == 0, "it goes on after its end");
        Ok(())
    }
}

/// Which shard a stream must be of, and what it is to become.
#[derive(Clone, Copy)]
pub struct Destination<'a> {
    pub shard: ShardId,
    pub shards: u32,
    /// Of the cluster that was backed up, in the order of their seats. Empty if the backup does not say.
    pub old_regions: &'a [String],
    pub regions: &'a [String],
    /// Where the new Raft log starts.
    pub index: u64,
    /// Of the backup.
    pub format: trellis_format::Format,
}

impl Destination<'_> {
    /// The seats that those regions have in the new cluster. If one has none, all count as unheard: to name no region
    /// would tell a client that the operation had seen every edit.
    fn reseat(&self, unheard: Seats) -> Seats {
        let new_seat = |old: Seat| {
            let name = self.old_regions.get(old.index())?;
            self.regions.iter().position(|it| it == name).map(|at| Seat(at as u8))
        };
        unheard.iter().map(new_seat).collect::<Option<_>>().unwrap_or(Seats::first(self.regions.len()))
    }
}

/// Checks every item, and gives `store` the rows of a restored shard. Only the last of them makes it a shard.
pub fn read(input: impl Read, to: Destination, mut store: impl FnMut(Row) -> Result<()>) -> Result<Contents> {
    let mut reader = Reader::new(input)?;
    let mut founding = Founding::new(to.shard, to.regions.len(), to.index, to.format);
    let mut contents = Contents::default();
    let belongs = |key: &Key| {
        key.as_bytes().len() <= MOST_KEY_BYTES && trellis_api::shard_of(key.name(), to.shards) == to.shard.0
    };
    loop {
        let mut item = reader.item()?;
        if let Item::Outcome(_, kept) = &mut item {
            kept.outcome.unheard = to.reseat(kept.outcome.unheard);
        }
        let is_last = matches!(item, Item::Horizon(_));
        match &item {
            Item::Object(key, ..) | Item::Outcome(key, _) if !belongs(key) => bail!("it is of another shard"),
            Item::Object(..) => contents.objects += 1,
            Item::Outcome(..) => contents.outcomes += 1,
            Item::Retired(_)
            | Item::Have(_)
            | Item::Unspoken(..)
            | Item::GivenUpIds(_)
            | Item::Horizon(_) => {}
        }
        let rows = founding.rows::<AnyObject>(item).context("an object cannot be read")?;
        if is_last {
            reader.finish()?;
        }
        rows.into_iter().try_for_each(&mut store)?;
        if is_last {
            return Ok(contents);
        }
    }
}

#[cfg(test)]
mod tests {
    use trellis_replica::{Outcome, RequestId};

    use super::*;

    /// The rows of a shard whose one outcome has not heard these seats, when it is restored from and to such regions.
    fn restored(unheard: &[u8], old_regions: &str, regions: &str) -> Vec<Row> {
        let (id, unheard) = (RequestId([1; 16]), unheard.iter().copied().map(Seat).collect());
        let outcome = Outcome {
            id,
            fingerprint: trellis_replica::Fingerprint::of(&[]),
            position: 1,
            stamp: 0,
            unheard,
            bytes: Default::default(),
        };
        let kept = postcard::from_bytes(&postcard::to_stdvec(&(0u64, outcome, 0u64)).unwrap()).unwrap();
        let mut writer = Writer::new(Vec::new()).unwrap();
        writer.write(&Item::Outcome(Key::new('l', "home"), kept)).unwrap();
        writer.write(&Item::Horizon(Default::default())).unwrap();
        let [old_regions, regions] =
            &[old_regions, regions].map(|names| Vec::from_iter(names.split_whitespace().map(String::from)));
        let to = Destination {
            shard: ShardId(0),
            shards: 1,
            old_regions,
            regions,
            index: 1,
            format: trellis_format::FORMAT_5,
        };
        let mut rows = Vec::new();
        let store = |row| {
            rows.push(row);
            Ok(())
        };
        read(&writer.finish().unwrap()[..], to, store).unwrap();
        rows
    }

    #[test]
    fn a_restored_outcome_names_its_unheard_regions_or_else_all() {
        const NEW: &str = "west north east";
        let cases: [(&str, &[u8], &[u8]); 6] = [
            ("west central north south east", &[4], &[2]),
            ("east north west", &[0, 1], &[1, 2]),
            ("west central north south east", &[0, 3], &[0, 1, 2]),
            ("west central north south east", &[], &[]),
            ("", &[1], &[0, 1, 2]),
            ("", &[], &[]),
        ];
        for (old, unheard, wanted) in cases {
            assert_eq!(restored(unheard, old, NEW), restored(wanted, NEW, NEW), "{unheard:?} of {old:?}");
        }
        assert_ne!(restored(&[1], NEW, NEW), restored(&[0, 1, 2], NEW, NEW));
    }
}
