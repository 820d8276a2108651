//! Several git checkouts of one thread do random work, and a ledger checks that no line is lost,
//! doubled, garbled, leaked or linked to a wrong message.
//!
//! `CDG_FIRST_SEED`, `CDG_SEED_COUNT` and `CDG_THREAD_COUNT` select other seeds. A seed fixes the
//! actions, but not the timing of watchers and kills. `CDG_KEEP_FAILURES` keeps the checkouts of failed seeds.

mod editing;
mod git_commands;
mod ledger;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Stdio;
use std::sync::Mutex;
use std::time::Duration;

use cdg_testkit::{Cluster, Endpoint, LinkState, Network};
use rand::prelude::*;

use crate::fixture::{BINARY, Checkout, Watcher};
use ledger::{Expectation, Ledger, SECRET, read_files};

const STEP_COUNT: usize = 40;
const MAX_CHECKOUT_COUNT: usize = 4;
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
const ACTIONS: [(Action, u32); 15] = [
    (Workflow::run_agents, 12),
    (Workflow::insert_line, 10),
    (Workflow::delete_line, 4),
    (Workflow::move_line, 3),
    (Workflow::rename_file, 3),
    (Workflow::save_stale_buffer, 3),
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
    random: StdRng,
    ledger: Ledger,
    /// With the index of its checkout.
    watcher: Option<(usize, Watcher)>,
    network: Network,
    upstream: Checkout,
    checkouts: Vec<Checkout>,
    /// One for each checkout.
    expectations: Vec<Expectation>,
    /// Git's first write separates the checkouts, so some seeds postpone it.
    is_git_enabled: bool,
    may_git_have_written: bool,
    log: Vec<String>,
}

impl Workflow {
    fn start(endpoint: &Endpoint, seed: u64) -> Self {
        let (mut random, mut ledger) = (StdRng::seed_from_u64(seed), Ledger::new(seed));
        let (network, mut upstream) = (
            Network::start(endpoint).unwrap(),
            Checkout::create_repository(),
        );
        upstream.endpoint = Some(network.get_endpoint());
        for path in ["a.txt", "b.txt", "c.txt"] {
            upstream.write_file(
                path,
                String::from_iter((0..12).map(|_| ledger.create_line("base") + "\n")),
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
                checkout.run_cdg(&format!("init --thread shop/{seed}"));
                checkout.run_cdg("sync");
            } else {
                checkout.run_cdg(&format!("clone shop/{seed} ."));
            }
            checkout
        }));
        Self {
            expectations: checkouts.iter().map(Expectation::read).collect(),
            random,
            ledger,
            watcher: None,
            network,
            upstream,
            checkouts,
            is_git_enabled: false,
            may_git_have_written: false,
            log: Vec::new(),
        }
    }

    fn run_steps(&mut self) {
        let first_git_step = self.random.random_range(0..STEP_COUNT);
        for step in 0..STEP_COUNT {
            self.is_git_enabled = step + STEP_COUNT / 4 >= first_git_step;
            let index = self.random.random_range(0..self.checkouts.len());
            let (action, _) = ACTIONS
                .choose_weighted(&mut self.random, |(_, weight)| *weight)
                .unwrap();
            action(self, index);
        }
        self.watcher = None;
        let indexes = 0..self.checkouts.len();
        indexes
            .clone()
            .chain(indexes.clone())
            .for_each(|index| self.check_sync(index));
        self.log_step(0, "convergence check");
        ledger::check_convergence(&self.checkouts);
        for index in indexes {
            self.log_step(index, "final check");
            self.ledger.check_history(&self.checkouts[index]);
        }
        ledger::check_secrets(&self.checkouts[0]);
        self.check_main_branch();
    }

    /// Checks that all checkouts and a new clone are equal on `main`.
    fn check_main_branch(&mut self) {
        self.log_step(0, "all switch to main");
        let thread = self.checkouts[0].run_json("status")["thread"].take();
        self.upstream
            .run_cdg(&format!("clone {} ../reader", thread.as_str().unwrap()));
        self.checkouts.push(self.upstream.get_sibling("reader"));
        for command in ["switch main", "sync", "sync"] {
            self.checkouts
                .iter()
                .for_each(|checkout| drop(checkout.run_cdg(command)));
        }
        ledger::check_convergence(&self.checkouts);
    }

    fn log_step(&mut self, index: usize, description: impl std::fmt::Display) {
        self.log.push(format!("{index}: {description}"));
    }

    fn check_sync(&mut self, index: usize) {
        self.network.set_state(LinkState::Connected);
        self.log_step(index, "sync");
        let result = self.checkouts[index].run_json("sync");
        assert!(
            self.may_git_have_written || result["branch"] == "main",
            "left the branch without a git command: {result}"
        );
        self.check_files(index);
    }

    fn check_files(&mut self, index: usize) {
        self.ledger
            .check_files(&self.checkouts[index], &mut self.expectations[index]);
    }

    fn kill_sync(&mut self, index: usize) {
        self.log_step(index, "killed sync");
        let mut command = self.checkouts[index].create_command(BINARY, "sync");
        let mut process = command
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        std::thread::sleep(Duration::from_millis(self.random.random_range(0..120)));
        process.kill().unwrap();
        process.wait().unwrap();
    }

    /// The cut lasts until the next complete sync.
    fn cut_network(&mut self, index: usize) {
        self.log_step(index, "network cut");
        self.network.set_state(LinkState::Refusing);
        self.checkouts[index].run_cdg("status");
    }

    fn toggle_watcher(&mut self, index: usize) {
        if let Some((watched_index, _)) = self.watcher.take() {
            return self.log_step(watched_index, "watcher killed");
        }
        self.log_step(index, "watcher started");
        self.watcher = Some((index, self.checkouts[index].start_watcher()));
    }

    fn copy_checkout(&mut self, index: usize) {
        let name = self.checkouts.len().to_string();
        if self.checkouts.len() < MAX_CHECKOUT_COUNT && self.watcher.is_none() {
            self.log_step(index, format!("copied to {name}"));
            self.checkouts[index].run_shell(&format!("cp -a . ../{name}"));
            self.checkouts
                .push(self.checkouts[index].get_sibling(&name));
            self.expectations.push(self.expectations[index].clone());
        }
    }

    /// An agent edits a fork while a person edits its parent, which then merges it.
    fn edit_in_fork(&mut self, index: usize) {
        let name = format!("fork-{}", self.log.len());
        self.log_step(index, format!("create {name}"));
        let fork = self.checkouts[index].create_fork(&name);
        let lines = self.run_calls(index, &fork);
        self.insert_line(index);
        self.log_step(index, format!("merge {name}"));
        let output = self.checkouts[index]
            .create_command(BINARY, &format!("merge {name}"))
            .output()
            .unwrap();
        assert!(
            output.status.success() || String::from_utf8_lossy(&output.stdout).contains("CONFLICT"),
            "{output:?}"
        );
        lines
            .iter()
            .for_each(|line| self.expectations[index].add_line(line));
        self.check_files(index);
    }

    fn choose_path(&mut self, checkout: &Checkout) -> String {
        read_files(checkout)
            .into_keys()
            .choose(&mut self.random)
            .unwrap()
    }
}

/// Returns the steps up to the failure, if there is one.
fn run_seed(endpoint: &Endpoint, seed: u64) -> Result<(), String> {
    let mut workflow = Workflow::start(endpoint, seed);
    catch_unwind(AssertUnwindSafe(|| workflow.run_steps())).map_err(|panic| {
        let reason = panic.downcast_ref::<String>().cloned().unwrap_or_default();
        if std::env::var_os("CDG_KEEP_FAILURES").is_some() {
            workflow.log_step(
                0,
                format!("kept in {}", workflow.checkouts[0].root.display()),
            );
            std::mem::forget(workflow.upstream.clone());
        }
        format!("{reason}\n  {}", workflow.log.join("\n  "))
    })
}

fn read_number(variable: &str, default: u64) -> u64 {
    std::env::var(variable).map_or(default, |value| value.parse().unwrap())
}

#[test]
fn no_line_is_lost_doubled_garbled_leaked_or_wrongly_linked() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let (endpoint, first_seed) = (cluster.get_endpoint(), read_number("CDG_FIRST_SEED", 0));
    let seeds = Mutex::new(first_seed..first_seed + read_number("CDG_SEED_COUNT", 4));
    let failed_seeds = Mutex::new(Vec::new());
    let run_seeds = || {
        for seed in std::iter::from_fn(|| seeds.lock().unwrap().next()) {
            match run_seed(&endpoint, seed) {
                Ok(()) => println!("seed {seed} passed"),
                Err(steps) => {
                    println!("seed {seed} failed: {steps}");
                    failed_seeds.lock().unwrap().push(seed);
                }
            }
        }
    };
    std::thread::scope(|scope| {
        (0..read_number("CDG_THREAD_COUNT", 4)).for_each(|_| drop(scope.spawn(run_seeds)))
    });
    assert_eq!(failed_seeds.into_inner().unwrap(), [0u64; 0]);
}

/// `git checkout .` restores a staged file after a remote rename of it.
#[test]
fn a_staged_file_that_git_restores_after_a_remote_rename_keeps_its_prompts() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    run_seed(&cluster.get_endpoint(), 901851).unwrap_or_else(|steps| panic!("{steps}"));
}

/// `git switch` carries a received edit to a git branch that the checkout has left before.
#[test]
#[ignore = "it predates holds"]
fn a_remote_edit_that_git_carries_to_another_branch_keeps_its_prompt() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    run_seed(&cluster.get_endpoint(), 1500792).unwrap_or_else(|steps| panic!("{steps}"));
}

#[test]
fn a_checked_out_file_that_is_committed_and_renamed_reaches_no_other_checkout() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    run_seed(&cluster.get_endpoint(), 1700252).unwrap_or_else(|steps| panic!("{steps}"));
}

#[test]
#[ignore = "it predates holds"]
fn a_copy_with_a_pending_rename_does_not_receive_the_owners_git_change() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    run_seed(&cluster.get_endpoint(), 1201850).unwrap_or_else(|steps| panic!("{steps}"));
}

#[test]
#[ignore = "it predates holds"]
fn a_line_that_moves_back_to_its_committed_path_is_no_partial_restore() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    run_seed(&cluster.get_endpoint(), 6091).unwrap_or_else(|steps| panic!("{steps}"));
}
