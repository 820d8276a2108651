//! Queues the small files that a large download has not changed, in its idle time.
//!
//! They have no snapshots, so the read of all files that follows would decode the whole history for them.

use cdg_delta::FileId;

use crate::{Document, Result, Source};

/// A download of fewer files, or of less than this fraction of all, is rarely followed by a read of all.
const MIN_PREPARED_FILE_COUNT: usize = 1024;
const FILES_PER_PREPARED_FILE: usize = 4;
/// One step takes about 3 ms.
const STEP_FILE_COUNT: usize = 128;
/// A file with more splices probably has a snapshot.
const MAX_SPLICE_COUNT: u64 = 32;

impl<S: Source> Document<S> {
    /// Queues the runs of the next few such files. Returns whether there were any.
    pub(super) fn prepare_earlier_files(&mut self) -> Result<bool> {
        let records = self.index.files.list_records();
        let min_count = MIN_PREPARED_FILE_COUNT.max(records.len() / FILES_PER_PREPARED_FILE);
        if self.weaves.pending.get_entry_count() < min_count {
            return Ok(false);
        }
        let mut index = self.weaves.next_earlier_file;
        let examined = records[index..].iter().inspect(|_| index += 1);
        let small_files = examined.filter(|record| {
            matches!(record.id, FileId::Created(_))
                && (1..=MAX_SPLICE_COUNT).contains(&record.splice_count)
                && !self.weaves.contains(record.id)
        });
        let files = Vec::from_iter(small_files.map(|record| record.id).take(STEP_FILE_COUNT));
        self.weaves.next_earlier_file = index;
        if files.is_empty() {
            return Ok(false);
        }
        let snapshot_names = self.list_snapshot_names(files.len());
        let weaves = (files.iter()).map(|&file| self.take_file_weave(file, None, &snapshot_names));
        let mut weaves = weaves.collect::<Result<Vec<_>>>()?;
        self.queue_prepared_runs(&mut weaves, self.next_unprepared_run)?;
        (weaves.into_iter()).for_each(|cached| self.insert_weave(cached));
        Ok(true)
    }
}
