//! Whose folder it is, and what happens when part of it is lost.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use proptest::prelude::*;
use trellis_replica::store::{Row, Store, Table};
use trellis_storage::{DataFolder, Disk, FileDisk, FolderError, Identity, LogOptions, Reading, StoreOptions};

const OPTIONS: StoreOptions = StoreOptions { memory_bytes: 1 << 20 };
const KEY: &[u8] = b"\0\0\0\0list";

fn open(path: &Path, cluster: &str, node: &str) -> Result<DataFolder, FolderError> {
    DataFolder::open(path, &Identity { cluster: cluster.into(), node: node.into() })
}

fn complaint(path: &Path, cluster: &str, node: &str) -> String {
    let line = open(path, cluster, node).err().expect("a refusal").to_string();
    assert!(line.contains(path.to_str().unwrap()) && !line.contains('\n'), "{line}");
    line
}

/// A folder with one row in its store and one batch in its log.
fn used_folder(path: &Path) -> DataFolder {
    let folder = open(path, "demo", "west-1").unwrap();
    let row = Row { table: Table::Objects, key: KEY.into(), value: Some(b"milk".into()) };
    folder.open_store(OPTIONS).unwrap().write(vec![row]).unwrap();
    let (mut log, recovery) = folder.open_log(LogOptions::new(1), &mut |_, _| {}).unwrap();
    assert!(!recovery.damaged);
    log.append(0, 1, b"eggs");
    log.write().unwrap();
    log.sync().unwrap();
    folder
}

/// Whether the row is there, and how the log reads.
fn start(folder: &DataFolder) -> (bool, Vec<(Reading, String)>) {
    let has_row = folder.open_store(OPTIONS).unwrap().get(Table::Objects, KEY).unwrap().is_some();
    let mut batches = Vec::new();
    let mut visit = |reading, batch: &[u8]| batches.push((reading, String::from_utf8_lossy(batch).into()));
    folder.open_log(LogOptions::new(1), &mut visit).unwrap();
    (has_row, batches)
}

#[test]
fn a_small_file_is_not_forgotten_while_it_cannot_be_read() {
    let temporary = tempfile::tempdir().unwrap();
    let open =
        || DataFolder::open(temporary.path(), &Identity { cluster: "a".into(), node: "b".into() }).unwrap();
    open().replace_file("earlier", b"1").unwrap();
    let folder = open();
    folder.replace_file("later", b"2").unwrap();
    for (name, contents) in [("earlier", b"1"), ("later", b"2")] {
        // A link to itself fails every read, even for root.
        let path = temporary.path().join(format!("{name}.state"));
        std::fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
        assert_eq!(folder.read_file(name).unwrap().unwrap(), contents);
    }
}

#[test]
fn a_folder_serves_one_process_of_one_node_of_one_cluster() {
    let temporary = tempfile::tempdir().unwrap();
    let path = temporary.path().join("deep/west-1");
    let folder = used_folder(&path);
    assert!(complaint(&path, "demo", "west-1").contains("in use"));
    drop(folder);
    assert!(complaint(&path, "other\n", "west-1").contains("belongs to cluster \"demo\""));
    assert!(complaint(&path, "demo", "east-1").contains("belongs to node \"west-1\""));
    assert_eq!(
        start(&open(&path, "demo", "west-1").unwrap()),
        (true, vec![(Reading::Replay, "eggs".into())])
    );
}

#[test]
fn a_folder_of_other_things_is_refused_and_left_as_it_was() {
    let temporary = tempfile::tempdir().unwrap();
    let path = temporary.path();
    for name in ["log", "photos"] {
        fs::create_dir(path.join(name)).unwrap();
    }
    assert!(complaint(path, "demo", "west-1").contains("holds \"photos\""));
    assert_eq!(fs::read_dir(path).unwrap().count(), 2);
}

#[test]
fn a_new_volume_a_first_start_that_crashed_and_an_operators_notes_are_no_obstacle() {
    let temporary = tempfile::tempdir().unwrap();
    let path = temporary.path();
    for name in ["lost+found", ".snapshot", "identity.new"] {
        fs::write(path.join(name), "").unwrap();
    }
    drop(used_folder(path));
    fs::write(path.join("notes.txt"), "").unwrap();
    assert!(start(&open(path, "demo", "west-1").unwrap()).0);
}

#[test]
fn another_format_is_refused() {
    for (format, advice) in [(b"format 5", "upgrade"), (b"format 1", "the build that wrote it")] {
        let temporary = tempfile::tempdir().unwrap();
        let path = temporary.path();
        open(path, "demo", "west-1").unwrap().replace_file("next", format).unwrap();
        fs::rename(path.join("next.state"), path.join("identity")).unwrap();
        assert!(complaint(path, "demo", "west-1").contains(advice));
    }
}

#[test]
fn a_folder_of_the_previous_format_is_read_and_marked_as_of_the_present_one() {
    let temporary = tempfile::tempdir().unwrap();
    let path = temporary.path();
    let identity = |format| format!("format {format}\ncluster \"demo\"\nnode \"west-1\"\nsalt 7");
    let folder = open(path, "demo", "west-1").unwrap();
    for (name, format) in [("identity", 2), ("identity.copy", 2), ("expected", 4)] {
        folder.replace_file("next", identity(format).as_bytes()).unwrap();
        fs::rename(path.join("next.state"), path.join(name)).unwrap();
    }
    drop(folder);
    let expected = fs::read(path.join("expected")).unwrap();
    drop(open(path, "demo", "west-1").unwrap());
    assert_eq!(
        ["identity", "identity.copy"].map(|name| fs::read(path.join(name)).unwrap() == expected),
        [true; 2]
    );
}

#[test]
fn either_copy_of_the_identity_mends_the_other() {
    let temporary = tempfile::tempdir().unwrap();
    let path = temporary.path();
    drop(used_folder(path));
    for name in ["identity", "identity.copy"] {
        fs::write(path.join(name), "rubbish").unwrap();
        assert_eq!(start(&open(path, "demo", "west-1").unwrap()).1, [(Reading::Replay, "eggs".into())]);
    }
    for name in ["identity", "identity.copy"] {
        fs::write(path.join(name), "rubbish").unwrap();
    }
    assert!(complaint(path, "demo", "west-1").contains("cannot tell whose"));
}

#[test]
fn copies_of_the_identity_with_different_bits_flipped_mend_each_other() {
    let temporary = tempfile::tempdir().unwrap();
    let path = temporary.path();
    drop(used_folder(path));
    let whole = fs::read(path.join("identity")).unwrap();
    for (name, at) in [("identity", 12), ("identity.copy", whole.len() - 3)] {
        let mut bytes = whole.clone();
        bytes[at] ^= 4;
        fs::write(path.join(name), bytes).unwrap();
    }
    assert_eq!(start(&open(path, "demo", "west-1").unwrap()).1, [(Reading::Replay, "eggs".into())]);
    assert_eq!(fs::read(path.join("identity.copy")).unwrap(), whole);
}

#[test]
fn without_its_store_the_whole_log_is_salvaged_at_every_start() {
    let temporary = tempfile::tempdir().unwrap();
    let folder = used_folder(temporary.path());
    fs::remove_dir_all(folder.path().join("store")).unwrap();
    for _ in 0..2 {
        let salvaged = vec![(Reading::Salvage, String::new()), (Reading::Salvage, "eggs".into())];
        assert_eq!(start(&folder), (false, salvaged));
    }
}

#[test]
fn a_store_without_its_log_is_damage() {
    let temporary = tempfile::tempdir().unwrap();
    let folder = used_folder(temporary.path());
    fs::remove_dir_all(folder.path().join("log")).unwrap();
    assert_eq!(start(&folder), (true, vec![(Reading::Salvage, String::new())]));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_small_file_reads_back_exactly_or_as_damaged(contents: Vec<u8>, at: usize, cut: bool) {
        let temporary = tempfile::tempdir().unwrap();
        let folder = open(temporary.path(), "demo", "west-1").unwrap();
        prop_assert_eq!(folder.read_file("map").unwrap(), None);
        folder.replace_file("map", &contents).unwrap();
        prop_assert_eq!(folder.read_file("map").unwrap(), Some(contents));

        let path = temporary.path().join("map.state");
        let mut bytes = fs::read(&path).unwrap();
        let at = at % bytes.len();
        if cut { bytes.truncate(at) } else { bytes[at] ^= 1 << (at % 8) }
        fs::write(path, bytes).unwrap();
        prop_assert!(matches!(folder.read_file("map"), Err(FolderError::Damaged(_))));
    }
}

#[test]
fn a_folder_that_is_moved_aside_while_in_use_leaves_its_successor_alone() {
    let temporary = tempfile::tempdir().unwrap();
    let (path, aside) = (temporary.path().join("data"), temporary.path().join("aside"));
    let folder = open(&path, "demo", "west-1").unwrap();
    let mut log = FileDisk::open(&path.join("log")).unwrap();
    fs::rename(&path, aside).unwrap();
    fs::create_dir_all(path.join("log")).unwrap();
    assert!(folder.replace_file("map", b"old").unwrap_err().to_string().contains("was moved"));
    assert!(log.write("segment", 0, b"old").is_err());
    assert_eq!([&path, &path.join("log")].map(|it| fs::read_dir(it).unwrap().count()), [1, 0]);
}

#[test]
fn deleting_a_folders_files_does_not_unlock_it() {
    let temporary = tempfile::tempdir().unwrap();
    let _in_use = open(temporary.path(), "demo", "west-1").unwrap();
    fs::read_dir(temporary.path()).unwrap().for_each(|it| fs::remove_file(it.unwrap().path()).unwrap());
    assert!(complaint(temporary.path(), "demo", "west-1").contains("in use"));
}

#[test]
fn a_folder_keeps_the_id_of_its_files_until_it_is_copied_or_a_copy_is_put_back() {
    let parent = tempfile::tempdir().unwrap();
    let id_at_a_start = |name: &str| {
        let folder = open(&parent.path().join(name), "demo", "west-1").unwrap();
        let id = folder.files_id().unwrap();
        let (mut log, _) = folder.open_log(LogOptions::new(1), &mut |_, _| {}).unwrap();
        log.append(0, 1, b"tea");
        log.write().and_then(|_| log.sync()).unwrap();
        id
    };
    let run = |command: &str| {
        // File times are coarse.
        std::thread::sleep(Duration::from_millis(30));
        assert!(Command::new("sh").args(["-c", command]).current_dir(&parent).status().unwrap().success());
    };
    let mut id = used_folder(&parent.path().join("first")).files_id().unwrap();
    run("mv first data && cp -a data copy");
    assert_eq!(id_at_a_start("data"), id);
    assert_ne!(id_at_a_start("copy"), id);
    // The last leaves alone what is the same, as `rsync` does.
    for put_back in ["cp -a copy/. data", "cp -r copy/. data", "cp -a copy/log data"] {
        run(put_back);
        assert_ne!(std::mem::replace(&mut id, id_at_a_start("data")), id, "{put_back}");
        assert_eq!(id_at_a_start("data"), id, "after {put_back}");
    }
}

#[test]
fn a_folder_is_closed_to_other_users_whoever_made_it() {
    use std::os::unix::fs::PermissionsExt;
    let temporary = tempfile::tempdir().unwrap();
    let path = temporary.path().join("west-1");
    let mode = || fs::metadata(&path).unwrap().permissions().mode() & 0o777;
    drop(used_folder(&path));
    assert_eq!(mode(), 0o700);
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    drop(open(&path, "demo", "west-1").unwrap());
    assert_eq!(mode(), 0o750);
}

#[test]
fn a_kept_copy_is_a_data_folder_and_never_replaces_an_earlier_one() {
    let dir = tempfile::tempdir().unwrap();
    let folder = used_folder(dir.path());
    assert!(folder.stores_any_of(&[0]).unwrap() && !folder.stores_any_of(&[1]).unwrap());
    let (kept, other) = (folder.keep_copy_of(&[0]).unwrap(), folder.keep_copy_of(&[1]).unwrap());
    assert_ne!(kept, other);
    assert_eq!(start(&open(&kept, "demo", "west-1").unwrap()), start(&folder));
}

/// Runs `check` on a used folder in a child process. Once that has made the file `armed`, each lookup of a path
/// that fits `pattern` gives `EIO`.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn while_lookups_fail(pattern: &str, check: fn(&Path)) {
    const SOURCE: &str = r#"
        #include <errno.h>
        #include <fnmatch.h>
        #include <stdlib.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int statx(int folder, const char *volatile path, int flags, unsigned mask, void *found) {
            if (path && !fnmatch(getenv("FAILING_PATHS"), path, 0) && !access("armed", F_OK)) return errno = EIO, -1;
            return syscall(SYS_statx, folder, path, flags, mask, found);
        }
    "#;
    if let Some(path) = std::env::var_os("FAILING_FOLDER") {
        return check(Path::new(&path));
    }
    let temporary = tempfile::tempdir().unwrap();
    let [path, source, library] = ["data", "fail.c", "fail.so"].map(|name| temporary.path().join(name));
    drop(used_folder(&path));
    fs::write(&source, SOURCE).unwrap();
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([&library, &source])
            .status()
            .unwrap()
            .success()
    );
    let mut child = Command::new(std::env::current_exe().unwrap());
    child
        .args(["--exact", std::thread::current().name().unwrap()])
        .env("FAILING_PATHS", pattern)
        .current_dir(&temporary);
    let output = child.envs([("FAILING_FOLDER", &path), ("LD_PRELOAD", &library)]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains(" 1 passed"), "{said}");
    assert_eq!(
        start(&open(&path, "demo", "west-1").unwrap()),
        (true, vec![(Reading::Replay, "eggs".into())])
    );
}

#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn a_folder_is_not_taken_over_as_empty_while_its_files_cannot_be_looked_up() {
    while_lookups_fail("*/data/[ls]*", |path| {
        fs::write("armed", "").unwrap();
        let other = Identity { cluster: "demo".into(), node: "east-1".into() };
        let refusal = DataFolder::open_or_take_over(path, &other).err();
        assert!(matches!(refusal, Some(FolderError::OtherNode { .. })), "{refusal:?}");
    });
}

/// A node drops given-up shards once they are copied, or if it has none.
#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn a_shard_does_not_pass_for_absent_or_copied_while_it_cannot_be_looked_up() {
    for pattern in ["*/data/store", "*/data/store/shard-*"] {
        while_lookups_fail(pattern, |path| {
            let folder = open(path, "demo", "west-1").unwrap();
            fs::write("armed", "").unwrap();
            assert!(folder.stores_any_of(&[0]).is_err() && folder.keep_copy_of(&[0]).is_err());
            fs::remove_file("armed").unwrap();
        });
    }
}
