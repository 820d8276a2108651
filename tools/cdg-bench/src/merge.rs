//! `cdg-bench merge`: the time from encoded bytes in memory to the text of every file.
//!
//! Each sample is a new process, so peak memory belongs to the merge alone and a slow engine can
//! be stopped. Samples of the different engines and thread counts alternate.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Options, Unit, Writer};
use cdg_delta::{Chunk, join_runs};
use cdg_graph::ActorId;
use clap::ValueEnum;
use rand::prelude::{SeedableRng, SliceRandom, SmallRng};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::archive::{read_archive, write_archive};
use crate::digest::compute_hash;
use crate::edits::Edits;
use crate::model::Model;
#[cfg(feature = "peers")]
use crate::peers;
use crate::report::{Distribution, measure_time, print_json_line, print_report};
use crate::scratch::ScratchDirectory;
use crate::shapes::Shape;
use crate::system;
use crate::trace::{Trace, read_single_trace};
use crate::worker::{Worker, create_worker_command};
use crate::workload::backlog::{ForkPoint, generate_backlog};
use crate::workload::deep_thread::DeepThread;
use crate::workload::{
    BacklogArguments, Generator, Profile, Totals, WorkloadArguments, create_reference_document,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    backlog: BacklogArguments,
    #[command(flatten)]
    shape: Shape,
    /// Fork the backlogs across the deep thread, which is merged and saved beforehand, and prepare
    /// their merge as they arrive, as a replica does in a storm
    #[arg(long, conflicts_with_all = ["trace", "rounds", "engines"])]
    rejoin: bool,
    /// Merge this editing trace in place of generated edits
    #[arg(long, conflicts_with_all = ["profile", "replicas", "deltas", "scale", "seed", "run_length"])]
    trace: Option<PathBuf>,
    /// Engines to time; all but cdg need the `peers` feature
    #[arg(long, value_enum, value_delimiter = ',', default_value = "cdg")]
    engines: Vec<Engine>,
    /// Samples of each engine
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// Timeout of one sample, in seconds
    #[arg(long, default_value_t = 120)]
    timeout_s: u64,
    /// Keep cdg's encoded input in this file, for `merge-input`
    #[arg(long)]
    save_input: Option<PathBuf>,
    /// Keep the other engines' inputs, which take minutes to encode, in this directory for later runs
    #[arg(long)]
    peer_inputs: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct InputArguments {
    /// A file written by `merge --save-input`
    input: PathBuf,
    /// Merge files in parallel
    #[arg(long)]
    parallel: bool,
    #[arg(long, value_enum, default_value_t = Engine::Cdg, hide = true)]
    engine: Engine,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Engine {
    Cdg,
    #[cfg(feature = "peers")]
    Yrs,
    #[cfg(feature = "peers")]
    Loro,
    #[cfg(feature = "peers")]
    DiamondTypes,
}

/// Checksums of a set of texts, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct TextDigest {
    exact: u64,
    /// Ignores the order of characters, on which engines may differ after concurrent inserts.
    unordered: u64,
}

impl TextDigest {
    fn from_texts(texts: &[String]) -> Self {
        let bytes = texts.iter().flat_map(|text| text.bytes());
        Self {
            exact: texts.iter().map(compute_hash).fold(0, u64::wrapping_add),
            unordered: bytes
                .map(|byte| compute_hash(byte).wrapping_pow(3))
                .fold(0, u64::wrapping_add),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Sample {
    time_ms: f64,
    cpu_ms: f64,
    /// The part of `cpu_ms` after the last chunk has arrived.
    tail_cpu_ms: f64,
    peak_memory_mib: Option<f64>,
    digest: TextDigest,
}

/// One engine at one thread count.
struct Series {
    engine: Engine,
    thread_count: usize,
    input: PathBuf,
    samples: Vec<Sample>,
    has_timed_out: bool,
}

impl Engine {
    fn get_name(self) -> String {
        self.to_possible_value()
            .expect("no engine is skipped")
            .get_name()
            .to_owned()
    }

    fn encode_input(self, edits: &Edits) -> Result<Vec<Bytes>> {
        match self {
            Self::Cdg => Ok(edits
                .encode_chunks()
                .iter()
                .map(|chunk| chunk.split_transcript().0.as_bytes().clone())
                .collect()),
            #[cfg(feature = "peers")]
            Self::Yrs => peers::encode_updates::<yrs::Doc>(edits),
            #[cfg(feature = "peers")]
            Self::Loro => peers::encode_updates::<loro::LoroDoc>(edits),
            #[cfg(feature = "peers")]
            Self::DiamondTypes => peers::diamond_types::encode_log(edits),
        }
    }

    /// Returns every file's text. No engine frees its document, since the process exits next.
    fn merge_input(
        self,
        input: Vec<Bytes>,
        document: &mut Document<MemorySource>,
    ) -> Result<Vec<String>> {
        match self {
            Self::Cdg => merge_chunks(input, document),
            #[cfg(feature = "peers")]
            Self::Yrs => peers::yrs::merge_updates(&input),
            #[cfg(feature = "peers")]
            Self::Loro => peers::loro::merge_updates(&input),
            #[cfg(feature = "peers")]
            Self::DiamondTypes => peers::diamond_types::merge_logs(&input),
        }
    }
}

/// Reads every file, and then edits the longest one to show that the state is editable.
fn merge_chunks(input: Vec<Bytes>, document: &mut Document<MemorySource>) -> Result<Vec<String>> {
    for bytes in input {
        document.add_chunk(Chunk::from_bytes(bytes)?)?;
    }
    let version = document.get_head(MAIN_BRANCH)?;
    let files = document.map_files(&version, |reader| {
        Ok((reader.get_entry().path.clone(), reader.read_text()?))
    })?;
    if let Some((path, _)) = files.iter().max_by_key(|(_, text)| text.len()) {
        let mut writer = Writer::new(ActorId(u64::MAX), "editor", MAIN_BRANCH);
        let mut transaction = document.begin_transaction(&mut writer, None, 0)?;
        let length = transaction.edit_file(path, &[(0, 0, "x")], Unit::Scalar)?;
        let commit = transaction.finish();
        document.add_commit(&commit)?;
        ensure!(
            document.get_file_length(&commit.version, path, Unit::Scalar)? == length,
            "the edit is missing"
        );
    }
    Ok(files.into_iter().map(|(_, text)| text).collect())
}

/// Returns a document with the chunks `history`, whose files are in their snapshots.
fn load_history(history: &[Bytes], is_parallel: bool) -> Result<Document<MemorySource>> {
    let mut document = Document::new(
        MemorySource::default(),
        Options {
            is_parallel,
            ..Options::default()
        },
    );
    for bytes in history {
        document.add_chunk(Chunk::from_bytes(bytes.clone())?)?;
    }
    document.update_snapshots(|| true)?;
    Ok(document)
}

impl Series {
    fn add_sample(&mut self, timeout: Duration) -> Result<()> {
        let mut command = create_worker_command("merge-input", self.thread_count)?;
        command
            .arg(&self.input)
            .args(["--engine", &self.engine.get_name()]);
        command.args((self.thread_count > 1).then_some("--parallel"));
        let sample = Worker::spawn(&mut command)?.poll_value::<Sample>(timeout)?;
        self.has_timed_out = sample.is_none();
        self.samples.extend(sample);
        Ok(())
    }

    fn create_report(&self, expected: TextDigest) -> Result<Value> {
        let samples = || self.samples.iter();
        let is_text_equal = samples().all(|sample| sample.digest == expected);
        ensure!(
            is_text_equal || self.engine != Engine::Cdg,
            "the merged text differs from the reference"
        );
        let are_characters_equal =
            samples().all(|sample| sample.digest.unordered == expected.unordered);
        let has_samples = !self.samples.is_empty();
        Ok(json!({
            "engine": self.engine.get_name(),
            "thread_count": self.thread_count,
            "input_bytes": self.input.metadata()?.len(),
            "has_timed_out": self.has_timed_out,
            "time_ms": Distribution::from_iter(samples().map(|sample| sample.time_ms)),
            "cpu_ms": Distribution::from_iter(samples().map(|sample| sample.cpu_ms)).p50,
            "tail_cpu_ms": Distribution::from_iter(samples().map(|sample| sample.tail_cpu_ms)).p50,
            "peak_memory_mib": samples().filter_map(|sample| sample.peak_memory_mib).reduce(f64::max),
            "is_text_equal": has_samples.then_some(is_text_equal),
            "are_characters_equal": has_samples.then_some(are_characters_equal),
        }))
    }
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    if let Some(directory) = &arguments.peer_inputs {
        std::fs::create_dir_all(directory)?;
    }
    let (edits, mut report) = create_edits(arguments)?;
    let expected = compute_expected_digest(&edits, &mut report)?;
    if let Some(path) = &arguments.trace
        && let Some(text) = read_single_trace::<Value>(path)?["endContent"].as_str()
    {
        ensure!(
            expected == TextDigest::from_texts(&[text.to_owned()]),
            "the merged text differs from the trace's endContent"
        );
    }
    let directory = ScratchDirectory::new()?;
    let mut all_series = Vec::new();
    for &engine in &arguments.engines {
        let input = prepare_input(arguments, engine, &edits, expected, &directory)?;
        let parallel_count =
            Some(system::get_core_count()).filter(|&count| count > 1 && engine == Engine::Cdg);
        all_series.extend(
            [1].into_iter()
                .chain(parallel_count)
                .map(|thread_count| Series {
                    engine,
                    thread_count,
                    input: input.clone(),
                    samples: Vec::new(),
                    has_timed_out: false,
                }),
        );
    }
    for _ in 0..arguments.repeats {
        for series in all_series.iter_mut().filter(|series| !series.has_timed_out) {
            series.add_sample(Duration::from_secs(arguments.timeout_s))?;
        }
    }
    report["results"] = all_series
        .iter()
        .map(|series| series.create_report(expected))
        .collect::<Result<_>>()?;
    print_report("merge", report)
}

/// Returns the path of a file with `edits` in the format of `engine`.
fn prepare_input(
    arguments: &Arguments,
    engine: Engine,
    edits: &Edits,
    expected: TextDigest,
    scratch: &ScratchDirectory,
) -> Result<PathBuf> {
    let key = compute_hash((expected.exact, edits.list_runs().count()));
    let name = format!("{}-{key:016x}", engine.get_name());
    let is_peer = engine != Engine::Cdg;
    let kept_path = if is_peer {
        arguments
            .peer_inputs
            .as_ref()
            .map(|directory| directory.join(&name))
    } else {
        arguments.save_input.clone()
    };
    let path = kept_path.unwrap_or_else(|| scratch.join(name));
    if !(is_peer && path.exists()) {
        let mut input = engine.encode_input(edits)?;
        if arguments.rejoin {
            // An empty entry ends the history.
            input.insert(Chunk::group_runs(&edits.history).count(), Bytes::new());
        }
        write_archive(&path, input)?;
    }
    Ok(path)
}

/// Returns the edits, and a report that describes them.
fn create_edits(arguments: &Arguments) -> Result<(Edits, Value)> {
    if let Some(path) = &arguments.trace {
        let runs = read_single_trace::<Trace>(path)?.to_runs()?;
        let history = runs
            .setup
            .into_iter()
            .chain(runs.transactions.into_iter().flatten())
            .collect();
        return Ok((
            Edits {
                history,
                backlogs: Vec::new(),
            },
            json!({ "trace": path }),
        ));
    }
    let generator = Generator::new(arguments.workload)?;
    let replica_count = arguments
        .backlog
        .get_replica_count(&arguments.workload.size);
    let delta_count = arguments.backlog.deltas;
    let edits = if arguments.shape.rounds > 0 {
        ensure!(
            arguments.engines == [Engine::Cdg],
            "only cdg can merge with --rounds"
        );
        Edits {
            history: arguments
                .shape
                .generate_runs(&generator, replica_count, delta_count)?,
            backlogs: Vec::new(),
        }
    } else if arguments.rejoin || arguments.workload.profile == Profile::Mixed {
        // Its forks pull an advancing upstream, so they need the deep thread.
        ensure!(
            arguments.engines == [Engine::Cdg],
            "only cdg can merge the profile `mixed`"
        );
        let mut thread = DeepThread::generate(&generator)?;
        let backlogs = (0..replica_count).map(|index| {
            let point = ForkPoint::from_index(&thread, index, replica_count);
            generate_backlog(&generator, &mut thread, index, point, delta_count).map(join_runs)
        });
        let mut backlogs = backlogs.collect::<Result<Vec<_>>>()?;
        backlogs.shuffle(&mut SmallRng::seed_from_u64(arguments.workload.size.seed));
        Edits {
            backlogs,
            history: thread.runs,
        }
    } else {
        Edits {
            backlogs: generator.generate_concurrent_actors(replica_count, delta_count)?,
            history: generator.base_runs,
        }
    };
    let report = json!({
        "workload": arguments.workload,
        "corpus": generator.corpus.source,
        "replica_count": replica_count,
    });
    Ok((edits, report))
}

/// Merges `edits`, checks the result against the model, and adds the sizes to `report`.
fn compute_expected_digest(edits: &Edits, report: &mut Value) -> Result<TextDigest> {
    let chunks = edits.encode_chunks();
    let mut totals = Totals::default();
    totals.add_runs(edits.list_runs());
    totals.add_chunks(&chunks);
    let mut document = create_reference_document();
    for chunk in chunks {
        document.add_chunk(chunk)?;
    }
    let version = document.get_head(MAIN_BRANCH)?;
    let texts = document.map_files(&version, |reader| reader.read_text())?;
    let invalid_count = document.list_invalid_deltas()?.len();
    ensure!(
        invalid_count == 0,
        "{invalid_count} splices are out of range"
    );
    report["totals"] = json!(totals);
    report["file_count"] = json!(texts.len());
    report["text_bytes"] = json!(texts.iter().map(String::len).sum::<usize>());
    report["model_checked_file_count"] =
        json!(Model::from_runs(edits.list_runs())?.verify_document(&mut document, &version)?);
    Ok(TextDigest::from_texts(&texts))
}

pub fn run_worker(arguments: &InputArguments) -> Result<()> {
    let mut input = read_archive(&arguments.input)?;
    let history_count = input
        .iter()
        .position(Bytes::is_empty)
        .filter(|_| arguments.engine == Engine::Cdg);
    let document = Box::leak(Box::new(load_history(
        &input[..history_count.unwrap_or(0)],
        arguments.parallel,
    )?));
    let start_cpu_ms = system::get_cpu_time_ms();
    let ((texts, tail_start_ms), time_ms) = measure_time(|| {
        if let Some(count) = history_count {
            for bytes in input.drain(..).skip(count + 1) {
                document.add_chunk(Chunk::from_bytes(bytes)?)?;
                while document.prepare_merges()? {}
            }
        }
        let tail_start_ms = system::get_cpu_time_ms();
        Ok((
            arguments.engine.merge_input(input, document)?,
            tail_start_ms,
        ))
    })?;
    print_json_line(&Sample {
        time_ms,
        cpu_ms: system::get_cpu_time_ms() - start_cpu_ms,
        tail_cpu_ms: system::get_cpu_time_ms() - tail_start_ms,
        peak_memory_mib: system::get_peak_memory_mib(std::process::id()),
        digest: TextDigest::from_texts(&texts),
    })
}
