//! The difference between two versions.

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::tree::{FileState, Tree};
use crate::{Document, FileEntry, Result, Source, Unit};

/// A file that differs between two versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FileDiff {
    pub old: Option<FileEntry>,
    pub new: Option<FileEntry>,
    /// Offsets, delete counts and texts that turn the old text into the new one when applied in
    /// order. An absent or binary old file counts as empty. Empty unless the new file is text.
    pub splices: Vec<(u64, u64, String)>,
}

type StatePair = (Option<FileState>, Option<FileState>);

fn create_diff((old, new): StatePair, splices: Vec<(u64, u64, String)>) -> FileDiff {
    FileDiff {
        old: old.map(|state| state.entry),
        new: new.map(|state| state.entry),
        splices,
    }
}

/// Lists the files whose assigned path depends on other files.
fn list_colliding_files(tree: &Tree) -> impl Iterator<Item = FileId> {
    tree.paths
        .list_contested_paths()
        .flat_map(|path| tree.paths.list_claimants(path))
        .copied()
}

impl<S: Source> Document<S> {
    /// Lists the files that may differ between `from` and `to`, by path, without their splices. No
    /// text is merged, so a file whose edits cancel out is listed too.
    pub fn list_changed_files(
        &mut self,
        from: &[DeltaId],
        to: &[DeltaId],
    ) -> Result<Vec<FileDiff>> {
        Ok(self
            .compare_trees(from, to)?
            .into_iter()
            .map(|pair| create_diff(pair, Vec::new()))
            .collect())
    }

    /// Lists the files that differ between `from` and `to`, by path.
    pub fn diff_versions(
        &mut self,
        from: &[DeltaId],
        to: &[DeltaId],
        unit: Unit,
    ) -> Result<Vec<FileDiff>> {
        self.select_diffs(from, to, |_| true, unit)
    }

    /// As [`Self::diff_versions`], for the files whose old or new entry `is_selected`.
    pub fn select_diffs(
        &mut self,
        from: &[DeltaId],
        to: &[DeltaId],
        is_selected: impl Fn(&FileEntry) -> bool,
        unit: Unit,
    ) -> Result<Vec<FileDiff>> {
        let clocks = (self.get_clock(from)?, self.get_clock(to)?);
        let mut pairs = self.compare_trees(from, to)?;
        pairs.retain(|(old, new)| old.iter().chain(new).any(|state| is_selected(&state.entry)));
        let mut diffs = self.add_splices(pairs, clocks, unit)?;
        diffs.retain(|diff| diff.old != diff.new || !diff.splices.is_empty());
        Ok(diffs)
    }

    /// Lists the splices, in scalars, that turn the text file at `path` in `from` into that in `to`.
    pub fn diff_file(
        &mut self,
        from: &[DeltaId],
        to: &[DeltaId],
        path: &str,
    ) -> Result<Vec<(u64, u64, String)>> {
        let (to_clock, new) = self.open_text_file(to, path)?;
        let from_clock = self.check_out(from)?;
        let pair = (self.tree.find_state(new.entry.file), Some(new));
        Ok(self
            .add_splices(vec![pair], (from_clock, to_clock), Unit::Scalar)?
            .remove(0)
            .splices)
    }

    fn compare_trees(&mut self, from: &[DeltaId], to: &[DeltaId]) -> Result<Vec<StatePair>> {
        let to_clock = self.get_clock(to)?;
        let from_clock = self.check_out(from)?;
        let index = &self.index;
        let changed_files = index.diff_files(from_clock, to_clock);
        let changed_files: FxHashSet<_> = changed_files
            .iter()
            .flatten()
            .map(|&file| index.files[file].id)
            .collect();
        let has_new_imports = index.imports.iter().any(|import| {
            !import.manifest.is_empty()
                && index.graph.includes(from_clock, import.id)
                    != index.graph.includes(to_clock, import.id)
        });
        let list_candidates = |tree: &Tree| -> FxHashSet<_> {
            match has_new_imports {
                true => tree.list_claims().map(|state| state.entry.file).collect(),
                false => changed_files
                    .iter()
                    .copied()
                    .chain(list_colliding_files(tree))
                    .collect(),
            }
        };
        let mut old_states: FxHashMap<_, _> = list_candidates(&self.tree)
            .into_iter()
            .map(|file| (file, self.tree.find_state(file)))
            .collect();

        self.check_out(to)?;
        for file in list_candidates(&self.tree) {
            // An unchanged file that collides only at `to` had its claimed path at `from`.
            old_states.entry(file).or_insert_with(|| {
                self.tree
                    .find_claim(file)
                    .filter(|_| !has_new_imports)
                    .cloned()
            });
        }
        let mut pairs = Vec::new();
        for (file, old) in old_states {
            match (old, self.tree.find_state(file)) {
                (None, None) => {}
                (Some(old), Some(new))
                    if old.entry == new.entry && !changed_files.contains(&file) => {}
                pair => pairs.push(pair),
            }
        }
        // At one path, a removal sorts before the file that takes the path over.
        pairs.sort_by_cached_key(|(old, new)| {
            (
                new.as_ref()
                    .or(old.as_ref())
                    .map(|state| state.entry.path.clone()),
                new.is_some(),
            )
        });
        Ok(pairs)
    }

    /// Files share chunks, so all of `pairs` are merged together.
    fn add_splices(
        &mut self,
        pairs: Vec<StatePair>,
        (from, to): (Clock, Clock),
        unit: Unit,
    ) -> Result<Vec<FileDiff>> {
        let is_text = |state: &&FileState| state.entry.blob.is_none();
        let old_states = pairs
            .iter()
            .filter_map(|(old, _)| old.as_ref().filter(is_text));
        let old_files = FxHashSet::from_iter(old_states.map(|state| state.entry.file));
        let states = pairs
            .iter()
            .filter_map(|(_, new)| new.as_ref().filter(is_text));
        let states = Vec::from_iter(states.cloned());
        let splices = self.map_weaves(&states, &[from, to], |index, state, weave, offsets| {
            let graph = &index.graph;
            if !old_files.contains(&state.entry.file) {
                let text = weave.read_text(graph, to)?;
                return Ok(if text.is_empty() {
                    Vec::new()
                } else {
                    vec![(0, 0, text)]
                });
            }
            let mut offsets = (unit != Unit::Scalar)
                .then(|| offsets.get_map(weave, graph, from, unit))
                .transpose()?;
            let splices = weave
                .diff_versions(graph, from, to)?
                .into_iter()
                .map(|change| {
                    let Some(offsets) = &mut offsets else {
                        return (
                            change.offset.into(),
                            change.delete_count.into(),
                            change.text,
                        );
                    };
                    let range = change.offset..change.offset + change.delete_count;
                    let (offset, delete_count) = offsets.convert_to_units(range.clone());
                    offsets.apply_splice(range, &change.text);
                    (offset, delete_count, change.text)
                });
            Ok(splices.collect())
        })?;
        let mut splices = splices.into_iter();
        let diffs = pairs.into_iter().map(|pair| {
            let splices = pair.1.as_ref().filter(is_text).and_then(|_| splices.next());
            create_diff(pair, splices.unwrap_or_default())
        });
        Ok(diffs.collect())
    }
}
