//! Writes that take effect once, however often they are retried.
//!
//! ```text
//! record = fingerprint result          (postcard)
//! ```

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, RequestKey, Store};

/// Identifies a write within its store and its branch.
#[derive(Clone, Debug)]
pub struct WriteRequest {
    id: String,
    fingerprint: [u8; 16],
}

impl WriteRequest {
    /// A retry has equal `content`, which should hold every argument of the write.
    pub fn new(id: &str, content: &[u8]) -> Self {
        Self {
            id: id.to_owned(),
            fingerprint: blake3::hash(content).as_bytes().as_chunks().0[0],
        }
    }

    pub(super) fn encode_record(
        &self,
        branch: &str,
        result: &impl Serialize,
    ) -> Result<(RequestKey, Bytes), Error> {
        let record = postcard::to_allocvec(&(self.fingerprint, result));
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
        postcard::from_bytes(result)
            .map(Some)
            .map_err(Error::RequestResult)
    }
}
