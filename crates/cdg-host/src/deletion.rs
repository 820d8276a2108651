//! What identifies a deleted thread, so that a client can tell a copy of it from a new thread of its name.

use cdg_graph::ActorId;
use cdg_wire::{Refusal, ThreadName};

use super::keys::{ThreadKey, build_deleted_actors_key};
use super::log_reader::LogReader;
use crate::store::{ReadError, WriteBatch};

const MAX_ACTOR_COUNT: usize = 4;
const MAX_ENTRY_COUNT: usize = 16;

/// Reads the first actors of a thread's log, or those that its deletion has recorded.
pub(super) fn read_first_actors(log: &mut LogReader<'_>) -> Result<Vec<ActorId>, ReadError> {
    if let Some(record) = log
        .reader
        .get(log.shard, &build_deleted_actors_key(&log.name))?
    {
        let actors = record.as_chunks().0.iter();
        return Ok(actors
            .map(|&bytes| ActorId(u64::from_le_bytes(bytes)))
            .collect());
    }
    let (mut offset, mut entry_count, mut actors) = (0, 0, Vec::new());
    while entry_count < MAX_ENTRY_COUNT
        && let Some(entry) = log.read_entries(offset, 0)?.pop()
    {
        // Redactions are uploaded ahead of older deltas, so an earlier copy may lack them.
        let redaction_key = ThreadKey::Redaction.build(&log.name, offset);
        offset = entry.end.offset;
        if log.reader.get(log.shard, &redaction_key)?.is_some() {
            continue;
        }
        entry_count += 1;
        for range in entry.ranges.iter() {
            if actors.len() < MAX_ACTOR_COUNT && !actors.contains(&range.actor) {
                actors.push(range.actor);
            }
        }
    }
    Ok(actors)
}

pub(super) fn write_first_actors(batch: &mut WriteBatch, thread: &ThreadName, actors: &[ActorId]) {
    let record = Vec::from_iter(actors.iter().flat_map(|actor| actor.0.to_le_bytes()));
    batch.put(build_deleted_actors_key(thread), record);
}

/// Clients search the message for the IDs of their actors.
pub(super) fn create_deletion_refusal(name: &ThreadName, first_actors: &[ActorId]) -> Refusal {
    let actors = Vec::from_iter(first_actors.iter().map(ActorId::to_string)).join(", ");
    Refusal::NotFound(match first_actors {
        [] => format!("thread {name} was deleted"),
        _ => format!("thread {name} was deleted (first actors: {actors})"),
    })
}
