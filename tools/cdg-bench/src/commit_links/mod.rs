//! `cdg-bench commit-links`: replays the commits of a git repository as agent tasks with everyday
//! git steps, and then checks the prompt behind every character of the changed files.

mod checkout;
mod fresh_clone;
mod ledger;
mod other_threads;
mod recording;
mod teammates;

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::{Value, json};

use crate::report::{Distribution, measure_time, print_report};
use crate::scratch::ScratchDirectory;
use crate::target::ProgramArgument;
use checkout::Checkout;
use ledger::{FileDiff, Ledger, list_tokens};
use recording::Recording;

/// A teammate's line. It is removed on `main` while the task runs, so that git has to merge the file.
const UPSTREAM_LINE: &str = "A line that a teammate removes.\n";
const MAX_EXAMPLE_COUNT: usize = 20;

/// The git commands that take a task from the branch `task` to `main`. The tasks use them in turn.
/// `restore` leaves a file that the task has removed as an untracked one, so its `switch` needs `-f`.
const WORKFLOWS: [&str; 7] = [
    "add -A; commit -m task; switch main; merge task",
    "stash -u; stash pop; add -A; commit -m task; switch main; merge task",
    "add -A; commit -m task; switch main; switch task; commit --amend -m amended; switch main; merge task",
    "add -A; commit -m task; restore --source=main .; restore .; switch -f main; merge task",
    "add -A; commit -m task; rebase upstream; switch main; merge task",
    "add -A; commit -m task; switch main; merge upstream; merge --squash task; commit -m squashed",
    "stash -u; merge upstream; stash pop; add -A; commit -m task; switch main; merge task",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// A git repository. It is not changed
    repository: PathBuf,
    /// How many of the last first-parent commits to replay
    #[arg(long, default_value = "100")]
    commits: NonZeroUsize,
    /// The last commit to replay
    #[arg(long, default_value = "HEAD")]
    revision: String,
    /// How many consecutive tasks share a thread
    #[arg(long, default_value = "3")]
    tasks_per_thread: NonZeroUsize,
    /// Run `cdg watch` beside the agent
    #[arg(long)]
    watch: bool,
    /// Run the first task of each thread in a fork, and merge it with `cdg merge`
    #[arg(long)]
    forks: bool,
    /// Blame in a clone without cdg, which has squashed each task. Every task has a decoy thread
    #[arg(long, conflicts_with_all = ["watch", "forks", "tasks_per_thread"])]
    fresh_clone: bool,
    /// Count the holds of two teammates who share a branch, and replay the commits in turn. This
    /// percentage of their edits are saves by an editor without a plugin
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=100), conflicts_with_all = ["watch", "forks", "fresh_clone"])]
    teammates: Option<u32>,
    /// Add this many small threads to the project before the blames, and also time `cdg search`
    #[arg(long, requires = "fresh_clone")]
    other_threads: Option<NonZeroUsize>,
    #[command(flatten)]
    program: ProgramArgument,
}

/// Counts of characters other than whitespace.
#[derive(Default, Serialize)]
struct Score {
    /// Linked to a prompt that wrote them.
    right_count: usize,
    /// Those of `right_count` for which another answer would also be right.
    ambiguous_count: usize,
    /// Written by a task, and linked to no prompt.
    unlinked_count: usize,
    wrong_count: usize,
    /// `wrong_count` by path and linked prompt.
    wrong_counts: BTreeMap<String, usize>,
    examples: Vec<String>,
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let scratch = ScratchDirectory::new()?;
    let mut checkout = Checkout {
        root: scratch.join(""),
        program: arguments.program.find_cdg_program()?.canonicalize()?,
        endpoint: None,
        hook_times_ms: Vec::new(),
        recording: Recording::default(),
    };
    let mut clone = checkout.create_command("git");
    clone
        .args(["clone", "--shared", "--no-checkout"])
        .arg(arguments.repository.canonicalize()?)
        .arg(".");
    cdg_testkit::run_command(&mut clone)?;
    let commits = checkout.run_git(&format!(
        "rev-list --first-parent --min-parents=1 --reverse -n{} --end-of-options {}",
        arguments.commits, arguments.revision
    ))?;
    let first = commits
        .lines()
        .next()
        .context("the repository needs at least two commits")?;
    checkout.run_git(&format!("checkout -f -B main {first}^"))?;
    if let Some(editor_percentage) = arguments.teammates {
        let (commits, task_count) = (
            Vec::from_iter(commits.lines()),
            arguments.tasks_per_thread.get(),
        );
        let report =
            teammates::replay_commits(&mut checkout, &commits, task_count, editor_percentage)?;
        return print_report("commit-links", report);
    }
    if arguments.fresh_clone {
        return check_report(fresh_clone::replay_commits(
            &mut checkout,
            commits.lines(),
            arguments.other_threads,
        )?);
    }
    checkout.run_cdg(&["init", "--thread", "replay/0"])?;
    let mut command = checkout.create_command(&checkout.program);
    command.arg("watch").stdout(Stdio::null());
    let watcher = arguments.watch.then(|| command.spawn()).transpose()?;
    let result = replay_commits(&mut checkout, commits.lines(), arguments);
    if let Some(mut watcher) = watcher {
        watcher.kill()?;
        watcher.wait()?;
    }
    check_report(result?)
}

fn check_report(report: Value) -> Result<()> {
    let wrong_count = report["characters"]["wrong_count"].clone();
    print_report("commit-links", report)?;
    ensure!(
        wrong_count == 0,
        "{wrong_count} characters are linked to a prompt that did not write them"
    );
    Ok(())
}

fn replay_commits<'a>(
    checkout: &mut Checkout,
    commits: impl Iterator<Item = &'a str>,
    arguments: &Arguments,
) -> Result<Value> {
    let tasks_per_thread = arguments.tasks_per_thread.get();
    let mut ledger = Ledger::default();
    for (task, commit) in commits.enumerate() {
        checkout.run_cdg(&[
            "init",
            "--thread",
            &format!("replay/{}", task / tasks_per_thread),
        ])?;
        let (diffs, other_paths) = checkout.read_commit(commit)?;
        if diffs.iter().any(|diff| !diff.hunks.is_empty()) {
            let uses_fork = arguments.forks && task.is_multiple_of(tasks_per_thread);
            run_task(checkout, task, &diffs, uses_fork)
                .with_context(|| format!("cannot replay {commit}"))?;
        }
        ledger.apply_task(task, &diffs);
        ledger.files.retain(|path, _| !other_paths.contains(path));
        // This applies the binary files and modes.
        let tree_commit =
            checkout.run_git(&format!("commit-tree -p HEAD -m rest {commit}^{{tree}}"))?;
        checkout.run_git(&format!("reset --hard {}", tree_commit.trim()))?;
    }
    let status = checkout.run_cdg(&["status"])?;
    checkout.recording.add_status(&status)?;
    let (mut score, mut blame_times_ms) = (Score::default(), Vec::new());
    for path in ledger.files.keys() {
        let (blame, time_ms) = measure_time(|| checkout.run_cdg(&["blame", &format!("./{path}")]))?;
        score
            .add_file(path, &ledger, &blame)
            .with_context(|| format!("the blame of {path} does not cover its text"))?;
        blame_times_ms.push(time_ms);
    }
    Ok(json!({
        "characters": score,
        "recording": checkout.recording.create_report()?,
        "hook_ms": Distribution::from_iter(checkout.hook_times_ms.iter().copied()),
        "first_file_blame_ms": Distribution::from_iter(blame_times_ms),
        "warnings": checkout.run_cdg(&["status"])?["warnings"],
    }))
}

fn run_task(
    checkout: &mut Checkout,
    task: usize,
    diffs: &[FileDiff],
    uses_fork: bool,
) -> Result<()> {
    let workflow = WORKFLOWS[task % WORKFLOWS.len()];
    let get_header = |diff: &FileDiff| {
        let is_mergeable = diff.hunks.first().is_some_and(|hunk| hunk.old.start > 3);
        if is_mergeable && workflow.contains("upstream") {
            UPSTREAM_LINE
        } else {
            ""
        }
    };
    if workflow.contains("upstream") {
        for diff in diffs.iter().filter(|diff| !get_header(diff).is_empty()) {
            checkout.write_file(
                &diff.path,
                &format!(
                    "{UPSTREAM_LINE}{}",
                    diff.old_text.as_deref().unwrap_or_default()
                ),
            )?;
        }
        checkout.run_git("commit --allow-empty -am teammate")?;
        let upstream = checkout.run_git("commit-tree -p HEAD -m upstream HEAD^^{tree}")?;
        checkout.run_git(&format!("branch -f upstream {}", upstream.trim()))?;
    }
    checkout.run_git("switch -C task")?;
    let apply_diffs = |checkout: &mut Checkout| {
        checkout.send_hook(
            "UserPromptSubmit",
            json!({ "prompt": format!("Task {task}") }),
        )?;
        diffs
            .iter()
            .try_for_each(|diff| checkout.apply_diff(diff, get_header(diff)))?;
        checkout.end_task()
    };
    match uses_fork {
        true => checkout.run_in_fork(&format!("fork-{task}"), apply_diffs)?,
        false => apply_diffs(checkout)?,
    }
    // The agent runs the git commands of every other task, under a prompt that wrote no text.
    if task.is_multiple_of(2) {
        return workflow
            .split("; ")
            .try_for_each(|command| checkout.run_git(command).map(drop));
    }
    checkout.send_hook("UserPromptSubmit", json!({ "prompt": "Land it" }))?;
    for command in workflow.split("; ") {
        let input = json!({ "command": format!("git {command}") });
        checkout.run_call("Bash", input, |checkout| {
            checkout.run_git(command).map(drop)
        })?;
    }
    checkout.end_task()
}

impl Score {
    fn add_file(&mut self, path: &str, ledger: &Ledger, blame: &Value) -> Option<()> {
        let messages = blame["messages"]
            .as_array()?
            .iter()
            .chain(blame["ancestors"].as_array()?);
        let messages =
            HashMap::<_, _>::from_iter(messages.map(|message| (&message["message"], message)));
        let mut prompts = Vec::new();
        for span in blame["spans"].as_array()? {
            let mut chain = std::iter::successors(messages.get(&span["message"]), |message| {
                messages.get(&message["parent"])
            });
            let prompt = chain
                .find(|message| message["role"] == "user")
                .and_then(|message| message["text"].as_str());
            prompts.extend(std::iter::repeat_n(
                prompt,
                span["length"].as_u64()? as usize,
            ));
        }
        let mut line_offset = 0;
        for (number, line) in (1..).zip(&ledger.files[path]) {
            let mut example = None;
            for ((offset, token), authors) in list_tokens(&line.text).iter().zip(&line.authors) {
                for prompt in prompts
                    .get(line_offset + offset..)?
                    .get(..token.chars().count())?
                {
                    let task = prompt.map(|text| {
                        text.trim_start_matches("Task ")
                            .parse()
                            .unwrap_or(usize::MAX)
                    });
                    let is_expected = authors.contains(&task);
                    self.right_count += usize::from(is_expected && task.is_some());
                    self.ambiguous_count +=
                        usize::from(is_expected && task.is_some() && authors.len() > 1);
                    self.unlinked_count += usize::from(!is_expected && task.is_none());
                    self.wrong_count += usize::from(!is_expected && task.is_some());
                    if !is_expected {
                        if let Some(prompt) = prompt {
                            let key = format!("{path}: {prompt}");
                            *self.wrong_counts.entry(key).or_default() += 1;
                        }
                        example.get_or_insert_with(|| {
                            format!(
                                "{path}:{number}: {token:?} has {prompt:?}, expected {authors:?}"
                            )
                        });
                    }
                }
            }
            self.examples
                .extend(example.filter(|_| self.examples.len() < MAX_EXAMPLE_COUNT));
            line_offset += line.text.chars().count();
        }
        Some(())
    }
}
