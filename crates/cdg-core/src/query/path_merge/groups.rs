//! Finds the files of a merge whose IDs do not tell how to merge them.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::GitChange;
use super::file_version::{Content, are_similar};
use crate::index::Index;
use crate::tree::FileState;
use crate::{Document, Result, Source};

/// How many versions of each of two files are compared to find whether one is a copy of the other.
const MAX_COMPARED_CONTENT_COUNT: usize = 16;

/// The files that count as one for a user, because one replaced the other or both have one path.
pub(super) struct FileGroup {
    pub files: Vec<FileId>,
    /// The path in the merge's base, or else the one that git created, or else the last one.
    pub path: Arc<str>,
    /// The visible file in the target, the source and their common ancestors, with its claimed path.
    pub states: [Option<FileState>; 3],
    /// Whether a side shows another file than the base.
    pub is_replaced: bool,
    /// Whether a side renamed a file and recreated its path, which added this one, whatever a commit has.
    pub is_copy: bool,
}

impl FileGroup {
    pub fn get_file(&self, version_index: usize) -> Option<FileId> {
        (self.states[version_index].as_ref()).map(|state| state.entry.file)
    }

    pub fn get_path(&self, version_index: usize) -> Option<&Arc<str>> {
        (self.states[version_index].as_ref()).map(|state| &state.entry.path)
    }

    pub fn has_both_sides(&self) -> bool {
        self.states[..2].iter().all(Option::is_some)
    }
}

/// Gives a renamed file the group of its new path, if each side shows another file at its old path.
fn separate_renamed_files(groups: &mut [FileGroup]) {
    let indexes_by_path = [0, 1].map(|side| {
        let unmoved = (groups.iter().enumerate()).filter(|(_, group)| {
            !group.has_both_sides() && group.get_path(side) == Some(&group.path)
        });
        FxHashMap::from_iter(unmoved.map(|(index, group)| (group.path.clone(), index)))
    });
    for index in 0..groups.len() {
        let group = &mut groups[index];
        let (side, path) = match [0, 1].map(|side| group.get_path(side).cloned()) {
            [Some(path), None] => (0, path),
            [None, Some(path)] => (1, path),
            _ => continue,
        };
        if path != group.path
            && indexes_by_path[1 - side].contains_key(&group.path)
            && let Some(&replacement) = indexes_by_path[side].get(&group.path)
        {
            (group.path, group.is_copy) = (path, true);
            match group.states[2].take() {
                Some(base) => _ = groups[replacement].states[2].get_or_insert(base),
                // Git's write that created the renamed file, as after a stash, is in the other group.
                None => groups[replacement].is_copy = true,
            }
        }
    }
}

/// Gives a copy that git created the group of its original, if the base has already renamed that and
/// a side shows the copy at the new path. An earlier merge then replaced the original by the copy.
fn follow_renamed_bases(groups: &mut [FileGroup], git_paths: &FxHashMap<FileId, Arc<str>>) {
    let originals = groups.iter().filter(|group| !group.has_both_sides());
    let renames =
        FxHashSet::from_iter(originals.filter_map(|group| {
            Some((git_paths.get(&group.files[0])?, group.get_path(2)?.clone()))
        }));
    for group in groups.iter_mut().filter(|group| group.states[2].is_none()) {
        if let Some(git_path) = git_paths.get(&group.files[0])
            && let Some(path) = (0..2).find_map(|side| group.get_path(side).cloned())
            && renames.contains(&(git_path, path.clone()))
        {
            group.path = path;
        }
    }
}

/// Gives each of `successors` the group of its original.
fn follow_successors(groups: &mut [FileGroup], successors: &[(FileId, FileId)]) {
    let find_index = |groups: &[FileGroup], file| {
        groups
            .binary_search_by_key(&file, |group| group.files[0])
            .ok()
    };
    for &(successor, original) in successors {
        if let Some((index, original_index)) =
            find_index(groups, successor).zip(find_index(groups, original))
        {
            groups[index].path = groups[original_index].path.clone();
        }
    }
}

/// Gives the files that merges in `clock` have replaced by each other one path, which is the base's if it has one.
fn follow_replacements(groups: &mut [FileGroup], index: &Index, clock: Clock) {
    let indexes = FxHashMap::from_iter(
        groups
            .iter()
            .enumerate()
            .map(|(index, group)| (group.files[0], index)),
    );
    for group_index in 0..groups.len() {
        let files = index.list_related_files(groups[group_index].files[0], clock);
        let related_groups = files
            .iter()
            .filter_map(|file| Some(&groups[*indexes.get(file)?]));
        let shown_groups = related_groups.filter(|group| group.states.iter().any(Option::is_some));
        if let Some(first) =
            shown_groups.min_by_key(|group| (group.states[2].is_none(), group.files[0]))
        {
            groups[group_index].path = first.path.clone();
        }
    }
}

/// Adds the files that neither side shows to the group of the file that both show at their path. What git
/// wrote to them may have been copied to that file, and one of them may be its base. A second file of the base stays apart,
/// unless a merge in `clock` has replaced it.
fn join_hidden_files(groups: &mut Vec<FileGroup>, index: &Index, clock: Clock) {
    let shown_groups = groups.iter().filter(|group| group.has_both_sides());
    let mut has_bases = FxHashMap::from_iter(
        shown_groups.map(|group| (group.path.clone(), group.states[2].is_some())),
    );
    let mut hidden_groups = FxHashMap::<_, Vec<_>>::default();
    let is_hidden = |group: &mut FileGroup| {
        group.states[..2].iter().all(Option::is_none)
            && has_bases.get_mut(&group.path).is_some_and(|has_base| {
                group.states[2].is_none()
                    || !std::mem::replace(has_base, true)
                    || index.list_related_files(group.files[0], clock).len() > 1
            })
    };
    for group in groups.extract_if(.., is_hidden) {
        (hidden_groups.entry(group.path.clone()).or_default()).push(group);
    }
    for group in groups.iter_mut().filter(|group| group.has_both_sides()) {
        for hidden in hidden_groups.remove(&group.path).into_iter().flatten() {
            group.files.extend(hidden.files);
            let [.., base] = hidden.states;
            group.states[2] = group.states[2].take().or(base);
        }
    }
}

impl<S: Source> Document<S> {
    /// Groups `files` with the others at their paths. `versions` are the target, the source and the base.
    /// `git_paths` has the path at which git created a file or its copy, for files that may have moved since.
    pub(super) fn group_files(
        &mut self,
        mut files: FxHashSet<FileId>,
        versions: [&[DeltaId]; 3],
        git_paths: &FxHashMap<FileId, Arc<str>>,
    ) -> Result<Vec<FileGroup>> {
        let clock = self.get_clock(&[versions[0], versions[1]].concat())?;
        let related_files = files
            .iter()
            .flat_map(|&file| self.index.list_related_files(file, clock));
        files = related_files.collect();
        let successors = self.list_successors(&files, versions)?;
        files.extend(successors.iter().map(|(successor, _)| successor));
        let initial_groups = self.create_single_groups(&files, versions, git_paths)?;
        let paths = FxHashSet::from_iter(initial_groups.iter().map(|group| &group.path));
        files.extend(
            git_paths
                .iter()
                .filter(|(_, path)| paths.contains(path))
                .map(|(file, _)| file),
        );
        for version in versions {
            self.check_out(version)?;
            for group in &initial_groups {
                files.extend(self.tree.paths.list_claimants(&group.path));
            }
        }
        let (mut groups, mut groups_by_path) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let mut single_groups = self.create_single_groups(&files, versions, git_paths)?;
        follow_renamed_bases(&mut single_groups, git_paths);
        for (side, version) in versions[..2].iter().enumerate() {
            self.follow_removed_renames(
                &mut single_groups,
                git_paths,
                side,
                [version, versions[2]],
            )?;
        }
        follow_successors(&mut single_groups, &successors);
        separate_renamed_files(&mut single_groups);
        follow_replacements(&mut single_groups, &self.index, clock);
        join_hidden_files(&mut single_groups, &self.index, clock);
        for group in single_groups {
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
                is_copy: parts.iter().any(|part| part.is_copy),
            });
        }
        Ok(groups)
    }

    /// Lists the files by which users of one side have replaced one of `files` that the other side has changed too,
    /// each with that original. A successor was created at the path of a removed file, in any number of steps.
    /// It is omitted if its side shows a file at the original's path, which takes precedence.
    fn list_successors(
        &mut self,
        files: &FxHashSet<FileId>,
        versions: [&[DeltaId]; 3],
    ) -> Result<Vec<(FileId, FileId)>> {
        let clocks = [self.get_clock(versions[0])?, self.get_clock(versions[1])?];
        let (base, index) = (self.get_clock(versions[2])?, &self.index);
        let changed_files = index.diff_files(clocks[0], clocks[1]);
        let originals = changed_files[0]
            .intersection(&changed_files[1])
            .map(|&file| &index.files[file]);
        let originals = originals.filter(|record| {
            files.contains(&record.id)
                && !record.removals.is_empty()
                && index.is_file_shown(record.id, base)
        });
        let mut originals = Vec::from_iter(originals.map(|record| record.id));
        originals.sort_unstable();
        if originals.is_empty() {
            return Ok(Vec::new());
        }
        self.check_out(versions[2])?;
        let base_states = Vec::from_iter(
            originals
                .iter()
                .filter_map(|&file| self.tree.find_claim(file).cloned()),
        );
        let mut successors = Vec::new();
        for side in 0..2 {
            let (clock, index) = (self.check_out(versions[side])?, &self.index);
            let mut creations = FxHashMap::<_, Vec<_>>::default();
            for record in changed_files[side].iter().map(|&file| &index.files[file]) {
                if let FileId::Created(id) = record.id
                    && !index.graph.includes(clocks[1 - side], id)
                    && !index.is_git_write(id)
                    && let Some(path) = record.path.list_values().next()
                {
                    creations.entry(path).or_default().push(id);
                }
            }
            let find_next = |&file: &FileId| {
                let removals = index
                    .list_user_removals(index.files.find_record(file)?, [clock, clocks[1 - side]]);
                let path = self.tree.compute_state(file, index)?.entry.path;
                let later = (creations.get(&path)?.iter().copied()).filter(|&id| {
                    removals
                        .iter()
                        .any(|&(removal, _)| index.graph.is_ancestor(removal, id))
                });
                later
                    .min_by_key(|&id| index.get_order_key(id))
                    .map(FileId::Created)
            };
            for FileState { entry, .. } in &base_states {
                if self.tree.paths.list_claimants(&entry.path).is_empty()
                    && let Some(last) =
                        std::iter::successors(find_next(&entry.file), find_next).last()
                    && self.tree.find_claim(last).is_some()
                {
                    successors.push((last, entry.file));
                }
            }
        }
        Ok(successors)
    }

    /// Gives a file that git created in `side` the group of a file that this side renamed to its path and
    /// then removed, as `git stash -u` and `git stash pop` do. `version` is that side.
    fn follow_removed_renames(
        &mut self,
        groups: &mut [FileGroup],
        git_paths: &FxHashMap<FileId, Arc<str>>,
        side: usize,
        [version, base]: [&[DeltaId]; 2],
    ) -> Result<()> {
        let (base_clock, clock) = (self.get_clock(base)?, self.check_out(version)?);
        let originals = groups.iter().filter(|group| {
            group.states[side].is_none()
                && group.states[2].is_some()
                && self.tree.paths.list_claimants(&group.path).is_empty()
        });
        let is_created_by_git = |group: &FileGroup| {
            group.states[side].is_some()
                && group.states.iter().flatten().count() == 1
                && git_paths.get(&group.files[0]) == Some(&group.path)
        };
        let created_groups = groups.iter().filter(|group| is_created_by_git(group));
        let created_paths = FxHashSet::from_iter(created_groups.map(|group| &group.path));
        let other_paths = FxHashSet::from_iter(
            groups
                .iter()
                .flat_map(|group| [1 - side, 2].map(|index| group.get_path(index)))
                .flatten(),
        );
        let (index, mut base_paths) = (&self.index, FxHashMap::default());
        let mut earlier_renames = Vec::new();
        for group in originals {
            let Some(last_state) = self.tree.compute_state(group.files[0], index) else {
                continue;
            };
            if created_paths.contains(&last_state.entry.path) {
                base_paths.insert(last_state.entry.path, group.path.clone());
            } else if let Some(record) = index.files.find_record(group.files[0]) {
                let renames =
                    record
                        .path
                        .list_past_writes(&index.graph, clock)
                        .filter(|(id, path)| {
                            !index.graph.includes(base_clock, *id)
                                && created_paths.contains(path)
                                && (!other_paths.contains(path)
                                    || group.get_path(1 - side) == Some(path))
                        });
                if let Some((id, path)) = renames.max_by_key(|(id, _)| index.get_order_key(*id)) {
                    earlier_renames.push((
                        group,
                        *id,
                        path.clone(),
                        self.tree.paths.find_file(path),
                    ));
                }
            }
        }
        // Git may have created an unrelated file at a path that the original only passed through.
        for (group, id, path, file) in earlier_renames {
            let Some(created) = groups.iter().find(|other| Some(other.files[0]) == file) else {
                continue;
            };
            let originals = self.list_contents(group, version, Some(id))?;
            let copies = self.list_contents(created, version, None)?;
            if originals
                .iter()
                .any(|original| copies.iter().any(|copy| are_similar([original, copy])))
            {
                base_paths.entry(path).or_insert(group.path.clone());
            }
        }
        for group in groups {
            if is_created_by_git(group)
                && let Some(path) = base_paths.get(&group.path)
            {
                group.path = path.clone();
            }
        }
        Ok(())
    }

    /// Lists the first and the latest contents of `group` in the history of `version`, from `start` on.
    fn list_contents(
        &mut self,
        group: &FileGroup,
        version: &[DeltaId],
        start: Option<DeltaId>,
    ) -> Result<Vec<Content>> {
        let (file, mut contents) = (group.files[0], Vec::new());
        let clock = self.get_clock(version)?;
        let changes = self.list_group_changes(group, clock).into_iter();
        let mut ids = Vec::from_iter(changes.map(|(id, _)| id).chain(start));
        ids.retain(|&id| start.is_none_or(|start| self.index.graph.is_ancestor(start, id)));
        ids.sort_by_cached_key(|&id| self.index.get_order_key(id));
        ids.dedup();
        if ids.len() > MAX_COMPARED_CONTENT_COUNT {
            ids.drain(MAX_COMPARED_CONTENT_COUNT / 2..ids.len() - MAX_COMPARED_CONTENT_COUNT / 2);
        }
        for id in ids {
            let versions = self.read_file_versions(&[id], [Some(file)])?;
            contents.extend(
                versions
                    .into_iter()
                    .flatten()
                    .map(|version| version.content),
            );
        }
        Ok(contents)
    }

    /// Returns the files that have had a path at which one of `changes` created a file, with that path.
    pub(super) fn list_git_paths<'a>(
        &self,
        changes: impl Iterator<Item = &'a GitChange>,
    ) -> FxHashMap<FileId, Arc<str>> {
        let creations = changes
            .flat_map(|change| &change.files)
            .filter(|diff| diff.old.is_none());
        let paths =
            FxHashSet::from_iter(creations.filter_map(|diff| Some(&diff.new.as_ref()?.path)));
        let files = self.index.files.list_records().iter().filter_map(|record| {
            let path = record
                .path
                .list_values()
                .filter(|path| paths.contains(path))
                .last()?;
            Some((record.id, path.clone()))
        });
        files.collect()
    }

    fn create_single_groups(
        &mut self,
        files: &FxHashSet<FileId>,
        versions: [&[DeltaId]; 3],
        git_paths: &FxHashMap<FileId, Arc<str>>,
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
                    path: (git_paths.get(&file).filter(|_| index != 2).cloned())
                        .unwrap_or(last_state.entry.path),
                    states: Default::default(),
                    is_replaced: false,
                    is_copy: false,
                });
                group.states[index] = self.tree.find_claim(file).cloned();
            }
        }
        Ok(groups.into_values().collect())
    }
}
