//! What damage costs the object store: nothing where parity reaches, and otherwise the rows that it hit.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use trellis_replica::store::{Hole, Row, Store, Table, purge_row};
use trellis_storage::{
    Disk, ObjectStore, SharedSimulatedDisk, SimulatedDisk, Sizes, StoreError, StoreOptions,
};

const SHARDS: u32 = 2;
const PAGE: usize = 4096;

struct Fixture {
    disk: SharedSimulatedDisk,
    store: ObjectStore,
    sizes: Sizes,
    model: BTreeMap<Vec<u8>, Vec<u8>>,
    random: SmallRng,
}

fn key(shard: u32, number: u32) -> Vec<u8> {
    [&shard.to_be_bytes()[..], format!("list-{number:05}").as_bytes()].concat()
}

fn base(shard: u32) -> Row {
    Row { table: Table::Bases, key: shard.to_be_bytes().into(), value: Some(b"base".into()) }
}

fn open(disk: &SharedSimulatedDisk, sizes: Sizes) -> ObjectStore {
    ObjectStore::open_on(Arc::new(disk.clone()), StoreOptions { memory_bytes: 1 << 20 }, sizes).unwrap()
}

impl Fixture {
    fn new(seed: u64, sizes: Sizes) -> Self {
        let disk = SharedSimulatedDisk::new(SimulatedDisk::new(seed));
        let (store, random) = (open(&disk, sizes), SmallRng::seed_from_u64(seed));
        Self { disk, store, sizes, model: BTreeMap::new(), random }
    }

    fn reopen(&mut self) {
        self.disk.lock().lose_power();
        self.store = open(&self.disk, self.sizes);
    }

    /// Most of a value stays as it was, so that small sizes make patches.
    fn write(&mut self, shard: u32, numbers: impl Iterator<Item = u32>) {
        let mut rows = vec![base(shard)];
        for key in numbers.map(|number| key(shard, number)) {
            let fresh = || (0..200).map(|_| self.random.random()).collect();
            let value = self.model.entry(key.clone()).or_insert_with(fresh);
            value[..8].copy_from_slice(&self.random.random::<[u8; 8]>());
            rows.push(Row { table: Table::Objects, key, value: Some(value.clone()) });
        }
        self.store.write(rows).unwrap();
    }

    fn write_at_random(&mut self, times: usize) {
        for _ in 0..times {
            let (shard, first) = (self.random.random_range(0..SHARDS), self.random.random_range(0..60));
            let (step, count) = (self.random.random_range(1..5), self.random.random_range(1..20));
            self.write(shard, (first..).step_by(step).take(count));
        }
    }

    fn files(&self) -> Vec<(String, u64)> {
        self.disk.lock().list().unwrap()
    }

    fn any_file(&mut self) -> (String, u64) {
        let mut files = self.files();
        files.retain(|(name, length)| !name.ends_with(".damaged") && *length > 0);
        files.swap_remove(self.random.random_range(0..files.len()))
    }

    fn overwrite(&self, name: &str, offset: u64, bytes: &[u8]) {
        let mut disk = self.disk.lock();
        disk.write(name, offset, bytes).and_then(|()| disk.sync(name)).unwrap();
    }

    /// The keys that cannot be read. Fails if any other reads wrongly, alone or in a scan.
    fn lost_keys(&self) -> Vec<Vec<u8>> {
        let mut lost = Vec::new();
        for (key, value) in &self.model {
            if let Ok(cached) = self.store.get_cached(Table::Objects, key) {
                assert!(cached.as_deref() == Some(value), "{key:?} reads wrongly from memory");
            }
            match self.store.get(Table::Objects, key) {
                Ok(found) => assert!(found.as_deref() == Some(value), "{key:?} reads wrongly"),
                Err(StoreError::Damaged(holes)) if holes.iter().all(|it| it.matches(key)) => {
                    lost.push(key.clone())
                }
                Err(error) => panic!("{error}"),
            }
        }
        for backwards in [false, true] {
            let mut unseen = self.model.clone();
            let scanned = self.store.scan(Table::Objects, &[][..]..&[1][..], backwards, &mut |key, value| {
                assert!(unseen.remove(key).as_deref() == Some(value), "{key:?} is scanned wrongly");
                ControlFlow::Continue(())
            });
            let holes = scanned.err().map_or(Vec::new(), |error| ObjectStore::holes_behind(error).unwrap());
            assert!(unseen.keys().all(|key| holes.iter().any(|hole| hole.matches(key))));
        }
        lost
    }

    fn scrub(&self) -> Vec<(u32, Hole)> {
        let holes = |shard| self.store.scrub(shard).unwrap().holes.into_iter().map(move |it| (shard, it));
        (0..SHARDS).flat_map(holes).collect()
    }

    /// As a replica does with what its peers send.
    fn repair(&mut self) {
        for (shard, hole) in self.scrub() {
            let lost = self.model.iter().filter(|(key, _)| hole.matches(key));
            let row = |(key, value): (&Vec<u8>, &Vec<u8>)| Row {
                table: Table::Objects,
                key: key.clone(),
                value: Some(value.clone()),
            };
            self.store.write(lost.map(row).chain([base(shard)]).collect()).unwrap();
            self.store.narrow(shard, hole.id, Vec::new()).unwrap();
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn one_bad_bit_or_sector_anywhere_costs_nothing_and_is_scrubbed_away(seed: u64, is_bit: bool, restarts: bool) {
        let mut it = Fixture::new(seed, Sizes::TINY);
        it.write_at_random(8);
        for _ in 0..3 {
            let _ = if is_bit { it.disk.lock().flip_bit() } else { it.disk.lock().spoil_sector() };
            if restarts {
                it.reopen();
            }
            prop_assert!(it.lost_keys().is_empty());
            prop_assert!(it.scrub().is_empty());
            let damaged_files = it.store.stats().damaged_files;
            it.scrub();
            prop_assert_eq!(it.store.stats().damaged_files, damaged_files);
        }
    }

    #[test]
    fn worse_damage_stays_known_through_writes_rewrites_and_restarts_until_it_is_repaired(seed: u64) {
        let mut it = Fixture::new(seed, Sizes::TINY);
        it.write_at_random(8);
        for _ in 0..3 {
            let (name, length) = it.any_file();
            let at = it.random.random_range(0..length);
            let (mut disk, is_catalog) = (it.disk.lock(), name == "catalog");
            match it.random.random_range(0..6) {
                0 => disk.remove(&name).and_then(|()| disk.sync_names()).unwrap(),
                1 => {
                    drop(disk);
                    trellis_storage::SharedDisk::open(&it.disk, &name).unwrap().truncate(at).unwrap();
                    disk = it.disk.lock();
                }
                _ => {
                    let burst = vec![0xee; (length - at).min(if is_catalog { 2000 } else { 300 }) as usize];
                    disk.write(&name, at, &burst).and_then(|()| disk.sync(&name)).unwrap();
                }
            }
            drop(disk);
            it.reopen();
            let lost = it.lost_keys();
            it.write_at_random(12);
            it.reopen();
            let may_be_lost = |key| lost.contains(key);
            prop_assert!(it.lost_keys().iter().all(may_be_lost));
        }
        it.repair();
        it.reopen();
        prop_assert!(it.lost_keys().is_empty() && it.scrub().is_empty());
    }
}

#[test]
fn two_bad_pages_cost_their_blocks_and_the_remains_are_kept() {
    let mut it = Fixture::new(0, Sizes::USUAL);
    (0..SHARDS).for_each(|shard| it.write(shard, 0..2000));
    it.overwrite("shard-0.0", 2 * PAGE as u64, &[0; 2 * PAGE]);
    it.reopen();
    let lost = it.lost_keys();
    assert!((30..=60).contains(&lost.len()), "two pages hold 38 rows, and {} are lost", lost.len());
    assert!(!it.scrub().is_empty());
    assert_eq!((it.lost_keys(), it.store.stats().damaged_files), (lost, 1));
    it.repair();
    it.store.reset(base(0)).unwrap();
    it.reopen();
    assert!(it.files().iter().any(|(name, _)| name == "shard-0.0.damaged"));
}

#[test]
fn a_row_beneath_a_hole_is_kept_but_never_passes_for_the_latest() {
    let mut it = Fixture::new(0, Sizes::USUAL);
    it.write(0, 0..2000);
    let (older, second_write) = (it.model[&key(0, 0)].clone(), it.store.stats().disk_bytes);
    it.write(0, 0..100);
    it.overwrite("shard-0.0", second_write, &[0; 2 * PAGE]);
    for _ in 0..2 {
        assert!(it.lost_keys().contains(&key(0, 0)));
        let mut remains = Vec::new();
        let mut take = |_: &[u8], value: &[u8]| {
            remains.push(value.to_vec());
            ControlFlow::Continue(())
        };
        it.store.scan_remains(Table::Objects, &key(0, 0)..&key(0, 1), &mut take).unwrap();
        assert_eq!(remains, std::slice::from_ref(&older));
        it.scrub();
    }
}

#[test]
fn the_remains_beneath_a_hole_include_their_patches() {
    let mut it = Fixture::new(0, Sizes::TINY);
    let mut write = |version: u8| {
        let mut value: Vec<u8> = (0..200).collect();
        value[..usize::from(version)].fill(version);
        it.store
            .write(vec![Row { table: Table::Objects, key: key(0, 0), value: Some(value.clone()) }])
            .unwrap();
        (value, it.store.stats().disk_bytes)
    };
    let [_, (patched, start), (_, end)] = [1, 2, 3].map(&mut write);
    it.overwrite("shard-0.0", start, &vec![0; (end - start) as usize]);
    it.reopen();
    let mut remains = Vec::new();
    let mut take = |_: &[u8], value: &[u8]| {
        remains.push(value.to_vec());
        ControlFlow::Continue(())
    };
    assert!(!it.store.scan_remains(Table::Objects, &key(0, 0)..&key(0, 1), &mut take).unwrap().is_empty());
    assert_eq!(remains, [patched]);
}

#[test]
fn a_repaired_row_does_not_build_on_a_piece_that_is_left_only_in_the_cache() {
    for offset in (0..4096).step_by(128) {
        let mut it = Fixture::new(0, Sizes::TINY);
        it.write(0, 0..10);
        assert!(it.lost_keys().is_empty());
        let (name, length) = it.files().into_iter().find(|(name, _)| name.starts_with("shard")).unwrap();
        it.overwrite(&name, offset % length, &[0; 192]);
        let holes =
            it.store.scan_remains(Table::Objects, &[][..]..&[1][..], &mut |_, _| ControlFlow::Continue(()));
        it.write(0, 0..10);
        holes.unwrap().iter().for_each(|hole| drop(it.store.narrow(0, hole.id, Vec::new()).unwrap()));
        it.repair();
        assert!(it.lost_keys().is_empty());
    }
}

#[test]
fn a_row_that_a_scan_has_found_lost_is_not_read_through_the_cache() {
    for offset in (0..4096).step_by(32) {
        let mut it = Fixture::new(0, Sizes::TINY);
        it.write(0, 0..10);
        assert!(it.lost_keys().is_empty());
        let (name, length) = it.files().into_iter().find(|(name, _)| name.starts_with("shard")).unwrap();
        it.overwrite(&name, offset % length, &[0; 192]);
        let mut unseen = it.model.clone();
        let scanned = it.store.scan_remains(Table::Objects, &[][..]..&[1][..], &mut |key, _| {
            unseen.remove(key);
            ControlFlow::Continue(())
        });
        scanned.unwrap();
        assert_eq!(it.lost_keys(), unseen.into_keys().collect::<Vec<_>>(), "rot at {offset}");
    }
}

#[test]
fn a_row_that_is_written_after_unnoticed_rot_is_not_lost_with_its_older_version() {
    for offset in (0..4096).step_by(128) {
        let mut it = Fixture::new(0, Sizes::TINY);
        it.write(0, 0..10);
        assert!(it.lost_keys().is_empty());
        let (name, length) = it.files().into_iter().find(|(name, _)| name.starts_with("shard")).unwrap();
        it.overwrite(&name, offset % length, &[0; 192][..192.min((length - offset % length) as usize)]);
        it.write(0, 0..10);
        it.reopen();
        assert!(it.lost_keys().is_empty(), "rot at {offset}");
    }
}

#[test]
fn a_lost_catalog_costs_nothing() {
    let mut it = Fixture::new(0, Sizes::USUAL);
    it.write_at_random(20);
    it.disk.lock().remove("catalog").unwrap();
    it.disk.lock().sync_names().unwrap();
    it.reopen();
    assert!(it.lost_keys().is_empty() && it.scrub().is_empty());
}

/// Writes that purge or rewrite a shard, a scrub that mends a page, the repair of a hole, and the start after any of them.
#[test]
fn a_loss_of_power_at_any_call_of_a_rare_path_loses_no_row_and_passes_for_no_damage() {
    for (seed, spoilt_pages) in (0..8).flat_map(|seed| [0, 1, 3].map(|pages| (seed, pages))) {
        for calls in 0.. {
            let mut it = Fixture::new(seed, Sizes::TINY);
            it.write_at_random(4);
            it.write(0, 0..20);
            let (name, length) =
                it.files().into_iter().find(|(name, _)| name.starts_with("shard-0.")).unwrap();
            it.overwrite(&name, length / 2 / 64 * 64, &vec![0xa5; spoilt_pages * 64]);
            it.reopen();
            let lost = it.lost_keys();
            let row = |key: &Vec<u8>| Row {
                table: Table::Objects,
                key: key.clone(),
                value: Some(it.model[key].clone()),
            };
            let rows = Vec::from_iter(
                it.model
                    .keys()
                    .filter(|key| key.starts_with(&[0; 4]))
                    .map(row)
                    .chain([purge_row(0), base(0)]),
            );

            it.disk.lock().fail_after(calls);
            let has_ended = it.store.scrub(0).is_ok_and(|found| {
                it.store.write(rows).is_ok()
                    && found.holes.iter().all(|hole| it.store.narrow(0, hole.id, Vec::new()).is_ok())
                    && it.store.tidy().is_ok()
            });
            it.disk.lock().lose_power();
            it.disk.lock().fail_after(calls % 7);
            _ = ObjectStore::open_on(
                Arc::new(it.disk.clone()),
                StoreOptions { memory_bytes: 1 << 20 },
                it.sizes,
            );
            it.reopen();
            let case = format!("seed {seed}, {spoilt_pages} pages, after {calls} calls");
            assert!(it.lost_keys().iter().all(|key| lost.contains(key) && !has_ended), "{case}");
            assert!(spoilt_pages > 1 || it.scrub().is_empty(), "{case}");
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn an_erase_happens_whole_or_not_at_all() {
    for operations in 0..12 {
        let mut it = Fixture::new(operations, Sizes::TINY);
        it.write(0, 0..100);
        it.disk.lock().fail_after(operations);
        let is_done = it.store.reset(Row { value: Some(b"gone".into()), ..base(0) }).is_ok();
        it.reopen();
        if it.store.get(Table::Bases, &base(0).key).unwrap().unwrap() == b"gone"[..] {
            it.model.clear();
        } else {
            assert!(!is_done);
        }
        assert!(it.lost_keys().is_empty());
        assert_eq!(it.files().len(), 2);
    }
}

#[test]
fn a_write_that_a_reset_has_overtaken_is_dropped() {
    let it = Fixture::new(0, Sizes::USUAL);
    let row = |value: &[u8]| Row { value: Some(value.into()), ..base(0) };
    let stored = || it.store.get(Table::Bases, &base(0).key).unwrap().unwrap();
    it.store.fence_resets();
    it.store.reset(row(b"gone")).unwrap();
    it.store.write(vec![row(b"earlier")]).unwrap();
    assert_eq!(stored(), b"gone"[..]);
    it.store.lift_fence(0);
    it.store.write(vec![row(b"back")]).unwrap();
    assert_eq!(stored(), b"back"[..]);
}

#[test]
fn a_rewrite_never_takes_the_last_of_the_disk() {
    let mut it = Fixture::new(0, Sizes::USUAL);
    it.write(0, 0..8000);
    let first_bytes = it.store.stats().disk_bytes;
    // A second copy would just fit, and leave next to nothing for the log.
    it.disk.lock().set_capacity(first_bytes * 255 / 100);
    it.write(0, 0..4000);
    let stats = it.store.stats();
    assert_eq!((stats.rewritten_bytes, stats.rewrites_without_room), (0, 1));
    assert!(it.store.tidy().unwrap().is_none());
    assert_eq!(it.store.stats().rewrites_without_room, 1, "it waits for more room before it tries again");
    it.disk.lock().set_capacity(first_bytes * 4);
    assert!(it.store.tidy().unwrap().is_some());
    assert!(it.lost_keys().is_empty());
}

#[test]
fn damage_to_an_unused_slot_makes_no_loss_of_a_first_write_that_never_ended() {
    for operations in 0..8 {
        let mut it = Fixture::new(operations, Sizes::TINY);
        it.disk.lock().garble("catalog", 1000..1001, |_, byte| !byte);
        it.disk.lock().fail_after(operations);
        let _ = it.store.write(vec![base(0)]);
        it.reopen();
        assert_eq!(it.store.holes(), []);
    }
}

#[test]
fn a_slot_that_outlived_the_one_before_it_hides_no_later_write() {
    let (mut it, mut unused) = (Fixture::new(0, Sizes::TINY), [0; 64]);
    it.disk.lock().read("catalog", 0, &mut unused).unwrap();
    // Two first commits that were under way at once, of which only the second reached the disk.
    it.store.write(vec![base(0)]).unwrap();
    it.write(1, 0..3);
    it.disk.lock().garble("catalog", 0..64, |at, _| unused[at as usize]);
    it.reopen();
    it.write(1, 0..3);
    it.reopen();
    assert_eq!(it.store.get(Table::Objects, &key(1, 0)).unwrap().unwrap(), it.model[&key(1, 0)]);
}

#[test]
fn a_write_whose_sync_failed_is_durable_once_a_start_has_shown_it() {
    for (operations, loses_catalog) in (0..8).flat_map(|it| [(it, false), (it, true)]) {
        let disk = SharedSimulatedDisk::new(SimulatedDisk::new(operations));
        let store = open(&disk, Sizes::TINY);
        store.write(vec![base(0)]).unwrap();
        disk.lock().fail_after(operations);
        let _ = store.write(vec![Row { table: Table::Objects, key: key(0, 1), value: Some(vec![1]) }]);
        disk.lock().abandon_unsynced();
        disk.lock().mend();
        if loses_catalog {
            disk.lock().remove("catalog").unwrap();
        }

        let read = || open(&disk, Sizes::TINY).get(Table::Objects, &key(0, 1)).ok();
        let shown = read();
        disk.lock().lose_power();
        assert_eq!(read(), shown, "after {operations} operations");
    }
}

#[test]
fn no_commit_succeeds_after_a_sync_of_the_catalog_has_failed() {
    let failing_after = |operations| {
        let fixture = Fixture::new(1, Sizes::TINY);
        fixture.disk.lock().fail_after(operations);
        fixture.store.write(vec![base(0)]).is_err().then_some(fixture)
    };
    // That sync is the last step of a write.
    let mut fixture = (0..).map_while(failing_after).last().unwrap();
    fixture.disk.lock().mend();
    assert!(matches!(fixture.store.write(vec![base(1)]), Err(StoreError::Disk(_))));
    fixture.reopen();
    fixture.store.write(vec![base(1)]).unwrap();
}
