//! The state of one `cdg rpc` process.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::Context;
use cdg_client::sync::SyncDriver;
use cdg_client::{Replica, TranscriptFetcher};
use cdg_wire::ThreadName;

use super::error::Result;
use super::event::Event;
use super::known_lengths::KnownLengths;
use super::output::{JsonObject, Output, Recipient};
use super::parameters::{OwnedParameters, Parameters};
use super::subscription::Subscription;
use super::writes::WriteCall;

#[derive(Clone, Copy)]
pub enum Handler {
    Read(fn(&mut Replica, &Parameters) -> Result<JsonObject>),
    /// Its response must wait for an fsync.
    Write(fn(&mut WriteCall) -> Result<JsonObject>),
    Session(fn(&mut Session, &Parameters) -> Result<JsonObject>),
    /// Responds later, from the background thread.
    Sync,
}

pub struct WaitingRequest {
    pub recipient: Option<Recipient>,
    pub method: String,
    pub handler: Handler,
    pub parameters: OwnedParameters,
    pub fetcher: TranscriptFetcher,
    /// Dropping it ends the wait for [`Session::waiting_write`].
    pub _completion: Sender<()>,
}

pub struct Session {
    pub replica: Replica,
    pub output: Output,
    pub known_lengths: KnownLengths,
    pub pending_sync_count: usize,
    pub waiting_requests: BTreeMap<u64, WaitingRequest>,
    /// Disconnects when the last request, a write that waits for pending text, has ended.
    pub waiting_write: Option<Receiver<()>>,
    pub last_activity_time: Instant,
    pub thread: ThreadName,
    pub server: Option<String>,
    /// Started by the first `sync` or `connect`.
    pub driver: Option<SyncDriver>,
    pub may_adopt_cluster: Arc<AtomicBool>,
    pub is_live: bool,
    pub has_unflushed_write: bool,
    pub subscription: Option<Subscription>,
    pub events: Sender<Event>,
}

impl Session {
    pub fn new(
        mut replica: Replica,
        thread: ThreadName,
        server: Option<String>,
        events: Sender<Event>,
    ) -> Self {
        replica.defer_flushes();
        Self {
            replica,
            output: Output::default(),
            known_lengths: KnownLengths::default(),
            pending_sync_count: 0,
            waiting_requests: BTreeMap::new(),
            waiting_write: None,
            last_activity_time: Instant::now(),
            thread,
            server,
            driver: None,
            may_adopt_cluster: Arc::default(),
            is_live: false,
            has_unflushed_write: false,
            subscription: None,
            events,
        }
    }

    /// Makes the buffered responses true, by syncing the store, and then prints them. An error
    /// ends the process: after a failed fsync, no response about those writes would be true.
    pub fn flush(&mut self) -> anyhow::Result<()> {
        if self.has_unflushed_write {
            if let Some(driver) = &self.driver {
                driver.notify_saved();
            }
            self.replica.get_store().flush()?;
            self.has_unflushed_write = false;
        }
        self.output.print().context("failed to write to stdout")
    }

    /// Returns for how long no request has been in progress.
    pub fn get_idle_time(&self) -> Duration {
        match self.has_pending_requests() {
            false => self.last_activity_time.elapsed(),
            true => Duration::ZERO,
        }
    }

    pub fn has_pending_requests(&self) -> bool {
        self.pending_sync_count > 0 || !self.waiting_requests.is_empty()
    }

    pub fn is_subscribed(&self) -> bool {
        self.subscription.is_some()
    }

    /// Buffers a `version_changed` notification if one is due. After a failure, the next
    /// notification covers the missed change too.
    pub fn publish_change(&mut self) {
        let Some(subscription) = &mut self.subscription else {
            return;
        };
        match subscription.poll_change(&mut self.replica) {
            Ok(Some(parameters)) => self.output.push_notification("version_changed", parameters),
            Ok(None) => {}
            Err(error) => tracing::error!(?error, "failed to compute a notification"),
        }
    }
}
