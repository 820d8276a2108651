//! The record of who uploaded or filled a log entry again after a restore.
//!
//! ```text
//! restoration = ranges uploaders
//! ```

use cdg_delta::DecodeError;
use cdg_delta::binary::Reader;

use crate::range::{read_ranges, write_ranges};
use crate::{DeltaRanges, Uploaders};

/// The deltas and the uploaders of a log entry that names a restorer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restoration {
    pub ranges: DeltaRanges,
    pub uploaders: Uploaders,
}

impl Restoration {
    /// Takes the place of the hash of a thread's restorations in a replica that has some of them.
    pub const UNKNOWN_HASH: u64 = 1;

    /// Returns `None` unless `uploaders` name a restorer.
    pub fn new(ranges: &DeltaRanges, uploaders: &Uploaders) -> Option<Self> {
        uploaders.has_restorer().then(|| Self {
            ranges: ranges.clone(),
            uploaders: uploaders.clone(),
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        write_ranges(&mut output, &self.ranges);
        self.uploaders.encode(&mut output);
        output
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            ranges: read_ranges(reader)?,
            uploaders: Uploaders::decode(reader)?,
        })
    }
}
