//! Plans a revert in a directory whose disk is the head plus holds.
//!
//! The revert is planned for the disk, and again for the head, where it is written. The two results must
//! differ by exactly the holds that stay. A hold that leaves no difference is dropped.

use std::collections::BTreeSet;

use cdg_graph::Frontier;

use super::{MessageEdits, RevertPlan, TrackedFile, get_state, get_text, is_identical};
use crate::error::Result;
use crate::worktree::Worktree;

const MIXED_REASON: &str =
    "a held change would be undone only in part; accept or drop it with `cdg resolve` first";
const DROPPED_REASON: &str =
    "the revert drops the held change, which undoing the revert does not restore";

/// What a hold changes in one file.
#[derive(PartialEq)]
struct HeldDifference {
    /// Whether the file exists without and with the hold.
    existence: [bool; 2],
    has_same_path: bool,
    has_same_mode: bool,
    has_same_bytes: bool,
    /// All the text that it deletes, and all that it inserts.
    texts: [String; 2],
}

impl HeldDifference {
    fn compute(files: [&Option<TrackedFile>; 2]) -> Self {
        let mut texts = [String::new(), String::new()];
        if let [Some(old), Some(new)] = files.map(get_text) {
            for change in old.diff_ids(new) {
                texts[0] += &old.text[change.old];
                texts[1] += &new.text[change.new];
            }
        }
        let pair = files[0].as_ref().zip(files[1].as_ref());
        Self {
            existence: files.map(Option::is_some),
            has_same_path: pair.is_some_and(|(old, new)| old.path == new.path),
            has_same_mode: pair.is_some_and(|(old, new)| old.content.mode == new.content.mode),
            has_same_bytes: pair.is_some_and(|(old, new)| old.content.bytes == new.content.bytes),
            texts,
        }
    }
}

impl Worktree {
    /// Completes `plan`, whose head has become `shown` by this directory's holds.
    pub(super) fn plan_revert_with_holds(
        &mut self,
        plan: &mut RevertPlan,
        shown: Frontier,
        edits: &MessageEdits,
        prefixes: &[String],
    ) -> Result<()> {
        let (own_branches, mut holds) = (self.list_own_held_branches()?, self.list_holds()?);
        holds.retain(|hold| own_branches.contains(&hold.branch));
        let (document, mut held_deltas) = (self.get_document(), BTreeSet::new());
        for (edit, _) in edits.edits.iter().filter(|_| edits.last_texts.is_none()) {
            if document.contains_version(&shown, &[edit.last_delta])?
                && !document.contains_version(&plan.head, &[edit.last_delta])?
            {
                held_deltas.insert(edit.last_delta);
            }
        }
        let files = plan.undo_edits(document, edits, prefixes, &held_deltas)?;
        let mut disk_plan = RevertPlan {
            head: shown,
            ..RevertPlan::default()
        };
        let disk_files = disk_plan.undo_edits(document, edits, prefixes, &BTreeSet::new())?;
        (plan.warnings, plan.disk_updates) = (disk_plan.warnings, Some(disk_plan.updates));
        if !disk_plan.conflicts.is_empty() {
            plan.conflicts = disk_plan.conflicts;
        }
        if !plan.conflicts.is_empty() {
            return Ok(());
        }
        let mut undone_paths = BTreeSet::new();
        for id in BTreeSet::from_iter(files.keys().chain(disk_files.keys())) {
            let [[old, new], [disk_old, disk_new]] = [&files, &disk_files].map(|files| {
                files
                    .get(id)
                    .map_or([&None, &None], |(_, states)| states.each_ref())
            });
            let mut paths = [disk_old, old].into_iter().flatten().map(|file| &file.path);
            if is_identical(old, disk_old) {
                continue;
            } else if get_state(new) == get_state(disk_new) {
                undone_paths.extend(paths);
            } else if HeldDifference::compute([old, disk_old])
                != HeldDifference::compute([new, disk_new])
                && let Some(path) = paths.next()
            {
                RevertPlan::add_note(&mut plan.conflicts, path, None, MIXED_REASON);
            }
        }
        for hold in holds {
            let Some(path) = hold.paths.iter().find(|path| undone_paths.contains(path)) else {
                continue;
            };
            if hold.paths.iter().all(|path| undone_paths.contains(path)) {
                RevertPlan::add_note(&mut plan.warnings, path, None, DROPPED_REASON);
                plan.dropped_holds.push(hold);
            } else {
                RevertPlan::add_note(&mut plan.conflicts, path, None, MIXED_REASON);
            }
        }
        Ok(())
    }
}
