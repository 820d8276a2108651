//! The replicated state of the *sweep*: the search of a shard's part of a project for a new fingerprint.
//!
//! Invariant: while a sweep is unfinished, only the scan worker receives the earlier entries of a thread
//! that it has not covered, or a blob with a fingerprinted text.
//!
//! Each new fingerprint of a project starts a *generation*, which includes all earlier fingerprints. So one
//! sweep covers any number of them. Generations are only compared for equality, and need no clock.
//!
//! ```text
//! 'f' 2 project 0        version generation start_ms:u64    the latest generation
//! 'f' 2 project 1        version generation                 the last one whose sweep has finished
//! 't' thread 0 'j' 1     generation                         the last one that covers the thread
//! ```

use std::collections::BTreeMap;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::Reader;
use cdg_wire::{ShardId, ThreadName};

use crate::keys::{ThreadKey, parse_thread_name};
use crate::store::{ReadError, ShardReader, WriteBatch, WriteOperation};

const KEY_PREFIX: &[u8] = b"f\x02";
const START_SUFFIX: u8 = 0;
const COMPLETION_SUFFIX: u8 = 1;
/// It differs from that of a fingerprint, so that release 0.3.1 ignores these values.
const FORMAT_VERSION: u8 = 1;
const COVERAGE_KEY_SUFFIX: [u8; 10] = [0, ThreadKey::ScanCheckpoint as u8, 0, 0, 0, 0, 0, 0, 0, 1];

pub(crate) type Generation = [u8; 16];

/// An unfinished sweep.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sweep {
    pub(crate) generation: Generation,
    /// The Unix time since which sweeps have been unfinished. No fingerprint expires after it.
    pub(crate) start_ms: u64,
}

/// The state of a loaded thread.
#[derive(Default)]
pub(crate) struct Coverage {
    /// That of the project's unfinished sweep.
    pub required: Option<Generation>,
    pub covered: Option<Generation>,
    /// That of a sweep which has finished since the thread began to load.
    pub finished: Option<Generation>,
    /// The host has checked the entries from this offset on for the fingerprints of `required`.
    pub checked_offset: u64,
}

impl Coverage {
    pub fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        thread: &ThreadName,
    ) -> Result<Self, ReadError> {
        let sweep = Sweep::read(reader, shard, thread.get_project())?;
        let covered = sweep.map(|_| read_coverage(reader, shard, thread));
        Ok(Self {
            required: sweep.map(|sweep| sweep.generation),
            covered: covered.transpose()?.flatten(),
            ..Self::default()
        })
    }
}

/// An applied write of this module.
pub(crate) enum SweepChange<'a> {
    Started(&'a str, Generation),
    Finished(&'a str, Generation),
    Covered(ThreadName, Generation),
}

fn build_key(project: &str, suffix: u8) -> Vec<u8> {
    [KEY_PREFIX, project.as_bytes(), &[suffix]].concat()
}

fn build_coverage_key(thread: &ThreadName) -> Vec<u8> {
    ThreadKey::ScanCheckpoint.build(thread, 1)
}

fn encode_generation(generation: Generation) -> Vec<u8> {
    [&[FORMAT_VERSION][..], &generation].concat()
}

pub(crate) fn is_sweep_key(key: &[u8]) -> bool {
    key.starts_with(KEY_PREFIX)
}

/// Changes a restored entry so that its sweep is unfinished, and returns whether to keep the entry. The
/// sweep then skips the threads whose restored logs it has covered. It starts at `unix_ms`, so that no
/// expired fingerprint applies again.
pub(crate) fn reopen_sweep(key: &[u8], value: &mut Bytes, unix_ms: u64) -> bool {
    if !is_sweep_key(key) {
        return true;
    }
    if let Ok(sweep) = Sweep::decode(value) {
        *value = Sweep {
            start_ms: unix_ms,
            ..sweep
        }
        .encode()
        .into();
    }
    key.last() != Some(&COMPLETION_SUFFIX)
}

pub(crate) fn write_coverage(batch: &mut WriteBatch, thread: &ThreadName, generation: Generation) {
    batch.put(build_coverage_key(thread), generation.to_vec());
}

fn read_coverage(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
) -> Result<Option<Generation>, ReadError> {
    let value = reader.get(shard, &build_coverage_key(thread))?;
    Ok(value.and_then(|value| value.first_chunk().copied()))
}

impl Sweep {
    /// Returns `None` unless `project` has an unfinished sweep in `shard`.
    pub fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        project: &str,
    ) -> Result<Option<Self>, ReadError> {
        let Some(value) = reader.get(shard, &build_key(project, START_SUFFIX))? else {
            return Ok(None);
        };
        let sweep = Self::decode(&value)?;
        let completion = reader.get(shard, &build_key(project, COMPLETION_SUFFIX))?;
        let is_finished = completion.as_deref() == Some(&encode_generation(sweep.generation));
        Ok((!is_finished).then_some(sweep))
    }

    /// Returns whether `project` has ever had a sweep in `shard`.
    pub(crate) fn has_started(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        project: &str,
    ) -> Result<bool, ReadError> {
        Ok((reader.get(shard, &build_key(project, START_SUFFIX))?).is_some())
    }

    /// Lists the unfinished sweeps of `shard` by their projects.
    pub fn list_unfinished(
        reader: &mut dyn ShardReader,
        shard: ShardId,
    ) -> Result<BTreeMap<String, Self>, ReadError> {
        let (mut projects, end) = (Vec::new(), [KEY_PREFIX, &[u8::MAX]].concat());
        reader.scan(shard, KEY_PREFIX, &end, &mut |key, _| {
            let project = key[KEY_PREFIX.len()..].strip_suffix(&[START_SUFFIX]);
            projects.extend(project.map(|name| String::from_utf8_lossy(name).into_owned()));
            true
        })?;
        let mut sweeps = BTreeMap::new();
        for project in projects {
            let sweep = Self::read(reader, shard, &project)?;
            sweeps.extend(sweep.map(|sweep| (project, sweep)));
        }
        Ok(sweeps)
    }

    /// Returns whether `thread` has been searched for all fingerprints of this sweep.
    pub fn covers_thread(
        &self,
        reader: &mut dyn ShardReader,
        shard: ShardId,
        thread: &ThreadName,
    ) -> Result<bool, ReadError> {
        Ok(read_coverage(reader, shard, thread)? == Some(self.generation))
    }

    /// Returns the write which records that no thread or blob of `project` has a fingerprinted text.
    pub fn build_completion(&self, project: &str) -> WriteBatch {
        let mut batch = WriteBatch::default();
        let key = build_key(project, COMPLETION_SUFFIX);
        batch.put(key, encode_generation(self.generation));
        batch
    }

    pub(crate) fn write_start(&self, batch: &mut WriteBatch, project: &str) {
        batch.put(build_key(project, START_SUFFIX), self.encode());
    }

    fn encode(&self) -> Vec<u8> {
        let mut value = encode_generation(self.generation);
        value.extend(self.start_ms.to_le_bytes());
        value
    }

    fn decode(value: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(value);
        reader.expect_version(FORMAT_VERSION)?;
        Ok(Self {
            generation: reader.read_array()?,
            start_ms: u64::from_le_bytes(reader.read_array()?),
        })
    }
}

impl<'a> SweepChange<'a> {
    pub fn parse(operation: &'a WriteOperation) -> Option<Self> {
        let WriteOperation::Put { key, value } = operation else {
            return None;
        };
        if let Some(suffix) = key.strip_prefix(KEY_PREFIX) {
            let (&kind, project) = suffix.split_last()?;
            let (project, generation) = (str::from_utf8(project).ok()?, value.get(1..)?);
            return Some(match kind {
                START_SUFFIX => Self::Started(project, *generation.first_chunk()?),
                _ => Self::Finished(project, *generation.first_chunk()?),
            });
        }
        let thread = key
            .ends_with(&COVERAGE_KEY_SUFFIX)
            .then(|| parse_thread_name(key))??;
        let generation = *value.first_chunk()?;
        (**key == build_coverage_key(&thread)).then_some(Self::Covered(thread, generation))
    }
}
