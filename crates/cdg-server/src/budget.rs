//! A limit on the bytes in a queue.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Grants reservations in arrival order. An item larger than the budget reserves all of it.
#[derive(Clone)]
pub(crate) struct ByteBudget {
    semaphore: Arc<Semaphore>,
    capacity_bytes: u32,
}

impl ByteBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        let capacity_bytes = u32::try_from(capacity_bytes).unwrap_or(u32::MAX);
        Self {
            semaphore: Arc::new(Semaphore::new(capacity_bytes as usize)),
            capacity_bytes,
        }
    }

    pub async fn reserve_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let permit = self
            .semaphore
            .clone()
            .acquire_many_owned(self.clamp_size(byte_count));
        permit.await.expect("the semaphore is never closed")
    }

    pub fn try_reserve_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        self.semaphore
            .clone()
            .try_acquire_many_owned(self.clamp_size(byte_count))
            .ok()
    }

    pub fn clamp_size(&self, byte_count: usize) -> u32 {
        byte_count.clamp(1, self.capacity_bytes as usize) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oversized_item_is_admitted_only_alone() {
        let budget = ByteBudget::new(100);
        let small_permit = budget.try_reserve_bytes(1).unwrap();
        assert!(budget.try_reserve_bytes(1000).is_none());
        drop(small_permit);
        let _large_permit = budget.try_reserve_bytes(1000).unwrap();
        assert!(budget.try_reserve_bytes(0).is_none());
    }
}
