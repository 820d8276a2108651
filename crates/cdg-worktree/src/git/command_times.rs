//! Tells when a git command other than cdg's own last started.
//!
//! Each command sets the access time of `config`. cdg saves that time before it runs git, and notes
//! the new one afterwards, as the modification times of two empty files.

use std::fs::File;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use super::Repository;

const OWN_TIME_FILE_NAME: &str = "own_git_time";
const USER_TIME_FILE_NAME: &str = "user_git_time";
const CLOCK_FILE_NAME: &str = "current_time";
/// Exceeds the lag of file timestamps behind the system clock.
const MAX_TIMESTAMP_LAG: Duration = Duration::from_millis(50);

/// Lives as long as a git command of cdg. After a failure, that command counts as the user's.
pub(super) struct OwnCommandGuard {
    repository: Repository,
    /// Has a shared lock, so that no concurrent process takes this command for the user's.
    file: File,
}

impl Drop for OwnCommandGuard {
    fn drop(&mut self) {
        if let Some(time) = self.repository.read_config_access_time() {
            self.file.set_modified(time).ok();
        }
    }
}

impl Repository {
    pub(super) fn get_time_path(&self, name: &str) -> PathBuf {
        self.get_common_directory().join("cdg").join(name)
    }

    fn read_saved_time(&self, name: &str) -> Option<SystemTime> {
        self.get_time_path(name).metadata().ok()?.modified().ok()
    }

    fn open_time_file(&self, name: &str) -> Option<File> {
        let path = self.get_time_path(name);
        File::options().create(true).append(true).open(path).ok()
    }

    fn read_config_access_time(&self) -> Option<SystemTime> {
        let path = self.get_common_directory().join("config");
        path.metadata().ok()?.accessed().ok()
    }

    /// Returns the access time of `config`, unless a finished command of cdg has set it.
    fn read_unsaved_time(&self) -> Option<SystemTime> {
        self.read_config_access_time()
            .filter(|time| Some(*time) != self.read_saved_time(OWN_TIME_FILE_NAME))
    }

    pub(super) fn begin_own_command(&self) -> Option<OwnCommandGuard> {
        let file = self.open_time_file(OWN_TIME_FILE_NAME)?;
        if file.try_lock().is_ok()
            && let Some(time) = self.read_unsaved_time()
        {
            let user_file = self.open_time_file(USER_TIME_FILE_NAME)?;
            user_file.set_modified(time).ok()?;
        }
        file.lock_shared().ok()?;
        Some(OwnCommandGuard {
            repository: self.clone(),
            file,
        })
    }

    /// Returns when the last git command of another program started.
    pub(crate) fn read_user_command_time_ms(&self) -> Option<u64> {
        let file = self.open_time_file(OWN_TIME_FILE_NAME);
        let is_idle = file.as_ref().is_none_or(|file| file.try_lock().is_ok());
        let unsaved_time = self.read_unsaved_time().filter(|_| is_idle);
        if let (Some(time), Some(user_file)) = (
            unsaved_time,
            unsaved_time.and_then(|_| self.open_time_file(USER_TIME_FILE_NAME)),
        ) {
            // A command of cdg that waits for this lock does not save the time.
            user_file.set_modified(time).ok();
        }
        super::clean::convert_to_ms(unsaved_time.or(self.read_saved_time(USER_TIME_FILE_NAME))?)
    }

    /// Returns when the last git command of any program started.
    pub(crate) fn read_last_command_time_ms(&self) -> Option<u64> {
        super::clean::convert_to_ms(self.read_config_access_time()?)
    }

    /// Returns the current time of the file system's clock, which lags behind that of the system.
    pub(crate) fn read_file_system_time_ms(&self) -> Option<u64> {
        let file = self.open_time_file(CLOCK_FILE_NAME)?;
        file.set_len(0).ok()?;
        super::clean::convert_to_ms(file.metadata().ok()?.modified().ok()?)
    }

    /// Returns whether the file system records the time of each command, unlike a `noatime` mount.
    pub(crate) fn has_command_times(&self) -> bool {
        let (_guard, start_time) = (self.begin_own_command(), SystemTime::now());
        std::fs::read(self.get_common_directory().join("config")).is_ok()
            && self.read_config_access_time() >= Some(start_time - MAX_TIMESTAMP_LAG)
    }
}
