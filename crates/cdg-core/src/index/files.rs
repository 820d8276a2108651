//! The operations on each file, on all branches. An imported file has no record until it changes.

use std::num::NonZeroU32;
use std::ops::Index;
use std::sync::Arc;

use cdg_delta::{BlobId, ConflictRecord, FileId, FileMode, Operation, RunHeader};
use cdg_graph::{DeltaId, Graph, PagedList, PagedVec};
use rustc_hash::FxHashMap;

use super::merges::{MergeWrites, is_check_record};
use super::{FileNumber, Register, RunKind, RunNumber, RunRecord, RunTable};

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct FileRecord {
    pub id: FileId,
    pub path: Register<Arc<str>>,
    pub mode: Register<FileMode>,
    pub blob: Register<Option<BlobId>>,
    pub removals: Register<()>,
    pub resolutions: Register<()>,
    pub conflict_records: Vec<(DeltaId, Arc<ConflictRecord>)>,
    /// Those of `conflict_records` that are replacements or conflicts of the file tree. Unlike checks, they are rare.
    pub tree_records: Vec<(DeltaId, Arc<ConflictRecord>)>,
    pub merge_writes: MergeWrites,
    /// Whether any splice has an origin, or any delta is a revival.
    pub has_restored_text: bool,
    /// The records of splices and revivals, in the order in which their last deltas arrived.
    pub splice_runs: PagedVec<RunNumber>,
    pub splice_count: u64,
    /// The runs that write `path`, `mode` or `blob`.
    pub register_runs: Vec<RunNumber>,
    /// Whether any two splices are concurrent. Otherwise no version of the file has an overlap.
    pub has_concurrent_splices: bool,
    last_splice: Option<DeltaId>,
    newest_splice_run: RunNumber,
}

impl FileRecord {
    /// Returns false if no version of the file has a conflict, other than a path collision.
    pub fn may_have_conflicts(&self) -> bool {
        let creation_count = usize::from(matches!(self.id, FileId::Created(_)));
        self.has_concurrent_splices
            || self.register_runs.len() > creation_count
            || !self.removals.is_empty()
            || !self.blob.is_empty()
            || !self.conflict_records.is_empty()
    }
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct FileTable {
    records: Vec<FileRecord>,
    numbers: FxHashMap<FileId, FileNumber>,
}

impl FileTable {
    pub fn find_record(&self, file: FileId) -> Option<&FileRecord> {
        self.numbers.get(&file).map(|&number| &self[number])
    }

    pub(super) fn visit_paged_lists(&mut self, visit: &mut impl FnMut(&mut dyn PagedList)) {
        self.records
            .iter_mut()
            .for_each(|record| visit(&mut record.splice_runs));
    }

    pub fn list_records(&self) -> &[FileRecord] {
        &self.records
    }

    /// Returns the file whose state or conflicts `header` changes.
    pub fn get_changed_file(header: &RunHeader) -> Option<FileId> {
        match header.operation {
            Operation::CreateFile { .. } => Some(FileId::Created(header.id)),
            Operation::Comment { .. } => None,
            _ => header.operation.get_file(),
        }
    }

    /// Records `header`, which is all or the end of the record `run`, if it changes a file.
    pub fn add_run(
        &mut self,
        graph: &Graph,
        header: &RunHeader,
        deltas: &RunRecord,
        run: RunNumber,
        runs: &RunTable,
    ) {
        let Some(number) = deltas.file else { return };
        let (record, id) = (&mut self.records[number.0.get() as usize - 1], header.id);
        match &header.operation {
            Operation::Splices { .. } | Operation::Revive { .. } => {
                record.has_restored_text |= matches!(header.operation, Operation::Revive { .. })
                    || (header.attribution.as_ref()).is_some_and(|found| found.origin.is_some());
                self.add_splices(graph, deltas, run)
            }
            Operation::CreateFile { path, mode, blob } => {
                record.register_runs.push(run);
                record.path.add_write(graph, id, path.clone());
                record.mode.add_write(graph, id, *mode);
                if blob.is_some() {
                    record.blob.add_write(graph, id, *blob);
                }
            }
            Operation::RenameFile { path, .. } => {
                record.register_runs.push(run);
                record.path.add_write(graph, id, path.clone());
            }
            Operation::SetMode { mode, .. } => {
                record.register_runs.push(run);
                record.mode.add_write(graph, id, *mode);
            }
            Operation::SetBlob { blob, .. } => {
                record.register_runs.push(run);
                record.blob.add_write(graph, id, *blob);
            }
            Operation::RemoveFile { .. } => record.removals.add_write(graph, id, ()),
            Operation::Resolve { .. } => record.resolutions.add_write(graph, id, ()),
            Operation::MarkConflict {
                record: conflict, ..
            } => {
                let previous = (id.sequence.checked_sub(1))
                    .and_then(|sequence| runs.find_record(DeltaId::new(id.actor, sequence)));
                let follows_edit = previous.is_some_and(|run| run.kind == RunKind::Splices);
                (record.merge_writes).add_record(graph, (id, conflict), follows_edit);
                record.conflict_records.push((id, conflict.clone()));
                if !is_check_record(conflict) {
                    record.tree_records.push((id, conflict.clone()));
                }
            }
            _ => {}
        }
    }

    /// Records `splices`, which are all or the end of the record `run`.
    #[inline]
    pub fn add_splices(&mut self, graph: &Graph, splices: &RunRecord, run: RunNumber) {
        let Some(number) = splices.file else { return };
        let record = &mut self.records[number.0.get() as usize - 1];
        let (id, count) = (splices.get_id(), splices.delta_count);
        let find_index = || record.splice_runs.iter().rposition(|&other| other == run);
        if let Some(index) = (run <= record.newest_splice_run).then(find_index).flatten() {
            let runs = &mut record.splice_runs;
            (index..runs.len()).rfold(run, |next, index| std::mem::replace(&mut runs[index], next));
        } else {
            record.splice_runs.push(run);
        }
        record.newest_splice_run = record.newest_splice_run.max(run);
        record.splice_count += u64::from(count);
        let previous = record.last_splice.replace(id.advance_by(count - 1));
        if !record.has_concurrent_splices {
            record.has_concurrent_splices =
                previous.is_some_and(|previous| !graph.is_ancestor(previous, id));
        }
    }

    pub fn intern_file(&mut self, id: FileId) -> FileNumber {
        *self.numbers.entry(id).or_insert_with(|| {
            let number = FileNumber(NonZeroU32::MIN.saturating_add(self.records.len() as u32));
            self.records.push(FileRecord {
                id,
                path: Register::default(),
                mode: Register::default(),
                blob: Register::default(),
                removals: Register::default(),
                resolutions: Register::default(),
                conflict_records: Vec::new(),
                tree_records: Vec::new(),
                merge_writes: MergeWrites::default(),
                has_restored_text: false,
                splice_runs: PagedVec::default(),
                splice_count: 0,
                register_runs: Vec::new(),
                has_concurrent_splices: false,
                last_splice: None,
                newest_splice_run: RunNumber::default(),
            });
            number
        })
    }
}

impl Index<FileNumber> for FileTable {
    type Output = FileRecord;

    fn index(&self, number: FileNumber) -> &FileRecord {
        &self.records[number.0.get() as usize - 1]
    }
}
