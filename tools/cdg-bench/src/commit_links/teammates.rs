//! `--teammates`: two checkouts without an editor plugin share a branch, and replay the commits in turn.
//!
//! Every edit is deliberate, so each hold is needless. It is counted and accepted at once.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result, ensure};
use cdg_testkit::Cluster;
use rand::prelude::*;
use serde::Serialize;
use serde_json::{Value, json};

use super::checkout::Checkout;
use super::ledger::{FileDiff, Hunk, split_lines};

/// The rate of formatter runs per edit in the gate's model.
const FORMATTER_PROBABILITY: f64 = 4.0 / 56.0;
/// Threads are pruned at this interval of commit time, so they stay for 14 days on average, as in real time.
const PRUNE_INTERVAL_S: u64 = 28 * 24 * 60 * 60;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Writer {
    Agent,
    Editor,
    Formatter,
}

#[derive(Default, Serialize)]
struct Counts {
    edit_count: usize,
    hold_count: usize,
}

struct Replay {
    random: StdRng,
    editor_percentage: u32,
    counts: BTreeMap<Writer, Counts>,
    reason_counts: BTreeMap<String, usize>,
}

impl Replay {
    fn select_writer(&mut self) -> Writer {
        match self.random.random_ratio(self.editor_percentage, 100) {
            true => Writer::Editor,
            false => Writer::Agent,
        }
    }

    /// Counts the edit that `writer` has just made, and accepts its hold.
    fn finish_edit(&mut self, checkout: &Checkout, writer: Writer) -> Result<()> {
        let (status, counts) = (
            checkout.run_cdg(&["status"])?,
            self.counts.entry(writer).or_default(),
        );
        let holds = status["holds"]
            .as_array()
            .context("expected holds in the status")?;
        counts.edit_count += 1;
        counts.hold_count += usize::from(!holds.is_empty());
        for hold in holds {
            let reason = hold["reason"].as_str().unwrap_or_default();
            *self.reason_counts.entry(reason.to_owned()).or_default() += 1;
            let path = hold["paths"][0]
                .as_str()
                .context("expected a path in the hold")?;
            checkout.run_cdg(&["resolve", &format!("./{path}")])?;
        }
        Ok(())
    }

    /// As in the gate's model, toggles the indentation of one line in five. That reverses the other
    /// teammate's formatting far more often than a deterministic formatter does.
    fn run_formatter(&mut self, checkout: &Checkout, path: &str) -> Result<()> {
        let text = fs::read_to_string(checkout.root.join(path))?;
        let lines = text
            .split_inclusive('\n')
            .map(|line| match line.strip_prefix(' ') {
                _ if !self.random.random_ratio(1, 5) => line.to_owned(),
                Some(unindented) => unindented.to_owned(),
                None => format!(" {line}"),
            });
        checkout.write_file(path, &String::from_iter(lines))?;
        self.finish_edit(checkout, Writer::Formatter)
    }

    fn apply_diff(&mut self, checkout: &mut Checkout, diff: &FileDiff) -> Result<()> {
        let (path, new_lines) = (&diff.path, split_lines(&diff.new_text));
        let file = checkout.root.join(path);
        if diff.new_text.is_none() || diff.is_written_whole() {
            let writer = self.select_writer();
            match (writer, &diff.new_text) {
                (Writer::Agent, _) => checkout.apply_diff(diff, "")?,
                (_, Some(text)) => checkout.write_file(path, text)?,
                (_, None) => fs::remove_file(&file)?,
            }
            return self.finish_edit(checkout, writer);
        }
        for Hunk { old, new } in &diff.hunks {
            let old_text = Some(fs::read_to_string(&file)?);
            let (lines, end) = (split_lines(&old_text), new.start + old.len());
            ensure!(end <= lines.len(), "{path} has only {} lines", lines.len());
            let text = [&lines[..new.start], &new_lines[new.clone()], &lines[end..]];
            let (text, writer) = (text.concat().concat(), self.select_writer());
            if writer == Writer::Agent {
                let context = lines[new.start.saturating_sub(1)..new.start].concat();
                let [old_string, new_string] = [&lines[new.start..end], &new_lines[new.clone()]]
                    .map(|lines| context.clone() + lines.concat().as_str());
                let input = json!({ "file_path": path, "old_string": old_string, "new_string": new_string });
                checkout.run_call("Edit", input, |checkout| checkout.write_file(path, &text))?;
            } else {
                checkout.write_file(path, &text)?;
            }
            self.finish_edit(checkout, writer)?;
            if self.random.random_bool(FORMATTER_PROBABILITY) {
                self.run_formatter(checkout, path)?;
            }
        }
        Ok(())
    }
}

/// `editor_percentage` of the edits are saves without a proof, and the others an agent's calls.
pub fn replay_commits(
    owner: &mut Checkout,
    commits: &[&str],
    tasks_per_thread: usize,
    editor_percentage: u32,
) -> Result<Value> {
    let cluster = Cluster::start(&owner.program, 1)?;
    owner.endpoint = Some(cluster.get_endpoint());
    let root = cluster.get_scratch_path("guest");
    cdg_testkit::run_command(
        owner
            .create_command("git")
            .args(["clone", "--shared", "."])
            .arg(&root),
    )?;
    let guest = Checkout {
        root,
        ..owner.clone()
    };
    let mut checkouts = [owner.clone(), guest];
    let mut replay = Replay {
        random: StdRng::seed_from_u64(0),
        editor_percentage,
        counts: BTreeMap::new(),
        reason_counts: BTreeMap::new(),
    };
    let mut last_period = 0;
    for (task, commit) in commits.iter().enumerate() {
        if task.is_multiple_of(tasks_per_thread) {
            let [owner, guest] = &checkouts;
            owner.run_git("add -A")?;
            owner.run_git("commit --allow-empty -m thread")?;
            guest.run_git(&format!(
                "reset {}",
                owner.run_git("rev-parse HEAD")?.trim()
            ))?;
            let time_s: u64 = owner
                .run_git(&format!("log -1 --format=%ct {commit}"))?
                .trim()
                .parse()?;
            let period = time_s / PRUNE_INTERVAL_S;
            let should_prune = std::mem::replace(&mut last_period, period) != period;
            for checkout in &checkouts {
                checkout.run_cdg(&["init", "--thread", &format!("replay/{task}")])?;
                checkout.run_cdg(&["sync"])?;
                if should_prune {
                    checkout.run_cdg(&["sync", "--prune"])?;
                }
            }
        }
        let author = &mut checkouts[task % 2];
        author.send_hook(
            "UserPromptSubmit",
            json!({ "prompt": format!("Task {task}") }),
        )?;
        for diff in author.read_commit(commit)?.0 {
            (replay.apply_diff(author, &diff))
                .with_context(|| format!("cannot replay {commit}"))?;
        }
        author.end_task()?;
        let mut trees = Vec::new();
        for checkout in [&checkouts[task % 2], &checkouts[1 - task % 2]] {
            checkout.run_cdg(&["sync"])?;
            checkout.run_git("add -A")?;
            trees.push(checkout.run_git("write-tree")?);
            checkout.run_git("reset")?;
        }
        ensure!(trees[0] == trees[1], "the checkouts differ after {commit}");
    }
    let sum_counts =
        |get_count: fn(&Counts) -> usize| replay.counts.values().map(get_count).sum::<usize>();
    Ok(json!({
        "edit_count": sum_counts(|counts| counts.edit_count),
        "hold_count": sum_counts(|counts| counts.hold_count),
        "writers": replay.counts,
        "reasons": replay.reason_counts,
    }))
}
