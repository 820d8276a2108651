//! What a node knows about the head views of one thread: who needs them, and the latest ones.

use std::collections::{HashMap, VecDeque};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_client::sync::head_views::protocol::{
    CatchUp, MAX_VIEW_BYTES, MergerState, ViewHash, ViewSummary, compute_view_hash,
};
use cdg_core::HeadViewKey;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::wire::{Input, Output, ViewRequest};
use super::{MAX_REQUEST_COUNT, MIN_BULK_DELTA_COUNT};

/// A catch-up counts for this long after its last request, and a merger runs for as long.
const DEMAND_LIFETIME: Duration = Duration::from_secs(15);
const MAX_CATCH_UP_COUNT: usize = 4096;
/// Replicas may still be reading earlier views.
const MAX_VIEW_COUNT: usize = 32;
/// A thread whose merger has failed gets no other for this long.
const RESTART_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Views {
    is_running: bool,
    /// The end of the log that the merger has been sent.
    log_offset: u64,
    head: Option<(ViewSummary, Bytes)>,
    /// The views of the latest keys, oldest first. A key that does not fit the log has none.
    recent: VecDeque<(HeadViewKey, Option<(ViewSummary, Bytes)>)>,
}

impl Views {
    pub fn get_head_state(&self) -> MergerState {
        match &self.head {
            _ if !self.is_running => MergerState::Idle,
            Some((head, _)) if self.log_offset < head.key.cursor.0 + MIN_BULK_DELTA_COUNT => {
                MergerState::Ready(head.clone())
            }
            _ => MergerState::Merging,
        }
    }

    pub fn get_request_state(&self, request: &ViewRequest) -> MergerState {
        match self.recent.iter().find(|(key, _)| request.accepts_key(key)) {
            Some((_, Some((summary, _)))) => MergerState::Ready(summary.clone()),
            None if self.is_running => MergerState::Merging,
            _ => MergerState::Idle,
        }
    }

    pub fn find_view(&self, hash: &ViewHash) -> Option<Bytes> {
        let mut views = (self.recent.iter().flat_map(|(_, view)| view)).chain(&self.head);
        Some(views.find(|(summary, _)| summary.hash == *hash)?.1.clone())
    }

    fn add_view(&mut self, key: HeadViewKey, view: Option<(ViewSummary, Bytes)>) {
        self.recent.push_back((key, view));
        let count_bytes = |views: &Self| {
            let views = views.recent.iter().flat_map(|(_, view)| view);
            views.map(|(_, bytes)| bytes.len()).sum::<usize>()
        };
        while self.recent.len() > MAX_VIEW_COUNT || count_bytes(self) > 2 * MAX_VIEW_BYTES {
            self.recent.pop_front();
        }
    }
}

#[derive(Default)]
struct Demand {
    catch_ups: HashMap<u64, (Instant, CatchUp)>,
    request_time: Option<Instant>,
    /// `Some` while a merger runs, and has not been asked to stop.
    inputs: Option<SyncSender<Input>>,
    requests: VecDeque<ViewRequest>,
    restart_time: Option<Instant>,
}

impl Demand {
    fn count_backlog_deltas(&self) -> u64 {
        let counts = (self.catch_ups.values()).map(|(_, catch_up)| catch_up.unacknowledged_count);
        counts.fold(0, u64::saturating_add)
    }
}

#[derive(Default)]
pub(super) struct ThreadState {
    demand: Mutex<Demand>,
    pub views: watch::Sender<Views>,
}

impl ThreadState {
    pub fn record_catch_up(&self, catch_up: CatchUp) {
        let (demand, now) = (&mut *self.demand.lock(), Instant::now());
        demand.request_time = Some(now);
        if !demand.catch_ups.contains_key(&catch_up.id) {
            (demand.catch_ups).retain(|_, (time, _)| now < *time + DEMAND_LIFETIME);
            if demand.catch_ups.len() >= MAX_CATCH_UP_COUNT {
                return;
            }
            if let Some((inputs, id)) = demand.inputs.as_ref().zip(catch_up.last_unacknowledged_id)
            {
                inputs.try_send(Input::ExpectDelta(id)).ok();
            }
        }
        demand.catch_ups.insert(catch_up.id, (now, catch_up));
    }

    /// Returns the deltas that the replicas have announced for upload.
    pub fn count_backlog_deltas(&self) -> u64 {
        self.demand.lock().count_backlog_deltas()
    }

    /// Returns the deltas that the replicas will merge together, if the log has `log_offset` now.
    pub fn estimate_merged_count(&self, log_offset: u64) -> u64 {
        let demand = self.demand.lock();
        let catch_ups = demand.catch_ups.values().map(|(_, catch_up)| catch_up);
        let backlog_count = demand.count_backlog_deltas();
        let known_count = catch_ups
            .clone()
            .map(|catch_up| catch_up.acknowledged_count)
            .max();
        // The log may already have some of the backlogs.
        let final_offset = log_offset.max(known_count.unwrap_or(0).saturating_add(backlog_count));
        catch_ups.fold(0, |sum, catch_up| {
            let own_count =
                (catch_up.acknowledged_count).saturating_add(catch_up.unacknowledged_count);
            sum.saturating_add(final_offset.saturating_sub(own_count))
        })
    }

    pub fn get_idle_time(&self) -> Duration {
        (self.demand.lock().request_time).map_or(Duration::MAX, |time| time.elapsed())
    }

    pub fn is_running(&self) -> bool {
        self.views.borrow().is_running
    }

    pub fn may_start_merger(&self) -> bool {
        !self.is_running()
            && (self.demand.lock().restart_time).is_none_or(|time| time <= Instant::now())
    }

    pub fn is_expired(&self) -> bool {
        self.may_start_merger() && self.get_idle_time() > DEMAND_LIFETIME
    }

    pub fn is_merger_needed(&self) -> bool {
        self.get_idle_time() < DEMAND_LIFETIME && self.demand.lock().inputs.is_some()
    }

    /// Returns the inputs of the new merger.
    pub fn record_start(&self) -> Receiver<Input> {
        let (demand, (sender, inputs)) =
            (&mut *self.demand.lock(), sync_channel(MAX_CATCH_UP_COUNT));
        for id in
            (demand.catch_ups.values()).filter_map(|(_, catch_up)| catch_up.last_unacknowledged_id)
        {
            sender.try_send(Input::ExpectDelta(id)).ok();
        }
        demand.inputs = Some(sender);
        self.views.send_modify(|views| views.is_running = true);
        inputs
    }

    pub fn request_stop(&self) {
        self.demand.lock().inputs = None;
    }

    pub fn record_end(&self, has_failed: bool) {
        let demand = &mut *self.demand.lock();
        demand.restart_time =
            (has_failed && demand.inputs.is_some()).then(|| Instant::now() + RESTART_DELAY);
        (demand.inputs, demand.requests) = (None, VecDeque::new());
        self.views.send_replace(Views::default());
    }

    pub fn set_log_offset(&self, offset: u64) {
        self.views.send_if_modified(|views| {
            views.log_offset = offset;
            false
        });
    }

    /// Passes `request` to the merger, once for all replicas.
    pub fn request_view(&self, request: &ViewRequest) {
        let demand = &mut *self.demand.lock();
        let send_request =
            |inputs: &SyncSender<_>| inputs.try_send(Input::BuildView(request.clone())).is_ok();
        if !demand.requests.contains(request) && demand.inputs.as_ref().is_some_and(send_request) {
            demand.requests.push_front(request.clone());
            demand.requests.truncate(MAX_REQUEST_COUNT);
        }
    }

    pub fn publish_view(&self, Output { key, view, is_head }: Output) {
        let view = view
            .filter(|bytes| bytes.len() <= MAX_VIEW_BYTES)
            .map(|bytes| {
                let summary = ViewSummary::new(key.clone(), compute_view_hash(&bytes), &bytes);
                (summary, bytes)
            });
        self.views.send_modify(|views| {
            if is_head {
                views.head.clone_from(&view);
            }
            views.add_view(key.clone(), view);
        });
        (self.demand.lock().requests).retain(|request| !request.accepts_key(&key));
    }
}
