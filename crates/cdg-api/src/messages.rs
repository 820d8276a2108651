//! Messages with their authors.

use std::borrow::Cow;

use anyhow::Result;
use cdg_client::{Authorship, Document};
use cdg_core::Message;
use cdg_delta::Role;
use cdg_graph::DeltaId;
use cdg_index::MessageRecord;
use cdg_worktree::{PendingInputs, Worktree, read_with_transcripts};
use serde::Serialize;

const MAX_SUMMARY_LENGTH: usize = 100;

#[derive(Clone, Serialize)]
pub struct MessageView {
    pub message: DeltaId,
    pub role: Role,
    pub text: String,
    pub parent: Option<DeltaId>,
    #[serde(flatten)]
    pub authorship: Authorship,
    pub time: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
}

impl From<MessageRecord> for MessageView {
    fn from(record: MessageRecord) -> Self {
        Self {
            message: record.message,
            role: record.role,
            parent: record.parent,
            authorship: record.get_authorship(),
            time: record.time,
            model: None,
            text: record.text + if record.truncated { " [truncated]" } else { "" },
        }
    }
}

impl MessageView {
    pub fn load(document: &mut Document, inputs: &PendingInputs, message: DeltaId) -> Result<Self> {
        let message = read_with_transcripts(document, |document| document.get_message(message))?;
        Self::new(document, inputs, message)
    }

    /// Loads `message`, and then its parents up to the prompt.
    pub fn load_chain(worktree: &mut Worktree, message: DeltaId) -> Result<Vec<Self>> {
        let inputs = worktree.list_pending_inputs()?;
        Self::read_chain(worktree.get_document(), &inputs, message)
    }

    pub fn read_chain(
        document: &mut Document,
        inputs: &PendingInputs,
        message: DeltaId,
    ) -> Result<Vec<Self>> {
        let chain =
            read_with_transcripts(document, |document| document.list_message_chain(message))?;
        chain
            .into_iter()
            .map(|message| Self::new(document, inputs, message))
            .collect()
    }

    pub(crate) fn new(
        document: &mut Document,
        inputs: &PendingInputs,
        mut message: Message,
    ) -> Result<Self> {
        message
            .text
            .extend(inputs.get(&message.message).map(String::as_str));
        let Message {
            message,
            role,
            text,
            parent,
            author,
            time,
        } = message;
        let authorship = Authorship::read_message(document, message, author)?;
        Ok(Self {
            message,
            role,
            text,
            parent,
            authorship,
            time,
            model: document.find_message_model(message)?,
        })
    }

    /// Formats the ID, role, author and the start of the text on one line.
    pub fn format_summary(&self) -> String {
        let start = truncate_text(&self.text, MAX_SUMMARY_LENGTH);
        let words: Vec<&str> = start.split_whitespace().collect();
        format!(
            "{} {} {}: {}",
            self.message,
            get_role_name(self.role),
            self.authorship,
            words.join(" ")
        )
    }
}

pub fn get_role_name(role: Role) -> &'static str {
    match role {
        Role::User => "user",
        Role::Assistant => "assistant",
        Role::Tool => "tool",
        Role::System => "system",
    }
}

/// Cuts `text` after `limit` characters.
pub fn truncate_text(text: &str, limit: usize) -> Cow<'_, str> {
    match text.char_indices().nth(limit) {
        Some((offset, _)) => format!("{}...", &text[..offset]).into(),
        None => text.into(),
    }
}
