//! The data folder: whose it is, who is using it, and the rules that tie the log to the object store.
//!
//! ```text
//! identity         format, cluster and node, in text; `identity.copy` stands in if it is damaged
//! log/             the shared log
//! store/           the object store, and an empty `owner-SALT` that ties it to this folder
//! */*.damaged      what is left of files that lost data; nothing reads them
//! given-up-N/      a data folder with shards that were dropped from this one; only an operator deletes it
//! NAME.state       the node's small files
//! reserve          room that the node keeps back for a full disk; its contents mean nothing
//! ```
//!
//! The log continues the store, so neither can be trusted without the other. If one of them is lost, the
//! whole log is marked for salvage *before* the replacement is created, and no crash can hide the loss.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File, Metadata, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use crate::disk::{FileDisk, UnreadablePolicy, is_unreadable};
use crate::log::{Log, LogError, LogOptions, Reading, Recovery, TAIL};
use crate::small_file::{self, Found};
use crate::store::{ObjectStore, StoreError, StoreOptions, shard_of_file};

/// Of the folder's layout and its small files. The format of the log and the store is in the node's saved map, so that
/// finalising need not rewrite `identity`, which would make the folder look like a copy: see [`DataFolder::files_id`].
const FORMAT: u32 = 4;
/// The oldest that `trellis-migrate` takes.
const OLDEST_MIGRATED_FORMAT: u32 = 2;
const IDENTITY_FILES: [&str; 2] = ["identity", "identity.copy"];
const LOG: &str = "log";
const STORE: &str = "store";
const KEPT_PREFIX: &str = "given-up";
/// The small file in which a `given-up-N` names its shards.
const KEPT_SHARDS: &str = "kept-shards";
const RESERVE: &str = "reserve";
const OWNER_PREFIX: &str = "owner-";
/// A write sets a file's two times together, though not on every file system to the nanosecond.
const TIMES_ALIKE_NANOS: u64 = 10_000_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: String,
    pub node: String,
}

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("the data folder {0} is in use by another process; stop it, or choose another folder")]
    InUse(PathBuf),
    #[error(
        "the data folder {path} belongs to cluster {found}, not {wanted}; put `cluster` back, or choose another folder"
    )]
    OtherCluster { path: PathBuf, found: String, wanted: String },
    #[error(
        "the data folder {path} belongs to node {found}, not {wanted}; put `name` back, or choose another folder"
    )]
    OtherNode { path: PathBuf, found: String, wanted: String },
    #[error("the data folder {path} has format {found}, newer than this build's {FORMAT}; upgrade trellis")]
    NewerFormat { path: PathBuf, found: u32 },
    #[error(
        "the data folder {path} has format {found}, which this build, of format {FORMAT}, cannot read; \
         run the build that wrote it, or choose an empty folder"
    )]
    OlderFormat { path: PathBuf, found: u32 },
    #[error(
        "the data folder {path} has format {found}, and this build has {FORMAT}; \
         keep the folder, and convert it with `trellis-migrate`, as docs/upgrading.md says"
    )]
    Unmigrated { path: PathBuf, found: u32 },
    #[error("{path} holds {file:?} and is no data folder of Trellis; choose an empty or a new folder")]
    Unrelated { path: PathBuf, file: OsString },
    #[error("cannot tell whose data is in {0}; empty the folder, and the node will refill it from its peers")]
    Unidentified(PathBuf),
    #[error(
        "{0} has come from another data folder; put this node's own back, or give the node an empty folder"
    )]
    OtherStore(PathBuf),
    #[error("{0} has no log and no store, so it is no node's data folder")]
    NoData(PathBuf),
    #[error("cannot copy {from} to {to}: {cause}")]
    Uncopied { from: PathBuf, to: PathBuf, cause: io::Error },
    #[error("the file {0} is damaged")]
    Damaged(PathBuf),
    #[error("cannot use the data folder {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Every list is in the folder in plain text. Its group keeps what it was given, which is nothing if the node made it.
/// A folder that belongs to another user cannot be changed, and stays as that user has set it.
fn close_to_other_users(folder: &File) {
    if let Some(mode) = folder.metadata().ok().map(|it| it.mode()).filter(|mode| mode & 0o007 != 0) {
        let _ = folder.set_permissions(fs::Permissions::from_mode(mode & 0o7770));
    }
}

/// Holds the folder's lock until it is dropped.
pub struct DataFolder {
    path: PathBuf,
    salt: u64,
    replacing: Mutex<()>,
    /// Each small file as it was found at the start, or last written. Callers take a file that they cannot read for
    /// one that says nothing, so a disk that fails for a while must not make them forget it.
    remembered: Mutex<HashMap<PathBuf, Found>>,
    /// The room that rewrites of the store have borrowed.
    borrowed_bytes: Arc<AtomicU64>,
    unreadable: Arc<UnreadablePolicy>,
    /// The folder itself, since a lock file could be deleted as stale.
    lock: File,
}

/// Closing the file would not do. A child that another thread is starting shares the lock until it runs its program.
impl Drop for DataFolder {
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

impl DataFolder {
    /// Takes the folder for this node, creating it if need be.
    pub fn open(path: &Path, identity: &Identity) -> Result<Self, FolderError> {
        Self::open_as(path, Some(identity))
    }

    /// Copies a folder that no process uses into the empty folder `to`, and takes that, whoever's it is.
    pub fn open_copy(from: &Path, to: &Path) -> Result<Self, FolderError> {
        let failed = |cause| FolderError::Io { path: from.to_owned(), cause };
        let lock = File::open(from).map_err(failed)?;
        if !Self::has_data_at(from) {
            return Err(FolderError::NoData(from.to_owned()));
        }
        lock.try_lock_shared().map_err(|error| match error {
            TryLockError::WouldBlock => FolderError::InUse(from.to_owned()),
            TryLockError::Error(cause) => failed(cause),
        })?;
        close_to_other_users(&File::open(to).map_err(failed)?);
        copy_files(from, to, |name| name != RESERVE).map_err(|cause| FolderError::Uncopied {
            from: from.to_owned(),
            to: to.to_owned(),
            cause,
        })?;
        Self::open_as(to, None).map_err(|mut error| {
            if let FolderError::NewerFormat { path, .. }
            | FolderError::OlderFormat { path, .. }
            | FolderError::Unmigrated { path, .. } = &mut error
            {
                *path = from.to_owned();
            }
            error
        })
    }

    fn open_as(path: &Path, identity: Option<&Identity>) -> Result<Self, FolderError> {
        let failed = |cause| FolderError::Io { path: path.to_owned(), cause };
        small_file::create_folder(path).map_err(failed)?;
        if let Some(file) = sign_of_other_use(path).map_err(failed)? {
            return Err(FolderError::Unrelated { path: path.to_owned(), file });
        }
        let lock = File::open(path).map_err(failed)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => FolderError::InUse(path.to_owned()),
            TryLockError::Error(cause) => failed(cause),
        })?;
        // The last process may have ended between renaming a small file and syncing its name.
        lock.sync_all().map_err(failed)?;
        close_to_other_users(&lock);
        let mut folder = Self {
            path: path.to_owned(),
            salt: 0,
            replacing: Mutex::new(()),
            remembered: Mutex::default(),
            borrowed_bytes: Arc::default(),
            unreadable: Arc::default(),
            lock,
        };
        folder.salt = folder.establish(identity)?;
        if folder.store_owners().iter().any(|owner| *owner != folder.owner_name()) {
            return Err(FolderError::OtherStore(path.join(STORE)));
        }
        for name in files_in(path).map_err(failed)?.iter().filter(|name| name.ends_with(".state")) {
            let file = path.join(name);
            let found = small_file::read(&file).map_err(failed)?;
            folder.remembered().insert(file, found);
        }
        Ok(folder)
    }

    /// Like [`Self::open`], but a folder that holds no data yet is taken whoever had it, as if it were new.
    pub fn open_or_take_over(path: &Path, identity: &Identity) -> Result<Self, FolderError> {
        match Self::open(path, identity) {
            Err(FolderError::OtherCluster { .. } | FolderError::OtherNode { .. })
                if !Self::has_data_at(path) =>
            {
                forget_owner(path).map_err(|cause| FolderError::Io { path: path.to_owned(), cause })?;
                Self::open(path, identity)
            }
            opened => opened,
        }
    }

    /// For the log and the store alike.
    pub fn unreadable(&self) -> &UnreadablePolicy {
        &self.unreadable
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Reads what [`Self::replace_file`] last wrote under this name.
    pub fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, FolderError> {
        let path = self.state_path(name);
        let remembered = || self.remembered().get(&path).cloned().unwrap_or(Found::Missing);
        match small_file::read(&path).unwrap_or_else(|_| remembered()) {
            Found::Missing => Ok(None),
            Found::Damaged => Err(FolderError::Damaged(path)),
            Found::Intact(contents) => Ok(Some(contents)),
        }
    }

    /// Atomic, and durable when it returns.
    pub fn replace_file(&self, name: &str, contents: &[u8]) -> Result<(), FolderError> {
        let _one_at_a_time = self.replacing.lock();
        small_file::ensure_unmoved(&self.lock, &self.path).map_err(|cause| self.failed(cause))?;
        let path = self.state_path(name);
        small_file::replace(&path, contents).map_err(|cause| self.failed(cause))?;
        self.remembered().insert(path, Found::Intact(contents.to_vec()));
        Ok(())
    }

    fn remembered(&self) -> MutexGuard<'_, HashMap<PathBuf, Found>> {
        self.remembered.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Reads what [`Self::replace_mirrored`] last wrote under this name, or after a crash perhaps the time before.
    pub fn read_mirrored(&self, name: &str) -> Result<Option<Vec<u8>>, FolderError> {
        let copy = format!("{name}.copy");
        match [name, &copy].map(|name| self.read_file(name)) {
            [Ok(Some(contents)), _] | [_, Ok(Some(contents))] => Ok(Some(contents)),
            [Ok(None), Ok(None)] => Ok(None),
            [Err(error), _] | [_, Err(error)] => {
                small_file::piece_together(&[name, &copy].map(|name| self.state_path(name)))
                    .map(Some)
                    .ok_or(error)
            }
        }
    }

    /// For a file without which the folder is of no use.
    pub fn replace_mirrored(&self, name: &str, contents: &[u8]) -> Result<(), FolderError> {
        self.replace_file(name, contents)?;
        self.replace_file(&format!("{name}.copy"), contents)
    }

    /// Whether a log or a store has ever been opened here.
    pub fn has_data(&self) -> bool {
        Self::has_data_at(&self.path)
    }

    /// A disk that fails to say counts as having some, since a folder without any may be given a new identity.
    pub fn has_data_at(path: &Path) -> bool {
        [LOG, STORE].iter().any(|part| path.join(part).try_exists().unwrap_or_else(|it| is_unreadable(&it)))
    }

    /// Opens the object store, or an empty one if there is none. Call this before [`Self::open_log`].
    pub fn open_store(&self, options: StoreOptions) -> Result<ObjectStore, FolderError> {
        let mut log = self.log_disk()?;
        let disk = FileDisk::open(&self.path.join(STORE)).map_err(|cause| self.failed(cause))?;
        let has_store = ObjectStore::exists(&disk).map_err(|cause| self.failed(cause))?;
        if has_store && !Log::exists(&mut log)? || !has_store && Log::was_written(&mut log)? {
            Log::distrust(&mut log)?;
        } else if !has_store {
            Log::create(&mut log)?;
        }
        let store = ObjectStore::open(
            disk.with_policy(self.unreadable.clone()),
            options,
            self.borrowed_bytes.clone(),
        )?;
        if self.store_owners().is_empty() {
            let mark = self.path.join(STORE).join(self.owner_name());
            // On a full disk, the next start will do it.
            let _ = File::create(&mark).and_then(|_| small_file::sync_parent(&mark));
        }
        Ok(store)
    }

    pub fn stores_any_of(&self, shards: &[u32]) -> Result<bool, FolderError> {
        let files = files_in(&self.path.join(STORE)).map_err(|cause| self.failed(cause))?;
        Ok(files.iter().filter_map(|name| shard_of_file(name)).any(|shard| shards.contains(&shard)))
    }

    /// Makes a data folder inside this one, with the log and these shards of the store. Neither may be open.
    /// It is whole and durable once it has its name, which this returns.
    pub fn keep_copy_of(&self, shards: &[u32]) -> Result<PathBuf, FolderError> {
        let draft = self.path.join(format!("{KEPT_PREFIX}{}", small_file::DRAFT));
        let is_wanted = |name: &String| match shard_of_file(name) {
            Some(shard) => shards.contains(&shard),
            None => name != RESERVE,
        };
        let copy = || {
            copy_files(&self.path, &draft, is_wanted)?;
            let numbers = Vec::from_iter(shards.iter().flat_map(|shard| shard.to_le_bytes()));
            small_file::replace(&draft.join(format!("{KEPT_SHARDS}.state")), &numbers)?;
            let mut names = (1..).map(|number| self.path.join(format!("{KEPT_PREFIX}-{number}")));
            let kept = names.find(|name| !name.exists()).expect("there is no end of numbers");
            fs::rename(&draft, &kept)?;
            small_file::sync_parent(&kept).map(|()| kept)
        };
        let _ = fs::remove_dir_all(&draft);
        copy().map_err(|cause| {
            let _ = fs::remove_dir_all(&draft);
            self.failed(cause)
        })
    }

    /// The shards that this folder is for, if [`Self::keep_copy_of`] made it. The others look damaged in it.
    pub fn kept_shards(&self) -> Option<Vec<u32>> {
        let numbers = self.read_file(KEPT_SHARDS).ok()??;
        Some(numbers.as_chunks().0.iter().map(|number| u32::from_le_bytes(*number)).collect())
    }

    /// The folders that [`Self::keep_copy_of`] has made, and that are still here.
    pub fn kept_copies(&self) -> Result<Vec<PathBuf>, FolderError> {
        let number = |name: &str| name.strip_prefix(KEPT_PREFIX)?.strip_prefix('-')?.parse::<u64>().ok();
        let mut kept = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(|cause| self.failed(cause))? {
            let entry = entry.map_err(|cause| self.failed(cause))?;
            kept.extend(entry.file_name().to_str().and_then(number).map(|_| entry.path()));
        }
        kept.sort();
        Ok(kept)
    }

    pub fn damaged_files(&self) -> io::Result<Vec<PathBuf>> {
        let entries = fs::read_dir(self.path.join(LOG))?.chain(fs::read_dir(self.path.join(STORE))?);
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|it| it == "damaged"));
        Ok(paths)
    }

    /// A number that stays the same until the folder is copied, or a copy is put back over it. `chown` changes it too.
    ///
    /// It is the time at which the identity file's inode last changed, which no copy can keep. A tool that skips that
    /// file for being the same does so by keeping the times of files, and the log's tail then shows that it was here.
    pub fn files_id(&self) -> Result<u64, FolderError> {
        let nanos = |seconds: i64, nanos: i64| {
            (seconds as u64).wrapping_mul(1_000_000_000).wrapping_add(nanos as u64)
        };
        let changed = |file: &Metadata| nanos(file.ctime(), file.ctime_nsec());
        let was_backdated = |file: Metadata| {
            changed(&file).abs_diff(nanos(file.mtime(), file.mtime_nsec())) > TIMES_ALIKE_NANOS
        };
        let id = || {
            let identity = File::open(self.path.join(IDENTITY_FILES[0]))?;
            if fs::metadata(self.path.join(LOG).join(TAIL)).is_ok_and(was_backdated) {
                // The tail is about to be written again, and will then show nothing.
                identity.set_modified(SystemTime::now())?;
                identity.sync_all()?;
            }
            Ok(changed(&identity.metadata()?))
        };
        id().map_err(|cause| self.failed(cause))
    }

    /// A store's rows do not say whose they are, and another cluster's would spread from here to every replica.
    /// The log needs no such mark, since its checksums are salted.
    fn owner_name(&self) -> String {
        format!("{OWNER_PREFIX}{:016x}", self.salt)
    }

    fn store_owners(&self) -> Vec<String> {
        let entries = fs::read_dir(self.path.join(STORE)).into_iter().flatten().flatten();
        let names = entries.map(|entry| entry.file_name().to_string_lossy().into_owned());
        names.filter(|name| name.starts_with(OWNER_PREFIX)).collect()
    }

    /// Recovers the log, showing `visit` each batch, oldest first.
    pub fn open_log(
        &self,
        options: LogOptions,
        visit: &mut dyn FnMut(Reading, &[u8]),
    ) -> Result<(Log<FileDisk>, Recovery), FolderError> {
        Ok(Log::recover(self.log_disk()?, LogOptions { salt: self.salt, ..options }, visit)?)
    }

    /// Checks the folder's identity, or writes it if the folder is new. Returns the log's salt.
    fn establish(&self, wanted: Option<&Identity>) -> Result<u64, FolderError> {
        let mut intact = None;
        let mut to_write = Vec::new();
        let copies = IDENTITY_FILES.map(|name| self.path.join(name));
        for path in &copies {
            match small_file::read(path).map_err(|cause| self.failed(cause))? {
                Found::Intact(text) => intact = intact.or(Some(text)),
                Found::Missing | Found::Damaged => to_write.push(path),
            }
        }
        let text = match intact.or_else(|| small_file::piece_together(&copies)) {
            Some(text) => text,
            None if self.has_data() => {
                return Err(FolderError::Unidentified(self.path.clone()));
            }
            None => {
                let wanted = wanted.ok_or_else(|| FolderError::NoData(self.path.clone()))?;
                let (Identity { cluster, node }, salt) = (wanted, rand::random::<u64>());
                format!("format {FORMAT}\ncluster {cluster:?}\nnode {node:?}\nsalt {salt}").into_bytes()
            }
        };
        let salt = self.check_identity(&String::from_utf8_lossy(&text), wanted)?;
        for path in to_write {
            small_file::replace(path, &text).map_err(|cause| self.failed(cause))?;
        }
        Ok(salt)
    }

    fn check_identity(&self, text: &str, wanted: Option<&Identity>) -> Result<u64, FolderError> {
        let path = self.path.clone();
        let unidentified = || FolderError::Unidentified(self.path.clone());
        let field = |name: &str| {
            text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')).ok_or_else(unidentified)
        };
        let found = field("format")?.parse().map_err(|_| unidentified())?;
        if found > FORMAT {
            return Err(FolderError::NewerFormat { path, found });
        }
        if found < OLDEST_MIGRATED_FORMAT {
            return Err(FolderError::OlderFormat { path, found });
        }
        if found < FORMAT {
            return Err(FolderError::Unmigrated { path, found });
        }
        let salt = field("salt")?.parse().map_err(|_| unidentified());
        let Some(wanted) = wanted else { return salt };
        let (found, cluster) = (field("cluster")?.to_owned(), format!("{:?}", wanted.cluster));
        if found != cluster {
            return Err(FolderError::OtherCluster { path, found, wanted: cluster });
        }
        let (found, node) = (field("node")?.to_owned(), format!("{:?}", wanted.node));
        if found != node {
            return Err(FolderError::OtherNode { path, found, wanted: node });
        }
        salt
    }

    fn log_disk(&self) -> Result<FileDisk, FolderError> {
        let disk = FileDisk::open(&self.path.join(LOG)).map_err(|cause| self.failed(cause))?;
        Ok(disk.counting_as_free(self.borrowed_bytes.clone()).with_policy(self.unreadable.clone()))
    }

    fn state_path(&self, name: &str) -> PathBuf {
        self.path.join(format!("{name}.state"))
    }

    fn failed(&self, cause: io::Error) -> FolderError {
        FolderError::Io { path: self.path.clone(), cause }
    }
}

/// Of a data folder, durably.
fn copy_files(from: &Path, to: &Path, is_wanted: impl Fn(&String) -> bool) -> io::Result<()> {
    for part in [LOG, STORE, ""] {
        let (from, to) = (from.join(part), to.join(part));
        for name in files_in(&from)?.into_iter().filter(&is_wanted) {
            fs::create_dir_all(&to)?;
            // Not `fs::copy`, which would make the copy of a read-only folder read-only too.
            let mut copy = File::create(to.join(&name))?;
            io::copy(&mut File::open(from.join(&name))?, &mut copy)?;
            copy.sync_all()?;
        }
        if to.exists() {
            File::open(&to)?.sync_all()?;
        }
    }
    Ok(())
}

/// A missing folder has none.
fn files_in(path: &Path) -> io::Result<Vec<String>> {
    if !path.try_exists()? {
        return Ok(Vec::new());
    }
    let mut files = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        match fs::metadata(entry.path()) {
            Ok(about) if about.is_file() => files.extend(entry.file_name().into_string()),
            Err(error) if is_unreadable(&error) => return Err(error),
            _ => {}
        }
    }
    Ok(files)
}

/// The small files go first, so that no crash leaves them to a new owner.
fn forget_owner(path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        let file = entry?.path();
        if file.extension().is_some_and(|extension| extension == "state") {
            fs::remove_file(file)?;
        }
    }
    File::open(path)?.sync_all()?;
    IDENTITY_FILES
        .iter()
        .map(|name| path.join(name))
        .filter(|file| file.exists())
        .try_for_each(fs::remove_file)
}

/// A file that shows a folder to be somebody else's. Once a node has taken a folder, anything may be kept there.
fn sign_of_other_use(path: &Path) -> io::Result<Option<OsString>> {
    let names: Vec<_> = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
    if names.iter().any(|name| IDENTITY_FILES.iter().any(|identity| name == identity)) {
        return Ok(None);
    }
    let is_foreign = |name: &OsString| {
        let name = name.to_string_lossy();
        let name = name.trim_end_matches(small_file::DRAFT);
        let is_ours =
            [LOG, STORE].contains(&name) || IDENTITY_FILES.contains(&name) || name.ends_with(".state");
        // File systems put these on a new volume.
        !is_ours && name != "lost+found" && !name.starts_with('.')
    };
    Ok(names.into_iter().filter(is_foreign).min())
}

#[test]
fn a_folder_is_free_at_once_though_a_child_process_has_inherited_its_lock() {
    let temporary = tempfile::tempdir().unwrap();
    let identity = Identity { cluster: "demo".into(), node: "west-1".into() };
    let folder = DataFolder::open(temporary.path(), &identity).unwrap();
    let _inherited = folder.lock.try_clone().unwrap();
    drop(folder);
    assert!(DataFolder::open(temporary.path(), &identity).is_ok());
}
