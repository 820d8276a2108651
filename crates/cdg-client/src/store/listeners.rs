//! In-process notification of commits.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::{Commit, Store};

type Callback = dyn Fn(&Commit) + Send + Sync;

/// Keeps a callback of [`Store::add_listener`] registered until it is dropped.
#[must_use]
pub struct Listener {
    _callback: Arc<Callback>,
}

#[derive(Default)]
pub(super) struct Listeners(Mutex<Vec<Weak<Callback>>>);

impl Listeners {
    pub fn notify(&self, commit: &Commit) {
        let callbacks: Vec<_> = self.0.lock().iter().filter_map(Weak::upgrade).collect();
        for callback in callbacks {
            callback(commit);
        }
    }
}

impl Store {
    /// Calls `callback`, on the committing thread and with no lock held, after each commit through
    /// this handle or a clone. To see other processes' commits, poll [`Store::get_delta_count`].
    pub fn add_listener(&self, callback: impl Fn(&Commit) + Send + Sync + 'static) -> Listener {
        let callback: Arc<Callback> = Arc::new(callback);
        let mut callbacks = self.shared.listeners.0.lock();
        callbacks.retain(|callback| callback.strong_count() > 0);
        callbacks.push(Arc::downgrade(&callback));
        Listener {
            _callback: callback,
        }
    }
}
