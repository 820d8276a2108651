//! The replicas that stay open between requests.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use cdg_client::Store;
use parking_lot::Mutex;

use crate::WebError;
use crate::query::ThreadView;

/// Each view has the cache budgets of one document, so this bounds the viewer's memory.
const MAX_VIEW_COUNT: usize = 8;
const IDLE_TIMEOUT: Duration = Duration::from_secs(240);
const EVICTION_INTERVAL: Duration = Duration::from_secs(60);

struct Entry {
    /// Opened under its own lock, so that a large thread does not delay the others.
    view: Arc<Mutex<Option<ThreadView>>>,
    last_use: Instant,
}

pub(crate) struct ViewCache {
    entries: Arc<Mutex<HashMap<PathBuf, Entry>>>,
    eviction_task: Once,
}

impl Default for ViewCache {
    fn default() -> Self {
        Self {
            entries: Arc::default(),
            eviction_task: Once::new(),
        }
    }
}

impl ViewCache {
    /// Calls `read` with the view of `store`. It must be called inside a Tokio runtime.
    pub fn use_view<T>(
        &self,
        store: Store,
        read: impl FnOnce(&mut ThreadView) -> Result<T, WebError>,
    ) -> Result<T, WebError> {
        self.eviction_task.call_once(|| self.spawn_eviction_task());
        let slot = self.get_slot(&store);
        let mut slot = slot.lock();
        match &mut *slot {
            Some(view) => read(view),
            None => read(slot.insert(ThreadView::open(store)?)),
        }
    }

    fn get_slot(&self, store: &Store) -> Arc<Mutex<Option<ThreadView>>> {
        let mut entries = self.entries.lock();
        let view = entries
            .remove(store.get_directory())
            .map(|entry| entry.view)
            .unwrap_or_default();
        if entries.len() >= MAX_VIEW_COUNT {
            let oldest_use = entries.values().map(|entry| entry.last_use).min();
            entries.retain(|_, entry| Some(entry.last_use) != oldest_use);
        }
        entries.insert(
            store.get_directory().to_owned(),
            Entry {
                view: view.clone(),
                last_use: Instant::now(),
            },
        );
        view
    }

    fn spawn_eviction_task(&self) {
        let entries = Arc::downgrade(&self.entries);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(EVICTION_INTERVAL).await;
                let Some(entries) = entries.upgrade() else {
                    break;
                };
                entries
                    .lock()
                    .retain(|_, entry| entry.last_use.elapsed() < IDLE_TIMEOUT);
            }
        });
    }
}
