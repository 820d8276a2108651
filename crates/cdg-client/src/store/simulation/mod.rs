//! Several processes use one store on a simulated machine, with a fault at any step.

mod backlogs;
mod file_system;
mod machine;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use cdg_core::ErrorKind;
use cdg_delta::{BlobId, Chunk, Operation, Role, Run, RunBody, RunHeader, TextRange};
use cdg_graph::{ActorId, DeltaId};
use parking_lot::Mutex;
use rand::prelude::*;
use rayon::prelude::*;

use super::error::Result;
use super::log_file::find_last_generation;
use super::{Batch, RequestKey, Store, StoreError, Tuning, create_first_log_file};
use machine::{Fault, Machine, PlantedBug, Process};

const PROCESS_COUNT: usize = 3;
const WRITES_PER_PROCESS: usize = 6;
const COUNTER_KEY: &str = "counter";
const TUNING: Tuning = Tuning {
    seal_interval_bytes: 1200,
    min_data_file_bytes: 300,
    min_backlog_delta_count: 1,
};
const FAULTS: [Fault; 6] = [
    Fault::Kill,
    Fault::PowerLoss,
    Fault::Pause,
    Fault::FailedSync,
    Fault::FailedSyncAndKill,
    Fault::FullDisk,
];

/// One commit of a message, which also increments the counter.
#[derive(Clone, Debug)]
struct Write {
    id: DeltaId,
    has_blob: bool,
    request: Option<RequestKey>,
    /// The message and the blob that the commit redacts.
    target: Option<DeltaId>,
    is_saved: bool,
}

fn get_text(id: DeltaId) -> String {
    format!("<{id}>")
}

fn get_blob(id: DeltaId) -> (BlobId, bytes::Bytes) {
    let content = get_text(id).repeat(12);
    (BlobId::compute(content.as_bytes()), content.into())
}

impl Write {
    fn build_batch(&self, counter: Option<Vec<u8>>) -> Batch {
        let redaction_actor = ActorId(!self.id.actor.0);
        let ranges = self.target.map(|delta| TextRange {
            delta,
            offset: 0,
            length: get_text(delta).len() as u32,
        });
        let blobs = self.target.map(|target| get_blob(target).0);
        let redaction = Run::new_redaction(
            redaction_actor,
            "ann".into(),
            0,
            ranges.as_slice(),
            blobs.as_slice(),
            &[],
        );
        let header = RunHeader {
            id: self.id,
            cause: self.id,
            operation: Operation::Message {
                role: Role::User,
                external_id: None,
            },
            ..redaction.header.clone()
        };
        let body = RunBody::from_text(&get_text(self.id)[..]);
        let mut runs = vec![Run { header, body }];
        runs.extend(self.target.map(|_| redaction));
        let next_counter = vec![counter.as_ref().map_or(1, |value| value[0] + 1)];
        Batch {
            expected_metadata: vec![(COUNTER_KEY.into(), counter)],
            request: self.request.map(|key| (key, self.id.to_string().into())),
            blobs: Vec::from_iter(self.has_blob.then(|| get_blob(self.id))),
            chunks: vec![Chunk::encode(&runs)],
            metadata: vec![(COUNTER_KEY.into(), Some(next_counter))],
            ..Batch::default()
        }
    }

    /// Returns whether the write is saved.
    fn commit(&self, store: &Store, should_flush: bool) -> Result<bool> {
        loop {
            match store.commit_unsynced(self.build_batch(store.get_metadata(COUNTER_KEY)?)) {
                Err(StoreError::MetadataChanged(_)) => {}
                Ok(_) if should_flush => return store.flush().map(|()| true),
                result => return result.map(|_| false),
            }
        }
    }
}

fn open_store(process: Process, directory: &Path) -> Result<Store> {
    if find_last_generation(&process, directory)?.is_none() {
        create_first_log_file(&process, directory, "thread", None)?;
    }
    Store::open_on_disk(Arc::new(process), directory.to_owned(), TUNING)
}

fn read_text(store: &Store, id: DeltaId) -> Result<String> {
    let runs = store.find_chunk(id, true)?.decode_runs().unwrap();
    let run = runs.iter().find(|run| run.header.id == id).unwrap();
    Ok(run.body.get_text().into())
}

fn run_process(
    machine: &Arc<Machine>,
    process: usize,
    directory: &Path,
    history: &Mutex<Vec<Write>>,
) {
    let mut open_handle = None;
    for index in 0..WRITES_PER_PROCESS {
        let disk = machine.start_process(process);
        let mut random = StdRng::from_rng(&mut machine.state.lock().random);
        let saved_id = (history.lock().iter().filter(|write| write.is_saved))
            .choose(&mut random)
            .map(|write| write.id);
        let mut write = Write {
            id: DeltaId::new(ActorId((index * PROCESS_COUNT + process) as u64), 0),
            has_blob: random.random_ratio(1, 3),
            request: (random.random_ratio(1, 5)).then(|| RequestKey::new("main", "request")),
            target: saved_id.filter(|_| random.random_ratio(1, 8)),
            is_saved: false,
        };
        let mut run_write = || {
            let handle = open_handle.take().filter(|_| random.random_ratio(5, 6));
            let store = handle.map_or_else(|| open_store(disk.clone(), directory), Ok)?;
            let store = open_handle.insert(store);
            write.is_saved = write.commit(store, random.random_ratio(3, 4))?;
            saved_id.map(|id| read_text(store, id)).transpose()
        };
        if let Err(error) = run_write() {
            let kind = error.get_kind();
            assert!(
                matches!(kind, ErrorKind::Storage | ErrorKind::AlreadyExists),
                "{error}"
            );
            open_handle.take_if(|_| random.random_ratio(2, 3));
        }
        history.lock().push(write);
    }
}

/// Checks, after a power loss, that each write is whole or absent, and that each saved one is there.
fn check_store(machine: &Arc<Machine>, directory: &Path, mut writes: Vec<Write>) -> Result<()> {
    machine.state.lock().restart_for_check();
    let store = open_store(machine.start_process(0), directory)?;
    store.check_integrity()?;
    writes.retain(|write| write.is_saved || store.get_actor(write.id.actor).unwrap().length > 0);
    let counter = store.get_metadata(COUNTER_KEY)?.map_or(0, |value| value[0]);
    assert_eq!(usize::from(counter), writes.len());
    for write in &writes {
        let (text, (blob, content)) = (get_text(write.id), get_blob(write.id));
        let actual = (read_text(&store, write.id)?, store.read_blob(blob)?);
        if writes.iter().any(|other| other.target == Some(write.id)) {
            assert_eq!(actual, ("*".repeat(text.len()), None));
            let file_system = &machine.state.lock().file_system;
            for (path, &inode) in &file_system.names {
                let bytes = String::from_utf8_lossy(&file_system.inodes[inode].cached);
                assert!(!bytes.contains(&text), "{path:?} holds the redacted {text}");
            }
        } else {
            assert_eq!(actual, (text, write.has_blob.then_some(content)));
        }
        if let Some(key) = write.request {
            assert_eq!(store.read_request(key)?, Some(write.id.to_string().into()));
        }
    }
    Ok(())
}

fn simulate(seed: u64, faults: &[(usize, Fault)], bug: Option<PlantedBug>) -> Option<usize> {
    simulate_workload(seed, faults, bug, run_process)
}

/// Returns the number of steps before the check, or `None` after a violation.
fn simulate_workload(
    seed: u64,
    faults: &[(usize, Fault)],
    bug: Option<PlantedBug>,
    run_process: impl Fn(&Arc<Machine>, usize, &Path, &Mutex<Vec<Write>>) + Copy + Send,
) -> Option<usize> {
    let machine = &Machine::new(seed, PROCESS_COUNT, faults, bug);
    let snapshot_root = tempfile::tempdir().unwrap();
    let (directory, history) = (snapshot_root.path(), &Mutex::default());
    let results = std::thread::scope(|scope| {
        let threads: [_; PROCESS_COUNT] = std::array::from_fn(|process| {
            scope.spawn(move || {
                let run = AssertUnwindSafe(|| run_process(machine, process, directory, history));
                let has_passed = catch_unwind(run).is_ok();
                machine.end_process(process);
                has_passed
            })
        });
        threads.map(|thread| thread.join().unwrap())
    });
    let step_count = machine.state.lock().step_count;
    let check =
        AssertUnwindSafe(|| check_store(machine, directory, history.lock().clone()).unwrap());
    (!results.contains(&false) && catch_unwind(check).is_ok()).then_some(step_count)
}

fn get_seed_count() -> u64 {
    std::env::var("CDG_STORE_SEEDS").map_or(5000, |count| count.parse().unwrap())
}

/// Returns several faults, some of them a few steps apart.
fn draw_faults(seed: u64) -> Vec<(usize, Fault)> {
    let (mut random, mut step) = (StdRng::seed_from_u64(!seed), 0);
    let draw_fault = |_| {
        let max_gap = if random.random() { 20 } else { 300 };
        step += random.random_range(1..max_gap);
        (step, *FAULTS.choose(&mut random).unwrap())
    };
    (0..seed % 10).map(draw_fault).collect()
}

#[test]
fn one_fault_at_any_step_loses_no_save() {
    let step_count = simulate(0, &[], None).unwrap();
    for fault in FAULTS {
        let has_violation = |&step: &usize| simulate(0, &[(step, fault)], None).is_none();
        let failed_step = (1..=step_count).into_par_iter().find_any(has_violation);
        assert_eq!(failed_step, None, "{fault:?}");
    }
}

#[test]
fn random_faults_lose_no_save() {
    let has_violation = |&seed: &u64| simulate(seed, &draw_faults(seed), None).is_none();
    let failed_seed = (0..get_seed_count())
        .into_par_iter()
        .find_any(has_violation);
    assert_eq!(failed_seed.map(|seed| (seed, draw_faults(seed))), None);
}

#[test]
fn an_erasure_removes_garbage_that_another_collector_has_locked() {
    assert!(simulate(293_058, &draw_faults(293_058), None).is_some());
}

#[test]
fn each_planted_bug_is_found() {
    use PlantedBug::*;
    for bug in [
        NoDirectorySync,
        NoDataFileSync,
        RetriedSync,
        UncheckedAppendOffset,
        ReplacingLink,
        NoFileLock,
    ] {
        let has_violation = |seed| simulate(seed, &draw_faults(seed), Some(bug)).is_none();
        assert!((0..2000).any(has_violation), "{bug:?}");
    }
}
