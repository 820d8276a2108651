//! What the store knows about each actor: the stored prefix, the acknowledged prefix, uploaders.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::RunHeader;
use cdg_graph::{ActorId, DeltaId};
use rusqlite::Connection;
use rustc_hash::FxHashMap;

use super::Store;
use super::boundary::read_end;
use super::database::CachedQueries;
use super::error::{Result, StoreError};

/// The number of an actor's deltas that are stored, and how many of those are acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ActorState {
    pub length: u32,
    pub acknowledged_length: u32,
}

/// Delta counts over all branches of the thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub delta_count: u64,
    pub unacknowledged_count: u64,
}

/// Consecutive deltas, and the authenticated user who uploaded them according to the host.
#[derive(Clone, Debug)]
pub struct Upload {
    pub actor: ActorId,
    pub sequences: Range<u32>,
    pub uploader: Arc<str>,
}

type ActorRow = (i64, u32, u32);

impl Store {
    /// Returns zero lengths for an unknown actor.
    pub fn get_actor(&self, actor: ActorId) -> Result<ActorState> {
        self.shared
            .database
            .use_connection(|connection| read_actor(connection, actor))
    }

    pub fn list_unacknowledged_actors(&self) -> Result<Vec<(ActorId, ActorState)>> {
        let sql = "SELECT * FROM actors INDEXED BY pending_actors
                   WHERE acknowledged_length < length ORDER BY ordinal";
        let rows = self
            .shared
            .database
            .use_connection(|connection| connection.list_rows(sql, []))?;
        Ok(rows.into_iter().map(decode_row).collect())
    }

    pub fn get_counts(&self) -> Result<Counts> {
        let sql = "SELECT coalesce(sum(length - acknowledged_length), 0)
                   FROM actors INDEXED BY pending_actors WHERE acknowledged_length < length";
        self.shared.database.use_connection(|connection| {
            let transaction = connection.transaction()?;
            let (unacknowledged_count,) = transaction.find_row(sql, [])?.unwrap_or_default();
            Ok(Counts {
                delta_count: read_end(&transaction)?.delta_count,
                unacknowledged_count,
            })
        })
    }

    /// Returns the authenticated user who uploaded the delta, if the host has reported one.
    pub fn get_uploader(&self, id: DeltaId) -> Result<Option<String>> {
        let row = self
            .shared
            .database
            .use_connection(|connection| find_uploader(connection, id))?;
        Ok(row.and_then(|(_, end, uploader)| (id.sequence < end).then_some(uploader)))
    }
}

/// A write-back cache of the `actors` table for one transaction.
pub(super) struct ActorTable<'a> {
    connection: &'a Connection,
    /// The stored and the current state of each actor that was looked up.
    states: FxHashMap<ActorId, (ActorState, ActorState)>,
    /// The index of each actor among those whose first run was added.
    new_actor_indexes: FxHashMap<ActorId, usize>,
}

impl<'a> ActorTable<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self {
            connection,
            states: FxHashMap::default(),
            new_actor_indexes: FxHashMap::default(),
        }
    }

    pub fn get_state(&mut self, actor: ActorId) -> Result<&mut ActorState> {
        let (_, current) = match self.states.entry(actor) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let stored = read_actor(self.connection, actor)?;
                entry.insert((stored, stored))
            }
        };
        Ok(current)
    }

    /// Extends the actor's prefix by the run. Returns false for a run that is already stored.
    pub fn add_run(&mut self, header: &RunHeader, has_checked_dependencies: bool) -> Result<bool> {
        let length = self.get_state(header.id.actor)?.length;
        if header.get_end_sequence() <= length {
            return Ok(false);
        }
        if header.id.sequence < length {
            return Err(StoreError::ConflictingRun(header.id));
        }
        if !has_checked_dependencies {
            self.check_dependencies(header)?;
        }
        self.get_state(header.id.actor)?.length = header.get_end_sequence();
        if length == 0 {
            self.new_actor_indexes
                .insert(header.id.actor, self.new_actor_indexes.len());
        }
        Ok(true)
    }

    fn check_dependencies(&mut self, header: &RunHeader) -> Result<()> {
        for dependency in header.list_dependencies() {
            if dependency.sequence >= self.get_state(dependency.actor)?.length {
                return Err(StoreError::MissingDependency {
                    run: header.id,
                    dependency,
                });
            }
        }
        Ok(())
    }

    /// Acknowledges `id` and its actor's earlier deltas, as far as they are stored.
    pub fn acknowledge(&mut self, id: DeltaId) -> Result<()> {
        let state = self.get_state(id.actor)?;
        let length = id.sequence.saturating_add(1).min(state.length);
        state.acknowledged_length = state.acknowledged_length.max(length);
        Ok(())
    }

    /// Acknowledges the downloaded `sequences`, if they continue the acknowledged prefix of `actor`.
    pub fn acknowledge_download(&mut self, actor: ActorId, sequences: Range<u32>) -> Result<()> {
        if sequences.contains(&self.get_state(actor)?.acknowledged_length) {
            self.acknowledge(DeltaId::new(actor, sequences.end - 1))?;
        }
        Ok(())
    }

    pub fn is_any_unacknowledged(&mut self, ids: impl Iterator<Item = DeltaId>) -> Result<bool> {
        for id in ids {
            if id.sequence >= self.get_state(id.actor)?.acknowledged_length {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `id`, of an actor that was looked up, was stored but not acknowledged before
    /// this transaction.
    pub fn was_pending(&self, id: DeltaId) -> bool {
        let (stored, _) = self.states[&id.actor];
        (stored.acknowledged_length..stored.length).contains(&id.sequence)
    }

    /// Returns whether a delta that was stored before this transaction became acknowledged.
    pub fn has_acknowledged_stored_delta(&self) -> bool {
        self.states.values().any(|(stored, current)| {
            stored.acknowledged_length < current.acknowledged_length.min(stored.length)
        })
    }

    /// Writes the changed rows. The added runs, if any, start at `first_position`.
    pub fn save(self, first_position: u64) -> Result<()> {
        let sql = "INSERT INTO actors VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
                   SET length = ?2, acknowledged_length = ?3";
        for (actor, (stored, current)) in self.states {
            if current != stored {
                let index = self.new_actor_indexes.get(&actor).copied().unwrap_or(0);
                let row = (
                    actor.0.cast_signed(),
                    current.length,
                    current.acknowledged_length,
                    first_position + index as u64,
                );
                self.connection.execute_cached(sql, row)?;
            }
        }
        Ok(())
    }
}

pub(super) fn list_actors(connection: &Connection) -> Result<Vec<(ActorId, ActorState)>> {
    let rows = connection.list_rows("SELECT * FROM actors", [])?;
    Ok(rows.into_iter().map(decode_row).collect())
}

/// Marks every delta as unacknowledged.
pub(super) fn reset_acknowledgements(connection: &Connection) -> Result<()> {
    let mut actors = ActorTable::new(connection);
    for (actor, _) in list_actors(connection)? {
        actors.get_state(actor)?.acknowledged_length = 0;
    }
    actors.save(0)?;
    connection.execute_cached("UPDATE chunks SET is_pending = 1 WHERE NOT is_pending", [])
}

/// Records the uploader of each delta that follows its actor's last recorded range.
pub(super) fn record_uploads(connection: &Connection, mut uploads: Vec<Upload>) -> Result<()> {
    uploads.sort_by_key(|upload| (upload.actor, upload.sequences.start));
    uploads.dedup_by(|next, upload| {
        let is_continued = next.actor == upload.actor
            && next.sequences.start == upload.sequences.end
            && next.uploader == upload.uploader;
        if is_continued {
            upload.sequences.end = next.sequences.end;
        }
        is_continued
    });
    for Upload {
        actor,
        sequences,
        uploader,
    } in uploads
    {
        let start = match find_uploader(connection, DeltaId::new(actor, u32::MAX))? {
            Some((_, end, _)) if sequences.end <= end => continue,
            Some((start, end, name)) if sequences.start <= end && *name == *uploader => start,
            Some((_, end, _)) => sequences.start.max(end),
            None => sequences.start,
        };
        let sql = "INSERT OR REPLACE INTO uploaders VALUES (?1, ?2, ?3, ?4)";
        connection.execute_cached(sql, (actor.0.cast_signed(), start, sequences.end, uploader))?;
    }
    Ok(())
}

/// Returns the last uploader range that starts at or before `id`.
fn find_uploader(connection: &Connection, id: DeltaId) -> Result<Option<(u32, u32, String)>> {
    let sql = "SELECT start_sequence, end_sequence, uploader FROM uploaders
               WHERE actor = ?1 AND start_sequence <= ?2 ORDER BY start_sequence DESC LIMIT 1";
    connection.find_row(sql, (id.actor.0.cast_signed(), id.sequence))
}

fn read_actor(connection: &Connection, actor: ActorId) -> Result<ActorState> {
    match connection.find_row(
        "SELECT * FROM actors WHERE actor = ?1",
        [actor.0.cast_signed()],
    )? {
        Some(row) => Ok(decode_row(row).1),
        None => Ok(ActorState::default()),
    }
}

fn decode_row((actor, length, acknowledged_length): ActorRow) -> (ActorId, ActorState) {
    let state = ActorState {
        length,
        acknowledged_length,
    };
    (ActorId(actor.cast_unsigned()), state)
}
