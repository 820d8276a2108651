//! `cdg-bench git-merges`: replays the merges of a git repository on two forks.
//!
//! Each text file that both parents of a merge changed is recorded as a working directory would
//! record it, merged, and compared with `git merge-file` and with the real resolution.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use cdg_core::{Document, MAIN_BRANCH, Unit, Writer};
use cdg_delta::FileMode;
use cdg_graph::ActorId;
use cdg_worktree::diff::compute_splices;

#[derive(clap::Args)]
pub struct Arguments {
    /// A git repository, which is only read
    repository: PathBuf,
    /// The number of merges to replay, newest first, of those whose parents changed a common file
    #[arg(long, default_value_t = 300)]
    merges: usize,
}

#[derive(Default, serde::Serialize)]
struct Report {
    merge_count: usize,
    file_count: usize,
    /// The files that git merges without a conflict.
    clean_file_count: usize,
    /// Those of them that have a conflict here, as `COMMIT:PATH`.
    extra_conflicts: Vec<String>,
    /// The files without a conflict that differ from git's result or, if git has none, from the
    /// real resolution.
    wrong_files: Vec<String>,
}

fn run_git(directory: &Path, arguments: &[&str]) -> Result<Output> {
    let output = Command::new("git")
        .current_dir(directory)
        .args(arguments)
        .output();
    output.with_context(|| format!("failed to run git in {directory:?}"))
}

/// Returns `None` if git fails, or its output is not UTF-8.
fn read_git_output(directory: &Path, arguments: &[&str]) -> Result<Option<String>> {
    let output = run_git(directory, arguments)?;
    Ok(String::from_utf8(output.stdout)
        .ok()
        .filter(|_| output.status.success()))
}

/// Returns the merged text, or `None` if it has a conflict.
fn merge_with_git([base, target, source]: [&str; 3]) -> Result<Option<String>> {
    let directory = tempfile::tempdir()?;
    for (name, text) in [("base", base), ("target", target), ("source", source)] {
        std::fs::write(directory.path().join(name), text)?;
    }
    read_git_output(
        directory.path(),
        &["merge-file", "--stdout", "target", "base", "source"],
    )
}

/// Returns the merged text, or `None` if it has a conflict.
fn merge_forks([base, target, source]: [&str; 3]) -> Result<Option<String>> {
    const PATH: &str = "file";
    let (mut document, mut writer) = (
        Document::default(),
        Writer::new(ActorId(1), "author", MAIN_BRANCH),
    );
    let mut transaction = document.begin_transaction(&mut writer, None, 0)?;
    transaction.create_file(PATH, base, FileMode::Regular)?;
    let base_version = transaction.get_version().clone();
    transaction.edit_file(PATH, &compute_splices(base, target), Unit::Scalar)?;
    let commit = transaction.finish();
    document.add_commit(&commit)?;

    writer.set_branch("fork");
    let mut transaction = document.begin_fork(&mut writer, &base_version, None, 0)?;
    transaction.edit_file(PATH, &compute_splices(base, source), Unit::Scalar)?;
    let commit = transaction.finish();
    document.add_commit(&commit)?;

    writer.set_branch(MAIN_BRANCH);
    let mut transaction = document.begin_transaction(&mut writer, None, 0)?;
    transaction.merge_branch("fork")?;
    let is_clean = transaction
        .list_merge_conflicts(None, Unit::Scalar)?
        .is_empty();
    let commit = transaction.finish();
    document.add_commit(&commit)?;
    let conflicts = document.list_conflicts(&commit.version, None, None, Unit::Scalar)?;
    ensure!(
        is_clean == conflicts.is_empty(),
        "the merge and its version disagree about conflicts"
    );
    Ok(is_clean.then_some(document.read_file(&commit.version, PATH)?))
}

fn replay_merge(
    repository: &Path,
    [merge, target, source]: [&str; 3],
    report: &mut Report,
) -> Result<()> {
    let Some(base) = read_git_output(repository, &["merge-base", target, source])? else {
        return Ok(());
    };
    let list_paths = |side| -> Result<BTreeSet<String>> {
        let arguments = [
            "diff-tree",
            "-r",
            "-z",
            "--name-only",
            "--diff-filter=M",
            base.trim(),
            side,
        ];
        let output = read_git_output(repository, &arguments)?.unwrap_or_default();
        Ok(output.split_terminator('\0').map(str::to_owned).collect())
    };
    let previous_file_count = report.file_count;
    for path in list_paths(target)?.intersection(&list_paths(source)?) {
        let read_text = |commit: &str| -> Result<_> {
            let text = read_git_output(
                repository,
                &["cat-file", "blob", &format!("{commit}:{path}")],
            )?;
            Ok(text.filter(|text| !text.contains('\0')))
        };
        let (Some(base), Some(target), Some(source)) = (
            read_text(base.trim())?,
            read_text(target)?,
            read_text(source)?,
        ) else {
            continue;
        };
        let (texts, name) = ([&*base, &target, &source], format!("{merge}:{path}"));
        let expected = merge_with_git(texts)?;
        report.file_count += 1;
        report.clean_file_count += usize::from(expected.is_some());
        match merge_forks(texts).with_context(|| format!("failed to merge {name}"))? {
            None => report.extra_conflicts.extend(expected.map(|_| name)),
            actual if actual != expected.clone().or(read_text(merge)?) => {
                report.wrong_files.push(name)
            }
            Some(_) => {}
        }
    }
    report.merge_count += usize::from(report.file_count > previous_file_count);
    Ok(())
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let repository = &arguments.repository;
    let merges = read_git_output(repository, &["rev-list", "--merges", "--parents", "HEAD"])?
        .with_context(|| format!("{repository:?} is not a git repository with commits"))?;
    let mut report = Report::default();
    for line in merges.lines() {
        if report.merge_count == arguments.merges {
            break;
        }
        if let Ok(commits) = Vec::from_iter(line.split(' ')).try_into() {
            replay_merge(repository, commits, &mut report)?;
        }
    }
    println!("{}", serde_json::to_string_pretty(&report)?);
    ensure!(
        report.wrong_files.is_empty(),
        "{} files merged to wrong text without a conflict",
        report.wrong_files.len()
    );
    Ok(())
}
