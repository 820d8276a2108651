//! Finds the writes that only restore what git has just removed. A `pre-commit` hook sets unstaged changes
//! aside with `git checkout` and applies them again, and those changes remain their first writer's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cdg_client::Document;
use cdg_delta::{Certainty, FileId};
use cdg_diff::diff_text_lines;
use cdg_graph::DeltaId;

use super::tracked_text::TrackedText;
use super::writes_after_git::WritesAfterGit;
use super::{
    FileEdit, RevertNote, RevertPlan, TrackedFile, get_state, get_text, is_identical, read_file,
};
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::layout::Layout;

const RESTORATION_REASON: &str = "an edit that only restores what git had just removed is kept";

/// Git's first write since the message to the file of the edit at `edit_index`.
struct GitWrite {
    delta: DeltaId,
    file: FileId,
    edit_index: usize,
    /// The file before that write.
    earlier: Option<TrackedFile>,
    /// Its path then, or else that of the edit.
    path: String,
    /// `HEAD` before that write, if it is known.
    previous_commit: Option<Arc<str>>,
}

/// Removes from `edits`, which have one version, the changes that undo what git has written since `message`,
/// unless git is known to have removed no work of others. That is so if the repository of `layout` shows that
/// the file was committed. It is also so if git has discarded only `previous_edits`, which are the message's own.
/// Those are then removed instead, so that the revert undoes their replacement.
pub(super) fn remove_restorations(
    document: &mut Document,
    layout: &Layout,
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
        first_git_writes.extend(write.map(|write| (write.first, write.file, index)));
    }
    first_git_writes.sort_unstable();
    let mut writes = Vec::new();
    for (delta, file, edit_index) in first_git_writes {
        let header = document.get_run_structure(delta)?;
        let parents = header.slice(delta.sequence..delta.sequence + 1).parents;
        let entry = document.find_entry(&parents, file)?;
        let earlier = read_file(document, &parents, entry.as_ref())?;
        let cause = document.get_cause(delta)?.0;
        let record = records.iter().rfind(|(id, _)| {
            document.get_graph().is_ancestor(*id, delta)
                && (document.get_cause(*id)).is_ok_and(|(other, ..)| other == cause)
        });
        let path = (earlier.as_ref()).map_or(edits[edit_index].get_path(), |file| &file.path);
        writes.push(GitWrite {
            delta,
            file,
            edit_index,
            path: path.to_owned(),
            earlier,
            previous_commit: record.and_then(|(_, record)| record.previous_commit.clone()),
        });
    }
    remove_committed_writes(layout, &mut writes);
    let mut edits_by_file = BTreeMap::<FileId, Vec<_>>::new();
    for (index, edit) in previous_edits.iter().enumerate() {
        (edits_by_file.entry(edit.file).or_default()).push((index, edit));
    }
    let mut discarded_indexes = BTreeSet::new();
    for write in writes {
        let (earlier, edit) = (&write.earlier, &mut edits[write.edit_index]);
        let restored = if get_state(earlier) == get_state(&edit.after) {
            edit.after.clone()
        } else if let [Some(earlier), Some(before), Some(after)] =
            [earlier, &edit.before, &edit.after].map(get_text)
            && let Some(text) = apply_restorations(earlier, before, after)
            && let Some(mut file) = edit.before.clone()
        {
            file.content.bytes = text.text.clone().into();
            file.text = Some(text);
            Some(file)
        } else {
            continue;
        };
        let own_edits = (edits_by_file
            .get(&write.file)
            .into_iter()
            .flatten()
            .copied())
        .filter(|(_, own)| (document.get_graph()).is_ancestor(own.last_delta, write.delta));
        if edit.certainty != Certainty::Unknown
            && let Some(indexes) = find_edit_chain(own_edits, &edit.before, earlier)
        {
            discarded_indexes.extend(indexes);
            continue;
        }
        let path = edit.after.as_ref().map_or(&write.path, |file| &file.path);
        RevertPlan::add_note(warnings, path, None, RESTORATION_REASON);
        edit.before = restored;
    }
    let mut is_retained = (0..).map(|index| !discarded_indexes.contains(&index));
    previous_edits.retain(|_| is_retained.next() == Some(true));
    edits.retain(|edit| !is_identical(&edit.before, &edit.after));
    Ok(())
}

/// Removes those of `writes` whose earlier file equals that of their previous commit. A commit that the
/// repository lacks, or cannot read, proves nothing.
fn remove_committed_writes(layout: &Layout, writes: &mut Vec<GitWrite>) {
    let mut paths_by_commit = BTreeMap::<_, BTreeSet<_>>::new();
    for write in &*writes {
        if let Some(commit) = &write.previous_commit {
            (paths_by_commit.entry(commit.clone()).or_default()).insert(write.path.clone());
        }
    }
    let read_files = |commit: &str, paths| -> Option<BTreeMap<String, Option<FileContent>>> {
        let repository = layout.open_repository()?;
        let commit = repository.resolve_commit(commit).ok()??;
        repository.read_paths(&commit, paths).ok()
    };
    let files_by_commit = BTreeMap::from_iter(
        (paths_by_commit.iter())
            .filter_map(|(commit, paths)| Some((commit, read_files(commit, paths)?))),
    );
    writes.retain(|write| {
        let files = (write.previous_commit.as_ref()).and_then(|commit| files_by_commit.get(commit));
        let committed = files.and_then(|files| files.get(&write.path));
        committed.map(Option::as_ref) != Some(write.earlier.as_ref().map(|file| &file.content))
    });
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
