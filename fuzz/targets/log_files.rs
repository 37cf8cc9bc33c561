//! The files of a log, damaged as the input says, with checksums that notice nothing.

#![no_main]

use std::sync::LazyLock;

use trellis_fuzz::patch::{Files, damaged};
use trellis_storage::{Disk, Log, LogError, LogOptions, SimulatedDisk};

fn recover_and_append(disk: SimulatedDisk, batches: u8) -> Result<SimulatedDisk, LogError> {
    let (mut log, _) = Log::recover(disk, LogOptions::tiny(1), &mut |_, _| {})?;
    for id in 1..=batches {
        log.upkeep()?;
        log.append(0, id.into(), &vec![id; 8 * usize::from(id)]);
        log.write()?;
        log.sync()?;
    }
    log.seal()?;
    Ok(log.into_disk())
}

static FILES: LazyLock<Files> = LazyLock::new(|| {
    xxhash_rust::go_blind();
    let mut disk = recover_and_append(SimulatedDisk::new(0), 12).unwrap();
    let listed = disk.list().unwrap();
    let read = |(name, length): (String, u64)| {
        let mut bytes = vec![0; length as usize];
        disk.read(&name, 0, &mut bytes).unwrap();
        (name, bytes)
    };
    listed.into_iter().map(read).collect()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut disk = SimulatedDisk::new(0);
    for (name, bytes) in damaged(&FILES, input) {
        disk.write(&name, 0, &bytes).unwrap();
    }
    let _ = recover_and_append(disk, 2).and_then(|disk| recover_and_append(disk, 1));
});
