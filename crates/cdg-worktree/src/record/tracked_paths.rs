//! Tells clones without git which files git tracks although an ignore rule matches them.
//!
//! Such a clone cannot tell that file from one that git has stopped tracking, whose edits are private.
//! So when the set changes, the owner of the branch writes the difference as a `system` message:
//!
//! ```text
//! external ID = "tracked:" NUMBER
//! text        = heading ("\n" ("+" | "-") JSON(path))*
//! ```

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Document;
use cdg_delta::Role;

use super::Recorder;
use super::checkout_rules::list_ignored_imports;
use crate::clock::get_time_ms;
use crate::error::Result;

const HEADING: &str = "Git now tracks (+), or no longer tracks (-), these ignored files:";
/// Caches the set that clones derive from the import.
const IMPORTED_PATHS_KEY: &str = "imported_ignored_paths";

fn format_external_id(number: usize) -> String {
    format!("tracked:{number}")
}

/// Updates the index of external IDs, in which the messages are looked up. It needs no lease.
pub fn index_tracked_path_messages(document: &mut Document) -> Result<()> {
    document.find_message_by_external_id(&format_external_id(0), None)?;
    Ok(())
}

impl Recorder<'_> {
    /// Call this after a checkout. It writes the message in a git checkout, and applies it without git.
    pub(super) fn exchange_tracked_paths(&mut self) -> Result<()> {
        if self.capture.get_layout().open_repository().is_none() {
            let (_, statements) = self.read_statements()?;
            return self.capture.apply_tracked_paths(&statements);
        }
        if self.state.base.is_empty()
            || self.state.branches.is_deferred()
            || !self.get_branch_status().owner
        {
            return Ok(());
        }
        let capture = self.capture;
        capture.check_tracked_ignored_paths(|paths| self.publish_tracked_paths(paths))
    }

    fn publish_tracked_paths(&mut self, paths: BTreeSet<String>) -> Result<()> {
        let database = self.capture.get_database();
        let mut known_paths = match database.get_value(IMPORTED_PATHS_KEY)? {
            Some(imported_paths) => imported_paths,
            None => {
                let imported_paths =
                    list_ignored_imports(self.replica.get_document(), &self.state.base)?;
                database.set_value(IMPORTED_PATHS_KEY, &imported_paths)?;
                imported_paths
            }
        };
        let (message_count, statements) = self.read_statements()?;
        for (path, is_tracked) in statements {
            match is_tracked {
                true => known_paths.insert(path),
                false => known_paths.remove(&path),
            };
        }
        let mut text = HEADING.to_owned();
        for path in paths.symmetric_difference(&known_paths) {
            let sign = if paths.contains(path) { '+' } else { '-' };
            text += &format!("\n{sign}{}", serde_json::Value::from(path.as_str()));
        }
        if text == HEADING {
            return Ok(());
        }
        self.complete_base()?;
        let external_id = format_external_id(message_count);
        self.write_at_base(get_time_ms(), |transaction, _| {
            Ok(transaction.append_message(Role::System, &text, None, Some(&external_id))?)
        })?;
        Ok(self.replica.get_store().flush()?)
    }

    /// Returns the number of messages in the base, and for each of their paths whether git tracks it.
    fn read_statements(&mut self) -> Result<(usize, BTreeMap<String, bool>)> {
        let (document, base) = (self.replica.get_document(), Some(&self.state.base[..]));
        let (mut message_count, mut statements) = (0, BTreeMap::new());
        while let Some(message) =
            document.find_message_by_external_id(&format_external_id(message_count), base)?
        {
            // A redaction may have erased part of a line.
            statements.extend(
                document
                    .get_message(message)?
                    .text
                    .lines()
                    .filter_map(|line| {
                        let (sign, path) = line.split_at_checked(1)?;
                        Some((serde_json::from_str(path).ok()?, sign == "+"))
                    }),
            );
            message_count += 1;
        }
        Ok((message_count, statements))
    }
}
