//! Records git's text of a file that the thread's import lacks, before the first change of that file.

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::BlobId;

use super::branches::create_commit_cause;
use super::{DiskChanges, Origin, Recorder, find_first_import, read_content};
use crate::attribution::Attribution;
use crate::disk::content::FileChange;
use crate::disk::index::IndexEntry;
use crate::error::Result;
use crate::git_records::IMPORT_AUTHOR;
use crate::renames::ProvenMoves;

impl Recorder<'_> {
    /// Records the committed content of each unimported file that
    /// `changes` edit or move. `old_blobs` has the hash of each changed file's previous content.
    pub(super) fn record_unimported_files(
        &mut self,
        changes: &[FileChange],
        old_blobs: &BTreeMap<String, BlobId>,
        moves: &ProvenMoves,
        time_ms: u64,
    ) -> Result<()> {
        let edited = changes.iter().filter(|change| change.content.is_some());
        let (document, mut paths) = (self.replica.get_document(), BTreeSet::new());
        for path in (edited.map(|change| &change.path)).chain(moves.old_paths.values()) {
            let version = self.state.get_shown_version(path);
            if old_blobs.contains_key(path) && document.find_file(&version, path)?.is_none() {
                paths.insert(path.clone());
            }
        }
        if paths.is_empty() {
            return Ok(());
        }
        let entries = self.capture.load_unimported_files()?;
        paths.retain(|path| (entries.get(path)).is_some_and(|entry| entry.blob == old_blobs[path]));
        let Some(repository) = self.capture.get_checkout().filter(|_| !paths.is_empty()) else {
            return Ok(());
        };
        let Some((_, commit)) = find_first_import(document, &self.state.base)? else {
            return Ok(());
        };
        let files = repository.read_paths(&commit, &paths)?.into_iter();
        let creations = Vec::from_iter(files.filter_map(|(path, content)| {
            let is_previous = IndexEntry::new(content.as_ref()?).blob == old_blobs[&path];
            is_previous.then_some(FileChange { path, content })
        }));
        let attribution = Attribution::from_cause(create_commit_cause(&commit, "unimported"));
        let origin = Origin::Disk(&DiskChanges::new(&attribution));
        self.record_changes(creations, &origin, time_ms).map(drop)
    }

    /// Where `changes` create a file that awaits a checkout, with the content that another directory has
    /// recorded as git's, makes that record the file's base. The creation would otherwise collide with it.
    pub(super) fn adopt_unimported_files(&mut self, changes: &[FileChange]) -> Result<()> {
        let (document, mut creations) = (self.replica.get_document(), Vec::new());
        for change in changes.iter().filter(|change| change.content.is_some()) {
            if let Some(base) = self.state.path_bases.get(&change.path)
                && document.find_file(base, &change.path)?.is_none()
            {
                creations.push(change);
            }
        }
        if creations.is_empty() {
            return Ok(());
        }
        let (head, mut records) = (self.replica.get_head()?, Vec::new());
        let document = self.replica.get_document();
        for change in creations {
            let Some(entry) = document.find_file(&head, &change.path)? else {
                continue;
            };
            let (writes, mut last) = (document.list_write_log(&head, entry.file, &[])?, None);
            for write in writes {
                if *document.get_run_structure(write.first)?.author != *IMPORT_AUTHOR {
                    break;
                }
                last = Some(write.last);
            }
            records.extend(last.map(|last| (last, change)));
        }
        for (last, FileChange { path, content }) in records {
            let base = self.join_versions([&self.state.get_base(path).clone(), &last.into()]);
            if read_content(self.replica.get_document(), &base, path)? == *content {
                self.state.path_bases.insert(path.clone(), base);
            }
        }
        Ok(())
    }
}
