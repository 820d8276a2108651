//! The stored policies and idle records, and the reads of a sweep.

use std::collections::{BTreeMap, HashMap};

use cdg_delta::DecodeError;
use cdg_graph::ActorId;
use cdg_wire::{ShardId, ThreadName, ThreadSummary};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::blobs::check_stored_erasures;
use crate::catalog::{Page, create_project_reader, list_threads};
use crate::deletion::read_first_actors;
use crate::keys::build_idle_key;
use crate::log_reader::LogReader;
use crate::store::{ReadError, ShardReader, WriteBatch};

const FORMAT_VERSION: u8 = 1;
const POLICY_KEYS: [&[u8]; 2] = [b"uk", b"ul"];
const DAY_MS: u64 = 86_400_000;
const MIN_SWEEP_INTERVAL_MS: u64 = 1000;
const SWEEP_COUNT_PER_PERIOD: u64 = 100;
/// A page of a sweep ends after this many expired threads, which are then loaded at once.
const MAX_EXPIRED_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyChange {
    pub project: String,
    /// `None` turns retention off.
    pub period_ms: Option<u64>,
    /// The revision to replace, or 0. A delayed copy of the request then cannot undo a later change.
    pub expected_revision: u64,
    /// The Unix time by the administrator's clock.
    pub unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPolicy {
    pub revision: u64,
    /// `None` while retention is off.
    pub period_ms: Option<u64>,
    pub user: String,
    /// The Unix time of the change, by the earlier of the administrator's and the host's clock.
    pub changed_ms: u64,
    /// The policy is suspended on any other timeline.
    pub timeline: u64,
    /// The time since the change for which the shard has had a host.
    pub clock_ms: u64,
    /// The clock at the end of the last complete sweep. While it is `None`, sweeps date threads by wall clocks.
    pub swept_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiringThread {
    pub name: String,
    pub creator: String,
    pub byte_count: u64,
    pub last_activity_ms: u64,
    /// The least time until its deletion.
    pub remaining_ms: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct IdleRecord {
    /// That of the policy.
    revision: u64,
    byte_count: u64,
    /// The clock since which the log has had this size. It is negative for a time before the policy.
    since_ms: i64,
}

pub(super) struct ExpiredThread {
    pub name: ThreadName,
    pub byte_count: u64,
    pub first_actors: Vec<ActorId>,
}

pub(crate) struct SweepPage {
    /// The threads without a record of their size.
    pub(super) changed_threads: Vec<ThreadSummary>,
    pub(super) expired_threads: Vec<ExpiredThread>,
    pub(super) next: Option<String>,
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(&(FORMAT_VERSION, value)).expect("records are serializable")
}

/// Reads the values of the keys in `start..end`, by the part of the key after `prefix_length` bytes.
fn read_values<T: DeserializeOwned, M: FromIterator<(String, T)>>(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    [start, end]: [&[u8]; 2],
    prefix_length: usize,
) -> Result<M, ReadError> {
    let mut values = Vec::new();
    reader.scan(shard, start, end, &mut |key, value| {
        let name = String::from_utf8_lossy(&key[prefix_length..]).into_owned();
        let value = (value.strip_prefix(&[FORMAT_VERSION]))
            .and_then(|value| postcard::from_bytes(value).ok());
        values.push(value.map(|value| (name, value)));
        true
    })?;
    Ok(Option::from_iter(values).ok_or(DecodeError::Invalid("unknown retention record"))?)
}

pub(crate) fn read_policies(
    reader: &mut dyn ShardReader,
    shard: ShardId,
) -> Result<BTreeMap<String, RetentionPolicy>, ReadError> {
    read_values(reader, shard, POLICY_KEYS, POLICY_KEYS[0].len())
}

impl PolicyChange {
    pub(crate) fn create_policy(&self, user: &str, timeline: u64, unix_ms: u64) -> RetentionPolicy {
        RetentionPolicy {
            revision: self.expected_revision.wrapping_add(1),
            period_ms: self.period_ms,
            user: user.to_owned(),
            changed_ms: self.unix_ms.min(unix_ms),
            timeline,
            clock_ms: 0,
            swept_ms: None,
        }
    }
}

impl RetentionPolicy {
    /// Returns `None` while the policy is off or suspended.
    pub fn get_active_period(&self, timeline: u64) -> Option<u64> {
        self.period_ms.filter(|_| self.timeline == timeline)
    }

    /// Returns the time after a change in which nothing is deleted, so that a mistake can be corrected.
    pub fn get_grace_ms(period_ms: u64) -> u64 {
        period_ms.min(DAY_MS)
    }

    pub(super) fn get_sweep_interval_ms(period_ms: u64) -> u64 {
        (period_ms / SWEEP_COUNT_PER_PERIOD).clamp(MIN_SWEEP_INTERVAL_MS, DAY_MS)
    }

    /// Makes each thread without a record wait for the whole period.
    pub(super) fn end_dating(&mut self) {
        self.swept_ms.get_or_insert(0);
    }

    pub(super) fn add_to_batch(&self, batch: &mut WriteBatch, project: &str) {
        batch.put(
            [POLICY_KEYS[0], project.as_bytes()].concat(),
            encode_value(self),
        );
    }

    /// Returns the record of a thread whose size is seen for the first time.
    fn create_record(&self, thread: &ThreadSummary) -> IdleRecord {
        // The size 0 is a record of release 0.1, which has no time of activity.
        let is_dated = self.swept_ms.is_none() && thread.byte_count > 0;
        let age_ms = (self.changed_ms).checked_sub(thread.last_activity_ms.max(thread.created_ms));
        IdleRecord {
            revision: self.revision,
            byte_count: thread.byte_count,
            since_ms: match age_ms.filter(|_| is_dated) {
                Some(age_ms) => 0i64.saturating_sub_unsigned(age_ms),
                None => 0i64.saturating_add_unsigned(self.clock_ms),
            },
        }
    }

    /// The clock must be no earlier than the read of `thread`.
    pub(super) fn write_record(&self, batch: &mut WriteBatch, thread: &ThreadSummary) {
        batch.put(
            build_idle_key(thread.name.as_str()),
            encode_value(&self.create_record(thread)),
        );
    }

    fn get_remaining_ms(&self, record: IdleRecord) -> u64 {
        self.period_ms.map_or(u64::MAX, |period_ms| {
            let end_ms = period_ms.saturating_add_signed(record.since_ms);
            end_ms
                .max(Self::get_grace_ms(period_ms))
                .saturating_sub(self.clock_ms)
        })
    }

    /// Reads a page of the project's threads, each with its record if that is current.
    fn read_threads(
        &self,
        reader: &mut dyn ShardReader,
        shard: ShardId,
        project: &str,
        after: &str,
    ) -> Result<Page<(ThreadSummary, Option<IdleRecord>), String>, ReadError> {
        let (mut threads, next) =
            list_threads(reader, shard, &create_project_reader(project), "", after)?;
        threads.retain(|thread| thread.name.get_project() == project);
        let mut records = HashMap::<String, IdleRecord>::new();
        // Other projects can sort between the thread that is named as the project, and the rest.
        let index = threads.partition_point(|thread| thread.name.as_str() == project);
        for threads in [&threads[..index], &threads[index..]] {
            if let Some((first, last)) = threads.first().zip(threads.last()) {
                let end = [build_idle_key(last.name.as_str()), vec![0]].concat();
                let bounds = [&build_idle_key(first.name.as_str())[..], &end];
                records.extend(read_values::<IdleRecord, Vec<_>>(reader, shard, bounds, 1)?);
            }
        }
        let items = threads.into_iter().map(|thread| {
            let record = (records.remove(thread.name.as_str())).filter(|record| {
                (record.revision, record.byte_count) == (self.revision, thread.byte_count)
            });
            (thread, record)
        });
        Ok(Page {
            items: items.collect(),
            next: Some(next).filter(|next| !next.is_empty()),
        })
    }

    pub(super) fn read_sweep_page(
        &self,
        reader: &mut dyn ShardReader,
        shard: ShardId,
        project: &str,
        after: &str,
    ) -> Result<SweepPage, ReadError> {
        let Page { items, mut next } = self.read_threads(reader, shard, project, after)?;
        let (mut changed_threads, mut expired_threads) = (Vec::new(), Vec::new());
        for (thread, record) in items {
            let Some(record) = record else {
                changed_threads.push(thread);
                continue;
            };
            let name = thread.name;
            // A redaction that is still erasing blobs postpones the deletion to the next sweep.
            if self.get_remaining_ms(record) > 0
                || check_stored_erasures(reader, shard, &name).is_err()
            {
                continue;
            }
            let first_actors = read_first_actors(&mut LogReader::new(reader, shard, &name))?;
            let is_last = expired_threads.len() + 1 == MAX_EXPIRED_COUNT;
            let cursor = name.to_string();
            expired_threads.push(ExpiredThread {
                name,
                byte_count: record.byte_count,
                first_actors,
            });
            if is_last {
                next = Some(cursor);
                break;
            }
        }
        Ok(SweepPage {
            changed_threads,
            expired_threads,
            next,
        })
    }
}

/// Adds to `batch` the deletion of all idle records of `project`.
pub(super) fn delete_idle_records(batch: &mut WriteBatch, project: &str) {
    batch.delete(build_idle_key(project));
    // The character '0' follows '/'.
    let [start, end] = ['/', '0'].map(|character| build_idle_key(&format!("{project}{character}")));
    batch.delete_range(start, end);
}

/// Lists the threads that `policy` deletes within `within_ms` from now, or from the end of its grace period, unless they get an upload.
pub(crate) fn list_expiring_threads(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    (project, policy): (&str, &RetentionPolicy),
    within_ms: u64,
    after: &str,
) -> Result<Page<ExpiringThread, String>, ReadError> {
    let Page { items, next } = policy.read_threads(reader, shard, project, after)?;
    let grace_ms = policy.period_ms.map_or(0, RetentionPolicy::get_grace_ms);
    let max_remaining_ms = within_ms.max(grace_ms.saturating_sub(policy.clock_ms));
    let items = items.into_iter().filter_map(|(thread, record)| {
        let remaining_ms =
            policy.get_remaining_ms(record.unwrap_or_else(|| policy.create_record(&thread)));
        (remaining_ms <= max_remaining_ms).then(|| ExpiringThread {
            name: thread.name.to_string(),
            creator: thread.creator,
            byte_count: thread.byte_count,
            last_activity_ms: thread.last_activity_ms,
            remaining_ms,
        })
    });
    Ok(Page {
        items: items.collect(),
        next,
    })
}
