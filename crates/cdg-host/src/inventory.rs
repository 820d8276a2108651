//! The requests about all threads of a project in one shard: their sizes, and their retention.
//!
//! A request is a version byte and an [`InventoryRequest`], and its answer is the type that the variant names, both in postcard.

use std::collections::BTreeMap;

use bytes::Bytes;
use cdg_wire::{
    ALL_PROJECTS, AccessRole, Identity, Refusal, Request, Response, ShardId, ThreadName,
};
use serde::{Deserialize, Serialize};

pub use crate::catalog::Page;
use crate::catalog::{list_readable_projects, list_threads};
pub use crate::retention::{ExpiringThread, PolicyChange, RetentionPolicy};
use crate::store::{ReadError, ShardReader};

const FORMAT_VERSION: u8 = 1;
/// One job sums this many pages of the catalog.
const CATALOG_PAGE_COUNT: usize = 4;
const BLOB_PAGE_BYTES: usize = 2 << 20;

/// Each `after` is the `next` of the previous [`Page`], or empty.
#[derive(Clone, Serialize, Deserialize)]
pub enum InventoryRequest {
    /// A page of [`ThreadUsage`], for `project` or for all that the token may read.
    SumThreads {
        project: Option<String>,
        after: String,
    },
    /// A page of [`BlobUsage`]. It reads every stored piece.
    SumBlobs {
        project: Option<String>,
        after: Vec<u8>,
    },
    /// The cluster's timeline, and a map from each project that the token may read to its [`RetentionPolicy`].
    ListPolicies,
    /// Whether the change is committed. It is not if the policy has another revision.
    ChangePolicy(PolicyChange),
    /// A page of the [`ExpiringThread`]s that expire within `within_ms`, if `change` were made, or
    /// else under the stored policy of `project`.
    ListExpiring {
        project: String,
        change: Option<PolicyChange>,
        within_ms: u64,
        after: String,
    },
}

/// A project, and a user who has created threads in it.
pub type Owner = (String, String);

/// The threads that one user has created in one project.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadUsage {
    pub thread_count: u64,
    pub byte_count: u64,
    pub last_activity_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BlobUsage {
    pub blob_count: u64,
    /// Compressed, as stored.
    pub blob_byte_count: u64,
}

impl ThreadUsage {
    pub fn add_usage(&mut self, other: &Self) {
        self.thread_count += other.thread_count;
        self.byte_count += other.byte_count;
        self.last_activity_ms = self.last_activity_ms.max(other.last_activity_ms);
    }
}

/// Refuses a name that no thread can have as its project, and the name of the role on all projects.
pub fn check_project_name(project: &str) -> Result<(), Refusal> {
    let is_valid = project.parse::<ThreadName>().is_ok() && !project.contains('/');
    match is_valid && project != ALL_PROJECTS {
        true => Ok(()),
        false => Err(Refusal::Invalid(format!(
            "expected one project, which is the part of a thread's name before the \"/\", not {project:?}"
        ))),
    }
}

impl InventoryRequest {
    pub fn to_request(&self, shard: ShardId) -> Request {
        let payload = postcard::to_allocvec(&(FORMAT_VERSION, self));
        let payload = payload.expect("requests are serializable").into();
        Request::Inventory { shard, payload }
    }

    /// Also checks the project's name, and that `identity` has the role that the request needs.
    pub(crate) fn decode(payload: &[u8], identity: &Identity) -> Result<Self, Refusal> {
        let request = (payload.strip_prefix(&[FORMAT_VERSION]))
            .and_then(|payload| postcard::from_bytes(payload).ok())
            .ok_or_else(|| Refusal::Invalid("invalid inventory request".into()))?;
        let (project, role) = match &request {
            Self::SumThreads { project, .. } | Self::SumBlobs { project, .. } => {
                (project.as_ref(), AccessRole::Read)
            }
            Self::ListPolicies => (None, AccessRole::Read),
            Self::ChangePolicy(change) => (Some(&change.project), AccessRole::Admin),
            Self::ListExpiring { project, .. } => (Some(project), AccessRole::Read),
        };
        if let Some(project) = project {
            check_project_name(project)?;
            identity.check_role(project, role)?;
        }
        Ok(request)
    }
}

pub(crate) fn encode_answer(answer: impl Serialize) -> Response {
    Response::Admin(
        postcard::to_allocvec(&answer)
            .expect("answers are serializable")
            .into(),
    )
}

/// Returns `None` if `response` is no answer of type `T`.
pub fn decode_answer<T: serde::de::DeserializeOwned>(response: &Response) -> Option<T> {
    let Response::Admin(payload) = response else {
        return None;
    };
    postcard::from_bytes(payload).ok()
}

/// Sums the threads by project and creator.
pub(crate) fn sum_threads(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    identity: &Identity,
    mut after: String,
) -> Result<Page<(Owner, ThreadUsage), String>, ReadError> {
    let mut sums = BTreeMap::<_, ThreadUsage>::new();
    for _ in 0..CATALOG_PAGE_COUNT {
        let threads;
        (threads, after) = list_threads(reader, shard, identity, "", &after)?;
        for thread in threads {
            let key = (thread.name.get_project().to_owned(), thread.creator);
            sums.entry(key).or_default().add_usage(&ThreadUsage {
                thread_count: 1,
                byte_count: thread.byte_count,
                last_activity_ms: thread.last_activity_ms,
            });
        }
        if after.is_empty() {
            break;
        }
    }
    Ok(Page {
        items: sums.into_iter().collect(),
        next: Some(after).filter(|after| !after.is_empty()),
    })
}

/// Sums the blobs by project. See [`crate::blobs`] for their keys.
pub(crate) fn sum_blobs(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    identity: &Identity,
    after: &[u8],
) -> Result<Page<(String, BlobUsage), Vec<u8>>, ReadError> {
    let ranges = match list_readable_projects(identity) {
        None => vec![[b"B".to_vec(), b"C".to_vec()]],
        Some(projects) => Vec::from_iter(
            projects.map(|project| [0, 1].map(|byte| [b"B", project.as_bytes(), &[byte]].concat())),
        ),
    };
    let (mut sums, mut next) = (BTreeMap::<String, BlobUsage>::new(), None);
    let (page_start, mut read_bytes) = ([after, &[0]].concat(), 0);
    for [start, end] in &ranges {
        let start = start.max(&page_start);
        if start >= end || next.is_some() {
            continue;
        }
        reader.scan(shard, start, end, &mut |key, value: Bytes| {
            let separator = key.iter().position(|&byte| byte == 0).unwrap_or(key.len());
            if let [0, b'p', .., high, low] = key[separator..] {
                let project = String::from_utf8_lossy(&key[1..separator]).into_owned();
                let usage = sums.entry(project).or_default();
                usage.blob_count += u64::from([high, low] == [0, 0]);
                usage.blob_byte_count += value.len() as u64;
            }
            read_bytes += key.len() + value.len();
            next = (read_bytes >= BLOB_PAGE_BYTES).then(|| key.to_vec());
            next.is_none()
        })?;
    }
    Ok(Page {
        items: sums.into_iter().collect(),
        next,
    })
}
