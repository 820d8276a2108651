//! The deep-thread measures for another library: an old version, an old keystroke, and sizes.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cdg_core::MAIN_BRANCH;
use cdg_delta::{Role, Run};
use cdg_graph::{ActorId, Frontier};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Names, PeerDocument};
use crate::archive::{read_archive, write_archive};
use crate::report::{Distribution, measure_time, print_json_line};
use crate::scratch::ScratchDirectory;
use crate::worker::{Worker, create_worker_command};
use crate::workload::ActorLog;
use crate::workload::deep_thread::{DeepThread, FORK_WIDTH, merge_actors};

const SAMPLE_COUNT: usize = 3;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(300);
/// The name of the most edited file.
const KEYSTROKE_FILE: &str = "0";

/// An actor that starts from the merge of the first `parent_count` actors.
pub struct Actor<'a> {
    pub peer_id: u64,
    pub parent_count: usize,
    pub runs: Vec<(&'a str, &'a Run)>,
}

/// A document that can read its past versions.
pub trait HistoryDocument: PeerDocument {
    /// Returns one update for each actor.
    fn encode_actors(actors: &[Actor<'_>]) -> Result<Vec<Vec<u8>>>;
    /// Returns an empty document that keeps deleted text.
    fn with_history() -> Result<Self>;
    /// Encodes the whole history in the form that loads fastest.
    fn export_state(&self) -> Result<Vec<u8>>;
    /// Encodes the whole history in the library's other form.
    fn export_alternative(&self) -> Result<Vec<u8>>;
    /// Encodes the current version for [`Self::read_texts`].
    fn encode_version(&self) -> Vec<u8>;
    fn encode_handshake(&self) -> Vec<u8>;
    fn read_text(&self, name: &str) -> String;
    /// Reads all files at `version`, or at the current one.
    fn read_texts(&self, version: Option<&[u8]>) -> Result<Vec<String>>;
}

#[derive(Clone, Copy, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Peer {
    Yrs,
    Loro,
}

#[derive(Serialize, Deserialize)]
enum Read {
    AllFiles,
    /// The last part of the input is a version instead of an update.
    AllFilesAtVersion,
    KeystrokeFile,
}

#[derive(Serialize, Deserialize)]
struct Job {
    peer: Peer,
    input: PathBuf,
    read: Read,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Answer {
    byte_count: usize,
    /// Independent of the order of the files.
    checksum: u64,
}

impl Answer {
    fn from_texts(texts: &[String]) -> Self {
        Self {
            byte_count: texts.iter().map(String::len).sum(),
            checksum: texts
                .iter()
                .map(|text| u64::from(crc32fast::hash(text.as_bytes())))
                .sum(),
        }
    }
}

pub fn measure_peer(peer: Peer, thread: &mut DeepThread) -> Result<Value> {
    match peer {
        Peer::Yrs => measure_document::<yrs::Doc>(peer, thread),
        Peer::Loro => measure_document::<loro::LoroDoc>(peer, thread),
    }
}

/// Returns a run that types one character at the start of the first file of `runs`.
fn create_keystroke(runs: &[Run]) -> Option<Run> {
    let file = runs
        .iter()
        .find_map(|run| run.header.operation.get_file())?;
    let mut log = ActorLog::new(ActorId(0), Frontier::default(), MAIN_BRANCH);
    log.add_message(Role::System, "Manual edit");
    log.add_splice(file, 0, 0, "x");
    log.take_runs().pop()
}

fn measure_document<D: HistoryDocument>(peer: Peer, thread: &mut DeepThread) -> Result<Value> {
    let old_tips = &thread.tips[..thread.tips.len() * 3 / 5];
    let old_texts = thread
        .document
        .map_files(&merge_actors(old_tips), |reader| reader.read_text())?;
    let expected = Answer::from_texts(&old_texts);
    // The first actor creates the files, and has no tip.
    let old_count = 1 + old_tips.len();

    let names = Names::new(thread.runs.iter());
    let keystroke = create_keystroke(&thread.runs).context("the thread has no file")?;
    let keystroke = [(KEYSTROKE_FILE, &keystroke)];
    let actor_runs = thread
        .runs
        .chunk_by(|left, right| left.header.id.actor == right.header.id.actor);
    let mut actors = Vec::from_iter(actor_runs.enumerate().map(|(index, runs)| {
        Actor {
            peer_id: names.get_peer_id(runs[0].header.id.actor),
            parent_count: index.min(1) + index.saturating_sub(FORK_WIDTH),
            runs: runs
                .iter()
                .filter_map(|run| names.name_splices(run))
                .collect(),
        }
    }));
    actors.push(Actor {
        peer_id: actors.len() as u64 + 1,
        parent_count: old_count,
        runs: keystroke.to_vec(),
    });
    let updates = D::encode_actors(&actors)?;
    let updates = Vec::from_iter(updates.iter().map(Vec::as_slice));
    let (old_keystroke, updates) = updates.split_last().context("no update was encoded")?;

    let mut document = D::with_history()?;
    document.import_updates(&updates[..old_count])?;
    let old_version = document.encode_version();
    document.import_updates(&updates[old_count..])?;
    let state = document.export_state()?;

    let directory = ScratchDirectory::new()?;
    let measure = |parts: &[&[u8]], read| measure_read(peer, &directory.join("input"), parts, read);
    let (replayed, replay_times) = measure(&updates[..old_count], Read::AllFiles)?;
    let (checked_out, checkout_times) = measure(&[&state, &old_version], Read::AllFilesAtVersion)?;
    ensure!(
        replayed == checked_out,
        "replay and checkout give different text"
    );
    let (merged, keystroke_times) = measure(&[&state, old_keystroke], Read::KeystrokeFile)?;
    ensure!(
        merged.byte_count == document.read_text(KEYSTROKE_FILE).len() + 1,
        "the keystroke was not merged"
    );

    let disk_bytes = state.len().min(document.export_alternative()?.len());
    let handshake_bytes = document.encode_handshake().len();
    // The first keystroke names all tips as its parents.
    document.apply_runs(&keystroke)?;
    Ok(json!({
        "engine": peer,
        "open_old_version_by_replay_ms": replay_times,
        "open_old_version_by_checkout_ms": checkout_times,
        "merge_old_keystroke_ms": keystroke_times,
        "disk_bytes": disk_bytes,
        "loaded_state_bytes": state.len(),
        "handshake_bytes": handshake_bytes,
        "keystroke_bytes": document.apply_runs(&keystroke)?.len(),
        "is_text_equal": replayed == expected,
        "text_size_ratio": replayed.byte_count as f64 / expected.byte_count as f64,
    }))
}

/// Times new processes that import `parts` from the file `input`, from `spawn` to their answer.
fn measure_read(
    peer: Peer,
    input: &Path,
    parts: &[&[u8]],
    read: Read,
) -> Result<(Answer, Distribution)> {
    write_archive(input, parts)?;
    let mut command = create_worker_command("query-peer", 1)?;
    command.arg(serde_json::to_string(&Job {
        peer,
        input: input.to_owned(),
        read,
    })?);
    let (mut answers, mut times) = (Vec::<Answer>::new(), Vec::new());
    for _ in 0..SAMPLE_COUNT {
        let (_worker, time_ms) = measure_time(|| {
            let mut worker = Worker::spawn(&mut command)?;
            answers.push(worker.read_value(SAMPLE_TIMEOUT)?);
            Ok(worker)
        })?;
        times.push(time_ms);
    }
    ensure!(
        answers.iter().all(|answer| *answer == answers[0]),
        "samples give different text"
    );
    Ok((answers[0], Distribution::from_iter(times)))
}

pub fn run_worker(job: &str) -> Result<()> {
    let job: Job = serde_json::from_str(job)?;
    match job.peer {
        Peer::Yrs => answer_job::<yrs::Doc>(&job),
        Peer::Loro => answer_job::<loro::LoroDoc>(&job),
    }
}

fn answer_job<D: HistoryDocument>(job: &Job) -> Result<()> {
    let parts = read_archive(&job.input)?;
    let parts = Vec::from_iter(parts.iter().map(|part| &part[..]));
    let mut document = D::with_history()?;
    let texts = match job.read {
        Read::AllFiles => {
            document.import_updates(&parts)?;
            document.read_texts(None)?
        }
        Read::AllFilesAtVersion => {
            document.import_updates(&parts[..1])?;
            document.read_texts(Some(parts[1]))?
        }
        Read::KeystrokeFile => {
            parts
                .chunks(1)
                .try_for_each(|part| document.import_updates(part))?;
            vec![document.read_text(KEYSTROKE_FILE)]
        }
    };
    print_json_line(&Answer::from_texts(&texts))
}
