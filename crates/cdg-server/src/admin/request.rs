//! The requests that administrators and other nodes send.

use cdg_client::sync::head_views::protocol::HeadViewRequest;
use cdg_host::audit::AuditEvent;
use cdg_index::{Query, Scope};
use cdg_node::{MembershipChange, NodeId};
use serde::{Deserialize, Serialize};

use super::scan::ScanRequest;
use crate::archive::ObjectRequest;
use crate::audit::AuditRequest;
use crate::delegated_tokens::DelegationRequest;
use crate::redaction::{BlobQuery, SearchPoll};
use crate::sign_on::SignOnSettings;
use crate::tokens::TokenRecord;
use crate::{AdminTokenRecord, TokenHash};

/// Every request is idempotent, because the client repeats it after a failure.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum AdminRequest {
    GetStatus,
    /// The status without its shards.
    GetMembers,
    /// Needs no role, and finds only what the token may read.
    QueryIndex(Query),
    /// The part of a query that one node answers for another.
    QueryLocalIndex(Scope, Query),
    /// Needs only a role in the project.
    PollSearch(SearchPoll),
    /// Needs only a role in the project.
    SearchBlobs(BlobQuery),
    /// Needs only the read role for this thread.
    ReadRedactionSettings(String),
    /// Needs only the read role for its thread.
    HeadView(HeadViewRequest),
    /// See [`crate::forwarding::ProbeResponder`].
    Probe,
    /// Returns whether the member `node_id` has the node or administrator token with `hash` in its
    /// configuration. Other nodes forward it to that member.
    CheckConfiguredToken {
        node_id: NodeId,
        hash: TokenHash,
    },
    /// Needs only the role that it delegates.
    DelegateToken(DelegationRequest),
    /// Needs the admin role in the projects whose events it returns.
    ReadAudit(AuditRequest),
    /// It needs the node token.
    PutAuditEvent(AuditEvent),
    /// Stores the entry of a fingerprint from a displaced shard. It needs the node token. Release 0.4
    /// refuses it, and the node repeats it until that leader is upgraded.
    PutFingerprint {
        shard: cdg_node::ShardId,
        key: Vec<u8>,
        value: Vec<u8>,
    },
    /// `None` turns sign-on off.
    PutSignOnSettings(Option<Box<SignOnSettings>>),
    PutToken(TokenRecord),
    DeleteToken(TokenHash),
    /// Returns the [`crate::tokens::TokenCopy`] of the member `node_id`, or `null` if it has none.
    ReadTokenCopy {
        node_id: NodeId,
        has_records: bool,
    },
    /// Makes that member read the token shard.
    RefreshTokens(NodeId),
    PutAdminToken(AdminTokenRecord),
    /// Makes the member `node_id` store `record`, and returns its latest one. It needs the node token.
    ExchangeAdminRecord {
        node_id: NodeId,
        record: AdminTokenRecord,
    },
    Scan(ScanRequest),
    /// Any node answers it from its bucket.
    ReadObject(ObjectRequest),
    /// Returns the status on the membership leader, after a quorum has confirmed its leadership.
    ReadMembership,
    /// The same, once the change is committed. It returns `null` if the membership has another index, so
    /// a delayed copy of the request cannot undo a later change.
    ChangeMembershipAt {
        change: MembershipChange,
        membership_index: u64,
    },
    /// Raises the cluster version, and returns the status once the membership leader has stored it.
    FinishUpgrade,
    ForceRecover {
        command_id: u64,
    },
}
