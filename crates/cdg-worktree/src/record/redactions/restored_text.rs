//! Quarantines what an edit has kept of a redacted text that has returned to its file.
//!
//! Invariant: a part of a redacted text that git still has is recorded at its path there only by `cdg add`, or
//! by a proven edit of the placeholders. Any other save may follow git's write, or come from an old buffer.
//! While such a file differs from the recorded one, messages get placeholders for the whole text and
//! its parts. A person's prompt keeps the parts if the file has only the whole text.
//!
//! The parts are computed from git's files for each such save, so no digest of a part outlasts a redaction.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_client::{ErasedDigest, find_digest_matches};
use cdg_delta::{BlobId, list_redacted_parts};
use cdg_graph::DeltaId;

use super::MIN_DISTINCTIVE_LENGTH;
use crate::allowed_texts::AllowedTexts;
use crate::capture::index_editor::IndexEditor;
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;
use crate::quarantine_digests::QuarantineDigests;
use crate::record::changes::Origin;
use crate::record::{FileUpdate, Recorder};

/// The redacted texts that were last read from git's files at `paths`.
#[derive(Default)]
pub struct RestorableTexts {
    paths: BTreeSet<String>,
    allowed: AllowedTexts,
    texts: BTreeMap<String, BTreeSet<Vec<u8>>>,
}

fn compute_parts<'a>(texts: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<ErasedDigest> {
    let texts = BTreeSet::from_iter(texts).into_iter();
    Vec::from_iter(texts.flat_map(|text| ErasedDigest::compute_parts(text)))
}

/// Returns whether `disk` has each of `whole`, and outside of those none of `parts` that `recorded` lacks.
fn has_only_whole_texts(
    whole: &[ErasedDigest],
    parts: &[ErasedDigest],
    recorded: Option<&FileContent>,
    disk: &FileContent,
) -> bool {
    let (indexes, ranges): (BTreeSet<_>, Vec<_>) =
        find_digest_matches(whole, &disk.bytes).into_iter().unzip();
    let is_covered = |part: &Range<usize>| {
        (ranges.iter()).any(|range| range.start <= part.start && part.end <= range.end)
    };
    indexes.len() == whole.len() && find_new_parts(parts, recorded, disk).iter().all(is_covered)
}

/// Lists the byte ranges of `new` that match one of `parts` which `old` lacks.
pub(super) fn find_new_parts(
    parts: &[ErasedDigest],
    old: Option<&FileContent>,
    new: &FileContent,
) -> Vec<Range<usize>> {
    let old_matches = old.map_or(Vec::new(), |old| find_digest_matches(parts, &old.bytes));
    let old_indexes = BTreeSet::from_iter(old_matches.into_iter().map(|(index, _)| index));
    let matches = find_digest_matches(parts, &new.bytes).into_iter();
    Vec::from_iter(
        matches.filter_map(|(index, range)| (!old_indexes.contains(&index)).then_some(range)),
    )
}

/// Returns whether the writer of `update` is known to have started from the recorded file.
fn continues_recorded_file(update: &FileUpdate, origin: &Origin<'_>) -> bool {
    let (Origin::Disk(disk), Some((path, old))) = (origin, &update.old) else {
        return false;
    };
    disk.old_blobs.get(path) == Some(&BlobId::compute(&old.bytes))
        && update.get_hunks().iter().all(|hunk| hunk.is_proven)
}

impl Recorder<'_> {
    /// Computes the parts of the redacted texts that git has in the files at `paths`.
    pub(super) fn compute_restorable_parts(
        &mut self,
        base: &[DeltaId],
        paths: &BTreeSet<String>,
    ) -> Result<Vec<ErasedDigest>> {
        self.load_restorable_texts(base, paths)?;
        Ok(compute_parts(
            self.restorable_texts.texts.values().flatten(),
        ))
    }

    fn load_restorable_texts(&mut self, base: &[DeltaId], paths: &BTreeSet<String>) -> Result<()> {
        let allowed = AllowedTexts::load(self.capture.get_layout())?;
        if self.restorable_texts.paths != *paths || self.restorable_texts.allowed != allowed {
            let (texts, paths) = (self.read_restorable_texts(base, paths)?, paths.clone());
            self.restorable_texts = RestorableTexts {
                paths,
                allowed,
                texts,
            };
        }
        Ok(())
    }

    /// Adds the redacted texts of the files that the last scan has found with other content than the
    /// recorded one, because an agent may quote those in a message. Their parts are pending if the
    /// file may yet be quarantined.
    pub(super) fn add_restored_texts(&mut self, digests: &mut QuarantineDigests) -> Result<()> {
        let (base, mut files) = (self.state.base.clone(), BTreeMap::new());
        for path in self.replica.get_document().list_redacted_paths(&base)? {
            let entry = IndexEditor::new(self.capture.get_database()).get_entry(&path)?;
            let file = self.replica.get_document().find_file(&base, &path)?;
            let recorded = match file.and_then(|file| file.blob) {
                // No message quotes a binary file.
                Some(_) => continue,
                None => match self.read_recorded_content(&path) {
                    Err(error) if error.is_missing_blob() => None,
                    result => result?,
                },
            };
            let scanned_blob = entry.map(|entry| entry.blob);
            if scanned_blob != recorded.as_ref().map(|file| BlobId::compute(&file.bytes)) {
                files.insert(path.to_string(), (scanned_blob, recorded));
            }
        }
        self.load_restorable_texts(&base, &files.keys().cloned().collect())?;
        for (path, texts) in &self.restorable_texts.texts {
            let (scanned_blob, recorded) = &files[path];
            let whole = Vec::from_iter(
                (texts
                    .iter()
                    .filter(|text| text.len() >= MIN_DISTINCTIVE_LENGTH))
                .map(|text| ErasedDigest::compute(Default::default(), text)),
            );
            let parts = compute_parts(texts);
            // A file that cannot be read may have any part.
            let disk = (self.read_disk_content(path).unwrap_or_default())
                .filter(|disk| Some(BlobId::compute(&disk.bytes)) == *scanned_blob);
            match disk
                .is_some_and(|disk| has_only_whole_texts(&whole, &parts, recorded.as_ref(), &disk))
            {
                true => digests.add_restored_fragments(parts),
                false => digests.add_pending_fragments(parts),
            }
            digests.add_whole_texts(whole);
        }
        Ok(())
    }

    /// Reads the redacted texts of git's files at `paths`, for each path that has any.
    fn read_restorable_texts(
        &mut self,
        base: &[DeltaId],
        paths: &BTreeSet<String>,
    ) -> Result<BTreeMap<String, BTreeSet<Vec<u8>>>> {
        let mut texts_by_path = BTreeMap::<_, BTreeSet<_>>::new();
        if paths.is_empty() {
            return Ok(texts_by_path);
        }
        let files = self.read_git_versions(base, paths)?;
        let redacted_paths = self.replica.get_document().list_redacted_paths(base)?;
        let store = self.replica.get_store();
        let digests = store.read_erased_digests();
        let allowed = AllowedTexts::load(self.capture.get_layout())?;
        for (path, content) in files {
            let (blob, mut texts) = (BlobId::compute(&content.bytes), Vec::new());
            let ranges = store.list_blob_ranges(blob)?;
            texts.extend(list_redacted_parts(&content.bytes, &ranges));
            // A file that only another thread has redacted as a whole stays in use here.
            if store.is_blob_redacted(blob)? && redacted_paths.contains(&path.as_str().into()) {
                texts.push(&content.bytes[..]);
            }
            let text = content.as_text().unwrap_or_default();
            texts.extend((digests.find_texts(MIN_DISTINCTIVE_LENGTH, text)).map(str::as_bytes));
            texts.retain(|text| !allowed.contains(text));
            if !texts.is_empty() {
                (texts_by_path.entry(path).or_default()).extend(texts.into_iter().map(Vec::from));
            }
        }
        Ok(texts_by_path)
    }

    /// Quarantines each file of `updates` that gains a part of a redacted text which git may have restored,
    /// and returns their paths. `updates` lead from `base` to the masked `changes`.
    pub(in crate::record) fn quarantine_restored_parts(
        &mut self,
        base: &[DeltaId],
        changes: &[FileChange],
        updates: &[FileUpdate],
        origin: &Origin<'_>,
    ) -> Result<Vec<String>> {
        let redacted_paths = self.replica.get_document().list_redacted_paths(base)?;
        let redacted_paths = BTreeSet::from_iter(redacted_paths.iter().map(|path| &**path));
        // Git also has the text at a path that the redacted file has left, by a move or a removal.
        let is_candidate = |change: &&FileChange| {
            let text = change.content.as_ref().and_then(FileContent::as_text);
            redacted_paths.contains(&*change.path)
                || (text.is_some() && matches!(origin, Origin::Disk(_)))
        };
        let candidates = changes.iter().filter(is_candidate);
        let mut paths = BTreeSet::from_iter(candidates.map(|change| change.path.clone()));
        for update in updates {
            if let Some((path, _)) = &update.old
                && paths.contains(path)
                && continues_recorded_file(update, origin)
            {
                paths.remove(path);
            }
        }
        if !updates.is_empty() {
            let texts = self.read_restorable_texts(base, &paths)?;
            paths.retain(|path| texts.contains_key(path));
        }
        let mut quarantined_paths = Vec::new();
        if paths.is_empty() || updates.is_empty() {
            return Ok(quarantined_paths);
        }
        let parts = self.compute_restorable_parts(base, &paths)?;
        for FileUpdate { old, new, .. } in updates {
            // A new file may be a restored one that was moved or copied. Git does neither.
            let may_be_restored = match old {
                Some((path, _)) => paths.contains(path),
                None => matches!(origin, Origin::Disk(_)),
            };
            let Some((path, new)) = new.as_ref().filter(|_| may_be_restored) else {
                continue;
            };
            let ranges = find_new_parts(&parts, old.as_ref().map(|(_, old)| old), new);
            if !ranges.is_empty() && !self.state.quarantine.is_released(path) {
                if let Some(text) = new.as_text() {
                    self.save_range_digests(path, text, &ranges)?;
                }
                self.quarantine_files(std::slice::from_ref(path))?;
                quarantined_paths.push(path.clone());
            }
        }
        Ok(quarantined_paths)
    }
}
