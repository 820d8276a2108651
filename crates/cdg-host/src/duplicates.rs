//! Compares a client's deltas with the deltas of the log that have the same IDs.

use cdg_delta::Chunk;
use cdg_delta::limits::MAX_CHUNK_BYTES;
use cdg_wire::slicing::{
    are_deltas_equal, are_file_deltas_equal, decode_available_runs, partition_runs,
};
use cdg_wire::{Refusal, RunDigest, ValidUpload, count_deltas};
use rustc_hash::FxHashMap;

use super::log_reader::{Locator, LogReader};

/// Bounds the work for one digest. A client's digests cover an eighth of it, plus one run.
pub(crate) const MAX_DIGEST_BYTES: usize = 16 << 20;

/// Returns whether the log holds exactly the deltas behind `digest`, which `locator` finds.
pub(crate) fn is_digest_match(
    log: &mut LogReader<'_>,
    locator: &Locator,
    digest: &RunDigest,
) -> Result<bool, Refusal> {
    Ok(count_deltas(&digest.ranges) <= MAX_DIGEST_BYTES as u64
        && (log.read_runs(locator, MAX_DIGEST_BYTES)?).is_some_and(|(runs, has_transcripts)| {
            has_transcripts && RunDigest::compute(runs) == *digest
        }))
}

/// Returns the redacted deltas of `chunk` that are not in `known`, and the number of known runs.
/// Refuses a chunk that gives a known ID different content.
pub(crate) fn remove_duplicates(
    log: &mut LogReader<'_>,
    known: &Locator,
    chunk: Chunk,
) -> Result<(Option<ValidUpload>, usize), Refusal> {
    let lengths: FxHashMap<_, _> = known
        .ranges
        .iter()
        .map(|range| (range.actor, range.end))
        .collect();
    let mut runs = decode_available_runs(&chunk)?;
    // A client uploads its redactions first, so the log has every redaction that `runs` show. With
    // the log's redactions applied, a duplicate must therefore be exactly equal.
    log.redact_runs(&mut runs)?;
    let (known_runs, new_runs) =
        partition_runs(runs, |actor| lengths.get(&actor).copied().unwrap_or(0))?;
    let known_count = known_runs.len();
    let is_equal = match log.read_runs(known, 2 * MAX_CHUNK_BYTES)? {
        Some((stored, true)) if chunk.has_transcript() => are_deltas_equal(stored, known_runs),
        Some((stored, _)) => are_file_deltas_equal(&stored, &known_runs)?,
        None => false,
    };
    if !is_equal {
        return Err(Refusal::Invalid(format!(
            "delta {} or a later one of its upload already exists with different content",
            known.ranges[0].get_first_id()
        )));
    }
    let remainder = (!new_runs.is_empty()).then(|| match chunk.has_transcript() {
        true => ValidUpload::from_runs(new_runs),
        false => ValidUpload::from_chunk(chunk.replace_file_runs(&new_runs, known_count == 0)),
    });
    Ok((remainder.transpose()?, known_count))
}
