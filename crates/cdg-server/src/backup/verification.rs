//! Selects the unchanged pages and objects that a run verifies, so that consecutive runs cover all.

use super::repository::{PageReference, Repository};

/// Every page is read from the directory, and compared with the cluster, once in this many runs.
const CYCLE_RUN_COUNT: u64 = 30;
/// A small directory is read in a shorter cycle, with about this much in each run.
const MIN_READ_BYTES: u64 = 128 << 20;

/// Returns the number of runs that together read files of `byte_count` bytes.
pub(super) fn get_read_cycle_length(byte_count: u64) -> u64 {
    (byte_count / MIN_READ_BYTES).clamp(1, CYCLE_RUN_COUNT)
}

pub(super) struct Verification {
    generation: u64,
    read_cycle_length: u64,
    comparison_cycle_length: u64,
}

impl Verification {
    /// `pages` are those of the generation before `generation`.
    pub fn new<'a>(
        repository: &Repository,
        pages: impl Iterator<Item = &'a PageReference>,
        generation: u64,
        is_complete: bool,
    ) -> Self {
        let mut byte_count = 0;
        for page in pages {
            byte_count += repository.get_file_bytes(page.digest).unwrap_or(0);
            if byte_count >= CYCLE_RUN_COUNT * MIN_READ_BYTES {
                break;
            }
        }
        Self {
            generation,
            read_cycle_length: get_read_cycle_length(byte_count),
            comparison_cycle_length: if is_complete { 1 } else { CYCLE_RUN_COUNT },
        }
    }

    /// Returns whether the next generation may use `page` without a comparison with the cluster.
    pub fn accept_page(&self, repository: &Repository, page: &PageReference) -> bool {
        let number = u32::from_le_bytes(page.digest.0.as_chunks().0[0]);
        let is_due =
            |cycle_length| (u64::from(number) + self.generation).is_multiple_of(cycle_length);
        !is_due(self.comparison_cycle_length)
            && match is_due(self.read_cycle_length) {
                true => repository.read_page(page.digest).is_ok(),
                false => repository.has_page_files(page.digest),
            }
    }
}
