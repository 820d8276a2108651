//! Lets hooks and editors learn of a directory's holds without opening its store.
//!
//! ```text
//! hold-notices/branches   the directory's held branches; absent while there are none
//! hold-notices/DIGEST     what `branches` held when one conversation was last told
//! ```
//!
//! The files are only hints. What is reported always comes from the store.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use crate::digest::compute_digest;
use crate::error::{IoContext, Result};
use crate::layout::Layout;
use crate::state_files::create_private_directory;

const BRANCHES_FILE_NAME: &str = "branches";

impl Layout {
    fn get_notice_directory(&self) -> PathBuf {
        self.get_thread_directory().join("hold-notices")
    }

    /// Returns a value that changes with the directory's own holds, or `None` while it has none.
    pub fn read_hold_notice(&self) -> Result<Option<Vec<u8>>> {
        let path = self.get_notice_directory().join(BRANCHES_FILE_NAME);
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).add_context("read", &path),
        }
    }

    /// Call this whenever the directory's `held_branches` may have changed.
    pub(crate) fn update_hold_notice(&self, held_branches: &[&str]) -> Result<()> {
        let (directory, notice) = (self.get_notice_directory(), held_branches.join("\n"));
        if self.read_hold_notice()?.unwrap_or_default() == notice.as_bytes() {
            return Ok(());
        }
        let path = directory.join(BRANCHES_FILE_NAME);
        if held_branches.is_empty() {
            fs::remove_file(&path).add_context("remove", &path)?;
            // A hook may be adding a file, which the next removal takes.
            fs::remove_dir_all(&directory).ok();
            return Ok(());
        }
        create_private_directory(&directory)?;
        fs::write(&path, notice).add_context("write", &path)
    }

    fn get_receipt_path(&self, conversation: &str) -> PathBuf {
        self.get_notice_directory()
            .join(compute_digest(conversation))
    }

    pub(crate) fn has_reported_notice(&self, conversation: &str, notice: &[u8]) -> bool {
        fs::read(self.get_receipt_path(conversation)).is_ok_and(|reported| reported == notice)
    }

    /// After a failure, the conversation is only told again.
    pub(crate) fn mark_notice_reported(&self, conversation: &str, notice: &[u8]) {
        fs::write(self.get_receipt_path(conversation), notice).ok();
    }
}
