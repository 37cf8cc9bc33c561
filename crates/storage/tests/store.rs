//! The object store against a sorted map, through restarts, crashes, damage and a full disk.

use std::collections::BTreeMap;
use std::fs;
use std::ops::{ControlFlow, Range};
use std::path::PathBuf;

use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use trellis_replica::IdTimes;
use trellis_replica::store::{LASTING, Row, Store, Table};
use trellis_storage::{DataFolder, Identity, LogOptions, ObjectStore, StoreError, StoreOptions};

const TABLES: [Table; 3] = [Table::Objects, Table::Outcomes, Table::Bases];
const EVERYTHING: Range<&[u8]> = &[]..&[0xff; 64];
const OPTIONS: StoreOptions = StoreOptions { memory_bytes: 1 << 20 };
/// Well above the size from which objects are patched.
const LARGE: usize = 30_000;

type Model = BTreeMap<(Table, Vec<u8>), Vec<u8>>;
type Rows = Vec<(Vec<u8>, Vec<u8>)>;
type Files = BTreeMap<PathBuf, Vec<u8>>;

struct Fixture {
    folder: DataFolder,
    store: ObjectStore,
    model: Model,
    random: SmallRng,
    _temporary: TempDir,
}

fn key(shard: u32, number: u32) -> Vec<u8> {
    [&shard.to_be_bytes()[..], number.to_string().as_bytes()].concat()
}

fn scan(
    store: &ObjectStore,
    table: Table,
    range: Range<&[u8]>,
    backwards: bool,
    most: usize,
) -> Result<Rows, StoreError> {
    let mut rows = Vec::new();
    store.scan(table, range, backwards, &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        if rows.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(rows)
}

fn contents(store: &ObjectStore) -> Result<Model, StoreError> {
    let mut model = Model::new();
    for table in TABLES {
        let rows = scan(store, table, EVERYTHING, false, usize::MAX)?;
        model.extend(rows.into_iter().map(|(key, value)| ((table, key), value)));
    }
    Ok(model)
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let temporary = tempfile::tempdir().unwrap();
        let identity = Identity { cluster: "test".into(), node: "one".into() };
        let folder = DataFolder::open(temporary.path(), &identity).unwrap();
        let store = folder.open_store(OPTIONS).unwrap();
        // A store that is set aside shows as a damaged log only once the log has been written.
        let (mut log, _) = folder.open_log(LogOptions::tiny(1), &mut |_, _| {}).unwrap();
        log.append(0, 1, b"milk");
        log.write().unwrap();
        Self {
            folder,
            store,
            model: Model::new(),
            random: SmallRng::seed_from_u64(seed),
            _temporary: temporary,
        }
    }

    fn reopen(&mut self, memory_bytes: usize) {
        self.store = self.folder.open_store(StoreOptions { memory_bytes }).unwrap();
    }

    fn was_set_aside(&self) -> bool {
        self.folder.open_log(LogOptions::tiny(1), &mut |_, _| {}).unwrap().1.damaged
    }

    fn write(&mut self, rows: Vec<Row>) {
        for Row { table, key, value } in rows.clone() {
            match value {
                Some(value) => self.model.insert((table, key), value),
                None => self.model.remove(&(table, key)),
            };
        }
        self.store.write(rows).unwrap();
    }

    fn write_at_random(&mut self) {
        let random = &mut self.random;
        let (shard, count) =
            (random.random_range(0..2) * 256, [1, 5, 20, 20, 1500][random.random_range(0..5)]);
        let row = |_| {
            let bytes = if random.random_ratio(1, 2000) { 200_000 } else { random.random_range(0..120) };
            let value = random.random_ratio(4, 5).then(|| vec![random.random(); bytes]);
            Row {
                table: TABLES[random.random_range(0..3)],
                key: key(shard, random.random_range(0..1000)),
                value,
            }
        };
        let mut rows: Vec<Row> = (0..count).map(row).collect();
        for number in [10, 11, 500] {
            if self.random.random_ratio(2, 3) {
                let changes = [0, 1, 3, 30, 30, 1000][self.random.random_range(0..6)];
                rows.push(self.large_row_changed(key(shard, number), changes));
            }
        }
        self.write(rows);
    }

    /// A small or absent object first becomes large.
    fn large_row_changed(&mut self, key: Vec<u8>, changes: usize) -> Row {
        let mut value = self.model.get(&(Table::Objects, key.clone())).cloned().unwrap_or_default();
        value.extend((value.len()..LARGE).map(|_| self.random.random::<u8>()));
        for _ in 0..changes {
            let at = self.random.random_range(0..value.len() - 20);
            let (dropped, added) = (self.random.random_range(0..20), self.random.random_range(0..20));
            value.splice(at..at + dropped, (0..added).map(|_| self.random.random()));
        }
        Row { table: Table::Objects, key, value: Some(value) }
    }

    fn bytes_written(&self) -> u64 {
        self.store.stats().appended_bytes + self.store.stats().rewritten_bytes
    }

    fn fill(&mut self, table: Table, shard: u32, numbers: Range<u32>, value: Option<&[u8]>) {
        let row = |number| Row { table, key: key(shard, number), value: value.map(<[u8]>::to_vec) };
        self.write(numbers.map(row).collect());
    }

    fn any_key(&mut self) -> Vec<u8> {
        let mut key = key(self.random.random_range(0..3) * 256, self.random.random_range(0..1000));
        key.truncate(self.random.random_range(0..30));
        key
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join("store").join(name)
    }

    /// The store's own, so not the folder's empty mark.
    fn files(&self) -> Files {
        let entries = fs::read_dir(self.path("")).unwrap().map(Result::unwrap);
        let own = entries.filter(|entry| !entry.file_name().to_string_lossy().starts_with("owner-"));
        let paths = own.map(|entry| entry.path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    fn bytes_on_disk(&self) -> usize {
        self.files().values().map(Vec::len).sum()
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn it_behaves_as_a_sorted_map(seed: u64) {
        let mut it = Fixture::new(seed);
        for step in 0..100 {
            it.write_at_random();
            if step % 20 == 19 {
                let memory_bytes = [0, 20_000, 1 << 20][it.random.random_range(0..3)];
                it.reopen(memory_bytes);
            }
            let table = TABLES[step % 3];
            for _ in 0..50 {
                let key = it.any_key();
                let found = it.store.get(table, &key).unwrap().map(Vec::from);
                if let Ok(cached) = it.store.get_cached(table, &key) {
                    prop_assert_eq!(&cached.map(Vec::from), &found);
                }
                prop_assert_eq!(found.as_ref(), it.model.get(&(table, key)));
            }
            let (start, end, backwards) = (it.any_key(), it.any_key(), it.random.random());
            let mut expected: Rows = it.model.iter()
                .filter(|((of, key), _)| *of == table && (&start..&end).contains(&key))
                .map(|((_, key), value)| (key.clone(), value.clone()))
                .collect();
            if backwards {
                expected.reverse();
            }
            let most = it.random.random_range(1..1500);
            expected.truncate(most);
            prop_assert!(scan(&it.store, table, &start..&end, backwards, most).unwrap() == expected);
        }
        prop_assert!(contents(&it.store).unwrap() == it.model);
    }

    #[test]
    fn a_write_that_a_crash_cuts_short_happens_whole_or_not_at_all(seed: u64) {
        let mut it = Fixture::new(seed);
        for _ in 0..25 {
            let (files_before, model_before) = (it.files(), it.model.clone());
            it.write_at_random();
            let mut files = it.files();
            if it.random.random() {
                // Before the commit: the old catalog, and any rubbish where new bytes went.
                it.model = model_before;
                for (path, bytes) in &mut files {
                    let old = files_before.get(path).cloned().unwrap_or_default();
                    let rubbish = it.random.random_range(0..=bytes.len().saturating_sub(old.len()));
                    *bytes = [old, vec![it.random.random(); rubbish]].concat();
                }
            }
            for (path, bytes) in files_before.into_iter().chain(files) {
                fs::write(path, bytes).unwrap();
            }
            it.reopen(1 << 20);
            prop_assert!(contents(&it.store).unwrap() == it.model);
            prop_assert!(it.files().len() <= 3, "leftovers are removed");
        }
        prop_assert!(!it.was_set_aside());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn damage_never_reads_as_data_or_as_absence(seed: u64, harm in 0..6) {
        let mut it = Fixture::new(seed);
        (0..4).for_each(|_| it.write_at_random());
        let files = it.files();
        let (path, mut bytes) = files.clone().into_iter().nth(it.random.random_range(0..files.len())).unwrap();
        let at = it.random.random_range(0..bytes.len());
        match harm {
            0 => bytes.truncate(at / 64 * 64),
            1 => bytes.iter_mut().skip(at).take(512).for_each(|byte| *byte = 0),
            _ => bytes[at] ^= 1 << (at % 8),
        }
        if harm == 2 { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();

        it.reopen(1 << 20);
        if it.was_set_aside() {
            prop_assert!(contents(&it.store).unwrap().is_empty());
            return Ok(());
        }
        for ((table, key), value) in &it.model {
            match it.store.get(*table, key) {
                Ok(found) => prop_assert_eq!(found.as_deref(), Some(&value[..])),
                Err(error) => prop_assert!(matches!(error, StoreError::Damaged(_))),
            }
        }
        match contents(&it.store) {
            Ok(found) => prop_assert!(found == it.model),
            Err(error) => prop_assert!(matches!(error, StoreError::Damaged(_))),
        }
    }
}

#[test]
fn many_small_writes_to_a_large_shard_keep_their_deletions() {
    let mut it = Fixture::new(0);
    it.fill(Table::Objects, 0, 0..5000, Some(&[7; 5000]));
    for number in 0..150 {
        it.fill(Table::Objects, 0, number..number + 2, (number % 3 == 0).then_some(b"new"));
    }
    assert_eq!(it.store.stats().rewritten_bytes, 0);
    assert!(contents(&it.store).unwrap() == it.model);
}

#[test]
fn a_large_object_costs_what_changed_in_it() {
    let mut it = Fixture::new(0);
    it.fill(Table::Objects, 0, 0..1, Some(&(0..250_000).flat_map(u32::to_le_bytes).collect::<Vec<u8>>()));
    let before = it.bytes_written();
    for _ in 0..200 {
        let row = it.large_row_changed(key(0, 0), 10);
        it.write(vec![row.clone()]);
        assert!(it.store.get(Table::Objects, &row.key).unwrap().map(Vec::from) == row.value);
    }
    let written = it.bytes_written() - before;
    // Each write takes two pages at least, and those make rewrites due.
    assert!(written < 8_000_000, "200 small changes to a megabyte wrote {written} bytes");
    it.reopen(0);
    assert!(contents(&it.store).unwrap() == it.model);
}

#[test]
fn patches_give_their_room_back() {
    let mut it = Fixture::new(0);
    for _ in 0..300 {
        let row = it.large_row_changed(key(0, 0), 30);
        it.write(vec![row]);
        assert!(it.bytes_on_disk() < it.model.values().map(Vec::len).sum::<usize>() + 85_000);
    }
}

#[test]
fn an_object_that_was_deleted_or_replaced_does_not_come_back_through_its_patches() {
    let mut it = Fixture::new(0);
    it.fill(Table::Objects, 0, 1..5000, Some(&[7; 5000]));
    for round in 0..60 {
        let row = it.large_row_changed(key(0, 0), 3);
        it.write(vec![row]);
        if round % 7 == 6 {
            it.fill(Table::Objects, 0, 0..1, (round % 2 == 0).then_some(b"small"));
        }
        let found = scan(&it.store, Table::Objects, &key(0, 0)..&key(0, 1), round % 3 == 0, 9).unwrap();
        assert!(found.first().map(|(_, value)| value) == it.model.get(&(Table::Objects, key(0, 0))));
    }
    assert_eq!(it.store.stats().rewritten_bytes, 0, "only merges within the file were meant to be tried");
}

#[test]
fn the_catalog_grows_with_the_shards() {
    let mut it = Fixture::new(0);
    (0..140).for_each(|shard| it.fill(Table::Bases, shard * 1000, 0..1, Some(b"base")));
    it.reopen(0);
    assert_eq!(contents(&it.store).unwrap(), it.model);
}

#[test]
fn overwritten_and_deleted_rows_give_their_room_back() {
    let mut it = Fixture::new(0);
    for round in 0..60 {
        it.fill(Table::Objects, 0, round % 10 * 100..round % 10 * 100 + 100, Some(&[7; 1000]));
        assert!(it.bytes_on_disk() < 1_500_000);
    }
    it.fill(Table::Objects, 0, 0..1000, None);
    assert!(it.bytes_on_disk() < 13_000);
}

#[test]
fn deferred_rewrites_copy_less_stay_within_bounds_and_are_made_up_for() {
    let churn = |it: &mut Fixture| {
        for round in 0..60 {
            it.fill(Table::Objects, 0, round % 10 * 100..round % 10 * 100 + 100, Some(&[7; 1000]));
            assert!(it.bytes_on_disk() < 3_300_000);
        }
        it.store.stats().rewritten_bytes
    };
    let mut it = Fixture::new(0);
    let prompt = churn(&mut it);
    it.store.defer_rewrites();
    assert!(churn(&mut it) - prompt < prompt / 2);
    while it.store.tidy().unwrap().is_some() {}
    assert!(it.bytes_on_disk() < 1_500_000);
    assert!(contents(&it.store).unwrap() == it.model);
}

#[test]
fn new_objects_are_no_garbage() {
    let mut it = Fixture::new(0);
    (0..10).for_each(|round| it.fill(Table::Objects, 0, round * 500..round * 500 + 500, Some(&[7; 1000])));
    it.reopen(0);
    assert!(it.store.stats().rewritten_bytes == 0 && it.store.tidy().unwrap().is_none());
    it.fill(Table::Objects, 0, 0..2500, Some(&[8; 1000]));
    assert!(it.store.stats().rewritten_bytes > 0);
}

#[test]
fn on_a_roomy_disk_a_small_shard_is_not_rewritten_for_little_garbage() {
    let mut it = Fixture::new(0);
    it.store.defer_rewrites();
    let mut is_rewritten_after = |writes| {
        (0..writes).for_each(|_| it.fill(Table::Objects, 0, 0..10, Some(&[7; 1000])));
        assert_eq!(it.store.stats().rewritten_bytes, 0, "no write had to");
        it.store.tidy().unwrap().is_some()
    };
    assert!(!is_rewritten_after(8));
    assert!(is_rewritten_after(11));
}

#[test]
fn expired_outcomes_go_even_from_a_shard_that_is_never_written_again() {
    let mut it = Fixture::new(0);
    for table in TABLES {
        it.fill(table, 0, 0..10, Some(&99u64.to_be_bytes()));
        it.fill(table, 0, 10..20, Some(&100u64.to_be_bytes()));
    }
    it.store.expire_outcomes(0, IdTimes::of(0..100));
    it.store.tidy().unwrap();
    it.model.retain(|(table, _), value| *table != Table::Outcomes || value[7] == 100);
    assert_eq!(contents(&it.store).unwrap(), it.model);

    let rewritten = it.store.stats().rewritten_bytes;
    it.store.tidy().unwrap();
    assert_eq!(it.store.stats().rewritten_bytes, rewritten);
}

#[test]
fn rows_that_never_expire_stay_and_hold_up_no_outcome() {
    let mut it = Fixture::new(0);
    it.fill(Table::Outcomes, 0, 0..10, Some(&99u64.to_be_bytes()));
    it.fill(Table::Outcomes, 0, 10..20, Some(&50u64.to_be_bytes()));
    it.fill(Table::Outcomes, 0, 20..30, Some(&LASTING.to_be_bytes()));
    // The first rewrite leaves one run with both kinds.
    for (expired, left) in [(60, 20), (100, 10)] {
        it.store.expire_outcomes(0, IdTimes::of(0..expired));
        it.store.tidy().unwrap();
        assert_eq!(contents(&it.store).unwrap().len(), left);
    }
    assert!(it.store.tidy().unwrap().is_none());
}

#[test]
fn a_snapshot_keeps_its_rows_through_writes_and_rewrites() {
    let it = Fixture::new(0);
    let write = |time: u64| {
        let value = Some(time.to_be_bytes().into());
        it.store.write(vec![Row { table: Table::Outcomes, key: key(0, 1), value }]).unwrap();
    };
    write(LASTING);
    let (snapshot, mut values) = (it.store.snapshot(0), Vec::new());
    write(50);
    it.store.expire_outcomes(0, IdTimes::of(0..60));
    it.store.tidy().unwrap();
    assert!(contents(&it.store).unwrap().is_empty());
    let holes = snapshot(Table::Outcomes, EVERYTHING, &mut |_, value| {
        values.push(value.to_vec());
        ControlFlow::Continue(())
    });
    assert!(holes.unwrap().is_empty() && values == [LASTING.to_be_bytes()]);
}

#[test]
fn one_shards_horizon_drops_no_outcome_of_another() {
    let mut it = Fixture::new(0);
    (0..2).for_each(|shard| it.fill(Table::Outcomes, shard, 0..10, Some(&99u64.to_be_bytes())));
    it.store.expire_outcomes(0, IdTimes::of(0..0));
    it.store.expire_outcomes(1, IdTimes::of(0..100));
    while it.store.tidy().unwrap().is_some() {}
    it.model.retain(|(_, key), _| key.starts_with(&0u32.to_be_bytes()));
    assert_eq!(contents(&it.store).unwrap(), it.model);
}

#[test]
fn outcomes_from_between_two_expired_intervals_stay() {
    let mut it = Fixture::new(0);
    for (number, time) in (0..).zip([50u64, 150, 250]) {
        it.fill(Table::Outcomes, 0, number..number + 1, Some(&time.to_be_bytes()));
    }
    it.store.expire_outcomes(0, [0..100, 200..300].into_iter().collect());
    while it.store.tidy().unwrap().is_some() {}
    it.model.retain(|_, value| value[7] == 150);
    assert_eq!(contents(&it.store).unwrap(), it.model);
}

#[test]
fn memory_stays_within_its_budget() {
    let mut it = Fixture::new(0);
    it.reopen(50_000);
    (0..10).for_each(|shard| it.fill(Table::Objects, shard, 0..5000, Some(b"milk")));
    for (table, key) in it.model.keys().step_by(20) {
        assert!(it.store.get(*table, key).unwrap().is_some());
        assert!(it.store.stats().memory_bytes <= 50_000);
    }
}

#[test]
fn a_write_across_shards_is_refused_whole() {
    let it = Fixture::new(0);
    let row = |shard| Row { table: Table::Objects, key: key(shard, 0), value: Some(vec![]) };
    assert!(matches!(it.store.write(vec![row(1), row(2)]), Err(StoreError::MixedShards)));
    assert!(contents(&it.store).unwrap().is_empty());
}

#[test]
fn readers_see_whole_writes_while_the_shard_is_rewritten() {
    let mut it = Fixture::new(0);
    it.fill(Table::Objects, 0, 0..300, Some(&[0; 300]));
    let store = &it.store;
    std::thread::scope(|scope| {
        let writers = [1, 101].map(|first| {
            scope.spawn(move || {
                for round in first..first + 20 {
                    let row = |number| Row {
                        table: Table::Objects,
                        key: key(0, number),
                        value: Some(vec![round; 300]),
                    };
                    store.write((0..300).map(row).collect()).unwrap();
                }
            })
        });
        while !writers.iter().all(|writer| writer.is_finished()) {
            let rows = scan(store, Table::Objects, EVERYTHING, false, usize::MAX).unwrap();
            assert!(rows.len() == 300 && rows.iter().all(|(_, value)| *value == rows[0].1));
        }
    });
}

/// Every write to `/dev/full` fails for lack of room.
#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_does_no_lasting_harm() {
    let mut it = Fixture::new(0);
    let (first_file, second_file) = (it.path("shard-0.0"), it.path("shard-0.1"));
    let row = Row { table: Table::Objects, key: key(0, 0), value: Some(vec![1]) };

    std::os::unix::fs::symlink("/dev/full", &first_file).unwrap();
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| it.store.write(vec![row.clone()]));
        std::thread::sleep(std::time::Duration::from_millis(100));
        assert!(!waiting.is_finished());
        fs::remove_file(&first_file).unwrap();
        waiting.join().unwrap().unwrap();
    });

    std::os::unix::fs::symlink("/dev/full", &second_file).unwrap();
    it.fill(Table::Objects, 0, 0..100, Some(&[6; 1000]));
    it.fill(Table::Objects, 0, 0..100, Some(&[7; 1000]));
    assert_eq!(it.store.stats().rewritten_bytes, 0, "the rewrite found no room, but the write stands");
    it.store.tidy().unwrap();
    assert!(it.store.stats().rewritten_bytes > 0);

    std::os::unix::fs::symlink("/dev/full", it.path("shard-1.0")).unwrap();
    it.store.stop_waiting();
    assert!(matches!(it.store.write(vec![Row { key: key(1, 0), ..row }]), Err(StoreError::Full)));
    it.reopen(0);
    assert!(contents(&it.store).unwrap() == it.model);
}
