//! Makes a recorder's commits a compare-and-swap of its lease's generation.

use std::sync::Arc;

use cdg_client::{Batch, Fence, Replica, StoreError};

use crate::error::Result;
use crate::layout::{Layout, LeaseKind};
use crate::locks::Lease;

/// While it exists, a commit of its replica fails if another recorder has taken over the directory.
pub struct RecordLease {
    _fence: Arc<Fence>,
    _lease: Lease,
}

impl RecordLease {
    /// Read the recorder's state only after this, because a revoked holder can commit until then.
    pub fn acquire(layout: &Layout, replica: &mut Replica) -> Result<Self> {
        let (lease, store) = (
            layout.acquire_lease(LeaseKind::Record)?,
            replica.get_store(),
        );
        let key = format!("generation/{}", layout.get_id());
        let value = Some(Vec::from(lease.get_generation())).filter(|value| !value.is_empty());
        while let stored = store.get_metadata(&key)?
            && stored != value
            && !store.is_read_only()
        {
            // In this order, `stored` is from no later generation.
            lease.check()?;
            let batch = Batch {
                expected_metadata: vec![(key.clone(), stored)],
                metadata: vec![(key.clone(), value.clone())],
                ..Batch::default()
            };
            match store.commit_unsynced(batch) {
                Ok(_) | Err(StoreError::MetadataChanged(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let fence = Arc::new(Fence { key, value });
        replica.get_document().get_source_mut().set_fence(&fence);
        Ok(Self {
            _fence: fence,
            _lease: lease,
        })
    }
}
