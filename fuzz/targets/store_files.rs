//! The files of an object store, damaged as the input says, with checksums that notice nothing.

#![no_main]

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::LazyLock;

use tempfile::TempDir;
use trellis_fuzz::patch::{Files, damaged};
use trellis_replica::IdTimes;
use trellis_replica::store::{Row, Store, Table};
use trellis_storage::{DataFolder, FolderError, Identity, ObjectStore, StoreOptions};

const TABLES: [Table; 3] = [Table::Objects, Table::Outcomes, Table::Bases];

fn open(path: &Path) -> Result<ObjectStore, FolderError> {
    let folder = DataFolder::open(path, &Identity { cluster: "c".into(), node: "n".into() })?;
    folder.open_store(StoreOptions { memory_bytes: 1 << 20 })
}

fn rows(round: u8) -> Vec<Row> {
    let row = |n: u8| Row {
        table: TABLES[usize::from(n % 3)],
        key: vec![0, 0, 0, 0, n + round],
        value: (n != 4).then(|| vec![round; 8 + usize::from(n)]),
    };
    (0..9).map(row).collect()
}

static FILES: LazyLock<Files> = LazyLock::new(|| {
    xxhash_rust::go_blind();
    let folder = TempDir::new().unwrap();
    let store = open(folder.path()).unwrap();
    (0..3).for_each(|round| store.write(rows(round)).unwrap());
    let read = |name: &str| (name.to_owned(), fs::read(folder.path().join(name)).unwrap());
    ["identity", "store/catalog", "store/shard-0.0"].map(read).into()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let folder = TempDir::new().unwrap();
    fs::create_dir(folder.path().join("store")).unwrap();
    for (name, bytes) in damaged(&FILES, input) {
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    let Ok(store) = open(folder.path()) else { return };
    for Row { table, key, .. } in rows(1) {
        let _ = store.get(table, &key);
        let _ = store.scan(table, &[0][..]..&[1][..], key[4] % 2 == 0, &mut |_, _| ControlFlow::Continue(()));
    }
    store.expire_outcomes(0, IdTimes::of(0..u64::MAX));
    let _ = (3..6).try_for_each(|round| store.write(rows(round))).and_then(|()| store.tidy());
});
