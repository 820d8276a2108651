//! Locates the range of `--path`.

use anyhow::{Context, Result, ensure};
use cdg_client::{Document, Replica, Store, get_default_author};
use cdg_core::{MAIN_BRANCH, Occurrences, Unit};
use cdg_delta::REDACTION_PLACEHOLDER;
use cdg_graph::{DeltaId, Frontier};
use cdg_worktree::{Layout, Worktree};

/// A range of a file, counted in bytes if the file is binary.
pub struct FileRange {
    path: String,
    offset: u64,
    length: Option<u64>,
    version: Vec<DeltaId>,
    branch: Option<String>,
    /// The tips of the open holds of a file that is erased as a whole.
    held_versions: Vec<Frontier>,
    has_worktree: bool,
}

impl FileRange {
    /// `length` defaults to the rest of the file, an empty `version` to the head of `branch`, and
    /// `branch` to that of the working directory, or else to main.
    pub fn new(
        path: String,
        offset: u64,
        length: Option<u64>,
        version: Vec<DeltaId>,
        branch: Option<String>,
    ) -> Self {
        Self {
            path,
            offset,
            length,
            version,
            branch,
            held_versions: Vec::new(),
            has_worktree: false,
        }
    }

    fn get_branch(&self) -> &str {
        self.branch.as_deref().unwrap_or(MAIN_BRANCH)
    }

    /// Sets `version` to the one in which the user has counted `offset`. A download may move the
    /// head, so this must precede it.
    pub(super) fn resolve_version(&mut self, store: &Store, layout: Option<&Layout>) -> Result<()> {
        self.has_worktree = layout.is_some();
        if !self.version.is_empty() {
            return Ok(());
        }
        let path = self.path.clone();
        let is_whole_file = self.offset == 0 && self.length.is_none();
        if let Some(layout) = layout.filter(|_| self.branch.is_none()) {
            let mut worktree = Worktree::open(layout.clone())?;
            let head = worktree.get_head()?;
            self.branch = Some(worktree.get_branch().to_owned());
            if !is_whole_file {
                let version = worktree.get_disk_version(&path)?;
                for version in [head, version] {
                    self.select_version(worktree.get_document(), &version, &path)?;
                }
                self.check_disk_offsets(&mut worktree, &path)?;
            } else {
                let holds = worktree.list_holds()?.into_iter();
                let holds = holds.filter(|hold| hold.paths.contains(&path));
                self.held_versions.extend(holds.map(|hold| hold.tip));
            }
        } else if !is_whole_file {
            let mut replica = Replica::from_store(store.clone(), &get_default_author())?;
            let document = replica.get_document();
            if document.list_branches().contains(&self.get_branch().into()) {
                let head = document.get_head(self.get_branch())?;
                self.select_version(document, &head, &path)?;
            }
        }
        Ok(())
    }

    /// Returns the text of a range that is only a part of a text file.
    pub(super) fn read_text(&self, store: &Store) -> Result<Option<String>> {
        let Some(length) = self.length.filter(|_| !self.version.is_empty()) else {
            return Ok(None);
        };
        let mut replica = Replica::from_store(store.clone(), &get_default_author())?;
        let bytes = (replica.get_document()).read_file_bytes(&self.version, &self.path)?;
        let select_range = |text: &str| {
            text.chars()
                .skip(self.offset as usize)
                .take(length as usize)
                .collect()
        };
        Ok(str::from_utf8(&bytes).ok().map(select_range))
    }

    /// Selects `version` if it has a file at `path`.
    fn select_version(
        &mut self,
        document: &mut Document,
        version: &Frontier,
        path: &str,
    ) -> Result<()> {
        if document.find_file(version, path)?.is_some() {
            self.version = version.to_vec();
        }
        Ok(())
    }

    /// Fails if the range has other text on disk than at `version`.
    fn check_disk_offsets(&self, worktree: &mut Worktree, path: &str) -> Result<()> {
        let disk_path = worktree.get_layout().get_root().join(path);
        if self.version.is_empty() || disk_path.is_symlink() || !disk_path.try_exists()? {
            return Ok(());
        }
        let disk_bytes =
            std::fs::read(&disk_path).with_context(|| format!("failed to read {disk_path:?}"))?;
        let stored_bytes = (worktree.get_document()).read_file_bytes(&self.version, path)?;
        let [disk_text, stored_text] =
            [&disk_bytes[..], &stored_bytes].map(String::from_utf8_lossy);
        let end = (self.length).map_or(u64::MAX, |length| self.offset.saturating_add(length));
        let mut pairs = stored_text
            .chars()
            .zip(disk_text.chars())
            .take(end as usize);
        ensure!(
            pairs.all(|(stored, disk)| stored == disk || stored == REDACTION_PLACEHOLDER),
            "--offset is ambiguous, because {path:?} differs from its recorded text, as with \
             converted line endings or conflict markers; use --text, or pass --branch with the \
             offsets of `cdg show`"
        );
        Ok(())
    }

    pub(super) fn locate_occurrences(&self, document: &mut Document) -> Result<Occurrences> {
        let path = &self.path;
        let version = &match self.version.is_empty() {
            true => document.get_head(self.get_branch())?.to_vec(),
            false => self.version.clone(),
        };
        if self.held_versions.is_empty() {
            // A program that names a store gets exactly its range.
            return self.locate_range_at(document, version, path, self.has_worktree);
        }
        // A hold is another state of this file, so what it shares with the branch is erased too.
        let mut found = Occurrences::default();
        let versions = self.held_versions.iter().map(|tip| &tip[..]);
        for version in versions.chain([&version[..]]) {
            if document.find_file(version, path)?.is_some()
                && !document.read_file_bytes(version, path)?.is_empty()
            {
                found.append(self.locate_range_at(document, version, path, false)?);
            }
        }
        Ok(found)
    }

    fn locate_range_at(
        &self,
        document: &mut Document,
        version: &[DeltaId],
        path: &str,
        keeps_replacements: bool,
    ) -> Result<Occurrences> {
        let is_binary = document
            .find_file(version, path)?
            .is_some_and(|entry| entry.blob.is_some());
        let file_length = match is_binary {
            true => document.read_file_bytes(version, path)?.len() as u64,
            false => document.get_file_length(version, path, Unit::Scalar)?,
        };
        let offset = self.offset;
        let length = self.length.unwrap_or(file_length.saturating_sub(offset));
        ensure!(
            length > 0,
            "the range of {path:?} at offset {offset} is empty"
        );
        let is_whole_blob = is_binary && (offset, length) == (0, file_length);
        Ok(document.search_file_range_with(
            version,
            path,
            offset,
            if is_whole_blob { 0 } else { length },
            keeps_replacements,
        )?)
    }
}
