//! Corrects the files that concurrent imports changed, where git's history gives the result.
//!
//! An import leaves each file that it changes as in its commit. If one side has passed through the
//! other's commit, the result is that side's text. If the commits have diverged, it is their
//! three-way merge. The correction is written at the version that has the imports but none of the
//! later edits, so those edits are concurrent with it and are kept:
//!
//! ```text
//! base --+-- import of commit 1 --+-- later edits
//!        |                         \
//!        +-- import of commit 2 ----+-- correction
//! ```

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use cdg_client::Document;
use cdg_core::{ConflictKind, FileEntry, HistoryFilter, Unit};
use cdg_delta::{FileId, Operation};
use cdg_graph::{DeltaId, Frontier};

use super::imports::{
    CORRECTION_PREFIX, Import, ImportKind, find_common_commit, is_in_version, list_passed_commits,
};
use super::later_edits::list_hunks;
use super::{Splice, has_text_file};
use crate::diff::{compute_splices, merge_texts};
use crate::error::Result;
use crate::git::{Repository, abbreviate_commit};
use crate::record::Recorder;

/// The imports that changed one file, and its other changes.
struct FileHistory<'a> {
    /// The causally maximal checkouts and corrections.
    latest_imports: Vec<&'a Import>,
    /// The imports of any kind that descend from no edit outside `latest_imports`.
    unedited_imports: Vec<DeltaId>,
    edits: Vec<DeltaId>,
}

/// A file's text in some commits, and the imports that it comes from.
#[derive(Clone)]
struct Side {
    imports: Vec<DeltaId>,
    commits: Vec<String>,
    text: String,
}

/// The splices of each path that needs a correction, by parents and commits.
type Corrections = BTreeMap<(Frontier, Vec<String>), Vec<(Arc<str>, Vec<Splice>)>>;

impl Recorder<'_> {
    /// Returns the corrected version of each file at `paths` whose content is known.
    pub(super) fn restore_known_content(
        &mut self,
        imports: &[Import],
        paths: &BTreeSet<String>,
    ) -> Result<HashMap<FileId, Frontier>> {
        let head = self.replica.get_head()?;
        let repository = Repository::open(self.capture.get_layout().get_root());
        let document = self.replica.get_document();
        let (mut known_files, mut corrections) = (Vec::new(), Corrections::new());
        for path in paths {
            let Some(entry) = document.find_file(&head, path)? else {
                continue;
            };
            let history = FileHistory::read(document, imports, &head, entry.file)?;
            let version = document
                .get_graph()
                .reduce_frontier(&history.unedited_imports);
            if has_text_file(document, &version, &entry)?
                && let Some(sides) = history.read_sides(document, &entry)?
                && let Some(expected) =
                    merge_sides(document, repository.as_ref(), imports, path, &sides)?
            {
                let splices = history.list_correcting_splices(
                    document,
                    &version,
                    path,
                    &sides,
                    &expected.text,
                )?;
                if !splices.is_empty() || has_only_overlaps(document, &version, path)? {
                    let key = (version.clone(), expected.commits.clone());
                    corrections
                        .entry(key)
                        .or_default()
                        .push((entry.path.clone(), splices));
                }
                known_files.push((entry, history, version, expected.commits));
            }
        }
        let mut corrected_versions = self.write_corrections(corrections)?;
        let mut versions = HashMap::new();
        for (entry, history, version, commits) in known_files {
            let version = corrected_versions.remove(&entry.path).unwrap_or(version);
            self.rebase_local_edits(imports, &entry, &history, &version, &commits)?;
            versions.insert(entry.file, version);
        }
        Ok(versions)
    }

    /// Returns the new version of each path.
    fn write_corrections(
        &mut self,
        corrections: Corrections,
    ) -> Result<HashMap<Arc<str>, Frontier>> {
        let mut versions = HashMap::new();
        for ((parents, commits), files) in corrections {
            let text = format!("{CORRECTION_PREFIX}{}", commits.join(" "));
            let version = self.write_repair(&parents, &text, None, |transaction, _| {
                for (path, splices) in &files {
                    transaction.edit_file(path, splices, Unit::Scalar)?;
                    transaction.resolve_conflicts(path)?;
                }
                transaction.import_tree(&commits[0], Vec::new())
            })?;
            versions.extend(files.into_iter().map(|(path, _)| (path, version.clone())));
        }
        Ok(versions)
    }

    /// Moves this directory's edits out of the text that the version `corrected` has deleted.
    fn rebase_local_edits(
        &mut self,
        imports: &[Import],
        entry: &FileEntry,
        history: &FileHistory<'_>,
        corrected: &Frontier,
        commits: &[String],
    ) -> Result<()> {
        let (base, document) = (self.state.base.clone(), self.replica.get_document());
        let mut source = history.unedited_imports.clone();
        source.retain(|import| is_in_version(document.get_graph(), *import, &base));
        if document.contains_version(&base, corrected)?
            || !has_text_file(document, &source, entry)?
            || !has_text_file(document, &base, entry)?
        {
            return Ok(());
        }
        let splices = document.diff_file(&source, corrected, &entry.path)?;
        let mut deleted_ranges = Vec::from_iter(list_hunks(&splices).map(|hunk| hunk.old));
        deleted_ranges.retain(|range| !range.is_empty());
        let moved =
            self.move_later_edits(entry, &source, &deleted_ranges, corrected, &commits[0])?;
        // An edit that could not move changed text that a later commit changed too: a real conflict.
        if let Some(version) = moved
            && has_text_file(self.replica.get_document(), &version, entry)?
        {
            self.mark_rebased_edits(imports, entry, &version, commits)?;
        }
        Ok(())
    }
}

impl<'a> FileHistory<'a> {
    fn read(
        document: &mut Document,
        imports: &'a [Import],
        head: &Frontier,
        file: FileId,
    ) -> Result<Self> {
        let (mut changing_imports, mut edits) = (BTreeMap::new(), Vec::new());
        for delta in document.list_history(head, HistoryFilter::File(file))? {
            let header = document.get_run_header(delta)?;
            match imports.iter().find(|import| import.message == header.cause) {
                Some(import) if import.kind != ImportKind::Move => {
                    changing_imports.insert(import.id, import);
                }
                _ if matches!(header.operation, Operation::Resolve { .. }) => {}
                _ => edits.push(delta),
            }
        }
        let graph = document.get_graph();
        let mut ids = Vec::from_iter(changing_imports.keys().copied());
        let mut latest_ids = ids.clone();
        latest_ids.retain(|id| changing_imports[id].kind != ImportKind::Repair);
        let latest_ids = graph.reduce_frontier(&latest_ids);
        let mut later_edits = edits.clone();
        later_edits.retain(|edit| !is_in_version(graph, *edit, &latest_ids));
        ids.retain(|id| !later_edits.iter().any(|edit| graph.is_ancestor(*edit, *id)));
        Ok(Self {
            latest_imports: latest_ids.iter().map(|id| changing_imports[id]).collect(),
            unedited_imports: ids,
            edits,
        })
    }

    /// Returns one side for each latest import, or `None` if one has no such text file.
    fn read_sides(&self, document: &mut Document, entry: &FileEntry) -> Result<Option<Vec<Side>>> {
        let mut sides = Vec::new();
        for import in &self.latest_imports {
            if !has_text_file(document, &[import.id], entry)? {
                return Ok(None);
            }
            sides.push(Side {
                imports: vec![import.id],
                commits: import.commits.clone(),
                text: document.read_file(&[import.id], &entry.path)?,
            });
        }
        Ok(Some(sides))
    }

    /// Lists the splices from `version` to `expected`. They keep the characters of one side:
    /// preferably the one with the most edits, whose text is linked to messages.
    fn list_correcting_splices(
        &self,
        document: &mut Document,
        version: &Frontier,
        path: &str,
        sides: &[Side],
        expected: &str,
    ) -> Result<Vec<Splice>> {
        if document.read_file(version, path)? == expected {
            return Ok(Vec::new());
        }
        let get_rank = |side: &&Side| {
            let is_included =
                |delta: &&DeltaId| is_in_version(document.get_graph(), **delta, &side.imports);
            (
                self.edits.iter().filter(is_included).count(),
                side.text == expected,
                self.unedited_imports.iter().filter(is_included).count(),
                Reverse(side.imports[0]),
            )
        };
        let kept = sides
            .iter()
            .max_by_key(get_rank)
            .expect("the expected text has a side");
        let mut splices = document.diff_file(version, &kept.imports, path)?;
        let remaining = compute_splices(&kept.text, expected).into_iter();
        splices.extend(remaining.map(|(offset, count, text)| (offset, count, text.to_owned())));
        Ok(splices)
    }
}

/// Returns `None` if `sides` have no known common commit, or conflict in git.
fn merge_sides(
    document: &Document,
    repository: Option<&Repository>,
    imports: &[Import],
    path: &str,
    sides: &[Side],
) -> Result<Option<Side>> {
    let Some(mut merged) = sides.first().cloned() else {
        return Ok(None);
    };
    for side in &sides[1..] {
        let [merged_history, side_history] =
            [(&merged, side), (side, &merged)].map(|(own, other)| {
                let passed = list_passed_commits(
                    document.get_graph(),
                    imports,
                    &own.imports,
                    &other.imports,
                );
                let current = own.commits.iter().map(|commit| abbreviate_commit(commit));
                Vec::from_iter(current.chain(passed))
            });
        let list_missing = |commits: &[String], history: &[&str]| {
            let is_missing = |commit: &&String| !history.contains(&abbreviate_commit(commit));
            Vec::from_iter(commits.iter().filter(is_missing).cloned())
        };
        let only_merged = list_missing(&merged.commits, &side_history);
        let only_side = list_missing(&side.commits, &merged_history);
        if only_merged.is_empty() {
            (merged.commits, merged.text) = (side.commits.clone(), side.text.clone());
        } else if !only_side.is_empty() {
            let common_commit = find_common_commit(&side_history, &merged_history);
            let base_text = match repository.zip(common_commit) {
                _ if merged.text == side.text => Some(side.text.clone()),
                Some((repository, commit)) => repository
                    .read_file(commit, path)?
                    .and_then(|content| content.as_text().map(str::to_owned)),
                None => None,
            };
            let Some(text) =
                base_text.and_then(|base| merge_texts(&base, &merged.text, &side.text))
            else {
                return Ok(None);
            };
            (merged.commits, merged.text) = ([only_merged, only_side].concat(), text);
        }
        merged.imports.extend(&side.imports);
    }
    Ok(Some(merged))
}

/// Returns whether the file has overlaps and no other conflict.
fn has_only_overlaps(document: &mut Document, version: &Frontier, path: &str) -> Result<bool> {
    // Other conflicts are listed first.
    let conflicts = document.list_conflicts(version, Some(path), Some(1), Unit::Scalar)?;
    Ok(conflicts
        .first()
        .is_some_and(|conflict| conflict.kind == ConflictKind::Overlap))
}
