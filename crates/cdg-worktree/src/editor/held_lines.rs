//! Finds the lines of a file that a hold concerns, for an editor's diagnostics.

use std::ops::Range;

use crate::diff::{Replacement, diff_lines};
use crate::error::Result;
use crate::record::read_content;
use crate::worktree::Worktree;

#[derive(Clone, PartialEq)]
pub struct HeldLines {
    /// Line indexes of the file on this disk. It is empty where the hold removes lines, or changes none.
    pub lines: Range<usize>,
    /// Whether this disk shows the held change.
    pub is_own: bool,
    pub message: String,
}

impl Worktree {
    /// Lists the hunks of every directory's holds of the file at `path`.
    pub fn list_held_lines(&mut self, path: &str) -> Result<Vec<HeldLines>> {
        let (root, mut hunks) = (self.get_layout().get_root().to_owned(), Vec::new());
        for status in self.describe_holds(&root)? {
            if !status.hold.paths.iter().any(|held| held == path) {
                continue;
            }
            let head = self.replica.get_head()?;
            let merged = [&head[..], &status.hold.tip].concat();
            let contents = [
                read_content(self.get_document(), &head, path)?,
                read_content(self.get_document(), &merged, path)?,
            ];
            let [published, held] = contents.each_ref().map(|content| {
                let text = content.as_ref().and_then(|content| content.as_text());
                Vec::from_iter(text.unwrap_or_default().split_inclusive('\n'))
            });
            let select_side = |Replacement { old, new }| if status.is_own { new } else { old };
            let mut ranges =
                Vec::from_iter(diff_lines(&published, &held).into_iter().map(select_side));
            ranges.extend(ranges.is_empty().then_some(0..0));
            let message = format!(
                "Held: {}; {}",
                status.format_summary(),
                status.format_advice()
            );
            hunks.extend(ranges.into_iter().map(|lines| HeldLines {
                lines,
                is_own: status.is_own,
                message: message.clone(),
            }));
        }
        Ok(hunks)
    }
}
