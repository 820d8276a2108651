//! A fork follows the ignore rules that its thread's git checkouts gain after `cdg fork`.

use std::collections::BTreeSet;

use super::Capture;
use super::index_editor::IndexEditor;
use crate::digest::compute_digest;
use crate::disk::handle::DirectoryHandle;
use crate::disk::ignore_rules::{IGNORE_FILE_NAME, update_ignore_texts};
use crate::disk::{list_ancestors, split_path};
use crate::error::{IoContext, Result};
use crate::git::Repository;
use crate::layout::Layout;

/// The digests of the `.gitignore` lines that `cdg add --reset-ignore-rules` has dropped.
pub(super) const DROPPED_RULES_KEY: &str = "dropped_rules";

/// Starts each text that a fork has taken from a checkout. A reset does not drop its rules for good.
pub(super) const FOLLOWED_TEXT_PREFIX: &str = "# cdg: from a checkout\n";

pub(super) fn compute_rule_digest(directory: &str, line: &str) -> String {
    compute_digest(&format!("{directory}\0{}", line.trim_end()))
}

fn read_ignore_text(root: &DirectoryHandle, directory: &str) -> std::io::Result<Option<String>> {
    let mut texts = Vec::new();
    if let Ok(Some(handle)) = root.open_descendant(directory, false) {
        update_ignore_texts(&handle, &mut texts)?;
    }
    Ok(texts.pop())
}

impl Capture {
    fn is_fork(&self) -> bool {
        (self.repository.as_ref()).is_some_and(Repository::is_borrowed)
    }

    /// In a fork, retains the rules of each `.gitignore` among `written_paths`, which may change before the next scan.
    pub(crate) fn retain_written_rules(
        &self,
        index: &mut IndexEditor<'_>,
        written_paths: &[String],
    ) -> Result<()> {
        if !self.is_fork() {
            return Ok(());
        }
        for (directory, name) in written_paths.iter().map(|path| split_path(path)) {
            if name != IGNORE_FILE_NAME {
                continue;
            }
            // The next scan reports a file that cannot be read, and skips its directory.
            let Ok(Some(text)) = read_ignore_text(&self.open_root()?, directory) else {
                continue;
            };
            // The last text stays the last scanned one, so that the next scan sees the change.
            let texts = &mut index.get_directory(directory)?.ignore_texts;
            if texts.is_empty() {
                texts.push(String::new());
            }
            if !texts.contains(&text) {
                texts.insert(0, text);
            }
        }
        Ok(())
    }

    /// In a fork, adds the checkouts' new rules that can match `created_paths`. Returns whether there are any.
    pub(super) fn follow_checkout_rules(&self, created_paths: &[&String]) -> Result<bool> {
        if created_paths.is_empty() || !self.is_fork() {
            return Ok(false);
        }
        let directories =
            BTreeSet::from_iter(created_paths.iter().flat_map(|path| list_ancestors(path)));
        let dropped_digests = self.load_paths(DROPPED_RULES_KEY)?;
        let (mut index, mut has_new_rules) = (IndexEditor::new(&self.database), false);
        for listed in Layout::list_all(self.layout.get_repository_directory())? {
            let root = listed.layout.get_root();
            if !listed.layout.is_linked_to(&self.layout)
                || listed.layout.is_nested()
                || Repository::open(root).is_none()
            {
                continue;
            }
            let root_handle = DirectoryHandle::open_root(root).add_context("open", root)?;
            for directory in &directories {
                let Some(text) = read_ignore_text(&root_handle, directory)
                    .add_context("read the ignore rules of", root.join(directory))?
                else {
                    continue;
                };
                let text = String::from_iter(text.split_inclusive('\n').filter(|line| {
                    line.starts_with('!')
                        || !dropped_digests.contains(&compute_rule_digest(directory, line))
                }));
                let texts = &mut index.get_directory(directory)?.ignore_texts;
                let followed_text = format!(
                    "{FOLLOWED_TEXT_PREFIX}{}",
                    text.trim_start_matches('\u{feff}')
                );
                if !texts.contains(&text) && !texts.contains(&followed_text) {
                    // The last text is that of this directory's own file.
                    texts.insert(0, followed_text);
                    has_new_rules = true;
                }
            }
        }
        if has_new_rules {
            self.database.run_transaction(|| index.save())?;
        }
        Ok(has_new_rules)
    }
}
