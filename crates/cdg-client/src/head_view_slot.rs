//! Passes a head view from a store's sync driver to the replicas on that store, within one process.

use std::sync::Arc;
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use cdg_core::{HeadView, HeadViewKey};
use parking_lot::{Condvar, Mutex};

/// A view stays this long after its catch-up.
const RETENTION_TIME: Duration = Duration::from_secs(30);

type MismatchCallback = Box<dyn FnOnce() + Send>;
type RequestListener = Box<dyn FnOnce(HeadViewKey) + Send>;

#[derive(Default)]
struct State {
    has_reader: bool,
    is_expected: bool,
    /// Whether the last catch-up began with a backlog, as those of the replicas of a storm do.
    has_backlog: bool,
    view: Option<Arc<HeadView>>,
    /// What a replica has started to read in the present catch-up.
    requested_key: Option<HeadViewKey>,
    on_request: Option<RequestListener>,
    /// When the last read ended that began a replica's reliance on a view.
    read_time: Option<Instant>,
    expiry_time: Option<Instant>,
    on_mismatch: Option<MismatchCallback>,
    is_disabled: bool,
}

impl State {
    fn is_request_pending(&self) -> bool {
        let is_answered =
            |key| (self.view.as_ref()).is_some_and(|view| view.key.has_same_files(key));
        self.is_expected && (self.requested_key.as_ref()).is_some_and(|key| !is_answered(key))
    }
}

#[derive(Default)]
pub(crate) struct HeadViewSlot {
    state: Mutex<State>,
    change_signal: Condvar,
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

    pub fn record_catch_up(&self, has_backlog: bool) {
        self.state.lock().has_backlog = has_backlog;
    }

    pub fn has_backlog(&self) -> bool {
        self.state.lock().has_backlog
    }

    pub fn is_view_expected(&self) -> bool {
        self.state.lock().is_expected
    }

    pub fn set_view_expected(&self, is_expected: bool) {
        self.state.lock().is_expected = is_expected;
        self.change_signal.notify_all();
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
            self.change_signal.notify_all();
        }
    }

    /// `on_request` gets the next request. A fetch serves only one.
    pub fn set_request_listener(&self, on_request: RequestListener) {
        let mut state = self.state.lock();
        (state.on_request, state.requested_key) = (Some(on_request), None);
    }

    /// Returns whether the view of `key` is being fetched.
    pub fn request_view(&self, key: HeadViewKey) -> bool {
        let state = &mut *self.state.lock();
        if let Some(on_request) = state.on_request.take_if(|_| state.is_expected) {
            on_request(state.requested_key.insert(key.clone()).clone());
        }
        state.is_request_pending() && state.requested_key == Some(key)
    }

    pub fn wait_for_requested_view(&self, timeout: Duration) {
        let mut state = self.state.lock();
        (self.change_signal).wait_while_for(
            &mut state,
            |state| state.is_request_pending(),
            timeout,
        );
    }

    pub fn record_read(&self) {
        self.state.lock().read_time = Some(Instant::now());
    }

    pub fn get_read_time(&self) -> Option<Instant> {
        self.state.lock().read_time
    }

    pub fn finish_catch_up(&self) {
        let mut state = self.state.lock();
        (state.is_expected, state.requested_key, state.on_request) = (false, None, None);
        (state.expiry_time).get_or_insert_with(|| Instant::now() + RETENTION_TIME);
        self.change_signal.notify_all();
    }

    /// Drops the view, and refuses later ones.
    pub fn disable_views(&self) {
        let mut state = self.state.lock();
        (state.view, state.is_expected, state.is_disabled) = (None, false, true);
    }

    /// Also tells the cluster, on the returned thread.
    pub fn report_mismatch(&self) -> Option<JoinHandle<()>> {
        self.disable_views();
        let on_mismatch = self.state.lock().on_mismatch.take()?;
        Builder::new().spawn(on_mismatch).ok()
    }
}
