//! Checks a store's thread name in the background, for a sync that must continue by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use cdg_sync::{Cause, StoreError, SyncError};
use parking_lot::Mutex;

use super::Store;

/// No sync was waiting for an older result, and the name may have been taken since.
const MAX_RESULT_AGE: Duration = Duration::from_secs(15);

type CheckResult = Result<Store, SyncError>;
type CheckFunction = dyn Fn(&dyn Fn()) -> CheckResult + Send + Sync;

/// See [`Store::with_name_resolver`].
pub(super) struct NameResolver {
    check_name: Box<CheckFunction>,
    worker: Mutex<Option<JoinHandle<(CheckResult, Instant)>>>,
    has_progress: AtomicBool,
}

impl Store {
    /// As [`Self::with_name_check`], but the sync waits while `check_name` runs on another thread. That
    /// returns the handle that may sync. With `is_check_due`, it also runs before the first sync. It calls
    /// its argument to keep the sync from timing out for lack of progress.
    pub fn with_name_resolver(
        mut self,
        is_check_due: bool,
        check_name: impl Fn(&dyn Fn()) -> CheckResult + Send + Sync + 'static,
    ) -> Self {
        self.is_name_check_due = is_check_due;
        self.name_resolver = Some(Arc::new(NameResolver {
            check_name: Box::new(check_name),
            worker: Mutex::default(),
            has_progress: false.into(),
        }));
        self.with_name_check()
    }

    /// Starts or continues a check by `resolver`. The error is [`SyncError::Unavailable`] while it runs.
    pub(super) fn poll_name_check(
        &mut self,
        resolver: Arc<NameResolver>,
    ) -> Result<(), StoreError> {
        self.is_name_check_due = true;
        let checked = resolver
            .poll_result()
            .map_err(|error| StoreError::NameCheck {
                error,
                has_progress: resolver.has_progress.swap(false, Ordering::Relaxed),
            })?;
        if checked.get_thread() != self.get_thread() {
            return Err(self.create_rename_error(checked.get_thread()));
        }
        (self.free_name_check, self.is_name_check_due) = (checked.free_name_check, false);
        Ok(())
    }

    pub(super) fn create_rename_error(&self, new_name: &str) -> StoreError {
        let old_name = self.get_thread();
        let error = SyncError::Invalid(Cause::from(format!(
            "an unrelated thread has the name {old_name}, so this store's thread is now {new_name}: \
             open the store with that name"
        )));
        StoreError::NameCheck {
            error,
            has_progress: false,
        }
    }
}

impl NameResolver {
    fn poll_result(self: &Arc<Self>) -> CheckResult {
        let mut worker = self.worker.lock();
        if let Some(finished) = worker.take_if(|worker| worker.is_finished())
            && let (result, end_time) = finished.join().expect("the name check does not panic")
            && end_time.elapsed() < MAX_RESULT_AGE
        {
            return result;
        }
        if worker.is_none() {
            let resolver = self.clone();
            let spawned = std::thread::Builder::new().spawn(move || {
                let report_progress = || resolver.has_progress.store(true, Ordering::Relaxed);
                ((resolver.check_name)(&report_progress), Instant::now())
            });
            *worker = Some(spawned.map_err(|error| {
                SyncError::Unavailable(Cause::from_setup_error("start the name check", error))
            })?);
        }
        let reason = "checking whether an unrelated thread has this name on the cluster";
        Err(SyncError::Unavailable(reason.into()))
    }
}
