//! `cdg-bench live-replica`: the memory of a replica that receives and reads millions of single saves.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use cdg_client::{Batch, Maintenance, Replica};
use cdg_core::{MAIN_BRANCH, Unit};
use cdg_delta::{Chunk, FileId, Role, Run};
use cdg_graph::{ActorId, Frontier};
use rand::prelude::*;
use serde_json::json;

use crate::report::{measure_time, print_report};
use crate::scratch::ScratchDirectory;
use crate::system::get_peak_memory_mib;
use crate::target::AUTHOR;
use crate::workload::ActorLog;

const SAMPLE_COUNT: usize = 10;
const BATCH_SAVE_COUNT: usize = 100;
/// The mean number of a writer's keystrokes between two jumps of its cursor, and between two prompts.
const JUMP_INTERVAL: u32 = 30;
const PROMPT_INTERVAL: u32 = 1000;
const MAX_JUMP_DISTANCE: usize = 500;

#[derive(clap::Args)]
pub struct Arguments {
    /// Saves of one keystroke each
    #[arg(long, default_value_t = 5_000_000)]
    saves: usize,
    /// Writers, who take turns at random and have seen all earlier saves
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..))]
    writers: u64,
    /// Files, of which a few are far busier than the others
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..))]
    files: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Writer {
    log: ActorLog,
    file_index: usize,
    cursor: usize,
}

struct Session {
    random: SmallRng,
    writers: Vec<Writer>,
    files: Vec<(FileId, VecDeque<u8>)>,
    version: Frontier,
}

impl Session {
    /// Returns a session, and the runs that create its files.
    fn start(arguments: &Arguments) -> (Self, Vec<Run>) {
        let mut random = SmallRng::seed_from_u64(arguments.seed);
        let mut create_log =
            || ActorLog::new(ActorId(random.random()), Frontier::default(), MAIN_BRANCH);
        let mut log = create_log();
        log.add_message(Role::User, "Create the files");
        let files = (0..arguments.files)
            .map(|index| (log.create_file(&index.to_string(), ""), VecDeque::new()));
        let writers = (0..arguments.writers).map(|_| Writer {
            log: create_log(),
            file_index: 0,
            cursor: 0,
        });
        let session = Self {
            writers: writers.collect(),
            files: files.collect(),
            version: log.get_version(),
            random,
        };
        (session, log.take_runs())
    }

    fn generate_save(&mut self) -> Vec<Run> {
        let random = &mut self.random;
        let writer = self.writers.choose_mut(random).expect("there is a writer");
        writer.log.set_version(self.version.clone());
        if writer.log.get_delta_count() == 0 || random.random_ratio(1, PROMPT_INTERVAL) {
            writer.log.add_message(Role::User, "Edit another file");
            writer.file_index = (self.files.len() as f64 + 1.0).powf(random.random()) as usize - 1;
            writer.cursor = random.random_range(0..=self.files[writer.file_index].1.len());
        }
        let (file_index, (file, text)) = (writer.file_index, &mut self.files[writer.file_index]);
        if random.random_ratio(1, JUMP_INTERVAL) {
            let start = writer.cursor.saturating_sub(MAX_JUMP_DISTANCE);
            writer.cursor =
                random.random_range(start..=text.len().min(writer.cursor + MAX_JUMP_DISTANCE));
        }
        let (offset, is_backspace) = (
            writer.cursor,
            writer.cursor > 0 && random.random_ratio(1, 4),
        );
        if is_backspace {
            text.remove(offset - 1);
            writer.log.add_splice(*file, offset as u32 - 1, 1, "");
        } else {
            let key = random.random_range(b'a'..=b'z');
            text.insert(offset, key);
            writer.log.add_splice(
                *file,
                offset as u32,
                0,
                char::from(key).encode_utf8(&mut [0]),
            );
        }
        self.version = writer.log.get_version();
        let runs = writer.log.take_runs();
        for writer in &mut self.writers {
            if writer.file_index == file_index && writer.cursor >= offset {
                writer.cursor = if is_backspace {
                    writer.cursor - 1
                } else {
                    writer.cursor + 1
                };
            }
        }
        runs
    }
}

/// Stores `runs` as a download does.
fn store_runs(replica: &Replica, runs: &[Run]) -> Result<()> {
    replica.get_store().commit_unsynced(Batch {
        chunks: Chunk::encode_all(runs),
        acknowledged: runs.iter().map(|run| run.header.get_last_id()).collect(),
        ..Batch::default()
    })?;
    Ok(())
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let scratch = ScratchDirectory::new()?;
    let mut replica = Replica::open(&scratch.join("store"), "bench/live-replica", AUTHOR)?;
    let ((mut session, runs), mut maintenance) =
        (Session::start(arguments), Maintenance::default());
    store_runs(&replica, &runs)?;
    let batch_count = arguments.saves.div_ceil(SAMPLE_COUNT * BATCH_SAVE_COUNT);
    let measure_sample = |sample_number: usize| {
        let ((), time_ms) = measure_time(|| {
            for _ in 0..batch_count {
                let runs = (0..BATCH_SAVE_COUNT).flat_map(|_| session.generate_save());
                store_runs(&replica, &Vec::from_iter(runs))?;
                let writer = session.writers.choose(&mut session.random);
                let (file_index, head) = (
                    writer.map_or(0, |writer| writer.file_index),
                    replica.get_head()?,
                );
                let length = replica.get_document().get_file_length(
                    &head,
                    &file_index.to_string(),
                    Unit::Scalar,
                )?;
                ensure!(
                    length == session.files[file_index].1.len() as u64,
                    "file {file_index} has the wrong length {length}"
                );
                maintenance.run_due_work(&mut replica, None, Duration::ZERO);
            }
            Ok(())
        })?;
        Ok(json!({
            "saves": sample_number * batch_count * BATCH_SAVE_COUNT,
            "time_ms": time_ms.round(),
            "peak_memory_mib": get_peak_memory_mib(std::process::id()),
        }))
    };
    let samples = (1..=SAMPLE_COUNT)
        .map(measure_sample)
        .collect::<Result<Vec<_>>>()?;
    for (index, (_, expected)) in session.files.iter().enumerate() {
        let text = replica
            .read()?
            .read_file(&session.version, &index.to_string())?;
        ensure!(
            *expected == text.as_bytes(),
            "file {index} has the wrong text"
        );
    }
    let read_memory_mib = get_peak_memory_mib(std::process::id());
    replica.compute_hash_report(&session.version)?;
    let report = json!({
        "writer_count": arguments.writers,
        "file_count": arguments.files,
        "samples": samples,
        "peak_memory_mib": read_memory_mib,
        "peak_memory_with_hash_mib": get_peak_memory_mib(std::process::id()),
    });
    print_report("live-replica", report)
}
