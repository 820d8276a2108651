//! Series of runs: a summary of headers whose size does not grow with the number of keystrokes.
//!
//! An editor saves each keystroke, and an agent each streamed line, as a run of its own. Those runs
//! differ only in ID and time, so a store summarizes them and opens without reading each header.
//!
//! ```text
//! summary = version compressed(count (header run_count)* (time optional(external ID))*) crc32
//! ```

use std::borrow::Cow;

use cdg_graph::DeltaId;

use crate::binary::{
    Reader, append_checksum, verify_checksum, write_compressed, write_optional_str, write_varint,
};
use crate::header_codec::{HeaderDecoder, HeaderEncoder};
use crate::limits::{MAX_CHUNK_BYTES, MAX_CHUNK_RUN_COUNT, check_limit};
use crate::times::{read_time, write_time};
use crate::{DecodeError, Operation, RunHeader};

const FORMAT_VERSION: u8 = 2;
const COMPRESSION_LEVEL: i32 = 1;

/// Adjacent runs of one actor, each of which repeats the previous one and has it as its only parent.
#[derive(Clone, Copy, Debug)]
pub struct RunSeries<'a> {
    /// The first delta and its parents.
    pub id: DeltaId,
    pub parents: &'a [DeltaId],
    /// The number of deltas in each run.
    pub run_length: u32,
    /// At least 1.
    pub run_count: u32,
    /// The header of the first run, or of earlier splices with the same actor, names, cause and file.
    pub template: &'a RunHeader,
    /// Below [`SeriesTable::get_template_count`].
    pub template_index: usize,
}

impl<'a> RunSeries<'a> {
    #[inline]
    pub fn get_delta_count(self) -> u32 {
        self.run_length * self.run_count
    }

    #[inline]
    pub fn get_last_id(self) -> DeltaId {
        self.id.advance_by(self.get_delta_count() - 1)
    }

    /// Returns the first run's header, with the template's `time_ms`.
    #[inline]
    pub fn get_header(self) -> Cow<'a, RunHeader> {
        match self.template.operation {
            Operation::Splices { file, .. } if self.id != self.template.id => {
                Cow::Owned(RunHeader {
                    id: self.id,
                    parents: self.parents.iter().copied().collect(),
                    operation: Operation::Splices {
                        file,
                        count: self.run_length,
                    },
                    ..self.template.clone()
                })
            }
            _ => Cow::Borrowed(self.template),
        }
    }

    fn is_continued_by(self, next: &RunHeader) -> bool {
        let (first, last_id) = (self.template, self.get_last_id());
        is_repeatable(&next.operation)
            && next.id == last_id.advance_by(1)
            && next.parents[..] == [last_id]
            && (&next.operation, next.cause, &next.branch)
                == (&first.operation, first.cause, &first.branch)
            && (next.certainty, &next.attribution) == (first.certainty, &None)
            && first.attribution.is_none()
    }
}

/// Ignores the times that a summary omits.
impl PartialEq for RunSeries<'_> {
    fn eq(&self, other: &Self) -> bool {
        let mut header = self.get_header().into_owned();
        if is_repeatable(&header.operation) {
            header.time_ms = other.template.time_ms;
        }
        self.run_count == other.run_count && header == *other.get_header()
    }
}

fn is_repeatable(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Splices { .. } | Operation::ExtendMessage { .. }
    )
}

#[derive(Clone, Copy, Debug)]
struct Row {
    template_index: u32,
    sequence: u32,
    run_length: u32,
    run_count: u32,
    /// The range in [`SeriesTable::parents`], unless the row is the first of its template.
    parents_start: u32,
    parents_end: u32,
}

/// A list of series. Live co-editing starts one every few keystrokes, and those that differ only in
/// ID, parents and length share one header.
#[derive(Clone, Debug, Default)]
pub struct SeriesTable {
    templates: Vec<RunHeader>,
    rows: Vec<Row>,
    pub(crate) parents: Vec<DeltaId>,
}

impl SeriesTable {
    /// Groups valid `headers` into maximal series, in order.
    pub fn group_headers<'a>(headers: impl IntoIterator<Item = &'a RunHeader>) -> Self {
        let mut table = Self::default();
        for header in headers {
            match table.rows.len().checked_sub(1) {
                Some(last) if table.get_series(&table.rows[last]).is_continued_by(header) => {
                    table.rows[last].run_count += 1
                }
                _ => table.push_template(header.clone()),
            }
        }
        table
    }

    /// Decodes `row_count` times `header [run_count]`.
    pub(crate) fn decode(
        reader: &mut Reader<'_>,
        row_count: usize,
        has_run_counts: bool,
    ) -> Result<Self, DecodeError> {
        check_limit("run count", row_count, MAX_CHUNK_RUN_COUNT)?;
        let (mut table, mut decoder) = (Self::default(), HeaderDecoder::default());
        let capacity = row_count.min(reader.get_remaining().len());
        table.rows.reserve_exact(capacity);
        table.parents.reserve_exact(2 * capacity);
        for _ in 0..row_count {
            decoder.read_row(reader, &mut table)?;
            let run_count = if has_run_counts {
                reader.read_u32()?
            } else {
                1
            };
            if run_count != 1 {
                table.set_last_run_count(run_count)?;
            }
        }
        Ok(table)
    }

    fn set_last_run_count(&mut self, run_count: u32) -> Result<(), DecodeError> {
        let row = self.rows.last_mut().expect("a row was decoded");
        row.run_count = run_count;
        let end_sequence =
            u64::from(row.sequence) + u64::from(row.run_length) * u64::from(run_count);
        let operation = &self.templates[row.template_index as usize].operation;
        if run_count == 0 || end_sequence > u32::MAX.into() || !is_repeatable(operation) {
            return Err(DecodeError::Invalid("run count of a series"));
        }
        Ok(())
    }

    /// Appends a series of the one run `header`.
    pub(crate) fn push_template(&mut self, header: RunHeader) {
        let (sequence, run_length) = (header.id.sequence, header.get_delta_count());
        self.push_row(
            self.templates.len(),
            sequence,
            run_length,
            self.parents.len(),
        );
        self.templates.push(header);
    }

    /// Appends a series of one run, whose parents are the table's from `parents_start` on.
    #[inline]
    pub(crate) fn push_row(
        &mut self,
        template_index: usize,
        sequence: u32,
        run_length: u32,
        parents_start: usize,
    ) {
        self.rows.push(Row {
            template_index: template_index as u32,
            sequence,
            run_length,
            run_count: 1,
            parents_start: parents_start as u32,
            parents_end: self.parents.len() as u32,
        });
    }

    pub fn get_template_count(&self) -> usize {
        self.templates.len()
    }

    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = RunSeries<'_>> + DoubleEndedIterator {
        self.rows.iter().map(|row| self.get_series(row))
    }

    #[inline]
    fn get_series(&self, row: &Row) -> RunSeries<'_> {
        let template = &self.templates[row.template_index as usize];
        RunSeries {
            id: DeltaId::new(template.id.actor, row.sequence),
            parents: if row.sequence == template.id.sequence {
                &template.parents
            } else {
                &self.parents[row.parents_start as usize..row.parents_end as usize]
            },
            run_length: row.run_length,
            run_count: row.run_count,
            template,
            template_index: row.template_index as usize,
        }
    }
}

/// Makes one series of each valid header.
impl FromIterator<RunHeader> for SeriesTable {
    fn from_iter<I: IntoIterator<Item = RunHeader>>(headers: I) -> Self {
        let mut table = Self::default();
        headers
            .into_iter()
            .for_each(|header| table.push_template(header));
        table
    }
}

/// Encodes the series of one chunk.
pub fn encode_summary(table: &SeriesTable) -> Vec<u8> {
    let mut encoder = HeaderEncoder::default();
    let mut column = Vec::new();
    write_varint(&mut column, table.rows.len() as u64);
    for series in table.iter() {
        encoder.write_header(&mut column, &series.get_header());
        write_varint(&mut column, series.run_count.into());
    }
    let mut time_ms = 0;
    for header in table
        .templates
        .iter()
        .filter(|header| !is_repeatable(&header.operation))
    {
        write_time(
            &mut column,
            std::mem::replace(&mut time_ms, header.time_ms),
            header.time_ms,
        );
        write_optional_str(&mut column, header.get_external_id());
    }
    let mut output = vec![FORMAT_VERSION];
    write_compressed(&mut output, &column, COMPRESSION_LEVEL);
    append_checksum(&mut output, 0);
    output
}

pub fn decode_summary(summary: &[u8]) -> Result<SeriesTable, DecodeError> {
    let mut reader = Reader::new(verify_checksum(summary)?);
    reader.expect_version(FORMAT_VERSION)?;
    let column = reader.read_compressed(MAX_CHUNK_BYTES)?;
    reader.expect_end()?;
    let mut reader = Reader::new(&column);
    let row_count = reader.read_count()?;
    let mut table = SeriesTable::decode(&mut reader, row_count, true)?;
    let mut time_ms = 0;
    for header in table
        .templates
        .iter_mut()
        .filter(|header| !is_repeatable(&header.operation))
    {
        time_ms = read_time(&mut reader, time_ms)?;
        header.time_ms = time_ms;
        header.set_external_id(reader.read_optional_str()?)?;
    }
    reader.expect_end().map(|()| table)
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
            certainty: crate::Certainty::Exact,
            attribution: None,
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
        let series = SeriesTable::group_headers(&headers);
        assert!(
            series
                .iter()
                .map(|series| series.run_count)
                .eq([3, 5, 1, 1])
        );
        assert_eq!(series.iter().nth(1).unwrap().get_last_id(), create_id(17));
        let decoded = decode_summary(&encode_summary(&series)).unwrap();
        assert!(decoded.iter().eq(series.iter()));
    }

    #[test]
    fn interleaved_writers_share_one_template_each() {
        let create_header = |index: u32| {
            let [id, peer] = [index, index + 1]
                .map(|actor| DeltaId::new(ActorId((actor % 2).into()), 10 + index / 2));
            RunHeader {
                id,
                parents: [
                    DeltaId::new(id.actor, 9),
                    DeltaId::new(peer.actor, index % 7),
                ]
                .into_iter()
                .collect(),
                ..create_keystroke(10 + index)
            }
        };
        let mut headers: Vec<_> = (0..20).map(create_header).collect();
        headers[19].cause = create_id(2);
        let table = SeriesTable::group_headers(&headers);
        let decoded = decode_summary(&encode_summary(&table)).unwrap();
        assert!(decoded.iter().eq(table.iter()));
        assert_eq!(decoded.get_template_count(), 3);
    }

    #[test]
    fn an_empty_or_overflowing_series_is_refused() {
        for run_count in [0, u32::MAX] {
            let mut table = SeriesTable::from_iter([create_keystroke(10)]);
            table.rows[0].run_count = run_count;
            let summary = encode_summary(&table);
            assert!(decode_summary(&summary).is_err());
        }
    }
}
