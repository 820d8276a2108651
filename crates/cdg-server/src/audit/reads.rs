//! Records the reads that a node serves. No read waits for its event.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_host::audit::{AuditAction, AuditEvent, HOUR_MS};
use cdg_host::store::WriteBatch;
use cdg_node::ShardRequest;
use cdg_wire::{AccessRole, Identity, Refusal, Request, ThreadName, get_thread_shard};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};

use super::query::SESSION_INTERVAL;
use crate::admin::{AdminRequest, encode_request};
use crate::counters::Counters;
use crate::forwarding::RequestForwarder;
use crate::inbox::{Event, Inbox};
use crate::tokens::{TOKEN_SHARD, get_unix_time};

/// Bounds the memory of the events that wait for an unavailable shard.
const MAX_PENDING_COUNT: usize = 65_536;
/// With more keys than this, they are forgotten, and their events may be written again.
const MAX_KNOWN_KEY_COUNT: usize = 1 << 18;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

pub(crate) struct ReadRecorder {
    inbox: Arc<Inbox>,
    forwarder: RequestForwarder,
    counters: Arc<Counters>,
    runtime: Handle,
    shard_count: u32,
    /// An hour, and the keys of its events that are committed or pending.
    known_keys: Mutex<(u64, HashSet<Vec<u8>>)>,
    pending_slots: Arc<Semaphore>,
}

impl ReadRecorder {
    pub fn new(
        inbox: Arc<Inbox>,
        forwarder: RequestForwarder,
        counters: Arc<Counters>,
        runtime: Handle,
        shard_count: u32,
    ) -> Arc<Self> {
        Arc::new(Self {
            inbox,
            forwarder,
            counters,
            runtime,
            shard_count,
            known_keys: Mutex::default(),
            pending_slots: Semaphore::new(MAX_PENDING_COUNT).into(),
        })
    }

    /// Records a read of `thread`, or of all threads, unless it is refused or a node's own. The
    /// event reaches the node thread before anything that the caller queues afterwards.
    pub fn record_read(
        self: &Arc<Self>,
        identity: &Identity,
        action: AuditAction,
        thread: Option<&ThreadName>,
    ) {
        if identity.is_node()
            || thread.is_some_and(|name| !identity.has_thread_role(name, AccessRole::Read))
        {
            return;
        }
        let event = AuditEvent {
            time_ms: get_unix_time().as_millis() as u64,
            user: identity.user.clone(),
            action,
            thread: thread.map(ThreadName::to_string),
            period_ms: None,
        };
        let (hour, key) = (event.time_ms / HOUR_MS, event.build_key());
        let mut known = self.known_keys.lock();
        if known.0 != hour || known.1.len() == MAX_KNOWN_KEY_COUNT {
            *known = (hour, HashSet::new());
        }
        if known.1.contains(&key) {
            return;
        }
        let Ok(slot) = self.pending_slots.clone().try_acquire_owned() else {
            self.counters.dropped_audit_events.increment();
            tracing::warn!(
                ?event,
                "dropped an audit event, because too many wait for their shards"
            );
            return;
        };
        known.1.insert(key);
        drop(known);
        let (recorder, first_attempt) = (self.clone(), self.write_event(&event));
        self.runtime.spawn(async move {
            let (_slot, mut result, mut delay) = (slot, first_attempt.await, MIN_RETRY_DELAY);
            while let Err(refusal) = result {
                if let Refusal::Redirect { address } = refusal {
                    let request =
                        Request::Admin(encode_request(&AdminRequest::PutAuditEvent(event.clone())));
                    if recorder
                        .forwarder
                        .send_request(&address, request)
                        .await
                        .is_ok()
                    {
                        return;
                    }
                }
                tokio::time::sleep(delay).await;
                delay = MAX_RETRY_DELAY.min(2 * delay);
                result = recorder.write_event(&event).await;
            }
        });
    }

    /// Proposes `event` at once. The result is a redirect unless this node leads its shard.
    pub fn write_event(
        &self,
        event: &AuditEvent,
    ) -> impl Future<Output = Result<(), Refusal>> + use<> {
        let thread = event.thread.as_ref().and_then(|name| name.parse().ok());
        let shard = thread.map_or(TOKEN_SHARD, |name| {
            get_thread_shard(&name, self.shard_count)
        });
        let (mut batch, (reply, result)) = (WriteBatch::default(), oneshot::channel());
        event.add_to_batch(&mut batch);
        let request = ShardRequest::Write { shard, batch };
        self.inbox.push_event(Event::Request { request, reply });
        async { crate::inbox::wait_for_reply(result).await?.map(drop) }
    }
}

/// The thread that a connection downloads from this node.
pub(crate) struct SessionAudit {
    recorder: Arc<ReadRecorder>,
    thread: ThreadName,
    due_time: Instant,
}

impl SessionAudit {
    pub fn start(recorder: Arc<ReadRecorder>, identity: &Identity, thread: ThreadName) -> Self {
        let mut audit = Self {
            recorder,
            thread,
            due_time: Instant::now(),
        };
        audit.record_if_due(identity);
        audit
    }

    /// Call this for each batch of frames. An idle client still sends pings.
    pub fn record_if_due(&mut self, identity: &Identity) {
        let now = Instant::now();
        if now >= self.due_time {
            self.due_time = now + SESSION_INTERVAL;
            (self.recorder).record_read(identity, AuditAction::Download, Some(&self.thread));
        }
    }
}
