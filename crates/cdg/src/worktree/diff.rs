//! `cdg diff` and `cdg restore`.

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use cdg_api::patch::PatchBuilder;
use cdg_api::revisions::{PathFilter, resolve_revision, split_revisions};
use cdg_graph::Frontier;
use cdg_worktree::{Worktree, is_within_path};
use serde_json::json;

use super::holds::filter_holds;
use super::output::{FormatArguments, format_count};
use super::patch_output::print_patch;
use super::sync::print_checkout;

#[derive(clap::Args)]
pub struct DiffArguments {
    /// FROM and TO: HEAD, WORKTREE, a branch, or delta IDs [default: the start of the thread or fork, and WORKTREE]
    #[arg(value_name = "REVISION")]
    revisions: Vec<String>,
    /// Only these files and directories
    #[arg(last = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Print line counts instead of a patch
    #[arg(long)]
    stat: bool,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The version to restore. A message's ID is the version just before the edits that it caused
    #[arg(short, long, value_name = "REVISION", default_value = "HEAD")]
    source: String,
    /// Files and directories
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    format: FormatArguments,
}

pub fn run_diff(arguments: DiffArguments) -> Result<()> {
    // A patch that lacks the latest edits would look complete.
    let mut worktree = super::open_worktree_for_reading(Worktree::record_changes)?;
    let (versions, filter) = split_revisions(&mut worktree, &arguments.revisions, arguments.paths)?;
    let (from, to) = match &versions[..] {
        [] => (
            worktree.get_start_version()?,
            worktree.get_worktree_version()?,
        ),
        [from] => (from.clone(), worktree.get_worktree_version()?),
        [from, to] => (from.clone(), to.clone()),
        _ => bail!("expected at most 2 revisions, but got {}", versions.len()),
    };
    let mut builder = PatchBuilder::new(!arguments.stat && !io::stdout().is_terminal());
    let patches = builder.build_patches(worktree.get_document(), &from, &to, &filter)?;
    arguments.format.print_result(
        &json!({ "from": from, "to": to, "files": patches }),
        |printer| {
            if !arguments.stat {
                return patches
                    .iter()
                    .try_for_each(|patch| print_patch(printer, patch));
            }
            for patch in &patches {
                let source = patch
                    .old_path
                    .as_ref()
                    .map(|path| format!("{path} => "))
                    .unwrap_or_default();
                let counts = format!("+{} -{}", patch.added_line_count, patch.removed_line_count);
                printer.print_line(format!(
                    "{:8} {counts:>13}  {source}{}",
                    patch.status, patch.path
                ))?;
            }
            printer.print_line(format!("{} changed", format_count(patches.len(), "file")))
        },
    )
}

pub fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let mut worktree = super::open_recorded_worktree()?;
    let source = resolve_revision(&mut worktree, &arguments.source)?;
    let filter = PathFilter::new(&worktree, &arguments.paths)?;
    check_paths_exist(&mut worktree, &source, &filter)?;
    for status in filter_holds(&mut worktree, &filter)? {
        if status.is_own {
            worktree.drop_holds([&status.hold])?;
        }
    }
    worktree.restore_files(&source, &filter.prefixes)?;
    worktree.discard_quarantined_files(&filter.prefixes)?;
    let report = worktree.update_files()?;
    arguments
        .format
        .print_result(&report, |printer| print_checkout(printer, &report))
}

fn check_paths_exist(
    worktree: &mut Worktree,
    source: &Frontier,
    filter: &PathFilter,
) -> Result<()> {
    let mut entries = worktree.get_document().list_files(source)?;
    let shown_version = worktree.get_worktree_version()?;
    entries.extend(worktree.get_document().list_files(&shown_version)?);
    let head = worktree.get_head()?;
    if head != shown_version {
        entries.extend(worktree.get_document().list_files(&head)?);
    }
    let mut paths = worktree.list_quarantined_paths()?;
    paths.extend(entries.iter().map(|entry| entry.path.to_string()));
    for prefix in &filter.prefixes {
        let exists = paths.iter().any(|path| is_within_path(path, prefix));
        ensure!(
            exists,
            "path {prefix:?} matches no file at HEAD or in the source version"
        );
    }
    Ok(())
}
