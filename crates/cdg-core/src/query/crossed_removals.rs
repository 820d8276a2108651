//! Finds two similar files that have had one path, and of which each side of a merge has removed another.
//!
//! Each side may have meant to keep one, but the union has neither. So both stay, and each is a conflict.

use std::sync::Arc;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId, Frontier};
use rustc_hash::FxHashMap;

use super::merge_sides::MergeSides;
use super::path_merge::FileWrites;
use crate::{ConflictKind, Document, Result, Source};

impl<S: Source> Document<S> {
    /// Lists, by each path that they have had, the files that a user has removed only in the first of `clocks`.
    fn list_removed_files_by_path(
        &self,
        clocks: [Clock; 2],
    ) -> FxHashMap<Arc<str>, Vec<(FileId, DeltaId)>> {
        let (index, mut files) = (&self.index, FxHashMap::<_, Vec<_>>::default());
        let [changed_files, _] = index.diff_files(clocks[0], clocks[1]);
        for record in changed_files.into_iter().map(|number| &index.files[number]) {
            if let Some(&(removal, _)) = index.list_user_removals(record, clocks).first() {
                let paths = record.path.list_past_values(&index.graph, clocks[0]);
                for path in paths.chain(self.tree.find_imported_path(record.id)) {
                    files
                        .entry(path.clone())
                        .or_default()
                        .push((record.id, removal));
                }
            }
        }
        files
    }

    /// Adds to `writes` those that keep such files, unless it keeps or replaces them. It moves the tree.
    pub(super) fn keep_crossed_removals(
        &mut self,
        versions: &[Frontier; 2],
        sides: MergeSides,
        writes: &mut Vec<FileWrites>,
    ) -> Result<()> {
        let planned_removals = FxHashMap::from_iter((writes.iter()).map(|writes| {
            (
                writes.file,
                writes.state.is_none() && writes.replacement.is_none(),
            )
        }));
        let (union, mut kept_files) = ([&versions[0][..], &versions[1]].concat(), Vec::new());
        self.check_out(&union)?;
        let clocks = [[sides.target, sides.source], [sides.source, sides.target]];
        let [target_files, source_files] = clocks.map(|clocks| {
            let mut files = self.list_removed_files_by_path(clocks);
            for files in files.values_mut() {
                files.retain(|(file, _)| {
                    (planned_removals.get(file).copied())
                        .unwrap_or_else(|| self.tree.find_claim(*file).is_none())
                });
            }
            files
        });
        for (path, target_files) in target_files {
            let pairs = (source_files.get(&path).into_iter().flatten())
                .flat_map(|&source| target_files.iter().map(move |&target| [source, target]));
            for pair in pairs {
                let files = pair.map(|(file, _)| file);
                if self.are_files_similar(versions, files)? {
                    let removals = Frontier::from_iter(pair.map(|(_, removal)| removal));
                    kept_files.extend(files.map(|file| (file, removals.clone())));
                }
            }
        }
        kept_files.sort_by_key(|(file, _)| *file);
        kept_files.dedup_by_key(|(file, _)| *file);
        self.check_out(&union)?;
        writes.retain(|writes| {
            kept_files
                .binary_search_by_key(&writes.file, |(file, _)| *file)
                .is_err()
        });
        let new_writes = kept_files.into_iter().map(|(file, removals)| {
            let mut writes = FileWrites {
                file,
                state: self.tree.compute_state(file, &self.index),
                operations: Vec::new(),
                replacement: None,
            };
            writes.ensure_change();
            writes.add_conflict(ConflictKind::EditRemove, removals);
            writes
        });
        writes.extend(new_writes);
        Ok(())
    }
}
