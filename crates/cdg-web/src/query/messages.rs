//! The conversation. A message whose transcript is not stored has no text and no time.

use std::collections::HashSet;

use cdg_client::Authorship;
use cdg_core::Message;
use cdg_delta::{Operation, Role};
use cdg_graph::{DeltaId, Frontier};
use serde_json::json;

use super::{QueryReader, Result, truncate_text};

/// Longer messages are truncated in the conversation, and loaded in full on request.
const MAX_PREVIEW_LENGTH: usize = 2000;
pub(super) const MAX_SUMMARY_LENGTH: usize = 300;
/// A longer chain, in which each message may be the parent of the next, loses its middle.
const MAX_CHAIN_LENGTH: usize = 12;

/// Returns the number of messages that it removes from `chain`.
pub(super) fn shorten_chain<T>(chain: &mut Vec<T>) -> usize {
    let root_index = chain.len().saturating_sub(1);
    chain
        .drain(root_index.min(MAX_CHAIN_LENGTH - 1)..root_index)
        .len()
}

impl QueryReader<'_> {
    pub(super) fn describe_message(
        &mut self,
        version: &[DeltaId],
        id: DeltaId,
        max_length: usize,
    ) -> Result {
        let message = self.document.get_message_at(version, id);
        if let Some(message) = self.allow_missing_transcript(message)? {
            return self.format_message(message, max_length);
        }
        let header = self.document.get_run_structure(id)?;
        let role = match header.operation {
            Operation::Message { role, .. } => role,
            _ => Role::System,
        };
        Ok(json!({
            "message": id,
            "role": role,
            "parent": self.document.get_message_parent(id)?,
            "authorship": Authorship::read_message(self.document, id, header.author)?,
        }))
    }

    fn format_message(&mut self, mut message: Message, max_length: usize) -> Result {
        // The input of a call is recorded when it ends, which can be after the edits that it caused.
        if message.role == Role::Tool {
            let complete = self.document.get_message(message.message);
            if let Some(complete) = self.allow_missing_transcript(complete)? {
                message.text = complete.text;
            }
        }
        let text = truncate_text(&message.text, max_length);
        Ok(json!({
            "message": message.message,
            "role": message.role,
            "parent": message.parent,
            "authorship": Authorship::read_message(self.document, message.message, message.author)?,
            "time": message.time,
            "byte_count": message.text.len(),
            "is_truncated": text != message.text,
            "text": text,
        }))
    }

    /// Lists `message`, and then its parents up to the prompt.
    pub(super) fn describe_chain(&mut self, version: &[DeltaId], message: DeltaId) -> Result {
        let mut ids = vec![message];
        while let Some(parent) = self.document.get_message_parent(ids[ids.len() - 1])? {
            ids.push(parent);
        }
        let omitted_count = shorten_chain(&mut ids);
        let messages = ids
            .iter()
            .map(|&id| self.describe_message(version, id, MAX_SUMMARY_LENGTH));
        Ok(json!({ "messages": messages.collect::<Result>()?, "omitted_count": omitted_count }))
    }

    /// `ancestors` has the summaries of the messages outside the page that led to those in it, and
    /// of `selected` if `version` has its edits but not the message.
    pub(super) fn list_messages(
        &mut self,
        version: &Frontier,
        anchor: Option<DeltaId>,
        before_count: usize,
        after_count: usize,
        selected: Option<DeltaId>,
    ) -> Result {
        let mut ids = self
            .document
            .list_recent_message_ids(version, anchor, before_count + 1)?;
        let is_first_page = anchor.is_none() && before_count == 0;
        let (has_earlier, mut has_later) = (!is_first_page && ids.len() > before_count, false);
        ids.truncate(before_count);
        ids.reverse();
        if anchor.is_some() || is_first_page {
            let later = self
                .document
                .list_later_message_ids(version, anchor, after_count + 1)?;
            has_later = later.len() > after_count;
            ids.extend(anchor.iter().chain(later.iter().take(after_count)));
        }
        let (mut messages, mut parents, mut listed_ids) = (Vec::new(), Vec::new(), HashSet::new());
        for id in ids {
            let listed = self.document.select_messages(version, &[id]);
            messages.push(
                match self.allow_missing_transcript(listed.map(|mut listed| listed.pop()))? {
                    Some(Some(message)) => {
                        parents.extend(message.parent);
                        self.format_message(message, MAX_PREVIEW_LENGTH)?
                    }
                    Some(None) => continue,
                    None => self.describe_message(version, id, MAX_PREVIEW_LENGTH)?,
                },
            );
            listed_ids.insert(id);
        }
        if let Some(selected) = selected
            && !self.document.contains_version(version, &[selected])?
            && !self.list_edits(version, selected)?.is_empty()
        {
            parents.push(selected);
        }
        let mut ancestors = Vec::new();
        for _ in 0..MAX_CHAIN_LENGTH {
            parents.retain(|&id| listed_ids.insert(id));
            for id in std::mem::take(&mut parents) {
                parents.extend(self.document.get_message_parent(id)?);
                ancestors.push(self.describe_message(version, id, MAX_SUMMARY_LENGTH)?);
            }
        }
        Ok(json!({
            "messages": messages,
            "ancestors": ancestors,
            "has_earlier": has_earlier,
            "has_later": has_later,
        }))
    }
}
