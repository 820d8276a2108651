//! What a large download prepares while no run waits, for the read of all files that follows it.

use cdg_delta::FileId;

use crate::{Document, MAIN_BRANCH, Result, Source};

/// A download of fewer files is rarely followed by a read of all.
const MIN_PREPARED_FILE_COUNT: usize = 1024;
/// One step takes about 3 ms.
const STEP_FILE_COUNT: usize = 128;
/// A file with more splices probably has a snapshot, or is not worth merging in advance.
const MAX_SPLICE_COUNT: u64 = 32;

impl<S: Source> Document<S> {
    /// Moves the tree to the head of `main`, unless no runs were prepared since the last call.
    pub(super) fn prepare_tree(&mut self) -> bool {
        let is_stale = std::mem::take(&mut self.weaves.is_tree_stale);
        if is_stale {
            // A manifest may not have arrived yet.
            (self
                .get_head(MAIN_BRANCH)
                .and_then(|head| self.check_out(&head)))
            .ok();
        }
        is_stale
    }

    /// Queues the runs of some small files that the download has not changed, if it has changed most files.
    /// Returns whether any were left to examine.
    pub(super) fn prepare_earlier_files(&mut self) -> Result<bool> {
        let records = self.index.files.list_records();
        let mut index = std::mem::take(&mut self.weaves.next_earlier_file);
        if self.weaves.pending.get_entry_count() < MIN_PREPARED_FILE_COUNT.max(records.len() / 2) {
            return Ok(false);
        }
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
        weaves
            .into_iter()
            .for_each(|cached| self.insert_weave(cached));
        Ok(true)
    }
}
