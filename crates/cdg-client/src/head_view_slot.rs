//! Passes a head view from a store's sync driver to the replicas on that store, within one process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_core::{HeadView, HeadViewKey};
use parking_lot::{Condvar, Mutex};

/// A view stays this long after its catch-up.
const RETENTION_TIME: Duration = Duration::from_secs(30);

type MismatchCallback = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    has_reader: bool,
    is_expected: bool,
    view: Option<Arc<HeadView>>,
    /// What a replica has started to read in the present catch-up.
    requested_key: Option<HeadViewKey>,
    expiry_time: Option<Instant>,
    on_mismatch: Option<MismatchCallback>,
    is_disabled: bool,
}

#[derive(Default)]
pub(crate) struct HeadViewSlot {
    state: Mutex<State>,
    request_signal: Condvar,
}

impl HeadViewSlot {
    /// Without a reader, no view is fetched.
    pub fn register_reader(&self) {
        self.state.lock().has_reader = true;
    }

    pub fn needs_view(&self) -> bool {
        let state = self.state.lock();
        state.has_reader && !state.is_disabled
    }

    pub fn is_view_expected(&self) -> bool {
        self.state.lock().is_expected
    }

    pub fn set_view_expected(&self, is_expected: bool) {
        self.state.lock().is_expected = is_expected;
    }

    pub fn get_view(&self) -> Option<Arc<HeadView>> {
        let mut state = self.state.lock();
        if (state.expiry_time.take_if(|time| *time <= Instant::now())).is_some() {
            state.view = None;
        }
        state.view.clone()
    }

    pub fn set_view(&self, view: HeadView, on_mismatch: MismatchCallback) {
        let mut state = self.state.lock();
        if !state.is_disabled {
            (state.view, state.on_mismatch) = (Some(view.into()), Some(on_mismatch));
            state.expiry_time = None;
        }
    }

    pub fn request_view(&self, key: HeadViewKey) {
        let mut state = self.state.lock();
        if state.is_expected {
            state.requested_key = Some(key);
            self.request_signal.notify_all();
        }
    }

    pub fn wait_for_request(&self, timeout: Duration) -> Option<HeadViewKey> {
        let mut state = self.state.lock();
        (self.request_signal).wait_while_for(
            &mut state,
            |state| state.requested_key.is_none(),
            timeout,
        );
        state.requested_key.clone()
    }

    pub fn finish_catch_up(&self) {
        let mut state = self.state.lock();
        (state.is_expected, state.requested_key) = (false, None);
        (state.expiry_time).get_or_insert_with(|| Instant::now() + RETENTION_TIME);
    }

    /// Drops the view, and refuses later ones.
    pub fn disable_views(&self) {
        let mut state = self.state.lock();
        (state.view, state.is_expected, state.is_disabled) = (None, false, true);
    }

    /// Also tells the cluster.
    pub fn report_mismatch(&self) {
        self.disable_views();
        if let Some(on_mismatch) = self.state.lock().on_mismatch.take() {
            on_mismatch();
        }
    }
}
