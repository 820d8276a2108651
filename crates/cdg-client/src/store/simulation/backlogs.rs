//! One process encodes the backlog, while the others save, redact and acknowledge deltas.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use super::super::backlog::ENCODED_COUNTS_KEY;
use super::super::disk::Disk;
use super::*;

const ENCODER_PROCESS: usize = 0;
const ACKNOWLEDGING_PROCESS: usize = 1;
const STEP_COUNT: usize = 10;

static ENCODING_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Returns the unacknowledged deltas in the order of their upload. Each actor has one delta.
fn list_unsent_ids(store: &Store) -> Result<Vec<DeltaId>> {
    let actors = store.list_unacknowledged_actors()?;
    let chunks = store.read_unsent_chunks(&|_| 0, usize::MAX)?;
    let runs = chunks.iter().flat_map(|chunk| chunk.decode_runs().unwrap());
    let ids = Vec::from_iter(runs.map(|run| run.header.id));
    for (actor, _) in actors {
        let count = ids.iter().filter(|id| id.actor == actor).count();
        let state = store.get_actor(actor)?;
        assert!(count == 1 || state.acknowledged_length == state.length);
    }
    Ok(ids)
}

fn encode_backlog(store: &Store) -> Result<()> {
    let previous_counts = store.get_metadata(ENCODED_COUNTS_KEY)?;
    store.encode_backlog()?;
    let is_encoded = store.get_metadata(ENCODED_COUNTS_KEY)? != previous_counts;
    ENCODING_COUNT.fetch_add(is_encoded.into(), Relaxed);
    list_unsent_ids(store).map(drop)
}

fn acknowledge_prefix(store: &Store, random: &mut StdRng) -> Result<()> {
    let mut acknowledged = list_unsent_ids(store)?;
    acknowledged.truncate(random.random_range(0..=acknowledged.len()).max(1));
    let batch = Batch {
        acknowledged,
        ..Batch::default()
    };
    store.commit_unsynced(batch).map(drop)
}

/// The third process is a writer of [`run_process`].
fn run_backlog_process(
    machine: &Arc<Machine>,
    process: usize,
    directory: &Path,
    history: &Mutex<Vec<Write>>,
) {
    if ![ENCODER_PROCESS, ACKNOWLEDGING_PROCESS].contains(&process) {
        return run_process(machine, process, directory, history);
    }
    let mut open_handle = None;
    for index in 0..STEP_COUNT {
        let disk = machine.start_process(process);
        let mut random = StdRng::from_rng(&mut machine.state.lock().random);
        let saved_id = (history.lock().iter().filter(|write| write.is_saved))
            .choose(&mut random)
            .map(|write| write.id);
        let mut write = Write {
            id: DeltaId::new(ActorId((index * PROCESS_COUNT + process) as u64), 0),
            has_blob: false,
            request: None,
            target: saved_id.filter(|_| process != ENCODER_PROCESS && random.random()),
            is_saved: false,
        };
        let mut run_step = || {
            let handle = open_handle.take();
            let store = handle.map_or_else(|| open_store(disk.clone(), directory), Ok)?;
            let store = open_handle.insert(store);
            if random.random() {
                write.is_saved = write.commit(store, true)?;
            }
            if process == ACKNOWLEDGING_PROCESS || random.random() {
                acknowledge_prefix(store, &mut random)?;
            }
            match process {
                ENCODER_PROCESS => encode_backlog(store),
                _ => Ok(()),
            }
        };
        if let Err(error) = run_step() {
            assert_eq!(error.get_kind(), ErrorKind::Storage, "{error}");
            open_handle = None;
        }
        history.lock().push(write);
    }
}

fn simulate_backlog(seed: u64, faults: &[(usize, Fault)]) -> Option<usize> {
    simulate_workload(seed, faults, None, run_backlog_process)
}

#[test]
fn one_fault_at_any_step_of_an_encoding_loses_no_save() {
    let step_count = simulate_backlog(0, &[]).unwrap();
    for fault in FAULTS {
        let has_violation = |&step: &usize| simulate_backlog(0, &[(step, fault)]).is_none();
        let failed_step = (1..=step_count).into_par_iter().find_any(has_violation);
        assert_eq!(failed_step, None, "{fault:?}");
    }
    assert!(ENCODING_COUNT.load(Relaxed) > step_count);
}

#[test]
fn random_faults_during_encodings_lose_no_save_and_keep_no_redacted_text() {
    let has_violation = |&seed: &u64| simulate_backlog(seed, &draw_faults(seed)).is_none();
    let failed_seed = (0..get_seed_count() / 5)
        .into_par_iter()
        .find_any(has_violation);
    assert_eq!(failed_seed.map(|seed| (seed, draw_faults(seed))), None);
}

#[test]
fn a_seal_redacts_a_chunk_whose_neighbor_an_encoding_has_replaced() {
    assert!(simulate_backlog(2508, &draw_faults(2508)).is_some());
}

/// Saves a blob and an unacknowledged large chunk in one data file, and redacts the blob.
fn redact_beside_backlog(store: &Store, history: &Mutex<Vec<Write>>) -> Result<()> {
    let ids = [0, 1, 2, 3].map(|actor| DeltaId::new(ActorId(actor), 0));
    for (index, &id) in ids[..3].iter().enumerate() {
        let write = Write {
            id,
            has_blob: index == 1,
            request: None,
            target: (index == 2).then_some(ids[1]),
            is_saved: true,
        };
        let mut batch = write.build_batch(store.get_metadata(COUNTER_KEY)?);
        batch.acknowledged = vec![ids[0]];
        if write.has_blob {
            let mut runs = batch.chunks[0].decode_runs().unwrap();
            (runs[0].header.id, runs[0].header.cause) = (ids[3], ids[3]);
            runs[0].body = RunBody::from_text("a".repeat(1 << 20));
            batch.chunks.insert(0, Chunk::encode(&runs));
        }
        store.commit(batch)?;
        history.lock().push(write);
    }
    Ok(())
}

#[test]
fn an_erasure_removes_a_data_file_that_an_encoding_leaves_unused_meanwhile() {
    let has_violation = |&(seed, pause_step): &(u64, usize)| {
        let run_process = |machine: &Arc<Machine>, process, directory: &Path, history: &_| {
            let disk = machine.start_process(process);
            let store = open_store(disk.clone(), directory).unwrap();
            if process == ACKNOWLEDGING_PROCESS {
                redact_beside_backlog(&store, history).unwrap();
            } else if process == ENCODER_PROCESS {
                while machine.state.lock().step_count < pause_step {
                    disk.sleep(Duration::ZERO);
                }
                // As in a process that is killed before its seal.
                store.replace_backlog().and_then(|_| store.flush()).unwrap();
            }
        };
        simulate_workload(seed, &[(pause_step, Fault::Pause)], None, run_process).is_none()
    };
    let cases = Vec::from_iter((0..2).flat_map(|seed| (1..500).map(move |step| (seed, step))));
    assert_eq!(cases.into_par_iter().find_any(has_violation), None);
}
