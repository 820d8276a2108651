//! A file system with a page cache, which loses what a real one may lose.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::rngs::StdRng;

const PAGE_BYTES: usize = 128;

#[derive(Default)]
pub struct Inode {
    pub cached: Vec<u8>,
    durable: Vec<u8>,
    dirty_pages: BTreeSet<usize>,
    /// Pages whose first write failed. Their blocks stay unallocated, whatever is written later.
    unallocated_pages: BTreeSet<usize>,
    pub error_count: u32,
    /// A descriptor that is opened now does not report these errors.
    pub reported_error_count: u32,
    /// The process and the descriptor that hold the advisory lock.
    pub lock_holder: Option<(usize, u64)>,
    pub shared_lock_holders: Vec<(usize, u64)>,
}

impl Inode {
    pub fn write_at(&mut self, bytes: &[u8], offset: usize) {
        let end = offset + bytes.len();
        if !bytes.is_empty() {
            self.cached.resize(self.cached.len().max(end), 0);
            self.cached[offset..end].copy_from_slice(bytes);
            (self.dirty_pages).extend(offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES));
        }
    }

    /// Marks all pages as clean, and writes those for which `is_written` returns true.
    pub fn write_back(&mut self, mut is_written: impl FnMut() -> bool) {
        let old_length = self.durable.len();
        self.durable.resize(self.cached.len(), 0);
        for page in std::mem::take(&mut self.dirty_pages) {
            let range = page * PAGE_BYTES..self.cached.len().min((page + 1) * PAGE_BYTES);
            if is_written() && !self.unallocated_pages.contains(&page) {
                self.durable[range.clone()].copy_from_slice(&self.cached[range]);
            } else if range.start >= old_length {
                self.unallocated_pages.insert(page);
            }
        }
    }

    pub fn fail_write_back(&mut self, random: &mut StdRng) {
        self.write_back(|| random.random_ratio(1, 3));
        self.error_count += 1;
        if random.random_ratio(1, 4) {
            self.cached.clone_from(&self.durable);
        }
    }
}

#[derive(Default)]
pub struct FileSystem {
    pub inodes: Vec<Inode>,
    pub names: BTreeMap<PathBuf, usize>,
    durable_names: BTreeMap<PathBuf, usize>,
}

impl FileSystem {
    pub fn sync_names(&mut self, mut is_synced: impl FnMut(&Path) -> bool) {
        let paths = self.names.keys().chain(self.durable_names.keys());
        for path in BTreeSet::from_iter(paths.cloned()) {
            match self.names.get(&path) {
                _ if !is_synced(&path) => None,
                Some(&inode) => self.durable_names.insert(path, inode),
                None => self.durable_names.remove(&path),
            };
        }
    }

    /// Keeps a random part of what was not synced.
    pub fn lose_power(&mut self, random: &mut StdRng) {
        self.sync_names(|_| random.random());
        self.names.clone_from(&self.durable_names);
        for inode in &mut self.inodes {
            if random.random() {
                inode.write_back(|| random.random());
            }
            *inode = Inode {
                cached: inode.durable.clone(),
                durable: std::mem::take(&mut inode.durable),
                ..Inode::default()
            };
        }
    }
}
