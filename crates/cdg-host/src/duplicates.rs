//! Compares a client's deltas with the deltas of the log that have the same IDs.

use cdg_delta::Chunk;
use cdg_delta::limits::MAX_CHUNK_BYTES;
use cdg_wire::slicing::{
    are_deltas_equal, are_file_deltas_equal, decode_available_runs, partition_runs,
};
use cdg_wire::{
    DeltaRange, MAX_PIECE_BYTES, Refusal, RunDigest, ServerFrame, ValidUpload, count_deltas,
};
use rustc_hash::FxHashMap;

use super::jobs::JobClass;
use super::log_reader::{Locator, LogReader};
use super::pieces::ChunkSource;
use super::uploads::Candidate;
use super::{ConnectionId, Host, SessionKind};

/// Bounds the work for one digest. A client's digests cover an eighth of it, plus one run.
const MAX_DIGEST_BYTES: usize = 16 << 20;
const MAX_MATCHED_HASH_COUNT: usize = 64;
/// If more of an upload is new than this, the client must send that part by itself, in pieces.
const MAX_REMAINDER_BYTES: usize = 4 * MAX_PIECE_BYTES;

impl Host {
    /// Acknowledges `digest` if the log holds exactly the deltas behind it.
    pub(super) fn check_digest(
        &mut self,
        connection: ConnectionId,
        digest: RunDigest,
    ) -> Result<(), Refusal> {
        let thread = self.get_session(connection, SessionKind::Host)?.thread;
        if thread.matched_hashes.contains(&digest.hash) {
            return self.acknowledge_step(connection);
        }
        let (locator, hash) = (
            thread.index.create_locator(digest.ranges.to_vec()),
            digest.hash,
        );
        let run = move |log: &mut LogReader<'_>| -> Result<bool, Refusal> {
            Ok(count_deltas(&digest.ranges) <= MAX_DIGEST_BYTES as u64
                && (log.read_runs(&locator, MAX_DIGEST_BYTES)?).is_some_and(
                    |(runs, has_transcripts)| has_transcripts && RunDigest::compute(runs) == digest,
                ))
        };
        self.wait_for_job(connection, JobClass::Decode, run, move |host, is_match| {
            if !is_match? {
                return host.refuse_step(connection, |accepted_count| {
                    ServerFrame::DigestMismatch { accepted_count }
                });
            }
            let hashes = &mut host
                .get_session(connection, SessionKind::Host)?
                .thread
                .matched_hashes;
            hashes.truncate(MAX_MATCHED_HASH_COUNT - 1);
            hashes.push_front(hash);
            host.acknowledge_step(connection)
        })
    }

    /// Removes the deltas of `candidate` that the log has, redacts the others, and submits them.
    pub(super) fn reconcile_candidate(
        &mut self,
        connection: ConnectionId,
        mut candidate: Candidate,
    ) -> Result<(), Refusal> {
        self.wait_for_commit(connection, move |host| {
            let thread = host.get_session(connection, SessionKind::Host)?.thread;
            let (index, cache_version) = (&thread.index, thread.cache_version);
            let known_ranges = candidate.upload.summary.ranges.iter().filter_map(|range| {
                range.intersect(&DeltaRange {
                    start: 0,
                    end: index.get_committed_length(range.actor),
                    ..*range
                })
            });
            let locator = index.create_locator(known_ranges.collect());
            candidate.is_whole &= locator.ranges.is_empty();
            let chunk = candidate.upload.chunk.clone();
            let class = ChunkSource::Inline(chunk.clone()).get_job_class();
            let run =
                move |log: &mut LogReader<'_>| (remove_duplicates(log, &locator, chunk), locator);
            host.wait_for_job(connection, class, run, move |host, (result, known)| {
                if result.is_err()
                    && host
                        .get_session(connection, SessionKind::Host)?
                        .thread
                        .cache_version
                        != cache_version
                {
                    // The job may have read the effect of a redaction that it did not know.
                    return host.submit_candidate(connection, candidate);
                }
                host.discard_item(connection, candidate.item.take())?;
                let (remainder, duplicate_run_count) = result?;
                host.outbox.metrics.duplicate_run_count += duplicate_run_count as u64;
                if candidate.upload.chunk.has_transcript() {
                    // Another replica may have uploaded these deltas without their text since the barrier.
                    host.get_session(connection, SessionKind::Host)?
                        .send_missing_transcripts(|_, ranges| known.overlaps(ranges));
                }
                match remainder {
                    None => host.acknowledge_step(connection),
                    Some(upload)
                        if upload.chunk.as_bytes().len() > MAX_REMAINDER_BYTES
                            && !candidate.is_whole =>
                    {
                        host.restart_negotiation(connection)
                    }
                    Some(upload) => {
                        // If the new encoding is far larger, the background rewrite stores it in pieces.
                        if upload.chunk.as_bytes().len() <= MAX_REMAINDER_BYTES {
                            candidate.upload = upload;
                        }
                        candidate.is_redacted = true;
                        host.submit_candidate(connection, candidate)
                    }
                }
            })
        })
    }
}

/// Returns the redacted deltas of `chunk` that are not in `known`, and the number of known runs.
/// Refuses a chunk that gives a known ID different content.
fn remove_duplicates(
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
