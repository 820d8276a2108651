//! The file system interface, with a real and a simulated implementation.
//!
//! The rest of the crate assumes only this: synced bytes survive a power loss; unsynced writes may
//! be lost in whole or in part and in any order, without changing other bytes; a rename is atomic;
//! and a created, renamed or removed name is durable only after [`Disk::sync_directory`].

mod read_only;
mod real;
mod simulated;

use std::io;
use std::time::Duration;

pub use read_only::ReadOnlyDisk;
pub use real::RealDisk;
pub use simulated::SimulatedDisk;

/// The size of the file system, and the part of it that this process can still allocate.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    pub total_bytes: u64,
    pub available_bytes: u64,
}

impl DiskSpace {
    pub(crate) const UNLIMITED: Self = Self {
        total_bytes: u64::MAX,
        available_bytes: u64::MAX,
    };
}

/// One directory without subdirectories.
pub trait Disk: Send + Sync {
    /// Returns all file names, sorted.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file, and discards the content of an existing file with that `name`.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Replaces `to` atomically.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes `name`. Open handles to the file remain usable.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    fn get_space(&self) -> io::Result<DiskSpace>;
    /// Blocks a background job, so that it leaves the disk to others.
    fn pause_job(&self, duration: Duration);
}

/// An open file with positional reads and writes.
pub trait DiskFile: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    /// Fills all of `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes`. After an error, any prefix may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes the content and the length durable.
    fn sync_data(&self) -> io::Result<()>;
    /// Hints that the synced bytes before `end_offset` will not be read soon.
    fn release_cache(&self, _end_offset: u64) {}
}
