//! The order in which the actors of an archived entry alternate. With it, a cursor inside the entry is checked
//! without the object, so a client that is behind can upload during an outage of the bucket.
//!
//! ```text
//! order = version (varint(index in the entry's ranges) varint(delta count))*
//! ```

use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::{Chunk, DecodeError};
use cdg_wire::DeltaRange;

const FORMAT_VERSION: u8 = 1;

/// Encodes the order of `chunk`, whose entry has `ranges`.
pub(super) fn encode_order(ranges: &[DeltaRange], chunk: &Chunk) -> Result<Vec<u8>, DecodeError> {
    let mut sorted = Vec::from_iter(ranges.iter().zip(0..));
    sorted.sort_unstable();
    let mut spans = Vec::<(u64, u64)>::new();
    for header in chunk.decode_structure()? {
        let run = DeltaRange::from(&header);
        let position =
            sorted.partition_point(|(range, _)| (range.actor, range.end) <= (run.actor, run.start));
        let &(_, index) = (sorted.get(position))
            .filter(|(range, _)| range.contains(run.get_first_id()))
            .ok_or(DecodeError::Invalid("a run is outside its log entry"))?;
        match spans.last_mut() {
            Some((last_index, count)) if *last_index == index => *count += run.get_delta_count(),
            _ => spans.push((index, run.get_delta_count())),
        }
    }
    let mut output = vec![FORMAT_VERSION];
    for (index, count) in spans {
        write_varint(&mut output, index);
        write_varint(&mut output, count);
    }
    Ok(output)
}

/// Returns the deltas of an entry with `ranges` in log order.
pub(crate) fn decode_order(
    ranges: &[DeltaRange],
    record: &[u8],
) -> Result<Vec<DeltaRange>, DecodeError> {
    let (reader, mut remaining) = (&mut Reader::new(record), ranges.to_vec());
    reader.expect_version(FORMAT_VERSION)?;
    let mut spans = Vec::new();
    while !reader.is_empty() {
        let (index, count) = (reader.read_u32()? as usize, reader.read_u32()?);
        let range = (remaining.get_mut(index))
            .filter(|range| u64::from(count) <= range.get_delta_count())
            .ok_or(DecodeError::Invalid("an actor order exceeds its log entry"))?;
        let end = range.start + count;
        spans.push(DeltaRange { end, ..*range });
        range.start = end;
    }
    Ok(spans)
}
