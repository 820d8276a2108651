//! Compares the storage with an in-memory model under random writes, job orders and disk faults.
//!
//! Each operation is logged as one record, and a checkpoint holds the number of operations before
//! it. After a restart, the store must equal the model at that checkpoint, and the log must hold
//! every later operation that was reported as persisted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cdg_storage::{
    Job, JobResult, ShardId, SimulatedDisk, Storage, StorageConfig, StorageError, StorageEvent,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const SHARD_COUNT: ShardId = 3;

type Model = BTreeMap<(ShardId, Bytes), Bytes>;

enum Operation {
    Put(ShardId, Bytes, Bytes),
    Delete(ShardId, Bytes),
    EraseRange(ShardId, Bytes, Option<Bytes>),
}

fn generate_key(random: &mut StdRng) -> Bytes {
    let length = random.random_range(0..6);
    (0..length).map(|_| random.random_range(0..4u8)).collect()
}

fn is_in_range(key: &Bytes, start: &Bytes, end: &Option<Bytes>) -> bool {
    key >= start && end.as_ref().is_none_or(|end| key < end)
}

fn encode_number(number: usize) -> Bytes {
    number.to_string().into()
}

fn decode_number(bytes: &Bytes) -> usize {
    str::from_utf8(bytes).unwrap().parse().unwrap()
}

impl Operation {
    fn generate(random: &mut StdRng) -> Self {
        let (shard, key) = (random.random_range(0..SHARD_COUNT), generate_key(random));
        match random.random_range(0..400) {
            0 => Self::EraseRange(shard, key, None),
            1 => Self::EraseRange(shard, key, Some(generate_key(random))),
            2..8 => Self::EraseRange(shard, key.clone(), Some([&key[..], &[1]].concat().into())),
            8..60 => Self::Delete(shard, key),
            _ => {
                let length = random.random_range(0..100);
                let value = (0..length).map(|_| random.random::<u8>()).collect();
                Self::Put(shard, key, value)
            }
        }
    }

    fn apply_to_model(&self, model: &mut Model) {
        match self {
            Self::Put(shard, key, value) => {
                drop(model.insert((*shard, key.clone()), value.clone()))
            }
            Self::Delete(shard, key) => drop(model.remove(&(*shard, key.clone()))),
            Self::EraseRange(shard, start, end) => {
                model.retain(|key, _| key.0 != *shard || !is_in_range(&key.1, start, end));
            }
        }
    }

    fn apply_to_storage(&self, storage: &mut Storage) {
        let store = storage.get_store();
        match self {
            Self::Put(shard, key, value) => store.put(*shard, key.clone(), value.clone()),
            Self::Delete(shard, key) => store.delete(*shard, key.clone()),
            Self::EraseRange(shard, start, None) if start.is_empty() => store.delete_shard(*shard),
            Self::EraseRange(shard, start, end) => store.erase_range(*shard, start, end.as_deref()),
        }
    }
}

struct Simulation {
    random: StdRng,
    disk: SimulatedDisk,
    storage: Storage,
    model: Model,
    operations: Vec<Operation>,
    persisted_count: usize,
    jobs: Vec<Job>,
    results: Vec<JobResult>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let disk = SimulatedDisk::default();
        let config = StorageConfig::new_tiny();
        Self {
            random: StdRng::seed_from_u64(seed),
            storage: Storage::open(config, Arc::new(disk.clone()), seed)
                .unwrap()
                .0,
            disk,
            model: Model::new(),
            operations: Vec::new(),
            persisted_count: 0,
            jobs: Vec::new(),
            results: Vec::new(),
        }
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..1000) {
            0 => self.restart(true),
            1 => self.restart(false),
            2 => self.disk.fail_next_sync(),
            3 => self.disk.set_full(true),
            4..7 => {
                self.disk.fail_after(self.random.random_range(0..6));
                self.jobs.drain(..).for_each(|job| drop(job.run()));
                self.restart(true);
            }
            7..40 => self.disk.set_full(false),
            // Later manifests have a file list.
            40 if self.operations.len() > 1000 => self.storage.raise_format_version(4),
            40..100 => self.storage.handle_tick(),
            100..150 => self.check_random_read(),
            150..400 if !self.jobs.is_empty() => {
                let index = self.random.random_range(0..self.jobs.len());
                self.results.push(self.jobs.swap_remove(index).run());
            }
            400..650 if !self.results.is_empty() => self.deliver_result(),
            650.. if !self.storage.is_stalled() => self.write_operation(),
            _ => {}
        }
        if self.storage.is_checkpoint_required() && !self.storage.is_checkpoint_running() {
            let count = self.operations.len();
            self.storage
                .begin_checkpoint(count as u64, vec![encode_number(count)]);
        }
        self.jobs
            .extend(std::iter::from_fn(|| self.storage.poll_job()));
    }

    fn write_operation(&mut self) {
        let operation = Operation::generate(&mut self.random);
        operation.apply_to_model(&mut self.model);
        operation.apply_to_storage(&mut self.storage);
        let index = self.operations.len();
        self.operations.push(operation);
        self.storage
            .append_record(index as u64 + 1, vec![encode_number(index)]);
    }

    fn deliver_result(&mut self) {
        let index = self.random.random_range(0..self.results.len());
        match self
            .storage
            .handle_job_result(self.results.swap_remove(index))
        {
            Ok(Some(
                StorageEvent::RecordsPersisted { sequence: count }
                | StorageEvent::CheckpointPersisted { id: count },
            )) => self.persisted_count = self.persisted_count.max(count as usize),
            Ok(None) => {}
            Err(StorageError::Sync { .. }) => self.restart(false),
            Err(error) => panic!("unexpected job error: {error}"),
        }
    }

    fn restart(&mut self, mut has_power_loss: bool) {
        self.jobs.clear();
        self.results.clear();
        let (storage, recovered) = loop {
            if has_power_loss {
                self.disk.crash(self.random.random());
            }
            has_power_loss = self.random.random_bool(0.2);
            if has_power_loss {
                self.disk.fail_after(self.random.random_range(0..8));
            }
            let disk = Arc::new(self.disk.clone());
            match Storage::open(StorageConfig::new_tiny(), disk, self.random.random()) {
                Ok(opened) if !has_power_loss => break opened,
                Ok(_) | Err(StorageError::Sync { .. } | StorageError::Write { .. }) => {}
                Err(error) => panic!("unexpected open error: {error}"),
            }
        };
        self.storage = storage;
        assert!(!recovered.is_new);
        let checkpoint_count = recovered.checkpoint.as_ref().map_or(0, decode_number);
        let recovered_count = checkpoint_count + recovered.records.len();
        let indexes = recovered.records.iter().map(decode_number);
        assert!(indexes.eq(checkpoint_count..recovered_count));
        assert!((self.persisted_count..=self.operations.len()).contains(&recovered_count));
        self.operations.truncate(recovered_count);
        self.persisted_count = recovered_count;

        self.model.clear();
        for operation in &self.operations[..checkpoint_count] {
            operation.apply_to_model(&mut self.model);
        }
        for shard in 0..SHARD_COUNT {
            self.check_scan(shard, Bytes::new(), None, usize::MAX);
        }
        for operation in &self.operations[checkpoint_count..] {
            operation.apply_to_model(&mut self.model);
            operation.apply_to_storage(&mut self.storage);
        }
    }

    /// Once no erasure is pending, the disk has no value that a range erasure has deleted.
    fn check_erasure(&mut self) {
        self.disk.set_full(false);
        self.restart(true);
        self.storage
            .begin_checkpoint(0, vec![encode_number(self.operations.len())]);
        for _ in 0..700 {
            self.storage.handle_tick();
            self.storage.run_jobs().unwrap();
        }
        assert_eq!(self.storage.get_pending_erasure_count(), 0);
        let mut values = BTreeMap::<(ShardId, &Bytes), Vec<&Bytes>>::new();
        for operation in &self.operations {
            match operation {
                // Only a value over half a block is stored without compression.
                Operation::Put(shard, key, value) if value.len() > 64 => {
                    values.entry((*shard, key)).or_default().push(value)
                }
                Operation::EraseRange(shard, start, end) => {
                    let erased = values.extract_if(.., |key, _| {
                        key.0 == *shard && is_in_range(key.1, start, end)
                    });
                    for value in erased.flat_map(|(_, values)| values).step_by(5) {
                        assert!(!self.disk.contains_bytes(value));
                    }
                }
                _ => {}
            }
        }
    }

    fn check_random_read(&mut self) {
        let shard = self.random.random_range(0..SHARD_COUNT);
        let start = generate_key(&mut self.random);
        let actual = self.storage.get_store().get(shard, &start).unwrap();
        assert_eq!(actual.as_ref(), self.model.get(&(shard, start.clone())));
        let end = Some(generate_key(&mut self.random)).filter(|end| !end.is_empty());
        let max_count = self.random.random_range(1..40);
        self.check_scan(shard, start, end, max_count);
        self.check_values(shard, max_count);
    }

    fn check_values(&mut self, shard: ShardId, max_count: usize) {
        // A separate generator leaves the operations of each seed unchanged.
        let mut random = StdRng::seed_from_u64(self.operations.len() as u64);
        let keys = BTreeSet::from_iter((0..30).map(|_| generate_key(&mut random)));
        let (keys, mut actual) = (Vec::from_iter(keys), Vec::new());
        let visit = |key: &Bytes, value| {
            actual.push((key.clone(), value));
            actual.len() < max_count
        };
        let snapshot = self.storage.get_store().create_snapshot(shard);
        snapshot.get_values(&keys, visit).unwrap();
        let read_model = |key: Bytes| (key.clone(), self.model.get(&(shard, key)).cloned());
        assert_eq!(
            actual,
            Vec::from_iter(keys.into_iter().map(read_model).take(max_count))
        );
    }

    fn check_scan(&mut self, shard: ShardId, start: Bytes, end: Option<Bytes>, max_count: usize) {
        let mut actual = Vec::new();
        let visit = |key: &[u8], value| {
            actual.push((Bytes::copy_from_slice(key), value));
            actual.len() < max_count
        };
        let store = self.storage.get_store();
        store.scan(shard, &start, end.as_deref(), visit).unwrap();
        let expected: Vec<_> = (self.model.iter())
            .filter(|(key, _)| key.0 == shard && is_in_range(&key.1, &start, &end))
            .map(|(key, value)| (key.1.clone(), value.clone()))
            .take(max_count)
            .collect();
        assert_eq!(actual, expected);
    }
}

#[test]
fn storage_matches_the_model_under_faults() {
    let seed_count = std::env::var("CDG_SEED_COUNT").map_or(100, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed);
        for _ in 0..10_000 {
            simulation.run_step();
        }
        assert!(simulation.persisted_count > 500, "writes made no progress");
        if seed % 10 == 0 {
            simulation.check_erasure();
        }
    }
}
