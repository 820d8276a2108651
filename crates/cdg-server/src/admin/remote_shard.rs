//! Reads the keys of a shard from its leader.

use bytes::Bytes;
use cdg_host::store::{ReadError, ShardReader, WriteBatch, WriteOperation};
use cdg_node::ShardId;

use super::{AdminClient, MAX_PAGE_BYTES, ScanRequest};

/// Most scans need one key, so the pages start at this size and then double.
const FIRST_PAGE_BYTES: usize = 1024;

pub(crate) struct RemoteShard(pub AdminClient);

impl ShardReader for RemoteShard {
    fn get(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let (mut found, end) = (None, cdg_storage::get_successor(key));
        self.scan(shard, key, &end, &mut |_, value| {
            found.replace(value).is_some()
        })?;
        Ok(found)
    }

    fn scan(
        &mut self,
        shard: ShardId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes) -> bool,
    ) -> Result<(), ReadError> {
        let (mut next_key, mut page_bytes) = (Some(start.to_vec()), FIRST_PAGE_BYTES);
        while let Some(start) = next_key.filter(|key| key[..] < *end) {
            let request = ScanRequest {
                shard,
                start,
                end: Some(end.to_vec()),
                max_bytes: Some(page_bytes),
                ..ScanRequest::default()
            };
            let page =
                (self.0.scan_shard(request)).map_err(|error| ReadError(error.to_string()))?;
            for operation in page.decode_entries(&WriteBatch::default())?.operations {
                if let WriteOperation::Put { key, value } = operation
                    && !visit(&key, value)
                {
                    return Ok(());
                }
            }
            (next_key, page_bytes) = (page.next_key, MAX_PAGE_BYTES.min(2 * page_bytes));
        }
        Ok(())
    }
}
