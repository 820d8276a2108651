//! Runs the sweeps of the shards that this node hosts. It is the only writer of their policies.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_wire::{Refusal, ShardId, Version};

use super::records::{
    ExpiredThread, PolicyChange, RetentionPolicy, SweepPage, delete_idle_records, read_policies,
};
use crate::ConnectionId;
use crate::audit::{AuditAction, AuditEvent};
use crate::blobs::BlobService;
use crate::context::Context;
use crate::jobs::{BACKGROUND_QUEUE, Job, JobClass};
use crate::shard_host::ShardHost;
use crate::shards::Completion;
use crate::store::{ReadError, WriteBatch};

const CHECK_INTERVAL_MS: u64 = 1000;
/// A failover loses at most this much of a policy's clock.
const MAX_SAVE_INTERVAL_MS: u64 = 3_600_000;
const MAX_SWEEP_COUNT: usize = 4;
/// Limits a node to 100 deletions a second. Each leaves range tombstones that slow every read of its shard.
const DELETION_INTERVAL_MS: u64 = 10;
/// A thread that is not loaded by then waits for the next sweep.
const LOAD_TIMEOUT_MS: u64 = 10_000;
const RETRY_DELAY_MS: u32 = 100;

pub(crate) struct RetentionJobOutput {
    shard: ShardId,
    job_id: u64,
    result: Result<JobResult, ReadError>,
}

enum JobResult {
    Policies(BTreeMap<String, RetentionPolicy>),
    Page(SweepPage),
}

/// A policy with all proposed changes.
struct HostedPolicy {
    policy: RetentionPolicy,
    /// The monotonic time at which the policy's clock had its value.
    saved_ms: u64,
}

struct Sweep {
    project: String,
    /// The cursor of the next page.
    next: Option<String>,
    expired_threads: Vec<ExpiredThread>,
    load_deadline_ms: u64,
}

/// It lasts for one leadership.
#[derive(Default)]
struct ShardState {
    /// `None` until they are read.
    policies: Option<BTreeMap<String, HostedPolicy>>,
    sweep: Option<Sweep>,
    /// The only job whose output counts.
    job_id: Option<u64>,
    pending_write_count: usize,
    /// No policy needs a sweep or a save before this time.
    due_ms: u64,
}

#[derive(Default)]
pub(crate) struct Sweeper {
    shards: BTreeMap<ShardId, ShardState>,
    last_job_id: u64,
    /// No sweep reads its next page before this time.
    next_page_ms: u64,
    jobs: Vec<Job<RetentionJobOutput>>,
}

impl HostedPolicy {
    fn get_current(&self, now_ms: u64) -> RetentionPolicy {
        let clock_ms = self.policy.clock_ms + (now_ms - self.saved_ms);
        RetentionPolicy {
            clock_ms,
            ..self.policy.clone()
        }
    }

    /// Every batch that uses the clock also stores it, so that no later host continues from an earlier value.
    fn save_clock(&mut self, batch: &mut WriteBatch, project: &str, now_ms: u64) {
        (self.policy, self.saved_ms) = (self.get_current(now_ms), now_ms);
        self.policy.add_to_batch(batch, project);
    }
}

impl ShardState {
    fn propose_batch(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        batch: WriteBatch,
        request: Option<(ConnectionId, u64)>,
    ) {
        self.pending_write_count += 1;
        let is_deletion = batch.purge;
        context.propose_batch(
            shard,
            batch,
            Completion::Retention {
                request,
                is_deletion,
            },
        );
    }

    /// Saves the clocks that are due, and returns a project whose sweep is due.
    fn check_policies(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        timeline: u64,
    ) -> Option<String> {
        let (now_ms, mut batch, mut due_sweep) = (context.now_ms, WriteBatch::default(), None);
        self.due_ms = u64::MAX;
        for (project, hosted) in self.policies.iter_mut().flatten() {
            let Some(period_ms) = hosted.policy.get_active_period(timeline) else {
                continue;
            };
            let interval_ms = RetentionPolicy::get_sweep_interval_ms(period_ms);
            if now_ms >= hosted.saved_ms + MAX_SAVE_INTERVAL_MS {
                hosted.save_clock(&mut batch, project, now_ms);
            }
            let sweep_clock_ms = hosted
                .policy
                .swept_ms
                .map_or(0, |time_ms| time_ms + interval_ms);
            let sweep_ms = hosted.saved_ms + sweep_clock_ms.saturating_sub(hosted.policy.clock_ms);
            self.due_ms = self
                .due_ms
                .min(sweep_ms)
                .min(hosted.saved_ms + MAX_SAVE_INTERVAL_MS);
            if sweep_ms <= now_ms && due_sweep.is_none_or(|(time_ms, _)| sweep_ms < time_ms) {
                due_sweep = Some((sweep_ms, project));
            }
        }
        let project = due_sweep.map(|(_, project)| project.clone());
        if !batch.operations.is_empty() {
            self.propose_batch(context, shard, batch, None);
        }
        project
    }

    /// Deletes the expired threads that are loaded, unused, and as large as the sweep has seen them.
    fn delete_expired_threads(
        &mut self,
        context: &mut Context,
        (shard_host, blobs): (&mut ShardHost, &BlobService),
        shard: ShardId,
        user: &Arc<str>,
    ) {
        let Some(sweep) = &mut self.sweep else { return };
        let mut batches = Vec::new();
        sweep.expired_threads.retain(|thread| {
            let name = &thread.name;
            let Ok(id) = shard_host.find_or_load_thread(context, shard, name) else {
                return false;
            };
            let loaded = &shard_host.threads[id];
            if loaded.is_loading() {
                return context.now_ms < sweep.load_deadline_ms;
            }
            if loaded.is_idle()
                && loaded.is_writable()
                && loaded.index.end_position == thread.byte_count
                && blobs.check_running_erasures(name).is_ok()
            {
                let mut batch =
                    shard_host.start_deletion(context, shard, name.clone(), &thread.first_actors);
                context.write_audit_event(&mut batch, user.clone(), AuditAction::Expire, name);
                batches.push(batch);
            }
            false
        });
        (batches.into_iter()).for_each(|batch| self.propose_batch(context, shard, batch, None));
    }
}

impl Sweeper {
    pub fn poll_job(&mut self) -> Option<Job<RetentionJobOutput>> {
        self.jobs.pop()
    }

    pub fn handle_leadership_gained(&mut self, context: &Context, shard: ShardId) {
        // A host without a wall clock, as in the simulator, has no audit log, and so deletes nothing.
        if context.config.get_unix_ms.is_some() {
            let due_ms = context.now_ms + CHECK_INTERVAL_MS;
            self.shards.insert(
                shard,
                ShardState {
                    due_ms,
                    ..ShardState::default()
                },
            );
        }
    }

    pub fn handle_leadership_lost(&mut self, shard: ShardId) {
        self.shards.remove(&shard);
    }

    /// Returns the policy of `project` with its clock at `now_ms`, which is later than the stored one.
    pub fn find_policy(
        &self,
        shard: ShardId,
        project: &str,
        now_ms: u64,
    ) -> Option<RetentionPolicy> {
        let policies = self.shards.get(&shard)?.policies.as_ref()?;
        Some(policies.get(project)?.get_current(now_ms))
    }

    pub fn finish_write(&mut self, shard: ShardId) {
        (self.shards.entry(shard)).and_modify(|state| state.pending_write_count -= 1);
    }

    /// Answers request `id` of `connection` once `change` is committed. No deletion under the earlier policy follows it.
    /// Returns false, and answers nothing, if the policy has another revision.
    pub fn change_policy(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        (connection, id): (ConnectionId, u64),
        change: PolicyChange,
    ) -> Result<bool, Refusal> {
        context.cluster_version.require(Version::V4, "retention")?;
        let timeline = context.get_cluster()?.timeline;
        let state = (self.shards.get_mut(&shard))
            .ok_or_else(|| Refusal::Invalid("this node has no clock".into()))?;
        let Some(policies) = &mut state.policies else {
            state.due_ms = 0;
            let reason = "the retention policies are not loaded yet".into();
            return Err(Refusal::Retry {
                delay_ms: RETRY_DELAY_MS,
                reason,
            });
        };
        if change.period_ms == Some(0) {
            return Err(Refusal::Invalid(
                "the retention period must not be 0".into(),
            ));
        }
        let revision = policies
            .get(&change.project)
            .map_or(0, |hosted| hosted.policy.revision);
        if revision != change.expected_revision {
            return Ok(false);
        }
        let (user, time_ms) = (
            context.connections[&connection].identity.user.clone(),
            context.get_unix_ms(),
        );
        let (policy, mut batch) = (
            change.create_policy(&user, timeline, time_ms),
            WriteBatch::default(),
        );
        policy.add_to_batch(&mut batch, &change.project);
        if revision > 0 && change.period_ms.is_none() {
            delete_idle_records(&mut batch, &change.project);
        }
        let event = AuditEvent {
            time_ms,
            user,
            action: AuditAction::Retention,
            thread: Some(change.project.clone()),
            period_ms: change.period_ms,
        };
        event.add_to_batch(&mut batch);
        if state
            .sweep
            .take_if(|sweep| sweep.project == change.project)
            .is_some()
        {
            state.job_id = None;
        }
        policies.insert(
            change.project,
            HostedPolicy {
                policy,
                saved_ms: context.now_ms,
            },
        );
        state.due_ms = 0;
        state.propose_batch(context, shard, batch, Some((connection, id)));
        Ok(true)
    }

    /// Takes the next step of each sweep. A step waits for the previous one's job and writes.
    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        shard_host: &mut ShardHost,
        blobs: &BlobService,
    ) {
        let Some(timeline) = context.cluster.map(|cluster| cluster.timeline) else {
            return;
        };
        let mut sweep_count = self
            .shards
            .values()
            .filter(|state| state.sweep.is_some())
            .count();
        let mut states = Vec::from_iter(self.shards.iter_mut().filter(|(_, state)| {
            state.job_id.is_none() && (state.sweep.is_some() || state.due_ms <= context.now_ms)
        }));
        // Running sweeps end first, and then the shard that has waited longest starts.
        states.sort_by_key(|(_, state)| (state.sweep.is_none(), state.due_ms));
        for (&shard, state) in states {
            let job_id = self.last_job_id + 1;
            let wrap_result = move |result| RetentionJobOutput {
                shard,
                job_id,
                result,
            };
            if state.policies.is_none() {
                (state.job_id, self.last_job_id) = (Some(job_id), job_id);
                self.jobs.push(Job::new(
                    shard,
                    BACKGROUND_QUEUE,
                    JobClass::Read,
                    move |reader| {
                        wrap_result(read_policies(reader, shard).map(JobResult::Policies))
                    },
                ));
                continue;
            }
            if state.sweep.is_none()
                && sweep_count < MAX_SWEEP_COUNT
                && state.pending_write_count == 0
            {
                state.sweep = state
                    .check_policies(context, shard, timeline)
                    .map(|project| Sweep {
                        project,
                        next: Some(String::new()),
                        expired_threads: Vec::new(),
                        load_deadline_ms: 0,
                    });
                sweep_count += usize::from(state.sweep.is_some());
            }
            let Some((sweep, policies)) = state.sweep.as_mut().zip(state.policies.as_ref()) else {
                continue;
            };
            let policy = policies[&sweep.project].get_current(context.now_ms);
            let is_finished = sweep.next.is_none() && sweep.expired_threads.is_empty();
            if is_finished || policy.get_active_period(timeline).is_none() {
                (state.sweep, sweep_count) = (None, sweep_count - 1);
            } else if !sweep.expired_threads.is_empty() {
                state.delete_expired_threads(
                    context,
                    (shard_host, blobs),
                    shard,
                    &policy.user.into(),
                );
            } else if state.pending_write_count == 0 && self.next_page_ms <= context.now_ms {
                let (project, after) =
                    (sweep.project.clone(), sweep.next.take().unwrap_or_default());
                (state.job_id, self.last_job_id) = (Some(job_id), job_id);
                self.jobs.push(Job::new(
                    shard,
                    BACKGROUND_QUEUE,
                    JobClass::Decode,
                    move |reader| {
                        wrap_result(
                            policy
                                .read_sweep_page(reader, shard, &project, &after)
                                .map(JobResult::Page),
                        )
                    },
                ));
            }
        }
    }

    pub fn handle_job_output(&mut self, context: &mut Context, output: RetentionJobOutput) {
        let RetentionJobOutput {
            shard,
            job_id,
            result,
        } = output;
        let Some(state) =
            (self.shards.get_mut(&shard)).filter(|state| state.job_id == Some(job_id))
        else {
            return;
        };
        let now_ms = context.now_ms;
        state.job_id = None;
        match result {
            Err(_) => (state.sweep, state.due_ms) = (None, now_ms + CHECK_INTERVAL_MS),
            Ok(JobResult::Policies(policies)) => {
                let policies = policies.into_iter();
                let hosted = policies.map(|(project, mut policy)| {
                    // Another host's clock may have stamped an upload since the change.
                    policy.end_dating();
                    (
                        project,
                        HostedPolicy {
                            policy,
                            saved_ms: now_ms,
                        },
                    )
                });
                state.policies = Some(hosted.collect());
            }
            Ok(JobResult::Page(page)) => {
                self.next_page_ms = self.next_page_ms.max(now_ms)
                    + page.expired_threads.len() as u64 * DELETION_INTERVAL_MS;
                let sweep = state
                    .sweep
                    .as_mut()
                    .expect("a change that ends a sweep also drops its job");
                let hosted = (state
                    .policies
                    .as_mut()
                    .and_then(|policies| policies.get_mut(&sweep.project)))
                .expect("a sweep has a policy");
                if context.get_unix_ms() < hosted.policy.changed_ms {
                    hosted.policy.end_dating();
                }
                let (policy, mut batch) = (hosted.get_current(now_ms), WriteBatch::default());
                (page.changed_threads.iter())
                    .for_each(|thread| policy.write_record(&mut batch, thread));
                (sweep.next, sweep.expired_threads) = (page.next, page.expired_threads);
                sweep.load_deadline_ms = now_ms + LOAD_TIMEOUT_MS;
                if sweep.next.is_none() {
                    hosted.policy.swept_ms = Some(policy.clock_ms);
                }
                if sweep.next.is_none() || !batch.operations.is_empty() {
                    hosted.save_clock(&mut batch, &sweep.project, now_ms);
                    state.propose_batch(context, shard, batch, None);
                }
            }
        }
    }
}
