//! The start of the previous full scan. A file that was born since then is new.
//!
//! It has a file of its own, which each full scan overwrites without an fsync, because a scan that
//! finds no change writes nothing to the database. A lost write leaves the time of an earlier scan.
//!
//! ```text
//! file = scan_time:u64le  root_birth_time:u64le
//! ```
//!
//! Both are nanoseconds since the epoch. Another birth time of the root means that the directory is a
//! copy, whose files may have been copied before its state.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::ClockId;

use crate::error::{IoContext, Result};
use crate::layout::Layout;

/// The clock from which the kernel takes the times of files. It is behind the exact one by up to a tick.
#[cfg(target_os = "linux")]
const FILE_CLOCK: ClockId = ClockId::RealtimeCoarse;
#[cfg(not(target_os = "linux"))]
const FILE_CLOCK: ClockId = ClockId::Realtime;
/// File systems that store no nanoseconds round a time down by up to this much.
const COARSE_RESOLUTION: Duration = Duration::from_secs(2);
/// How long before a scan a running program may have created a file that it then moves into place.
const STAGING_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct ScanTime(SystemTime);

impl From<SystemTime> for ScanTime {
    fn from(time: SystemTime) -> Self {
        Self(time)
    }
}

/// Returns the maximum if the root is absent, or its file system has no birth times.
fn read_root_birth_time(layout: &Layout) -> SystemTime {
    let time = (layout.get_root().metadata()).and_then(|metadata| metadata.created());
    time.unwrap_or(ScanTime::create_maximum().0)
}

impl ScanTime {
    /// A time that no birth follows.
    pub fn create_maximum() -> Self {
        Self(UNIX_EPOCH + Duration::from_nanos(u64::MAX))
    }

    pub fn read_clock() -> Self {
        let time = rustix::time::clock_gettime(FILE_CLOCK);
        Self(UNIX_EPOCH + Duration::try_from(time).unwrap_or_default())
    }

    /// Returns `None` if there was no previous scan.
    pub fn load(layout: &Layout) -> Result<Option<Self>> {
        let path = layout.get_scan_time_path();
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.add_context("read", path)?,
        };
        let ([time, root_time], []) = bytes.as_chunks() else {
            return Ok(None);
        };
        let decode_time = |bytes| UNIX_EPOCH + Duration::from_nanos(u64::from_le_bytes(bytes));
        let (time, current_root_time) = (decode_time(*time), read_root_birth_time(layout));
        Ok(Some(Self(
            match current_root_time == decode_time(*root_time) {
                true => time,
                false => time.min(current_root_time),
            },
        )))
    }

    /// Returns whether the directory is a copy that has had no full scan, so that no inode is a known one.
    pub fn predates_copy(layout: &Layout) -> bool {
        let root_time = &Self::create_maximum().encode(layout)[size_of::<u64>()..];
        fs::read(layout.get_scan_time_path()).is_ok_and(|bytes| !bytes.ends_with(root_time))
    }

    fn encode(self, layout: &Layout) -> Vec<u8> {
        let encode_time = |time: SystemTime| {
            (time
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default()
                .as_nanos() as u64)
                .to_le_bytes()
        };
        [self.0, read_root_birth_time(layout)]
            .map(encode_time)
            .concat()
    }

    /// Creates the file durably, unless it exists.
    pub fn create_file(self, layout: &Layout) -> Result<()> {
        let path = &layout.get_scan_time_path();
        let create = || {
            let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
            file.write_all(&self.encode(layout))?;
            file.as_file().sync_all()?;
            match file.persist_noclobber(path) {
                Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => {
                    Err(failure.error)
                }
                _ => Ok(()),
            }
        };
        create().add_context("create", path)
    }

    /// Needs no free space, because the file keeps its size.
    pub fn save(self, layout: &Layout) -> Result<()> {
        let (path, mut options) = (&layout.get_scan_time_path(), File::options());
        (options.write(true).create(true).truncate(false).open(path))
            .and_then(|mut file| file.write_all(&self.encode(layout)))
            .add_context("write", path)
    }

    /// Returns the time to save for a scan that may have run beside such a program, and missed its file.
    pub fn exclude_staging(self, previous: Option<Self>) -> Self {
        let time = self.0.checked_sub(STAGING_DURATION).unwrap_or(self.0);
        // After the clock was set back, the previous time is in the future.
        let previous = previous.filter(|previous| previous.0 <= self.0);
        Self(previous.map_or(time, |previous| previous.0.max(time)))
    }

    /// Returns whether the file of `metadata` was born at or after this time. Without birth times,
    /// the last write stands in: a file that was moved and then written counts as a copy.
    pub fn precedes_birth(self, metadata: &fs::Metadata) -> bool {
        (metadata.created().or_else(|_| metadata.modified())).is_ok_and(|time| self.precedes(time))
    }

    /// Returns whether the file of `metadata` was last written before this time, so that it existed then.
    pub fn follows_write(self, metadata: &fs::Metadata) -> bool {
        metadata.modified().is_ok_and(|time| !self.precedes(time))
    }

    pub fn precedes(self, time: SystemTime) -> bool {
        let is_coarse = (time.duration_since(UNIX_EPOCH)).is_ok_and(|age| age.subsec_nanos() == 0);
        time >= self.0 || (is_coarse && time + COARSE_RESOLUTION > self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_created_at_once_is_born_after_the_scan() {
        let directory = tempfile::tempdir().unwrap();
        for index in 0..1000 {
            let scan_time = ScanTime::read_clock();
            let file = File::create(directory.path().join(index.to_string())).unwrap();
            assert!(scan_time.precedes_birth(&file.metadata().unwrap()));
        }
    }

    #[test]
    fn a_time_without_nanoseconds_may_have_been_rounded_down() {
        let get_time = |milliseconds| UNIX_EPOCH + Duration::from_millis(milliseconds);
        let scan_time = ScanTime(get_time(11_500));
        let results = [8_000, 10_000, 11_499, 11_500].map(|ms| scan_time.precedes(get_time(ms)));
        assert_eq!(results, [false, true, false, true]);
    }
}
