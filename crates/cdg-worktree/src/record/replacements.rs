//! Tells a directory of each received change that may follow a git command of its writer.
//!
//! Invariant: a change without a proof that replaces a file and removes shared uncommitted content is
//! either held, or listed in each directory whose file loses that content, with the command that
//! undoes that change and no later one. Only the user removes a notice.
//! The writer marks the change by the tag of its actor, so the mark arrives with each delta.

use std::collections::HashSet;
use std::sync::Arc;

use cdg_client::Document;
use cdg_core::has_actor_tag;
use cdg_gate::RemovedLines;
use cdg_graph::{DeltaId, Frontier};
use serde::{Deserialize, Serialize};

use super::{FileUpdate, Recorder, find_first_import, read_content};
use crate::capture::Capture;
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::git::BaselineFile;

/// The tag of the actors that write a replacement. It is part of the stored format.
pub const REPLACEMENT_ACTOR_TAG: u64 = 0x6b2f_e3a1_48d9_c075;
const REPLACEMENTS_KEY: &str = "replacement_notices";

/// A file whose uncommitted content another directory has replaced.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplacedContent {
    pub path: String,
    pub author: Arc<str>,
    /// The last delta of the save.
    pub last_delta: DeltaId,
    /// The version that has all that this disk showed, and all that precedes the change.
    pub source: Frontier,
}

/// Returns whether `new` lacks content of `old` that `is_selected` accepts. Binary content is one unit.
fn loses_content(
    [old, new]: [&FileContent; 2],
    is_selected: impl Fn(Option<&RemovedLines<'_>>) -> bool,
) -> bool {
    let lines = (old.as_mergeable_text())
        .map(|text| RemovedLines::new(text, new.as_mergeable_text().unwrap_or_default()));
    old.bytes != new.bytes && is_selected(lines.as_ref())
}

/// Returns whether git's return to `baseline` would also have removed content that `update` removes.
pub(super) fn removes_uncommitted_content(update: &FileUpdate, baseline: &BaselineFile) -> bool {
    let (Some((_, old)), Some((_, new))) = (&update.old, &update.new) else {
        return false;
    };
    loses_content([old, new], |lines| {
        [&baseline.committed, &baseline.staged].iter().any(|file| {
            let text = file.as_ref().and_then(FileContent::as_mergeable_text);
            match lines {
                Some(lines) => lines.exceeds_baseline(text.unwrap_or_default()),
                None => file.as_ref().is_none_or(|file| file.bytes != old.bytes),
            }
        })
    })
}

/// Lists the paths at `target` of the files of `shown` that lose content by the change from `parents`
/// to `last_delta`.
fn list_replaced_paths(
    document: &mut Document,
    [shown, target]: [&Frontier; 2],
    parents: &Frontier,
    last_delta: DeltaId,
) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    for diff in document.list_changed_files(parents, &[last_delta])? {
        let Some((old, new)) = diff.old.zip(diff.new) else {
            continue;
        };
        let Some(entry) = document.find_entry(shown, old.file)? else {
            continue;
        };
        let contents = [
            read_content(document, parents, &old.path),
            read_content(document, &[last_delta], &new.path),
            read_content(document, shown, &entry.path),
        ];
        let is_replaced = match contents {
            [Ok(Some(old)), Ok(Some(new)), Ok(Some(disk))] => {
                loses_content([&old, &new], |lines| match lines {
                    Some(lines) => lines.intersects_text(disk.as_text().unwrap_or_default()),
                    None => disk.bytes == old.bytes,
                })
            }
            // A missing blob must not delay the checkout, and a needless notice loses nothing.
            _ => match contents.into_iter().find_map(Result::err) {
                Some(error) if !error.is_missing_blob() => return Err(error),
                error => error.is_some(),
            },
        };
        if is_replaced {
            let entry = document.find_entry(target, old.file)?;
            paths.push(entry.unwrap_or(new).path.to_string());
        }
    }
    Ok(paths)
}

impl Capture {
    /// The newest is first.
    pub fn list_replacements(&self) -> Result<Vec<ReplacedContent>> {
        let replacements = self.get_database().get_value(REPLACEMENTS_KEY)?;
        Ok(replacements.unwrap_or_default())
    }

    pub fn retain_replacements(&self, is_kept: impl Fn(&ReplacedContent) -> bool) -> Result<()> {
        let mut replacements = self.list_replacements()?;
        if replacements.iter().all(&is_kept) {
            return Ok(());
        }
        replacements.retain(is_kept);
        (self.get_database()).set_value(REPLACEMENTS_KEY, &replacements)
    }
}

impl Recorder<'_> {
    /// Saves and returns the replacements that a checkout of `target` brings. Call it before that checkout
    /// writes a file.
    pub(super) fn save_replacements(&mut self, target: &Frontier) -> Result<Vec<ReplacedContent>> {
        let (branch, base) = (self.replica.get_branch().to_owned(), &self.state.base);
        let (document, mut added) = (self.replica.get_document(), Vec::new());
        // A directory that is joining has no uncommitted content of the thread.
        let import = find_first_import(document, base)?.map(|(delta, _)| delta);
        if base.iter().all(|tip| Some(*tip) == import) {
            return Ok(added);
        }
        let graph = document.get_graph();
        let actors = graph.list_actors().map(|(actor, _)| actor);
        let actors = actors.filter(|&actor| has_actor_tag(actor, REPLACEMENT_ACTOR_TAG));
        let mut first_deltas = Vec::from_iter(actors.map(|actor| DeltaId::new(actor, 0)));
        first_deltas.sort_by_key(|delta| std::cmp::Reverse(graph.get_depth(*delta)));
        for delta in first_deltas {
            if document.contains_version(base, &[delta])?
                || !document.contains_version(target, &[delta])?
            {
                continue;
            }
            let header = document.get_run_structure(delta)?;
            // The user has asked for the changes of another branch.
            if *header.branch != *branch {
                continue;
            }
            let graph = document.get_graph();
            let last_delta = DeltaId::new(delta.actor, graph.get_actor_length(delta.actor) - 1);
            let source = graph.reduce_frontier(&[&base[..], &header.parents].concat());
            for path in list_replaced_paths(document, [base, target], &header.parents, last_delta)?
            {
                let (author, source) = (header.author.clone(), source.clone());
                added.push(ReplacedContent {
                    path,
                    author,
                    last_delta,
                    source,
                });
            }
        }
        if !added.is_empty() {
            // An interrupted checkout may have saved them.
            let mut replacements = self.capture.list_replacements()?;
            let added_set = HashSet::<_>::from_iter(&added);
            replacements.retain(|replacement| !added_set.contains(replacement));
            replacements.splice(..0, added.iter().cloned());
            (self.capture.get_database()).set_value(REPLACEMENTS_KEY, &replacements)?;
        }
        Ok(added)
    }
}
