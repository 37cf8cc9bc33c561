//! The old data folders: whose they are, and whether they are all there. Nothing here writes to them.
//!
//! The structs are those of formats 2 and 3, as far as the fields that are needed. They must not follow today's.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use trellis_backup::OLDER_FORMATS;
use xxhash_rust::xxh3::xxh3_64;

/// A line with the checksum ends each small file.
const TRAILER_BYTES: usize = 18;

#[derive(Clone, Deserialize)]
pub struct Member {
    pub name: String,
    pub region: String,
    _http: String,
    _grpc: String,
    pub peer: String,
}

#[derive(Deserialize)]
pub struct Map {
    id: u128,
    pub shards: u32,
    _founders: Vec<(String, String)>,
    _disks: Vec<u64>,
    _backup: Option<(u128, u128)>,
    epoch: u64,
    pub regions: Vec<String>,
    pub members: BTreeMap<u16, Member>,
}

#[derive(Deserialize)]
enum History<'a> {
    Blank,
    Restored,
    Member { node: u16, _is_founding: bool, map: &'a [u8] },
}

pub struct Folder {
    pub path: PathBuf,
    pub cluster: String,
    pub name: String,
    pub node: u16,
    pub map: Map,
    /// Keeps a node from starting on it.
    _lock: File,
}

/// At least one, all of one cluster, and each of another of its members.
pub struct Folders(Vec<Folder>);

impl Folders {
    pub fn open(sources: &[PathBuf]) -> Result<Self> {
        let mut paths = BTreeSet::new();
        for source in sources {
            match source.join("demo.toml").exists() {
                true => paths.extend(entries(source)?.into_iter().filter(|it| it.join("store").is_dir())),
                false => _ = paths.insert(source.clone()),
            }
        }
        let open =
            |path: &PathBuf| Folder::open(path).with_context(|| format!("cannot migrate {}", path.display()));
        let folders = Self(paths.iter().map(open).collect::<Result<_>>()?);
        let (first, mut by_node) = (folders.0.first().context("the demo has no data")?, BTreeMap::new());
        for Folder { path, map, node, .. } in folders.iter() {
            let path = path.display();
            ensure!(map.id == first.map.id, "{path} is of another cluster than {}", first.path.display());
            if let Some(other) = by_node.insert(node, path.to_string()) {
                bail!("{other} and {path} are of the same node; give only the one on which it last ran");
            }
        }
        for Folder { path, node, .. } in folders.iter() {
            ensure!(
                folders.map().members.contains_key(node),
                "{} is of a node that was removed or replaced; leave it out, \
                 after running it with the old cluster if it has edits to hand over",
                path.display()
            );
        }
        Ok(folders)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Folder> {
        self.0.iter()
    }

    /// The latest that any of them has.
    pub fn map(&self) -> &Map {
        self.iter().map(|folder| &folder.map).max_by_key(|map| map.epoch).expect("there is a folder")
    }

    pub fn missing_members(&self) -> impl Iterator<Item = &Member> {
        let members = self.map().members.iter();
        members.filter(|(node, _)| self.iter().all(|it| it.node != **node)).map(|(_, member)| member)
    }

    /// What a backup of these folders is sure to leave out: its region, and the reason.
    pub fn gaps(&self) -> Result<Vec<(String, String)>> {
        let missing = |it: &Member| (it.region.clone(), format!("the folder of {} is missing", it.name));
        let mut gaps = Vec::from_iter(self.missing_members().map(missing));
        for folder in self.iter() {
            for kept in entries(&folder.path)?.into_iter().filter(|it| is_given_up(it)) {
                let reason = format!("{} has shards that `trellis accept-loss` set aside", kept.display());
                gaps.push((self.map().members[&folder.node].region.clone(), reason));
            }
        }
        Ok(gaps)
    }
}

impl Folder {
    fn open(path: &Path) -> Result<Self> {
        let lock = File::open(path)?;
        lock.try_lock_shared().ok().context("a node is running on it; stop that node")?;
        let identity = read_intact(path, ["identity", "identity.copy"])
            .context("it is no data folder, demo or backup, or its `identity` is damaged")?;
        let identity = String::from_utf8(identity)?;
        let field = |name: &str| {
            let value = identity.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
            value.map(|it| it.trim_matches('"').to_owned()).context("its `identity` is damaged")
        };
        let format = field("format")?.parse()?;
        ensure!(OLDER_FORMATS.contains(&format), "it has format {format}, and only 2 and 3 are migrated");
        let membership = read_intact(path, ["membership.state", "membership.copy.state"])
            .context("membership.state and its copy are missing or damaged")?;
        let (_disk, History::Member { node, map, .. }): (u64, _) = postcard::from_bytes(&membership)? else {
            bail!(
                "it has never been part of a cluster; leave it out, or migrate the backup that it was restored from"
            )
        };
        let map = postcard::from_bytes(&zstd::decode_all(map)?)?;
        Ok(Self {
            path: path.into(),
            cluster: field("cluster")?,
            name: field("node")?,
            node,
            map,
            _lock: lock,
        })
    }

    pub fn copy_to(&self, copy: &Path) -> Result<()> {
        copy_tree(&self.path, copy)
            .with_context(|| format!("cannot copy {} to {}", self.path.display(), copy.display()))
    }
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        // Not `fs::copy`, which would make the copy of a read-only snapshot read-only too.
        return io::copy(&mut File::open(from)?, &mut File::create(to)?).map(drop);
    }
    fs::create_dir(to)?;
    let mut wanted = entries(from)?.into_iter().filter(|it| !is_given_up(it) && !it.ends_with("lost+found"));
    wanted.try_for_each(|entry| copy_tree(&entry, &to.join(entry.file_name().unwrap_or_default())))
}

fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

fn is_given_up(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"given-up"))
}

fn read_intact(folder: &Path, copies: [&str; 2]) -> Option<Vec<u8>> {
    copies.iter().find_map(|name| {
        let mut contents = fs::read(folder.join(name)).ok()?;
        let trailer = contents.split_off(contents.len().checked_sub(TRAILER_BYTES)?);
        (trailer == format!("\n{:016x}\n", xxh3_64(&contents)).as_bytes()).then_some(contents)
    })
}
