//! Tests of the local store through its public API.

mod backlog;
mod commits;
mod damage;
mod erasure;
mod links;
mod migration;
mod repeated_messages;
mod run_limit;
mod sharing;
mod slow_writes;
mod snapshots;
mod transcripts;
mod upload_durability;

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use cdg_client::{Batch, Store, StoreError};
use cdg_delta::{Chunk, Operation, Role, Run, RunBody, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use rand::distr::{Alphanumeric, SampleString};
use rand::{SeedableRng, rngs::StdRng};
use tempfile::TempDir;

const THREAD: &str = "project/thread";

fn create_store() -> (TempDir, Store) {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), THREAD).unwrap();
    (directory, store)
}

fn create_id(actor: u64, sequence: u32) -> DeltaId {
    DeltaId::new(ActorId(actor), sequence)
}

/// Returns a message whose only parent is its actor's previous delta.
fn create_message(actor: u64, sequence: u32, text: &str) -> Run {
    let id = create_id(actor, sequence);
    let header = RunHeader {
        id,
        parents: sequence
            .checked_sub(1)
            .map(|previous| create_id(actor, previous))
            .into_iter()
            .collect(),
        branch: "main".into(),
        author: "joelle".into(),
        time_ms: 0,
        cause: id,
        certainty: Default::default(),
        attribution: None,
        operation: Operation::Message {
            role: Role::User,
            external_id: None,
        },
    };
    Run {
        header,
        body: RunBody::from_text(text),
    }
}

fn create_batch(runs: &[Run]) -> Batch {
    Batch {
        chunks: Chunk::encode_all(runs),
        ..Batch::default()
    }
}

/// Returns text that barely compresses.
fn generate_text(seed: u64, length: usize) -> String {
    Alphanumeric.sample_string(&mut StdRng::seed_from_u64(seed), length)
}

fn read_all_runs(store: &Store) -> Result<Vec<Run>, StoreError> {
    let (mut runs, mut lengths) = (Vec::<Run>::new(), HashMap::new());
    loop {
        let known_count = lengths.values().map(|&length| u64::from(length)).sum();
        let get_length = |actor| lengths.get(&actor).copied().unwrap_or(0);
        let new = store.read_new_chunks(known_count, &get_length)?;
        for chunk in new.chunks {
            let id = chunk.decode_structure().unwrap()[0].id;
            runs.extend(store.find_chunk(id, true)?.decode_runs().unwrap());
        }
        if !new.has_more {
            return Ok(runs);
        }
        lengths
            .extend((runs.iter()).map(|run| (run.header.id.actor, run.header.get_end_sequence())));
    }
}

fn find_only_file(directory: &Path, extension: Option<&str>) -> PathBuf {
    let paths = (fs::read_dir(directory).unwrap()).map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension() == extension.map(AsRef::as_ref));
    let [path] = Vec::from_iter(paths).try_into().unwrap();
    path
}

fn find_data_file(store: &Path) -> PathBuf {
    find_only_file(&store.join("data"), None)
}

fn find_log_file(store: &Path) -> PathBuf {
    find_only_file(store, Some("log"))
}

/// Returns whether any file below `path` contains `pattern`.
fn contains_bytes(path: &Path, pattern: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| contains_bytes(&entry.unwrap().path(), pattern)),
        Err(_) => fs::read(path)
            .unwrap()
            .windows(pattern.len())
            .any(|window| window == pattern),
    }
}
