//! Removes the files and the date by which releases up to 0.3.1 told when git had run.

use std::fs::{self, File};
use std::time::{Duration, SystemTime};

use super::Repository;
use crate::layout::GIT_STATE_DIRECTORY_NAME;

const TIME_FILE_NAMES: [&str; 4] = [
    "own_git_time",
    "user_git_time",
    "current_time",
    "first_read_time",
];
/// Those releases dated `config` up to this far ahead.
const MAX_CONFIG_TIME_OFFSET: Duration = Duration::from_secs(48 * 3600);

impl Repository {
    /// Failures are ignored, because nothing reads these markers and the directory may be read-only.
    pub(super) fn remove_time_markers(&self) {
        let (common_directory, now) = (self.get_common_directory(), SystemTime::now());
        let link_directory =
            (self.git_directory.join(GIT_STATE_DIRECTORY_NAME)).join("index_links");
        fs::remove_dir_all(link_directory).ok();
        for name in TIME_FILE_NAMES {
            fs::remove_file(common_directory.join(GIT_STATE_DIRECTORY_NAME).join(name)).ok();
        }
        if let Ok(config) = File::open(common_directory.join("config"))
            && let Ok(time) = config.metadata().and_then(|metadata| metadata.modified())
            && (now..=now + MAX_CONFIG_TIME_OFFSET).contains(&time)
        {
            config.set_modified(now).ok();
        }
    }
}
