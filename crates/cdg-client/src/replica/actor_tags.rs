//! Tells the actors that a store has written from those of a copy of that store.

use cdg_core::has_actor_tag;
use cdg_delta::Run;
use cdg_graph::{ActorId, DeltaId};

use super::Replica;
use crate::{Batch, Error};

fn format_key(actor: ActorId) -> String {
    format!("actors/{:016x}", actor.0)
}

impl Replica {
    /// Makes this replica write with actors that carry `tag`, and note those in the store.
    pub fn set_actor_tag(&mut self, tag: Option<u64>) {
        for writer in self.idle_writers.iter_mut().chain([&mut self.writer]) {
            writer.set_tag(tag);
        }
    }

    /// Notes the tagged actors that `runs` start, when `batch` commits.
    pub(super) fn note_tagged_actors(&self, runs: &[Run], batch: &mut Batch) {
        let Some(tag) = self.writer.get_tag() else {
            return;
        };
        for DeltaId { actor, sequence } in runs.iter().map(|run| run.header.id) {
            if sequence == 0 && has_actor_tag(actor, tag) {
                batch.metadata.push((format_key(actor), Some(vec![1])));
            }
        }
    }

    /// Returns whether another store has written with an actor that carries `tag`, and that `known` lacks.
    pub fn has_foreign_actor(&mut self, tag: u64, known: &[DeltaId]) -> Result<bool, Error> {
        let actors = self.document.get_graph().list_actors();
        let actors = actors.filter(|&(actor, _)| has_actor_tag(actor, tag));
        for actor in Vec::from_iter(actors.map(|(actor, _)| actor)) {
            if !(self.document).contains_version(known, &[DeltaId::new(actor, 0)])?
                && self.get_store().get_metadata(&format_key(actor))?.is_none()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
