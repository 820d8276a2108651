//! The objects of one restore of one cluster. Nothing outside their prefix is read, written or deleted.
//!
//! ```text
//! PREFIX/CLUSTER_ID-RESTORE_ID/SHARD/TERM-ID
//! ```

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cdg_host::archive::{ObjectName, ObjectPointer};
use cdg_wire::ShardId;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, Result, RetryConfig};

use super::format::{get_segment_count, get_segment_range, get_stored_bytes, parse_name};
use super::http_client::BlockingClient;
use super::settings::ArchiveSettings;
use crate::{ClusterId, RestoreId};

/// How a failed request is repeated, with exponential backoff.
pub(crate) struct RetryLimits {
    max_count: usize,
    /// No retry starts later.
    timeout: Duration,
}

impl RetryLimits {
    /// A node's passes and its clients repeat their work anyway.
    pub const SHORT: Self = Self {
        max_count: 2,
        timeout: Duration::from_secs(5),
    };
    /// A failed restore starts again from its first object.
    pub const LONG: Self = Self {
        max_count: usize::MAX,
        timeout: Duration::from_secs(120),
    };
}

pub(crate) struct Bucket {
    pub(super) settings: ArchiveSettings,
    store: AmazonS3,
    root: Path,
}

impl Bucket {
    /// Sends no request.
    pub fn new(
        settings: ArchiveSettings,
        cluster_id: ClusterId,
        restore_id: RestoreId,
        retry_limits: RetryLimits,
    ) -> Result<Self> {
        let store = AmazonS3Builder::new()
            .with_endpoint(&settings.endpoint)
            .with_allow_http(true)
            .with_bucket_name(&settings.bucket)
            .with_region(&settings.region)
            .with_access_key_id(&settings.access_key_id)
            .with_secret_access_key(&settings.secret_access_key)
            .with_http_connector(BlockingClient::new())
            // Not every compatible service has the request that deletes several objects.
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig {
                max_retries: retry_limits.max_count,
                retry_timeout: retry_limits.timeout,
                ..RetryConfig::default()
            })
            .build()?;
        let owner = format!("{cluster_id}-{}", hex::encode(restore_id.0));
        let root = Path::parse(&settings.prefix)?.join(owner);
        Ok(Self {
            settings,
            store,
            root,
        })
    }

    fn build_shard_path(&self, shard: ShardId) -> Path {
        self.root.clone().join(shard.to_string())
    }

    pub(super) fn build_path(&self, shard: ShardId, name: ObjectName) -> Path {
        let file_name = format!("{}-{}", name.term, hex::encode(name.id));
        self.build_shard_path(shard).join(file_name)
    }

    pub async fn put_object(&self, shard: ShardId, name: ObjectName, bytes: Bytes) -> Result<()> {
        let path = self.build_path(shard, name);
        self.store.put(&path, bytes.into()).await.map(drop)
    }

    pub async fn read_range(
        &self,
        shard: ShardId,
        name: ObjectName,
        range: Range<usize>,
    ) -> Result<Bytes> {
        let (path, range) = (
            self.build_path(shard, name),
            range.start as u64..range.end as u64,
        );
        self.store.get_range(&path, range).await
    }

    /// Returns the stored bytes of an object, without verifying them.
    pub async fn read_object(&self, shard: ShardId, pointer: &ObjectPointer) -> Result<Vec<u8>> {
        let mut object = Vec::with_capacity(get_stored_bytes(pointer));
        for index in 0..get_segment_count(pointer) {
            let range = object.len()..get_segment_range(pointer, index).end;
            object.extend_from_slice(&self.read_range(shard, pointer.name, range).await?);
        }
        Ok(object)
    }

    /// Returns the size of each object. Ignores the names that this program does not write.
    pub async fn list_objects(&self, shard: ShardId) -> Result<BTreeMap<ObjectName, u64>> {
        let mut listing = self.store.list(Some(&self.build_shard_path(shard)));
        let mut sizes = BTreeMap::new();
        while let Some(object) = listing.try_next().await? {
            let name = object.location.filename().and_then(parse_name);
            let name = name.filter(|&name| self.build_path(shard, name) == object.location);
            sizes.extend(name.map(|name| (name, object.size)));
        }
        Ok(sizes)
    }

    pub async fn delete_objects(&self, shard: ShardId, names: &[ObjectName]) -> Result<()> {
        let paths = Vec::from_iter(names.iter().map(|&name| Ok(self.build_path(shard, name))));
        let deletions = self.store.delete_stream(stream::iter(paths).boxed());
        deletions.try_for_each(|_| async { Ok(()) }).await
    }
}
