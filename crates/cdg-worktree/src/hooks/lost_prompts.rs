//! Markers of prompts whose hook failed or was killed.
//!
//! An event without a turn ID belongs to the last prompt of its conversation. After a lost prompt,
//! the last recorded one would be wrong. A marker is an empty file, which a full disk usually still accepts.

use std::fs::{self, File};
use std::path::PathBuf;

use super::event::Conversation;
use crate::digest::compute_digest;
use crate::error::Result;
use crate::layout::Layout;
use crate::state_files::list_names;

/// The Unix time in milliseconds, a `-` and the digest of the conversation follow.
const NAME_PREFIX: &str = "lost-prompt-";
const RETENTION_MS: u64 = 30 * 24 * 3600 * 1000;

fn compute_key(conversation: &Conversation) -> String {
    let (agent, session) = (conversation.agent.get_name(), &conversation.session);
    let subagent = conversation.subagent.as_deref().unwrap_or_default();
    compute_digest(&format!("{agent}:{session}:{subagent}"))
}

/// Exists from the start of a prompt's hook until the prompt is saved.
pub struct LostPromptMarker(PathBuf);

impl LostPromptMarker {
    /// `time_ms` is that of the prompt's event. Returns `None` if the file cannot be created. That must not stop the prompt's capture.
    pub fn create(layout: &Layout, conversation: &Conversation, time_ms: u64) -> Option<Self> {
        let name = format!("{NAME_PREFIX}{time_ms}-{}", compute_key(conversation));
        let path = layout.get_repository_directory().join(name);
        File::create(&path).ok().map(|_| Self(path))
    }

    /// A marker that remains is harmless, because its prompt is not older than it.
    pub fn remove(self) {
        fs::remove_file(self.0).ok();
    }
}

/// Returns the time of the last lost prompt of `conversation` up to `time_ms`, and removes expired markers.
pub fn find_lost_prompt_time(
    layout: &Layout,
    conversation: &Conversation,
    time_ms: u64,
) -> Result<Option<u64>> {
    let (directory, mut last_time_ms) = (layout.get_repository_directory(), None);
    for name in list_names(directory)? {
        let Some((time, key)) =
            (name.strip_prefix(NAME_PREFIX)).and_then(|rest| rest.split_once('-'))
        else {
            continue;
        };
        let Ok(marker_time_ms) = time.parse::<u64>() else {
            continue;
        };
        if marker_time_ms <= time_ms && key == compute_key(conversation) {
            last_time_ms = last_time_ms.max(Some(marker_time_ms));
        } else if marker_time_ms < time_ms.saturating_sub(RETENTION_MS) {
            fs::remove_file(directory.join(&name)).ok();
        }
    }
    Ok(last_time_ms)
}
