//! Histories on which merge algorithms are known to become quadratic.

use cdg_core::MAIN_BRANCH;
use cdg_delta::{FileId, Operation, Role, Run, SpliceWriter};
use cdg_graph::{ActorId, DeltaId, Frontier};
use rand::prelude::*;

use crate::workload::deep_thread::get_fork_version;
use crate::workload::{ActorLog, Corpus, SizeArguments};

pub const SHARED_FILE_PATH: &str = "shared.rs";
const SHARED_FILE_LENGTH: u32 = 10_000;

/// Each description gives the size at 1x. At 10x, the first number is ten times larger.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Case {
    /// 300 concurrent actors each type 1,000 characters at the end of one file
    AppendAtOnePosition,
    /// 100,000 characters, each typed before the previous one, by two concurrent actors
    BackwardTyping,
    /// 3,600 rounds in which 50 writers each type one character in one file, then see the others'
    LiveWriters,
    /// 5,000 rounds in which two actors each edit, then merge the other's edit
    CrissCross,
    /// 1,000 forks, each from the previous one, merged back in reverse order
    NestedForks,
    /// 3,000 forks from a growing main branch that are never merged
    AbandonedForks,
    /// 500,000 deltas in one file, and one keystroke that is concurrent with all of them
    StaleKeystroke,
    /// 1,000 rewrites of a whole 10 KB file
    Rewrites,
    /// 20,000 files, each renamed once
    Renames,
    /// 100 MB of transcript, streamed in 1,000-byte lines
    Transcript,
    /// 30,000 actors that fork as in the deep thread
    ActorChurn,
    /// 300 tips, merged and forked again ten times
    WideFrontier,
    /// 3,000 concurrent actors each replace a part of one 70-character line
    ConcurrentDeletions,
}

struct Builder<'a> {
    corpus: &'a Corpus,
    random: SmallRng,
    runs: Vec<Run>,
    file: FileId,
    base: Frontier,
}

impl Case {
    /// Returns the history in causal order.
    pub fn generate_runs(self, corpus: &Corpus, size: SizeArguments) -> Vec<Run> {
        let mut random = SmallRng::seed_from_u64(size.seed);
        let mut log = ActorLog::new(ActorId(random.random()), Frontier::default(), MAIN_BRANCH);
        log.add_message(Role::System, "Create the shared file");
        let file = log.create_file(
            SHARED_FILE_PATH,
            corpus.draw_text(SHARED_FILE_LENGTH, &mut random),
        );
        let mut builder = Builder {
            corpus,
            random,
            runs: log.take_runs(),
            file,
            base: log.get_version(),
        };
        let scale = |count| size.scale_count(count);
        match self {
            Self::AppendAtOnePosition => builder.add_typists(scale(300), 1_000, 1),
            Self::BackwardTyping => builder.add_typists(2, scale(50_000) as u32, 0),
            Self::LiveWriters => builder.add_rounds(scale(3_600), 50, 1),
            Self::CrissCross => builder.add_rounds(scale(5_000), 2, 20),
            Self::NestedForks => builder.add_nested_forks(scale(1_000)),
            Self::AbandonedForks => builder.add_abandoned_forks(scale(3_000)),
            Self::StaleKeystroke => builder.add_stale_keystroke(scale(5_000)),
            Self::Rewrites => builder.add_rewrites(scale(1_000)),
            Self::Renames => builder.add_renames(scale(20_000)),
            Self::Transcript => builder.add_transcript(scale(10_000)),
            Self::ActorChurn => builder.add_actor_churn(scale(30_000)),
            Self::WideFrontier => builder.add_wide_frontiers(scale(300)),
            Self::ConcurrentDeletions => builder.add_concurrent_deletions(scale(3_000)),
        }
        builder.runs
    }
}

impl Builder<'_> {
    fn start_actor(&mut self, version: Frontier) -> ActorLog {
        let mut log = ActorLog::new(ActorId(self.random.random()), version, MAIN_BRANCH);
        log.add_message(Role::User, "Edit the shared file");
        self.runs.extend(log.take_runs());
        log
    }

    /// Types `count` characters from `offset`, moving the cursor by `step` after each.
    fn type_text(&mut self, log: &mut ActorLog, offset: u32, count: u32, step: u32) {
        let mut splices = SpliceWriter::default();
        for index in 0..count {
            splices.push(
                offset + index * step,
                0,
                self.corpus.draw_text(1, &mut self.random),
            );
        }
        log.add_splices(self.file, splices);
        self.runs.extend(log.take_runs());
    }

    fn type_at_random_offset(&mut self, log: &mut ActorLog, count: u32) {
        let offset = self.random.random_range(0..=SHARED_FILE_LENGTH);
        self.type_text(log, offset, count, 1);
    }

    fn add_typists(&mut self, actor_count: usize, character_count: u32, step: u32) {
        for _ in 0..actor_count {
            let mut log = self.start_actor(self.base.clone());
            self.type_text(&mut log, SHARED_FILE_LENGTH, character_count, step);
        }
    }

    fn add_rounds(&mut self, round_count: usize, writer_count: usize, character_count: u32) {
        let mut logs =
            Vec::from_iter((0..writer_count).map(|_| self.start_actor(self.base.clone())));
        let mut length = SHARED_FILE_LENGTH;
        for _ in 0..round_count {
            let version = Frontier::from_iter(logs.iter().map(|log| log.get_version()[0]));
            for log in &mut logs {
                log.set_version(version.clone());
                let offset = self.random.random_range(0..=length);
                self.type_text(log, offset, character_count, 1);
            }
            length += character_count * writer_count as u32;
        }
    }

    fn add_nested_forks(&mut self, depth: usize) {
        let mut logs = vec![self.start_actor(self.base.clone())];
        for index in 0..depth {
            let mut fork =
                ActorLog::start_fork(ActorId(self.random.random()), logs[index].get_version());
            self.type_at_random_offset(&mut fork, 20);
            logs.push(fork);
        }
        let mut child_tip: Option<DeltaId> = None;
        for mut log in logs.into_iter().rev() {
            self.type_at_random_offset(&mut log, 20);
            log.set_version(log.get_version().iter().copied().chain(child_tip).collect());
            self.type_at_random_offset(&mut log, 20);
            child_tip = Some(log.get_version()[0]);
        }
    }

    fn add_abandoned_forks(&mut self, fork_count: usize) {
        let mut main = self.start_actor(self.base.clone());
        for _ in 0..fork_count {
            let mut fork = ActorLog::start_fork(ActorId(self.random.random()), main.get_version());
            self.type_at_random_offset(&mut fork, 50);
            self.type_at_random_offset(&mut main, 50);
        }
    }

    fn add_stale_keystroke(&mut self, run_count: usize) {
        let mut main = self.start_actor(self.base.clone());
        for _ in 0..run_count {
            self.type_at_random_offset(&mut main, 100);
        }
        let mut stale = self.start_actor(self.base.clone());
        self.type_at_random_offset(&mut stale, 1);
    }

    fn add_rewrites(&mut self, rewrite_count: usize) {
        let mut log = self.start_actor(self.base.clone());
        for _ in 0..rewrite_count {
            let text = self.corpus.draw_text(SHARED_FILE_LENGTH, &mut self.random);
            log.add_splice(self.file, 0, SHARED_FILE_LENGTH, text);
        }
        self.runs.extend(log.take_runs());
    }

    fn add_renames(&mut self, file_count: usize) {
        let mut log = self.start_actor(self.base.clone());
        let create_file = |index| {
            log.create_file(
                &format!("old/{}/{index}.rs", index % 100),
                self.corpus.draw_text(100, &mut self.random),
            )
        };
        for (index, file) in Vec::from_iter((0..file_count).map(create_file))
            .into_iter()
            .enumerate()
        {
            let path = format!("new/{}/{index}.rs", index % 100).into();
            log.add_operation(Operation::RenameFile { file, path }, "");
        }
        self.runs.extend(log.take_runs());
    }

    fn add_transcript(&mut self, message_count: usize) {
        let mut log = self.start_actor(self.base.clone());
        for _ in 0..message_count {
            let message = log.add_message(Role::Assistant, "");
            for _ in 0..10 {
                log.add_operation(
                    Operation::ExtendMessage { message, count: 1 },
                    self.corpus.draw_text(1_000, &mut self.random),
                );
            }
        }
        self.runs.extend(log.take_runs());
    }

    fn add_actor_churn(&mut self, actor_count: usize) {
        let mut tips = Vec::new();
        for _ in 0..actor_count {
            let mut log = self.start_actor(get_fork_version(&self.base, &tips));
            self.type_at_random_offset(&mut log, 20);
            tips.push(log.get_version()[0]);
        }
    }

    fn add_concurrent_deletions(&mut self, actor_count: usize) {
        for _ in 0..actor_count {
            let mut log = self.start_actor(self.base.clone());
            let start = self.random.random_range(100..135);
            let end = self.random.random_range(136..=170);
            let text = self.corpus.draw_text(10, &mut self.random);
            log.add_splice(self.file, start, end - start, text);
            self.runs.extend(log.take_runs());
        }
    }

    fn add_wide_frontiers(&mut self, tip_count: usize) {
        let mut tips = self.base.clone();
        for _ in 0..10 {
            let merged = self.start_actor(tips).get_version();
            let add_tip = |_| {
                let mut log = self.start_actor(merged.clone());
                self.type_at_random_offset(&mut log, 20);
                log.get_version()[0]
            };
            tips = (0..tip_count).map(add_tip).collect();
        }
    }
}
