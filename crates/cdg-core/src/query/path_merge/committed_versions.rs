//! Finds the version that a git commit has saved. `git commit` changes no file, so it has no record.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_delta::{BlobId, Certainty, FileMode};
use cdg_graph::{DeltaId, Frontier};

use crate::index::FileRecord;
use crate::{Document, Result, Source};

/// How many changes one search removes from a version before it returns no result.
const MAX_REMOVED_CHANGE_COUNT: usize = 256;

/// The mode and the content hash of a file, or `None` for an absent file.
type FileDigest = Option<(FileMode, BlobId)>;

struct VersionSearch<'a, S> {
    document: &'a mut Document<S>,
    import: DeltaId,
    version: Frontier,
    removed_count: usize,
}

impl<S: Source> VersionSearch<'_, S> {
    /// Removes the latest changes until each changed file equals that in `files`, or else in the import.
    /// `expected_files` collects those files, which must also match in later calls.
    fn rewind_files(
        &mut self,
        files: &BTreeMap<String, FileDigest>,
        expected_files: &mut BTreeMap<Arc<str>, FileDigest>,
    ) -> Result<bool> {
        loop {
            let (previous_count, document) = (self.removed_count, &mut *self.document);
            let diffs = document.list_changed_files(&[self.import], &self.version)?;
            for entry in (diffs.iter()).flat_map(|diff| diff.old.iter().chain(&diff.new)) {
                let expected = match files.get(&*entry.path) {
                    Some(&digest) => digest,
                    None => document.compute_file_digest(&[self.import], &entry.path)?,
                };
                expected_files.insert(entry.path.clone(), expected);
            }
            // A file of the commit may have been created, and then renamed or removed.
            let (clock, index) = (document.get_clock(&self.version)?, &document.index);
            for record in index.files.list_records() {
                for path in record.path.list_past_values(&index.graph, clock) {
                    expected_files.extend(files.get(&**path).map(|&digest| (path.clone(), digest)));
                }
            }
            for (path, &expected) in expected_files.iter() {
                if !self.rewind_path(path, expected)? {
                    return Ok(false);
                }
            }
            if self.removed_count == previous_count {
                return Ok(true);
            }
        }
    }

    /// Removes the latest changes of `path` from the version until its file is `expected`.
    /// Returns whether that succeeded.
    fn rewind_path(&mut self, path: &str, expected: FileDigest) -> Result<bool> {
        while self.document.compute_file_digest(&self.version, path)? != expected {
            self.removed_count += 1;
            match self.find_last_change(path)? {
                Some(change) if self.removed_count <= MAX_REMOVED_CHANGE_COUNT => {
                    self.remove_change(change)?
                }
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Returns the last change of the file at `path` or, if there is none, of a file that was there.
    fn find_last_change(&mut self, path: &str) -> Result<Option<DeltaId>> {
        let document = &mut *self.document;
        let current = document.find_file(&self.version, path)?;
        let imported = match current {
            Some(_) => None,
            None => document.find_file(&[self.import], path)?,
        };
        self.find_last_selected_change(|record| {
            (current.iter().chain(&imported)).any(|entry| entry.file == record.id)
                || (current.is_none() && record.path.list_values().any(|value| **value == *path))
        })
    }

    /// Returns the last change after the import of a file that `is_selected`.
    fn find_last_selected_change(
        &mut self,
        is_selected: impl Fn(&&FileRecord) -> bool,
    ) -> Result<Option<DeltaId>> {
        let (clock, index) = (
            self.document.get_clock(&self.version)?,
            &self.document.index,
        );
        let records = index.files.list_records().iter().filter(is_selected);
        let changes = records.flat_map(|record| {
            let removals = record.removals.list_past_writes(&index.graph, clock);
            (index.list_file_changes(record, clock)).chain(removals.map(|(id, ())| *id))
        });
        Ok(
            (changes.filter(|&id| !index.graph.is_ancestor(id, self.import)))
                .max_by_key(|&id| index.get_order_key(id)),
        )
    }

    /// Removes the run of `change`, or its whole git change, and their descendants from the version.
    fn remove_change(&mut self, change: DeltaId) -> Result<()> {
        let document = &mut *self.document;
        let (index, cause) = (&document.index, document.index.get_cause(change));
        // The writes of a merge may have a git change as their inferred cause.
        let is_by_git =
            index.is_git_write(change) && index.get_certainty(change) == Certainty::Exact;
        let first = document.get_run_structure(if is_by_git { cause } else { change })?;
        let parent_clock = document.get_clock(&first.parents)?;
        let (clock, graph) = (document.get_clock(&self.version)?, &document.index.graph);
        let mut tips = first.parents.to_vec();
        graph.diff_clocks(parent_clock, clock, |actor, mut start, mut end| {
            // The descendants of `first` are a suffix of the deltas of `actor`.
            while start < end {
                let middle = start.midpoint(end);
                match graph.is_ancestor(first.id, DeltaId::new(actor, middle)) {
                    true => end = middle,
                    false => start = middle + 1,
                }
            }
            tips.extend((start.checked_sub(1)).map(|sequence| DeltaId::new(actor, sequence)));
        });
        self.version = graph.reduce_frontier(&tips);
        Ok(())
    }
}

impl<S: Source> Document<S> {
    /// Returns the earliest ancestor of `version` in which each file that has changed since `import` equals
    /// that of a commit, among those with most of the commit's files. `files` are those
    /// in which that commit differs from `import`.
    pub fn find_committed_version(
        &mut self,
        import: DeltaId,
        version: &[DeltaId],
        files: &BTreeMap<String, FileDigest>,
    ) -> Result<Option<Frontier>> {
        let mut search = self.start_version_search(import, version);
        let (mut expected_files, mut earliest) = (BTreeMap::new(), None);
        // A later match also contains the edits that were made and discarded after the commit.
        while search.rewind_files(files, &mut expected_files)? {
            earliest = Some(search.version.clone());
            let Some(change) = search.find_last_selected_change(|_| true)? else {
                break;
            };
            search.removed_count += 1;
            if search.removed_count > MAX_REMOVED_CHANGE_COUNT {
                break;
            }
            search.remove_change(change)?;
        }
        Ok(earliest)
    }

    /// Returns whether `target` has the last change in `version` after which the file at `path` was `file`.
    pub fn has_committed_file(
        &mut self,
        import: DeltaId,
        [version, target]: [&[DeltaId]; 2],
        path: &str,
        file: FileDigest,
    ) -> Result<bool> {
        let mut search = self.start_version_search(import, version);
        if !search.rewind_path(path, file)? {
            return Ok(false);
        }
        let Some(change) = search.find_last_change(path)? else {
            return Ok(false);
        };
        let committed = search.version;
        let shared = self.intersect_versions(&committed, target)?;
        Ok(self.contains_version(target, &[change])?
            && self.compute_file_digest(&shared, path)? == file)
    }

    fn compute_file_digest(&mut self, version: &[DeltaId], path: &str) -> Result<FileDigest> {
        let Some(entry) = self.find_file(version, path)? else {
            return Ok(None);
        };
        let blob = match entry.blob.or(entry.imported_blob) {
            Some(blob) => blob,
            None => BlobId::compute(&self.read_file_bytes(version, path)?),
        };
        Ok(Some((entry.mode, blob)))
    }

    fn start_version_search(
        &mut self,
        import: DeltaId,
        version: &[DeltaId],
    ) -> VersionSearch<'_, S> {
        VersionSearch {
            document: self,
            import,
            version: version.iter().copied().collect(),
            removed_count: 0,
        }
    }
}
