//! Histories of any graph shape, and `cdg-bench shapes`, which searches for the slowest one.

use anyhow::Result;
use cdg_core::{Document, MemorySource, Options};
use cdg_delta::{Chunk, FileId, Run};
use cdg_graph::{ActorId, DeltaId, Frontier, Graph};
use rand::prelude::*;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde_json::json;

use crate::model::Model;
use crate::report::{print_report, round_figure};
use crate::system::get_cpu_time_ms;
use crate::workload::{ActorLog, BacklogArguments, Editor, Generator, WorkloadArguments};

/// The length of each of the generator's initial files.
const FILE_LENGTH: i64 = 10_000;
/// A message and one edit.
const MIN_STEP_DELTA_COUNT: u32 = 2;
const RATES: [f64; 5] = [0.0, 0.0, 0.03, 0.3, 1.0];

/// Each fork works in rounds. A rate is the probability of an event for one fork in one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args, Serialize)]
pub struct Shape {
    /// Divide each backlog into this many rounds, each by a new actor
    #[arg(long, default_value_t = 0)]
    pub rounds: u32,
    /// The deltas of the upstream branch, in backlogs
    #[arg(long, default_value_t = 0.0, requires = "rounds")]
    upstream_size: f64,
    /// How often a fork merges upstream
    #[arg(long, default_value_t = 0.0, requires = "rounds")]
    pull_rate: f64,
    /// How often two nested forks do a round's work
    #[arg(long, default_value_t = 0.0, requires = "rounds")]
    nesting_rate: f64,
    /// How often a fork merges another one
    #[arg(long, default_value_t = 0.0, requires = "rounds")]
    cross_merge_rate: f64,
    /// How often upstream merges a fork and then edits
    #[arg(long, default_value_t = 0.0, requires = "rounds")]
    merge_back_rate: f64,
}

/// The work of one actor.
struct Step {
    parents: Vec<usize>,
    version: Frontier,
    runs: Vec<Run>,
}

struct ShapeBuilder<'a> {
    generator: &'a Generator,
    editor: Editor<'a>,
    graph: Graph,
    /// Step 0 creates the files.
    steps: Vec<Step>,
    /// For each file, how much each step has changed its length.
    growth: FxHashMap<FileId, Vec<(DeltaId, i64)>>,
}

impl ShapeBuilder<'_> {
    fn push_step(
        &mut self,
        parents: Vec<usize>,
        version: Frontier,
        runs: Vec<Run>,
    ) -> Result<usize> {
        for Run { header, .. } in &runs {
            self.graph
                .add_run(header.id, header.get_delta_count(), &header.parents)?;
        }
        self.steps.push(Step {
            parents,
            version,
            runs,
        });
        Ok(self.steps.len() - 1)
    }

    /// Adds `delta_count` deltas after the steps `parents`. Its lengths count a character that several
    /// ancestors deleted several times, so they are never too large.
    fn add_step(&mut self, parents: Vec<usize>, delta_count: u32) -> Result<usize> {
        let tips = parents.iter().flat_map(|&step| &*self.steps[step].version);
        let version = self.graph.reduce_frontier(&Vec::from_iter(tips.copied()));
        let (clock, actor) = (
            self.graph.get_clock(&version)?,
            ActorId(self.editor.random.random()),
        );
        let mut log = ActorLog::new(actor, version, cdg_core::MAIN_BRANCH);
        let delta_count = delta_count.max(MIN_STEP_DELTA_COUNT);
        while log.get_delta_count() < delta_count {
            let file = self.generator.draw_file(&mut self.editor.random);
            let growth = self.growth.entry(file).or_default();
            let included = growth
                .iter()
                .filter(|(id, _)| id.actor == actor || self.graph.includes(clock, *id));
            let old_length = (FILE_LENGTH + included.map(|(_, change)| change).sum::<i64>()).max(0);
            let (mut length, max_count) = (old_length as u32, delta_count - log.get_delta_count());
            self.editor
                .add_burst(&mut log, file, &mut length, max_count);
            growth.push((DeltaId::new(actor, 0), i64::from(length) - old_length));
        }
        self.push_step(
            parents,
            log.get_version(),
            self.generator.join_saves(log.take_runs()),
        )
    }

    fn draw_event(&mut self, rate: f64) -> bool {
        self.editor.random.random::<f64>() < rate
    }

    /// Returns the runs of each of `tips` in turn, each after its ancestors, as replicas upload them.
    fn take_runs(mut self, tips: impl DoubleEndedIterator<Item = usize>) -> Vec<Run> {
        let (mut runs, mut stack) = (Vec::new(), Vec::from_iter(tips.rev()));
        while let Some(&step) = stack.last() {
            match self.steps[step].parents.pop() {
                Some(parent) => stack.push(parent),
                None => {
                    runs.append(&mut self.steps[step].runs);
                    stack.pop();
                }
            }
        }
        runs
    }
}

impl Shape {
    /// Returns the initial files, and `fork_count` forks of about `delta_count` deltas each.
    pub fn generate_runs(
        self,
        generator: &Generator,
        fork_count: usize,
        delta_count: u32,
    ) -> Result<Vec<Run>> {
        let mut builder = ShapeBuilder {
            generator,
            editor: generator.create_editor("shape", 0),
            graph: Graph::default(),
            steps: Vec::new(),
            growth: FxHashMap::default(),
        };
        let mut upstream = builder.push_step(
            Vec::new(),
            generator.base_version.clone(),
            generator.base_runs.clone(),
        )?;
        let (mut forks, round_count) = (vec![upstream; fork_count], delta_count / self.rounds);
        for _ in 0..self.rounds {
            for index in 0..fork_count {
                let mut parents = vec![forks[index]];
                parents.extend(builder.draw_event(self.pull_rate).then_some(upstream));
                if builder.draw_event(self.cross_merge_rate) {
                    parents.extend(forks.choose(&mut builder.editor.random));
                }
                let mut step_count = round_count;
                if builder.draw_event(self.nesting_rate) {
                    step_count /= 3;
                    parents = vec![
                        builder.add_step(parents.clone(), step_count)?,
                        builder.add_step(parents, step_count)?,
                    ];
                }
                forks[index] = builder.add_step(parents, step_count)?;
                if builder.draw_event(self.merge_back_rate) {
                    upstream = builder.add_step(vec![upstream, forks[index]], round_count / 100)?;
                }
                if builder.draw_event(self.upstream_size * 10.0 / fork_count as f64) {
                    upstream = builder.add_step(vec![upstream], round_count / 10)?;
                }
            }
        }
        Ok(builder.take_runs([upstream].into_iter().chain(forks)))
    }

    /// Changes one parameter.
    fn mutate(mut self, random: &mut SmallRng) -> Self {
        let index = random.random_range(0..RATES.len());
        match random.random_range(0..6) {
            0 => self.rounds = [1, 3, 10, 30, 100][index],
            1 => self.upstream_size = RATES[index] * 30.0,
            2 => self.pull_rate = RATES[index],
            3 => self.nesting_rate = RATES[index],
            4 => self.cross_merge_rate = RATES[index],
            _ => self.merge_back_rate = RATES[index],
        }
        self
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    backlog: BacklogArguments,
    /// Shapes to try. Half are random, and half are variations of the slowest so far
    #[arg(long, default_value_t = 20)]
    attempts: usize,
}

/// Returns the CPU time of merging and reading `runs` on one core, after checking the result.
fn measure_merge(runs: &[Run]) -> Result<f64> {
    let chunks = Chunk::encode_all(runs);
    let options = Options {
        is_parallel: false,
        ..Options::default()
    };
    let (start_ms, mut document) = (
        get_cpu_time_ms(),
        Document::new(MemorySource::default(), options),
    );
    for chunk in chunks {
        document.add_chunk(chunk)?;
    }
    let version = document.get_graph().get_frontier();
    document.map_files(&version, |reader| reader.read_text())?;
    let cpu_ms = get_cpu_time_ms() - start_ms;
    Model::from_runs(runs)?.verify_document(&mut document, &version)?;
    Ok(cpu_ms)
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let (generator, size) = (Generator::new(arguments.workload)?, arguments.workload.size);
    let fork_count = arguments.backlog.get_replica_count(&size);
    let measure_shape = |shape: Shape| -> Result<_> {
        Ok((
            measure_merge(&shape.generate_runs(
                &generator,
                fork_count,
                arguments.backlog.deltas,
            )?)?,
            shape,
        ))
    };
    let (plain_ms, plain) = measure_shape(Shape {
        rounds: 1,
        ..Shape::default()
    })?;
    let (mut results, mut random) = (vec![(plain_ms, plain)], SmallRng::seed_from_u64(size.seed));
    for attempt in 0..arguments.attempts {
        let mutation_count = if attempt < arguments.attempts / 2 {
            20
        } else {
            2
        };
        let shape = (0..mutation_count).fold(results[0].1, |shape, _| shape.mutate(&mut random));
        if results.iter().all(|(_, other)| *other != shape) {
            results.push(measure_shape(shape)?);
            results.sort_by(|left, right| right.0.total_cmp(&left.0));
        }
    }
    let results = results.iter().map(|&(cpu_ms, shape)| {
        json!({ "shape": shape, "cpu_ms": round_figure(cpu_ms), "ratio_to_plain": round_figure(cpu_ms / plain_ms) })
    });
    print_report(
        "shapes",
        json!({ "workload": arguments.workload, "replica_count": fork_count, "results": Vec::from_iter(results) }),
    )
}
