//! Finds the writes that only restore what git has just removed. A `pre-commit` hook sets unstaged changes
//! aside with `git checkout` and applies them again, and those changes remain their first writer's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cdg_client::Document;
use cdg_delta::{Certainty, FileId, GitRecord};
use cdg_diff::diff_text_lines;
use cdg_graph::DeltaId;

use super::tracked_text::TrackedText;
use super::writes_after_git::WritesAfterGit;
use super::{
    FileEdit, RevertNote, RevertPlan, TrackedFile, get_state, get_text, is_identical, read_file,
};
use crate::error::Result;

const RESTORATION_REASON: &str = "an edit that only restores what git had just removed is kept";

/// Removes from `edits`, which have one version, the changes that restore other messages' uncommitted work
/// after git has discarded it since `message`. If git has discarded only `previous_edits`, which are the
/// message's own, those are removed instead, so that the revert undoes their replacement.
pub(super) fn remove_restorations(
    document: &mut Document,
    message: DeltaId,
    previous_edits: &mut Vec<FileEdit>,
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
        if let Some((write, preceding_edit)) = write.zip(writes.preceding_edit)
            && may_discard_edit(document, &records, write.first, preceding_edit)?
        {
            first_git_writes.push((write.first, write.file, index));
        }
    }
    first_git_writes.sort_unstable();
    let mut edits_by_file = BTreeMap::<FileId, Vec<_>>::new();
    for (index, edit) in previous_edits.iter().enumerate() {
        edits_by_file
            .entry(edit.file)
            .or_default()
            .push((index, edit));
    }
    let mut discarded_indexes = BTreeSet::new();
    for (delta, file, index) in first_git_writes {
        let header = document.get_run_structure(delta)?;
        let parents = header.slice(delta.sequence..delta.sequence + 1).parents;
        let entry = document.find_entry(&parents, file)?;
        let (earlier, edit) = (
            read_file(document, &parents, entry.as_ref())?,
            &mut edits[index],
        );
        let own_edits = (edits_by_file.get(&file).into_iter().flatten().copied())
            .filter(|(_, own)| document.get_graph().is_ancestor(own.last_delta, delta));
        if edit.certainty != Certainty::Unknown
            && let Some(indexes) = find_edit_chain(own_edits, &edit.before, &earlier)
        {
            discarded_indexes.extend(indexes);
            continue;
        }
        let path = edit.get_path().to_owned();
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
        RevertPlan::add_note(warnings, &path, None, RESTORATION_REASON);
    }
    let mut is_retained = (0..).map(|index| !discarded_indexes.contains(&index));
    previous_edits.retain(|_| is_retained.next() == Some(true));
    edits.retain(|edit| !is_identical(&edit.before, &edit.after));
    Ok(())
}

/// Returns whether `edit` may have been uncommitted at `git_write`. A write that moves `HEAD` after a commit
/// that follows `edit` replaces committed content. A commit alone proves nothing, because it can omit a file.
fn may_discard_edit(
    document: &mut Document,
    records: &[(DeltaId, Arc<GitRecord>)],
    git_write: DeltaId,
    edit: DeltaId,
) -> Result<bool> {
    let cause = document.get_cause(git_write)?.0;
    let moves_head = records.iter().any(|(id, record)| {
        *id == cause && (record.previous_commit.as_ref()).is_some_and(|old| *old != record.commit)
    });
    for &(id, _) in records.iter().filter(|_| moves_head) {
        let graph = document.get_graph();
        if graph.is_ancestor(edit, id)
            && graph.is_ancestor(id, git_write)
            && document.get_run_structure(id)?.is_commit_record()
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the indexes of the last of `edits` that together change `start` to `end`, if there are such edits.
fn find_edit_chain<'a>(
    edits: impl DoubleEndedIterator<Item = (usize, &'a FileEdit)>,
    start: &Option<TrackedFile>,
    end: &Option<TrackedFile>,
) -> Option<Vec<usize>> {
    let (start, mut state, mut indexes) = (get_state(start), get_state(end), Vec::new());
    for (index, edit) in edits.rev() {
        if edit.certainty == Certainty::Unknown || get_state(&edit.after) != state {
            break;
        }
        indexes.push(index);
        state = get_state(&edit.before);
        if state == start {
            return Some(indexes);
        }
    }
    None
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
