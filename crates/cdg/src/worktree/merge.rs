//! `cdg merge`.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use cdg_core::Unit;
use cdg_worktree::{Layout, Worktree};
use serde_json::json;

use super::conflicts::{describe_conflicts, print_conflicts, write_markers};
use super::output::{FormatArguments, Printer, format_count};
use super::sync::print_checkout;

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
    let branch = record_source_branch(&mut worktree, arguments.branch)?;
    let target = worktree.get_head()?;
    let document = worktree.get_document();
    let source = document.get_head(&branch)?;
    let was_merged = document.contains_version(&target, &source)?;
    let merged = document
        .get_graph()
        .reduce_frontier(&[&target[..], &source[..]].concat());
    let changed_files = document.list_changed_files(&target, &merged)?.into_iter();
    let paths: BTreeSet<_> = changed_files
        .filter_map(|diff| Some(diff.new.or(diff.old)?.path))
        .collect();
    let (conflicts, merged, report) = if arguments.dry_run {
        (
            document.list_merge_conflicts(&target, &source, None, Unit::Scalar)?,
            merged,
            None,
        )
    } else {
        let (conflicts, merged) = worktree.write_at(None, |transaction| {
            transaction.merge_branch(&branch)?;
            Ok((
                transaction.list_merge_conflicts(None, Unit::Scalar)?,
                transaction.get_version().clone(),
            ))
        })?;
        let mut report = worktree.update_files()?;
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
    let result = json!({
        "branch": branch, "merged": !was_merged && !arguments.dry_run, "version": worktree.get_head()?,
        "paths": paths, "conflicts": description.conflicts, "chains": description.chains,
        "checkout": report,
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

/// Records the pending changes in the source's directory, if it has one here. Returns its branch.
fn record_source_branch(worktree: &mut Worktree, argument: String) -> Result<String> {
    if worktree.get_document().get_head(&argument).is_err()
        && Path::new(&argument).is_dir()
        && let Ok(layout) = Layout::discover(argument.as_ref())
        && worktree.get_layout().is_linked_to(&layout)
    {
        let mut source = Worktree::open(layout)?;
        source.record_changes()?;
        return Ok(source.get_branch().to_owned());
    }
    for layout in worktree.list_linked_worktrees()? {
        let mut source = Worktree::open(layout)?;
        if source.get_branch() == argument {
            source.record_changes()?;
        }
    }
    Ok(argument)
}
