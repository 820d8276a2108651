//! Deterministic generators of edits and histories. Equal arguments give equal runs.

mod actor_log;
pub mod backlog;
mod conversation;
mod corpus;
pub mod deep_thread;
mod editor;
mod history;
mod text;

use cdg_delta::{Chunk, Run};
use rand::distr::weighted::WeightedIndex;
use serde::{Deserialize, Serialize};

pub use actor_log::ActorLog;
pub use corpus::Corpus;
pub use editor::{Editor, Profile};
pub use history::{Generator, create_reference_document};

/// A prompt, a fork marker, one further delta and a merge marker.
pub const MIN_FORK_DELTA_COUNT: u32 = 4;
/// Replicas in the storm at scale 1.
const STORM_REPLICA_COUNT: usize = 300;

#[derive(Clone, Copy, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct SizeArguments {
    /// Seed of every random choice
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Size relative to the full workload
    #[arg(long, default_value_t = 1.0, value_parser = parse_positive_number)]
    pub scale: f64,
}

impl SizeArguments {
    pub fn scale_count(&self, full_count: usize) -> usize {
        ((full_count as f64 * self.scale).round() as usize).max(1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct WorkloadArguments {
    #[command(flatten)]
    #[serde(flatten)]
    pub size: SizeArguments,
    /// Edit profile
    #[arg(long, value_enum, default_value_t = Profile::Typing)]
    pub profile: Profile,
    /// Maximum number of deltas in one run, which is one save
    #[arg(long, default_value_t = editor::MAX_BURST_LENGTH, value_parser = clap::value_parser!(u32).range(1..))]
    pub run_length: u32,
}

impl From<SizeArguments> for WorkloadArguments {
    fn from(size: SizeArguments) -> Self {
        Self {
            size,
            profile: Profile::Typing,
            run_length: editor::MAX_BURST_LENGTH,
        }
    }
}

/// The offline work of the replicas in a storm.
#[derive(Clone, Copy, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct BacklogArguments {
    /// Number of replicas [default: 300 x scale]
    #[arg(long)]
    replicas: Option<std::num::NonZeroUsize>,
    /// Deltas that each replica saves offline
    #[arg(long, default_value_t = 50_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(MIN_FORK_DELTA_COUNT)..))]
    pub deltas: u32,
}

impl BacklogArguments {
    pub fn get_replica_count(&self, size: &SizeArguments) -> usize {
        self.replicas
            .map_or(size.scale_count(STORM_REPLICA_COUNT), usize::from)
    }
}

pub fn parse_positive_number(text: &str) -> Result<f64, String> {
    let number = text
        .parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or_else(|| "expected a number greater than 0".to_owned())
}

/// The size of a set of runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub deltas: u64,
    /// The runs before any are joined.
    pub saves: u64,
    /// Unicode scalar values inserted into files, messages and comments.
    pub characters: u64,
    /// Encoded size.
    pub bytes: u64,
}

impl Totals {
    pub fn add_totals(&mut self, other: Self) {
        self.deltas += other.deltas;
        self.saves += other.saves;
        self.characters += other.characters;
        self.bytes += other.bytes;
    }

    pub fn add_runs<'a>(&mut self, runs: impl IntoIterator<Item = &'a Run>) {
        for run in runs {
            self.deltas += u64::from(run.header.get_delta_count());
            self.saves += 1;
            self.characters += run.body.get_text().chars().count() as u64;
        }
    }

    pub fn add_chunks(&mut self, chunks: &[Chunk]) {
        self.bytes += chunks
            .iter()
            .map(|chunk| chunk.as_bytes().len() as u64)
            .sum::<u64>();
    }
}

/// Returns the weights of ranks 1 to `count` under Zipf's law. They sum to 1.
pub fn compute_zipf_weights(count: usize, exponent: f64) -> Vec<f64> {
    let weights = (1..=count).map(|rank| (rank as f64).powf(-exponent));
    let sum: f64 = weights.clone().sum();
    weights.map(|weight| weight / sum).collect()
}

/// The exponent for the popularity of files and of threads.
pub const ZIPF_EXPONENT: f64 = 1.1;

pub fn create_zipf_distribution(count: usize) -> WeightedIndex<f64> {
    WeightedIndex::new(compute_zipf_weights(count, ZIPF_EXPONENT)).expect("count is positive")
}
