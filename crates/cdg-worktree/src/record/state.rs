//! The recorder's state. It is store metadata, so it commits atomically with the deltas it describes.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::{Batch, Store};
use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use super::branches::BranchState;
use super::migration::BulkCheckout;
use super::overlays::Overlays;
use super::redactions::Quarantine;
use super::sessions::{CallPhase, Sessions};
use super::shown_holds::ShownHold;
use crate::error::Result;
use crate::json::{decode_json, encode_json};
use crate::layout::Layout;

const KEY_PREFIX: &str = "worktree/";
/// A call that has been open for longer no longer delays remote changes to its files.
const MAX_CALL_DURATION_MS: u64 = 15 * 60 * 1000;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RecorderState {
    pub branches: BranchState,
    /// The version that the disk shows, apart from the spool and `path_bases`.
    pub base: Frontier,
    /// The version of each path that a checkout could not update.
    pub path_bases: BTreeMap<String, Frontier>,
    /// The directory's holds that were open at its last checkout.
    pub holds: Vec<ShownHold>,
    /// The files that differ between a nested git worktree and its base.
    #[serde(skip_serializing_if = "Overlays::is_empty")]
    pub overlays: Overlays,
    /// Names the directory in the messages for its people's edits. `None` stands for its ID.
    pub source_name: Option<String>,
    /// A copy keeps the name of its original until it has recorded the edits that were pending there.
    pub is_source_name_shared: bool,
    /// The files of a copied or rolled-back directory that may show a version after `base`.
    pub unverified_paths: BTreeSet<String>,
    /// The base that was assumed for a copied or restored directory, until all its files are scanned.
    pub copied_version: Option<Frontier>,
    /// The version of each displaced file that has a recorded edit, by the ID of its swap.
    pub displaced_bases: BTreeMap<u64, Frontier>,
    /// Set from before a checkout writes its first file until its result is saved.
    pub pending_checkout: Option<PendingCheckout>,
    /// The number of redactions that the files on disk reflect.
    pub redaction_count: usize,
    #[serde(skip_serializing_if = "Quarantine::is_empty")]
    pub quarantine: Quarantine,
    /// The nonce of the last spool entry that is completely recorded.
    pub recorded_nonce: Option<i64>,
    /// Format 2: the versions that each file showed before remote changes, with the time of each change.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) older_bases: BTreeMap<String, Vec<(u64, Frontier)>>,
    /// Format 2: the checkouts that changed too many files for `older_bases`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) bulk_checkouts: Vec<BulkCheckout>,
    #[serde(flatten)]
    pub sessions: Sessions,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PendingCheckout {
    pub nonce: u64,
    pub target: Frontier,
}

impl Layout {
    /// Returns the branch on which the directory records, from the `store` of its thread.
    pub fn read_branch(&self, store: &Store) -> Result<String> {
        let branch = RecorderState::load(store, self)?.branches.current;
        Ok(branch.unwrap_or_else(|| self.get_first_branch().to_owned()))
    }
}

impl RecorderState {
    pub fn load(store: &Store, layout: &Layout) -> Result<Self> {
        let key = format_key(layout);
        let Some(bytes) = store.get_metadata(&key)? else {
            return Ok(Self::default());
        };
        decode_json(&bytes, key)
    }

    /// Format 1 state has a base, but no branch.
    pub fn has_joined(&self) -> bool {
        self.branches.current.is_some() || !self.base.is_empty()
    }

    /// Takes what links the messages of a subagent in a nested worktree to the call that started it.
    pub fn inherit_conversations(&mut self, parent: &RecorderState) {
        self.sessions = parent.sessions.fork();
    }

    /// Lists the files that a tool call names, and may have read without having written them yet.
    pub fn list_open_call_paths(&self, time_ms: u64) -> impl Iterator<Item = &String> {
        let recent = self.sessions.open_calls.iter().filter(move |open_call| {
            open_call.phase == CallPhase::Running
                && time_ms.abs_diff(open_call.start_time_ms) < MAX_CALL_DURATION_MS
        });
        recent.flat_map(|open_call| &open_call.call.paths)
    }

    /// Returns the version that the file at `path` shows: its base, and the tip of its hold.
    pub fn get_shown_version(&self, path: &str) -> Frontier {
        let holds = self.holds.iter().filter(|hold| hold.paths.contains(path));
        let tips = holds.flat_map(|hold| hold.tip.iter());
        self.get_base(path).iter().chain(tips).copied().collect()
    }

    /// Returns the version of the branch that the file at `path` shows, without held changes.
    pub fn get_base(&self, path: &str) -> &Frontier {
        self.path_bases.get(path).unwrap_or(&self.base)
    }

    pub fn add_to_batch(&self, layout: &Layout, batch: &mut Batch) {
        batch
            .metadata
            .push((format_key(layout), Some(encode_json(self))));
    }
}

fn format_key(layout: &Layout) -> String {
    format!("{KEY_PREFIX}{}", layout.get_id())
}
