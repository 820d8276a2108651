//! Checks a store's thread name in the background, for a sync that must continue by itself.

use std::sync::Arc;
use std::thread::JoinHandle;

use cdg_protocol::client::{Cause, SyncError};
use parking_lot::Mutex;

use super::Store;

type CheckResult = Result<Store, SyncError>;

/// See [`Store::with_name_resolver`].
pub(super) struct NameResolver {
    check_name: Box<dyn Fn() -> CheckResult + Send + Sync>,
    worker: Mutex<Option<JoinHandle<CheckResult>>>,
}

impl Store {
    /// As [`Self::with_name_check`], but the sync waits while `check_name` runs on another thread. That
    /// returns the handle that may sync. With `is_check_due`, it also runs before the first sync.
    pub fn with_name_resolver(
        mut self,
        is_check_due: bool,
        check_name: impl Fn() -> CheckResult + Send + Sync + 'static,
    ) -> Self {
        self.is_name_check_due = is_check_due;
        self.name_resolver = Some(Arc::new(NameResolver {
            check_name: Box::new(check_name),
            worker: Mutex::default(),
        }));
        self.with_name_check()
    }

    /// Starts or continues a check by `resolver`. The error is [`SyncError::Unavailable`] while it runs.
    pub(super) fn poll_name_check(&mut self, resolver: Arc<NameResolver>) -> Result<(), SyncError> {
        self.is_name_check_due = true;
        let mut worker = resolver.worker.lock();
        let Some(finished) = worker.take_if(|worker| worker.is_finished()) else {
            if worker.is_none() {
                let resolver = resolver.clone();
                let spawned = std::thread::Builder::new().spawn(move || (resolver.check_name)());
                *worker = Some(spawned.map_err(|error| {
                    SyncError::Unavailable(Cause::from_setup_error("start the name check", error))
                })?);
            }
            let reason = "checking whether an unrelated thread has this name on the cluster";
            return Err(SyncError::Unavailable(reason.into()));
        };
        let checked = finished.join().expect("the name check does not panic")?;
        if checked.get_thread() != self.get_thread() {
            return Err(self.create_rename_error(checked.get_thread()));
        }
        (self.free_name_check, self.is_name_check_due) = (checked.free_name_check, false);
        Ok(())
    }

    pub(super) fn create_rename_error(&self, new_name: &str) -> SyncError {
        let old_name = self.get_thread();
        SyncError::Invalid(Cause::from(format!(
            "an unrelated thread has the name {old_name}, so this store's thread is now {new_name}: \
             open the store with that name"
        )))
    }
}
