//! `cdg init`, `cdg clone`, `cdg fork` and `cdg add`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cdg_api::revisions::{PathFilter, resolve_revision};
use cdg_client::sync::Until;
use cdg_core::MAIN_BRANCH;
use cdg_worktree::{CheckoutReport, Worktree, clone_thread, fork_worktree, init_worktree};
use serde_json::json;

use super::holds::warn_of_omitted_holds;
use super::output::{FormatArguments, escape_controls, format_count};
use super::sync::{TransferArguments, format_rename_notice, print_checkout};

const INIT_HINT: &str = "Next: `cdg hook install` links an agent's edits to its messages; \
                         `cdg watch` records and syncs.";

#[derive(clap::Args)]
pub struct InitArguments {
    /// PROJECT/NAME. The threads of a project share their blobs and access roles
    #[arg(long)]
    thread: String,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Args)]
pub struct CloneArguments {
    /// PROJECT/NAME
    thread: String,
    /// An empty directory, or a git checkout of the thread's first commit [default: NAME]
    directory: Option<PathBuf>,
    /// The branch to check out
    #[arg(short, long, default_value = MAIN_BRANCH)]
    branch: String,
    #[command(flatten)]
    transfer: TransferArguments,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Args)]
pub struct ForkArguments {
    /// An empty or new directory. It uses this directory's store
    directory: PathBuf,
    /// The version to fork from
    #[arg(default_value = "HEAD")]
    revision: String,
    /// The new branch [default: the directory's name]
    #[arg(short, long)]
    branch: Option<String>,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Args)]
pub struct SwitchArguments {
    /// An existing branch. The current one keeps this directory's edits
    branch: String,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Args)]
pub struct AddArguments {
    /// Files to record from now on, or directories whose listed files to record. New files that no rule ignores need no command
    #[arg(value_name = "FILE", required_unless_present = "reset_ignore_rules")]
    paths: Vec<PathBuf>,
    /// Stop applying the rules that have been removed from .gitignore files
    #[arg(long)]
    reset_ignore_rules: bool,
    #[command(flatten)]
    format: FormatArguments,
}

pub fn run_init(arguments: InitArguments) -> Result<()> {
    let (mut worktree, outcome) = init_worktree(Path::new("."), &arguments.thread)?;
    worktree.get_layout().resume_hooks()?;
    let local_thread = worktree.get_layout().get_local_thread().clone();
    let (thread, unrecorded_count) = (
        local_thread.get_name(),
        worktree.list_unrecorded_files()?.len(),
    );
    let warnings = worktree.list_warnings()?;
    let mut result = serde_json::to_value(&outcome)?;
    result["thread"] = json!(thread);
    result["version"] = json!(worktree.get_recorded_head()?);
    arguments.format.print_result(&result, |printer| {
        let files = format_count(outcome.imported_count, "file");
        printer.print_line(match &outcome.commit {
            _ if !outcome.is_new => format!("Continuing thread {thread}."),
            Some(commit) => format!("Started thread {thread} from commit {commit:.12} ({files})."),
            None => format!("Started thread {thread} in a repository without commits."),
        })?;
        if outcome.changed_count > 0 {
            printer.print_line(format!(
                "Recorded changes to {}.",
                format_count(outcome.changed_count, "file")
            ))?;
        }
        if let Some(notice) = format_rename_notice(&local_thread) {
            printer.print_line(notice)?;
        }
        if unrecorded_count > 0 {
            printer.print_line(format!(
                "Left out {} (use `cdg status`).",
                format_count(unrecorded_count, "file")
            ))?;
        }
        if !warnings.is_empty() {
            printer.print_line(format!(
                "`cdg status` lists {}.",
                format_count(warnings.len(), "warning")
            ))?;
        }
        printer.print_line(INIT_HINT)
    })
}

pub fn run_clone(arguments: CloneArguments) -> Result<()> {
    let default_directory = Path::new(&arguments.thread).file_name().map(PathBuf::from);
    let directory = arguments
        .directory
        .or(default_directory)
        .context("the thread name gives no directory name; pass one")?;
    let transfer = RefCell::new(None);
    let download = |store: &_| {
        transfer
            .borrow_mut()
            .insert(arguments.transfer.start_transfer(store, false)?)
            .wait_until(Until::Files)
    };
    let (mut worktree, report) =
        clone_thread(&directory, &arguments.thread, &arguments.branch, download)?;
    // The files are still in memory, and the stored result serves the first `cdg status`.
    worktree.list_conflicted_paths()?;
    // Transcripts have been arriving while the files were written.
    if let Some(transfer) = transfer.take() {
        let sync_report = transfer
            .wait_until(Until::Complete)
            .context("the files are cloned, but not all messages; `cdg sync` continues")?;
        if sync_report.has_write_role && worktree.announce_directory()? {
            let upload = arguments
                .transfer
                .start_transfer(worktree.get_store(), false);
            // A cluster that accepts no writes can still be read.
            if let Err(error) = upload.and_then(|upload| upload.wait_until(Until::Complete)) {
                eprintln!(
                    "warning: the branch's owner does not know of this clone until `cdg sync`: {}",
                    escape_controls(&error.format_chain())
                );
            }
        }
    }
    print_new_worktree("Cloned", &mut worktree, &report, arguments.format)?;
    worktree.save_snapshots()?;
    Ok(worktree.finish_setup()?)
}

pub fn run_fork(arguments: ForkArguments) -> Result<()> {
    let mut parent = super::open_recorded_worktree()?;
    let version = resolve_revision(&mut parent, &arguments.revision)?;
    warn_of_omitted_holds(&mut parent, &version, "the fork omits")?;
    let default_branch = arguments
        .directory
        .file_name()
        .map(|name| name.to_string_lossy().into_owned());
    let branch = arguments
        .branch
        .or(default_branch)
        .context("the directory gives no branch name; pass --branch")?;
    let (mut worktree, report) =
        fork_worktree(&mut parent, &arguments.directory, &branch, &version)?;
    print_new_worktree("Forked", &mut worktree, &report, arguments.format)
}

fn print_new_worktree(
    verb: &str,
    worktree: &mut Worktree,
    report: &CheckoutReport,
    format: FormatArguments,
) -> Result<()> {
    let version = worktree.get_head()?;
    let layout = worktree.get_layout();
    let (thread, branch, directory) = (
        layout.get_thread(),
        worktree.get_branch(),
        layout.get_root().to_string_lossy(),
    );
    let result = json!({
        "thread": thread, "branch": branch, "directory": directory, "version": version, "checkout": report,
    });
    format.print_result(&result, |printer| {
        printer.print_line(format!(
            "{verb} branch {branch} of {thread} into {directory}."
        ))?;
        print_checkout(printer, report)
    })
}

pub fn run_switch(arguments: SwitchArguments) -> Result<()> {
    let (mut worktree, branch) = (
        Worktree::open(super::discover_layout()?)?,
        &arguments.branch,
    );
    let report = worktree.switch_branch(branch)?;
    let result = json!({ "branch": branch, "version": worktree.get_head()?, "checkout": report });
    arguments.format.print_result(&result, |printer| {
        printer.print_line(format!("Switched to branch {branch}."))?;
        print_checkout(printer, &report)
    })
}

pub fn run_add(arguments: AddArguments) -> Result<()> {
    let mut worktree = super::open_settled_worktree()?;
    let mut paths = BTreeSet::new();
    for path in PathFilter::new(&worktree, &arguments.paths)?.prefixes {
        worktree.add_path(&path)?;
        paths.extend(worktree.release_quarantined_file(&path)?);
    }
    if arguments.reset_ignore_rules {
        worktree.reset_ignore_rules()?;
    }
    paths.extend(worktree.record_changes()?);
    arguments
        .format
        .print_result(&json!({ "paths": paths }), |printer| {
            paths
                .iter()
                .try_for_each(|path| printer.print_line(format!("Recorded {path}")))
        })
}
