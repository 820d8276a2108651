//! The replicated progress of the scan for fingerprinted texts, from which a new leader resumes.
//!
//! ```text
//! checkpoint = fingerprint digest, delta count (u64, little-endian), has_gaps
//! ```
//!
//! A checkpoint is a cache: any other value only causes another scan of its thread.

use cdg_wire::{AccessRole, Identity, ShardId, ThreadName};

use super::catalog::{self, ThreadStatus};
use super::fingerprints::FingerprintSet;
use super::keys::ThreadKey;
use super::revision::find_last_number;
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::sweep_state::{Sweep, write_coverage};

/// Threads, each after its creation time, and the `after` of the next page if there is one.
pub type ThreadPage = (Vec<(u64, ThreadName)>, Option<String>);

/// What a shard stores about the scan of one thread.
pub struct ScanState {
    pub fingerprints: FingerprintSet,
    /// Whether all of the thread's deltas have been searched for all of `fingerprints`.
    pub is_scanned: bool,
    /// Whether that search found something that it cannot search or erase.
    pub has_gaps: bool,
    /// The unfinished sweep of the project, unless it covers the thread.
    pub pending_sweep: Option<Sweep>,
}

fn encode_position(digest: &[u8], delta_count: u64) -> Vec<u8> {
    [digest, &delta_count.to_le_bytes()].concat()
}

impl ScanState {
    /// Returns `None` if `thread` does not exist.
    pub fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        thread: &ThreadName,
        unix_ms: u64,
    ) -> Result<Option<Self>, ReadError> {
        let ThreadStatus::Present(_) = catalog::read_status(reader, shard, thread)? else {
            return Ok(None);
        };
        let fingerprints = FingerprintSet::read(reader, shard, thread, unix_ms)?;
        let delta_count = find_last_number(reader, shard, thread, ThreadKey::Entry)?;
        let checkpoint = reader.get(shard, &ThreadKey::ScanCheckpoint.build(thread, 0))?;
        let suffix = [fingerprints.digest, fingerprints.unexpired_digest]
            .iter()
            .find_map(|digest| {
                let position = encode_position(digest, delta_count.unwrap_or(0));
                checkpoint.as_deref()?.strip_prefix(&position[..])
            });
        let mut pending_sweep = Sweep::read(reader, shard, thread.get_project())?;
        if let Some(sweep) = pending_sweep
            && sweep.covers_thread(reader, shard, thread)?
        {
            pending_sweep = None;
        }
        Ok(Some(Self {
            pending_sweep,
            fingerprints,
            is_scanned: suffix.is_some(),
            has_gaps: suffix != Some(&[0]),
        }))
    }

    /// Returns the write which records that a scan has covered `delta_count` deltas of `thread`.
    pub fn build_checkpoint(
        &self,
        thread: &ThreadName,
        delta_count: u64,
        has_gaps: bool,
    ) -> WriteBatch {
        let (mut value, mut batch) = (
            encode_position(&self.fingerprints.digest, delta_count),
            self.build_coverage(thread),
        );
        value.push(has_gaps.into());
        batch.put(ThreadKey::ScanCheckpoint.build(thread, 0), value);
        batch
    }

    /// Returns the write which records only that the sweep covers `thread`, if it does not yet.
    pub fn build_coverage(&self, thread: &ThreadName) -> WriteBatch {
        let mut batch = WriteBatch::default();
        if let Some(sweep) = self.pending_sweep {
            write_coverage(&mut batch, thread, sweep.generation);
        }
        batch
    }

    /// Lists one page of the threads of `project` in `shard`. The `after` of the first is empty.
    pub fn list_threads(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        project: &str,
        after: &str,
    ) -> Result<ThreadPage, ReadError> {
        let identity = Identity {
            user: "".into(),
            roles: [(project.to_owned(), AccessRole::Read)].into(),
        };
        let (page, after) = catalog::list_threads(reader, shard, &identity, project, after)?;
        let page = (page.into_iter()).filter(|thread| thread.name.get_project() == project);
        let threads = page.map(|thread| (thread.created_ms, thread.name));
        Ok((
            threads.collect(),
            Some(after).filter(|after| !after.is_empty()),
        ))
    }
}
