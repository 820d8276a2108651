//! `cdg merge`.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use cdg_core::Unit;
use cdg_worktree::{Layout, UnrecordedFile, Worktree, list_holds};
use serde_json::json;

use super::conflicts::{describe_conflicts, print_conflicts, write_markers};
use super::output::{FormatArguments, Printer, escape_controls, format_count};
use super::sync::print_checkout;
use super::unrecorded::{format_unrecorded_files, print_unrecorded_files};

/// Longer than a scan postpones a file that is open, or that may be a temporary copy.
const SOURCE_WRITE_TIMEOUT: Duration = Duration::from_secs(6);
const CONFLICT_HINT: &str = "The files hold both sides' edits. Correct them (`cdg conflicts --markers` separates the sides), \
     or accept them with `cdg resolve PATH`.";
const MARKERS_HINT: &str = "Correct each conflict in its file, and delete its markers, or accept it with `cdg resolve PATH`.";

#[derive(clap::Args)]
pub struct MergeArguments {
    /// A branch, or the directory of a fork
    branch: String,
    /// List the changed files and conflicts, but do not merge
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Write both sides of each conflict into its file, between conflict markers
    #[arg(long, conflicts_with = "dry_run")]
    markers: bool,
    #[command(flatten)]
    format: FormatArguments,
}

/// As in git, the exit status is 1 if there are conflicts. Unlike in git, the merge is complete.
pub fn run_merge(arguments: MergeArguments) -> Result<ExitCode> {
    let mut worktree = super::open_recorded_worktree()?;
    let mut source_files = Vec::new();
    let (branch, mut unmerged_branches) =
        record_source_branch(&mut worktree, arguments.branch, &mut source_files)?;
    warn_of_source_holds(&mut worktree, &branch)?;
    let target = worktree.get_head()?;
    let source = worktree.get_document().get_head(&branch)?;
    let mut git_bases = worktree.read_git_bases(&target, &source)?;
    let overlaid_paths = worktree.list_released_overlays(&branch)?;
    let document = worktree.get_document();
    let was_merged = document.contains_version(&target, &source)? && overlaid_paths.is_empty();
    if was_merged {
        git_bases.clear();
    }
    let merged = document
        .get_graph()
        .reduce_frontier(&[&target[..], &source[..]].concat());
    let mut all_unmerged_branches = document.list_unmerged_branches(&merged)?;
    all_unmerged_branches.retain(|name| !cdg_worktree::is_held_branch(name));
    let mut paths = document.list_merge_paths(&target, &source, &git_bases)?;
    paths.extend(overlaid_paths.into_iter().map(Arc::from));
    unmerged_branches.retain(|name| all_unmerged_branches.contains(name));
    let (conflicts, merged, report) = if arguments.dry_run {
        let shown = worktree.add_own_holds(&target)?;
        let conflicts = (worktree.get_document()).list_merge_conflicts_with_git(
            &shown,
            &source,
            &git_bases,
            None,
            Unit::Scalar,
        )?;
        (conflicts, worktree.add_own_holds(&merged)?, None)
    } else {
        let (mut conflicts, merged) = worktree.merge_branch(&branch, &git_bases)?;
        let mut report = worktree.update_files()?;
        let merged = worktree.add_held_conflicts(&target, &merged, &mut conflicts)?;
        // The conflicts are printed in full.
        report
            .conflicted_paths
            .retain(|path| conflicts.iter().all(|conflict| *conflict.path != **path));
        if arguments.markers {
            write_markers(&mut worktree, &[])?;
        }
        (conflicts, merged, Some(report))
    };
    let description = describe_conflicts(&mut worktree, &merged, &conflicts)?;
    let unrecorded_files = worktree.list_unrecorded_files()?;
    let result = json!({
        "branch": branch, "merged": !was_merged && !arguments.dry_run, "version": worktree.get_head()?,
        "paths": paths, "conflicts": description.conflicts, "chains": description.chains,
        "checkout": report, "unmerged_branches": unmerged_branches,
        "unrecorded_files": unrecorded_files, "unrecorded_source_files": source_files,
    });
    arguments.format.print_result(&result, |printer| {
        match &report {
            _ if was_merged => printer.print_line("Already up to date.")?,
            Some(report) => {
                printer.print_line(format!("Merged {branch}."))?;
                print_checkout(printer, report)?;
            }
            None => print_dry_run(printer, &branch, &paths, conflicts.len())?,
        }
        print_unrecorded_files(printer, &unrecorded_files)?;
        for name in &unmerged_branches {
            printer.print_line(format!(
                "The fork's work on another git branch is not merged (use `cdg merge {name}`)."
            ))?;
        }
        print_conflicts(printer, &description)?;
        if report.is_some() && !conflicts.is_empty() {
            printer.print_line(if arguments.markers {
                MARKERS_HINT
            } else {
                CONFLICT_HINT
            })?;
        }
        Ok(())
    })?;
    Ok(if conflicts.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

/// Names each open hold of `branch`, because the merge lacks its changes.
fn warn_of_source_holds(worktree: &mut Worktree, branch: &str) -> Result<()> {
    for hold in list_holds(worktree.get_document(), branch)? {
        let warning = format!(
            "warning: the merge omits the held change of {}; accept it with `cdg resolve` \
             in a directory on {branch}, and merge again",
            hold.paths.join(", ")
        );
        eprintln!("{}", escape_controls(&warning));
    }
    Ok(())
}

fn print_dry_run(
    printer: &mut Printer,
    branch: &str,
    paths: &BTreeSet<Arc<str>>,
    conflict_count: usize,
) -> io::Result<()> {
    printer.print_line(format!(
        "Merging {branch} would change {}, with {}.",
        format_count(paths.len(), "file"),
        format_count(conflict_count, "conflict")
    ))?;
    paths
        .iter()
        .try_for_each(|path| printer.print_line(format!("  {path}")))
}

/// Records the pending changes of a branch or a directory. Returns [`Worktree::find_source_branches`],
/// and adds the directories' `unrecorded_files`.
fn record_source_branch(
    worktree: &mut Worktree,
    argument: String,
    unrecorded_files: &mut Vec<UnrecordedFile>,
) -> Result<(String, Vec<Arc<str>>)> {
    if worktree.get_document().get_head(&argument).is_err()
        && Path::new(&argument).is_dir()
        && let Ok(layout) = Layout::discover(argument.as_ref())
    {
        if worktree.get_layout().is_linked_to(&layout) {
            let mut source = Worktree::open_other(layout)?;
            unrecorded_files.append(&mut record_source_directory(&mut source)?);
            return Ok(worktree.find_source_branches(source.get_branch())?);
        }
        if layout.get_thread() != worktree.get_layout().get_thread() {
            bail!(format_thread_error(&argument, layout.get_thread()));
        }
    }
    for mut source in worktree.open_source_directories(&argument)? {
        unrecorded_files.append(&mut record_source_directory(&mut source)?);
    }
    for root in worktree.list_missing_forks(&argument)? {
        eprintln!(
            "warning: the fork {root:?} is missing, so only its recorded changes are merged; \
             if it has moved, pass its new path"
        );
    }
    let (branch, other_branches) = worktree.find_source_branches(&argument)?;
    if worktree.get_document().get_head(&branch).is_err()
        && let Some(thread) = worktree.list_threads_with_branch(&branch)?.last()
    {
        bail!(format_thread_error(&branch, thread));
    }
    Ok((branch, other_branches))
}

/// Names each change that the merge will lack, and returns the files that are not recorded.
fn record_source_directory(source: &mut Worktree) -> Result<Vec<UnrecordedFile>> {
    let paths = source.record_after_writes(SOURCE_WRITE_TIMEOUT)?.iter();
    let mut messages = Vec::from_iter(
        paths.map(|path| format!("{path} is still being written; a later merge will bring it")),
    );
    let unrecorded_files = source.list_unrecorded_files()?;
    messages.extend(format_unrecorded_files(&unrecorded_files));
    messages.extend(
        source
            .list_warnings()?
            .into_iter()
            .map(|warning| warning.message),
    );
    for message in messages {
        let root = source.get_layout().get_root();
        eprintln!("warning: in {root:?}: {}", escape_controls(&message));
    }
    Ok(unrecorded_files)
}

fn format_thread_error(source: &str, thread: &str) -> String {
    format!(
        "{source:?} belongs to the thread {thread}, and this directory is on another; \
         run `cdg init --thread {thread}` to return to it, and merge again"
    )
}
