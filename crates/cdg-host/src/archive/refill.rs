//! A replica *refills* the entries of an object that the bucket has lost. The host lists them like entries that lack
//! their transcripts, and gets all of their deltas in the same frame.
//!
//! ```text
//! digest record = version hash    the `RunDigest` of an archived entry; release 0.4 has written none
//! ```

use std::collections::{BTreeMap, BTreeSet};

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
use super::pointer::{ObjectId, ObjectPointer, find_object_number};
use super::reads::list_pointers;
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
    match list_lost_pointers(log, lost_ids)?.len() {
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
}

impl Refill {
    /// Stores the `offered` runs as the chunk of `entry`. Returns the new entry, or `None` if it is unchanged.
    pub fn write_entry(
        &self,
        log: &mut LogReader<'_>,
        writer: &mut LogWriter,
        entry: Entry,
        mut offered: Vec<Run>,
        identity: &Identity,
    ) -> Result<Option<Entry>, Refusal> {
        let mut pointers = list_lost_pointers(log, &self.lost_ids)?.into_iter();
        let pointer =
            pointers.find(|pointer| Some(pointer.get_number()) == find_object_number(&entry));
        let Some(pointer) = pointer.filter(|_| has_same_deltas(&entry.ranges, &offered)) else {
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
        // The digest covers the text with the redactions that preceded the object.
        let mut is_verified = is_match(&offered);
        log.redact_runs(&mut offered)?;
        is_verified = is_verified || is_match(&offered);

        let mut records = entry.uploaders.list_records(&entry.ranges);
        if !is_verified {
            let redactions = log.read_all_redacted_ranges()?;
            let is_redacted = |run| !select_ranges(&redactions, run).is_empty();
            // The authors are only claims of the offered runs.
            let is_trusted = identity.has_role(log.name.get_project(), AccessRole::Admin)
                || (offered.iter()).all(|run| is_uploader(run, &records, &identity.user));
            if !is_trusted || (digest.is_some() && !offered.iter().any(is_redacted)) {
                return Ok(None);
            }
            for (_, record) in &mut records {
                record.restored_by = Some(identity.user.clone());
            }
        }
        let spans = order.map(|record| decode_order(&entry.ranges, &record));
        let Ok(runs) = order_runs(offered, &entry.ranges, spans.transpose()?) else {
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
        Ok(Some(entry))
    }
}

/// Returns whether `runs` have exactly the deltas `ranges`, each actor's in order.
fn has_same_deltas(ranges: &[DeltaRange], runs: &[Run]) -> bool {
    RunSummary::from_runs(runs).is_ok_and(|summary| {
        BTreeSet::from_iter(summary.ranges) == BTreeSet::from_iter(ranges.iter().copied())
    })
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
