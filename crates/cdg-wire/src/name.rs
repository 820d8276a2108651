//! Thread names and their assignment to shards.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

pub type ShardId = u32;

const MAX_THREAD_NAME_BYTES: usize = 255;

/// The name of a thread, normally `PROJECT/TOPIC`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize)]
pub struct ThreadName(Arc<str>);

#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "invalid thread name {0:?}: expected 1 to {MAX_THREAD_NAME_BYTES} bytes without control characters"
)]
pub struct ThreadNameError(String);

impl ThreadName {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the part before the first `/`, or the whole name. Roles and blobs are per project.
    pub fn get_project(&self) -> &str {
        self.0
            .split_once('/')
            .map_or(&self.0, |(project, _)| project)
    }
}

impl FromStr for ThreadName {
    type Err = ThreadNameError;

    fn from_str(name: &str) -> Result<Self, ThreadNameError> {
        if name.is_empty() || name.len() > MAX_THREAD_NAME_BYTES || name.contains(char::is_control)
        {
            return Err(ThreadNameError(name.chars().take(64).collect()));
        }
        Ok(Self(name.into()))
    }
}

impl fmt::Display for ThreadName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// Returns the shard that stores the log of `thread`.
pub fn get_thread_shard(thread: &ThreadName, shard_count: u32) -> ShardId {
    hash_to_shard(thread.as_str(), shard_count)
}

/// Returns the shard that stores the blobs of `project`.
pub fn get_project_shard(project: &str, shard_count: u32) -> ShardId {
    hash_to_shard(project, shard_count)
}

fn hash_to_shard(name: &str, shard_count: u32) -> ShardId {
    let hash = blake3::hash(name.as_bytes());
    u32::from_le_bytes(hash.as_bytes().as_chunks().0[0]) % shard_count
}
