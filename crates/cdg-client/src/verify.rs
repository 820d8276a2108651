//! Checks a store's history, and checks its caches against a replay of that history.

use std::collections::{BTreeMap, BTreeSet};

use cdg_core::{Options, StateHash};
use cdg_delta::BlobId;
use cdg_graph::{DeltaId, Frontier};

use crate::{Error, Replica, Store};

/// The number of past versions, evenly spaced over the history, whose states are compared.
const SAMPLE_COUNT: u64 = 4;

/// The findings of [`verify_store`].
#[derive(Clone, Debug, serde::Serialize)]
pub struct VerifyReport {
    pub delta_count: u64,
    /// The union of all branches.
    pub version: Frontier,
    /// The replayed state at `version`, unless a transcript is pending.
    pub hash: Option<StateHash>,
    pub snapshot_count: usize,
    /// Snapshot files that were torn or failed their checksums.
    pub damaged_snapshot_count: usize,
    /// Whether the caches gave a state that differs from the replay's.
    pub has_state_mismatch: bool,
    /// Deltas that every replica treats as no-ops, such as a splice past the end of its file.
    pub invalid_deltas: Vec<DeltaId>,
    /// Blobs that the history needs and the store lacks. The next sync requests them.
    pub missing_blobs: Vec<BlobId>,
}

/// Checks every checksum, replays all deltas without caches, and compares the result with the
/// cached state. The caches are then replaced with the replay's, so none stays unchecked.
/// Damaged history cannot be repaired locally, and is an error of kind `Corrupt`.
pub fn verify_store(store: &Store) -> Result<VerifyReport, Error> {
    store.check_integrity()?;
    loop {
        let redaction_count = store.get_redaction_count()?;
        let report = verify_caches(store)?;
        // A concurrent redaction changes every version between the two computations.
        if store.get_redaction_count()? == redaction_count {
            return Ok(report);
        }
    }
}

fn verify_caches(store: &Store) -> Result<VerifyReport, Error> {
    let snapshots = store.list_snapshots()?;
    let damaged_snapshot_count = snapshots
        .iter()
        .filter(|name| store.read_snapshot(name).is_none())
        .count();

    let sampled_ids = store.sample_deltas(SAMPLE_COUNT)?.into_iter();
    let mut versions: BTreeSet<_> = sampled_ids.map(Frontier::from).collect();
    let options = Options {
        reads_snapshots: false,
        ..Options::default()
    };
    let mut replay = Replica::with_options(store.clone(), "verify", options)?;
    let graph = replay.get_document().get_graph();
    let (version, delta_count) = (graph.get_frontier(), graph.get_delta_count());
    versions.insert(version.clone());

    let has_transcripts = store.get_counts()?.pending_transcript_bytes == 0;
    let cached_hashes = compute_hashes(
        &mut Replica::from_store(store.clone(), "verify")?,
        &versions,
        has_transcripts,
    )?;
    store.remove_snapshots()?;
    let hashes = compute_hashes(&mut replay, &versions, has_transcripts)?;
    let report = VerifyReport {
        delta_count,
        has_state_mismatch: hashes != cached_hashes,
        hash: has_transcripts.then(|| hashes[&version]),
        invalid_deltas: replay.get_document().list_invalid_deltas()?,
        missing_blobs: store.list_missing_blobs()?,
        version,
        snapshot_count: snapshots.len(),
        damaged_snapshot_count,
    };
    if let Err(error) = replay.save_snapshots() {
        tracing::warn!(%error, "failed to save snapshots");
    }
    Ok(report)
}

fn compute_hashes(
    replica: &mut Replica,
    versions: &BTreeSet<Frontier>,
    has_transcripts: bool,
) -> cdg_core::Result<BTreeMap<Frontier, StateHash>> {
    let document = replica.get_document();
    versions
        .iter()
        .map(|version| {
            let hash = match has_transcripts {
                true => document.compute_state_hash(version)?,
                false => document.compute_file_hash(version)?,
            };
            Ok((version.clone(), hash))
        })
        .collect()
}
