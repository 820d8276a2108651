//! The conversation.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::{Operation, Role, Run};
use cdg_graph::{ActorId, Clock, DeltaId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::cache::ChunkPart;
use crate::index::{Index, OrderKey, Scope};
use crate::{Document, Error, Result, Source};

/// The most messages that are loaded together, in the order of their IDs. Transcript order
/// alternates between concurrent forks, and so between their chunks.
const MAX_BATCH_MESSAGE_COUNT: usize = 1 << 18;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Message {
    pub message: DeltaId,
    pub role: Role,
    pub text: String,
    /// The message that led to this one.
    pub parent: Option<DeltaId>,
    pub author: Arc<str>,
    /// Unix time in milliseconds, by the author's clock.
    pub time: u64,
}

impl Message {
    /// Returns whether `alias`, which has the same external ID, starts with this text, and is longer
    /// or has a lower ID.
    fn is_repeated_by(&self, alias: &Self) -> bool {
        alias.text.starts_with(&self.text)
            && (alias.text.len() > self.text.len() || alias.message < self.message)
    }
}

impl Index {
    /// Returns the number of deltas of `actor` that precede `key` in the order of the history.
    pub(super) fn count_preceding_deltas(&self, actor: ActorId, end: u32, key: OrderKey) -> u32 {
        let precedes = |sequence| self.get_order_key(DeltaId::new(actor, sequence)) < key;
        if end == 0 || precedes(end - 1) {
            return end;
        }
        let mut range = 0..if precedes(0) { end } else { 0 };
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            range = if precedes(middle) {
                middle + 1..range.end
            } else {
                range.start..middle
            };
        }
        range.start
    }

    /// Lists in transcript order the messages of `clock` after `after` that a delta outside `since`
    /// created, extended or gave a parent.
    pub(super) fn list_transcript(
        &self,
        clock: Clock,
        since: Clock,
        after: Option<DeltaId>,
    ) -> impl Iterator<Item = DeltaId> {
        let after_key = after.map(|after| self.get_order_key(after));
        let find_first = |actor, sequences: Range<u32>| {
            let &sequence = self.runs.list_messages(actor, sequences.clone()).first()?;
            Some(Reverse((
                self.get_order_key(DeltaId { actor, sequence }),
                sequences.end,
            )))
        };
        let (mut queue, mut changed) = (Vec::new(), FxHashSet::default());
        self.graph.diff_clocks(since, clock, |actor, start, end| {
            if start < end {
                let first_id = DeltaId::new(actor, start);
                if start > 0 && self.runs.find_record(first_id).is_none() {
                    changed.insert(self.get_cause(first_id));
                }
                let skipped_count =
                    after_key.map_or(0, |key| self.count_preceding_deltas(actor, end, key));
                queue.extend(find_first(actor, start.max(skipped_count)..end));
            }
        });
        if since != Clock::default() {
            for (&message, runs) in self.later_chunks.iter().chain(&self.parent_writes) {
                let mut last_ids = runs
                    .iter()
                    .rev()
                    .filter_map(|&run| self.get_last_included_id(&self.runs[run], clock));
                if last_ids.any(|id| !self.graph.includes(since, id)) {
                    changed.insert(message);
                }
            }
        }
        changed.retain(|&id| self.graph.includes(since, id) && self.graph.includes(clock, id));
        queue.extend(
            changed
                .iter()
                .filter_map(|id| find_first(id.actor, id.sequence..id.sequence + 1)),
        );
        let mut queue = BinaryHeap::from(queue);
        let keys = std::iter::from_fn(move || {
            let Reverse(((depth, id), end)) = queue.pop()?;
            queue.extend(find_first(id.actor, id.sequence + 1..end));
            Some((depth, id))
        });
        keys.filter(move |&key| Some(key) > after_key)
            .map(|(_, id)| id)
    }

    /// Lists the messages of `clock` before `before`, latest first.
    fn list_transcript_backward(
        &self,
        clock: Clock,
        before: Option<DeltaId>,
    ) -> impl Iterator<Item = DeltaId> {
        self.merge_backward(clock, before, |actor, end| {
            let &sequence = self.runs.list_messages(actor, 0..end).last()?;
            Some(sequence..sequence + 1)
        })
    }

    /// Returns the parent that the latest write in `scope` gave to `message`.
    pub(super) fn find_late_parent(&self, message: DeltaId, scope: Scope) -> Option<DeltaId> {
        let writes = self
            .parent_writes
            .get(&message)?
            .iter()
            .map(|&run| &self.runs[run]);
        let writes = writes
            .filter(|run| run.get_id().sequence < self.get_scoped_count(run.get_id().actor, scope));
        Some(
            writes
                .max_by_key(|run| self.get_order_key(run.get_id()))?
                .message,
        )
    }
}

impl<S: Source> Document<S> {
    /// Returns `message` with the chunks of all branches.
    pub fn get_message(&mut self, message: DeltaId) -> Result<Message> {
        self.index.check_message(message)?;
        Ok(self.load_message(message, None)?.0)
    }

    /// Returns `message` with the chunks of `version`. A cause need not be an ancestor of its edit, so
    /// a message outside `version` has the chunks of all branches.
    pub fn get_message_at(&mut self, version: &[DeltaId], message: DeltaId) -> Result<Message> {
        self.index.check_message(message)?;
        let clock = self.get_clock(version)?;
        let scope = self.index.graph.includes(clock, message).then_some(clock);
        Ok(self.load_message(message, scope)?.0)
    }

    /// Lists the first ID and the delta count of each run that holds text of `message`, on any branch.
    pub fn list_message_runs(&self, message: DeltaId) -> impl Iterator<Item = (DeltaId, u32)> {
        self.index.list_message_ranges(message, None)
    }

    /// Returns `message`, then its parent, and so on.
    pub fn list_message_chain(&mut self, message: DeltaId) -> Result<Vec<Message>> {
        let mut chain = vec![self.get_message(message)?];
        while let Some(parent) = chain[chain.len() - 1].parent {
            chain.push(self.load_message(parent, None)?.0);
        }
        Ok(chain)
    }

    /// Returns the parent of `message` on all branches. It needs no transcript.
    pub fn get_message_parent(&mut self, message: DeltaId) -> Result<Option<DeltaId>> {
        self.index.check_message(message)?;
        let cause = self.get_run_structure(message)?.cause;
        self.find_parent(message, cause, None)
    }

    /// Returns the lowest message of `version`, or of any branch, that has `external_id`. Messages
    /// whose transcript is not stored are not found.
    pub fn find_message_by_external_id(
        &mut self,
        external_id: &str,
        version: Option<&[DeltaId]>,
    ) -> Result<Option<DeltaId>> {
        let scope = version.map(|version| self.get_clock(version)).transpose()?;
        self.find_scoped_message(external_id, scope)
    }

    pub(crate) fn find_scoped_message(
        &mut self,
        external_id: &str,
        scope: Scope,
    ) -> Result<Option<DeltaId>> {
        self.update_external_ids()?;
        Ok(self
            .list_external_messages(external_id, scope, None)?
            .first()
            .copied())
    }

    /// Lists the IDs of all messages of `version`, by causal depth and ID. It reads no text, so it
    /// includes the repeated messages that [`Self::list_messages`] hides.
    pub fn list_message_ids(&mut self, version: &[DeltaId]) -> Result<Vec<DeltaId>> {
        self.list_later_message_ids(version, None, usize::MAX)
    }

    /// As [`Self::list_message_ids`], for up to `limit` messages after the delta `after`.
    pub fn list_later_message_ids(
        &mut self,
        version: &[DeltaId],
        after: Option<DeltaId>,
        limit: usize,
    ) -> Result<Vec<DeltaId>> {
        let clock = self.get_clock(version)?;
        after.map_or(Ok(()), |after| self.index.check_delta(after))?;
        let ids = self.index.list_transcript(clock, Clock::default(), after);
        Ok(ids.take(limit).collect())
    }

    /// As [`Self::list_message_ids`], for up to `limit` messages before the delta `before`, latest first.
    pub fn list_recent_message_ids(
        &mut self,
        version: &[DeltaId],
        before: Option<DeltaId>,
        limit: usize,
    ) -> Result<Vec<DeltaId>> {
        let clock = self.get_clock(version)?;
        before.map_or(Ok(()), |before| self.index.check_delta(before))?;
        Ok(self
            .index
            .list_transcript_backward(clock, before)
            .take(limit)
            .collect())
    }

    /// Lists up to `limit` messages of `version` after the message `after`, by causal depth and ID.
    pub fn list_messages(
        &mut self,
        version: &[DeltaId],
        after: Option<DeltaId>,
        limit: Option<usize>,
    ) -> Result<Vec<Message>> {
        self.list_messages_since(version, &[], after, limit)
    }

    /// As [`Self::list_messages`], for the messages that a delta outside the version `since` created,
    /// extended or gave a parent.
    pub fn list_messages_since(
        &mut self,
        version: &[DeltaId],
        since: &[DeltaId],
        mut after: Option<DeltaId>,
        limit: Option<usize>,
    ) -> Result<Vec<Message>> {
        let (clock, since) = (self.get_clock(version)?, self.get_clock(since)?);
        after.map_or(Ok(()), |after| self.index.check_message(after))?;
        let (mut messages, limit) = (Vec::new(), limit.unwrap_or(usize::MAX));
        let mut visited_count = 0;
        while messages.len() < limit {
            // The batches grow with the number of repeated messages, because each loads all their copies.
            let count = (limit - messages.len())
                .max(visited_count - messages.len())
                .min(MAX_BATCH_MESSAGE_COUNT);
            visited_count += count;
            let ids = Vec::from_iter(self.index.list_transcript(clock, since, after).take(count));
            messages.append(&mut self.load_listed_messages(&ids, clock)?);
            if ids.len() < count {
                break;
            }
            after = ids.last().copied();
        }
        messages.truncate(limit);
        Ok(messages)
    }

    /// Returns those of the messages `ids` that [`Self::list_messages`] shows at `version`, in order.
    pub fn select_messages(
        &mut self,
        version: &[DeltaId],
        ids: &[DeltaId],
    ) -> Result<Vec<Message>> {
        let clock = self.get_clock(version)?;
        ids.iter()
            .try_for_each(|&id| self.index.check_message(id))?;
        let ids = ids
            .iter()
            .copied()
            .filter(|&id| self.index.graph.includes(clock, id));
        self.load_listed_messages(&Vec::from_iter(ids), clock)
    }

    pub(super) fn load_listed_messages(
        &mut self,
        ids: &[DeltaId],
        clock: Clock,
    ) -> Result<Vec<Message>> {
        let mut order = Vec::from_iter(0..ids.len());
        self.index.sort_by_chunk(&mut order, |&index| ids[index]);
        let (mut messages, mut are_ids_updated) = (vec![None; ids.len()], false);
        let (mut shared_ids, mut aliases) = (FxHashMap::<_, Vec<_>>::default(), Vec::new());
        for index in order {
            let (message, external_id) = self.load_message(ids[index], Some(clock))?;
            if let Some(external_id) = external_id {
                if !std::mem::replace(&mut are_ids_updated, true) {
                    self.update_all_external_ids(Some(clock))?;
                }
                if let Some(indexes) = shared_ids.get_mut(&external_id) {
                    indexes.push(index);
                } else {
                    let mut candidates =
                        self.list_external_candidates(&external_id, Some(clock))?;
                    candidates.extend(self.list_pending_messages(&external_id, Some(clock)));
                    if candidates.iter().any(|&id| id != ids[index]) {
                        aliases.extend(candidates);
                        shared_ids.insert(external_id, vec![index]);
                    }
                }
            }
            messages[index] = Some(message);
        }
        self.index.sort_by_chunk(&mut aliases, |&id| id);
        for id in aliases {
            let (alias, external_id) = self.load_message(id, Some(clock))?;
            if let Some(indexes) = external_id.and_then(|id| shared_ids.get_mut(&id)) {
                indexes.retain(|&index| {
                    messages[index]
                        .take_if(|message| message.is_repeated_by(&alias))
                        .is_none()
                });
            }
        }
        Ok(messages.into_iter().flatten().collect())
    }

    /// Calls `visit` with the complete runs in `scope` that hold messages, their chunks or their
    /// parents, and possibly with others. It also gets the run's sequence numbers that are in `scope`
    /// and were not visited before. Each actor's deltas are visited in order.
    pub(crate) fn visit_message_runs(
        &mut self,
        scope: Scope,
        mut visit: impl FnMut(&Index, &Run, Range<u32>),
    ) -> Result<()> {
        let index = &self.index;
        let actors = index.graph.list_actors();
        let ranges = actors.map(|(actor, _)| (actor, 0..index.get_scoped_count(actor, scope)));
        let missing = self.loader.scan_transcripts(
            index,
            ranges.collect(),
            ChunkPart::Transcript,
            |run, sequences| visit(index, run, sequences),
        )?;
        match missing.into_iter().flatten().next() {
            Some((actor, range)) => Err(Error::MissingTranscript(DeltaId::new(actor, range.start))),
            None => Ok(()),
        }
    }

    /// Returns `message` and its external ID.
    pub(super) fn load_message(
        &mut self,
        message: DeltaId,
        scope: Scope,
    ) -> Result<(Message, Option<Arc<str>>)> {
        let (index, mut runs) = (&self.index, Vec::new());
        for (id, count) in index.list_message_ranges(message, scope) {
            runs.append(
                &mut self
                    .loader
                    .load_runs(index, id, count, ChunkPart::Transcript)?,
            );
        }
        let text = if runs.iter().all(|run| run.header.id.actor == message.actor) {
            runs.iter().map(|run| run.body.get_text()).collect()
        } else {
            // The chunks of concurrent runs interleave.
            let mut chunks = Vec::new();
            for run in &runs {
                let ids = (0..).map(|count| run.header.id.advance_by(count));
                chunks.extend(
                    run.body
                        .list_texts()
                        .zip(ids.map(|id| index.get_order_key(id))),
                );
            }
            chunks[1..].sort_unstable_by_key(|(_, key)| *key);
            chunks.into_iter().map(|(text, _)| text).collect()
        };
        let header = runs
            .into_iter()
            .next()
            .ok_or(Error::MessageNotFound(message))?
            .header;
        // A redaction or a git record without a cause is an empty message outside the transcript.
        let (role, external_id) = match header.operation {
            Operation::Message { role, external_id } => (role, external_id),
            _ => (Role::System, None),
        };
        let parent = self.find_parent(message, header.cause, scope)?;
        let (author, time) = (header.author, header.time_ms);
        Ok((
            Message {
                message,
                role,
                text,
                parent,
                author,
                time,
            },
            external_id,
        ))
    }

    /// Returns the parent of `message`, whose header names `cause`. A message that a late parent
    /// would make its own ancestor has none.
    fn find_parent(
        &mut self,
        message: DeltaId,
        cause: DeltaId,
        scope: Scope,
    ) -> Result<Option<DeltaId>> {
        let Some(parent) = self.index.find_late_parent(message, scope) else {
            return Ok((cause != message).then(|| self.index.get_cause(cause)));
        };
        let (mut ancestor, mut visited) = (parent, FxHashSet::default());
        while ancestor != message && visited.insert(ancestor) {
            ancestor = match self.index.find_late_parent(ancestor, scope) {
                Some(parent) => parent,
                None => {
                    let cause = self.get_run_structure(ancestor)?.cause;
                    self.index.get_cause(cause)
                }
            };
        }
        Ok((ancestor != message).then_some(parent))
    }
}
