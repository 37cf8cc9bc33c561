//! Start-up: the hosts as the last run left them, from the store's bases and then the log.
//!
//! One thread reads the log, and every host takes its own shards' part on a thread of its own.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;

use anyhow::{Context, Result};
use trellis_lattice::Malformed;
use trellis_storage::{DataFolder, FileDisk, Log, LogOptions, ObjectStore, Reading, Recovery};

use crate::worker::Host;

/// Batches are handed over in parcels of about this size, so that the hosts are seldom woken.
const PARCEL_BYTES: usize = 1 << 20;
const QUEUED_PARCELS: usize = 4;

type Parcel = Arc<Vec<(Reading, Vec<u8>)>>;

pub fn recover(
    folder: &DataFolder,
    store: &ObjectStore,
    hosts: &mut [Host],
) -> Result<(Log<FileDisk>, Recovery)> {
    let options = LogOptions::new(hosts.len());
    thread::scope(|scope| {
        let (mut senders, mut takers) = (Vec::new(), Vec::new());
        for host in hosts {
            let (sender, parcels) = sync_channel(QUEUED_PARCELS);
            senders.push(sender);
            takers.push(scope.spawn(move || take(host, store, parcels)));
        }
        let send = move |parcel: Vec<_>| {
            let parcel = Arc::new(parcel);
            // A host that has given up says why when it is joined.
            senders.iter().for_each(|sender| drop(sender.send(parcel.clone())));
        };
        let (mut parcel, mut bytes) = (Vec::new(), 0);
        let mut add = |source, contents: &[u8]| {
            parcel.push((source, contents.to_vec()));
            bytes += contents.len();
            if bytes >= PARCEL_BYTES {
                send(std::mem::take(&mut parcel));
                bytes = 0;
            }
        };
        let (log, found) = folder.open_log(options, &mut |reading, batch| add(reading, batch))?;
        send(parcel);
        drop(send);
        for taker in takers {
            taker.join().expect("a panic ends the process")?.context(
                "the data folder holds records that this build cannot read; run the build that wrote them",
            )?;
        }
        if found.damaged {
            tracing::warn!(
                salvaged = found.salvaged,
                "the log is damaged; this node will catch up from its peers"
            );
        }
        tracing::debug!(batches = found.batches, bytes = found.bytes, "read the log");
        Ok((log, found))
    })
}

fn take(host: &mut Host, store: &ObjectStore, parcels: Receiver<Parcel>) -> Result<Result<(), Malformed>> {
    Ok(host.open(store)?.and_then(|()| {
        for parcel in parcels {
            for (reading, batch) in parcel.iter() {
                match reading {
                    Reading::Replay => host.replay(batch)?,
                    Reading::Salvage => host.salvage(batch),
                    Reading::Last => host.read_last_batch(batch),
                    Reading::Spare => host.read_spare_batch(batch),
                }
            }
        }
        Ok(())
    }))
}
