//! Invariant: writing a thread's files admits no private text to it.

use std::collections::{BTreeSet, HashMap};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use cdg_client::Document;
use cdg_delta::FileId;
use cdg_graph::{DeltaId, Frontier};

use super::{Recorder, read_content};
use crate::digest::compute_digest;
use crate::disk::ignore_rules::{IGNORE_FILE_NAME, IgnoreRules};
use crate::disk::{join_path, list_ancestors};
use crate::error::Result;
use crate::git_records::find_first_import;
use crate::layout::Layout;
use crate::transcripts::read_with_transcripts;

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
    fn new(version: Frontier, base: Arc<IgnoreRules>) -> Self {
        Self {
            version,
            base,
            by_directory: HashMap::new(),
            paths: None,
        }
    }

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

/// Lists the files of the first import in `version` that its own `.gitignore` files or a built-in rule match.
pub(super) fn list_ignored_imports(
    document: &mut Document,
    version: &Frontier,
) -> Result<BTreeSet<String>> {
    let mut paths = BTreeSet::new();
    if let Some((import, _)) = find_first_import(document, version)? {
        let mut rules = ImportRules::new(
            import.into(),
            IgnoreRules::create_base(Vec::new(), Default::default(), false),
        );
        for file in document.list_files(&rules.version)? {
            paths.extend(
                rules
                    .is_ignored(document, &file.path)?
                    .then(|| file.path.to_string()),
            );
        }
    }
    Ok(paths)
}

/// Returns the external ID of the first import's message in a thread that the directory of `layout` starts.
/// It outlasts the directory's state. Without birth times, another directory may get the same inode.
pub fn format_root_id(layout: &Layout) -> Option<String> {
    let metadata = layout.get_root().metadata().ok()?;
    let birth_ns = metadata
        .created()
        .ok()?
        .duration_since(UNIX_EPOCH)
        .ok()?
        .as_nanos();
    Some(format!(
        "root:{}",
        compute_digest(&format!("{} {birth_ns}", metadata.ino()))
    ))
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
        let base = (self.capture).create_ignore_rules(&self.capture.get_settings()?)?;
        Ok(Some(ImportRules::new(import.into(), base)))
    }

    /// Returns whether this checkout has started the thread with `import`, and now joins it again
    /// without its earlier state.
    fn is_rejoining(&mut self, import: DeltaId) -> Result<bool> {
        let is_joining = self.state.base[..] == [import] && !self.get_branch_status().owner;
        let Some(root_id) = format_root_id(self.capture.get_layout()).filter(|_| is_joining) else {
            return Ok(false);
        };
        Ok(
            read_with_transcripts(self.replica.get_document(), |document| {
                let cause = document.get_run_structure(import)?.cause;
                // This fetches the transcript that has the external ID.
                document.get_message(cause)?;
                document.find_message_by_external_id(&root_id, Some(&[import]))
            })?
            .is_some(),
        )
    }

    /// Lists the files among `paths` that stay on the list even if they equal the thread's. If the user
    /// requested the checkout, it omits those that may be the thread's own from before this directory's
    /// state was deleted: those newer than the import, or all in the checkout that has started the thread.
    pub(super) fn list_private_paths(
        &mut self,
        target: &Frontier,
        paths: &BTreeSet<String>,
        is_requested: bool,
    ) -> Result<BTreeSet<String>> {
        let mut files = self.capture.list_birth_times(paths)?;
        if is_requested && !files.is_empty() {
            let start_time_ms = match find_first_import(self.replica.get_document(), target)? {
                Some((import, _)) if self.is_rejoining(import)? => return Ok(BTreeSet::new()),
                Some((import, _)) => self.replica.get_document().get_run_header(import)?.time_ms,
                None => 0,
            };
            let start_time = UNIX_EPOCH + Duration::from_millis(start_time_ms);
            files.retain(|(_, time)| time.is_none_or(|time| time < start_time));
        }
        Ok(files.into_iter().map(|(path, _)| path).collect())
    }
}
