//! The steps that repeat deltas of the log: digests, and uploads with known or redacted deltas.

use cdg_wire::{DeltaRange, MAX_PIECE_BYTES, Refusal, RunDigest, ServerFrame};

use super::ShardHost;
use super::upload_state::{Candidate, Reconciliation, StepEvent};
use crate::ConnectionId;
use crate::context::Context;
use crate::duplicates::{is_digest_match, remove_duplicates};
use crate::jobs::JobClass;
use crate::pieces::UploadedChunk;

const MAX_MATCHED_HASH_COUNT: usize = 64;
/// If more of an upload is new than this, the client must send that part by itself, in pieces.
const MAX_REMAINDER_BYTES: usize = 4 * MAX_PIECE_BYTES;

impl ShardHost {
    /// Acknowledges `digest` if the log holds exactly the deltas behind it.
    pub(super) fn check_digest(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        digest: RunDigest,
    ) -> Result<(), Refusal> {
        let (_, thread) = self.get_session(connection)?;
        if thread.matched_hashes.contains(&digest.hash) {
            return self.acknowledge_step(context, connection);
        }
        let locator = thread.index.create_locator(digest.ranges.to_vec());
        self.wait_for_job(connection, JobClass::Decode, move |log| {
            StepEvent::DigestChecked {
                hash: digest.hash,
                is_match: is_digest_match(log, &locator, &digest),
            }
        })
    }

    pub(super) fn answer_digest(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        hash: [u8; 16],
        is_match: bool,
    ) -> Result<(), Refusal> {
        if !is_match {
            return self.refuse_step(context, connection, |accepted_count| {
                ServerFrame::DigestMismatch { accepted_count }
            });
        }
        let hashes = &mut self.get_session(connection)?.1.matched_hashes;
        hashes.truncate(MAX_MATCHED_HASH_COUNT - 1);
        hashes.push_front(hash);
        self.acknowledge_step(context, connection)
    }

    /// Starts the job that removes the deltas of `candidate` that the log has, and redacts the others.
    pub(super) fn start_reconciliation(
        &mut self,
        connection: ConnectionId,
        mut candidate: Candidate,
    ) -> Result<(), Refusal> {
        let (_, thread) = self.get_session(connection)?;
        let (index, content_version) = (&thread.index, thread.content_version);
        let known_ranges = candidate.upload.summary.ranges.iter().filter_map(|range| {
            range.intersect(&DeltaRange {
                start: 0,
                end: index.get_committed_length(range.actor),
                ..*range
            })
        });
        let known_deltas = index.create_locator(known_ranges.collect());
        candidate.is_whole &= known_deltas.ranges.is_empty();
        let chunk = candidate.upload.chunk.clone();
        let class = UploadedChunk::Inline(chunk.clone()).get_job_class();
        self.wait_for_job(connection, class, move |log| {
            let result = remove_duplicates(log, &known_deltas, chunk);
            StepEvent::DuplicatesRemoved(Box::new(Reconciliation {
                candidate,
                known_deltas,
                content_version,
                result,
            }))
        })
    }

    /// Submits what remains of a candidate.
    pub(super) fn finish_reconciliation(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        reconciliation: Reconciliation,
    ) -> Result<(), Refusal> {
        let Reconciliation {
            mut candidate,
            known_deltas,
            content_version,
            result,
        } = reconciliation;
        if result.is_err() && self.get_session(connection)?.1.content_version != content_version {
            // The job may have read the effect of a redaction that it did not know.
            return self.submit_candidate(context, connection, candidate);
        }
        self.discard_item(context, connection, candidate.item.take())?;
        let (remainder, duplicate_run_count) = result?;
        context.outbox.metrics.duplicate_run_count += duplicate_run_count as u64;
        // Another replica may have uploaded these deltas without their text since the barrier.
        let (_, thread) = self.get_session(connection)?;
        if candidate.upload.chunk.has_transcript()
            && let Some(frame) =
                thread.list_missing_transcripts(|_, ranges| known_deltas.overlaps(ranges))
        {
            context.outbox.send_frame(connection, frame);
        }
        match remainder {
            None => self.acknowledge_step(context, connection),
            Some(upload)
                if upload.chunk.as_bytes().len() > MAX_REMAINDER_BYTES && !candidate.is_whole =>
            {
                self.restart_negotiation(context, connection)
            }
            Some(upload) => {
                // If the new encoding is far larger, the background rewrite stores it in pieces.
                if upload.chunk.as_bytes().len() <= MAX_REMAINDER_BYTES {
                    candidate.upload = upload;
                }
                candidate.is_redacted = true;
                self.submit_candidate(context, connection, candidate)
            }
        }
    }
}
