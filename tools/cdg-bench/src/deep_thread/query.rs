//! The reads that `deep-thread` times, and the worker process that answers one of them.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use cdg_client::{Batch, Replica, Store};
use cdg_core::{Document, Source, Unit};
use cdg_delta::Chunk;
use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use crate::digest::{compute_hash, compute_tree_digest};
use crate::report::{measure_time, print_json_line};
use crate::system;
use crate::target::{AUTHOR, STEP_TIMEOUT};
use crate::worker::{Worker, create_worker_command};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    AllText {
        version: Frontier,
    },
    AllProvenance {
        version: Frontier,
    },
    FileText {
        version: Frontier,
        path: String,
    },
    Blame {
        version: Frontier,
        path: String,
        offset: u64,
    },
}

impl Query {
    /// Returns a hash of the answer.
    pub fn compute_answer<S: Source>(&self, document: &mut Document<S>) -> Result<u64> {
        let hash_text = |text: String| crc32fast::hash(text.as_bytes());
        Ok(match self {
            Self::AllText { version } => compute_hash(
                document.map_files(version, |reader| reader.read_text().map(hash_text))?,
            ),
            Self::AllProvenance { version } => compute_tree_digest(document, version)?,
            Self::FileText { version, path } => {
                hash_text(document.read_file(version, path)?).into()
            }
            Self::Blame {
                version,
                path,
                offset,
            } => {
                let spans = document.blame_file(version, path, *offset, Some(1), Unit::Scalar)?;
                compute_hash(Vec::from_iter(
                    spans.iter().map(|span| (span.delta, span.message)),
                ))
            }
        })
    }
}

/// A query with the answer of the reference document.
pub struct Case {
    /// Saved to the store before the query.
    pub chunk: Option<Chunk>,
    pub query: Query,
    pub expected: u64,
}

#[derive(Serialize, Deserialize)]
struct Job {
    store: PathBuf,
    chunk: Option<Vec<u8>>,
    query: Query,
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    answer: u64,
    pub cpu_ms: f64,
    pub peak_memory_mib: Option<f64>,
}

impl Case {
    pub fn verify_answer(&self, answer: u64) -> Result<()> {
        ensure!(
            answer == self.expected,
            "the store gave a wrong answer to {:?}",
            self.query
        );
        Ok(())
    }

    /// Returns the reply and the milliseconds from starting the process to receiving the reply.
    pub fn run_in_new_process(&self, store: &Path, thread_count: usize) -> Result<(Reply, f64)> {
        let job = Job {
            store: store.to_owned(),
            chunk: self.chunk.as_ref().map(|chunk| chunk.as_bytes().to_vec()),
            query: self.query.clone(),
        };
        let mut command = create_worker_command("query-store", thread_count)?;
        command.arg(serde_json::to_string(&job)?);
        let ((_worker, reply), time_ms) = measure_time(|| {
            let mut worker = Worker::spawn(&mut command)?;
            let reply: Reply = worker.read_value(STEP_TIMEOUT)?;
            Ok((worker, reply))
        })?;
        self.verify_answer(reply.answer)?;
        Ok((reply, time_ms))
    }
}

pub fn run_worker(job: &str) -> Result<()> {
    let job: Job = serde_json::from_str(job)?;
    let store = Store::open_existing(&job.store)?;
    if let Some(bytes) = job.chunk {
        store.commit(Batch {
            chunks: vec![Chunk::from_bytes(bytes.into())?],
            ..Batch::default()
        })?;
    }
    let mut replica = Replica::from_store(store, AUTHOR)?;
    print_json_line(&Reply {
        answer: job.query.compute_answer(replica.read()?)?,
        cpu_ms: system::get_cpu_time_ms(),
        peak_memory_mib: system::get_peak_memory_mib(std::process::id()),
    })
}
