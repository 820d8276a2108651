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
use super::sketches::{MAX_FILTERED_BYTES, Sketch, WindowFilter};
use crate::clock::get_time_ms;
use crate::disk::handle::{Metadata, get_time_resolution_ms};
use crate::disk::scan::Scan;
use crate::disk::{join_path, split_path};
use crate::error::Result;

const INVENTORY_KEY: &str = "ignored_inventory";
/// These bound what the inventory adds to each full scan. The ignored directories share them equally.
const MAX_DIRECTORY_COUNT: usize = 256;
const MAX_NAME_COUNT: usize = 2048;
/// The total size of the files that have a filter.
const MAX_TOTAL_FILTERED_BYTES: u64 = 16 << 20;
/// Only the name of a younger file makes a new file suspect, because a generator may be staging it.
const MIN_FILE_AGE_MS: u64 = 1000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Listing {
    /// 0 if the directory must be listed again.
    fingerprint: u64,
    files: BTreeMap<String, Sketch>,
    subdirectories: Vec<String>,
    /// The files that have not yet been unchanged for [`MIN_FILE_AGE_MS`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    young_names: BTreeSet<String>,
    /// The filters of the files that were read again, which are not saved yet.
    #[serde(skip)]
    new_filters: BTreeMap<String, Option<WindowFilter>>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct IgnoredInventory {
    roots: BTreeSet<String>,
    listings: BTreeMap<String, Listing>,
}

/// A file that has left an ignored directory.
pub(super) struct RemovedFile {
    pub path: String,
    pub sketch: Sketch,
    pub may_be_staged: bool,
    /// `None` if the file has none, or it is not loaded.
    pub filter: Option<WindowFilter>,
}

impl RemovedFile {
    pub fn has_name_of(&self, path: &str) -> bool {
        split_path(&self.path).1 == split_path(path).1
    }
}

fn format_filter_key(path: &str) -> String {
    format!("ignored_filter/{path}")
}

impl Listing {
    /// Adds the file `name` of `directory`. A filter takes its size from `filter_budget_bytes`.
    fn add_file(
        &mut self,
        directory: &Path,
        (name, metadata): (String, fs::Metadata),
        old: Option<&Self>,
        filter_budget_bytes: &mut u64,
    ) {
        let old_sketch = old.and_then(|old| old.files.get(&name));
        let change_time_ms = metadata.ctime() * 1000 + metadata.ctime_nsec() / 1_000_000;
        let age_ms = change_time_ms.abs_diff(get_time_ms() as i64);
        if age_ms < MIN_FILE_AGE_MS
            && (old_sketch.is_none() || old.is_some_and(|old| old.young_names.contains(&name)))
        {
            self.young_names.insert(name.clone());
        }
        let needs_filter = metadata.len() <= MAX_FILTERED_BYTES.min(*filter_budget_bytes);
        *filter_budget_bytes -= if needs_filter { metadata.len() } else { 0 };
        if let Some(sketch) = old_sketch.filter(|sketch| sketch.is_current(&metadata)) {
            let new_filter = old.and_then(|old| old.new_filters.get(&name));
            (self.new_filters).extend(new_filter.map(|filter| (name.clone(), filter.clone())));
            self.files.insert(name, sketch.clone());
            return;
        }
        let is_stable = age_ms > get_time_resolution_ms(metadata.ctime_nsec() == 0);
        let (sketch, filter) =
            Sketch::read(&directory.join(&name), &metadata, needs_filter, is_stable);
        self.new_filters.insert(name.clone(), filter);
        self.files.insert(name, sketch);
    }
}

/// Returns `None` for a directory that is absent or cannot be read.
fn read_listing(
    path: &Path,
    old: Option<&Listing>,
    max_name_count: usize,
    filter_budget_bytes: &mut u64,
) -> Option<Listing> {
    let metadata = Metadata::read(path).ok().filter(Metadata::is_directory)?;
    let mut listing = Listing {
        fingerprint: metadata.get_stable_fingerprint(get_time_ms()).0,
        ..Listing::default()
    };
    // A write in place does not change the directory, so each file is inspected in any case.
    let mut files = Vec::new();
    if let Some(old) =
        old.filter(|old| old.fingerprint != 0 && old.fingerprint == listing.fingerprint)
    {
        listing.subdirectories.clone_from(&old.subdirectories);
        for name in old.files.keys() {
            match path.join(name).symlink_metadata() {
                Ok(metadata) => files.push((name.clone(), metadata)),
                Err(_) => listing.fingerprint = 0,
            }
        }
    } else {
        for entry in fs::read_dir(path).ok()?.flatten().take(max_name_count) {
            match (entry.file_name().into_string(), entry.metadata()) {
                (Ok(name), Ok(metadata)) if metadata.is_dir() => listing.subdirectories.push(name),
                (Ok(name), Ok(metadata)) => files.push((name, metadata)),
                _ => {}
            }
        }
        listing.subdirectories.sort_unstable();
    }
    for file in files {
        listing.add_file(path, file, old, filter_budget_bytes);
    }
    Some(listing)
}

impl IgnoredInventory {
    /// Adds the listings of `directory`, breadth first, up to one of `share_count` shares of the limits.
    fn add_tree(&mut self, root: &Path, directory: &str, old: &Self, share_count: usize) {
        let mut pending_paths = VecDeque::from([directory.to_owned()]);
        let mut name_count = MAX_NAME_COUNT / share_count;
        let mut filter_budget_bytes = MAX_TOTAL_FILTERED_BYTES / share_count as u64;
        for _ in 0..MAX_DIRECTORY_COUNT / share_count {
            let Some(path) = pending_paths.pop_front().filter(|_| name_count > 0) else {
                return;
            };
            if let Some(listing) = read_listing(
                &root.join(&path),
                old.listings.get(&path),
                name_count,
                &mut filter_budget_bytes,
            ) {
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

    pub fn list_removed_files(&self, root: &Path) -> Vec<RemovedFile> {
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
            files.extend(removed.map(|(name, sketch)| RemovedFile {
                path: join_path(path, name),
                sketch: sketch.clone(),
                may_be_staged: listing.young_names.contains(name),
                filter: None,
            }));
        }
        files
    }
}

fn is_directory(root: &Path, path: &str) -> bool {
    (root.join(path).symlink_metadata()).is_ok_and(|metadata| metadata.is_dir())
}

impl Capture {
    pub(super) fn load_ignored_inventory(&self) -> Result<IgnoredInventory> {
        Ok(self.database.get_value(INVENTORY_KEY)?.unwrap_or_default())
    }

    pub(super) fn load_window_filter(&self, path: &str) -> Result<Option<WindowFilter>> {
        Ok((self.database.get_bytes(&format_filter_key(path))?).map(WindowFilter))
    }

    /// Call this inside a database transaction.
    pub(super) fn save_ignored_inventory(&self, inventory: &IgnoredInventory) -> Result<()> {
        for (directory, old) in self.load_ignored_inventory()?.listings {
            let new = inventory.listings.get(&directory);
            for name in old.files.keys() {
                if new.is_none_or(|new| !new.files.contains_key(name)) {
                    (self.database)
                        .remove_value(&format_filter_key(&join_path(&directory, name)))?;
                }
            }
        }
        for (directory, listing) in &inventory.listings {
            for (name, filter) in &listing.new_filters {
                let key = format_filter_key(&join_path(directory, name));
                match filter {
                    Some(filter) => self.database.set_bytes(&key, filter.0.clone())?,
                    None => self.database.remove_value(&key)?,
                }
            }
        }
        self.database.set_value(INVENTORY_KEY, inventory)
    }
}
