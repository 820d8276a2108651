//! Recognizes the deltas that a directory and its copy have recorded from one source.

use std::sync::Arc;

use cdg_client::Document;
use cdg_delta::{Operation, Role};
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;

use crate::error::Result;

/// A key names a tool call, or the directory in which a person edited. A copy of a directory keeps
/// that name until it has recorded the pending edits.
#[derive(Default)]
pub struct SourceKeys {
    by_message: FxHashMap<DeltaId, Option<Arc<str>>>,
}

impl SourceKeys {
    /// Lists the keys of the cause of `delta`, and of its candidates.
    pub fn list_keys(&mut self, document: &mut Document, delta: DeltaId) -> Result<Vec<Arc<str>>> {
        let (cause, _, attribution) = document.get_cause(delta)?;
        let candidates = attribution.iter().flat_map(|found| &found.candidates);
        let mut keys = Vec::new();
        for message in Vec::from_iter(candidates.copied().chain([cause])) {
            if !self.by_message.contains_key(&message) {
                // Callers ask in text order, which would decode a chunk for each message.
                let headers = document.list_chunk_messages(message)?.into_iter();
                (self.by_message)
                    .extend(headers.map(|header| (header.id, get_key(header.operation))));
            }
            // A redaction or a git record may be its own cause, and has no key.
            keys.extend(self.by_message.entry(message).or_default().clone());
        }
        Ok(keys)
    }
}

fn get_key(operation: Operation) -> Option<Arc<str>> {
    let Operation::Message { role, external_id } = operation else {
        return None;
    };
    external_id.and_then(|id| match role {
        Role::Tool => Some(id),
        Role::System => id.strip_prefix("disk:")?.split(':').next().map(Arc::from),
        Role::User | Role::Assistant => None,
    })
}
