//! Fingerprints of redacted secrets, by which a scan finds their other copies.
//!
//! A redaction names deltas, so it cannot cover a copy that is still on an offline laptop, or that a
//! restore has lost. Every shard therefore keeps the project's fingerprints, but never the text.
//!
//! A backup may hold a fingerprint that was removed later. So a removal also records the fingerprint's
//! *removal ID* as an erased blob. Replicas keep those IDs and return them to a restored cluster.
//!
//! A fingerprint for one thread is stored only in that thread's shard, under a key that releases up
//! to 0.3 do not read. A removal covers the text's fingerprints for the project and for all its threads.
//!
//! ```text
//! key   = 'f' project (1 thread)? 0 hash
//! value = version varint(byte count) varint(prefix code) varint(expiry_ms) bytes(user) is_ascii? varint(revision)?
//!         removal_id*
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_delta::encodings::{find_byte_ranges, list_encodings, visit_decodings};
use cdg_delta::limits::check_limit;
use cdg_delta::{BlobId, DecodeError, REDACTION_PLACEHOLDER};
use cdg_wire::blobs::REMOVAL_ID_PREFIX;
use cdg_wire::{
    ClusterId, ClusterIdentity, FINGERPRINT_TEXT_BYTES, Refusal, ShardId, TextHash, ThreadName,
    compute_text_hash,
};
use serde::{Deserialize, Serialize};

use super::blobs::{read_removal_ids, write_removal_id};
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::sweep_state::{Sweep, is_sweep_key};

const KEY_PREFIX: u8 = b'f';
const FORMAT_VERSION: u8 = 2;
pub(crate) const LIFETIME_MS: u64 = 90 * 24 * 3_600_000;
const MAX_FINGERPRINT_COUNT: usize = 4096;
/// The search hashes text only where these first bytes have the 16-bit code of some fingerprint.
const PREFIX_BYTES: usize = *FINGERPRINT_TEXT_BYTES.start();
/// A longer text takes too long to hash at every match of a common prefix, such as an indentation.
/// Its code is that of a rolling hash of all its bytes.
const MAX_PREFIX_CODED_BYTES: usize = 16 << 10;
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Serialize, Deserialize)]
struct Fingerprint {
    hash: TextHash,
    /// The only thread that it applies to, or `None` for the whole project.
    thread: Option<String>,
    byte_count: usize,
    prefix_code: u16,
    /// A Unix time. It is 0 for a fingerprint that was removed.
    expiry_ms: u64,
    /// The author of the redactions that it causes.
    user: Arc<str>,
    /// If so, a scan need not decode blobs in the legacy encodings.
    is_ascii: bool,
    /// The number of writes of this text's fingerprints. Releases up to 0.3 neither write nor read it.
    revision: u64,
    /// The fingerprint counts as removed once the first ID is recorded. The others are those that it
    /// had before a renewal, as in a backup. Releases up to 0.3 store none.
    removal_ids: Vec<BlobId>,
}

fn build_removal_id(hasher: &blake3::Hasher) -> BlobId {
    let mut id = BlobId(hasher.finalize().into());
    id.0[..REMOVAL_ID_PREFIX.len()].copy_from_slice(&REMOVAL_ID_PREFIX);
    set_max_expiry(id, 0)
}

/// A recorded ID ends with the latest expiry time that it removes. So it does not remove a later
/// fingerprint in a shard that has missed the removal, and has chosen the same ID again.
fn set_max_expiry(mut id: BlobId, max_expiry_ms: u64) -> BlobId {
    *id.0.last_chunk_mut().expect("an ID has 32 bytes") = max_expiry_ms.to_be_bytes();
    id
}

/// Returns whether one of `recorded_ids` removes a fingerprint that has `id` and `expiry_ms`.
fn has_removal(recorded_ids: &BTreeSet<BlobId>, id: BlobId, expiry_ms: u64) -> bool {
    let [start, end] = [expiry_ms, u64::MAX].map(|time_ms| set_max_expiry(id, time_ms));
    recorded_ids.range(start..=end).next().is_some()
}

/// Returns the first ID of `hash` on `timeline` that is not in `used_ids`, so a renewal keeps its ID
/// and all shards choose the same. `key` is secret, so that a replica cannot test guesses of the text.
fn select_removal_id(
    key: &[u8; 32],
    timeline: u64,
    scope: &str,
    hash: &TextHash,
    used_ids: &BTreeSet<BlobId>,
) -> BlobId {
    let mut hasher = blake3::Hasher::new_keyed(&blake3::derive_key("cdg removal ID", key));
    (hasher.update(&timeline.to_le_bytes()).update(hash)).update(scope.as_bytes());
    loop {
        let id = build_removal_id(hasher.update(&[0]));
        if !has_removal(used_ids, id, 0) {
            return id;
        }
    }
}

fn compute_prefix_code(prefix: [u8; PREFIX_BYTES]) -> u16 {
    (u64::from_le_bytes(prefix).wrapping_mul(HASH_MULTIPLIER) >> 48) as u16
}

/// Returns the code of each window of `byte_count` bytes, in linear time.
fn list_rolling_codes(bytes: &[u8], byte_count: usize) -> impl Iterator<Item = u16> {
    let (mut hash, weight) = (0u64, HASH_MULTIPLIER.wrapping_pow(byte_count as u32));
    let codes = bytes.iter().enumerate().map(move |(index, &byte)| {
        let removed = index
            .checked_sub(byte_count)
            .map_or(0, |index| bytes[index]);
        hash = hash.wrapping_sub(weight.wrapping_mul(removed.into()));
        hash = hash.wrapping_add(byte.into()).wrapping_mul(HASH_MULTIPLIER);
        (hash >> 48) as u16
    });
    codes.skip(byte_count - 1)
}

fn build_scope(project: &str, thread: Option<&str>) -> String {
    thread.map_or(project.to_owned(), |thread| {
        format!("{project}\x01{thread}")
    })
}

fn build_key(scope: &str, suffix: &[u8]) -> Vec<u8> {
    [&[KEY_PREFIX], scope.as_bytes(), suffix].concat()
}

/// Names contain no control characters.
fn is_key_separator(byte: &u8) -> bool {
    *byte <= 1
}

impl Fingerprint {
    fn build_key(&self, project: &str) -> Vec<u8> {
        let scope = build_scope(project, self.thread.as_deref());
        [&build_key(&scope, &[0])[..], &self.hash].concat()
    }

    /// Lists the IDs of this record and of its earlier forms. Release 0.3 stores none, so one is derived.
    fn list_removal_ids(&self, project: &str) -> Vec<BlobId> {
        match self.removal_ids.is_empty() {
            true => vec![build_removal_id(
                blake3::Hasher::new().update(&self.build_key(project)),
            )],
            false => self.removal_ids.clone(),
        }
    }

    /// Adds this fingerprint to `others`, in `batch`. Expired and removed ones are deleted
    /// only at the count limit, because `unix_ms` may come from a clock that is far ahead, and because
    /// their revisions reject delayed requests.
    fn write_record(
        &self,
        project: &str,
        mut others: Vec<Self>,
        unix_ms: u64,
        batch: &mut WriteBatch,
    ) -> Result<(), Refusal> {
        let is_full = others.len() >= MAX_FINGERPRINT_COUNT;
        let is_replaced = |other: &mut Self| {
            (is_full && other.expiry_ms <= unix_ms)
                || (other.hash == self.hash && other.thread == self.thread)
        };
        for replaced in others.extract_if(.., is_replaced) {
            batch.delete(replaced.build_key(project));
        }
        check_limit(
            "fingerprint count of the project",
            others.len() + usize::from(self.expiry_ms > 0),
            MAX_FINGERPRINT_COUNT,
        )?;
        batch.put(self.build_key(project), self.encode());
        Ok(())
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
        output.push(self.is_ascii.into());
        write_varint(&mut output, self.revision);
        output.extend(self.removal_ids.iter().flat_map(|id| id.0));
        output
    }

    fn decode(key: &[u8], value: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(value);
        reader.expect_version(FORMAT_VERSION)?;
        let (scope, hash) = key.split_last_chunk().ok_or(DecodeError::Truncated)?;
        let thread = scope
            .split(is_key_separator)
            .nth(1)
            .filter(|name| !name.is_empty());
        let mut fingerprint = Self {
            hash: *hash,
            thread: thread.map(|name| String::from_utf8_lossy(name).into_owned()),
            byte_count: reader.read_u32()? as usize,
            prefix_code: reader.read_u32()? as u16,
            expiry_ms: reader.read_varint()?,
            user: reader.read_str()?.into(),
            is_ascii: !reader.is_empty() && reader.read_u8()? == 1,
            revision: match reader.is_empty() {
                true => 0,
                false => reader.read_varint()?,
            },
            removal_ids: Vec::new(),
        };
        while !reader.is_empty() {
            fingerprint.removal_ids.push(BlobId(reader.read_array()?));
        }
        Ok(fingerprint)
    }
}

/// Returns the fingerprints of `project` and of its threads, and its recorded removal IDs.
fn read_fingerprints(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    project: &str,
    needs_removal_ids: bool,
) -> Result<(Vec<Fingerprint>, BTreeSet<BlobId>), ReadError> {
    let mut results = Vec::new();
    reader.scan(
        shard,
        &build_key(project, &[0]),
        &build_key(project, &[2]),
        &mut |key, value| {
            results.push(Fingerprint::decode(key, &value));
            true
        },
    )?;
    let mut fingerprints = results.into_iter().collect::<Result<Vec<_>, _>>()?;
    if fingerprints.is_empty() && !needs_removal_ids {
        return Ok(Default::default());
    }
    let removal_ids = read_removal_ids(reader, shard, project)?;
    for fingerprint in &mut fingerprints {
        let id = fingerprint.list_removal_ids(project)[0];
        if has_removal(&removal_ids, id, fingerprint.expiry_ms) {
            fingerprint.expiry_ms = 0;
        }
    }
    Ok((fingerprints, removal_ids))
}

/// The active fingerprints that apply to a thread.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FingerprintSet {
    /// Sorted by prefix code.
    fingerprints: Vec<Fingerprint>,
    /// Changes when a fingerprint is added, is removed or expires, but not when it is renewed.
    pub(super) digest: TextHash,
    /// The digest that the set had before any of its fingerprints expired.
    pub(super) unexpired_digest: TextHash,
}

fn compute_digest(fingerprints: &[Fingerprint]) -> TextHash {
    // The context invalidates the checkpoints of 0.3, which name texts that were not searched for.
    let mut hasher = blake3::Hasher::new_derive_key("cdg searched fingerprints");
    for fingerprint in fingerprints {
        hasher.update(&fingerprint.hash);
        hasher.update(fingerprint.thread.as_deref().unwrap_or_default().as_bytes());
    }
    hasher.finalize().as_bytes().as_chunks().0[0]
}

impl FingerprintSet {
    pub fn is_storage_key(key: &[u8]) -> bool {
        key.first() == Some(&KEY_PREFIX) && !is_sweep_key(key)
    }

    /// Returns the project of a fingerprint's `key`, and `None` for any other key.
    pub fn parse_project(key: &[u8]) -> Option<&str> {
        let scope = Self::is_storage_key(key).then(|| &key[1..])?;
        str::from_utf8(scope.split(is_key_separator).next()?).ok()
    }

    pub fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        thread: &ThreadName,
        unix_ms: u64,
    ) -> Result<Self, ReadError> {
        Self::read_scope(reader, shard, thread.get_project(), Some(thread), unix_ms)
    }

    /// Reads the fingerprints of the whole `project`, and those of `thread`.
    pub fn read_scope(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        project: &str,
        thread: Option<&ThreadName>,
        unix_ms: u64,
    ) -> Result<Self, ReadError> {
        let (mut fingerprints, _) = read_fingerprints(reader, shard, project, false)?;
        let thread = thread.map(ThreadName::as_str);
        fingerprints.retain(|stored| stored.thread.is_none() || stored.thread.as_deref() == thread);
        let has_expired =
            (fingerprints.iter()).any(|stored| (1..=unix_ms).contains(&stored.expiry_ms));
        let sweep = has_expired.then(|| Sweep::read(reader, shard, project));
        let unix_ms =
            (sweep.transpose()?.flatten()).map_or(unix_ms, |sweep| unix_ms.min(sweep.start_ms));
        let [unexpired_digest, digest] = [0, unix_ms].map(|time_ms| {
            fingerprints.retain(|fingerprint| fingerprint.expiry_ms > time_ms);
            compute_digest(&fingerprints)
        });
        fingerprints.sort_by_key(|fingerprint| fingerprint.prefix_code);
        Ok(Self {
            fingerprints,
            digest,
            unexpired_digest,
        })
    }

    /// Lists the texts of `project` whose fingerprints in `shard` were all removed.
    pub fn list_allowed_hashes(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        project: &str,
    ) -> Result<BTreeSet<TextHash>, ReadError> {
        let (mut fingerprints, _) = read_fingerprints(reader, shard, project, false)?;
        // A later redaction of a short text leaves the record of its removal unchanged.
        fingerprints.retain(|stored| FINGERPRINT_TEXT_BYTES.contains(&stored.byte_count));
        let [removed, others] = [true, false].map(|is_removed| {
            let selected =
                (fingerprints.iter()).filter(|stored| (stored.expiry_ms == 0) == is_removed);
            BTreeSet::from_iter(selected.map(|stored| stored.hash))
        });
        Ok(&removed - &others)
    }

    /// Lists the projects that have an active fingerprint or an unfinished sweep.
    pub fn list_projects(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        unix_ms: u64,
    ) -> Result<Vec<String>, ReadError> {
        let mut projects = Vec::new();
        reader.scan(
            shard,
            &[KEY_PREFIX],
            &[KEY_PREFIX + 1],
            &mut |key, value| {
                if Fingerprint::decode(key, &value).is_ok_and(|stored| stored.expiry_ms > unix_ms) {
                    let project = key[1..].split(is_key_separator).next();
                    projects.extend(project.map(|name| String::from_utf8_lossy(name).into_owned()));
                }
                true
            },
        )?;
        projects.extend(Sweep::list_unfinished(reader, shard)?.into_keys());
        projects.sort_unstable();
        projects.dedup();
        Ok(projects)
    }

    /// Returns whether the set had a fingerprint of `text` for the whole project.
    pub fn remove_text(&mut self, cluster: &ClusterId, text: &str) -> bool {
        let hash = compute_text_hash(cluster, text.as_bytes());
        let removed = (self.fingerprints).extract_if(.., |fingerprint| fingerprint.hash == hash);
        removed.filter(|stored| stored.thread.is_none()).count() > 0
    }

    /// Returns whether `text` has a fingerprint for the whole project, and so for its shared blobs.
    pub fn covers_project(&self, cluster: &ClusterId, text: &str) -> bool {
        let hash = compute_text_hash(cluster, text.as_bytes());
        (self.fingerprints.iter()).any(|stored| stored.hash == hash && stored.thread.is_none())
    }

    /// Returns the text whose fingerprint stands for all messages with `external_id`.
    pub fn format_message_text(external_id: &str) -> String {
        format!("\0external ID\0{external_id}")
    }

    /// Returns whether the messages with `external_id` are redacted as a whole.
    pub fn covers_message(&self, cluster: &ClusterId, external_id: &str) -> bool {
        let hash = compute_text_hash(cluster, Self::format_message_text(external_id).as_bytes());
        self.fingerprints.iter().any(|stored| stored.hash == hash)
    }

    pub fn is_empty(&self) -> bool {
        self.fingerprints.is_empty()
    }

    /// Returns `None` if the set is empty.
    pub fn get_max_text_bytes(&self) -> Option<usize> {
        (self.fingerprints.iter().map(|stored| stored.byte_count)).max()
    }

    /// Returns the Unix time of the latest write, by the clock of the node that made it.
    pub fn get_write_time_ms(&self) -> u64 {
        let expiry_ms = self
            .fingerprints
            .iter()
            .map(|stored| stored.expiry_ms)
            .max();
        expiry_ms.unwrap_or(0).saturating_sub(LIFETIME_MS)
    }

    pub fn is_ascii(&self) -> bool {
        self.fingerprints.iter().all(|stored| stored.is_ascii)
    }

    /// Returns each fingerprinted text that `content` has in some encoding, with the user who
    /// redacted it. With `is_text`, `content` is UTF-8.
    pub fn recover_texts(
        &self,
        cluster: &ClusterId,
        content: &[u8],
        is_text: bool,
    ) -> BTreeMap<String, Arc<str>> {
        let mut texts = BTreeMap::new();
        if (self.fingerprints.iter()).any(|stored| stored.byte_count <= 3 * content.len()) {
            let mut matcher = self.create_matcher(cluster, &mut texts);
            visit_decodings(content, is_text || self.is_ascii(), &mut matcher);
        }
        // Placeholders would be found again after their redaction.
        texts.retain(|text, _| !text.trim_matches(REDACTION_PLACEHOLDER).is_empty());
        texts
    }

    /// Returns whether a redaction would change the blob `content`. [`Self::recover_texts`] also finds a text
    /// that `content` has in none of its encodings, such as one that zero bytes interrupt.
    pub fn has_erasable_text(&self, cluster: &ClusterId, content: &[u8]) -> bool {
        (self.recover_texts(cluster, content, false).keys())
            .any(|text| !find_byte_ranges(content, &list_encodings(text)).is_empty())
    }

    /// Returns a function that adds each fingerprinted text in its argument to `texts`, with the
    /// user who redacted it.
    pub fn create_matcher(
        &self,
        cluster: &ClusterId,
        texts: &mut BTreeMap<String, Arc<str>>,
    ) -> impl FnMut(&[u8]) {
        let mut code_bits = [0u64; (1 << u16::BITS) / 64];
        let (short, long): (Vec<_>, Vec<_>) = (self.fingerprints.iter())
            .partition(|stored| stored.byte_count <= MAX_PREFIX_CODED_BYTES);
        for fingerprint in &short {
            code_bits[usize::from(fingerprint.prefix_code / 64)] |=
                1 << (fingerprint.prefix_code % 64);
        }
        move |bytes| {
            let mut check_candidate = |start: usize, fingerprint: &Fingerprint| {
                if let Some(text) = bytes[start..].get(..fingerprint.byte_count)
                    && compute_text_hash(cluster, text) == fingerprint.hash
                {
                    texts.insert(
                        String::from_utf8_lossy(text).into(),
                        fingerprint.user.clone(),
                    );
                }
            };
            for fingerprint in long
                .iter()
                .filter(|stored| stored.byte_count <= bytes.len())
            {
                for (start, code) in list_rolling_codes(bytes, fingerprint.byte_count).enumerate() {
                    if code == fingerprint.prefix_code {
                        check_candidate(start, fingerprint);
                    }
                }
            }
            for (start, prefix) in bytes.windows(PREFIX_BYTES).enumerate() {
                let code = compute_prefix_code(prefix.as_chunks().0[0]);
                if code_bits[usize::from(code / 64)] & (1 << (code % 64)) == 0 {
                    continue;
                }
                let index = short.partition_point(|stored| stored.prefix_code < code);
                let candidates = short[index..].iter();
                for fingerprint in candidates.take_while(|stored| stored.prefix_code == code) {
                    check_candidate(start, fingerprint);
                }
            }
        }
    }
}

/// What one shard stores about a text, as a fingerprint of a whole project.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FingerprintState {
    /// The revision that a change must expect.
    pub revision: u64,
    pub is_active: bool,
    /// Unlike an absent or expired fingerprint.
    pub is_removed: bool,
}

impl FingerprintState {
    pub fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        (project, text): (&str, &str),
        cluster: &ClusterId,
        unix_ms: u64,
    ) -> Result<Self, ReadError> {
        let hash = compute_text_hash(cluster, text.as_bytes());
        let (mut stored, _) = read_fingerprints(reader, shard, project, false)?;
        stored.retain(|other| other.hash == hash);
        let of_project = stored.iter().find(|other| other.thread.is_none());
        Ok(Self {
            revision: stored.iter().map(|other| other.revision).max().unwrap_or(0),
            is_active: of_project.is_some_and(|other| other.expiry_ms > unix_ms),
            is_removed: of_project.is_some_and(|other| other.expiry_ms == 0),
        })
    }
}

/// A request to add the fingerprint of `text`, for `thread` or else for `project`, or to remove all
/// its fingerprints.
pub(crate) struct FingerprintChange {
    pub project: String,
    pub thread: Option<String>,
    pub text: String,
    pub is_active: bool,
    pub user: Arc<str>,
}

impl FingerprintChange {
    /// Returns the revision that the change replaces, and its write. `key` is the current receipt key.
    pub fn build_write(
        self,
        reader: &mut dyn ShardReader,
        shard: ShardId,
        cluster: ClusterIdentity,
        key: [u8; 32],
        unix_ms: u64,
    ) -> Result<(u64, WriteBatch), Refusal> {
        let Self {
            project,
            thread,
            text,
            is_active,
            user,
        } = self;
        let prefix_code = match text.as_bytes().first_chunk() {
            // A short text has no fingerprint, but the record of a removal ends its running searches.
            None if !is_active => 0,
            Some(prefix) if text.len() <= MAX_PREFIX_CODED_BYTES => compute_prefix_code(*prefix),
            Some(_) if FINGERPRINT_TEXT_BYTES.contains(&text.len()) => {
                list_rolling_codes(text.as_bytes(), text.len())
                    .next()
                    .expect("the text is one window")
            }
            _ => {
                return Err(Refusal::Invalid(format!(
                    "the text has {} bytes, outside {FINGERPRINT_TEXT_BYTES:?}",
                    text.len()
                )));
            }
        };
        let hash = compute_text_hash(&cluster.id, text.as_bytes());
        let (stored, used_ids) = read_fingerprints(reader, shard, &project, true)?;
        let of_text = || stored.iter().filter(|other| other.hash == hash);
        let revision = of_text().map(|other| other.revision).max().unwrap_or(0);
        let removed = of_text().filter(|other| !is_active && other.thread != thread);
        let mut threads = Vec::from_iter(removed.map(|other| other.thread.clone()));
        let mut batch = WriteBatch::default();
        // Release 0.3.1 sets a fingerprint without a sweep.
        let is_renewal = of_text().any(|other| other.thread.is_none() && other.expiry_ms > unix_ms)
            && Sweep::has_started(reader, shard, &project)?;
        if is_active && thread.is_none() && !is_renewal {
            // The key is secret, so that the generation tells nothing about the text.
            let numbers = [revision, unix_ms, cluster.timeline].map(u64::to_le_bytes);
            let input = [&hash[..], numbers.as_flattened()].concat();
            let previous = Sweep::read(reader, shard, &project)?;
            let sweep = Sweep {
                generation: blake3::keyed_hash(&key, &input).as_bytes().as_chunks().0[0],
                start_ms: previous.map_or(unix_ms, |previous| previous.start_ms.min(unix_ms)),
            };
            sweep.write_start(&mut batch, &project);
        }
        threads.push(thread);
        for thread in threads {
            let previous = of_text().find(|other| other.thread == thread);
            let mut removal_ids = (previous.filter(|previous| previous.expiry_ms > 0))
                .map_or(Vec::new(), |previous| previous.list_removal_ids(&project));
            let max_expiry_ms =
                (unix_ms + LIFETIME_MS).max(previous.map_or(0, |previous| previous.expiry_ms));
            for id in removal_ids.extract_if(.., |_| !is_active) {
                write_removal_id(&mut batch, &project, set_max_expiry(id, max_expiry_ms));
            }
            let scope = build_scope(&project, thread.as_deref());
            let id = select_removal_id(&key, cluster.timeline, &scope, &hash, &used_ids);
            removal_ids.retain(|other| *other != id);
            removal_ids.insert(0, id);
            let fingerprint = Fingerprint {
                hash,
                thread,
                revision: revision.wrapping_add(1),
                byte_count: text.len(),
                prefix_code,
                expiry_ms: if is_active { unix_ms + LIFETIME_MS } else { 0 },
                user: user.clone(),
                is_ascii: text.is_ascii(),
                removal_ids,
            };
            fingerprint.write_record(&project, stored.clone(), unix_ms, &mut batch)?;
        }
        Ok((revision, batch))
    }
}
