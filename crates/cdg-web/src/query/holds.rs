//! The held changes of a branch.

use cdg_client::holds::{Hold, list_holds};
use cdg_core::FileDiff;
use serde_json::json;

use super::{QueryReader, Result};

/// The diffs of a hold beyond this number are omitted.
const MAX_FILE_COUNT: usize = 20;

/// Returns the command that accepts `hold` in the root of any checkout.
fn format_accept_command(hold: &Hold) -> String {
    let prefix = if hold.paths[0].starts_with('-') {
        "./"
    } else {
        ""
    };
    let path = format!("{prefix}{}", hold.paths[0]);
    let words = ["cdg", "resolve", &path, "--hold", hold.get_id()];
    let quoter = shlex::Quoter::new().allow_nul(true);
    quoter.join(words).expect("NUL is allowed")
}

impl QueryReader<'_> {
    pub(super) fn list_holds(&mut self, branch: &str, limit: usize) -> Result {
        let holds = list_holds(self.document, branch)?;
        let items = holds
            .iter()
            .take(limit)
            .map(|hold| self.describe_hold(hold));
        Ok(
            json!({ "items": items.collect::<Result>()?, "has_more": holds.len() > limit, "count": holds.len() }),
        )
    }

    fn describe_hold(&mut self, hold: &Hold) -> Result {
        let (diffs, mut changes) = (
            self.document.list_changed_files(&hold.base, &hold.tip)?,
            Vec::new(),
        );
        for FileDiff { old, new, .. } in diffs.into_iter().take(MAX_FILE_COUNT) {
            let old_text = self.read_entry_text(&hold.base, old.as_ref())?;
            let new_text = self.read_entry_text(&hold.tip, new.as_ref())?;
            changes.push(super::changes::describe_change(
                &hold.tip,
                [(old, &old_text), (new, &new_text)],
            ));
        }
        Ok(json!({
            "id": hold.get_id(),
            "author": hold.author,
            "paths": hold.paths,
            "reason": hold.read_reason(self.document)?,
            "command": format_accept_command(hold),
            "changes": changes,
        }))
    }
}
