//! Finds the writes that only restore what git has just removed. A `pre-commit` hook sets unstaged changes
//! aside with `git checkout` and applies them again, and those changes remain their first writer's.

use std::collections::BTreeMap;

use cdg_client::Document;
use cdg_delta::Certainty;
use cdg_diff::diff_text_lines;
use cdg_graph::DeltaId;

use super::tracked_text::TrackedText;
use super::writes_after_git::WritesAfterGit;
use super::{FileEdit, RevertNote, RevertPlan, get_state, get_text, is_identical, read_file};
use crate::error::Result;

const RESTORATION_REASON: &str = "an edit that only restores what git had just removed is kept";

/// Removes from `edits`, which have one version, the changes that undo what git has written since `message`.
pub(super) fn remove_restorations(
    document: &mut Document,
    message: DeltaId,
    edits: &mut Vec<FileEdit>,
    warnings: &mut Vec<RevertNote>,
) -> Result<()> {
    let Some(first) = (edits.first()).filter(|edit| edit.certainty != Certainty::Exact) else {
        return Ok(());
    };
    let (version, records) = ([first.last_delta], document.list_git_records(&first.from)?);
    let is_recent = |document: &Document, delta| document.get_graph().is_ancestor(message, delta);
    if !records.iter().any(|(delta, _)| is_recent(document, *delta)) {
        return Ok(());
    }
    let mut first_git_writes = Vec::new();
    for (index, edit) in edits.iter().enumerate() {
        let paths = Vec::from_iter(edit.list_paths().map(String::as_str));
        // A file that the edit creates is found by its path.
        let version = if edit.before.is_some() {
            &version[..]
        } else {
            &edit.from
        };
        let writes = WritesAfterGit::read(document, version, edit.file, &paths)?;
        let mut git_writes = writes.last_git_writes.iter();
        let write = git_writes.find(|write| is_recent(document, write.first));
        first_git_writes.extend(write.map(|write| (write.first, write.file, index)));
    }
    first_git_writes.sort_unstable();
    for (delta, file, index) in first_git_writes {
        let header = document.get_run_structure(delta)?;
        let parents = header.slice(delta.sequence..delta.sequence + 1).parents;
        let entry = document.find_entry(&parents, file)?;
        let (earlier, edit) = (
            read_file(document, &parents, entry.as_ref())?,
            &mut edits[index],
        );
        if get_state(&earlier) == get_state(&edit.after) {
            edit.before.clone_from(&edit.after);
        } else if let [Some(earlier), Some(before), Some(after)] =
            [&earlier, &edit.before, &edit.after].map(get_text)
            && let Some(text) = apply_restorations(earlier, before, after)
            && let Some(before) = &mut edit.before
        {
            before.content.bytes = text.text.clone().into();
            before.text = Some(text);
        } else {
            continue;
        }
        if let Some(file) = edit.after.as_ref().or(earlier.as_ref()) {
            RevertPlan::add_note(warnings, &file.path, None, RESTORATION_REASON);
        }
    }
    edits.retain(|edit| !is_identical(&edit.before, &edit.after));
    Ok(())
}

/// Returns `before` with each change to `after` that restores lines of `earlier`, or `None` if there is none.
fn apply_restorations(
    earlier: &TrackedText,
    before: &TrackedText,
    after: &TrackedText,
) -> Option<TrackedText> {
    let inverses = diff_text_lines(&before.text, &earlier.text).into_iter();
    let inverses = BTreeMap::from_iter(inverses.map(|change| {
        (
            (change.old.start, change.old.end),
            &earlier.text[change.new],
        )
    }));
    let (mut result, mut end, mut has_restoration) = (TrackedText::default(), 0, false);
    for change in diff_text_lines(&before.text, &after.text) {
        if inverses.get(&(change.old.start, change.old.end))
            == Some(&&after.text[change.new.clone()])
        {
            result.append_range(before, end..change.old.start);
            result.append_range(after, change.new);
            (end, has_restoration) = (change.old.end, true);
        }
    }
    result.append_range(before, end..before.text.len());
    has_restoration.then_some(result)
}
