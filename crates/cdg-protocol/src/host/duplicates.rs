//! Compares a client's runs with the runs of the log that have the same IDs.

use cdg_delta::Run;
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;

use super::thread::Thread;
use crate::store::{ReadError, ShardReader};
use crate::wire::{RunDigest, Upload};
use crate::{DeltaRange, Refusal};

/// Bounds the work for one digest. A client's digests cover an eighth of it, plus one run.
const MAX_DIGEST_BYTES: usize = 16 << 20;
const MAX_MATCHED_HASH_COUNT: usize = 64;

impl Thread {
    /// Returns the runs of `upload` that the log lacks, or `None` if it has them all. Refuses an
    /// upload that gives a known ID different content.
    pub fn remove_duplicates(
        &mut self,
        reader: &mut dyn ShardReader,
        upload: Upload,
    ) -> Result<Option<Upload>, Refusal> {
        let is_new = |range: &DeltaRange| range.start >= self.index.get_length(range.actor);
        if upload.ranges.iter().all(is_new) {
            return Ok(Some(upload));
        }
        let runs = upload.chunk.decode_runs()?.into_iter();
        let (new_runs, known_runs): (Vec<_>, _) =
            runs.partition(|run| is_new(&(&run.header).into()));
        self.compare_duplicates(reader, known_runs)?;
        Ok((!new_runs.is_empty())
            .then(|| Upload::from_runs(new_runs))
            .transpose()?)
    }

    /// A client uploads its redactions first, so the log has every redaction that `runs` show.
    /// With the log's redactions applied, a duplicate must therefore be exactly equal.
    fn compare_duplicates(
        &mut self,
        reader: &mut dyn ShardReader,
        runs: Vec<Run>,
    ) -> Result<(), Refusal> {
        let ids: Vec<_> = runs.iter().map(|run| run.header.id).collect();
        let mut unchecked: FxHashMap<_, _> = ids.iter().copied().zip(runs).collect();
        let refuse_delta =
            |id| Refusal::Invalid(format!("delta {id} already exists with different content"));
        for id in ids {
            if !unchecked.contains_key(&id) {
                continue;
            }
            let entry = self.find_entry(reader, id)?;
            let ranges = entry.redactions.list_ranges();
            for stored in entry.chunk.decode_runs().map_err(ReadError::from)? {
                if let Some(mut run) = unchecked.remove(&stored.header.id)
                    && run != stored
                    && !(run.redact(&ranges) && run == stored)
                {
                    return Err(refuse_delta(stored.header.id));
                }
            }
            if unchecked.contains_key(&id) {
                return Err(refuse_delta(id));
            }
        }
        Ok(())
    }

    /// Returns whether the log holds exactly the runs behind `digest`.
    pub fn matches_digest(
        &mut self,
        reader: &mut dyn ShardReader,
        digest: &RunDigest,
    ) -> Result<bool, ReadError> {
        if self.matched_hashes.contains(&digest.hash) {
            return Ok(true);
        }
        let runs = self.read_runs(reader, &digest.ranges)?;
        let is_match = runs.is_some_and(|runs| RunDigest::compute(runs) == *digest);
        if is_match {
            self.matched_hashes.truncate(MAX_MATCHED_HASH_COUNT - 1);
            self.matched_hashes.push_front(digest.hash);
        }
        Ok(is_match)
    }

    /// Returns the runs that overlap `ranges`, unless some are missing or they are too large.
    fn read_runs(
        &mut self,
        reader: &mut dyn ShardReader,
        ranges: &[DeltaRange],
    ) -> Result<Option<Vec<Run>>, ReadError> {
        let mut unread: FxHashMap<_, _> = ranges
            .iter()
            .map(|range| (range.actor, range.start..range.end))
            .collect();
        let (mut runs, mut byte_count) = (Vec::new(), 0);
        for &DeltaRange { actor, .. } in ranges {
            while let Some(sequence) = unread[&actor].clone().next() {
                if sequence >= self.index.get_length(actor) || byte_count > MAX_DIGEST_BYTES {
                    return Ok(None);
                }
                let entry = self.find_entry(reader, DeltaId::new(actor, sequence))?;
                for mut run in entry.chunk.decode_runs()? {
                    let range = DeltaRange::from(&run.header);
                    if let Some(sequences) = unread.get_mut(&range.actor)
                        && (range.start..range.end.min(sequences.end)).contains(&sequences.start)
                    {
                        sequences.start = range.end;
                        byte_count += size_of::<Run>() + run.body.get_byte_count();
                        run.body.detach();
                        runs.push(run);
                    }
                }
                if unread[&actor].start == sequence {
                    return Err(ReadError("an entry lacks a run of its ranges".into()));
                }
            }
        }
        Ok(Some(runs))
    }
}
