//! Compares the bucket with the shards that this node leads: reports the lost objects, and deletes the unreferenced ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use cdg_host::archive::garbage::{
    GarbagePlan, delete_damage_mark, list_damage_marks, write_damage_mark,
};
use cdg_host::archive::{ObjectName, ObjectPointer};
use cdg_host::store::WriteBatch;
use cdg_node::ShardRequest;
use cdg_wire::{ShardId, ThreadName};

use super::format::{decrypt_segment, get_segment_count, get_segment_range, get_stored_bytes};
use super::pass_error::PassError;
use super::pass_state::{Pass, get_archive_term};
use super::service::FailedReads;
use crate::counters::ArchiveInventory;

/// An inventory is current for this long, or for [`LIFETIME_FACTOR`] times its own duration.
const MIN_LIFETIME: Duration = Duration::from_secs(2);
const LIFETIME_FACTOR: u32 = 10;
/// A large bucket takes long to list, but a loss must not stay unnoticed for hours.
const MAX_LIFETIME: Duration = Duration::from_secs(600);
/// A healthy shard's replicas have all fsynced what was committed this long ago.
const HEALTH_DELAY: Duration = Duration::from_secs(3);
/// For one shard and inventory.
const MAX_LOGGED_MISSING_COUNT: usize = 10;

/// See [`list_damage_marks`].
type DamageMarks = BTreeMap<ObjectName, Option<ObjectPointer>>;

pub(super) struct Inventory {
    shards: Vec<ShardInventory>,
    /// False if an object is missing, or if that is unknown for a shard.
    pub is_complete: bool,
}

struct ShardInventory {
    shard: ShardId,
    term: u64,
    read_time: Instant,
    plan: GarbagePlan,
}

impl Inventory {
    pub fn list_terms(&self) -> BTreeMap<ShardId, u64> {
        (self.shards.iter().map(|shard| (shard.shard, shard.term))).collect()
    }
}

impl Pass<'_> {
    /// This node must be storing no object.
    pub async fn take_inventory(&self) -> Result<Inventory, PassError> {
        let start_time = Instant::now();
        let result = self.compare_shards().await;
        let lifetime = (LIFETIME_FACTOR * start_time.elapsed()).clamp(MIN_LIFETIME, MAX_LIFETIME);
        self.inventory.lock().expiry_time = Some(Instant::now() + lifetime);
        result
    }

    /// Returns whether this node leads a shard that it has not compared with the bucket in its current term.
    pub async fn has_uncompared_shard(&self) -> bool {
        let compared_terms = self.inventory.lock().compared_terms.clone();
        let shard_count = self.shard_count;
        let result = self.inbox.call_node(move |node| {
            (0..shard_count).any(|shard| {
                get_archive_term(node, shard)
                    .is_some_and(|term| compared_terms.get(&shard) != Some(&term))
            })
        });
        result.await == Ok(true)
    }

    async fn compare_shards(&self) -> Result<Inventory, PassError> {
        self.check_settings()?;
        let mut suspects = std::mem::take(&mut *self.archive.failed_reads.lock());
        suspects.extend(self.inventory.lock().damaged_objects.clone());
        let (mut shards, mut totals) = (Vec::new(), ArchiveInventory::default());
        let (mut is_known, mut missing_objects) = (true, BTreeSet::new());
        for shard in 0..self.shard_count {
            let Some(term) = self.get_term(shard).await else {
                continue;
            };
            let marks =
                (self.inbox).read_shard(shard, move |reader| list_damage_marks(reader, shard));
            let result = match marks.await {
                Ok(marks) => {
                    let sizes = self
                        .list_intact_objects(shard, &mut suspects, &marks)
                        .await?;
                    (self.read_plan(shard, term, sizes).await).map(|inventory| (inventory, marks))
                }
                Err(refusal) => Err(refusal.into()),
            };
            if self.get_term(shard).await != Some(term) {
                continue;
            }
            let Ok((inventory, marks)) = result.inspect_err(|error| {
                tracing::warn!(shard, %error, "failed to compare a shard with the bucket");
            }) else {
                is_known = false;
                continue;
            };
            let plan = &inventory.plan;
            totals.object_count += plan.pointer_count as u64;
            totals.byte_count += plan.referenced_bytes;
            totals.missing_count += plan.missing_objects.len() as u64;
            missing_objects.extend(plan.missing_objects.iter().map(|(name, _)| (shard, *name)));
            self.update_damage_marks(shard, plan, &suspects, marks)
                .await;
            self.report_missing_objects(shard, plan).await?;
            self.inventory.lock().compared_terms.insert(shard, term);
            shards.push(inventory);
        }
        suspects.retain(|key, _| missing_objects.contains(key));
        self.inventory.lock().damaged_objects = suspects;
        *self.archive.counters.archive_inventory.lock() = totals;
        Ok(Inventory {
            shards,
            is_complete: is_known && missing_objects.is_empty(),
        })
    }

    /// Returns the size of each object. Omits those of `suspects` and `marks` that are damaged. Afterwards these are the only
    /// `suspects` of `shard`.
    async fn list_intact_objects(
        &self,
        shard: ShardId,
        suspects: &mut FailedReads,
        marks: &DamageMarks,
    ) -> Result<BTreeMap<ObjectName, u64>, PassError> {
        let mut sizes = self.bucket.list_objects(shard).await?;
        for pointer in marks.values().flatten() {
            (suspects.entry((shard, pointer.name))).or_insert_with(|| (pointer.clone(), 0));
        }
        let shard_suspects = Vec::from_iter(suspects.extract_if(.., |key, _| key.0 == shard));
        for (key @ (_, name), (pointer, index)) in shard_suspects {
            let damaged_index = match sizes.get(&name) {
                None => None,
                Some(&size) if size != get_stored_bytes(&pointer) as u64 => Some(index),
                // A mark names no segment, and only a successful read of all of them ends it.
                Some(_) if marks.contains_key(&name) => {
                    let indexes = (index..get_segment_count(&pointer)).chain(0..index);
                    let result = self.find_damaged_segment(shard, &pointer, indexes).await;
                    result.unwrap_or(Some(index))
                }
                Some(_) => self.find_damaged_segment(shard, &pointer, [index]).await?,
            };
            if let Some(index) = damaged_index {
                sizes.remove(&name);
                suspects.insert(key, (pointer, index));
            }
        }
        Ok(sizes)
    }

    async fn find_damaged_segment(
        &self,
        shard: ShardId,
        pointer: &ObjectPointer,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Result<Option<usize>, PassError> {
        for index in indexes {
            let range = get_segment_range(pointer, index);
            let segment = self.bucket.read_range(shard, pointer.name, range).await?;
            if decrypt_segment(pointer, index, segment.into()).is_err() {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Marks the `damaged` objects that have a pointer, and deletes the `marks` of objects that are no longer missing.
    async fn update_damage_marks(
        &self,
        shard: ShardId,
        plan: &GarbagePlan,
        damaged: &FailedReads,
        mut marks: DamageMarks,
    ) {
        let mut batch = WriteBatch::default();
        for &(name, _) in &plan.missing_objects {
            if marks.remove(&name).is_none() && damaged.contains_key(&(shard, name)) {
                write_damage_mark(&mut batch, name);
            }
        }
        for name in marks.into_keys() {
            delete_damage_mark(&mut batch, name);
        }
        if !batch.operations.is_empty()
            && let Err(error) = (self
                .inbox
                .execute_request(ShardRequest::Write { shard, batch }))
            .await
        {
            tracing::warn!(shard, %error, "failed to update the damage marks; the next inventory repeats that");
        }
    }

    async fn read_plan(
        &self,
        shard: ShardId,
        term: u64,
        sizes: BTreeMap<ObjectName, u64>,
    ) -> Result<ShardInventory, PassError> {
        let read_time = Instant::now();
        let elapsed_ms = match self.inventory.lock().clock_times.get(&shard) {
            Some(&(clock_term, time)) if clock_term == term => {
                (read_time - time).as_millis() as u64
            }
            _ => 0,
        };
        let delay_ms = (self.bucket.settings.deletion_delay_seconds.get()).saturating_mul(1000);
        let plan = self.inbox.read_shard(shard, move |reader| {
            let names = sizes.keys().copied().collect();
            let has_expected_size = |pointer: &ObjectPointer| {
                sizes.get(&pointer.name) == Some(&(get_stored_bytes(pointer) as u64))
            };
            GarbagePlan::read(
                reader,
                shard,
                term,
                names,
                has_expected_size,
                elapsed_ms,
                delay_ms,
            )
        });
        Ok(ShardInventory {
            shard,
            term,
            read_time,
            plan: plan.await?,
        })
    }

    async fn report_missing_objects(
        &self,
        shard: ShardId,
        plan: &GarbagePlan,
    ) -> Result<(), PassError> {
        let count = plan.missing_objects.len();
        for (name, thread) in plan.missing_objects.iter().take(MAX_LOGGED_MISSING_COUNT) {
            let object = self.bucket.build_path(shard, *name);
            let thread = thread.as_ref().map(ThreadName::as_str);
            tracing::error!(shard, count, %object, thread, "the bucket lacks objects");
        }
        let mut lost_objects = cdg_host::archive::LostObjects::new();
        for (name, thread) in &plan.missing_objects {
            if let Some(thread) = thread.clone() {
                lost_objects.entry(thread).or_default().insert(name.id);
            }
        }
        let report = (self.inbox).call_node(move |node| node.set_lost_objects(shard, lost_objects));
        Ok(report.await?)
    }

    /// Returns [`Inventory::is_complete`].
    pub async fn collect_garbage(&self) -> Result<bool, PassError> {
        let (inventory, mut deletions) = (self.take_inventory().await?, Vec::new());
        for ShardInventory {
            shard,
            term,
            read_time,
            plan,
        } in inventory.shards
        {
            // A write that fails may still commit, so its time is never counted again.
            (self.inventory.lock().clock_times).insert(shard, (term, read_time));
            let batch = plan.mark_changes;
            let is_written = batch.operations.is_empty()
                || (self
                    .inbox
                    .execute_request(ShardRequest::Write { shard, batch }))
                .await
                .is_ok();
            if is_written && !plan.expired_names.is_empty() {
                deletions.push((shard, term, plan.expired_names));
            }
        }
        if !deletions.is_empty() {
            tokio::time::sleep(HEALTH_DELAY).await;
        }
        for (shard, term, names) in deletions {
            let is_healthy = self.inbox.call_node(move |node| {
                node.get_leader_term(shard) == Some(term)
                    && node.get_status().shards[shard as usize].is_healthy
            });
            if is_healthy.await == Ok(true) {
                self.check_settings()?;
                self.bucket.delete_objects(shard, &names).await?;
                (self.archive.counters.archive_deleted_objects).add(names.len());
            }
        }
        Ok(inventory.is_complete)
    }
}
