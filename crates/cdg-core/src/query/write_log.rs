//! All writes to some files, in causal order. These reads use only the index.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_delta::FileId;
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;

use crate::index::FileRecord;
use crate::{Document, Result, Source};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    /// A creation or a removal.
    Existence,
    Path,
    Mode,
    Blob,
    Splices,
}

/// One delta, or one run of splices.
#[derive(Clone, Copy, Debug)]
pub struct FileWrite {
    pub file: FileId,
    pub kind: WriteKind,
    pub first: DeltaId,
    pub last: DeltaId,
}

impl<S: Source> Document<S> {
    /// Returns whether the three-way check of a merge in `version` wrote `delta` to `file`.
    pub fn is_merge_write(
        &mut self,
        version: &[DeltaId],
        file: FileId,
        delta: DeltaId,
    ) -> Result<bool> {
        let clock = self.get_clock(version)?;
        let record = self.index.files.find_record(file);
        Ok(record.is_some_and(|record| record.is_merge_write(&self.index.graph, clock, delta)))
    }

    /// Lists the writes in `version` to `file`, by causal depth and ID, without those of merges. If
    /// `version` lacks `file`, it lists those to all files that have had one of `paths`, or a path of
    /// such a file.
    pub fn list_write_log(
        &mut self,
        version: &[DeltaId],
        file: FileId,
        paths: &[&str],
    ) -> Result<Vec<FileWrite>> {
        Ok(self.list_write_logs(version, [(file, paths)])?.remove(0))
    }

    /// As [`Self::list_write_log`], for each of `files`. It indexes the paths of all files at most once.
    pub fn list_write_logs<'a>(
        &mut self,
        version: &[DeltaId],
        files: impl IntoIterator<Item = (FileId, &'a [&'a str])>,
    ) -> Result<Vec<Vec<FileWrite>>> {
        let clock = self.check_out(version)?;
        let (index, graph, tree) = (&self.index, &self.index.graph, &self.tree);
        let list_paths = |record: &FileRecord| {
            let paths = record.path.list_past_values(graph, clock);
            Vec::from_iter(paths.chain(tree.find_imported_path(record.id)).cloned())
        };
        let records_by_path = LazyCell::new(|| {
            let mut records = FxHashMap::<Arc<str>, Vec<&FileRecord>>::default();
            for record in index.files.list_records() {
                for path in list_paths(record) {
                    records.entry(path).or_default().push(record);
                }
            }
            records
        });
        let logs = files.into_iter().map(|(file, paths)| {
            let mut records = Vec::from_iter(index.files.find_record(file));
            if tree.find_state(file).is_none() {
                let mut pending_paths = Vec::from_iter(paths.iter().map(|&path| Arc::from(path)));
                pending_paths.extend(records.iter().flat_map(|record| list_paths(record)));
                let (mut seen_files, mut seen_paths) = (BTreeSet::from([file]), BTreeSet::new());
                while let Some(path) = pending_paths.pop() {
                    let others = (records_by_path.get(&path)).filter(|_| seen_paths.insert(path));
                    for &record in others.into_iter().flatten() {
                        if seen_files.insert(record.id) {
                            pending_paths.append(&mut list_paths(record));
                            records.push(record);
                        }
                    }
                }
            }
            let mut writes = Vec::new();
            for record in records {
                let mut add_write = |kind, first, last| {
                    let kind = match record.id == FileId::Created(first) {
                        true if kind == WriteKind::Path => WriteKind::Existence,
                        true => return,
                        false => kind,
                    };
                    if !record.is_merge_write(graph, clock, first) {
                        let file = record.id;
                        writes.push(FileWrite {
                            file,
                            kind,
                            first,
                            last,
                        });
                    }
                };
                (record.path.list_past_writes(graph, clock))
                    .for_each(|&(id, _)| add_write(WriteKind::Path, id, id));
                (record.mode.list_past_writes(graph, clock))
                    .for_each(|&(id, _)| add_write(WriteKind::Mode, id, id));
                (record.blob.list_past_writes(graph, clock))
                    .for_each(|&(id, _)| add_write(WriteKind::Blob, id, id));
                (record.removals.list_past_writes(graph, clock))
                    .for_each(|&(id, _)| add_write(WriteKind::Existence, id, id));
                for run in record.splice_runs.iter().map(|&run| &index.runs[run]) {
                    if let Some(last) = index.get_last_included_id(run, clock) {
                        add_write(WriteKind::Splices, run.get_id(), last);
                    }
                }
            }
            writes.sort_by_cached_key(|write| index.get_order_key(write.first));
            writes
        });
        Ok(logs.collect())
    }
}
