//! Writes that take effect once, however often they are retried.
//!
//! ```text
//! record = fingerprint result [source]        (postcard)
//! ```

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, RequestKey, Store};

/// Identifies a write within its store and its branch.
#[derive(Clone, Debug)]
pub struct WriteRequest {
    id: String,
    fingerprint: [u8; 16],
    source: Option<ForkSource>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ForkSource {
    branch: String,
    is_explicit: bool,
}

impl ForkSource {
    /// An implicit source is the current branch, which the `first` attempt may have set to `new_branch`.
    fn contradicts(&self, first: &Self, new_branch: &str) -> bool {
        self.branch != first.branch
            && (self.is_explicit || first.is_explicit && self.branch != new_branch)
    }
}

impl WriteRequest {
    /// A retry has equal `content`, which should hold every argument of the write.
    pub fn new(id: &str, content: &[u8]) -> Self {
        Self {
            id: id.to_owned(),
            fingerprint: blake3::hash(content).as_bytes().as_chunks().0[0],
            source: None,
        }
    }

    /// Adds the source `branch` of a fork. `is_explicit` is whether the caller has named it.
    pub fn with_source(self, branch: &str, is_explicit: bool) -> Self {
        let source = Some(ForkSource {
            branch: branch.to_owned(),
            is_explicit,
        });
        Self { source, ..self }
    }

    pub(super) fn encode_record(
        &self,
        branch: &str,
        result: &impl Serialize,
    ) -> Result<(RequestKey, Bytes), Error> {
        let record = match &self.source {
            Some(source) => postcard::to_allocvec(&(self.fingerprint, result, source)),
            None => postcard::to_allocvec(&(self.fingerprint, result)),
        };
        Ok((
            RequestKey::new(branch, &self.id),
            record.map_err(Error::RequestResult)?.into(),
        ))
    }

    /// Returns the result of an earlier, equal request.
    pub(super) fn find_result<T: DeserializeOwned>(
        &self,
        store: &Store,
        branch: &str,
    ) -> Result<Option<T>, Error> {
        let Some(record) = store.read_request(RequestKey::new(branch, &self.id))? else {
            return Ok(None);
        };
        let result = (record.strip_prefix(&self.fingerprint))
            .ok_or_else(|| Error::DifferentRequest(self.id.clone()))?;
        let (result, suffix) = postcard::take_from_bytes(result).map_err(Error::RequestResult)?;
        // The records of releases 0.2 and 0.3 have no source.
        if let Some(source) = self.source.as_ref().filter(|_| !suffix.is_empty())
            && source.contradicts(
                &postcard::from_bytes(suffix).map_err(Error::RequestResult)?,
                branch,
            )
        {
            return Err(Error::DifferentRequest(self.id.clone()));
        }
        Ok(Some(result))
    }
}
