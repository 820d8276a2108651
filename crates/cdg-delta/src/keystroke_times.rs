//! The times of single-character splices, which decide whether concurrent ones conflict. A files part
//! has a copy of them, so that conflicts do not depend on the transcript.
//!
//! ```text
//! column = (actor varint(run count) run*)*
//! run    = signed(gap) varint(delta count) time bytes(later times)
//! ```
//!
//! It lists each run that has such a splice. `gap` counts from the end of the previous run.

use cdg_graph::{ActorId, DeltaId};

use crate::binary::{Reader, write_bytes, write_signed, write_varint};
use crate::times::{decode_times, read_time, write_time};
use crate::{DecodeError, Run};

/// The keystroke times of one chunk.
#[derive(Default)]
pub struct KeystrokeTimes {
    /// Sorted by ID.
    runs: Vec<RunTimes>,
}

struct RunTimes {
    id: DeltaId,
    delta_count: u32,
    first_time_ms: u64,
    later_times: Vec<u8>,
}

fn has_keystroke(run: &Run) -> bool {
    run.body.list_edits().any(|edit| {
        edit.delete_count.checked_add(edit.insert_count) == Some(edit.get_delta_count())
    })
}

pub(crate) fn encode_keystroke_times(runs: &[Run]) -> Vec<u8> {
    let runs = Vec::from_iter(runs.iter().filter(|run| has_keystroke(run)));
    let (mut output, mut previous_time_ms) = (Vec::new(), 0);
    for group in runs.chunk_by(|left, right| left.header.id.actor == right.header.id.actor) {
        output.extend(group[0].header.id.actor.0.to_le_bytes());
        write_varint(&mut output, group.len() as u64);
        let mut end = 0;
        for Run { header, body } in group {
            write_signed(&mut output, i64::from(header.id.sequence) - i64::from(end));
            write_varint(&mut output, header.get_delta_count().into());
            write_time(&mut output, previous_time_ms, header.time_ms);
            write_bytes(&mut output, body.get_times());
            (end, previous_time_ms) = (header.get_end_sequence(), header.time_ms);
        }
    }
    output
}

impl KeystrokeTimes {
    pub(crate) fn decode(column: &[u8]) -> Result<Self, DecodeError> {
        let (mut reader, mut runs, mut first_time_ms) = (Reader::new(column), Vec::new(), 0);
        while !reader.is_empty() {
            let (actor, mut end) = (ActorId(u64::from_le_bytes(reader.read_array()?)), 0u32);
            for _ in 0..reader.read_u32()? {
                let sequence = end.wrapping_add(reader.read_signed()? as u32);
                let delta_count = reader.read_u32()?;
                end = sequence.wrapping_add(delta_count);
                first_time_ms = read_time(&mut reader, first_time_ms)?;
                runs.push(RunTimes {
                    id: DeltaId { actor, sequence },
                    delta_count,
                    first_time_ms,
                    later_times: reader.read_bytes()?.to_vec(),
                });
            }
        }
        runs.sort_unstable_by_key(|run| run.id);
        Ok(Self { runs })
    }

    /// Returns the time of `id`, if that is a single-character splice of the chunk.
    pub fn find_time_ms(&self, id: DeltaId) -> Option<u64> {
        let earlier = &self.runs[..self.runs.partition_point(|run| run.id <= id)];
        let run = (earlier.iter().rev())
            .take_while(|run| run.id.actor == id.actor)
            .find(|run| id.sequence - run.id.sequence < run.delta_count)?;
        decode_times(run.first_time_ms, &run.later_times)
            .nth((id.sequence - run.id.sequence) as usize)
    }
}
