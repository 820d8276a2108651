//! Decides which new files may be saved copies of files that have left an ignored directory.
//!
//! A new file is suspected if it has the name of a removed file, or resembles it. A build's output has
//! the name and much of the text of its source, so what the thread already has is no evidence. The
//! suspicion ends only if recorded files explain it, and the new file has no other text of the removed one.
//!
//! The removed file may have been saved after the last scan, so any unrecorded text may be its text. A
//! suspect with such text is cleared only if a recorded file of its name has just been removed.

use std::collections::HashSet;
use std::io;
use std::path::Path;

use rustc_hash::FxHashSet;

use super::Capture;
use super::ignored_inventory::RemovedFile;
use super::sketches::{
    ContentHashes, MAX_RESEMBLING_BYTES, MIN_RUN_WINDOW_COUNT, MIN_SHARED_SAMPLE_COUNT,
    WindowFilter, hash_windows, read_start,
};
use crate::disk::scan::Scan;
use crate::disk::split_path;
use crate::error::Result;

/// A moved and edited file has at least one of this many windows from the removed recorded files.
const MAX_WINDOWS_PER_MOVED_WINDOW: usize = 4;

/// A new file, with the indexes of the removed files that it may be.
struct Suspect<'a> {
    path: &'a str,
    content: ContentHashes,
    original_indexes: Vec<usize>,
}

/// What the recorded files have in common with the removed ignored files.
#[derive(Default)]
struct PublicText {
    /// The windows of the recorded files that resemble an ignored one, or that the scan found removed.
    windows: FxHashSet<u32>,
    /// Those of the latter.
    removed_windows: FxHashSet<u32>,
    /// The indexes of the ignored files that resemble a removed recorded file of the same name.
    output_indexes: HashSet<usize>,
}

/// The text of a new file, compared with [`PublicText`].
struct NewText {
    /// The runs of adjacent windows that are not public. `None` if the file is too large.
    unpublished_runs: Option<Vec<Vec<u32>>>,
    /// Whether it may be a recorded file that was moved and edited.
    is_moved: bool,
}

fn get_stem(path: &str) -> &str {
    let name = split_path(path).1;
    name.split('.')
        .find(|part| !part.is_empty())
        .unwrap_or(name)
}

impl NewText {
    fn read(path: &Path, public: &PublicText) -> io::Result<Self> {
        let bytes = read_start(path, MAX_RESEMBLING_BYTES + 1)?;
        let windows = Vec::from_iter(hash_windows(&bytes));
        let moved_windows = (windows.iter()).filter(|hash| public.removed_windows.contains(hash));
        let runs = (windows.split(|hash| public.windows.contains(hash)))
            .filter(|run| run.len() >= MIN_RUN_WINDOW_COUNT)
            .map(<[u32]>::to_vec);
        Ok(Self {
            is_moved: MAX_WINDOWS_PER_MOVED_WINDOW * moved_windows.count() >= windows.len(),
            unpublished_runs: (bytes.len() as u64 <= MAX_RESEMBLING_BYTES).then(|| runs.collect()),
        })
    }

    /// Returns whether it has unpublished text of the file of `filter`, or `None` if that is unknown.
    fn has_text_of(&self, filter: Option<&WindowFilter>) -> Option<bool> {
        let (filter, runs) = filter.zip(self.unpublished_runs.as_ref())?;
        let mut parts = runs
            .iter()
            .flat_map(|run| run.windows(MIN_RUN_WINDOW_COUNT));
        Some(parts.any(|part| part.iter().all(|hash| filter.may_contain(*hash))))
    }
}

impl Suspect<'_> {
    /// Returns whether the file may be `original`, which has `original_index`, although `public` is recorded.
    fn may_be(
        &self,
        text: &NewText,
        public: &PublicText,
        original_index: usize,
        original: &RemovedFile,
    ) -> bool {
        let has_same_name = original.has_name_of(self.path);
        let is_name_explained =
            has_same_name && (text.is_moved || public.output_indexes.contains(&original_index));
        let samples = original.sketch.get_samples().iter();
        let private_samples = samples.filter(|sample| !public.windows.contains(sample));
        let shared_count = (private_samples.clone())
            .filter(|sample| self.content.contains(**sample))
            .count();
        if (has_same_name && !is_name_explained)
            || shared_count >= original.sketch.get_min_shared_count()
        {
            return true;
        }
        text.has_text_of(original.filter.as_ref())
            .unwrap_or_else(|| {
                // Samples that are all public do not show that the rest of the file is.
                shared_count > 0
                    || !(is_name_explained || private_samples.count() >= MIN_SHARED_SAMPLE_COUNT)
            })
    }
}

impl Capture {
    /// Returns those of the new files at `paths` that may have left an ignored directory. One that cannot
    /// be read may be any file.
    pub(super) fn select_private_copies<'a>(
        &self,
        scan: &Scan,
        paths: &'a [String],
    ) -> Result<Vec<&'a str>> {
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        let root = self.layout.get_root();
        let mut originals = self.load_ignored_inventory()?.list_removed_files(root);
        if originals.is_empty() {
            return Ok(Vec::new());
        }
        let (mut copy_paths, mut suspects) = (Vec::new(), Vec::new());
        for path in paths.iter().map(String::as_str) {
            let Ok(content) = ContentHashes::read(&root.join(path)) else {
                copy_paths.push(path);
                continue;
            };
            let original_indexes = Vec::from_iter((0..originals.len()).filter(|&index| {
                let original = &originals[index];
                original.has_name_of(path)
                    || (!original.may_be_staged && content.resembles(&original.sketch))
            }));
            suspects.extend((!original_indexes.is_empty()).then_some(Suspect {
                path,
                content,
                original_indexes,
            }));
        }
        if suspects.is_empty() {
            return Ok(copy_paths);
        }
        let indexes = suspects.iter().flat_map(|file| &file.original_indexes);
        let indexes = HashSet::from_iter(indexes.copied());
        for &index in &indexes {
            originals[index].filter = self.load_window_filter(&originals[index].path)?;
        }
        // A store that cannot be read clears no file, and must not stop the scan.
        let public = (self.read_public_windows(scan, &suspects, &originals, &indexes)).ok();
        let removed_names =
            HashSet::<_>::from_iter(scan.list_removals().map(|(path, _)| split_path(path).1));
        for suspect in suspects {
            let has_removed_namesake = removed_names.contains(split_path(suspect.path).1);
            let is_cleared = public.as_ref().is_some_and(|public| {
                NewText::read(&root.join(suspect.path), public).is_ok_and(|text| {
                    let mut indexes = suspect.original_indexes.iter();
                    let is_public = text.unpublished_runs.as_ref().is_some_and(Vec::is_empty);
                    (is_public || has_removed_namesake)
                        && !indexes
                            .any(|&index| suspect.may_be(&text, public, index, &originals[index]))
                })
            });
            copy_paths.extend((!is_cleared).then_some(suspect.path));
        }
        Ok(copy_paths)
    }

    /// Compares the recorded files with those of `originals` that have `indexes`, the likeliest sources first.
    fn read_public_windows(
        &self,
        scan: &Scan,
        suspects: &[Suspect<'_>],
        originals: &[RemovedFile],
        indexes: &HashSet<usize>,
    ) -> Result<PublicText> {
        let removed_paths =
            HashSet::<&str>::from_iter(scan.list_removals().map(|(path, _)| path.as_str()));
        let stems = indexes
            .iter()
            .map(|&index| get_stem(&originals[index].path));
        let stems = HashSet::<_>::from_iter(stems);
        let directories = suspects.iter().map(|suspect| split_path(suspect.path).0);
        let directories = HashSet::<_>::from_iter(directories);
        let get_rank = |path: &str, is_binary: bool| {
            let (is_removed, has_stem) =
                (removed_paths.contains(path), stems.contains(get_stem(path)));
            let is_sibling = directories.contains(split_path(path).0);
            (!is_binary || (is_removed && has_stem)).then_some((
                !(is_removed && has_stem),
                !has_stem,
                !is_removed,
                !is_sibling,
            ))
        };
        let mut public = PublicText::default();
        self.visit_recorded_files(get_rank, |path, bytes| {
            let bytes = &bytes[..bytes.len().min(MAX_RESEMBLING_BYTES as usize)];
            let content = ContentHashes::new(bytes);
            let mut similar_indexes =
                (indexes.iter()).filter(|&&index| content.shares_samples(&originals[index].sketch));
            if removed_paths.contains(path) {
                (public.output_indexes)
                    .extend(similar_indexes.filter(|&&index| originals[index].has_name_of(path)));
                public.removed_windows.extend(hash_windows(bytes));
            } else if similar_indexes.next().is_none() {
                return;
            }
            public.windows.extend(hash_windows(bytes));
        })?;
        Ok(public)
    }
}
