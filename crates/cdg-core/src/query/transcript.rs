//! The conversation.

use std::sync::Arc;

use cdg_delta::{Role, RunBody};
use cdg_graph::{Clock, DeltaId};
use serde::Serialize;

use crate::index::{Index, MessageNumber, OrderKey, RunRecord};
use crate::{Document, Result, Source};

/// The number of messages whose text is in memory at once.
const MESSAGE_PAGE_SIZE: usize = 256;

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

/// The deltas that a read covers: one version, or all branches if `None`.
type Scope = Option<Clock>;

impl Index {
    fn is_in_scope(&self, id: DeltaId, scope: Scope) -> bool {
        scope.is_none_or(|clock| self.graph.includes(clock, id))
    }

    fn resolve_scoped_message(&self, message: MessageNumber, scope: Scope) -> DeltaId {
        self.messages
            .resolve_alias(message, |id| self.is_in_scope(id, scope))
    }

    /// Returns whether `message` is the lowest of its aliases in `scope`.
    fn is_listed(&self, message: MessageNumber, scope: Scope) -> bool {
        let id = self.messages[message].id;
        self.is_in_scope(id, scope) && self.resolve_scoped_message(message, scope) == id
    }

    /// Lists the messages in `scope` after `after`.
    pub(super) fn list_transcript(
        &self,
        scope: Scope,
        after: Option<OrderKey>,
    ) -> impl Iterator<Item = MessageNumber> {
        self.messages
            .list_messages(&self.graph, after)
            .filter(move |&message| self.is_listed(message, scope))
    }

    /// Lists the runs that hold the text of `message`: its own, then the chunks of all its aliases.
    pub(super) fn list_text_runs(&self, message: MessageNumber, scope: Scope) -> Vec<RunRecord> {
        let aliases = self.messages.list_aliases(&message).iter();
        let chunks =
            aliases.flat_map(|&alias| self.runs.list_runs(&self.messages[alias].text_runs[1..]));
        let mut runs = vec![self.runs[self.messages[message].text_runs[0]]];
        runs.extend(chunks.filter(|run| self.is_in_scope(run.get_id(), scope)));
        runs[1..].sort_by_cached_key(|run| self.get_order_key(run.get_id()));
        runs
    }
}

impl<S: Source> Document<S> {
    /// Returns `message`, or its lowest alias, with the chunks of all branches.
    pub fn get_message(&mut self, message: DeltaId) -> Result<Message> {
        let message = self.index.get_message_number(message)?;
        let lowest_alias = self.index.messages.list_aliases(&message)[0];
        Ok(self.load_messages(&[lowest_alias], None)?.remove(0))
    }

    /// Returns `message`, then its parent, and so on.
    pub fn list_message_chain(&mut self, message: DeltaId) -> Result<Vec<Message>> {
        let messages = &self.index.messages;
        let first = self.index.get_message_number(message)?;
        // Stored parents precede their children. Aliased parents could form a cycle.
        let chain = std::iter::successors(Some(first), |&message| messages[message].parent);
        let chain: Vec<_> = chain
            .map(|message| messages.list_aliases(&message)[0])
            .collect();
        self.load_messages(&chain, None)
    }

    /// Returns the lowest message, on any branch, that was recorded with `external_id`.
    pub fn find_external_message(&self, external_id: &str) -> Option<DeltaId> {
        self.index.messages.find_external_message(external_id)
    }

    /// Lists the IDs that [`Self::list_messages`] would return, without reading any text.
    pub fn list_message_ids(&mut self, version: &[DeltaId]) -> Result<Vec<DeltaId>> {
        let scope = Some(self.get_clock(version)?);
        Ok(self
            .index
            .list_transcript(scope, None)
            .map(|message| self.index.messages[message].id)
            .collect())
    }

    /// Lists up to `limit` messages of `version` after the message `after`, by causal depth and ID.
    pub fn list_messages(
        &mut self,
        version: &[DeltaId],
        after: Option<DeltaId>,
        limit: Option<usize>,
    ) -> Result<Vec<Message>> {
        let scope = Some(self.get_clock(version)?);
        if let Some(after) = after {
            self.index.get_message_number(after)?;
        }
        let transcript = self
            .index
            .list_transcript(scope, after.map(|after| self.index.get_order_key(after)));
        let messages: Vec<_> = transcript.take(limit.unwrap_or(usize::MAX)).collect();
        self.load_messages(&messages, scope)
    }

    /// Visits the messages of the version `clock` with their causal depths, in store order. That
    /// decompresses each chunk once, whereas transcript order alternates between concurrent forks.
    pub(super) fn visit_messages(
        &mut self,
        clock: Clock,
        mut visit: impl FnMut(u64, &Message),
    ) -> Result<()> {
        let mut messages = Vec::from_iter(self.index.messages.list_stored_messages());
        messages.retain(|&message| self.index.is_listed(message, Some(clock)));
        for page in messages.chunks(MESSAGE_PAGE_SIZE) {
            for message in self.load_messages(page, Some(clock))? {
                let (depth, _) = self.index.get_order_key(message.message);
                visit(depth, &message);
            }
        }
        Ok(())
    }

    fn load_messages(&mut self, messages: &[MessageNumber], scope: Scope) -> Result<Vec<Message>> {
        let index = &self.index;
        let runs: Vec<_> = messages
            .iter()
            .map(|&message| index.list_text_runs(message, scope))
            .collect();
        let bodies = self.loader.load_bodies(index, &runs.concat())?;
        let mut texts = bodies.iter().map(RunBody::get_text);
        let records = messages.iter().map(|&message| &index.messages[message]);
        let messages = records.zip(&runs).map(|(record, runs)| Message {
            message: record.id,
            role: record.role,
            text: texts.by_ref().take(runs.len()).collect(),
            parent: record
                .parent
                .map(|parent| index.resolve_scoped_message(parent, scope)),
            author: record.author.clone(),
            time: record.time_ms,
        });
        Ok(messages.collect())
    }
}
