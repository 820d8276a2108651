//! `--fresh-clone`: each task has its own thread and an unmerged decoy, and is squashed in a clone
//! without cdg. Blame then runs in that clone.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result};
use cdg_client::sync::ServerConfig;
use cdg_testkit::{Cluster, wait_until};
use serde_json::{Value, json};

use super::checkout::Checkout;
use super::ledger::{FileDiff, Ledger, split_lines};
use super::other_threads::OtherThreads;
use super::{Score, UPSTREAM_LINE};
use crate::report::{Distribution, measure_time};

/// A decoy changes one in this many of the task's lines, and the first in each file.
const DECOY_LINE_INTERVAL: usize = 10;
const INDEX_TIMEOUT: Duration = Duration::from_secs(1800);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub fn replay_commits<'a>(
    upstream: &mut Checkout,
    commits: impl Iterator<Item = &'a str>,
    other_thread_count: Option<NonZeroUsize>,
) -> Result<Value> {
    let cluster = Cluster::start(&upstream.program, 1)?;
    upstream.endpoint = Some(cluster.get_endpoint());
    let create_clone = |name: &str| {
        let root = cluster.get_scratch_path(name);
        cdg_testkit::run_command(
            upstream
                .create_command("git")
                .args(["clone", "--shared", "."])
                .arg(&root),
        )?;
        anyhow::Ok(Checkout {
            root,
            ..upstream.clone()
        })
    };
    let (mut author, mut decoy, mut ledger) = (
        create_clone("author")?,
        create_clone("decoy")?,
        Ledger::default(),
    );
    for (task, commit) in commits.enumerate() {
        let (mut diffs, other_paths) = upstream.read_commit(commit)?;
        // Every other task starts from other text than its squashed commit, as if it were rebased.
        let header = if task.is_multiple_of(2) {
            ""
        } else {
            UPSTREAM_LINE
        };
        run_task(&mut author, &format!("Task {task}"), commit, &diffs, header)?;
        ledger.apply_task(task, &diffs);
        ledger.files.retain(|path, _| !other_paths.contains(path));
        diffs.retain_mut(convert_to_decoy);
        run_task(&mut decoy, &format!("Decoy {task}"), commit, &diffs, header)?;
        let squashed = upstream.run_git(&format!(
            "commit-tree -p HEAD -m squashed {commit}^{{tree}}"
        ))?;
        upstream.run_git(&format!("reset --hard {}", squashed.trim()))?;
    }
    let others = other_thread_count.map(|count| {
        let files = ledger.files.iter().filter(|(_, lines)| !lines.is_empty());
        OtherThreads {
            thread_count: count.get(),
            files: Vec::from_iter(files.map(|(path, lines)| {
                (
                    path.as_str(),
                    Vec::from_iter(lines.iter().map(|line| line.text.as_str())),
                )
            })),
        }
    });
    if let Some(others) = &others {
        let endpoint = cluster.get_endpoint();
        others.upload_threads(&ServerConfig::new(
            &endpoint.addresses.join(","),
            &endpoint.token,
        ))?;
    }
    let complete = json!({"missing_shards": [], "pending_thread_count": 0});
    let is_indexed = || {
        std::thread::sleep(POLL_INTERVAL);
        (upstream.run_cdg(&["search", "Task"]).ok()?["coverage"] == complete).then_some(())
    };
    let ((), indexing_ms) = measure_time(|| {
        Ok(wait_until(
            "all threads are indexed",
            INDEX_TIMEOUT,
            is_indexed,
        )?)
    })?;
    let mut report = measure_blames(upstream, &ledger)?;
    report["recording"] = author.recording.create_report()?;
    if let Some(others) = others {
        report["indexing_ms"] = json!(indexing_ms);
        report["search_ms"] = others.measure_searches(upstream)?;
    }
    Ok(report)
}

fn measure_blames(upstream: &Checkout, ledger: &Ledger) -> Result<Value> {
    let (mut score, mut blame_times_ms, mut git_times_ms) =
        (Score::default(), Vec::new(), Vec::new());
    let run_blame =
        |location: &str| upstream.run_cdg(&["blame", "--project=replay", &format!("./{location}")]);
    for (path, lines) in &ledger.files {
        score
            .add_file(path, ledger, &run_blame(path)?)
            .with_context(|| format!("the blame of {path} does not cover its text"))?;
        if let Some(index) = lines
            .iter()
            .position(|line| line.authors.iter().flatten().any(Option::is_some))
        {
            let mut git_blame = upstream.create_command("git");
            git_blame.args(["blame", &format!("-L{},+1", index + 1), "--", path]);
            git_times_ms.push(measure_time(|| Ok(git_blame.output()?))?.1);
            blame_times_ms.push(measure_time(|| run_blame(&format!("{path}:{}:1", index + 1)))?.1);
        }
    }
    let differences_ms = blame_times_ms
        .iter()
        .zip(&git_times_ms)
        .map(|(own, git)| own - git);
    Ok(json!({
        "characters": score,
        "blame_overhead_ms": Distribution::from_iter(differences_ms),
        "character_blame_ms": Distribution::from_iter(blame_times_ms),
        "git_line_blame_ms": Distribution::from_iter(git_times_ms),
    }))
}

fn run_task(
    checkout: &mut Checkout,
    prompt: &str,
    commit: &str,
    diffs: &[FileDiff],
    header: &str,
) -> Result<()> {
    let get_header = |diff: &FileDiff| if diff.is_written_whole() { "" } else { header };
    checkout.run_git(&format!("reset --hard {commit}^"))?;
    for diff in diffs.iter().filter(|diff| !get_header(diff).is_empty()) {
        checkout.write_file(
            &diff.path,
            &format!("{header}{}", diff.old_text.as_deref().unwrap_or_default()),
        )?;
    }
    checkout.run_git("commit --allow-empty -am teammate")?;
    checkout.run_cdg(&["init", "--thread", &format!("replay/{prompt}")])?;
    checkout.send_hook("UserPromptSubmit", json!({ "prompt": prompt }))?;
    diffs
        .iter()
        .try_for_each(|diff| checkout.apply_diff(diff, get_header(diff)))?;
    checkout.end_task()?;
    checkout.run_cdg(&["sync"])?;
    checkout.run_git("add -A")?;
    checkout.run_git("commit --allow-empty -m task").map(drop)
}

/// Returns false if `diff` adds no line that could differ.
fn convert_to_decoy(diff: &mut FileDiff) -> bool {
    let mut lines = Vec::from_iter(split_lines(&diff.new_text).into_iter().map(str::to_owned));
    let added = diff.hunks.iter().flat_map(|hunk| hunk.new.clone());
    let indexes = Vec::from_iter(added.filter(|&index| !lines[index].trim().is_empty()));
    for &index in indexes.iter().step_by(DECOY_LINE_INTERVAL) {
        lines[index].insert_str(0, "decoy ");
    }
    diff.new_text = Some(lines.concat());
    !indexes.is_empty()
}
