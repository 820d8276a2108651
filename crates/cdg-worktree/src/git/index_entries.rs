//! Reads the stat data of git's index, which show that a file had an entry's blob at some time.

use std::collections::{BTreeSet, HashMap};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::baseline::GitBlob;
use super::objects::MAX_PATH_ARGUMENT_COUNT;
use super::{Repository, TreeEntry};
use crate::error::Result;

pub(super) struct IndexedFile {
    pub blob: GitBlob,
    /// That of the file when git last found the blob in it. An unmerged or reset entry has none.
    pub change_time: Option<SystemTime>,
    pub is_unmerged: bool,
}

/// `header` ends with "MODE OBJECT STAGE\tPATH", and `lines` begins with "  ctime: SECONDS:NANOSECONDS".
fn parse_entry((header, lines): (&str, &str)) -> Option<(String, IndexedFile)> {
    // The last line of the previous entry has a tab too, and a path may have any character.
    let header = match header.starts_with(' ') {
        true => header.split_once("\tflags: ")?.1.split_once('\n')?.1,
        false => header,
    };
    let (description, path) = header.split_once('\t')?;
    let mut words = description.split(' ');
    let blob = GitBlob::from_entry(&TreeEntry::parse(path, words.next()?, words.next()?)?)?;
    let (seconds, nanoseconds) =
        (lines.strip_prefix("  ctime: ")?.lines().next()?).split_once(':')?;
    let time = Duration::new(seconds.parse().ok()?, nanoseconds.parse().ok()?);
    let change_time = (!time.is_zero()).then(|| UNIX_EPOCH + time);
    let is_unmerged = words.next()? != "0";
    Some((
        path.to_owned(),
        IndexedFile {
            blob,
            change_time,
            is_unmerged,
        },
    ))
}

impl Repository {
    pub(super) fn list_indexed_files(
        &self,
        paths: &BTreeSet<&str>,
    ) -> Result<HashMap<String, IndexedFile>> {
        let mut arguments = vec!["ls-files", "--stage", "--debug", "-z", "--"];
        if paths.len() <= MAX_PATH_ARGUMENT_COUNT {
            arguments.extend(paths);
        }
        let output = self.run(&arguments, b"")?;
        let output = String::from_utf8_lossy(&output);
        let fields = output.split('\0');
        let entries = fields.clone().zip(fields.skip(1)).filter_map(parse_entry);
        Ok(entries
            .filter(|(path, _)| paths.contains(path.as_str()))
            .collect())
    }

    pub(super) fn read_change_time(&self, path: &str) -> Option<SystemTime> {
        let file = self.root.join(path).symlink_metadata().ok()?;
        let time = Duration::new(file.ctime().try_into().ok()?, file.ctime_nsec() as u32);
        Some(UNIX_EPOCH + time)
    }
}
