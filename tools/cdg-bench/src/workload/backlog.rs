//! The offline work of a storm's replicas: forks of the deep thread that end in a merge into `main`.

use anyhow::Result;
use cdg_delta::{Run, join_runs};
use cdg_graph::{ActorId, Frontier};
use rand::Rng;

use super::deep_thread::{DeepThread, create_length_reader, merge_actors};
use super::{ActorLog, Editor, Generator, Profile};

/// The levels of forks below a nested fork.
const NESTING_DEPTH: u32 = 2;
/// A shorter backlog is always a plain fork.
const MIN_SHAPED_DELTA_COUNT: u32 = 1_000;

/// Where a backlog starts and ends.
pub struct ForkPoint {
    pub version: Frontier,
    /// The number of the deep thread's actors in `version`.
    pub actor_count: usize,
    /// The head of `main` that the fork is merged into.
    pub main_head: Frontier,
}

impl ForkPoint {
    /// Returns the point of replica `index`, so that `replica_count` are evenly spaced over `thread`.
    pub fn from_index(thread: &DeepThread, index: usize, replica_count: usize) -> Self {
        let actor_count = (thread.tips.len() * (index + 1)).div_ceil(replica_count);
        Self {
            version: merge_actors(&thread.tips[..actor_count]),
            actor_count,
            main_head: thread.get_head(),
        }
    }
}

struct BacklogBuilder<'a> {
    generator: &'a Generator,
    editor: Editor<'a>,
    thread: &'a mut DeepThread,
    saves: Vec<Run>,
    /// The number of `saves` that the thread's document holds.
    ingested_count: usize,
}

/// Returns the `delta_count` deltas of replica `index`, as one run for each save. Edits after a
/// merge need the merged files, so the thread's document gains the deltas before the last of them.
pub fn generate_backlog(
    generator: &Generator,
    thread: &mut DeepThread,
    index: usize,
    point: ForkPoint,
    delta_count: u32,
) -> Result<Vec<Run>> {
    let editor = generator.create_editor("replica", index);
    let mut builder = BacklogBuilder {
        generator,
        editor,
        thread,
        saves: Vec::new(),
        ingested_count: 0,
    };
    let mut log = builder.start_fork(point.version.clone());
    let is_shaped =
        generator.arguments.profile == Profile::Mixed && delta_count >= MIN_SHAPED_DELTA_COUNT;
    let last_merge = match index % 3 {
        1 if is_shaped => builder.pull_upstream(&mut log, point.actor_count, delta_count)?,
        2 if is_shaped => {
            builder.add_nested_forks(&mut log, delta_count * 9 / 10, NESTING_DEPTH)?
        }
        _ => point.version.clone(),
    };
    builder.saves.extend(log.take_runs());
    let saved_count: u32 = builder
        .saves
        .iter()
        .map(|run| run.header.get_delta_count())
        .sum();
    builder.edit_from(&mut log, last_merge, delta_count - saved_count - 1)?;
    let main_tips = point
        .main_head
        .iter()
        .copied()
        .filter(|tip| !point.version.contains(tip));
    log.merge_into_main(
        ActorId(builder.editor.random.random()),
        &Frontier::from_iter(main_tips),
    );
    builder.saves.extend(log.take_runs());
    Ok(builder.saves)
}

impl BacklogBuilder<'_> {
    fn start_fork(&mut self, version: Frontier) -> ActorLog {
        ActorLog::start_fork(ActorId(self.editor.random.random()), version)
    }

    /// Gives the document all deltas so far, and returns the version of `log`.
    fn ingest_log(&mut self, log: &mut ActorLog) -> Result<Frontier> {
        self.saves.extend(log.take_runs());
        let runs = join_runs(self.saves[self.ingested_count..].iter().cloned());
        self.ingested_count = self.saves.len();
        self.thread.document.add_runs(&runs)?;
        Ok(log.get_version())
    }

    /// Adds `delta_count` deltas to `log`, whose files are those of `version`.
    fn edit_from(&mut self, log: &mut ActorLog, version: Frontier, delta_count: u32) -> Result<()> {
        let get_length = create_length_reader(&mut self.thread.document, version)?;
        let end_count = log.get_delta_count() + delta_count;
        self.generator
            .fill_log(&mut self.editor, log, end_count, get_length)?;
        // The next fork continues the conversation, so it may name these messages as parents.
        self.saves.extend(log.take_runs());
        Ok(())
    }

    fn add_work(&mut self, log: &mut ActorLog, delta_count: u32) -> Result<()> {
        let version = self.ingest_log(log)?;
        self.edit_from(log, version, delta_count)
    }

    /// Alternates work with 2 to 10 merges of later versions of the deep thread, and leaves the
    /// share of `delta_count` after the last merge. Returns the version of `log`.
    fn pull_upstream(
        &mut self,
        log: &mut ActorLog,
        actor_count: usize,
        delta_count: u32,
    ) -> Result<Frontier> {
        let merge_count = self.editor.random.random_range(2..=10);
        let later_count = self.thread.tips.len() - actor_count;
        for merge_number in 1..=merge_count {
            self.add_work(log, delta_count / (merge_count as u32 + 1))?;
            let end = actor_count + later_count * merge_number / merge_count;
            log.merge_branch(
                cdg_core::MAIN_BRANCH,
                &merge_actors(&self.thread.tips[..end]),
            );
        }
        self.ingest_log(log)
    }

    /// Adds about `delta_count` deltas, most of them on forks that run beside `log` and merge back.
    /// Returns the version of `log`.
    fn add_nested_forks(
        &mut self,
        log: &mut ActorLog,
        delta_count: u32,
        depth: u32,
    ) -> Result<Frontier> {
        if depth == 0 {
            self.add_work(log, delta_count)?;
            return self.ingest_log(log);
        }
        self.add_work(log, delta_count / 5)?;
        let fork_version = self.ingest_log(log)?;
        let child_count = self.editor.random.random_range(2..=3);
        for _ in 0..child_count {
            let mut child = self.start_fork(fork_version.clone());
            let child_version =
                self.add_nested_forks(&mut child, delta_count * 3 / 5 / child_count, depth - 1)?;
            self.add_work(log, delta_count / 5 / child_count)?;
            log.merge_branch(child.get_branch(), &child_version);
        }
        self.ingest_log(log)
    }
}
