//! A directory that is read without a lock and without any change.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use super::{Disk, DiskFile, DiskSpace};

/// Ignores all writes, such as the repair of a torn log. A created file stays empty.
pub struct ReadOnlyDisk(pub PathBuf);

struct ReadOnlyFile(Option<File>);

impl Disk for ReadOnlyDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        super::real::list_file_names(&self.0)
    }

    fn create_file(&self, _: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(ReadOnlyFile(None)))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(ReadOnlyFile(Some(File::open(self.0.join(name))?))))
    }

    fn rename_file(&self, _: &str, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove_file(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        Ok(DiskSpace::UNLIMITED)
    }

    fn pause_job(&self, _: Duration) {}
}

impl DiskFile for ReadOnlyFile {
    fn get_length(&self) -> io::Result<u64> {
        self.0.as_ref().map_or(Ok(0), DiskFile::get_length)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.0.as_ref().ok_or(io::ErrorKind::UnexpectedEof)?;
        file.read_at(offset, buffer)
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }
}
