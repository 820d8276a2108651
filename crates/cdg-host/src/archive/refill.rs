//! A replica *refills* the entries of an object that the bucket has lost. The host lists them like entries that lack
//! their transcripts, and gets the deltas that the replica has of them in the same frame.
//!
//! ```text
//! digest record = version hash    the `RunDigest` of an archived entry; release 0.4 has written none
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::{Chunk, DecodeError, Run};
use cdg_graph::DeltaId;
use cdg_wire::slicing::slice_run;
use cdg_wire::{
    AccessRole, DeltaRange, DeltaRanges, Identity, Refusal, RunDigest, RunSummary, ThreadName,
    UploaderRecord, Uploaders, Version, count_deltas,
};
use rustc_hash::FxHashMap;

use super::actor_order::decode_order;
use super::garbage::has_damage_mark;
use super::pointer::{ObjectId, ObjectPointer, find_object_number};
use super::reads::list_pointers;
use super::refill_parts::{CombinedParts, RefillPart, RefillParts, combine_parts};
use crate::backfill::is_uploader;
use crate::duplicates::MAX_DIGEST_BYTES;
use crate::entry::Entry;
use crate::keys::{ThreadKey, build_pointer_key};
use crate::log_reader::{LogReader, select_ranges};
use crate::rewrite::{LogWriter, write_entry_records};
use crate::store::{ReadError, WriteBatch};

const FORMAT_VERSION: u8 = 1;

/// The objects of one shard that the bucket lacks, or has damaged.
pub type LostObjects = BTreeMap<ThreadName, BTreeSet<ObjectId>>;

/// Returns `None` if `runs` have too many deltas to hash.
pub(super) fn encode_digest(ranges: &[DeltaRange], runs: Vec<Run>) -> Option<Bytes> {
    (count_deltas(ranges) <= MAX_DIGEST_BYTES as u64).then(|| {
        [&[FORMAT_VERSION][..], &RunDigest::compute(runs).hash]
            .concat()
            .into()
    })
}

/// Adds to `batch` the deletion of the records that only an archived `entry` has.
pub(super) fn delete_entry_records(batch: &mut WriteBatch, thread: &ThreadName, entry: &Entry) {
    batch.delete(ThreadKey::Digest.build(thread, entry.end.offset));
    if entry.ranges.len() > 1 {
        batch.delete(ThreadKey::ActorOrder.build(thread, entry.end.offset));
    }
}

/// Visits the entries from `offset` on that `pointer` holds, until `visit` returns false.
pub(super) fn scan_object_entries(
    log: &mut LogReader<'_>,
    pointer: &ObjectPointer,
    offset: u64,
    mut visit: impl FnMut(Entry) -> bool,
) -> Result<(), ReadError> {
    log.scan_entries(offset, |entry| {
        let has_more = entry.end.offset < pointer.range.end_offset;
        (find_object_number(&entry) != Some(pointer.get_number()) || visit(entry)) && has_more
    })
}

/// Lists the entries of the objects `lost_ids` by their last offsets, which also identify an enclosing entry.
pub(crate) fn list_lost_entries(
    log: &mut LogReader<'_>,
    lost_ids: &BTreeSet<ObjectId>,
) -> Result<BTreeMap<u64, DeltaRanges>, ReadError> {
    let mut entries = BTreeMap::new();
    for pointer in list_lost_pointers(log, lost_ids)? {
        scan_object_entries(log, &pointer, pointer.range.start_offset, |entry| {
            entries.insert(entry.end.offset - 1, entry.ranges);
            true
        })?;
    }
    Ok(entries)
}

/// Refuses the deletion of a thread whose replicas may have the only copy, because they would prune it.
pub(crate) fn check_lost_objects(
    log: &mut LogReader<'_>,
    lost_ids: &BTreeSet<ObjectId>,
) -> Result<(), Refusal> {
    let mut lost_count = 0;
    for ObjectPointer { name, .. } in list_pointers(log.reader, log.shard, &log.name)? {
        // A new leader has no `lost_ids` before its first inventory.
        let is_lost = lost_ids.contains(&name.id) || has_damage_mark(log.reader, log.shard, name)?;
        lost_count += usize::from(is_lost);
    }
    match lost_count {
        0 => Ok(()),
        count => Err(Refusal::Invalid(format!(
            "the bucket has lost {count} of the objects of thread {}, so a replica may have the only copy, \
             and would delete it too. Run `cdg sync` in a replica that has the thread, which restores it. \
             To delete it anyway, repeat with --force",
            log.name
        ))),
    }
}

fn list_lost_pointers(
    log: &mut LogReader<'_>,
    lost_ids: &BTreeSet<ObjectId>,
) -> Result<Vec<ObjectPointer>, ReadError> {
    if lost_ids.is_empty() {
        return Ok(Vec::new());
    }
    let mut pointers = list_pointers(log.reader, log.shard, &log.name)?;
    pointers.retain(|pointer| lost_ids.contains(&pointer.name.id));
    Ok(pointers)
}

/// What decides whether a refill is accepted, beside the log.
pub(crate) struct Refill {
    pub lost_ids: BTreeSet<ObjectId>,
    pub reader_version: Version,
    pub parts: Arc<RefillParts>,
}

impl Refill {
    /// Stores the `offered` runs, with earlier offers, as the chunk of `entry` if they cover it. Returns the new entry, or `None` if it is unchanged.
    pub fn write_entry(
        &self,
        log: &mut LogReader<'_>,
        writer: &mut LogWriter,
        entry: Entry,
        offered: Vec<Run>,
        identity: &Identity,
    ) -> Result<Option<Entry>, Refusal> {
        let mut pointers = list_lost_pointers(log, &self.lost_ids)?.into_iter();
        let pointer =
            pointers.find(|pointer| Some(pointer.get_number()) == find_object_number(&entry));
        let Some(pointer) = pointer else {
            return Ok(None);
        };
        let [digest, order] = [ThreadKey::Digest, ThreadKey::ActorOrder].map(|kind| {
            log.reader
                .get(log.shard, &kind.build(&log.name, entry.end.offset))
        });
        let (digest, order) = (digest?, order?);
        let is_match = |runs: &[Run]| {
            digest.is_some() && digest == encode_digest(&entry.ranges, runs.to_vec())
        };
        let mut records = entry.uploaders.list_records(&entry.ranges);
        // The authors are only claims of the offered runs.
        let is_trusted = identity.has_role(log.name.get_project(), AccessRole::Admin)
            || (offered.iter()).all(|run| is_uploader(run, &records, &identity.user));
        let key = (log.shard, pointer.name.id, entry.end.offset);
        let part = RefillPart::new(key, identity.user.clone(), is_trusted, offered);
        let mut parts = self.parts.add_part(part);
        let Some(mut combined) = combine_parts(&entry.ranges, &parts) else {
            return Ok(None);
        };
        // The digest covers the text with the redactions that preceded the object.
        let mut is_verified = is_match(&combined.runs);
        log.redact_runs(&mut combined.runs)?;
        is_verified = is_verified || is_match(&combined.runs);

        if !is_verified {
            parts.retain(|part| part.is_trusted);
            let Some(trusted) = combine_parts(&entry.ranges, &parts) else {
                return Ok(None);
            };
            combined = trusted;
            log.redact_runs(&mut combined.runs)?;
            let redactions = log.read_all_redacted_ranges()?;
            let is_redacted = |run| !select_ranges(&redactions, run).is_empty();
            if digest.is_some() && !combined.runs.iter().any(is_redacted) {
                return Ok(None);
            }
            records = add_restorers(records, &combined);
        }
        let spans = order.map(|record| decode_order(&entry.ranges, &record));
        let Ok(runs) = order_runs(combined.runs, &entry.ranges, spans.transpose()?) else {
            return Ok(None);
        };
        let (chunk, summary) = (
            Chunk::encode_verified(&runs)?,
            RunSummary::from_runs(&runs)?,
        );
        let is_valid = summary.redactions.is_empty()
            && Version(chunk.get_required_format()) <= self.reader_version
            && (is_verified || has_dependencies(log, &entry, summary.dependencies.to_vec())?);
        if !is_valid {
            return Ok(None);
        }

        let mut batch = WriteBatch::default();
        if is_last_entry(log, &pointer, &entry)? {
            batch.purge = true;
            batch.delete(build_pointer_key(&log.name, pointer.get_number()));
        }
        let default_record = UploaderRecord::new("".into());
        let entry = Entry {
            uploaders: Uploaders::from_records(&summary.ranges, records, &default_record),
            ranges: summary.ranges,
            chunk: (&chunk).into(),
            ..entry
        };
        delete_entry_records(&mut batch, &log.name, &entry);
        write_entry_records(&mut batch, &log.name, &entry);
        writer.write_entry(entry.clone(), batch);
        self.parts.remove_entry(key);
        Ok(Some(entry))
    }
}

/// Divides `records` by the runs of `combined`, and names the user who has offered each as its restorer.
fn add_restorers(
    mut records: Vec<(DeltaRange, UploaderRecord)>,
    combined: &CombinedParts,
) -> Vec<(DeltaRange, UploaderRecord)> {
    records.sort_unstable_by_key(|(range, _)| *range);
    let mut divided = Vec::new();
    for (run, user) in combined.runs.iter().zip(&combined.users) {
        let range = DeltaRange::from(&run.header);
        let index = records
            .partition_point(|(other, _)| (other.actor, other.end) <= (range.actor, range.start));
        divided.extend(records[index..].iter().map_while(|(other, record)| {
            let mut record = record.clone();
            record.restored_by = Some(user.clone());
            Some((range.intersect(other)?, record))
        }));
    }
    divided
}

/// Puts `runs`, which have the deltas `ranges`, in the order of `spans`, or else in any causal order.
fn order_runs(
    mut runs: Vec<Run>,
    ranges: &[DeltaRange],
    spans: Option<Vec<DeltaRange>>,
) -> Result<Vec<Run>, DecodeError> {
    runs.sort_by_key(|run| run.header.id);
    let mut ordered = Vec::with_capacity(runs.len());
    if let Some(spans) = spans {
        for span in spans {
            let index = runs.partition_point(|run| run.header.get_last_id() < span.get_first_id());
            let has_overlap = |run: &&Run| span.intersect(&(&run.header).into()).is_some();
            for run in runs[index..].iter().take_while(has_overlap) {
                ordered.extend(slice_run(run, span.start, span.end)?);
            }
        }
        return Ok(ordered);
    }
    // For each actor, the first delta that is not ordered yet.
    let mut starts = FxHashMap::from_iter(ranges.iter().map(|range| (range.actor, range.start)));
    let mut ready =
        Vec::from_iter(runs.chunk_by(|left, right| left.header.id.actor == right.header.id.actor));
    let mut waiting = BTreeMap::<DeltaId, Vec<&[Run]>>::new();
    while let Some(queue) = ready.pop() {
        let Some((run, later_runs)) = queue.split_first() else {
            continue;
        };
        let is_pending = |id: &DeltaId| {
            starts
                .get(&id.actor)
                .is_some_and(|&start| id.sequence >= start)
        };
        if let Some(id) = run.header.list_dependencies().find(is_pending) {
            waiting.entry(id).or_default().push(queue);
            continue;
        }
        starts.insert(run.header.id.actor, run.header.get_end_sequence());
        let released = waiting.extract_if(run.header.id..=run.header.get_last_id(), |_, _| true);
        ready.extend(released.flat_map(|(_, queues)| queues));
        ready.push(later_runs);
        ordered.push(run.clone());
    }
    (waiting.is_empty().then_some(ordered))
        .ok_or(DecodeError::Invalid("the runs have no causal order"))
}

/// Returns whether the log has all `dependencies` before `entry`.
fn has_dependencies(
    log: &mut LogReader<'_>,
    entry: &Entry,
    mut dependencies: Vec<DeltaId>,
) -> Result<bool, ReadError> {
    dependencies.retain(|id| {
        !(entry.ranges.iter()).any(|range| range.actor == id.actor && id.sequence < range.start)
    });
    log.scan_entries(0, |earlier| {
        let is_earlier = earlier.end.offset <= entry.start.offset;
        dependencies
            .retain(|&id| !(is_earlier && earlier.ranges.iter().any(|range| range.contains(id))));
        is_earlier && !dependencies.is_empty()
    })?;
    Ok(dependencies.is_empty())
}

/// Returns whether `pointer` holds no entry but `entry`.
fn is_last_entry(
    log: &mut LogReader<'_>,
    pointer: &ObjectPointer,
    entry: &Entry,
) -> Result<bool, ReadError> {
    let mut is_last = true;
    // Replicas refill in log order, so the first scan usually ends at once.
    for offset in [entry.end.offset - 1, pointer.range.start_offset] {
        if is_last {
            scan_object_entries(log, pointer, offset, |other| {
                is_last = other.end == entry.end;
                is_last
            })?;
        }
    }
    Ok(is_last)
}
