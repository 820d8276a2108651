//! Finds whole copies of redacted secrets in an upload, before any replica can receive them.
//!
//! Invariant: the log has the redaction of each fingerprinted text that one upload holds whole, before
//! it has that upload. A copy that several edits assemble is left to the scan.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_delta::encodings::{convert_to_scalars, find_byte_ranges, list_encodings};
use cdg_delta::limits::MAX_REDACTED_RANGE_COUNT;
use cdg_delta::{DeltaHasher, Run, TextRange};
use cdg_graph::ActorId;
use cdg_wire::slicing::decode_available_runs;
use cdg_wire::{ClusterId, DeltaRange, Refusal};

use crate::fingerprints::FingerprintSet;
use crate::log_reader::LogReader;
use crate::pieces::UploadedChunk;

/// The search of one chunk.
pub(crate) struct SecretCheck {
    pub cluster: ClusterId,
    pub unix_ms: u64,
    /// A superset of the active fingerprints, if one is in memory.
    pub cached_set: Option<Arc<FingerprintSet>>,
    /// The deltas that the log has already, with their text.
    pub known_ranges: Vec<DeltaRange>,
}

pub(crate) struct SecretMatches {
    pub redactions: Vec<Run>,
    /// The fingerprints, if the check has read them.
    pub current_set: Option<FingerprintSet>,
}

/// A long text has several runs, so the texts of all runs are searched as one.
fn join_texts(runs: &[Run]) -> String {
    runs.iter().map(|run| run.body.get_text()).collect()
}

pub(crate) fn has_secret(set: &FingerprintSet, cluster: &ClusterId, runs: &[Run]) -> bool {
    !(set.recover_texts(cluster, join_texts(runs).as_bytes(), true)).is_empty()
}

/// Locates the occurrences of `secret` in `text`, the joined text of `runs`.
fn locate_secret(secret: &str, text: &str, runs: &[Run]) -> Vec<TextRange> {
    let matches = find_byte_ranges(text.as_bytes(), &list_encodings(secret));
    let (mut ranges, mut end) = (Vec::new(), 0);
    for run in runs {
        let (run_text, start) = (run.body.get_text(), end);
        end += run_text.len();
        let overlapping = matches[matches.partition_point(|range| range.end <= start)..].iter();
        let parts = (overlapping.take_while(|range| range.start < end))
            .map(|range| range.start.max(start) - start..range.end.min(end) - start)
            .filter(|part| !part.is_empty());
        ranges.extend(run.locate_text(convert_to_scalars(run_text, parts.collect())));
    }
    ranges
}

/// The actor is a hash of the other fields, so a repeated upload gets the same redaction.
fn create_redaction(author: &Arc<str>, time_ms: u64, ranges: &[TextRange]) -> Run {
    let create_run =
        |actor| Run::new_redaction(ActorId(actor), author.clone(), time_ms, ranges, &[], &[]);
    let mut hasher = DeltaHasher::default();
    hasher.add_run(&create_run(0));
    create_run(u128::from_le_bytes(hasher.finish()) as u64)
}

impl SecretCheck {
    pub fn search_chunk(
        self,
        log: &mut LogReader<'_>,
        chunk: UploadedChunk,
    ) -> Result<SecretMatches, Refusal> {
        let runs = chunk
            .read_chunk(log)?
            .map(|chunk| decode_available_runs(&chunk));
        let runs = runs.transpose()?.unwrap_or_default();
        let mut matches = SecretMatches {
            redactions: Vec::new(),
            current_set: None,
        };
        if (self.cached_set.as_ref()).is_some_and(|set| !has_secret(set, &self.cluster, &runs)) {
            return Ok(matches);
        }
        // A cached fingerprint may have expired or been removed.
        let set = FingerprintSet::read(log.reader, log.shard, &log.name, self.unix_ms)?;
        let (text, mut ranges_by_author) = (join_texts(&runs), BTreeMap::<_, Vec<_>>::new());
        for (secret, author) in set.recover_texts(&self.cluster, text.as_bytes(), true) {
            let ranges = locate_secret(&secret, &text, &runs).into_iter();
            (ranges_by_author.entry(author).or_default())
                .extend(ranges.filter(|range| !self.is_known(range)));
        }
        let time_ms =
            (runs.first()).map_or(0, |run| run.header.time_ms.max(set.get_write_time_ms()));
        for (author, mut ranges) in ranges_by_author {
            ranges.sort_unstable();
            let groups = ranges.chunks(MAX_REDACTED_RANGE_COUNT);
            (matches.redactions)
                .extend(groups.map(|group| create_redaction(&author, time_ms, group)));
        }
        matches.current_set = Some(set);
        Ok(matches)
    }

    fn is_known(&self, range: &TextRange) -> bool {
        (self.known_ranges.iter())
            .any(|known| known.actor == range.delta.actor && range.delta.sequence < known.end)
    }
}
