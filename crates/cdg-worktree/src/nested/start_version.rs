//! Selects the version at which the branch of a nested git worktree starts.
//!
//! It is the version that the parent had at the latest commit of both `HEAD`s, so the two share all of
//! that commit's text. Creating the worktree records no change: [`crate::overlays`] keeps the rest local.

use cdg_delta::GitRecord;
use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use crate::capture::Capture;
use crate::capture::index_editor::IndexEditor;
use crate::disk::index::IndexEntry;
use crate::disk::is_recordable_path;
use crate::error::Result;
use crate::git::{DETACHED_HEAD, Repository};
use crate::git_records::find_commit_version;
use crate::worktree::Worktree;

const SHARED_COMMIT_KEY: &str = "shared_commit";

/// The merge base of a new worktree and its parent, unless that is the commit of the import.
#[derive(Serialize, Deserialize)]
pub struct SharedCommit {
    commit: String,
    import_commit: Option<String>,
    git_branch: Option<String>,
}

impl SharedCommit {
    /// Moves the new file index of a worktree from the import to the shared commit, and saves that.
    /// The first scan then finds only what git has changed since.
    pub fn seed_index(capture: &Capture, [own, parent]: [&Repository; 2]) -> Result<()> {
        let import_commit = capture.get_scanned_head()?;
        let head = own.resolve_commit("HEAD")?;
        let Some(head) = head.filter(|head| Some(head) != import_commit.as_ref()) else {
            return Ok(());
        };
        // The parent's `HEAD` may be unborn.
        let commit = parent.find_merge_base(&head, "HEAD");
        let Some(commit) = commit.filter(|commit| Some(commit) != import_commit.as_ref()) else {
            return Ok(());
        };
        let mut entries = own.diff_commits(import_commit.as_deref(), &commit)?;
        entries.retain(|entry| is_recordable_path(&entry.path));
        let database = capture.get_database();
        let (mut index, mut files) = (IndexEditor::new(database), Vec::new());
        for (entry, content) in entries.iter().zip(own.read_files(&entries)?) {
            match content {
                Some(content) => {
                    let file = IndexEntry::from_blob(IndexEntry::new(&content).blob, content.mode);
                    let is_forced = true;
                    files.push((entry.path.as_str(), IndexEntry { is_forced, ..file }));
                }
                None if entry.mode.is_none() => index.remove_entry(&entry.path)?,
                None => {}
            }
        }
        let shared = Self {
            commit,
            import_commit,
            git_branch: Some(own.get_branch()?).filter(|name| name != DETACHED_HEAD),
        };
        database.run_transaction(|| {
            database.set_value(SHARED_COMMIT_KEY, &shared)?;
            index.save()?;
            capture.seed_index(Some(&shared.commit), &files, None)
        })
    }

    pub fn load(capture: &Capture) -> Result<Option<Self>> {
        capture.get_database().get_value(SHARED_COMMIT_KEY)
    }

    pub fn create_record(&self) -> GitRecord {
        GitRecord {
            commit: self.commit.as_str().into(),
            previous_commit: self.import_commit.as_deref().map(Into::into),
            git_branch: self.git_branch.as_deref().map(Into::into),
        }
    }

    /// Returns the version of `parent` at the commit, or `None` if the commit precedes the import.
    pub fn find_version(&self, parent: &mut Worktree) -> Result<Option<Frontier>> {
        if let Some(version) = parent.find_commit_version(&self.commit)? {
            return Ok(Some(version));
        }
        if let Some((repository, import_commit)) =
            (parent.capture.get_checkout()).zip(self.import_commit.as_ref())
            && repository
                .find_merge_base(&self.commit, import_commit)
                .as_ref()
                == Some(&self.commit)
        {
            return Ok(None);
        }
        // No scan may have seen the commit, or its git branch may have no branch in the thread yet.
        parent.record_git_activity()?;
        parent.get_head()?;
        match parent.find_commit_version(&self.commit)? {
            None => Ok(Some(parent.load_state()?.base)),
            version => Ok(version),
        }
    }
}

impl Worktree {
    /// Scans and records the directory, if git has run in it since its last scan.
    pub(crate) fn record_git_activity(&mut self) -> Result<()> {
        if self.capture.get_checkout().is_some() && self.capture.has_unscanned_git_activity()? {
            self.record_settled_changes()?;
        }
        Ok(())
    }

    fn find_commit_version(&mut self, commit: &str) -> Result<Option<Frontier>> {
        let base = self.load_state()?.base;
        self.replica.refresh()?;
        find_commit_version(self.get_document(), &base, commit)
    }
}
