//! The messages of all branches, without their text.

use std::collections::BTreeMap;
use std::ops::{Bound, Index, IndexMut};
use std::sync::{Arc, OnceLock};

use cdg_delta::Role;
use cdg_graph::{DeltaId, Graph};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::paged_vec::PagedVec;
use super::{FileNumber, OrderKey, RunNumber};

/// The replica-local number of a message.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct MessageNumber(u32);

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct MessageRecord {
    pub id: DeltaId,
    pub role: Role,
    pub author: Arc<str>,
    pub time_ms: u64,
    pub parent: Option<MessageNumber>,
    pub external_id: Option<Arc<str>>,
    pub is_in_transcript: bool,
    /// The run that created the message, then the runs that extend it.
    pub text_runs: SmallVec<[RunNumber; 4]>,
    /// The files in which the message caused splices. A file may repeat.
    pub edited_files: SmallVec<[FileNumber; 4]>,
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct MessageTable {
    records: PagedVec<MessageRecord>,
    /// The messages that were added after the checkpoint. The run table finds the others.
    #[serde(skip)]
    numbers: FxHashMap<DeltaId, MessageNumber>,
    /// Built on first use.
    #[serde(skip)]
    transcript: OnceLock<BTreeMap<OrderKey, MessageNumber>>,
    /// The messages with each external ID, sorted by delta ID. They are aliases of each other.
    aliases: FxHashMap<Arc<str>, SmallVec<[MessageNumber; 4]>>,
}

impl MessageRecord {
    fn get_transcript_key(&self, graph: &Graph) -> Option<OrderKey> {
        let depth = graph.get_depth(self.id).expect("the message was ingested");
        self.is_in_transcript.then_some((depth, self.id))
    }
}

impl MessageTable {
    pub fn add_message(&mut self, graph: &Graph, record: MessageRecord) -> MessageNumber {
        let number = MessageNumber(self.records.len() as u32);
        if let Some(external_id) = &record.external_id {
            let aliases = self.aliases.entry(external_id.clone()).or_default();
            let index =
                aliases.partition_point(|alias| self.records[alias.0 as usize].id < record.id);
            aliases.insert(index, number);
        }
        if let Some(transcript) = self.transcript.get_mut() {
            transcript.extend(record.get_transcript_key(graph).map(|key| (key, number)));
        }
        self.numbers.insert(record.id, number);
        self.records.push(record);
        number
    }

    /// Finds only the messages that were added after the checkpoint.
    pub fn find_number(&self, id: DeltaId) -> Option<MessageNumber> {
        self.numbers.get(&id).copied()
    }

    pub fn find_external_message(&self, external_id: &str) -> Option<DeltaId> {
        self.aliases
            .get(external_id)
            .map(|aliases| self[aliases[0]].id)
    }

    /// Lists the messages of the transcript in store order, aliases included.
    pub fn list_stored_messages(&self) -> impl Iterator<Item = MessageNumber> {
        let records = self.records.iter_from(0).zip((0..).map(MessageNumber));
        records.filter_map(|(record, number)| record.is_in_transcript.then_some(number))
    }

    /// Lists the messages after `after` in transcript order, aliases included.
    pub fn list_messages(
        &self,
        graph: &Graph,
        after: Option<OrderKey>,
    ) -> impl Iterator<Item = MessageNumber> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let build_transcript = || {
            let records = self.records.iter_from(0).zip((0..).map(MessageNumber));
            records
                .filter_map(|(record, number)| Some((record.get_transcript_key(graph)?, number)))
                .collect()
        };
        self.transcript
            .get_or_init(build_transcript)
            .range((start, Bound::Unbounded))
            .map(|(_, &number)| number)
    }

    /// Lists `message` and the other messages with its external ID, sorted by delta ID.
    pub fn list_aliases<'a>(&'a self, message: &'a MessageNumber) -> &'a [MessageNumber] {
        match &self[*message].external_id {
            Some(external_id) => &self.aliases[external_id],
            None => std::slice::from_ref(message),
        }
    }

    /// Returns the lowest included alias of `message`, or `message` if none is included. Deltas
    /// outside a version therefore never change that version's provenance.
    pub fn resolve_alias(
        &self,
        message: MessageNumber,
        is_included: impl Fn(DeltaId) -> bool,
    ) -> DeltaId {
        let mut ids = self
            .list_aliases(&message)
            .iter()
            .map(|&alias| self[alias].id);
        match ids.len() {
            1 => self[message].id,
            _ => ids.find(|&id| is_included(id)).unwrap_or(self[message].id),
        }
    }
}

impl Index<MessageNumber> for MessageTable {
    type Output = MessageRecord;

    fn index(&self, number: MessageNumber) -> &MessageRecord {
        &self.records[number.0 as usize]
    }
}

impl IndexMut<MessageNumber> for MessageTable {
    fn index_mut(&mut self, number: MessageNumber) -> &mut MessageRecord {
        &mut self.records[number.0 as usize]
    }
}
