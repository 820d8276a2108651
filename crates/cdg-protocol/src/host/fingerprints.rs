//! Fingerprints of redacted secrets, by which a host redacts the copies that are uploaded later.
//!
//! A redaction names deltas, so it cannot cover a copy that is still on an offline laptop, or that a
//! restore has lost. Every shard therefore keeps the project's fingerprints, and searches the text of
//! each upload for them. It commits a redaction of its own before it accepts a matching upload.
//!
//! ```text
//! key   = 'f' project 0 hash
//! value = version varint(byte count) varint(prefix code) varint(expiry_ms) bytes(user)
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_delta::limits::{MAX_REDACTED_RANGE_COUNT, check_limit};
use cdg_delta::{DecodeError, Run, TextRange};
use cdg_graph::ActorId;

use super::log_reader::LogReader;
use super::pieces::{ChunkSource, StagedItem};
use super::sessions::SessionKind;
use super::uploads::Candidate;
use super::{ConnectionId, Host};
use crate::slicing::decode_available_runs;
use crate::store::{ReadError, ShardReader, WriteBatch, WriteOperation};
use crate::wire::{FINGERPRINT_TEXT_BYTES, ValidUpload};
use crate::{ClusterId, Refusal, ShardId};

const FORMAT_VERSION: u8 = 2;
const LIFETIME_MS: u64 = 90 * 24 * 3_600_000;
const MAX_FINGERPRINT_COUNT: usize = 4096;
/// The search hashes text only where these first bytes have the 16-bit code of some fingerprint.
const PREFIX_BYTES: usize = *FINGERPRINT_TEXT_BYTES.start();
/// The most redactions that the host puts in one entry.
const MAX_ENTRY_REDACTION_COUNT: usize = 64;

type TextHash = [u8; 16];
type StepContinuation = Box<dyn FnOnce(&mut Host) -> Result<(), Refusal> + Send>;

#[derive(Clone)]
pub(super) struct Fingerprint {
    hash: TextHash,
    byte_count: usize,
    prefix_code: u16,
    /// A Unix time. It is 0 for a fingerprint that was removed.
    expiry_ms: u64,
    /// The author of the redactions that it causes.
    user: Arc<str>,
}

fn compute_prefix_code(prefix: [u8; PREFIX_BYTES]) -> u16 {
    (u64::from_le_bytes(prefix).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16
}

/// The key survives a restore and a change of the cluster secret.
fn compute_text_hash(cluster: &ClusterId, text: &[u8]) -> TextHash {
    let key = std::array::from_fn(|index| cluster[index % cluster.len()]);
    blake3::keyed_hash(&key, text).as_bytes().as_chunks().0[0]
}

fn build_key(project: &str, suffix: &[u8]) -> Vec<u8> {
    [b"f", project.as_bytes(), suffix].concat()
}

impl Fingerprint {
    fn build_key(&self, project: &str) -> Vec<u8> {
        [&build_key(project, &[0])[..], &self.hash].concat()
    }

    fn encode(&self) -> Vec<u8> {
        let mut output = vec![FORMAT_VERSION];
        for value in [
            self.byte_count as u64,
            self.prefix_code.into(),
            self.expiry_ms,
        ] {
            write_varint(&mut output, value);
        }
        write_bytes(&mut output, self.user.as_bytes());
        output
    }

    fn decode(key: &[u8], value: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(value);
        reader.expect_version(FORMAT_VERSION)?;
        Ok(Self {
            hash: *key.last_chunk().ok_or(DecodeError::Truncated)?,
            byte_count: reader.read_u32()? as usize,
            prefix_code: reader.read_u32()? as u16,
            expiry_ms: reader.read_varint()?,
            user: reader.read_str()?.into(),
        })
    }
}

pub(super) fn read_fingerprints(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    project: &str,
) -> Result<Vec<Fingerprint>, ReadError> {
    let mut results = Vec::new();
    reader.scan(
        shard,
        &build_key(project, &[0]),
        &build_key(project, &[1]),
        &mut |key, value| {
            results.push(Fingerprint::decode(key, &value));
            true
        },
    )?;
    Ok(results.into_iter().collect::<Result<_, _>>()?)
}

/// The fingerprints of a project, by their prefix codes. Clones share their memory.
#[derive(Clone, Default)]
pub(super) struct FingerprintSet(Arc<BTreeMap<(u16, TextHash), Fingerprint>>);

impl FingerprintSet {
    /// Adds `stored` without replacing any fingerprint, because those were committed after the read.
    pub fn add_stored(&mut self, stored: Vec<Fingerprint>) {
        for fingerprint in stored {
            let key = (fingerprint.prefix_code, fingerprint.hash);
            Arc::make_mut(&mut self.0).entry(key).or_insert(fingerprint);
        }
    }

    pub fn is_active(&self, unix_ms: u64) -> bool {
        self.0
            .values()
            .any(|fingerprint| fingerprint.expiry_ms > unix_ms)
    }

    pub fn get_memory_bytes(&self) -> usize {
        2 * self.0.len() * size_of::<Fingerprint>()
    }

    /// Returns redactions of every match in `runs`. Equal runs get redactions with equal IDs.
    fn create_redactions(&self, cluster: &ClusterId, unix_ms: u64, runs: &[Run]) -> Vec<Run> {
        // Most positions are ruled out by the low byte of their code.
        let mut filter = [false; 1 << u8::BITS];
        self.0
            .keys()
            .for_each(|&(code, _)| filter[usize::from(code as u8)] = true);
        let mut ranges = BTreeMap::<Arc<str>, Vec<TextRange>>::new();
        for run in runs {
            let (text, mut byte_offset, mut scalar_offset) = (run.body.get_text(), 0, 0);
            let mut matches = BTreeMap::<_, Vec<_>>::new();
            for (start, prefix) in text.as_bytes().windows(PREFIX_BYTES).enumerate() {
                let code = compute_prefix_code(prefix.as_chunks().0[0]);
                if !filter[usize::from(code as u8)] {
                    continue;
                }
                for (_, fingerprint) in self.0.range((code, [0; 16])..=(code, [u8::MAX; 16])) {
                    if fingerprint.expiry_ms > unix_ms
                        && let Some(candidate) = text.get(start..start + fingerprint.byte_count)
                        && compute_text_hash(cluster, candidate.as_bytes()) == fingerprint.hash
                    {
                        scalar_offset += text[std::mem::replace(&mut byte_offset, start)..start]
                            .chars()
                            .count() as u32;
                        let scalars =
                            scalar_offset..scalar_offset + candidate.chars().count() as u32;
                        matches.entry(&fingerprint.user).or_default().push(scalars);
                    }
                }
            }
            for (user, scalars) in matches {
                ranges
                    .entry(user.clone())
                    .or_default()
                    .extend(run.locate_text(scalars));
            }
        }
        let mut redactions = Vec::new();
        for (user, ranges) in ranges {
            let groups = ranges.chunks(MAX_REDACTED_RANGE_COUNT);
            redactions.extend(
                groups.map(|ranges| create_redaction(&user, runs[0].header.time_ms, ranges)),
            );
        }
        redactions
    }
}

/// Returns a redaction whose actor is a hash of its fields.
fn create_redaction(user: &Arc<str>, time_ms: u64, ranges: &[TextRange]) -> Run {
    let create_run =
        |actor| Run::new_redaction(ActorId(actor), user.clone(), time_ms, ranges, &[], &[]);
    let mut hasher = cdg_delta::DeltaHasher::default();
    hasher.add_run(&create_run(0));
    create_run(u128::from_le_bytes(hasher.finish()) as u64)
}

/// Removes those of `redactions` that erase nothing outside `redacted_ranges`, which are sorted.
fn remove_redundant_redactions(redactions: &mut Vec<Run>, mut redacted_ranges: Vec<TextRange>) {
    let get_start = |range: &TextRange| (range.delta, range.offset);
    let get_end = |range: &TextRange| {
        (
            range.delta,
            u64::from(range.offset) + u64::from(range.length),
        )
    };
    // Without nested ranges, the ends are in ascending order too.
    redacted_ranges.dedup_by(|range, previous| get_end(range) <= get_end(previous));
    let is_redacted = |range: &TextRange| {
        let count = redacted_ranges.partition_point(|other| get_start(other) <= get_start(range));
        (redacted_ranges[..count].last()).is_some_and(|other| get_end(other) >= get_end(range))
    };
    redactions.retain(|run| {
        let ranges = run.header.operation.list_redacted_ranges();
        !ranges.iter().all(is_redacted)
    });
}

impl Host {
    /// Returns a job that builds the write which adds the fingerprint of `text`, or removes it.
    pub(super) fn prepare_fingerprint(
        &self,
        connection: ConnectionId,
        shard: ShardId,
        project: String,
        text: String,
        is_active: bool,
    ) -> impl FnOnce(&mut dyn ShardReader) -> Result<WriteBatch, Refusal> + use<> {
        let (cluster, unix_ms) = (self.get_cluster(), self.get_unix_ms());
        let user = self.connections[&connection].identity.user.clone();
        move |reader| {
            let prefix = text
                .as_bytes()
                .first_chunk()
                .filter(|_| FINGERPRINT_TEXT_BYTES.contains(&text.len()));
            let prefix = prefix.ok_or_else(|| {
                Refusal::Invalid(format!(
                    "the text has {} bytes, outside {FINGERPRINT_TEXT_BYTES:?}",
                    text.len()
                ))
            })?;
            let fingerprint = Fingerprint {
                hash: compute_text_hash(&cluster?.id, text.as_bytes()),
                byte_count: text.len(),
                prefix_code: compute_prefix_code(*prefix),
                expiry_ms: if is_active { unix_ms + LIFETIME_MS } else { 0 },
                user,
            };
            let (mut batch, mut others) = (
                WriteBatch::default(),
                read_fingerprints(reader, shard, &project)?,
            );
            for replaced in others.extract_if(.., |other| {
                other.expiry_ms <= unix_ms || other.hash == fingerprint.hash
            }) {
                batch.delete(replaced.build_key(&project));
            }
            check_limit(
                "fingerprint count of the project",
                others.len() + usize::from(is_active),
                MAX_FINGERPRINT_COUNT,
            )?;
            batch.put(fingerprint.build_key(&project), fingerprint.encode());
            Ok(batch)
        }
    }

    /// Gives the fingerprints in the committed `batch` to the threads in memory.
    pub(super) fn apply_fingerprints(&mut self, shard: ShardId, batch: &WriteBatch) {
        for operation in &batch.operations {
            if let WriteOperation::Put { key, value } = operation
                && key.starts_with(&build_key("", &[]))
                && let Ok(fingerprint) = Fingerprint::decode(key, value)
            {
                for id in self.threads.list_ids(shard) {
                    let thread = &mut self.threads[id];
                    if *key == fingerprint.build_key(thread.name.get_project()) {
                        let set = Arc::make_mut(&mut thread.fingerprints.0);
                        set.insert(
                            (fingerprint.prefix_code, fingerprint.hash),
                            fingerprint.clone(),
                        );
                    }
                }
            }
        }
    }

    /// Continues the session's running step with `resume` once the log has redactions of all the
    /// secrets in `source`. `live_runs` are its runs, if they are decoded.
    pub(super) fn redact_secrets(
        &mut self,
        connection: ConnectionId,
        source: ChunkSource,
        live_runs: Option<Arc<Vec<Run>>>,
        own_item: Option<StagedItem>,
        resume: impl FnOnce(&mut Host) -> Result<(), Refusal> + Send + 'static,
    ) -> Result<(), Refusal> {
        let (cluster, unix_ms) = (self.get_cluster()?.id, self.get_unix_ms());
        let fingerprints = self
            .get_session(connection, SessionKind::Host)?
            .thread
            .fingerprints
            .clone();
        let has_no_match = |runs: Arc<Vec<Run>>| {
            (fingerprints.create_redactions(&cluster, unix_ms, &runs)).is_empty()
        };
        if !fingerprints.is_active(unix_ms) || live_runs.is_some_and(has_no_match) {
            return resume(self);
        }
        let class = source.get_job_class();
        let run = move |log: &mut LogReader<'_>| -> Result<_, Refusal> {
            let runs = source
                .read_chunk(log)?
                .as_ref()
                .map(decode_available_runs)
                .transpose()?;
            let mut redactions =
                fingerprints.create_redactions(&cluster, unix_ms, &runs.unwrap_or_default());
            if !redactions.is_empty() {
                remove_redundant_redactions(&mut redactions, log.read_all_redacted_ranges()?);
            }
            Ok(redactions)
        };
        self.wait_for_job(connection, class, run, move |host, runs| {
            host.append_redactions(connection, runs?, own_item, Box::new(resume))
        })
    }

    /// Commits those of the host's own `redactions` that the log lacks, one entry at a time.
    fn append_redactions(
        &mut self,
        connection: ConnectionId,
        mut redactions: Vec<Run>,
        own_item: Option<StagedItem>,
        resume: StepContinuation,
    ) -> Result<(), Refusal> {
        let Some(user) = redactions.last().map(|run| run.header.author.clone()) else {
            return resume(self);
        };
        let context = self.get_session(connection, SessionKind::Host)?;
        let (id, index) = (context.session.thread, &context.thread.index);
        let runs: Vec<_> =
            std::iter::from_fn(|| redactions.pop_if(|run| run.header.author == user))
                .filter(|run| index.get_length(run.header.id.actor) == 0)
                .take(MAX_ENTRY_REDACTION_COUNT)
                .collect();
        if !runs.is_empty() {
            self.erase_unfinished_items(id, |item, _| Some(item) != own_item);
            self.append_candidate(
                id,
                Candidate::new(ValidUpload::from_runs(runs)?),
                user,
                None,
            );
        }
        self.wait_for_commit(connection, move |host| {
            host.append_redactions(connection, redactions, own_item, resume)
        })
    }
}
