//! Finds the files of a merge whose IDs do not tell how to merge them.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_delta::FileId;
use cdg_graph::DeltaId;
use rustc_hash::FxHashSet;

use crate::tree::FileState;
use crate::{Document, Result, Source};

/// The files that count as one for a user, because one replaced the other or both have one path.
pub(super) struct FileGroup {
    pub files: Vec<FileId>,
    /// The path in the merge's base, or else the last one.
    pub path: Arc<str>,
    /// The visible file in the target, the source and their common ancestors, with its claimed path.
    pub states: [Option<FileState>; 3],
    /// Whether a side shows another file than the base.
    pub is_replaced: bool,
}

impl FileGroup {
    pub fn get_file(&self, version_index: usize) -> Option<FileId> {
        (self.states[version_index].as_ref()).map(|state| state.entry.file)
    }

    fn has_both_sides(&self) -> bool {
        self.states[..2].iter().all(Option::is_some)
    }
}

impl<S: Source> Document<S> {
    /// Groups `files` with the others at their paths. `versions` are the target, the source and the base.
    pub(super) fn group_files(
        &mut self,
        mut files: FxHashSet<FileId>,
        versions: [&[DeltaId]; 3],
    ) -> Result<Vec<FileGroup>> {
        let initial_groups = self.create_single_groups(&files, versions)?;
        for version in versions {
            self.check_out(version)?;
            for group in &initial_groups {
                files.extend(self.tree.paths.list_claimants(&group.path));
            }
        }
        let (mut groups, mut groups_by_path) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for group in self.create_single_groups(&files, versions)? {
            match group.has_both_sides() {
                true => groups.push(group),
                false => (groups_by_path.entry(group.path.clone()).or_default()).push(group),
            }
        }
        for (path, parts) in groups_by_path {
            let list_states =
                |index: usize| (parts.iter()).filter_map(move |part| part.states[index].clone());
            let counts = [0, 1, 2].map(|index| list_states(index).count());
            // Each side may have kept another of several files. None of them is then the base.
            if counts[..2] != [1, 1] && counts.iter().any(|&count| count > 1) {
                groups.extend(parts);
                continue;
            }
            groups.push(FileGroup {
                files: parts.iter().map(|part| part.files[0]).collect(),
                path,
                states: [0, 1, 2]
                    .map(|index| list_states(index).next().filter(|_| counts[index] == 1)),
                is_replaced: list_states(2).any(|base| {
                    (0..2)
                        .flat_map(list_states)
                        .any(|side| side.entry.file != base.entry.file)
                }),
            });
        }
        Ok(groups)
    }

    fn create_single_groups(
        &mut self,
        files: &FxHashSet<FileId>,
        versions: [&[DeltaId]; 3],
    ) -> Result<Vec<FileGroup>> {
        let mut groups = BTreeMap::new();
        for (index, version) in versions.into_iter().enumerate().rev() {
            self.check_out(version)?;
            for &file in files {
                let Some(last_state) = self.tree.compute_state(file, &self.index) else {
                    continue;
                };
                let group = groups.entry(file).or_insert_with(|| FileGroup {
                    files: vec![file],
                    path: last_state.entry.path,
                    states: Default::default(),
                    is_replaced: false,
                });
                group.states[index] = self.tree.find_claim(file).cloned();
            }
        }
        Ok(groups.into_values().collect())
    }
}
