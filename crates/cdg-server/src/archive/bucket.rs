//! The objects of one restore of one cluster. Nothing outside their prefix is read, written or deleted.
//!
//! ```text
//! PREFIX/CLUSTER_ID-RESTORE_ID/SHARD/TERM-ID
//! ```

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cdg_host::archive::ObjectName;
use cdg_wire::ShardId;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, Result, RetryConfig};

use super::http_client::BlockingClient;
use super::settings::ArchiveSettings;
use crate::{ClusterId, RestoreId};

const MAX_RETRY_COUNT: usize = 2;
/// No retry starts later.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);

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
                max_retries: MAX_RETRY_COUNT,
                retry_timeout: RETRY_TIMEOUT,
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

    pub async fn put_object(&self, shard: ShardId, name: ObjectName, bytes: Vec<u8>) -> Result<()> {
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

    /// Ignores the names that this program does not write.
    pub async fn list_objects(&self, shard: ShardId) -> Result<BTreeSet<ObjectName>> {
        let mut listing = self.store.list(Some(&self.build_shard_path(shard)));
        let mut names = BTreeSet::new();
        while let Some(object) = listing.try_next().await? {
            let name = object.location.filename().and_then(parse_name);
            names.extend(name.filter(|&name| self.build_path(shard, name) == object.location));
        }
        Ok(names)
    }

    pub async fn delete_objects(&self, shard: ShardId, names: &[ObjectName]) -> Result<()> {
        let paths = Vec::from_iter(names.iter().map(|&name| Ok(self.build_path(shard, name))));
        let deletions = self.store.delete_stream(stream::iter(paths).boxed());
        deletions.try_for_each(|_| async { Ok(()) }).await
    }
}

fn parse_name(file_name: &str) -> Option<ObjectName> {
    let (term, id) = file_name.split_once('-')?;
    Some(ObjectName {
        term: term.parse().ok()?,
        id: hex::FromHex::from_hex(id).ok()?,
    })
}
