//! The redaction deltas that travel with a log entry.
//!
//! The host erases text in place, so an entry can show the effect of a delta that is later in the
//! log. A copy of that delta is attached to the entry, and a replica stores both in one commit.
//!
//! ```text
//! redactions = bytes(live batch, or nothing)
//! ```

use cdg_delta::binary::{Reader, write_bytes};
use cdg_delta::{DecodeError, Run, StreamDecoder, StreamEncoder, TextRange};

/// Every redaction that names a run of one entry, sorted by ID.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Redactions(Vec<Run>);

impl Redactions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_runs(&self) -> &[Run] {
        &self.0
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        let range_lists = self
            .0
            .iter()
            .map(|run| run.header.operation.list_redacted_ranges());
        range_lists
            .map(|ranges| size_of::<Run>() + size_of_val(ranges))
            .sum()
    }

    pub(crate) fn list_ranges(&self) -> Vec<TextRange> {
        let operations = self.0.iter().map(|run| &run.header.operation);
        operations
            .flat_map(|operation| operation.list_redacted_ranges())
            .copied()
            .collect()
    }

    pub(crate) fn insert_run(&mut self, run: &Run) {
        if let Err(index) = self
            .0
            .binary_search_by_key(&run.header.id, |other| other.header.id)
        {
            self.0.insert(index, run.clone());
        }
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        let mut bytes = Vec::new();
        if !self.is_empty() {
            StreamEncoder::default().encode_runs(&self.0, &mut bytes);
        }
        write_bytes(output, &bytes);
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let runs = match reader.read_bytes()? {
            [] => Vec::new(),
            bytes => StreamDecoder::default().decode_runs(bytes)?,
        };
        if !runs.iter().all(|run| run.header.is_redaction()) {
            return Err(DecodeError::Invalid("an attached run is not a redaction"));
        }
        Ok(Self(runs))
    }
}

impl<'a> FromIterator<&'a Self> for Redactions {
    fn from_iter<I: IntoIterator<Item = &'a Self>>(sets: I) -> Self {
        let mut union = Self::default();
        for run in sets.into_iter().flat_map(Self::list_runs) {
            union.insert_run(run);
        }
        union
    }
}
