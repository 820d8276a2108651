//! The record of a change that git made to a working directory.
//!
//! ```text
//! git_record = bytes(commit) optional(previous commit) optional(git branch)
//! ```

use std::sync::Arc;

use crate::DecodeError;
use crate::binary::{Reader, write_bytes, write_optional_str};
use crate::limits::{MAX_NAME_BYTES, check_limit};

#[derive(Clone, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct GitRecord {
    /// `HEAD` after the change.
    pub commit: Arc<str>,
    /// `HEAD` before the change.
    pub previous_commit: Option<Arc<str>>,
    /// `None` if `HEAD` is detached.
    pub git_branch: Option<Arc<str>>,
}

impl GitRecord {
    fn list_names(&self) -> impl Iterator<Item = &Arc<str>> {
        [
            Some(&self.commit),
            self.previous_commit.as_ref(),
            self.git_branch.as_ref(),
        ]
        .into_iter()
        .flatten()
    }

    pub(crate) fn get_max_encoded_bytes(&self) -> usize {
        8 + self.list_names().map(|name| name.len()).sum::<usize>()
    }

    pub(crate) fn validate(&self) -> Result<(), DecodeError> {
        self.list_names()
            .try_for_each(|name| check_limit("git name length", name.len(), MAX_NAME_BYTES))
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        write_bytes(output, self.commit.as_bytes());
        write_optional_str(output, self.previous_commit.as_deref());
        write_optional_str(output, self.git_branch.as_deref());
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            commit: reader.read_str()?.into(),
            previous_commit: reader.read_optional_str()?.map(Arc::from),
            git_branch: reader.read_optional_str()?.map(Arc::from),
        })
    }
}
