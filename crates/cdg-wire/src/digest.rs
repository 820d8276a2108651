//! The substitute for an upload of runs whose IDs the host already has.
//!
//! ```text
//! digest = count (actor start end)* hash
//! ```

use cdg_delta::binary::Reader;
use cdg_delta::{DecodeError, DeltaHasher, Run};

use crate::range::{read_ranges, write_ranges};
use crate::{DeltaRange, DeltaRanges};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunDigest {
    /// One range for each actor, sorted by actor.
    pub ranges: DeltaRanges,
    /// Covers every field of the deltas in `ranges`, however they are divided into runs.
    pub hash: [u8; 16],
}

impl RunDigest {
    /// `runs` may be in any order, but each actor's must be consecutive.
    pub fn compute(mut runs: Vec<Run>) -> Self {
        runs.sort_by_key(|run| run.header.id);
        let ranges = runs
            .chunk_by(|left, right| left.header.id.actor == right.header.id.actor)
            .map(|runs| DeltaRange {
                end: runs[runs.len() - 1].header.get_end_sequence(),
                ..DeltaRange::from(&runs[0].header)
            })
            .collect();
        let mut hasher = DeltaHasher::default();
        runs.iter().for_each(|run| hasher.add_run(run));
        let hash = hasher.finish();
        Self { ranges, hash }
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        write_ranges(output, &self.ranges);
        output.extend_from_slice(&self.hash);
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            ranges: read_ranges(reader)?,
            hash: reader.read_array()?,
        })
    }
}
