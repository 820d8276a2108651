//! The names and sketches of the files in ignored directories, which no scan enters.
//!
//! A file that is moved out of one and then saved has a new inode. Only its absence from the
//! directory tells it from a new file. Builds remove ignored files all the time, so only a new file
//! that resembles a removed one counts as that one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::Capture;
use super::sketches::{ContentHashes, Sketch};
use crate::clock::get_time_ms;
use crate::disk::handle::Metadata;
use crate::disk::join_path;
use crate::disk::scan::Scan;
use crate::error::Result;

const INVENTORY_KEY: &str = "ignored_inventory";
/// These bound what the inventory adds to each full scan. The ignored directories share them equally.
const MAX_DIRECTORY_COUNT: usize = 256;
const MAX_NAME_COUNT: usize = 2048;
/// A younger file is known only by its name, because a generator may be staging it.
const MIN_FILE_AGE_MS: u64 = 1000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Listing {
    /// 0 if the directory must be listed again.
    fingerprint: u64,
    files: BTreeMap<String, Sketch>,
    subdirectories: Vec<String>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct IgnoredInventory {
    roots: BTreeSet<String>,
    listings: BTreeMap<String, Listing>,
}

/// The name and sketch of each file that has left an ignored directory.
pub(super) struct RemovedFiles(Vec<(String, Sketch)>);

impl RemovedFiles {
    /// Returns whether one of them has the name of the file at `path`, or similar content. One that
    /// cannot be read may be any.
    pub fn may_include(&self, path: &Path) -> bool {
        if self.0.is_empty() {
            return false;
        }
        let Ok(content) = ContentHashes::read(path) else {
            return true;
        };
        (self.0.iter()).any(|(name, sketch)| path.ends_with(name) || content.resembles(sketch))
    }
}

/// Returns `None` for a directory that is absent or cannot be read.
fn read_listing(path: &Path, old: Option<&Listing>, max_name_count: usize) -> Option<Listing> {
    let metadata = Metadata::read(path).ok().filter(Metadata::is_directory)?;
    let fingerprint = metadata.get_stable_fingerprint(get_time_ms()).0;
    if let Some(old) = old.filter(|old| fingerprint != 0 && old.fingerprint == fingerprint) {
        return Some(old.clone());
    }
    let mut listing = Listing {
        fingerprint,
        ..Listing::default()
    };
    for entry in fs::read_dir(path).ok()?.flatten().take(max_name_count) {
        let (Ok(name), Ok(metadata)) = (entry.file_name().into_string(), entry.metadata()) else {
            continue;
        };
        if metadata.is_dir() {
            listing.subdirectories.push(name);
        } else {
            let old = old.and_then(|old| old.files.get(&name));
            let change_time_ms = metadata.ctime() * 1000 + metadata.ctime_nsec() / 1_000_000;
            if old.is_none_or(|old| *old == Sketch::default())
                && change_time_ms.abs_diff(get_time_ms() as i64) < MIN_FILE_AGE_MS
            {
                listing.fingerprint = 0;
                listing.files.insert(name, Sketch::default());
                continue;
            }
            let sketch = Sketch::update(old, &entry.path(), &metadata);
            listing.files.insert(name, sketch);
        }
    }
    listing.subdirectories.sort_unstable();
    Some(listing)
}

impl IgnoredInventory {
    /// Adds the listings of `directory`, breadth first, up to one of `share_count` shares of the limits.
    fn add_tree(&mut self, root: &Path, directory: &str, old: &Self, share_count: usize) {
        let mut pending_paths = VecDeque::from([directory.to_owned()]);
        let mut name_count = MAX_NAME_COUNT / share_count;
        for _ in 0..MAX_DIRECTORY_COUNT / share_count {
            let Some(path) = pending_paths.pop_front().filter(|_| name_count > 0) else {
                return;
            };
            if let Some(listing) =
                read_listing(&root.join(&path), old.listings.get(&path), name_count)
            {
                name_count =
                    name_count.saturating_sub(listing.files.len() + listing.subdirectories.len());
                pending_paths.extend(
                    listing
                        .subdirectories
                        .iter()
                        .map(|name| join_path(&path, name)),
                );
                self.listings.insert(path, listing);
            }
        }
    }

    /// Returns the current state of the directories of this inventory.
    pub fn refresh(&self, root: &Path) -> Self {
        let mut inventory = Self::default();
        inventory.add_roots(root, &self.roots, self);
        inventory
    }

    /// Follows the directories that `scan` has started or ceased to ignore.
    pub fn update_roots(&mut self, root: &Path, scan: &Scan) {
        let mut roots = &self.roots
            | &BTreeSet::from_iter(
                scan.ignored_paths
                    .iter()
                    .filter(|path| is_directory(root, path))
                    .cloned(),
            );
        roots.retain(|path| !scan.records.contains_key(path));
        if roots != self.roots {
            let old = std::mem::take(self);
            self.add_roots(root, &roots, &old);
        }
    }

    fn add_roots(&mut self, root: &Path, paths: &BTreeSet<String>, old: &Self) {
        let mut paths = Vec::from_iter(paths);
        paths.sort_by_key(|path| path.matches('/').count());
        let directories = paths.into_iter().filter(|path| is_directory(root, path));
        let directories = Vec::from_iter(directories.take(MAX_DIRECTORY_COUNT));
        for path in &directories {
            self.add_tree(root, path, old, directories.len());
            self.roots.insert((*path).clone());
        }
    }

    pub fn list_removed_files(&self, root: &Path) -> RemovedFiles {
        let mut files = Vec::new();
        for (path, listing) in &self.listings {
            let directory = root.join(path);
            if Metadata::read(&directory)
                .is_ok_and(|metadata| metadata.get_fingerprint().0 == listing.fingerprint)
            {
                continue;
            }
            let removed = (listing.files.iter())
                .filter(|(name, _)| directory.join(name).symlink_metadata().is_err());
            files.extend(removed.map(|(name, sketch)| (name.clone(), sketch.clone())));
        }
        RemovedFiles(files)
    }
}

fn is_directory(root: &Path, path: &str) -> bool {
    (root.join(path).symlink_metadata()).is_ok_and(|metadata| metadata.is_dir())
}

impl Capture {
    pub(super) fn load_ignored_inventory(&self) -> Result<IgnoredInventory> {
        Ok(self.database.get_value(INVENTORY_KEY)?.unwrap_or_default())
    }

    pub(super) fn save_ignored_inventory(&self, inventory: &IgnoredInventory) -> Result<()> {
        self.database.set_value(INVENTORY_KEY, inventory)
    }
}
