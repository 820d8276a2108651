//! The administrative requests for head views, in JSON. Each needs the read role for its thread.

use cdg_core::{HeadView, HeadViewKey};
use cdg_graph::DeltaId;
use serde::{Deserialize, Serialize};

use crate::sync::cached_pages::{PageName, compute_page_names};

/// The most bytes of a view in one response.
pub const PAGE_BYTES: usize = cdg_wire::blocks::MAX_BLOCK_BYTES;
/// A larger view is neither served nor fetched.
pub const MAX_VIEW_BYTES: usize = 64 << 20;

/// A commit needs only two of three nodes, so the third may be seconds behind.
pub const MAX_MERGING_NODE_COUNT: usize = 3;

pub type ViewHash = [u8; 32];

#[derive(Clone, Serialize, Deserialize)]
pub struct HeadViewRequest {
    pub thread: String,
    /// The member that must answer. Any other forwards the request to it.
    pub node_id: Option<u64>,
    pub operation: Operation,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Returns the [`Merger`]s of the thread, the host last: at least two, or none.
    ListMergers,
    /// Returns the [`MergerState`] for the head.
    Poll { catch_up: CatchUp },
    /// Returns the [`MergerState`] for `key`, after a short wait for that view. Without `has_cursor`,
    /// the node chooses the key's cursor.
    BuildView {
        catch_up: CatchUp,
        key: HeadViewKey,
        has_cursor: bool,
    },
    /// Returns the sum of `unacknowledged_count` over the thread's recent [`CatchUp`]s.
    CountBacklogDeltas,
    /// Returns a page of the view itself.
    Read { hash: ViewHash, offset: usize },
    /// Says that the view with `hash` differs from the replica's merge or, without `is_merged`, from
    /// the other node's view.
    ReportMismatch { hash: ViewHash, is_merged: bool },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Merger {
    pub node_id: u64,
    /// `None` if the replica must reach the node through its own servers.
    pub address: Option<String>,
}

/// What a replica had when its sync began. From these, a node estimates the work that a view saves.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CatchUp {
    /// Chosen at random.
    pub id: u64,
    pub acknowledged_count: u64,
    pub unacknowledged_count: u64,
    pub last_unacknowledged_id: Option<DeltaId>,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MergerState {
    /// A view would save too little, or the node cannot compute one now.
    #[default]
    Idle,
    Merging,
    Ready(ViewSummary),
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSummary {
    pub key: HeadViewKey,
    pub hash: ViewHash,
    pub byte_count: usize,
    /// How a cache knows the view's pages, which are sealed with `hash`.
    #[serde(default)]
    pub page_names: Vec<PageName>,
}

/// Hashes the result of [`HeadView::encode`].
pub fn compute_view_hash(bytes: &[u8]) -> ViewHash {
    blake3::hash(bytes).into()
}

impl ViewSummary {
    pub fn new(key: HeadViewKey, hash: ViewHash, bytes: &[u8]) -> Self {
        Self {
            key,
            hash,
            byte_count: bytes.len(),
            page_names: compute_page_names(&hash, bytes.chunks(PAGE_BYTES)),
        }
    }

    /// Returns the view in `bytes`, if it is the one that this summary describes.
    pub(super) fn decode_view(&self, bytes: &bytes::Bytes) -> Option<HeadView> {
        let view = (compute_view_hash(bytes) == self.hash).then(|| HeadView::decode(bytes))?;
        view.ok().filter(|view| view.key == self.key)
    }
}
