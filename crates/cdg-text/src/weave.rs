//! The weave's life cycle: creation, new runs and the choice of a version.

use cdg_delta::Revival;
use cdg_graph::{ActorId, Clock, DeltaId, Graph};

use crate::bulk::Layer;
use crate::content::Content;
use crate::piece::Stamp;
use crate::queue::RunQueue;
use crate::storage::Storage;
use crate::stretches::MAX_STRETCH_LENGTH;
use crate::tree::{PieceTree, Requester};
use crate::view::{AddressTable, AttachedView};
use crate::{Result, SpliceRun};

/// The size of a piece in a packed block.
const PACKED_PIECE_BYTES: usize = 12;
/// A few bytes can encode 2^31 invalid deltas, so only the start of each range is listed.
const MAX_LISTED_INVALID_COUNT: u32 = 64;

/// Every version of one file.
///
/// All calls on one value must pass the same [`Graph`], which may grow between them. A read
/// requires that the weave has the version's runs on this file. A weave that was decoded from a
/// snapshot may also have runs that the graph lacks. After an error it must be dropped.
pub struct Weave {
    pub(crate) tree: PieceTree,
    pub(crate) content: Content,
    pub(crate) queue: RunQueue,
    /// Resolved patches that are not in the tree yet. They precede `queue`.
    pub(crate) layer: Option<Box<Layer>>,
    /// The first ID and the count of merged deltas that were out of range.
    pub(crate) invalid_deltas: Vec<(DeltaId, u32)>,
    pub(crate) delta_count: u64,
    /// The heap size of the snapshot's source.
    pub(crate) source_bytes: usize,
    pub(crate) view: Option<Box<AttachedView>>,
    pub(crate) address_table: Option<Box<AddressTable>>,
}

impl Weave {
    /// Returns a weave in which `base_text` precedes every delta.
    pub fn new(base_text: &str) -> Self {
        let mut content = Content::default();
        content
            .append_text(base_text, &Storage::default())
            .expect("no page is stored");
        Self::from_base_content(content)
    }

    pub(crate) fn from_base_content(content: Content) -> Self {
        Self {
            tree: PieceTree::with_base_text(content.get_length()),
            content,
            queue: RunQueue::default(),
            layer: None,
            invalid_deltas: Vec::new(),
            delta_count: 0,
            source_bytes: 0,
            view: None,
            address_table: None,
        }
    }

    /// Adds `run`, which the next read merges together with the other queued runs. The weave must have
    /// its ancestors on this file and none of its deltas. The character count must stay within
    /// [`crate::MAX_CONTENT_LENGTH`].
    #[inline]
    pub fn queue_run(&mut self, graph: &Graph, run: &SpliceRun) -> Result<()> {
        if run.count > MAX_STRETCH_LENGTH {
            return self.queue_long_run(graph, run);
        }
        let content_start = self.content.get_length();
        self.content.append_body(&run.body, &self.tree.storage)?;
        self.delta_count += u64::from(run.count);
        self.queue
            .push_run(graph, run, content_start..self.content.get_length());
        Ok(())
    }

    /// Merges the queued runs, and then the delta `id`, which is `revival`. The weave must have its
    /// ancestors on this file.
    pub fn apply_revival(&mut self, graph: &Graph, id: DeltaId, revival: Revival) -> Result<()> {
        self.merge_queue(graph)?;
        let parent_clock = graph.get_parent_clock(id).expect("the graph has the delta");
        self.tree
            .select_version_for(graph, parent_clock, Requester::Writer(id.actor))?;
        let (stretch, index) = self.tree.stretches.append_deltas(id, 1);
        let stamp = Stamp {
            stretch,
            index,
            step: 0,
        };
        if !self.tree.revive_range(revival, stamp)? {
            self.invalid_deltas.push((id, 1));
        }
        self.delta_count += 1;
        Ok(())
    }

    #[cold]
    fn queue_long_run(&mut self, graph: &Graph, run: &SpliceRun) -> Result<()> {
        let starts = (0..run.count).step_by(MAX_STRETCH_LENGTH as usize);
        let get_count = |start: u32| (run.count - start).min(MAX_STRETCH_LENGTH);
        let mut parts = starts
            .clone()
            .zip(run.body.split_splices(starts.map(get_count)));
        parts.try_for_each(|(start, body)| {
            self.queue_run(
                graph,
                &SpliceRun {
                    id: run.id.advance_by(start),
                    count: get_count(start),
                    body,
                },
            )
        })
    }

    #[inline]
    pub fn has_unmerged_runs(&self) -> bool {
        !self.queue.segments.is_empty() || self.layer.is_some()
    }

    /// Returns the sequence number after the last delta of `actor` that the weave has.
    #[inline]
    pub fn get_end_sequence(&self, actor: ActorId) -> u32 {
        self.queue
            .get_end_sequence(actor)
            .unwrap_or_else(|| self.tree.stretches.get_end_sequence(actor))
    }

    pub fn get_delta_count(&self) -> u64 {
        self.delta_count
    }

    /// Returns whether `graph` has every delta of the weave.
    pub fn is_within_graph(&self, graph: &Graph) -> bool {
        let stretches = &self.tree.stretches;
        stretches
            .list_actors()
            .all(|actor| stretches.get_end_sequence(actor) <= graph.get_actor_length(actor))
    }

    /// Returns the number of characters, deleted ones included.
    pub fn get_character_count(&self) -> u32 {
        self.content.get_length()
    }

    /// Lists the deltas that had no effect because they were out of range. Of consecutive ones, only
    /// the first 64 are listed.
    pub fn list_invalid_deltas(&mut self, graph: &Graph) -> Result<Vec<DeltaId>> {
        self.merge_queue(graph)?;
        self.invalid_deltas.sort_unstable();
        self.invalid_deltas
            .dedup_by(|(next_id, next_count), (id, count)| {
                let is_adjacent = id.advance_by(*count) == *next_id;
                *count += if is_adjacent { *next_count } else { 0 };
                is_adjacent
            });
        let list_ids = |&(id, count): &(DeltaId, u32)| {
            (0..count.min(MAX_LISTED_INVALID_COUNT)).map(move |index| id.advance_by(index))
        };
        Ok(self.invalid_deltas.iter().flat_map(list_ids).collect())
    }

    /// Returns the approximate heap size.
    pub fn get_memory_bytes(&self) -> usize {
        self.tree.get_memory_bytes()
            + self.content.get_memory_bytes()
            + self.queue.get_memory_bytes()
            + self
                .layer
                .as_ref()
                .map_or(0, |layer| layer.get_memory_bytes())
            + self.view.as_ref().map_or(0, |view| view.get_memory_bytes())
            + self.source_bytes
    }

    /// Returns about what [`Self::get_memory_bytes`] would be with all pieces in memory.
    pub fn get_total_bytes(&self) -> usize {
        self.get_memory_bytes()
            .max(self.tree.get_packed_piece_count() * PACKED_PIECE_BYTES)
    }

    /// Merges the queued runs and selects `clock`.
    #[inline]
    pub(crate) fn select_version(&mut self, graph: &Graph, clock: Clock) -> Result<()> {
        self.merge_queue(graph)?;
        self.tree
            .select_version_for(graph, clock, Requester::Reader)
    }
}
