//! The one-shot syncs of the `mixed` fleet. Each has a new connection, as `cdg sync` has.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::{Result, ensure};
use cdg_wire::ThreadName;
use rustc_hash::FxHashMap;

use super::event_loop::EventLoop;
use super::replica::FleetReplica;
use super::repository::Repository;
use super::samples::{Samples, SyncKind};
use crate::workload::Generator;

/// Of this many syncs one opens a cold thread, and one starts a thread.
const COLD_INTERVAL: usize = 10;
const IMPORT_INTERVAL: usize = 100;
const COLD_THREAD_UPLOAD_COUNT: usize = 40;
/// Further syncs of an event loop wait, which bounds its descriptors during an outage.
const MAX_RUNNING_SYNC_COUNT: usize = 400;

/// The one-shot syncs of one event loop.
pub struct OneShotSyncs<'a> {
    generator: &'a Generator,
    repository: &'a Repository<'a>,
    /// Unique to this event loop.
    name_prefix: String,
    /// Least recently synced first.
    pub returning_replicas: VecDeque<FleetReplica<'a>>,
    /// With their checksums, least recently opened first.
    cold_threads: VecDeque<(ThreadName, u64)>,
    created_count: usize,
    started_count: usize,
    /// The scheduled times of the syncs that have not started.
    pub due_times: VecDeque<u64>,
    running: FxHashMap<usize, (SyncKind, u64, Option<u64>)>,
}

impl<'a> OneShotSyncs<'a> {
    /// Syncs each of `returning_replicas`, which must not be empty, and creates as many cold threads.
    pub fn prepare(
        generator: &'a Generator,
        repository: &'a Repository<'a>,
        returning_replicas: VecDeque<FleetReplica<'a>>,
        event_loop: &mut EventLoop<'a>,
    ) -> Result<Self> {
        let thread_count = returning_replicas.len();
        let mut syncs = Self {
            generator,
            repository,
            name_prefix: format!("{}-cold", returning_replicas[0].thread),
            returning_replicas: VecDeque::new(),
            cold_threads: VecDeque::new(),
            created_count: 0,
            started_count: 0,
            due_times: VecDeque::new(),
            running: FxHashMap::default(),
        };
        event_loop.sync_once(returning_replicas.into_iter().map(Ok), |replica| {
            syncs.returning_replicas.push_back(replica)
        })?;
        let mut cold_threads = VecDeque::new();
        event_loop.sync_once(
            (0..thread_count).map(|_| syncs.create_thread()),
            |replica| cold_threads.push_back((replica.thread, replica.store.checksum)),
        )?;
        Ok(Self {
            cold_threads,
            ..syncs
        })
    }

    fn create_replica(&mut self, thread: ThreadName) -> FleetReplica<'a> {
        self.created_count += 1;
        let editor = self
            .generator
            .create_editor(&self.name_prefix, self.created_count);
        FleetReplica::new(thread, editor, Some(self.repository))
    }

    fn create_thread(&mut self) -> Result<FleetReplica<'a>> {
        let name = format!("{}-{}", self.name_prefix, self.created_count);
        let mut replica = self.create_replica(name.parse()?);
        replica.save_import(self.repository, &name)?;
        for _ in 0..COLD_THREAD_UPLOAD_COUNT {
            replica.save_upload(None)?;
        }
        Ok(replica)
    }

    pub fn is_idle(&self) -> bool {
        self.due_times.is_empty() && self.running.is_empty()
    }

    /// Checks and records the syncs that have finished, and starts those that are due.
    pub fn advance_syncs(
        &mut self,
        event_loop: &mut EventLoop<'a>,
        start: Instant,
        samples: &mut Samples,
    ) -> Result<()> {
        for (key, mut replica) in event_loop.finished.drain(..) {
            let (kind, scheduled_us, expected_checksum) =
                self.running.remove(&key).expect("the sync was started");
            let timeline = samples.sync_latencies.entry(kind).or_default();
            timeline.record_latency(scheduled_us, start.elapsed().as_micros() as u64);
            let checksum = replica.store.checksum;
            match kind {
                SyncKind::Warm => {
                    replica.store.received_times.clear();
                    self.returning_replicas.push_back(replica);
                }
                SyncKind::Cold => ensure!(
                    expected_checksum == Some(checksum),
                    "cold thread {} holds wrong runs or blobs",
                    replica.thread
                ),
                SyncKind::Import => self.cold_threads.push_back((replica.thread, checksum)),
            }
        }
        while let Some(scheduled_us) = self.due_times.pop_front_if(|_| {
            self.running.len() < MAX_RUNNING_SYNC_COUNT && !self.returning_replicas.is_empty()
        }) {
            let (kind, replica, expected_checksum) = self.take_next_replica()?;
            let key = event_loop.start_one_shot_sync(replica)?;
            self.running
                .insert(key, (kind, scheduled_us, expected_checksum));
        }
        Ok(())
    }

    fn take_next_replica(&mut self) -> Result<(SyncKind, FleetReplica<'a>, Option<u64>)> {
        self.started_count += 1;
        if self.started_count % IMPORT_INTERVAL == 1 {
            return Ok((SyncKind::Import, self.create_thread()?, None));
        }
        if self.started_count % COLD_INTERVAL == 2 {
            let (thread, checksum) = self.cold_threads[0].clone();
            self.cold_threads.rotate_left(1);
            return Ok((SyncKind::Cold, self.create_replica(thread), Some(checksum)));
        }
        let mut replica = self
            .returning_replicas
            .pop_front()
            .expect("a replica is idle");
        replica.save_upload(None)?;
        Ok((SyncKind::Warm, replica, None))
    }
}
