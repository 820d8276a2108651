//! One file's change, with the cause and the proof of each of its hunks.

use std::borrow::Cow;

use cdg_delta::Origin;

use crate::cause::Cause;
use crate::diff::{Replacement, diff_text};
use crate::disk::content::FileContent;
use crate::editor::keystrokes::Change;

/// One splice. Its ranges count bytes of the file's old and new text.
#[derive(Clone)]
pub struct Hunk {
    pub change: Replacement,
    /// `None` stands for the cause of the file's update.
    pub cause: Option<Cause>,
    /// Whether the input of its cause holds the text.
    pub is_stated: bool,
    /// Whether an edit call that has succeeded, or an editor's buffer, states its old and its new text.
    pub is_proven: bool,
    pub origin: Option<Origin>,
}

impl From<Replacement> for Hunk {
    fn from(change: Replacement) -> Self {
        Self {
            change,
            cause: None,
            is_stated: false,
            is_proven: false,
            origin: None,
        }
    }
}

/// One file before and after a change, as `(path, content)`. At least one side is present.
#[derive(Default)]
pub struct FileUpdate {
    pub old: Option<(String, FileContent)>,
    pub new: Option<(String, FileContent)>,
    /// Whether the thread stores `old` as a blob, which another client may do for UTF-8 too.
    pub was_blob: bool,
    /// `None` keeps the transaction's current cause.
    pub cause: Option<Cause>,
    /// `None` stands for a plain diff.
    pub hunks: Option<Vec<Hunk>>,
    /// What an editor has reported. It replaces `hunks`, unless one of those has an origin.
    pub typed_changes: Option<Vec<Change>>,
    /// Whether a patch that has succeeded states this creation, removal or rename.
    pub is_path_proven: bool,
    /// For a created file, the path that its inode had at the previous scan. Another inode continues the file there.
    pub former_path: Option<String>,
}

impl FileUpdate {
    /// Returns the texts that the splices start from and result in. A binary file has no splices.
    pub fn get_texts(&self) -> (&str, &str) {
        // Another client's text file may be longer than `as_text` allows.
        let old = self
            .old
            .as_ref()
            .and_then(|(_, content)| str::from_utf8(&content.bytes).ok());
        let new = self
            .new
            .as_ref()
            .and_then(|(_, content)| content.as_mergeable_text());
        let old = old.filter(|_| !self.was_blob && (new.is_some() || self.new.is_none()));
        (old.unwrap_or_default(), new.unwrap_or_default())
    }

    pub fn get_hunks(&self) -> Cow<'_, [Hunk]> {
        let (old, new) = self.get_texts();
        let compute_hunks = || diff_text(old, new).into_iter().map(Hunk::from).collect();
        self.hunks.as_deref().map_or_else(compute_hunks, Cow::from)
    }

    /// Lists the proven hunks in ascending order, as ranges of [`Self::get_texts`].
    pub fn list_proofs(&self) -> Vec<Replacement> {
        let hunks = self.hunks.iter().flatten().filter(|hunk| hunk.is_proven);
        hunks.map(|hunk| hunk.change.clone()).collect()
    }

    pub fn list_paths(&self) -> impl Iterator<Item = &str> {
        self.new
            .iter()
            .chain(&self.old)
            .map(|(path, _)| path.as_str())
    }
}
