//! Finds messages by their external IDs, after adding new messages to the table.

use cdg_graph::DeltaId;
use smallvec::SmallVec;

use super::ChunkPart;
use super::external_ids::{ExternalIds, hash_external_id};
use crate::index::Scope;
use crate::{Document, Error, Result, Source};

const SNAPSHOT_NAME: &str = "external-ids";

/// Scanning the transcripts of this many deltas takes about 2 ms.
const MIN_UNSAVED_DELTA_COUNT: u64 = 8192;

impl<S: Source> Document<S> {
    /// Brings the index of external IDs up to date, and saves it if that was much work.
    pub(crate) fn update_external_ids(&mut self) -> Result<()> {
        let mut ids = self.external_ids.take().unwrap_or_else(|| {
            let is_used = self.options.reads_snapshots;
            ExternalIds::new(
                is_used
                    .then(|| self.loader.source.open_snapshot(SNAPSHOT_NAME))
                    .flatten(),
            )
        });
        ids.update(&self.index, &mut self.loader)?;
        // A larger index is rewritten less often, which keeps the total cost of rewriting linear.
        let interval =
            MIN_UNSAVED_DELTA_COUNT.min(self.options.snapshot_interval.saturating_mul(8));
        if ids.unsaved_delta_count >= interval.max(ids.graph_delta_count / 512)
            && let Some(blocks) = ids.encode()
        {
            ids.unsaved_delta_count = 0;
            // A lost snapshot only costs another scan, so a full disk must not fail the read.
            self.write_snapshots(vec![(SNAPSHOT_NAME.to_owned(), blocks.into())])
                .ok();
        }
        self.external_ids = Some(ids);
        Ok(())
    }

    /// As [`Self::find_scoped_message`], but also finds a message whose transcript is not stored.
    pub(crate) fn find_stored_or_pending_message(
        &mut self,
        external_id: &str,
        scope: Scope,
    ) -> Result<Option<DeltaId>> {
        let stored = self.find_scoped_message(external_id, scope)?;
        self.update_pending_ids()?;
        let pending = self.list_pending_messages(external_id, scope);
        Ok(pending.chain(stored).min())
    }

    fn update_pending_ids(&mut self) -> Result<()> {
        let ids = self.external_ids.as_mut().expect("the index is updated");
        ids.update_pending(&self.index, &mut self.loader.source)
    }

    /// As [`Self::update_external_ids`], also for pending messages. The error is
    /// [`Error::MissingTranscript`] if only a pending transcript has an external ID of `scope`.
    pub(crate) fn update_all_external_ids(&mut self, scope: Scope) -> Result<()> {
        self.update_external_ids()?;
        self.update_pending_ids()?;
        (self.external_ids.as_ref())
            .and_then(|ids| ids.find_unlisted_message(&self.index, scope))
            .map_or(Ok(()), |delta| Err(Error::MissingTranscript(delta)))
    }

    /// Lists the messages in `scope` that have `external_id`, and that an update has found pending.
    pub(crate) fn list_pending_messages(
        &self,
        external_id: &str,
        scope: Scope,
    ) -> impl Iterator<Item = DeltaId> {
        let (index, ids) = (&self.index, self.external_ids.iter());
        ids.flat_map(|ids| ids.pending.list_messages(external_id))
            .filter(move |&id| {
                id.sequence < index.get_scoped_count(id.actor, scope)
                    && index.check_message(id).is_ok()
            })
    }

    /// Lists the messages in `scope` whose external IDs had the hash of `external_id` at the last
    /// [`Self::update_external_ids`]. It loads none of them.
    pub(crate) fn list_external_candidates(
        &mut self,
        external_id: &str,
        scope: Scope,
    ) -> Result<SmallVec<[DeltaId; 2]>> {
        let hash = hash_external_id(external_id);
        let Some(mut candidates) = self
            .external_ids
            .as_mut()
            .and_then(|ids| ids.list_candidates(hash))
        else {
            self.external_ids = Some(ExternalIds::new(None));
            self.update_external_ids()?;
            self.update_pending_ids()?;
            return self.list_external_candidates(external_id, scope);
        };
        candidates.retain(|id| id.sequence < self.index.get_scoped_count(id.actor, scope));
        Ok(candidates)
    }

    /// Lists in ascending order the messages in `scope`, other than `excluded`, that had `external_id`
    /// at the last [`Self::update_external_ids`].
    pub(crate) fn list_external_messages(
        &mut self,
        external_id: &str,
        scope: Scope,
        excluded: Option<DeltaId>,
    ) -> Result<SmallVec<[DeltaId; 2]>> {
        let mut messages = SmallVec::new();
        for id in self.list_external_candidates(external_id, scope)? {
            if Some(id) == excluded {
                continue;
            }
            let run = self.loader.load_run(&self.index, id, ChunkPart::Headers)?;
            if run.header.get_external_id() == Some(external_id) {
                messages.push(id);
            }
        }
        messages.sort_unstable();
        Ok(messages)
    }
}
