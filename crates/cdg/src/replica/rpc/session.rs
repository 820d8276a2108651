//! The state of one `cdg rpc` process, and the methods that concern more than its replica.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::Context;
use cdg_client::Replica;
use cdg_client::sync::SyncDriver;
use cdg_wire::ThreadName;

use super::error::Result;
use super::event::Event;
use super::fetching::WaitingRequest;
use super::known_lengths::KnownLengths;
use super::output::{JsonObject, Output};
use super::reads::open_version;
use super::request::Parameters;
use super::subscription::Subscription;
use super::writes::{self};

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
    subscription: Option<Subscription>,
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

    pub fn create_branch(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let should_switch = parameters.get_optional("switch")?.unwrap_or(true);
        let result = self.run_write("create_branch", parameters, writes::create_branch)?;
        if should_switch {
            self.switch_branch(parameters)?;
        }
        Ok(result)
    }

    pub fn switch_branch(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let version = (self.replica).switch_branch(&parameters.get_string("branch")?)?;
        Ok(JsonObject::default().with("version", version))
    }

    pub fn subscribe(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let events = self.events.clone();
        let listener = self.replica.get_store().add_listener(move |commit| {
            if commit.new_delta_count > 0 {
                events.send(Event::StoreChanged).ok();
            }
        });
        let previous = self.subscription.as_ref();
        self.subscription = Some(Subscription::new(
            &mut self.replica,
            parameters,
            previous,
            listener,
        )?);
        Ok(JsonObject::default())
    }

    pub fn unsubscribe(&mut self, _: &Parameters) -> Result<JsonObject> {
        self.subscription = None;
        Ok(JsonObject::default())
    }

    /// Also hands the hash to the next sync, in which the host compares it with other replicas'.
    pub fn get_state_hash(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let version = self.use_branch(parameters, "branch", |replica| {
            Ok(open_version(replica, parameters)?.1)
        })?;
        let (hash, report) = self.replica.compute_state_hash(&version)?;
        if let Some((driver, report)) = self.driver.as_ref().zip(report) {
            driver.report_state_hash(report);
        }
        Ok(JsonObject::default()
            .with("hash", hash)
            .with("version", version))
    }

    pub fn get_status(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        // The counts come first, so that every counted delta is visible at the reported version.
        let counts = self.replica.get_store().get_counts()?;
        let status = self
            .driver
            .as_ref()
            .map(SyncDriver::get_status)
            .unwrap_or_default();
        let result = self.use_branch(parameters, "branch", |replica| {
            Ok(JsonObject::default()
                .with("version", replica.get_head()?)
                .with("branch", replica.get_branch()))
        })?;
        Ok(result
            .with("delta_count", counts.delta_count)
            .with("unacknowledged_count", counts.unacknowledged_count)
            .with("pending_transcript_bytes", counts.pending_transcript_bytes)
            .with("connected", status.is_connected)
            .with(
                "sync_error",
                status.last_error.map(|error| error.to_string()),
            )
            .with("hash_mismatch_count", status.hash_mismatch_count))
    }
}
