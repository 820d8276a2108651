//! The input of a merge benchmark.

use cdg_delta::{Chunk, Run};
use rayon::prelude::*;

/// The edits to merge: a history, and concurrent backlogs that each start at its end.
pub struct Edits {
    pub history: Vec<Run>,
    pub backlogs: Vec<Vec<Run>>,
}

impl Edits {
    pub fn list_runs(&self) -> impl Iterator<Item = &Run> {
        self.history.iter().chain(self.backlogs.iter().flatten())
    }

    /// Encodes each backlog separately, as its replica would.
    pub(crate) fn encode_chunks(&self) -> Vec<Chunk> {
        let mut chunks = Chunk::encode_all(&self.history);
        chunks.par_extend(
            self.backlogs
                .par_iter()
                .flat_map(|runs| Chunk::encode_all(runs)),
        );
        chunks
    }
}
