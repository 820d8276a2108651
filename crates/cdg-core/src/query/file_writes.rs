//! Which deltas wrote a file. These reads use only the index.

use std::ops::Range;
use std::sync::Arc;

use cdg_delta::FileId;
use cdg_graph::{ActorId, DeltaId};
use rustc_hash::FxHashMap;

use crate::{Document, Result, Source};

/// The writes to one file in one version. An import is not a write.
#[derive(Debug, Default)]
pub struct FileWrites {
    pub creation: Option<DeltaId>,
    /// The winning write of each register, unless that is the creation.
    pub rename: Option<DeltaId>,
    pub mode: Option<DeltaId>,
    pub blob: Option<DeltaId>,
    /// The actor and the sequence numbers of each run of splices.
    pub splices: Vec<(ActorId, Range<u32>)>,
}

impl<S: Source> Document<S> {
    /// Returns how many deltas of each actor `version` contains.
    pub fn count_actor_deltas(&mut self, version: &[DeltaId]) -> Result<FxHashMap<ActorId, u32>> {
        let (clock, mut counts) = (self.get_clock(version)?, FxHashMap::default());
        (self.index.graph).diff_clocks(Default::default(), clock, |actor, _, count| {
            counts.insert(actor, count);
        });
        Ok(counts)
    }

    pub fn list_file_writes(&mut self, version: &[DeltaId], file: FileId) -> Result<FileWrites> {
        let clock = self.get_clock(version)?;
        let (index, graph) = (&self.index, &self.index.graph);
        let Some(record) = index.files.find_record(file) else {
            return Ok(FileWrites::default());
        };
        let creation = match file {
            FileId::Created(creation) => Some(creation),
            FileId::Imported(_) => None,
        };
        let is_later = |id: &DeltaId| Some(*id) != creation;
        let splices = record.splice_runs.iter().filter_map(|&run| {
            let (first, run) = (index.runs[run].get_id(), &index.runs[run]);
            let last = index.get_last_included_id(run, clock)?;
            Some((first.actor, first.sequence..last.sequence + 1))
        });
        Ok(FileWrites {
            creation,
            rename: (record.path.get_winner(graph, clock).map(|write| write.0)).filter(is_later),
            mode: (record.mode.get_winner(graph, clock).map(|write| write.0)).filter(is_later),
            blob: (record.blob.get_winner(graph, clock).map(|write| write.0)).filter(is_later),
            splices: splices.collect(),
        })
    }

    /// Lists each path that a file of `version` has left, with the removal or rename by which it did.
    pub fn list_vacated_paths(&mut self, version: &[DeltaId]) -> Result<Vec<(Arc<str>, DeltaId)>> {
        let clock = self.check_out(version)?;
        let (index, graph, mut paths) = (&self.index, &self.index.graph, Vec::new());
        for record in index.files.list_records() {
            let creation_count = usize::from(matches!(record.id, FileId::Created(_)));
            if record.removals.is_empty() && record.register_runs.len() <= creation_count {
                continue;
            }
            let mut claims = Vec::from_iter(record.path.list_past_writes(graph, clock));
            claims.sort_by_key(|(id, _)| index.get_order_key(*id));
            let mut path = self.tree.find_imported_path(record.id);
            for (id, next_path) in claims {
                paths.extend(path.map(|path| (path.clone(), *id)));
                path = Some(next_path);
            }
            if let Some(path) = path.filter(|_| self.tree.find_claim(record.id).is_none()) {
                let removals = record.removals.list_writes(graph, clock).into_iter();
                paths.extend(removals.map(|(id, ())| (path.clone(), *id)));
            }
        }
        Ok(paths)
    }
}
