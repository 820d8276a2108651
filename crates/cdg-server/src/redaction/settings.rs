//! What a client must know before it erases or masks text on its own disk.

use cdg_client::sync::RequestClient;
use cdg_host::FingerprintSet;
use cdg_sync::SyncError;
use cdg_wire::{AccessRole, AllowedHashes, Identity, Refusal, ThreadName, get_thread_shard};
use serde::{Deserialize, Serialize};

use super::scanner::ScanContext;
use crate::admin::{AdminRequest, create_decode_error};

#[derive(Serialize, Deserialize)]
pub struct RedactionSettings {
    /// Why the host would refuse a redaction by the token of the request.
    pub refusal: Option<String>,
    pub allowed: AllowedHashes,
}

pub(super) async fn read_settings(
    context: &ScanContext,
    identity: &Identity,
    thread: &str,
) -> Result<RedactionSettings, Refusal> {
    let thread: ThreadName =
        (thread.parse()).map_err(|error| Refusal::Invalid(format!("{error}")))?;
    identity.check_thread_role(&thread, AccessRole::Read)?;
    let refusal = match identity.check_role(thread.get_project(), AccessRole::Write) {
        Err(Refusal::Unauthorized(reason)) => Some(reason),
        result => result.map(|()| None)?,
    };
    // Only this shard has the fingerprints that apply to `thread` alone.
    let shard = get_thread_shard(&thread, context.config.shard_count);
    context.confirm_leadership(shard).await?;
    let hashes = context.inbox.read_shard(shard, move |reader| {
        FingerprintSet::list_allowed_hashes(reader, shard, thread.get_project())
    });
    let (cluster, hashes) = (context.config.get_cluster_id().0, hashes.await?);
    Ok(RedactionSettings {
        refusal,
        allowed: AllowedHashes { cluster, hashes },
    })
}

/// Fails on a node of release 0.4 or earlier.
pub fn fetch_redaction_settings(
    client: &mut RequestClient,
    thread: &str,
) -> Result<RedactionSettings, SyncError> {
    let request = AdminRequest::ReadRedactionSettings(thread.to_owned());
    let payload = serde_json::to_vec(&request).expect("requests are serializable");
    serde_json::from_slice(&client.send_admin(payload.into())?).map_err(create_decode_error)
}
