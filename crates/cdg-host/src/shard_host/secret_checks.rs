//! The step that redacts the [secrets in an upload](crate::secret_check) before that is proposed.
//!
//! A thread without fingerprints skips it. A live upload is searched at once, and needs a job only if
//! it has a match.

use std::sync::{Arc, Weak};

use cdg_delta::Run;
use cdg_wire::{DeltaRange, Refusal, ShardId, ValidUpload};
use rustc_hash::FxHashMap;

use super::ShardHost;
use super::thread::CachedFingerprints;
use super::upload_state::{Candidate, CheckedUpload, StepEvent};
use crate::context::Context;
use crate::fingerprints::FingerprintSet;
use crate::pieces::UploadedChunk;
use crate::secret_check::{SecretCheck, SecretMatches, has_secret};
use crate::{ConnectionId, ThreadId};

/// Keeps an entry of the host's redactions below the size of a piece.
const MAX_ENTRY_REDACTION_COUNT: usize = 16;

/// The sets that loaded threads share, by their digests.
#[derive(Default)]
pub(super) struct FingerprintSets(FxHashMap<[u8; 16], Weak<FingerprintSet>>);

impl FingerprintSets {
    fn share_set(&mut self, set: FingerprintSet) -> Arc<FingerprintSet> {
        if let Some(shared) = self.0.get(&set.digest).and_then(Weak::upgrade) {
            return shared;
        }
        self.0.retain(|_, shared| shared.strong_count() > 0);
        let shared = Arc::new(set);
        self.0.insert(shared.digest, Arc::downgrade(&shared));
        shared
    }
}

impl ShardHost {
    /// Makes the next upload of each thread of `project` in `shard` read the fingerprints again.
    pub fn invalidate_fingerprints(&mut self, shard: ShardId, project: &str) {
        for id in self.threads.list_ids(shard) {
            let thread = &mut self.threads[id];
            if thread.name.get_project() == project {
                thread.fingerprints = CachedFingerprints {
                    set: None,
                    version: thread.fingerprints.version + 1,
                };
            }
        }
    }

    /// Caches `set`, unless a fingerprint was written since the cache had `version`.
    pub(super) fn cache_fingerprints(&mut self, id: ThreadId, version: u64, set: FingerprintSet) {
        if self.threads[id].fingerprints.version == version {
            self.threads[id].fingerprints.set = Some(self.fingerprint_sets.share_set(set));
        }
    }

    /// Submits `candidate` once the log has the redactions of its secrets.
    pub(super) fn check_candidate(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        mut candidate: Candidate,
    ) -> Result<(), Refusal> {
        let (_, thread) = self.get_session(connection)?;
        candidate.fingerprint_version = thread.fingerprints.version;
        let is_clean = match (&thread.fingerprints.set, &candidate.upload.live_runs) {
            _ if !candidate.upload.summary.redactions.is_empty() => true,
            (Some(set), _) if set.is_empty() => true,
            (Some(set), Some(runs)) => !has_secret(set, &context.get_cluster()?.id, runs),
            _ => false,
        };
        if is_clean {
            return self.submit_candidate(context, connection, candidate);
        }
        let known_ranges = (candidate.upload.summary.ranges.iter()).map(|range| DeltaRange {
            start: 0,
            end: thread.index.get_length(range.actor),
            ..*range
        });
        let (known_ranges, chunk) = (
            known_ranges.collect(),
            UploadedChunk::Inline(candidate.upload.chunk.clone()),
        );
        let upload = CheckedUpload::Append(candidate.into());
        self.start_secret_check(context, connection, chunk, known_ranges, upload)
    }

    /// Queues the backfill of the entry at `offset` once the log has the redactions of its secrets.
    pub(super) fn check_backfill(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        offset: u64,
        chunk: UploadedChunk,
    ) -> Result<(), Refusal> {
        let (_, thread) = self.get_session(connection)?;
        if (thread.fingerprints.set.as_ref()).is_some_and(|set| set.is_empty()) {
            return self.queue_backfill(context, connection, offset, chunk);
        }
        let upload = CheckedUpload::Backfill(offset, chunk.clone());
        self.start_secret_check(context, connection, chunk, Vec::new(), upload)
    }

    fn start_secret_check(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        chunk: UploadedChunk,
        known_ranges: Vec<DeltaRange>,
        upload: CheckedUpload,
    ) -> Result<(), Refusal> {
        let CachedFingerprints { set, version } =
            self.get_session(connection)?.1.fingerprints.clone();
        let check = SecretCheck {
            cluster: context.get_cluster()?.id,
            unix_ms: context.get_unix_ms(),
            cached_set: set,
            known_ranges,
        };
        self.wait_for_job(connection, chunk.get_job_class(), move |log| {
            StepEvent::SecretsSearched {
                upload,
                fingerprint_version: version,
                result: check.search_chunk(log, chunk),
            }
        })
    }

    pub(super) fn finish_secret_check(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        upload: CheckedUpload,
        fingerprint_version: u64,
        matches: SecretMatches,
    ) -> Result<(), Refusal> {
        let id = self.get_session(connection)?.0.thread;
        if self.threads[id].fingerprints.version != fingerprint_version
            && let CheckedUpload::Backfill(offset, chunk) = upload
        {
            return self.check_backfill(context, connection, offset, chunk);
        }
        if let Some(set) = matches.current_set {
            self.cache_fingerprints(id, fingerprint_version, set);
        }
        self.append_redactions(context, connection, upload, matches.redactions)
    }

    /// Commits those of `redactions` that the log lacks, one entry at a time, and continues with `upload`.
    pub(super) fn append_redactions(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        upload: CheckedUpload,
        mut redactions: Vec<Run>,
    ) -> Result<(), Refusal> {
        if redactions.is_empty() {
            return match upload {
                CheckedUpload::Append(candidate) => {
                    self.submit_candidate(context, connection, *candidate)
                }
                CheckedUpload::Backfill(offset, chunk) => {
                    self.queue_backfill(context, connection, offset, chunk)
                }
            };
        }
        let (session, thread) = self.get_session(connection)?;
        let mut runs =
            redactions.split_off(redactions.len().saturating_sub(MAX_ENTRY_REDACTION_COUNT));
        runs.retain(|run| thread.index.get_length(run.header.id.actor) == 0);
        let (id, identity) = (session.thread, session.identity.clone());
        if !runs.is_empty() {
            let own_item = upload.get_item();
            self.erase_unfinished_items(context, id, |item, _| Some(item) != own_item);
            let candidate = Candidate::new(ValidUpload::from_runs(runs)?);
            self.append_candidate(context, id, candidate, &identity, None);
        }
        self.wait_for_commit(
            context,
            connection,
            StepEvent::RedactionsCommitted(upload, redactions),
        )
    }
}
