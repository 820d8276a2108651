//! Invariant: writing a thread's files admits no private text to it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use cdg_client::Document;
use cdg_delta::FileId;
use cdg_graph::Frontier;

use super::{Recorder, read_content};
use crate::disk::ignore_rules::{IGNORE_FILE_NAME, IgnoreRules};
use crate::disk::{join_path, list_ancestors};
use crate::error::Result;
use crate::git_records::find_first_import;

/// The ignore rules of the thread's import. Without git, an imported file is exempt only from those,
/// and only at its imported path: after a later rule or a move, git may no longer track it.
pub(super) struct ImportRules {
    version: Frontier,
    base: Arc<IgnoreRules>,
    by_directory: HashMap<String, Arc<IgnoreRules>>,
    /// The imported paths, once they are needed.
    paths: Option<BTreeSet<String>>,
}

impl ImportRules {
    fn has_path(&mut self, document: &mut Document, path: &str) -> Result<bool> {
        // Alternating between two versions would move the file tree for each path.
        if self.paths.is_none() {
            let files = document.list_files(&self.version)?;
            self.paths = Some(files.iter().map(|file| file.path.to_string()).collect());
        }
        Ok(self.paths.iter().any(|paths| paths.contains(path)))
    }

    fn is_ignored(&mut self, document: &mut Document, path: &str) -> Result<bool> {
        let mut rules = self.base.clone();
        for directory in list_ancestors(path) {
            if !self.by_directory.contains_key(directory) {
                let content = read_content(
                    document,
                    &self.version,
                    &join_path(directory, IGNORE_FILE_NAME),
                )?;
                let text =
                    content.map(|content| String::from_utf8_lossy(&content.bytes).into_owned());
                let inner = rules.enter_directory(directory, text.as_slice());
                self.by_directory.insert(directory.to_owned(), inner);
            }
            rules = self.by_directory[directory].clone();
        }
        let is_ignored = rules.is_ignored(path, false);
        self.base.check_reads()?;
        Ok(is_ignored)
    }
}

/// Returns the first value of a new index entry's `is_forced`. With a repository, the next refresh of the rules
/// clears it unless git tracks the file.
pub(super) fn is_initially_forced(
    rules: Option<&mut ImportRules>,
    document: &mut Document,
    file: Option<FileId>,
    path: &str,
) -> Result<bool> {
    if !matches!(file, Some(FileId::Imported(_))) {
        return Ok(false);
    }
    let Some(rules) = rules else {
        return Ok(true);
    };
    Ok(rules.is_ignored(document, path)? && rules.has_path(document, path)?)
}

impl Recorder<'_> {
    /// Returns `None` if git's index says which files are tracked, or if `target` has no import.
    pub(super) fn load_import_rules(&mut self, target: &Frontier) -> Result<Option<ImportRules>> {
        if self.capture.get_layout().open_repository().is_some() {
            return Ok(None);
        }
        let Some((import, _)) = find_first_import(self.replica.get_document(), target)? else {
            return Ok(None);
        };
        Ok(Some(ImportRules {
            version: import.into(),
            base: self
                .capture
                .create_ignore_rules(&self.capture.get_settings()?)?,
            by_directory: HashMap::new(),
            paths: None,
        }))
    }

    /// Lists the older untracked files among `paths`. If the user requested the checkout, it omits those that
    /// are newer than the import, which may be the thread's own from before this directory's state was deleted.
    pub(super) fn list_private_paths(
        &mut self,
        target: &Frontier,
        paths: &BTreeSet<String>,
        is_requested: bool,
    ) -> Result<BTreeSet<String>> {
        let mut files = self.capture.list_birth_times(paths)?;
        if is_requested && !files.is_empty() {
            let document = self.replica.get_document();
            let start_time_ms = match find_first_import(document, target)? {
                Some((import, _)) => document.get_run_header(import)?.time_ms,
                None => 0,
            };
            let start_time = UNIX_EPOCH + Duration::from_millis(start_time_ms);
            files.retain(|(_, time)| time.is_none_or(|time| time < start_time));
        }
        Ok(files.into_iter().map(|(path, _)| path).collect())
    }
}
