//! The bases of the files whose changes the target's git history already has, as after a squash merge.

use cdg_delta::FileId;
use cdg_graph::DeltaId;

use super::bases::{BaseFinder, GitWrite};
use super::file_version::{Content, FileVersion, contains_changes};
use super::git_changes::GitBases;
use super::groups::FileGroup;
use crate::{Document, Result, Source};

impl<S: Source> Document<S> {
    /// Returns the commit record that has an entry in `git_bases`.
    pub(super) fn find_squashed_record(&self, git_bases: &GitBases) -> Option<DeltaId> {
        (git_bases.keys().copied()).find(|&record| self.index.get_cause(record) == record)
    }

    /// Lists the files of `record` at the paths of its entry in `git_bases`.
    pub(super) fn list_squashed_files(
        &mut self,
        record: DeltaId,
        git_bases: &GitBases,
    ) -> Result<Vec<FileId>> {
        self.check_out(&[record])?;
        let paths = git_bases[&record].keys();
        Ok(Vec::from_iter(
            paths.filter_map(|path| self.tree.paths.find_file(path)),
        ))
    }
}

impl<S: Source> BaseFinder<'_, S> {
    /// Returns the base of `group` that `record` gives, unless git's recorded writes decide it: one of the
    /// source after `record`, or one of the target that has dropped a commit or seen all changes from `base`.
    pub(super) fn read_squashed_base(
        &self,
        record: DeltaId,
        group: &FileGroup,
        base: &Option<FileVersion>,
        sides: [&Option<FileVersion>; 2],
        [target_writes, source_writes]: [&[GitWrite]; 2],
    ) -> Option<FileVersion> {
        let precedes_record = |write: &GitWrite| {
            let delta = write.delta;
            self.document.index.graph.is_ancestor(delta, record)
        };
        if !source_writes.iter().all(precedes_record) {
            return None;
        }
        let mut paths = [Some(&group.path), group.get_path(1)].into_iter().flatten();
        let files = &self.git_bases[&record];
        let (path, (mode, bytes)) =
            paths.find_map(|path| Some((path, files.get(&**path)?.as_ref()?)))?;
        let squashed = Some(FileVersion {
            path: path.clone(),
            mode: *mode,
            content: Content::from_git(bytes, sides.into_iter().flatten()),
        });
        let is_decisive = |write: &GitWrite| {
            (self.git_bases).contains_key(&write.delta)
                || [&write.old, &write.new]
                    .into_iter()
                    .any(|version| contains_changes([base, &squashed, version]))
        };
        let is_decided = target_writes.iter().any(is_decisive);
        squashed.filter(|_| !is_decided)
    }
}
