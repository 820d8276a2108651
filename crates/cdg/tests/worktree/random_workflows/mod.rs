//! Several git checkouts of one thread do random work, and a ledger checks that no line is silently
//! lost, resurrected, doubled, garbled, leaked or linked to a wrong message.
//!
//! No action waits for a scan or avoids a case that cdg cannot tell from another.
//!
//! `CDG_FIRST_SEED`, `CDG_SEED_COUNT` and `CDG_THREAD_COUNT` select other seeds. A seed fixes the
//! actions, but not the timing of watchers and kills. `CDG_KEEP_FAILURES` keeps the checkouts of failed seeds.
//! `CDG_SHRINK` minimizes each failing history, and `CDG_HISTORIES` replays printed histories instead of seeds.
//! `CDG_TEST_BINARY` selects another build of cdg.

mod editing;
mod faults;
mod final_checks;
mod git_commands;
mod history;
mod holds;
mod ledger;
mod reductions;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use cdg_testkit::{Cluster, Endpoint, LinkState, Network};
use rand::prelude::*;
use rand_chacha::ChaCha12Rng;

use crate::fixture::{Checkout, Watcher, get_binary, skip_without};
use history::{Failure, History, Step, shrink_failure};
use ledger::{Expectation, Ledger, SECRET, read_files};

const STEP_COUNT: usize = 40;
/// Ending a hold can start another, as when a dropped rename frees no path.
const MAX_RESOLUTION_ROUND_COUNT: usize = 4;
/// Each checkout has each of these with a probability of 1 in 4.
const GIT_SETTINGS: [&str; 6] = [
    "core.autocrlf=true",
    "core.fileMode=false",
    "core.splitIndex=true",
    "core.untrackedCache=true",
    "merge.conflictStyle=diff3",
    "rebase.autoStash=true",
];

type Action = fn(&mut Workflow, usize);

/// Each action with its weight.
const ACTIONS: [(Action, u32); 22] = [
    (Workflow::run_agents, 12),
    (Workflow::insert_line, 10),
    (Workflow::delete_line, 4),
    (Workflow::move_line, 3),
    (Workflow::rename_file, 3),
    (Workflow::create_file, 1),
    (Workflow::remove_file, 1),
    (Workflow::replace_line_by_call, 3),
    (Workflow::open_buffer, 4),
    (Workflow::save_stale_buffer, 6),
    (Workflow::resolve_hold, 6),
    (Workflow::lose_power, 2),
    (Workflow::move_private_file, 2),
    (Workflow::write_secret, 4),
    (Workflow::edit_in_fork, 2),
    (Workflow::commit_upstream, 4),
    (Workflow::run_git_command, 16),
    (Workflow::check_sync, 20),
    (Workflow::kill_sync, 4),
    (Workflow::cut_network, 2),
    (Workflow::toggle_watcher, 3),
    (Workflow::copy_checkout, 2),
];

struct Workflow {
    random: ChaCha12Rng,
    /// The steps that have started.
    steps: Vec<Step>,
    ledger: Ledger,
    /// With the index of its checkout.
    watcher: Option<(usize, Watcher)>,
    network: Network,
    upstream: Checkout,
    checkouts: Vec<Checkout>,
    /// One for each checkout.
    expectations: Vec<Expectation>,
    /// The text of each editor buffer, by the index of its checkout and its path.
    buffers: BTreeMap<(usize, String), String>,
    /// Whether this machine lets the test simulate a restart.
    can_restart: bool,
    /// Git's first write separates the checkouts, so some seeds postpone it.
    is_git_enabled: bool,
    may_git_have_written: bool,
    /// Whether the owner has removed a line before it had heard of a guest, which git may have done.
    /// `None` until its first sync.
    has_early_removal: Option<bool>,
    /// The checkouts that such a removal cannot move: the owner, and those that have received it on `main`.
    settled_indexes: BTreeSet<usize>,
    log: Vec<String>,
}

impl Workflow {
    fn start(endpoint: &Endpoint, seed: u64, can_restart: bool) -> Self {
        static RUN_COUNT: AtomicUsize = AtomicUsize::new(0);
        let thread = format!("shop/{seed}-{}", RUN_COUNT.fetch_add(1, Ordering::Relaxed));
        let (mut random, mut ledger) = (ChaCha12Rng::seed_from_u64(seed), Ledger::new(seed));
        let (network, mut upstream) = (
            Network::start(endpoint).unwrap(),
            Checkout::create_repository(),
        );
        upstream.endpoint = Some(network.get_endpoint());
        for path in ["a.txt", "b.txt", "c.txt"] {
            upstream.write_file(
                path,
                String::from_iter((0..12).map(|_| ledger.create_line("base", None) + "\n")),
            );
        }
        upstream.write_file(".gitignore", "*.local\nbuild/\n");
        upstream.write_file(".gitattributes", "*.vault filter=rotate\n");
        upstream.write_file("settings.ini", "default\n");
        upstream.commit_all();
        let checkouts = Vec::from_iter((0..3).map(|index| {
            let settings = GIT_SETTINGS.iter().filter(|_| random.random_ratio(1, 4));
            let options = String::from_iter(settings.map(|setting| format!("-c {setting} ")));
            let checkout = upstream.clone_repository(&index.to_string(), &options);
            checkout.run_shell(&format!(
                "git config filter.rotate.clean 'tr a-z n-za-m'; git config filter.rotate.smudge 'tr a-z n-za-m'
                 git update-index --skip-worktree settings.ini; echo {SECRET} > untracked.key"
            ));
            if index == 0 {
                checkout.run_cdg(&format!("init --thread {thread}"));
                checkout.run_cdg("sync");
            } else {
                checkout.run_cdg(&format!("clone {thread} ."));
            }
            checkout
        }));
        Self {
            expectations: (checkouts.iter())
                .map(|checkout| Expectation::from_files(&read_files(checkout)))
                .collect(),
            buffers: BTreeMap::new(),
            can_restart,
            random,
            steps: Vec::new(),
            ledger,
            watcher: None,
            network,
            upstream,
            checkouts,
            is_git_enabled: false,
            may_git_have_written: false,
            has_early_removal: None,
            settled_indexes: BTreeSet::from([0]),
            log: Vec::new(),
        }
    }

    /// Without `selected_steps`, runs all steps of the seed.
    fn run_steps(&mut self, selected_steps: Option<&[Step]>) {
        let first_git_step = self.random.random_range(0..STEP_COUNT);
        for number in 0..=STEP_COUNT {
            match selected_steps.map(|steps| steps.iter().find(|step| step.number == number)) {
                Some(Some(step)) => self.random.set_word_pos(step.random_position),
                Some(None) => continue,
                None => {}
            }
            self.steps.push(Step {
                number,
                random_position: self.random.get_word_pos(),
            });
            // The last step only positions the generator for the resolution of the remaining holds.
            if number < STEP_COUNT {
                self.is_git_enabled = number + STEP_COUNT / 4 >= first_git_step;
                let index = self.random.random_range(0..self.checkouts.len());
                let (action, _) = ACTIONS
                    .choose_weighted(&mut self.random, |(_, weight)| *weight)
                    .unwrap();
                self.read_watched_conflicts(index, &self.checkouts[index].clone());
                action(self, index);
            }
        }
        self.watcher = None;
        self.resolve_all_holds();
        self.log_step(0, "convergence check");
        final_checks::check_convergence(&self.checkouts);
        self.ledger.check_moved_lines(&self.checkouts);
        for index in 0..self.checkouts.len() {
            self.log_step(index, "final check");
            final_checks::check_history(&mut self.ledger, &self.checkouts[index]);
        }
        final_checks::check_secrets(&self.checkouts[0]);
        self.check_main_branch();
    }

    /// A watcher shows conflicts without a sync, and the next action in its checkout may resolve them.
    /// `directory` is checkout `index`, or a new fork of it.
    fn read_watched_conflicts(&mut self, index: usize, directory: &Checkout) {
        if (self.watcher.as_ref()).is_some_and(|(watched_index, _)| *watched_index == index) {
            let status = directory.run_json("status");
            let paths = status["conflicted_paths"].as_array().unwrap().iter();
            let paths = Vec::from_iter(paths.map(|path| path.as_str().unwrap()));
            let files = read_files(directory);
            (self.ledger).note_conflicts(&files, &paths, &self.expectations[index]);
        }
    }

    fn resolve_all_holds(&mut self) {
        let indexes = 0..self.checkouts.len();
        indexes.clone().for_each(|index| self.check_sync(index));
        for _ in 0..MAX_RESOLUTION_ROUND_COUNT {
            let mut has_holds = false;
            for index in indexes.clone() {
                has_holds |= self.resolve_own_holds(index);
                self.check_sync(index);
            }
            if !has_holds {
                return;
            }
        }
    }

    /// Checks that all checkouts and a new clone are equal on `main`.
    fn check_main_branch(&mut self) {
        self.log_step(0, "all switch to main");
        let thread = self.checkouts[0].run_json("status")["thread"].take();
        self.upstream
            .run_cdg(&format!("clone {} ../reader", thread.as_str().unwrap()));
        self.checkouts.push(self.upstream.get_sibling("reader"));
        // A checkout that left `main` may have left a hold there.
        for command in [
            "switch main",
            "sync",
            "resolve . --source HEAD",
            "sync",
            "sync",
        ] {
            self.checkouts
                .iter()
                .for_each(|checkout| drop(checkout.run_cdg(command)));
        }
        final_checks::check_convergence(&self.checkouts);
    }

    fn log_step(&mut self, index: usize, description: impl std::fmt::Display) {
        self.log.push(format!("{index}: {description}"));
    }

    fn log_line_changes(&mut self, index: usize, removed: &[String], added: &[String]) {
        if !removed.is_empty() || !added.is_empty() {
            self.log_step(
                index,
                format!("  which removes {removed:?} and adds {added:?}"),
            );
        }
    }

    fn check_sync(&mut self, index: usize) {
        self.network.set_state(LinkState::Connected);
        self.log_step(index, "sync");
        let result = self.checkouts[index].run_json("sync");
        let has_early_removal =
            (self.has_early_removal).unwrap_or(!self.expectations[0].removed_lines.is_empty());
        let may_leave = has_early_removal && !self.settled_indexes.contains(&index);
        assert!(
            self.may_git_have_written || may_leave || result["branch"] == "main",
            "left the branch without a git command: {result}"
        );
        if index == 0 {
            self.has_early_removal = Some(has_early_removal);
        } else if self.has_early_removal.is_some() && result["branch"] == "main" {
            self.settled_indexes.insert(index);
        }
        let holds = result["holds"].as_array().unwrap().iter();
        let holds = Vec::from_iter(holds.map(|hold| format!("{} {}", hold["id"], hold["paths"])));
        let (branch, checkout) = (&result["branch"], &result["checkout"]);
        self.log_step(
            index,
            format!(
                "  on {branch}, updated {}, conflicts in {}, holds [{}]",
                checkout["updated_paths"],
                checkout["conflicted_paths"],
                holds.join(", ")
            ),
        );
        let conflicted_paths = result["checkout"]["conflicted_paths"]
            .as_array()
            .unwrap()
            .iter();
        let conflicted_paths = Vec::from_iter(conflicted_paths.map(|path| path.as_str().unwrap()));
        let files = read_files(&self.checkouts[index]);
        (self.ledger).check_files(
            index,
            &files,
            &conflicted_paths,
            &mut self.expectations[index],
        );
        self.add_listed_files(index, &result);
    }

    /// An agent edits a fork while a person edits its parent, which then merges it.
    fn edit_in_fork(&mut self, index: usize) {
        let name = format!("fork-{}", self.log.len());
        self.log_step(index, format!("create {name}"));
        let fork = self.checkouts[index].create_fork(&name);
        // A fork shows the downloaded changes that the watcher has not written yet.
        self.read_watched_conflicts(index, &fork);
        let lines = self.run_calls(index, &fork, None);
        self.insert_line(index);
        self.log_step(index, format!("merge {name}"));
        let output = self.checkouts[index]
            .create_command(get_binary(), &format!("merge {name}"))
            .output()
            .unwrap();
        assert!(
            output.status.success() || String::from_utf8_lossy(&output.stdout).contains("CONFLICT"),
            "{output:?}"
        );
        // A held removal keeps its file off the disk. Its patch then shows the merged line.
        let holds = self.checkouts[index].run_json("conflicts")["holds"].to_string();
        let shown_lines = lines
            .iter()
            .filter(|line| !holds.contains(&format!("-{line}")));
        shown_lines.for_each(|line| self.expectations[index].add_line(line));
    }
}

fn run_history(endpoint: &Endpoint, history: &History, can_restart: bool) -> Result<(), Failure> {
    let mut workflow = Workflow::start(endpoint, history.seed, can_restart);
    let result = catch_unwind(AssertUnwindSafe(|| {
        workflow.run_steps(history.steps.as_deref())
    }));
    result.map_err(|panic| {
        if std::env::var_os("CDG_KEEP_FAILURES").is_some() {
            workflow.log_step(
                0,
                format!("kept in {}", workflow.checkouts[0].root.display()),
            );
            std::mem::forget(workflow.upstream.clone());
        }
        Failure {
            seed: history.seed,
            reason: panic.downcast_ref::<String>().cloned().unwrap_or_default(),
            steps: std::mem::take(&mut workflow.steps),
            log: std::mem::take(&mut workflow.log),
        }
    })
}

fn can_restart() -> bool {
    !skip_without("unshare --map-root-user --mount true")
}

fn read_number(variable: &str, default: u64) -> u64 {
    std::env::var(variable).map_or(default, |value| value.parse().unwrap())
}

fn list_selected_histories() -> Vec<History> {
    if let Ok(histories) = std::env::var("CDG_HISTORIES") {
        return Vec::from_iter(histories.split_whitespace().map(History::parse));
    }
    let first_seed = read_number("CDG_FIRST_SEED", 0);
    let seeds = first_seed..first_seed + read_number("CDG_SEED_COUNT", 8);
    Vec::from_iter(seeds.map(|seed| History { seed, steps: None }))
}

#[test]
fn no_line_is_lost_resurrected_doubled_leaked_or_wrongly_linked() {
    let cluster = Cluster::start(get_binary(), 1).unwrap();
    let (endpoint, can_restart) = (cluster.get_endpoint(), can_restart());
    let histories = Mutex::new(list_selected_histories().into_iter());
    let failed_seeds = Mutex::new(Vec::new());
    let run = |history: &History| run_history(&endpoint, history, can_restart);
    let run_histories = || {
        for history in std::iter::from_fn(|| histories.lock().unwrap().next()) {
            let Err(failure) = run(&history) else {
                println!("seed {} passed", history.seed);
                continue;
            };
            println!("seed {} failed: {failure}", history.seed);
            failed_seeds.lock().unwrap().push(history.seed);
            if std::env::var_os("CDG_SHRINK").is_some() {
                let failure = shrink_failure(failure, run);
                println!("seed {} shrinks to: {failure}", history.seed);
            }
        }
    };
    std::thread::scope(|scope| {
        (0..read_number("CDG_THREAD_COUNT", 4)).for_each(|_| drop(scope.spawn(run_histories)))
    });
    assert_eq!(failed_seeds.into_inner().unwrap(), [0u64; 0]);
}
