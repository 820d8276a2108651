//! Tests of an append that reports an error although it has written its record.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cdg_delta::BlobId;

use super::disk::{Disk, DiskFile, LinkState, OpenMode, SystemDisk};
use super::{Batch, Store, TUNING};

struct FailingDisk;

impl Disk for FailingDisk {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(FailingFile(SystemDisk.open(path, mode)?)))
    }

    fn list_names(&self, directory: &Path) -> io::Result<Vec<String>> {
        SystemDisk.list_names(directory)
    }

    fn link(&self, source: &Path, target: &Path) -> io::Result<()> {
        SystemDisk.link(source, target)
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        SystemDisk.rename(source, target)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        SystemDisk.remove(path)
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
}

struct FailingFile(Arc<dyn DiskFile>);

impl DiskFile for FailingFile {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        self.0.append(bytes)?;
        Err(io::Error::other("failed to read the file offset"))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn get_link_state(&self, path: &Path) -> io::Result<LinkState> {
        self.0.get_link_state(path)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn try_lock(&self) -> io::Result<bool> {
        self.0.try_lock()
    }

    fn try_lock_shared(&self) -> io::Result<bool> {
        self.0.try_lock_shared()
    }
}

#[test]
fn a_commit_or_seal_with_an_unknown_outcome_keeps_its_data_files() {
    let directory = tempfile::tempdir().unwrap();
    let reader = Store::open(directory.path(), "project/thread").unwrap();
    let writer =
        Store::open_on_disk(Arc::new(FailingDisk), directory.path().into(), TUNING).unwrap();
    let content = Bytes::from(vec![1; TUNING.min_data_file_bytes]);
    let id = BlobId::compute(&content);
    let blobs = vec![(id, content.clone())];
    writer
        .commit(Batch {
            blobs,
            ..Batch::default()
        })
        .unwrap_err();
    assert!(reader.read_blob(id).unwrap().unwrap() == content);
    writer.seal().unwrap_err();
    assert!(reader.read_blob(id).unwrap().unwrap() == content);
}
