//! The log on a disk that loses power, flips bits and fills up.

use std::sync::mpsc;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use trellis_storage::{
    Disk, FileDisk, Log, LogError, LogEvent, LogOptions, LogWriter, Reading, Scrubbed, SimulatedDisk, Stripes,
};

type Readings = Vec<(Reading, u64)>;

/// Stands for the empty batch that marks damage.
const DAMAGE: (Reading, u64) = (Reading::Salvage, 0);

fn batch(number: u64) -> Vec<u8> {
    let words = if number.is_multiple_of(41) { 700 } else { 1 + number * 7 % 23 };
    let mut bytes = number.to_le_bytes().repeat(words as usize);
    bytes.extend(vec![1; number as usize % 8]);
    bytes
}

fn options(hosts: usize, has_parity: bool) -> LogOptions {
    let tiny = LogOptions::tiny(hosts);
    LogOptions { stripes: Stripes { has_parity, ..tiny.stripes }, ..tiny }
}

fn try_recover<D: Disk>(disk: D, options: LogOptions) -> Result<(Log<D>, Readings), LogError> {
    let mut readings = Vec::new();
    let (log, recovery) = Log::recover(disk, options, &mut |reading, bytes| {
        let number = bytes.first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
        assert!(bytes.is_empty() || bytes == batch(number), "batch {number} came back changed");
        readings.extend((!matches!(reading, Reading::Last | Reading::Spare)).then_some((reading, number)));
    })?;
    assert_eq!(recovery.damaged, readings.contains(&DAMAGE));
    Ok((log, readings))
}

fn recover<D: Disk>(disk: D, hosts: usize) -> (Log<D>, Readings) {
    try_recover(disk, options(hosts, false)).unwrap()
}

fn recover_with_parity<D: Disk>(disk: D) -> (Log<D>, Readings) {
    try_recover(disk, options(1, true)).unwrap()
}

fn commit<D: Disk>(log: &mut Log<D>, host: usize, numbers: impl IntoIterator<Item = u64>) {
    for number in numbers {
        log.append(host, number, &batch(number));
        assert!(log.write().unwrap());
        assert_eq!(log.sync().unwrap(), [(host, number)]);
        settle(log);
    }
}

fn settle<D: Disk>(log: &mut Log<D>) {
    while log.upkeep().unwrap() {}
}

fn replayed(numbers: impl IntoIterator<Item = u64>) -> Readings {
    numbers.into_iter().map(|number| (Reading::Replay, number)).collect()
}

/// One run of a node, until its disk fails at a random operation.
struct Life {
    /// Host and number of the synced batches that are not released; earlier runs have no host.
    owed: Vec<(Option<usize>, u64)>,
    next_number: u64,
}

impl Life {
    fn live(&mut self, log: &mut Log<SimulatedDisk>, hosts: usize, random: &mut SmallRng) -> LogError {
        let mut unsynced = Vec::new();
        let mut released = vec![false; hosts];
        loop {
            let host = random.random_range(0..hosts);
            let result = match random.random_range(0..12) {
                0..4 => {
                    log.append(host, self.next_number, &batch(self.next_number));
                    unsynced.push((host, self.next_number));
                    self.next_number += 1;
                    Ok(())
                }
                4..6 => log.write().map(drop),
                6..8 => log.sync().map(|synced| {
                    let durable =
                        |(host, number): &mut _| synced.iter().any(|(h, n)| h == host && n >= number);
                    self.owed.extend(unsynced.extract_if(.., durable).map(|(host, n)| (Some(host), n)));
                }),
                8 => {
                    let oldest_unsynced = unsynced.first().map_or(self.next_number, |(_, number)| *number);
                    let before = oldest_unsynced.saturating_sub(random.random_range(0..10));
                    log.release(host, before);
                    released[host] = true;
                    let all = released.iter().all(|released| *released);
                    self.owed.retain(|(of, number)| of.map_or(!all, |of| of != host || *number >= before));
                    Ok(())
                }
                9 if random.random_ratio(1, 2) => log.renew().map(drop),
                9 => log.seal(),
                10 if random.random_ratio(1, 8) => {
                    let used = log.disk_mut().used();
                    log.disk_mut().set_capacity(used + [0, 300, 1 << 30][random.random_range(0..3)]);
                    Ok(())
                }
                10 if log.disk_mut().space().unwrap().free > 1 << 20 => log.scrub().map(|found| {
                    // A full disk does without a segment's last trailer.
                    assert!(found != Scrubbed::Mended, "the scrub changed a sound page");
                }),
                _ => log.upkeep().map(drop),
            };
            if let Err(error) = result {
                return error;
            }
        }
    }
}

/// Lets a test keep the disk when recovery itself fails.
struct Borrowed<'a>(&'a mut SimulatedDisk);

impl Disk for Borrowed<'_> {
    const SECTOR: u64 = SimulatedDisk::SECTOR;

    fn list(&mut self) -> std::io::Result<Vec<(String, u64)>> {
        self.0.list()
    }
    fn read(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        self.0.read(name, offset, buffer)
    }
    /// As on a real file system, a write that begins inside a sector must first read that.
    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        match self.0.read(name, offset - offset % PAGE, &mut vec![0; (offset % PAGE) as usize]) {
            Err(error) if error.raw_os_error().is_some() => return Err(error),
            _ => {}
        }
        self.0.write(name, offset, bytes)
    }
    fn sync(&mut self, name: &str) -> std::io::Result<()> {
        self.0.sync(name)
    }
    fn rename(&mut self, from: &str, to: &str) -> std::io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&mut self, name: &str) -> std::io::Result<()> {
        self.0.remove(name)
    }
    fn sync_names(&mut self) -> std::io::Result<()> {
        self.0.sync_names()
    }
    fn space(&mut self) -> std::io::Result<trellis_storage::Space> {
        self.0.space()
    }
}

/// A run ends with a loss of power, a crash of the process, or a failed sync.
fn end_run(disk: &mut SimulatedDisk, random: &mut SmallRng) {
    match random.random_range(0..5) {
        0..2 => disk.lose_power(),
        2..4 => {}
        _ => disk.abandon_unsynced(),
    }
    disk.mend();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1250))]

    #[test]
    fn crashes_lose_nothing_that_was_synced_and_never_look_like_damage(seed: u64, has_parity: bool) {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut disk = SimulatedDisk::new(seed);
        // The tail tells a start just where the synced frames end, so it has no reason to write any of them again.
        if has_parity {
            disk.garble_unchanged_bytes();
        }
        let mut life = Life { owed: Vec::new(), next_number: 1 };
        for _ in 0..12 {
            while random.random_ratio(1, 3) {
                disk.fail_after(random.random_range(0..12));
                let _ = try_recover(Borrowed(&mut disk), options(1, has_parity));
                end_run(&mut disk, &mut random);
            }
            let hosts = random.random_range(1..4);
            let (mut log, readings) = try_recover(disk, options(hosts, has_parity)).unwrap();
            prop_assert!(readings.iter().all(|(reading, _)| *reading == Reading::Replay));
            prop_assert!(readings.is_sorted_by(|a, b| a.1 < b.1));
            for (_, number) in &life.owed {
                prop_assert!(readings.contains(&(Reading::Replay, *number)), "lost batch {}", number);
            }
            life.owed = readings.iter().map(|(_, number)| (None, *number)).collect();

            log.disk_mut().fail_after(random.random_range(0..80));
            life.live(&mut log, hosts, &mut random);
            disk = log.into_disk();
            end_run(&mut disk, &mut random);
        }
    }

    #[test]
    fn a_flipped_bit_is_harmless_or_reported_the_same_at_every_start(seed: u64, last in 1..60u64, flips in 1..4) {
        let (mut log, _) = recover(SimulatedDisk::new(seed), 1);
        commit(&mut log, 0, 1..=last);
        log.seal().unwrap();
        let mut disk = log.into_disk();
        for _ in 0..flips {
            disk.flip_bit();
        }

        let (mut log, readings) = recover(disk, 1);
        let intact = readings.iter().position(|reading| *reading == DAMAGE).unwrap_or(last as usize);
        prop_assert_eq!(&readings[..intact.min(readings.len())], &replayed(1..=intact as u64)[..]);
        prop_assert!(readings[intact..].iter().all(|(reading, _)| *reading == Reading::Salvage));
        prop_assert!(readings.len() as u64 + flips as u64 >= last, "a flip costs one frame at most");

        commit(&mut log, 0, [100]);
        log.disk_mut().lose_power();
        let (mut log, again) = recover(log.into_disk(), 1);
        prop_assert_eq!(again, [readings, replayed([100])].concat());

        log.release(0, 101);
        commit(&mut log, 0, [101]);
        log.disk_mut().lose_power();
        let (_, healed) = recover(log.into_disk(), 1);
        prop_assert!(!healed.contains(&DAMAGE) && healed.ends_with(&replayed([101])));
    }

    #[test]
    fn hostile_files_never_yield_a_batch(
        files in vec((0..3usize, prop_oneof![0..64u64, any::<u64>(), Just(1 << 62)], vec(any::<u8>(), 0..200)), 0..5)
    ) {
        let mut disk = SimulatedDisk::new(0);
        for (kind, number, bytes) in files {
            let names = ["head".to_owned(), format!("{number:016x}.log"), format!("{number:016x}.spare")];
            disk.write(&names[kind], 0, &bytes).unwrap();
        }
        let (mut log, readings) = recover(disk, 1);
        prop_assert!(readings.iter().all(|reading| *reading == DAMAGE));
        commit(&mut log, 0, [1]);
    }
}

#[test]
fn a_loss_of_power_at_any_call_of_a_renewal_is_no_damage() {
    for seed in 0..40 {
        for calls in 0.. {
            let mut disk = SimulatedDisk::new(seed);
            disk.garble_unchanged_bytes();
            let (mut log, _) = recover_with_parity(disk);
            commit(&mut log, 0, 1..=seed);
            log.disk_mut().fail_after(calls);
            let has_ended = log.renew().and_then(|_| log.renew()).is_ok();
            let mut disk = log.into_disk();
            disk.lose_power();
            disk.mend();
            assert_eq!(recover_with_parity(disk).1, replayed(1..=seed), "seed {seed}, after {calls} calls");
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn any_missing_file_is_damage() {
    let (mut log, _) = recover(SimulatedDisk::new(1), 1);
    commit(&mut log, 0, 1..40);
    let mut disk = log.into_disk();
    for (name, _) in
        disk.list().unwrap().iter().filter(|(name, _)| !name.ends_with("spare") && name != "last")
    {
        let mut disk = disk.clone();
        disk.remove(name).unwrap();
        assert!(recover(disk, 1).1.contains(&DAMAGE), "without {name}");
    }
}

#[test]
fn what_is_written_after_damage_is_replayed_until_that_is_damaged_too() {
    for seed in 0..200 {
        let (mut log, _) = recover(SimulatedDisk::new(seed), 1);
        commit(&mut log, 0, 1..10);
        let mut disk = log.into_disk();
        Log::distrust(&mut disk).unwrap();
        let (mut log, salvaged) = recover(disk, 1);
        commit(&mut log, 0, 10..20);
        let (mut log, _) = recover(log.into_disk(), 1);
        commit(&mut log, 0, 20..30);
        let (mut log, readings) = recover(log.into_disk(), 1);
        assert_eq!(readings, [salvaged, replayed(10..30)].concat());

        log.disk_mut().flip_bit();
        let (mut log, first) = recover(log.into_disk(), 1);
        let kept: Readings =
            first.iter().copied().filter(|(reading, _)| *reading == Reading::Replay).collect();
        assert!(kept.is_empty() || kept == replayed(10..30), "{first:?}");
        commit(&mut log, 0, [30]);
        assert_eq!(recover(log.into_disk(), 1).1, [first, replayed([30])].concat());
    }
}

#[test]
fn a_distrusted_log_is_salvaged_until_every_host_has_released_it() {
    let (mut log, _) = recover(SimulatedDisk::new(1), 1);
    commit(&mut log, 0, 1..3);
    let mut disk = log.into_disk();
    Log::distrust(&mut disk).unwrap();

    let salvaged = [DAMAGE, (Reading::Salvage, 1), (Reading::Salvage, 2)];
    for releasing_hosts in [0, 1, 2] {
        let (mut log, readings) = recover(disk, 2);
        assert_eq!(readings, salvaged);
        (0..releasing_hosts).for_each(|host| log.release(host, 1));
        settle(&mut log);
        disk = log.into_disk();
        disk.lose_power();
    }
    let (mut log, readings) = recover(disk, 2);
    assert_eq!(readings, []);
    commit(&mut log, 1, [3]);
    assert_eq!(recover(log.into_disk(), 1).1, replayed([3]));
}

#[test]
fn a_released_log_does_not_grow_with_its_history() {
    let (mut log, _) = recover(SimulatedDisk::new(1), 2);
    log.release(1, 1);
    for round in 0..200 {
        commit(&mut log, 0, round * 10 + 1..=round * 10 + 10);
        log.release(0, round * 10);
        assert!(log.disk_mut().used() < 40_000);
    }
}

#[test]
fn a_log_with_little_time_for_upkeep_does_not_begin_a_segment_for_every_frame() {
    for steps_of_upkeep in [0, 1] {
        let (mut log, _) = recover(SimulatedDisk::new(1), 1);
        for number in 1..=400 {
            log.append(0, number, &batch(number));
            assert!(log.write().unwrap());
            log.sync().unwrap();
            if steps_of_upkeep > 0 {
                log.upkeep().unwrap();
            }
        }
        assert!(log.disk_mut().list().unwrap().len() < 80);
    }
}

#[test]
fn full_is_known_before_a_write_fails_and_ends_with_a_release() {
    let mut disk = SimulatedDisk::new(1);
    disk.set_capacity(200_000);
    let (mut log, _) = recover(disk, 1);
    let mut number = 0;
    while !log.is_full() {
        number += 1;
        commit(&mut log, 0, [number]);
    }
    commit(&mut log, 0, [number + 1]);
    log.release(0, number + 2);
    settle(&mut log);
    assert!(!log.is_full());
}

#[test]
fn a_write_that_finds_no_room_is_tried_again() {
    let (mut log, _) = recover(SimulatedDisk::new(1), 1);
    let used = log.disk_mut().used();
    log.disk_mut().set_capacity(used + 100);
    log.append(0, 41, &batch(41));
    assert!(!log.write().unwrap() && log.is_full());
    log.disk_mut().set_capacity(1 << 20);
    commit(&mut log, 0, [42]);
    assert!(!log.is_full());
    assert_eq!(recover(log.into_disk(), 1).1, replayed([41, 42]));
}

#[test]
fn the_writer_syncs_every_hosts_batches_in_order_to_real_files() {
    let folder = tempfile::tempdir().unwrap();
    let (log, _) = recover(FileDisk::open(folder.path()).unwrap(), 3);
    let (sender, events) = mpsc::channel();
    let writer = LogWriter::start(log, move |event| drop(sender.send(event))).unwrap();
    let numbers = |host: usize| host as u64 * 100 + 1..=host as u64 * 100 + 100;
    std::thread::scope(|scope| {
        for host in 0..3 {
            let writer = &writer;
            scope.spawn(move || numbers(host).for_each(|number| writer.append(host, number, &batch(number))));
        }
    });
    let mut synced = [0; 3];
    while synced != [100, 200, 300] {
        if let LogEvent::Synced { batches, .. } = events.recv_timeout(Duration::from_secs(60)).unwrap() {
            for (host, batch) in batches {
                assert!(batch > std::mem::replace(&mut synced[host], batch));
            }
        }
    }
    drop(writer);

    let (_, mut readings) = recover(FileDisk::open(folder.path()).unwrap(), 1);
    readings.sort_by_key(|(_, number)| (number - 1) / 100);
    assert_eq!(readings, replayed(1..=300));
}

#[test]
fn real_files_are_resumed_and_recycled_at_any_offset() {
    let folder = tempfile::tempdir().unwrap();
    let mut owed = 1..1;
    for run in 0..30 {
        let (mut log, readings) = recover(FileDisk::open(folder.path()).unwrap(), 1);
        assert!(readings.ends_with(&replayed(owed.clone())) && !readings.contains(&DAMAGE));
        if run % 10 == 9 {
            owed.start = owed.end;
            log.release(0, owed.start);
        }
        commit(&mut log, 0, owed.end..owed.end + 9);
        owed.end += 9;
    }
}

#[test]
fn the_writer_reports_a_failed_sync_and_no_success() {
    let (mut log, _) = recover(SimulatedDisk::new(1), 1);
    commit(&mut log, 0, [1]);
    log.disk_mut().fail_after(1);
    let (sender, events) = mpsc::channel();
    let writer = LogWriter::start(log, move |event| drop(sender.send(event))).unwrap();
    writer.append(0, 2, &batch(2));
    assert!(matches!(events.iter().collect::<Vec<_>>()[..], [LogEvent::Failed(_)]));
}

#[test]
fn a_bad_sector_beyond_the_end_of_the_log_costs_nothing() {
    let (mut log, _) = recover(SimulatedDisk::new(1), 1);
    commit(&mut log, 0, [1]);
    let mut disk = log.into_disk();
    let (segment, _) = disk.list().unwrap().into_iter().find(|(name, _)| name.ends_with(".log")).unwrap();
    disk.write(&segment, 448, &[0; 64]).unwrap();
    disk.spoil_sectors(&segment, 448..512);
    assert_eq!(recover(disk, 1).1, [(Reading::Replay, 1)]);
}

const PAGE: u64 = 64;

/// Every page of the log's files, by name and offset.
fn pages(disk: &mut SimulatedDisk) -> Vec<(String, u64)> {
    let of_file =
        |(name, length): (String, u64)| (0..length.div_ceil(PAGE)).map(move |at| (name.clone(), at * PAGE));
    disk.list().unwrap().into_iter().flat_map(of_file).collect()
}

/// The first segment has a single frame, since it is begun before a spare is ready.
fn a_full_stripe(disk: &mut SimulatedDisk) -> Vec<(String, u64)> {
    let is_later_segment = |name: &str| name.ends_with(".log") && name != "0000000000000000.log";
    pages(disk).into_iter().filter(|(name, _)| is_later_segment(name)).take(6).collect()
}

fn spoil(disk: &mut SimulatedDisk, (name, offset): &(String, u64), pages: u64) {
    let bytes = *offset..offset + pages * PAGE;
    if (offset / PAGE).is_multiple_of(2) {
        disk.spoil_sectors(name, bytes)
    } else {
        disk.garble(name, bytes, |_, _| 0)
    }
}

#[test]
fn any_one_bad_page_costs_nothing_after_a_crash_or_after_a_pause_and_a_loss_of_power() {
    for (last, loses_power) in [(1, false), (2, true), (30, true), (41, false), (47, false)] {
        let (mut log, _) = recover_with_parity(SimulatedDisk::new(last));
        commit(&mut log, 0, 1..=last / 2);
        let (mut log, _) = recover_with_parity(log.into_disk());
        commit(&mut log, 0, last / 2 + 1..=last);
        if loses_power {
            log.seal().unwrap();
            log.disk_mut().lose_power();
        }
        for page in pages(log.disk_mut()) {
            let mut disk = log.disk_mut().clone();
            spoil(&mut disk, &page, 1);
            assert_eq!(recover_with_parity(disk).1, replayed(1..=last), "{page:?}");
        }
    }
}

#[test]
fn a_mended_page_is_written_back_so_that_the_next_costs_nothing_either() {
    let (mut log, _) = recover_with_parity(SimulatedDisk::new(1));
    commit(&mut log, 0, 1..=20);
    let mut disk = log.into_disk();
    for page in &a_full_stripe(&mut disk) {
        spoil(&mut disk, page, 1);
        let (log, readings) = recover_with_parity(disk);
        assert_eq!(readings, replayed(1..=20));
        disk = log.into_disk();
        disk.lose_power();
    }
}

#[test]
fn a_last_frame_that_is_wiped_out_just_after_its_sync_does_not_pass_for_a_torn_write() {
    let (mut log, _) = recover_with_parity(SimulatedDisk::new(1));
    commit(&mut log, 0, [3]);
    let mut disk = log.into_disk();
    let first = pages(&mut disk).into_iter().find(|(name, _)| name.ends_with(".log")).unwrap();
    spoil(&mut disk, &first, 6);
    assert_eq!(recover_with_parity(disk).1, [DAMAGE]);
}

#[test]
fn a_last_frame_that_cannot_be_read_does_not_pass_for_a_torn_write_if_the_tail_cannot_be_read_either() {
    for last in 1..30 {
        let (mut log, _) = recover_with_parity(SimulatedDisk::new(last));
        commit(&mut log, 0, 1..last);
        log.append(0, last, &batch(last));
        assert!(log.write().unwrap());
        log.sync().unwrap();
        let all = pages(log.disk_mut());
        let (name, at) = place_of_bytes(log.disk_mut(), &last.to_le_bytes());
        for (tail, offset) in all.iter().filter(|(name, _)| name == "tail") {
            let mut disk = log.disk_mut().clone();
            disk.spoil_sectors(tail, *offset..offset + 1);
            disk.spoil_sectors(&name, at..at + 1);
            if let Ok((_, readings)) = try_recover(disk, options(1, true)) {
                assert!(
                    readings.contains(&(Reading::Replay, last)) || readings.contains(&DAMAGE),
                    "{last} {offset}"
                );
            }
        }
    }
}

/// A log that has just synced its last batch, and the page in which that begins.
fn just_synced(last: u64) -> (SimulatedDisk, (String, u64)) {
    let (mut log, _) = recover_with_parity(SimulatedDisk::new(last));
    commit(&mut log, 0, 1..last);
    log.append(0, last, &batch(last));
    assert!(log.write().unwrap());
    log.sync().unwrap();
    let mut disk = log.into_disk();
    let (name, at) = place_of_bytes(&mut disk, &last.to_le_bytes());
    (disk, (name, at / PAGE * PAGE))
}

fn pages_of_tail(disk: &mut SimulatedDisk) -> Vec<(String, u64)> {
    pages(disk).into_iter().filter(|(name, _)| name == "tail").collect()
}

fn make_unreadable(disk: &mut SimulatedDisk, (name, offset): &(String, u64)) {
    disk.spoil_sectors(name, *offset..offset + PAGE);
}

/// As in a copy of the folder that has zeros for what could not be read.
fn make_zeros(disk: &mut SimulatedDisk, (name, offset): &(String, u64)) {
    disk.garble(name, *offset..offset + PAGE, |_, _| 0);
}

fn is_mended_beside_any_page_of_the_tail(harm: fn(&mut SimulatedDisk, &(String, u64))) {
    for last in 1..30 {
        let (mut sound, of_frame) = just_synced(last);
        for of_tail in pages_of_tail(&mut sound) {
            let mut disk = sound.clone();
            harm(&mut disk, &of_frame);
            harm(&mut disk, &of_tail);
            assert_eq!(recover_with_parity(disk).1, replayed(1..=last), "{of_tail:?}");
        }
    }
}

#[test]
fn bad_sectors_in_the_last_frame_and_the_tail_are_mended() {
    is_mended_beside_any_page_of_the_tail(make_unreadable);
}

#[test]
fn zeros_in_the_last_frame_and_the_tail_are_mended() {
    is_mended_beside_any_page_of_the_tail(make_zeros);
}

#[test]
fn the_last_frame_never_passes_for_a_torn_write_however_much_of_the_tail_is_lost_with_it() {
    for last in 1..12 {
        let (mut sound, (name, at)) = just_synced(last);
        let tail = pages_of_tail(&mut sound);
        // From its header on, so that nothing shows that it was begun.
        sound.garble(&name, at.saturating_sub(PAGE)..at + 8 * PAGE, |_, _| 0);
        for lost in 0..1 << tail.len() {
            let mut disk = sound.clone();
            (0..tail.len())
                .filter(|nth| lost >> nth & 1 == 1)
                .for_each(|nth| make_zeros(&mut disk, &tail[nth]));
            let (log, readings) = recover_with_parity(disk);
            assert!(
                readings.contains(&(Reading::Replay, last)) || readings.contains(&DAMAGE),
                "{last} {lost:b}"
            );
            assert_eq!(recover_with_parity(log.into_disk()).1.contains(&DAMAGE), readings.contains(&DAMAGE));
        }
    }
}

#[test]
fn a_lost_tail_is_a_hole_at_the_end_and_the_log_goes_on_behind_it() {
    for last in 1..30 {
        let (mut disk, _) = just_synced(last);
        disk.remove("tail").unwrap();
        let (mut log, readings) = recover_with_parity(disk);
        assert_eq!(readings, [replayed(1..=last), vec![DAMAGE]].concat());
        commit(&mut log, 0, [100]);
        log.disk_mut().lose_power();
        assert_eq!(recover_with_parity(log.into_disk()).1, [readings, replayed([100])].concat());
    }
}

/// Parity cannot mend two pages, but if they were released they make no hole either.
#[test]
fn the_log_goes_on_though_it_ends_inside_a_bad_page_that_it_does_not_need() {
    for last in 2..30 {
        let (mut log, _) = recover_with_parity(SimulatedDisk::new(last));
        commit(&mut log, 0, 1..=last);
        log.release(0, last + 1);
        log.seal().unwrap();
        let mut disk = log.into_disk();
        pages(&mut disk)
            .iter()
            .filter(|it| it.0.ends_with(".log"))
            .for_each(|it| make_unreadable(&mut disk, it));
        let (mut log, readings) = recover_with_parity(Borrowed(&mut disk));
        assert_eq!(readings, []);
        commit(&mut log, 0, [100]);
        disk.lose_power();
        assert_eq!(recover_with_parity(disk).1, replayed([100]));
    }
}

#[test]
fn a_running_log_goes_on_though_the_page_at_its_end_goes_bad() {
    let mut disk = SimulatedDisk::new(1);
    let (mut log, _) = recover_with_parity(Borrowed(&mut disk));
    for number in 1..10 {
        let disk = &mut *log.disk_mut().0;
        pages(disk).iter().filter(|it| it.0.ends_with(".log")).for_each(|it| make_unreadable(disk, it));
        commit(&mut log, 0, [number]);
    }
}

#[test]
fn a_log_that_has_left_a_bad_page_at_its_end_loses_nothing() {
    let mut times_left = 0;
    for last in 1..30 {
        let all = pages(&mut just_synced(last).0);
        for page in all.iter().filter(|it| it.0.ends_with(".log")) {
            let (mut log, _) = recover_with_parity(just_synced(last).0);
            let segments = |log: &mut Log<SimulatedDisk>| {
                log.disk_mut().list().unwrap().iter().filter(|it| it.0.ends_with(".log")).count()
            };
            let before = segments(&mut log);
            make_unreadable(log.disk_mut(), page);
            commit(&mut log, 0, [100]);
            times_left += segments(&mut log) - before;
            log.disk_mut().lose_power();
            assert_eq!(recover_with_parity(log.into_disk()).1, replayed((1..=last).chain([100])));
        }
    }
    assert!(times_left > 0);
}

#[test]
fn a_spare_grows_though_it_ends_inside_a_bad_page() {
    let (mut disk, spare) =
        (recover_with_parity(SimulatedDisk::new(1)).0.into_disk(), "0000000000000001.spare");
    disk.write(spare, 0, &[1; 100]).unwrap();
    disk.spoil_sectors(spare, 99..100);
    settle(&mut recover_with_parity(Borrowed(&mut disk)).0);
}

#[test]
fn the_scrub_mends_any_page_and_reports_a_hole_once() {
    let (mut log, _) = recover_with_parity(SimulatedDisk::new(1));
    commit(&mut log, 0, 1..=20);
    let scrub = |log: &mut Log<SimulatedDisk>| {
        let found = (0..60).map(|_| log.scrub().unwrap());
        found.filter(|it| *it != Scrubbed::Nothing).collect::<Vec<_>>()
    };
    assert_eq!(scrub(&mut log), []);
    let pages = a_full_stripe(log.disk_mut());
    for page in &pages {
        spoil(log.disk_mut(), page, 1);
        assert_eq!(scrub(&mut log), [Scrubbed::Mended]);
    }
    assert_eq!(recover_with_parity(log.disk_mut().clone()).1, replayed(1..=20));
    spoil(log.disk_mut(), &pages[0], 2);
    assert_eq!(scrub(&mut log), [Scrubbed::Hole]);
}

#[test]
fn what_was_written_after_a_damaged_stretch_is_not_replayed_once_that_has_lost_more() {
    let (mut log, _) = recover(SimulatedDisk::new(1), 1);
    commit(&mut log, 0, 1..=20);
    let mut disk = log.into_disk();
    let pages = a_full_stripe(&mut disk);
    spoil(&mut disk, &pages[0], 1);
    let (mut log, _) = recover(disk, 1);
    commit(&mut log, 0, [21]);
    let (log, readings) = recover(log.into_disk(), 1);
    assert_eq!(readings.last(), Some(&(Reading::Replay, 21)));
    let mut disk = log.into_disk();
    spoil(&mut disk, &pages[5], 1);
    assert!(recover(disk, 1).1.ends_with(&[DAMAGE, (Reading::Salvage, 21)]));
}

/// The host would take an earlier batch for its last, and so not know that it has lost one.
#[test]
fn a_last_frame_that_rots_with_others_is_a_hole_too_and_no_spare_copy_hides_it() {
    let (mut log, _) = recover(SimulatedDisk::new(1), 1);
    commit(&mut log, 0, 1..=3);
    log.seal().unwrap();
    commit(&mut log, 0, [4]);
    let mut disk = log.into_disk();
    for (name, length) in disk.list().unwrap().into_iter().filter(|(name, _)| name.ends_with(".log")) {
        let mut bytes = vec![0; length as usize];
        disk.read(&name, 0, &mut bytes).unwrap();
        let is_lost = |at: &u64| [2, 4].iter().any(|it| bytes[*at as usize..].starts_with(&batch(*it)));
        (0..length).filter(is_lost).for_each(|at| disk.garble(&name, at..at + 1, |_, _| 0));
    }
    let mut last = None;
    Log::recover(disk, options(1, false), &mut |reading, bytes| last = Some((reading, bytes.to_vec())))
        .unwrap();
    assert_eq!(last, Some((Reading::Salvage, Vec::new())));
}

#[test]
fn each_hosts_last_batch_outlives_a_hole_at_the_end_unless_more_was_written() {
    let last_batches = |mut disk: SimulatedDisk| {
        pages(&mut disk)
            .iter()
            .filter(|(name, _)| name.ends_with(".log"))
            .for_each(|it| spoil(&mut disk, it, 1));
        let mut last = Vec::new();
        let mut visit =
            |reading, bytes: &[u8]| last.extend((reading == Reading::Last).then(|| bytes.to_vec()));
        Log::recover(disk, options(2, true), &mut visit).unwrap();
        last
    };
    let (mut log, _) = try_recover(SimulatedDisk::new(1), options(2, true)).unwrap();
    commit(&mut log, 0, 1..=3);
    commit(&mut log, 1, 4..=9);
    log.seal().unwrap();
    assert_eq!(last_batches(log.disk_mut().clone()), [batch(3), batch(9)]);
    commit(&mut log, 1, [10]);
    assert_eq!(last_batches(log.into_disk()), [[0; 0]; 0]);
}

#[test]
fn a_write_that_a_full_disk_cut_short_never_mends_later_batches_back_into_itself() {
    for room in 0..1100 {
        let (mut log, _) = recover_with_parity(SimulatedDisk::new(room));
        commit(&mut log, 0, [1]);
        let used = log.disk_mut().used();
        log.disk_mut().set_capacity(used + room);
        log.append(0, 41, &batch(41));
        assert!(!log.write().unwrap());

        let (mut log, mut synced) = recover_with_parity(log.into_disk());
        for number in (46..).step_by(23).filter(|number| number % 41 != 0).take(40) {
            log.append(0, number, &batch(number));
            if !log.write().unwrap() {
                break;
            }
            log.sync().unwrap();
            synced.push((Reading::Replay, number));
            assert_eq!(recover_with_parity(log.disk_mut().clone()).1, synced, "with room for {room} bytes");
        }
    }
}

/// It was taken for a write of the run that had stepped over the hole, and replayed on less than it builds on.
#[test]
fn a_last_frame_that_can_be_read_again_is_not_replayed_behind_a_hole() {
    for last in 10..30 {
        let (mut log, _) = recover(SimulatedDisk::new(1), 1);
        commit(&mut log, 0, 1..last);
        for number in [last, last + 1] {
            log.append(0, number, &batch(number));
            log.write().unwrap();
            log.sync().unwrap();
        }
        let mut disk = log.into_disk();
        let flip =
            |disk: &mut SimulatedDisk, at: &(String, u64)| disk.garble(&at.0, at.1..at.1 + 1, |_, it| !it);
        let [early, torn, returning] = [2, last, last + 1].map(|number| place_of(&mut disk, number));
        [&early, &torn, &returning].into_iter().for_each(|at| flip(&mut disk, at));
        let mut disk = recover(disk, 1).0.into_disk();
        flip(&mut disk, &returning);
        assert!(!recover(disk, 1).1.contains(&(Reading::Replay, last + 1)));
    }
}

fn place_of(disk: &mut SimulatedDisk, number: u64) -> (String, u64) {
    place_of_bytes(disk, &batch(number))
}

fn place_of_bytes(disk: &mut SimulatedDisk, wanted: &[u8]) -> (String, u64) {
    let files = disk.list().unwrap();
    let find = |(name, length): (String, u64)| {
        let mut bytes = vec![0; length as usize];
        disk.read(&name, 0, &mut bytes).unwrap();
        bytes.windows(wanted.len()).position(|it| it == wanted).map(|at| (name, at as u64))
    };
    files.into_iter().filter(|(name, _)| name.ends_with(".log")).find_map(find).unwrap()
}

#[test]
fn a_damaged_last_frame_is_reported_though_the_newest_copy_of_the_head_is_lost_too() {
    let (mut log, _) = recover(SimulatedDisk::new(1), 1);
    commit(&mut log, 0, 1..=8);
    log.append(0, 9, &batch(9));
    assert!(log.write().unwrap());
    log.sync().unwrap();
    log.seal().unwrap();
    let mut disk = log.into_disk();
    disk.garble("head", 0..4096, |_, _| 0);
    for (name, length) in disk.list().unwrap().into_iter().filter(|(name, _)| name.ends_with(".log")) {
        disk.garble(&name, 0..length, |_, byte| if byte == 9 { 8 } else { byte });
    }
    assert_eq!(recover(disk, 1).1, [replayed(1..=8), vec![DAMAGE]].concat());
}

#[test]
fn a_frame_whose_sync_failed_is_durable_once_a_start_has_replayed_it() {
    for (last, has_parity) in [(1, false), (2, true), (20, true), (41, false), (41, true)] {
        let (mut log, _) = try_recover(SimulatedDisk::new(last), options(1, has_parity)).unwrap();
        commit(&mut log, 0, 1..last);
        log.append(0, last, &batch(last));
        assert!(log.write().unwrap());
        log.disk_mut().abandon_unsynced();

        let (mut log, readings) = try_recover(log.into_disk(), options(1, has_parity)).unwrap();
        assert_eq!(readings, replayed(1..=last));
        log.disk_mut().lose_power();
        assert_eq!(try_recover(log.into_disk(), options(1, has_parity)).unwrap().1, readings);
    }
}

#[test]
fn damage_to_a_synced_frame_is_mended_or_reported_though_the_power_goes_at_once() {
    for (last, operations) in (1..50).flat_map(|last| (0..5).map(move |operations| (last, operations))) {
        let (mut log, _) = recover_with_parity(SimulatedDisk::new(last * 5 + operations));
        commit(&mut log, 0, 1..last);
        log.append(0, last, &batch(last));
        assert!(log.write().unwrap());
        log.sync().unwrap();
        // The next commit may be under way, and tear what it writes.
        log.disk_mut().fail_after(operations);
        log.append(0, 92, &batch(92));
        let _ = log.write().and_then(|_| log.sync());
        let mut disk = log.into_disk();
        disk.lose_power();

        let (name, at) = place_of_bytes(&mut disk, &last.to_le_bytes());
        for spoilt in [at..at + 1, at..at + 20 * PAGE] {
            let mut disk = disk.clone();
            disk.garble(&name, spoilt, |_, byte| !byte);
            let readings = recover_with_parity(disk).1;
            assert!(
                readings.contains(&(Reading::Replay, last)) || readings.contains(&DAMAGE),
                "{last} {operations}"
            );
        }
    }
}

#[test]
fn a_start_stops_if_neither_the_last_frame_nor_the_tail_can_be_read() {
    let (mut disk, (name, at)) = just_synced(5);
    disk.spoil_sectors(&name, at.saturating_sub(PAGE)..at + 8 * PAGE);
    pages_of_tail(&mut disk).iter().for_each(|page| make_unreadable(&mut disk, page));
    assert!(matches!(try_recover(disk, options(1, true)), Err(LogError::EndUnknown)));
}
