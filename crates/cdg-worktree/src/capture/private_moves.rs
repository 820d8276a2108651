//! Recognizes a moved private file whose name and inode no scan has noted: by a sample of its text,
//! or by the time at which it left an ignored directory.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

use super::Capture;
use super::disk_state::DiskState;
use super::private_files::is_staging_path;
use crate::diff::{hash_line, list_words};
use crate::disk::handle::Metadata;
use crate::disk::scan::Scan;
use crate::disk::split_path;
use crate::error::Result;

const SAMPLES_KEY: &str = "private_text_samples";
/// Every scan that finds a change loads all samples.
const MAX_SAMPLE_COUNT: usize = 2000;
const MAX_SAMPLED_BYTES: usize = 8 << 10;
const MAX_SAMPLE_HASH_COUNT: usize = 16;
/// A much longer file may share only a header with the sampled one.
const MAX_GROWTH_FACTOR: usize = 3;
/// How many entries of ignored directories a scan inspects, in the most recently changed ones first.
const MAX_SEARCHED_ENTRY_COUNT: usize = 20_000;
/// A program that stages its output in an ignored directory moves it sooner after the last write.
const MIN_MOVED_FILE_AGE_MS: u64 = 2_000;
/// A rename reads the clock separately for the file and for its directories.
const RENAME_TOLERANCE_MS: u64 = 4;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct TextSample {
    fingerprint: u64,
    /// The smallest results of [`hash_trigrams`], as in MinHash.
    hashes: Vec<u32>,
    #[serde(default)]
    trigram_count: usize,
}

/// Hashes every three consecutive words at the start of `bytes`, unless they are binary.
fn hash_trigrams(bytes: &[u8], max_byte_count: usize) -> BTreeSet<u32> {
    let bytes = &bytes[..bytes.len().min(max_byte_count)];
    if bytes.contains(&0) {
        return BTreeSet::new();
    }
    let text = String::from_utf8_lossy(bytes);
    let words = Vec::from_iter(list_words(&text));
    (words.windows(3))
        .map(|trigram| hash_line(&trigram.join("-")) as u32)
        .collect()
}

/// Returns whether the last change of `path` can be the removal of an entry, and not its own rename.
fn has_lost_entry(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|metadata| {
        metadata.is_dir()
            && (metadata.mtime(), metadata.mtime_nsec())
                == (metadata.ctime(), metadata.ctime_nsec())
    })
}

impl Capture {
    fn load_text_samples(&self) -> Result<BTreeMap<String, TextSample>> {
        Ok(self.database.get_value(SAMPLES_KEY)?.unwrap_or_default())
    }

    /// Samples the excluded and filtered files that the scan of `state` has seen.
    pub(super) fn save_text_samples(&self, state: &DiskState) -> Result<()> {
        let old_samples = self.load_text_samples()?;
        let mut samples = old_samples.clone();
        samples.retain(|path, _| !self.is_confirmed_absent(state, path));
        for change in &state.changes {
            samples.remove(&change.path);
        }
        let mut filtered_paths = self.list_filtered_paths()?;
        let unignored_paths = &self.list_preexisting_paths()? | &filtered_paths;
        // No scan has read a filtered file that was noted by a migration, or by another directory.
        filtered_paths.retain(|path| !samples.contains_key(path));
        for path in (state.ignored_paths.iter().chain(&filtered_paths))
            .filter(|path| !is_staging_path(path))
        {
            // Ignored files, which builds create by the thousand, get only half of the samples.
            let is_ignored = !unignored_paths.contains(path);
            if samples.len() >= MAX_SAMPLE_COUNT / (1 + usize::from(is_ignored))
                && !samples.contains_key(path)
            {
                continue;
            }
            let absolute = self.layout.get_root().join(path);
            let Ok(metadata) = Metadata::read(&absolute) else {
                continue;
            };
            let (fingerprint, mut bytes) = (metadata.get_fingerprint().0, Vec::new());
            if (samples.get(path)).is_none_or(|sample| sample.fingerprint != fingerprint)
                && (absolute.symlink_metadata()).is_ok_and(|metadata| metadata.is_file())
                && let Ok(file) = File::open(&absolute)
                && (file.take(MAX_SAMPLED_BYTES as u64).read_to_end(&mut bytes)).is_ok()
            {
                let hashes = hash_trigrams(&bytes, MAX_SAMPLED_BYTES).into_iter();
                let trigram_count = hashes.len();
                let hashes = hashes.take(MAX_SAMPLE_HASH_COUNT).collect();
                samples.insert(
                    path.clone(),
                    TextSample {
                        fingerprint,
                        hashes,
                        trigram_count,
                    },
                );
            }
        }
        if samples != old_samples {
            self.database.set_value(SAMPLES_KEY, &samples)?;
        }
        Ok(())
    }

    /// Maps each new file of `scan` that has most of the text of a private file, which the same scan
    /// found absent, to that file's path.
    pub(super) fn find_sources_by_text<'a>(
        &self,
        scan: &'a Scan,
        written_paths: &[String],
    ) -> Result<BTreeMap<&'a str, String>> {
        let mut samples = self.load_text_samples()?;
        samples.retain(|path, sample| !sample.hashes.is_empty() && self.is_absent(scan, path));
        if samples.is_empty() || self.has_public_removal(scan)? {
            return Ok(BTreeMap::new());
        }
        let creations = (scan.changes.iter())
            .filter(|change| change.old_entry.is_none() && !written_paths.contains(&change.path));
        let sources = creations.filter_map(|change| {
            let hashes = hash_trigrams(&change.file.as_ref()?.0.bytes, 2 * MAX_SAMPLED_BYTES);
            let (source, _) = samples.iter().find(|(_, sample)| {
                let shared = sample.hashes.iter().filter(|hash| hashes.contains(hash));
                2 * shared.count() > sample.hashes.len()
                    && hashes.len() <= MAX_GROWTH_FACTOR * sample.trigram_count
            })?;
            Some((change.path.as_str(), source.clone()))
        });
        Ok(sources.collect())
    }

    /// If so, a new file may be the recorded one, whose move must not arrive elsewhere as a removal.
    fn has_public_removal(&self, scan: &Scan) -> Result<bool> {
        let filtered_paths = self.list_filtered_paths()?;
        Ok((scan.list_removals()).any(|(path, _)| !filtered_paths.contains(path)))
    }

    /// Maps each of the new `paths` to an ignored directory that last changed when it was renamed.
    pub(super) fn find_source_directories<'a>(
        &self,
        scan: &Scan,
        paths: impl Iterator<Item = &'a str>,
    ) -> Result<BTreeMap<&'a str, String>> {
        let renames = paths.filter_map(|path| Some((self.find_rename_time_ms(path)?, path)));
        let (renames, mut sources) = (BTreeSet::from_iter(renames), BTreeMap::new());
        if let Some((first_time_ms, _)) = renames.first()
            && !self.has_public_removal(scan)?
        {
            let add_source = |source: String, time_ms: u64| {
                let start = (time_ms.saturating_sub(RENAME_TOLERANCE_MS), "");
                for (_, path) in renames.range(start..(time_ms + RENAME_TOLERANCE_MS + 1, "")) {
                    if !sources.contains_key(path)
                        && source != split_path(path).0
                        && source != *path
                        && has_lost_entry(&self.layout.get_root().join(&source))
                    {
                        sources.insert(*path, source.clone());
                    }
                }
                sources.len() < renames.len()
            };
            let start_time_ms = first_time_ms - RENAME_TOLERANCE_MS;
            self.visit_ignored_changes(
                start_time_ms,
                &HashSet::new(),
                MAX_SEARCHED_ENTRY_COUNT,
                add_source,
            )?;
        }
        Ok(sources)
    }

    /// Returns the change time of `path`, if a rename long after its last write can have set it.
    fn find_rename_time_ms(&self, path: &str) -> Option<u64> {
        let root = self.layout.get_root();
        let read_time_ms = |path| Some(Metadata::read(&root.join(path)).ok()?.get_change_time_ms());
        let (time_ms, metadata) = (
            read_time_ms(path)?,
            root.join(path).symlink_metadata().ok()?,
        );
        let write_time = metadata.modified().ok()?.max(metadata.created().ok()?);
        let write_time_ms = write_time.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64;
        (write_time_ms + MIN_MOVED_FILE_AGE_MS <= time_ms
            && time_ms <= read_time_ms(split_path(path).0)? + RENAME_TOLERANCE_MS)
            .then_some(time_ms)
    }
}
