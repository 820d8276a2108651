//! `cdg status`.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use anyhow::Result;

use cdg_graph::Frontier;
use cdg_worktree::{
    BlockedFile, BranchStatus, Error, HoldStatus, LocalThread, QUARANTINE_ADVICE,
    ReplacementStatus, UnrecordedFile, Warning, find_enabled_project, is_held_branch,
    is_saved_commit_branch, list_setup_warnings, record_removed_directories,
};
use serde::Serialize;
use serde_json::json;

use super::holds::describe_replacements;
use super::output::{FormatArguments, Printer, Style, format_count};

const MAX_SECTION_LENGTH: usize = 20;
const DELETION_NOTICE: &str = "The cluster has deleted this thread, so no change can be uploaded (use `cdg init --thread` in a git checkout to start another)";
const UNSYNCED_TITLE: &str = "Other threads that are not uploaded (use `cdg sync`)";
const SETUP_TITLE: &str = "Set-up warnings";

#[derive(clap::Args)]
pub struct StatusArguments {
    /// Discard the capture warnings and the notices of replaced content after printing them
    #[arg(long)]
    clear_warnings: bool,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(Serialize)]
struct Status {
    thread: String,
    #[serde(skip)]
    rename_notice: Option<String>,
    #[serde(skip)]
    is_deleted: bool,
    #[serde(flatten)]
    branch: BranchStatus,
    version: Frontier,
    store: String,
    /// The last imported git commit.
    commit: Option<Arc<str>>,
    delta_count: u64,
    pending_transcript_bytes: u64,
    /// In all threads of the repository.
    unacknowledged_count: u64,
    /// The other threads of which the host may lack deltas.
    unsynced_threads: Vec<String>,
    /// The repository's other directories with changes that are not deltas yet.
    unrecorded_directories: Vec<String>,
    watching: bool,
    unmerged_branches: Vec<Arc<str>>,
    holds: Vec<HoldStatus>,
    replacements: Vec<ReplacementStatus>,
    conflicted_paths: BTreeSet<Arc<str>>,
    /// Files whose conflicts depend on a pending transcript.
    unchecked_paths: BTreeSet<Arc<str>>,
    pending_paths: Vec<String>,
    unrecorded_paths: Vec<String>,
    /// The same paths, each with its reason.
    unrecorded_files: Vec<UnrecordedFile>,
    quarantined_paths: Vec<String>,
    outdated_paths: Vec<String>,
    blocked_files: Vec<BlockedFile>,
    warnings: Vec<Warning>,
    /// Set in an enabled repository.
    project: Option<String>,
    setup_warnings: Vec<String>,
}

pub fn run_status(arguments: StatusArguments) -> Result<()> {
    let (project, setup_warnings) = (
        find_enabled_project(".".as_ref())?,
        list_setup_warnings(".".as_ref())?,
    );
    let mut worktree = match (
        super::open_worktree_for_reading(cdg_worktree::Worktree::record_settled_changes),
        &project,
    ) {
        (Err(Error::NotInitialized(_)), Some(project)) => {
            let mut status =
                json!({ "thread": null, "project": project, "setup_warnings": setup_warnings });
            let unsynced = match record_removed_directories(".".as_ref())? {
                Some(other) => LocalThread::list_unsynced(other.get_repository_directory())?,
                None => Vec::new(),
            };
            let names = Vec::from_iter(unsynced.iter().map(|unsynced| unsynced.thread.get_name()));
            if !names.is_empty() {
                status["unsynced_threads"] = json!(names);
            }
            return arguments.format.print_result(&status, |printer| {
                printer.print_line(format!(
                    "The next agent conversation starts a thread in project {project}"
                ))?;
                print_section(printer, UNSYNCED_TITLE, names.iter())?;
                print_section(printer, SETUP_TITLE, setup_warnings.iter())
            });
        }
        (result, _) => result?,
    };
    let layout = worktree.get_layout().clone();
    let version = worktree.get_recorded_head()?;
    let paths = worktree.check_conflicts(&version)?;
    let mut unmerged_branches = worktree.get_document().list_unmerged_branches(&version)?;
    unmerged_branches.retain(|name| !is_held_branch(name) && !is_saved_commit_branch(name));
    let commit = worktree.find_last_commit(&version)?;
    // A watcher may turn those changes into deltas, so the counts are read afterwards.
    let unrecorded_directories = worktree.list_unrecorded_directories()?;
    let unsynced = LocalThread::list_unsynced(layout.get_repository_directory())?;
    let unsynced_names = unsynced
        .iter()
        .map(|unsynced| unsynced.thread.get_name().to_owned());
    let counts = worktree.get_store().get_counts()?;
    let unrecorded_files = worktree.list_unrecorded_files()?;
    let status = Status {
        thread: layout.get_thread().to_owned(),
        rename_notice: super::sync::format_rename_notice(layout.get_local_thread()),
        is_deleted: layout.get_local_thread().is_deleted(),
        branch: worktree.get_branch_status()?,
        version,
        store: layout.get_store_directory().display().to_string(),
        commit,
        delta_count: counts.delta_count,
        pending_transcript_bytes: counts.pending_transcript_bytes,
        unacknowledged_count: unsynced
            .iter()
            .map(|thread| thread.unacknowledged_count)
            .sum(),
        unsynced_threads: unsynced_names
            .filter(|name| name != layout.get_thread())
            .collect(),
        unrecorded_directories: Vec::from_iter(
            unrecorded_directories
                .iter()
                .map(|root| root.display().to_string()),
        ),
        watching: layout.is_watched()?,
        unmerged_branches,
        holds: super::holds::list_holds(&mut worktree)?,
        replacements: describe_replacements(&worktree, &worktree.list_replacements()?)?,
        conflicted_paths: paths.conflicted,
        unchecked_paths: paths.unchecked,
        pending_paths: worktree.list_spooled_paths()?,
        quarantined_paths: worktree.list_quarantined_paths()?,
        unrecorded_paths: unrecorded_files
            .iter()
            .map(|file| file.path.clone())
            .collect(),
        unrecorded_files,
        outdated_paths: worktree.list_outdated_paths()?,
        blocked_files: worktree.list_blocked_files()?,
        warnings: worktree.list_warnings()?,
        project,
        setup_warnings,
    };
    if arguments.clear_warnings {
        worktree.clear_warnings()?;
    }
    arguments
        .format
        .print_result(&status, |printer| print_status(printer, &status))
}

fn print_status(printer: &mut Printer, status: &Status) -> io::Result<()> {
    printer.print_line(format!(
        "On thread {}, branch {}{}",
        status.thread,
        status.branch.branch,
        if status.branch.owner {
            ""
        } else {
            ", as a guest"
        }
    ))?;
    for notice in status
        .branch
        .departure
        .iter()
        .map(ToString::to_string)
        .chain(status.rename_notice.clone())
        .chain(status.is_deleted.then(|| DELETION_NOTICE.to_owned()))
    {
        printer.print_styled(Style::Yellow, notice)?;
    }
    let saved = format_count(status.delta_count, "delta");
    printer.print_line(match status.unacknowledged_count {
        0 if status.unsynced_threads.is_empty() && status.unrecorded_directories.is_empty() => {
            format!("{saved} saved, all acknowledged")
        }
        0 => format!("{saved} saved"),
        count if status.unsynced_threads.is_empty() => {
            format!("{saved} saved, {count} not acknowledged (use `cdg sync`)")
        }
        count => {
            format!("{saved} saved; in all threads, {count} not acknowledged (use `cdg sync`)")
        }
    })?;
    if status.pending_transcript_bytes > 0 {
        printer.print_line(super::sync::format_pending_transcripts(
            status.pending_transcript_bytes,
        ))?;
    }
    printer.print_line(format!(
        "`cdg watch` is {}",
        if status.watching {
            "running"
        } else {
            "not running"
        }
    ))?;
    print_section(printer, SETUP_TITLE, status.setup_warnings.iter())?;
    print_section(printer, UNSYNCED_TITLE, status.unsynced_threads.iter())?;
    print_section(
        printer,
        "Other directories with unrecorded changes (use `cdg sync`)",
        status.unrecorded_directories.iter(),
    )?;
    print_section(
        printer,
        "Unmerged branches (use `cdg merge BRANCH`)",
        status.unmerged_branches.iter(),
    )?;
    print_section(
        printer,
        "Held changes, which are not on the branch (use `cdg conflicts` to see them)",
        (status.holds.iter())
            .map(|hold| format!("{}; {}", hold.format_summary(), hold.format_advice())),
    )?;
    print_section(
        printer,
        "Replaced in other directories (use `cdg status --clear-warnings` to dismiss)",
        status.replacements.iter().map(ToString::to_string),
    )?;
    print_section(
        printer,
        "Conflicts (use `cdg conflicts`)",
        status.conflicted_paths.iter(),
    )?;
    print_section(
        printer,
        "Files whose conflicts are unknown until the messages arrive (use `cdg sync`)",
        status.unchecked_paths.iter(),
    )?;
    print_section(
        printer,
        "Changes that wait for a running tool call",
        status.pending_paths.iter(),
    )?;
    print_section(
        printer,
        "Changes that are not on disk yet (use `cdg sync`)",
        status.outdated_paths.iter(),
    )?;
    print_section(
        printer,
        "Files that are neither recorded nor ignored",
        status.unrecorded_files.iter().map(ToString::to_string),
    )?;
    print_section(
        printer,
        &format!(
            "Quarantined files, which may have redacted text that only this disk has ({QUARANTINE_ADVICE})"
        ),
        status.quarantined_paths.iter(),
    )?;
    let blocked_files = status
        .blocked_files
        .iter()
        .map(|file| format!("{}: {}", file.path, file.reason));
    print_section(printer, "Files that could not be written", blocked_files)?;
    let warnings = status.warnings.iter().map(|warning| match warning.count {
        1 => warning.message.clone(),
        count => format!("{} ({count} times)", warning.message),
    });
    print_section(
        printer,
        "Capture warnings (use `cdg status --clear-warnings`)",
        warnings,
    )
}

fn print_section(
    printer: &mut Printer,
    title: &str,
    items: impl ExactSizeIterator<Item: AsRef<str>>,
) -> io::Result<()> {
    let count = items.len();
    if count > 0 {
        printer.print_line("")?;
        printer.print_styled(Style::Bold, format!("{title}:"))?;
    }
    for item in items.take(MAX_SECTION_LENGTH) {
        printer.print_line(format!("  {}", item.as_ref()))?;
    }
    if count > MAX_SECTION_LENGTH {
        printer.print_line(format!("  and {} more", count - MAX_SECTION_LENGTH))?;
    }
    Ok(())
}
