//! The recorder's state. It is store metadata, so it commits atomically with the deltas it describes.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};

use cdg_client::{Batch, Store};
use cdg_graph::{DeltaId, Frontier};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::hooks::event::{Conversation, ToolCall};
use crate::json::{decode_json, encode_json};
use crate::layout::{Layout, resolve_path};

const KEY_PREFIX: &str = "worktree/";
/// Each list of recent calls, prompts and subagents drops its oldest item beyond this length.
const MAX_RECENT_COUNT: usize = 128;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RecorderState {
    /// Where the directory was when it was last recorded.
    root: String,
    /// The version that the disk shows, apart from the spool and `path_bases`.
    pub base: Frontier,
    /// The version of each path that a checkout could not update.
    pub path_bases: BTreeMap<String, Frontier>,
    /// The version of each displaced file that has a recorded edit, by the ID of its swap.
    pub displaced_bases: BTreeMap<u64, Frontier>,
    /// Set from before a checkout writes its first file until its result is saved.
    pub pending_checkout: Option<PendingCheckout>,
    /// The number of redactions that the files on disk reflect.
    pub redaction_count: usize,
    /// The nonce of the last spool entry that is completely recorded.
    pub recorded_nonce: Option<i64>,
    pub open_calls: VecDeque<OpenCall>,
    pub prompts: VecDeque<Prompt>,
    /// Each subagent and the message that started it.
    pub subagents: VecDeque<(Conversation, DeltaId)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PendingCheckout {
    pub nonce: u64,
    pub target: Frontier,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct OpenCall {
    pub conversation: Conversation,
    pub turn: Option<String>,
    pub call: ToolCall,
    pub message: DeltaId,
    pub start_time_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Prompt {
    pub conversation: Conversation,
    pub turn: Option<String>,
    pub message: DeltaId,
}

impl RecorderState {
    pub fn load(store: &Store, layout: &Layout) -> Result<Self> {
        let key = format_key(layout);
        let Some(bytes) = store.get_metadata(&key)? else {
            return Ok(Self::default());
        };
        let state: Self = decode_json(&bytes, key)?;
        // Two directories with one state would record each other's edits as reverted.
        if Path::new(&state.root) != layout.get_root()
            && let Some(original) = Layout::load(&resolve_path(state.root.as_ref())?)?
            && original.get_root() != layout.get_root()
            && original.get_id() == layout.get_id()
            && original.get_store_directory() == layout.get_store_directory()
        {
            return Err(Error::CopiedFork(state.root.into()));
        }
        Ok(state)
    }

    /// Returns the version that the file at `path` shows.
    pub fn get_base(&self, path: &str) -> &Frontier {
        self.path_bases.get(path).unwrap_or(&self.base)
    }

    pub fn add_to_batch(&mut self, layout: &Layout, batch: &mut Batch) {
        self.root = layout.get_root().to_string_lossy().into_owned();
        batch
            .metadata
            .push((format_key(layout), Some(encode_json(self))));
    }
}

fn format_key(layout: &Layout) -> String {
    format!("{KEY_PREFIX}{}", layout.get_id())
}

/// Lists the last known root of every working directory that uses `store`.
pub fn list_roots(store: &Store) -> Result<Vec<PathBuf>> {
    let read_root = |(key, bytes): (String, Vec<u8>)| {
        Ok(decode_json::<RecorderState>(&bytes, key)?.root.into())
    };
    store
        .list_metadata(KEY_PREFIX)?
        .into_iter()
        .map(read_root)
        .collect()
}

pub fn push_recent<T>(items: &mut VecDeque<T>, item: T) {
    if items.len() >= MAX_RECENT_COUNT {
        items.pop_front();
    }
    items.push_back(item);
}
