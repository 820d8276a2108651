//! Temporary stores, which keep their files in memory while the disk lacks space.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};

use super::disk::{Disk, DiskFile, LinkState, OpenMode, SystemDisk, ignore_not_found};
use super::error::Result;
use super::{Store, TUNING};

/// Returns whether a further number of bytes may be written to the disk.
pub type SpaceCheck = Arc<dyn Fn(u64) -> bool + Send + Sync>;

/// `Some` once the content has moved to memory. The empty file still provides the name and the locks.
type Content = Arc<RwLock<Option<Vec<u8>>>>;

impl Store {
    /// As [`Self::open`], but a file moves to memory when `has_space` refuses a write to it. So the
    /// store is not durable, and only this handle and its clones may use `directory`.
    pub fn open_temporary(directory: &Path, thread: &str, has_space: SpaceCheck) -> Result<Self> {
        let directory = Self::open(directory, thread)?.get_directory().to_owned();
        let disk = TemporaryDisk {
            has_space,
            contents: Mutex::default(),
        };
        Self::open_on_disk(Arc::new(disk), directory, TUNING)
    }
}

struct TemporaryDisk {
    has_space: SpaceCheck,
    /// By inode number, for the files that have a name.
    contents: Mutex<HashMap<u64, Content>>,
}

impl TemporaryDisk {
    /// Runs `unlink`, which takes the name `path` from its file.
    fn remove_name(&self, path: &Path, unlink: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut contents = self.contents.lock();
        let metadata = ignore_not_found(path.metadata())?;
        unlink()?;
        if let Some(metadata) = metadata.filter(|metadata| metadata.nlink() == 1) {
            contents.remove(&metadata.ino());
        }
        Ok(())
    }
}

impl Disk for TemporaryDisk {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>> {
        let mut contents = self.contents.lock();
        let file = SystemDisk::open_file(path, mode)?;
        let content = contents.entry(file.metadata()?.ino()).or_default().clone();
        Ok(Arc::new(TemporaryFile {
            file,
            content,
            has_space: self.has_space.clone(),
        }))
    }

    fn list_names(&self, directory: &Path) -> io::Result<Vec<String>> {
        SystemDisk.list_names(directory)
    }

    fn link(&self, source: &Path, target: &Path) -> io::Result<()> {
        SystemDisk.link(source, target)
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.remove_name(target, || SystemDisk.rename(source, target))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.remove_name(path, || SystemDisk.remove(path))
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        SystemDisk.sync_directory(directory)
    }

    fn sleep(&self, duration: Duration) {
        SystemDisk.sleep(duration);
    }

    fn generate_id(&self) -> u64 {
        SystemDisk.generate_id()
    }

    fn has_cache_space(&self) -> bool {
        (self.has_space)(0)
            && self
                .contents
                .lock()
                .values()
                .all(|content| content.read().is_none())
    }
}

struct TemporaryFile {
    file: std::fs::File,
    content: Content,
    has_space: SpaceCheck,
}

impl TemporaryFile {
    /// Writes at `offset`, or else appends. Returns the offset of the end of `bytes`.
    fn write_bytes(&self, bytes: &[u8], offset: Option<u64>) -> io::Result<u64> {
        let mut content = self.content.write();
        if content.is_none() && !(self.has_space)(bytes.len() as u64) {
            let mut stored = vec![0; self.file.get_length()? as usize];
            self.file.read_at(&mut stored, 0)?;
            self.file.set_len(0)?;
            *content = Some(stored);
        }
        match (&mut *content, offset) {
            (None, None) => self.file.append(bytes),
            (None, Some(offset)) => self
                .file
                .write_at(bytes, offset)
                .map(|()| offset + bytes.len() as u64),
            (Some(content), _) => {
                let start = offset.map_or(content.len(), |offset| offset as usize);
                let end = start + bytes.len();
                content.resize(end.max(content.len()), 0);
                content[start..end].copy_from_slice(bytes);
                Ok(end as u64)
            }
        }
    }
}

impl DiskFile for TemporaryFile {
    fn get_length(&self) -> io::Result<u64> {
        match &*self.content.read() {
            Some(content) => Ok(content.len() as u64),
            None => self.file.get_length(),
        }
    }

    fn get_link_state(&self, path: &Path) -> io::Result<LinkState> {
        self.file.get_link_state(path)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match &*self.content.read() {
            Some(content) => io::Read::read_exact(
                &mut content.get(offset as usize..).unwrap_or_default(),
                buffer,
            ),
            None => self.file.read_at(buffer, offset),
        }
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_bytes(bytes, Some(offset)).map(drop)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        self.write_bytes(bytes, None)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn try_lock(&self) -> io::Result<bool> {
        DiskFile::try_lock(&self.file)
    }

    fn try_lock_shared(&self) -> io::Result<bool> {
        DiskFile::try_lock_shared(&self.file)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use bytes::Bytes;
    use cdg_delta::BlobId;

    use super::*;
    use crate::Batch;

    #[test]
    fn writes_beyond_the_free_space_stay_readable_and_off_the_disk() {
        const FREE_BYTES: u64 = 500_000;
        let (directory, written_bytes) = (tempfile::tempdir().unwrap(), AtomicU64::new(0));
        let has_space =
            move |count| written_bytes.fetch_add(count, Ordering::Relaxed) + count <= FREE_BYTES;
        let store =
            Store::open_temporary(directory.path(), "project/thread", Arc::new(has_space)).unwrap();
        let blobs = Vec::from_iter((0..40).map(|index| {
            let mut content = vec![0; 3000 * usize::from(index)];
            blake3::Hasher::new()
                .update(&[index])
                .finalize_xof()
                .fill(&mut content);
            (BlobId::compute(&content), Bytes::from(content))
        }));
        for blob in &blobs {
            store
                .commit(Batch {
                    blobs: vec![blob.clone()],
                    ..Batch::default()
                })
                .unwrap();
        }
        store
            .commit(Batch {
                erased_blobs: vec![blobs[39].0],
                ..Batch::default()
            })
            .unwrap();
        store.finish_erasure().unwrap();
        store.seal().unwrap();
        for (id, content) in &blobs[..39] {
            assert!(store.read_blob(*id).unwrap().as_ref() == Some(content));
        }
        let entries = ["", "data"]
            .into_iter()
            .flat_map(|name| directory.path().join(name).read_dir().unwrap());
        let stored_bytes: u64 = entries
            .map(|entry| entry.unwrap().metadata().unwrap().len())
            .sum();
        assert!(stored_bytes < FREE_BYTES + 50_000, "{stored_bytes}");
    }
}
