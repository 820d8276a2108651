//! `cdg-bench local-store`: saves through `cdg rpc`, alone, contended and beside a download, and
//! the cost of opening a store of single-keystroke runs. It needs no cluster.

use std::path::{Path, PathBuf};
use std::sync::Barrier;

use anyhow::{Result, ensure};
use cdg_client::{Batch, Store};
use cdg_core::{Document, MAIN_BRANCH, Writer};
use cdg_delta::{Chunk, Role};
use cdg_graph::ActorId;
use cdg_testkit::RpcProcess;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::report::{Distribution, measure_time, print_report, round_figure};
use crate::scratch::{ScratchDirectory, get_directory_bytes};
use crate::system::get_peak_memory_mib;
use crate::target::{AUTHOR, ProgramArgument};

const THREAD: &str = "bench/local-store";
const FILE_COUNT: usize = 200;
const OPEN_SAMPLE_COUNT: usize = 30;
/// A download has 5 batches of 16 chunks, about 20 MB in all, as in the storm.
const DOWNLOAD_CHUNK_COUNT: usize = 80;
const BATCH_CHUNK_COUNT: usize = 16;
const CHUNK_TEXT_BYTES: usize = 333_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    program: ProgramArgument,
    /// Processes that save to one store at once, and stores that download at once
    #[arg(long, default_value_t = 20)]
    writers: usize,
    /// Timed saves of each process
    #[arg(long, default_value_t = 2000)]
    saves: usize,
    /// Single-keystroke runs in the large store
    #[arg(long, default_value_t = 1_000_000)]
    keystrokes: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Benchmark<'a> {
    arguments: &'a Arguments,
    program: PathBuf,
    scratch: ScratchDirectory,
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let benchmark = Benchmark {
        arguments,
        program: arguments.program.find_cdg_program()?,
        scratch: ScratchDirectory::new()?,
    };
    let mut random = StdRng::seed_from_u64(arguments.seed);
    let report = json!({
        "one_writer": benchmark.measure_writers("one", 1)?,
        "many_writers": benchmark.measure_writers("many", arguments.writers)?,
        "download": benchmark.measure_downloads(&generate_download(&mut random)?)?,
        "keystroke_store": benchmark.measure_keystroke_store(&mut random)?,
    });
    print_report("local-store", report)
}

impl Benchmark<'_> {
    fn start_process(&self, store: &Path) -> Result<RpcProcess> {
        Ok(RpcProcess::start(&self.program, store, THREAD, None)?)
    }

    /// Times keystrokes that a new process saves in `path` for as long as `should_save` says so.
    fn time_saves(
        &self,
        store: &Path,
        path: &str,
        should_save: impl Fn(usize) -> bool,
    ) -> Result<Vec<f64>> {
        let mut process = self.start_process(store)?;
        process.call("create_file", json!({"path": path, "text": ""}))?;
        let mut times = Vec::new();
        while should_save(times.len()) {
            let parameters = json!({"path": path, "splices": [[times.len(), 0, "k"]]});
            times.push(measure_time(|| Ok(process.call("edit_file", parameters)?))?.1);
        }
        verify_text(&mut process, path, &"k".repeat(times.len()))?;
        Ok(times)
    }

    fn measure_writers(&self, store_name: &str, writer_count: usize) -> Result<Value> {
        let store = self.scratch.join(store_name);
        let run_writer = |index: usize| {
            self.time_saves(&store, &index.to_string(), |count| {
                count < self.arguments.saves
            })
        };
        let (times, total_ms) =
            measure_time(|| Ok(run_threads(writer_count, run_writer)?.concat()))?;
        Ok(json!({
            "writer_count": writer_count,
            "saves_per_s": (times.len() as f64 * 1e3 / total_ms).round(),
            "save_ms": Distribution::from_iter(times),
        }))
    }

    fn measure_downloads(&self, chunks: &[Chunk]) -> Result<Value> {
        let download = |name: &str| time_download(&self.scratch.join(name), chunks);
        let mut save_times = Vec::new();
        let mut single_times = Vec::new();
        for index in 0..5 {
            let name = format!("single-{index}");
            single_times.push(std::thread::scope(|scope| {
                let downloader = scope.spawn(|| download(&name));
                save_times.extend(self.time_saves(&self.scratch.join(&name), "file", |_| {
                    !downloader.is_finished()
                })?);
                downloader.join().expect("the download panicked")
            })?);
        }
        let concurrent_times = run_threads(self.arguments.writers, |index| {
            download(&format!("concurrent-{index}"))
        })?;
        Ok(json!({
            "bytes": chunks.iter().map(|chunk| chunk.as_bytes().len()).sum::<usize>(),
            "one_store_ms": Distribution::from_iter(single_times),
            "concurrent_stores_ms": Distribution::from_iter(concurrent_times),
            "save_during_download_ms": Distribution::from_iter(save_times),
        }))
    }

    /// Sends bursts of typing to skewed files, one pipelined request for each keystroke. The
    /// process is killed, so only the snapshots that it saved along the way remain.
    fn fill_keystroke_store(&self, store: &Path, random: &mut StdRng) -> Result<Vec<String>> {
        let mut process = self.start_process(store)?;
        let mut texts = vec![String::new(); FILE_COUNT];
        for file in 0..FILE_COUNT {
            process.call("create_file", json!({"path": file.to_string(), "text": ""}))?;
        }
        let mut remaining_count = self.arguments.keystrokes;
        while remaining_count > 0 {
            let file = draw_file(random);
            let start = random.random_range(0..=texts[file].len());
            let length = random.random_range(200..=2000).min(remaining_count);
            let burst = Alphanumeric.sample_string(random, length);
            let send_keystroke = |(index, key): (usize, char)| {
                process.send_request(
                    "edit_file",
                    json!({"path": file.to_string(), "splices": [[start + index, 0, key]]}),
                )
            };
            for request in burst.char_indices().map(send_keystroke).collect::<Vec<_>>() {
                process.wait_for_response(request?)?;
            }
            texts[file].insert_str(start, &burst);
            remaining_count -= length;
        }
        Ok(texts)
    }

    fn measure_keystroke_store(&self, random: &mut StdRng) -> Result<Value> {
        let store = self.scratch.join("keystrokes");
        let (mut texts, fill_ms) = measure_time(|| self.fill_keystroke_store(&store, random))?;
        let (mut open_times, mut edit_times, mut peak_memory) =
            (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..OPEN_SAMPLE_COUNT {
            let (mut process, open_ms) = measure_time(|| {
                let mut process = self.start_process(&store)?;
                process.call("get_status", json!({}))?;
                Ok(process)
            })?;
            let file = draw_file(random);
            texts[file].insert(0, 'k');
            let ((), edit_ms) = measure_time(|| {
                process.call(
                    "edit_file",
                    json!({"path": file.to_string(), "splices": [[0, 0, "k"]]}),
                )?;
                verify_text(&mut process, &file.to_string(), &texts[file])
            })?;
            open_times.push(open_ms);
            edit_times.push(edit_ms);
            peak_memory.extend(get_peak_memory_mib(process.get_pid()));
            process.close()?;
        }
        Ok(json!({
            "run_count": self.arguments.keystrokes,
            "pipelined_saves_per_s": (self.arguments.keystrokes as f64 * 1e3 / fill_ms).round(),
            "start_process_ms": Distribution::from_iter(open_times),
            "first_save_and_read_ms": Distribution::from_iter(edit_times),
            "peak_memory_mib": peak_memory.into_iter().reduce(f64::max).map(round_figure),
            "disk_bytes": get_directory_bytes(&store)?,
        }))
    }
}

/// Draws a file index log-uniformly, which approximates a Zipf distribution.
fn draw_file(random: &mut StdRng) -> usize {
    (FILE_COUNT as f64).powf(random.random()) as usize - 1
}

fn verify_text(process: &mut RpcProcess, path: &str, expected: &str) -> Result<()> {
    let result = process.call("read_file", json!({"path": path}))?;
    ensure!(result["text"] == expected, "file {path} has the wrong text");
    Ok(())
}

/// Calls `run` with each index below `count`, on threads that start together.
fn run_threads<T: Send>(count: usize, run: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
    let (barrier, run) = (&Barrier::new(count), &run);
    std::thread::scope(|scope| {
        let spawn = |index| {
            scope.spawn(move || {
                barrier.wait();
                run(index)
            })
        };
        let threads: Vec<_> = (0..count).map(spawn).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a benchmark thread panicked"))
            .collect()
    })
}

fn generate_download(random: &mut StdRng) -> Result<Vec<Chunk>> {
    let (mut document, mut writer) = (
        Document::default(),
        Writer::new(ActorId(1), AUTHOR, MAIN_BRANCH),
    );
    let mut transaction = document.begin_transaction(&mut writer, None, 0)?;
    for _ in 0..DOWNLOAD_CHUNK_COUNT {
        transaction.append_message(
            Role::Tool,
            &Alphanumeric.sample_string(random, CHUNK_TEXT_BYTES),
            None,
            None,
        )?;
    }
    Ok(Chunk::encode_all(&transaction.finish().runs))
}

/// Returns the time to commit `chunks` in batches and to close the store.
fn time_download(directory: &Path, chunks: &[Chunk]) -> Result<f64> {
    let store = Store::open(directory, THREAD)?;
    let ((), time_ms) = measure_time(move || {
        for batch in chunks.chunks(BATCH_CHUNK_COUNT) {
            store.commit(Batch {
                chunks: batch.to_vec(),
                ..Batch::default()
            })?;
            ensure!(
                store.find_chunk(batch[0].decode_structure()?[0].id, true)? == batch[0],
                "a stored chunk differs"
            );
        }
        Ok(())
    })?;
    Ok(time_ms)
}
