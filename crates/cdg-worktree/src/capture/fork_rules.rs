//! A fork follows the ignore rules that its thread's git checkouts gain after `cdg fork`.

use std::collections::BTreeSet;

use super::Capture;
use super::index_editor::IndexEditor;
use crate::digest::compute_digest;
use crate::disk::handle::DirectoryHandle;
use crate::disk::ignore_rules::update_ignore_texts;
use crate::disk::list_ancestors;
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

impl Capture {
    /// In a fork, adds the checkouts' new rules that can match `created_paths`. Returns whether there are any.
    pub(super) fn follow_checkout_rules(&self, created_paths: &[&String]) -> Result<bool> {
        if created_paths.is_empty()
            || !(self.repository.as_ref()).is_some_and(Repository::is_borrowed)
        {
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
                let mut checkout_texts = Vec::new();
                if let Ok(Some(handle)) = root_handle.open_descendant(directory, false) {
                    update_ignore_texts(&handle, &mut checkout_texts)
                        .add_context("read the ignore rules of", root.join(directory))?;
                }
                let Some(text) = checkout_texts.pop() else {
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
