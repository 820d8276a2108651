//! Series of runs: a summary of headers whose size does not grow with the number of keystrokes.
//!
//! An editor saves each keystroke, and an agent each streamed line, as a run of its own. Those runs
//! differ only in ID and time, so a store summarizes them and opens without reading each header.
//!
//! ```text
//! summary = version compressed(count (header run_count)*) crc32
//! ```

use std::borrow::Borrow;

use cdg_graph::DeltaId;

use crate::binary::{Reader, append_checksum, verify_checksum, write_compressed, write_varint};
use crate::header_codec::{HeaderDecoder, HeaderEncoder};
use crate::limits::{MAX_CHUNK_BYTES, MAX_CHUNK_RUN_COUNT, check_limit};
use crate::{DecodeError, Operation, RunHeader};

const FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 1;

/// Adjacent runs of one actor, each of which repeats the previous one and has it as its only parent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RunSeries<H = RunHeader> {
    /// The header of the first run.
    pub header: H,
    /// At least 1.
    pub run_count: u32,
}

impl<H> From<H> for RunSeries<H> {
    fn from(header: H) -> Self {
        Self {
            header,
            run_count: 1,
        }
    }
}

impl<H: Borrow<RunHeader>> RunSeries<H> {
    /// Groups `headers` into maximal series, in order.
    pub fn group_headers(headers: impl IntoIterator<Item = H>) -> Vec<Self> {
        let mut series: Vec<_> = headers.into_iter().map(Self::from).collect();
        series.dedup_by(|next, series| {
            let is_repeat = series.is_continued_by(next.header.borrow());
            series.run_count += u32::from(is_repeat);
            is_repeat
        });
        series
    }

    pub fn get_delta_count(&self) -> u32 {
        self.header
            .borrow()
            .get_delta_count()
            .saturating_mul(self.run_count)
    }

    pub fn get_last_id(&self) -> DeltaId {
        self.header
            .borrow()
            .id
            .advance_by(self.get_delta_count() - 1)
    }

    pub fn as_ref(&self) -> RunSeries<&RunHeader> {
        RunSeries {
            header: self.header.borrow(),
            run_count: self.run_count,
        }
    }

    /// Returns whether the series is not empty, may repeat its operation, and has IDs that fit.
    pub fn is_valid(&self) -> bool {
        let header = self.header.borrow();
        let delta_count = header.get_delta_count().checked_mul(self.run_count);
        (self.run_count == 1 || is_repeatable(&header.operation))
            && delta_count
                .is_some_and(|count| count > 0 && header.id.sequence.checked_add(count).is_some())
    }

    fn is_continued_by(&self, next: &RunHeader) -> bool {
        let (first, last_id) = (self.header.borrow(), self.get_last_id());
        is_repeatable(&next.operation)
            && next.id == last_id.advance_by(1)
            && next.parents[..] == [last_id]
            && (&next.operation, next.cause, &next.branch)
                == (&first.operation, first.cause, &first.branch)
    }
}

fn is_repeatable(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Splices { .. } | Operation::ExtendMessage { .. }
    )
}

/// Encodes the series of one chunk.
pub fn encode_summary(series: &[RunSeries<&RunHeader>]) -> Vec<u8> {
    let mut encoder = HeaderEncoder::default();
    let mut column = Vec::new();
    write_varint(&mut column, series.len() as u64);
    for series in series {
        encoder.write_header(&mut column, series.header);
        write_varint(&mut column, series.run_count.into());
    }
    let mut output = vec![FORMAT_VERSION];
    write_compressed(&mut output, &column, COMPRESSION_LEVEL);
    append_checksum(&mut output, 0);
    output
}

pub fn decode_summary(summary: &[u8]) -> Result<Vec<RunSeries>, DecodeError> {
    let mut reader = Reader::new(verify_checksum(summary)?);
    reader.expect_version(FORMAT_VERSION)?;
    let column = reader.read_compressed(MAX_CHUNK_BYTES)?;
    reader.expect_end()?;
    let mut reader = Reader::new(&column);
    let mut decoder = HeaderDecoder::default();
    let series_count = reader.read_count()?;
    check_limit("series count", series_count, MAX_CHUNK_RUN_COUNT)?;
    let mut all_series = Vec::with_capacity(series_count);
    for _ in 0..series_count {
        let series = RunSeries {
            header: decoder.read_header(&mut reader)?,
            run_count: reader.read_u32()?,
        };
        if !series.is_valid() {
            return Err(DecodeError::Invalid("run count of a series"));
        }
        all_series.push(series);
    }
    reader.expect_end().map(|()| all_series)
}

#[cfg(test)]
mod tests {
    use cdg_graph::ActorId;

    use super::*;
    use crate::FileId;

    fn create_id(sequence: u32) -> DeltaId {
        DeltaId::new(ActorId(1), sequence)
    }

    fn create_keystroke(sequence: u32) -> RunHeader {
        RunHeader {
            id: create_id(sequence),
            parents: create_id(sequence - 1).into(),
            branch: "main".into(),
            author: "joelle".into(),
            time_ms: sequence.into(),
            cause: create_id(0),
            is_cause_inferred: false,
            operation: Operation::Splices {
                file: FileId::Created(create_id(1)),
                count: 1,
            },
        }
    }

    #[test]
    fn a_new_parent_or_cause_starts_a_series() {
        let mut headers: Vec<_> = (10..20).map(create_keystroke).collect();
        headers[3].parents = DeltaId::new(ActorId(2), 0).into();
        headers[8].cause = create_id(2);
        let series = RunSeries::group_headers(&headers);
        assert!(
            series
                .iter()
                .map(|series| series.run_count)
                .eq([3, 5, 1, 1])
        );
        assert_eq!(series[1].get_last_id(), create_id(17));
        let decoded = decode_summary(&encode_summary(&series)).unwrap();
        assert!(decoded.iter().map(RunSeries::as_ref).eq(series));
    }

    #[test]
    fn an_empty_or_overflowing_series_is_refused() {
        for run_count in [0, u32::MAX] {
            let summary = encode_summary(&[RunSeries {
                header: &create_keystroke(10),
                run_count,
            }]);
            assert!(decode_summary(&summary).is_err());
        }
    }
}
