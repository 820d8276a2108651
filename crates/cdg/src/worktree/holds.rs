//! Lists holds in the output of commands, and selects those that a command ends.

use std::io;

use anyhow::{Context, Result, ensure};
use cdg_api::patch::{FilePatch, PatchBuilder};
use cdg_api::revisions::PathFilter;
use cdg_graph::Frontier;
use cdg_worktree::{HoldStatus, ReplacedContent, ReplacementStatus, Worktree};
use serde::Serialize;

use super::output::{Printer, Style, escape_controls};
use super::patch_output::print_excerpt;

/// A hold with its changes.
#[derive(Serialize)]
pub struct HoldView {
    #[serde(flatten)]
    status: HoldStatus,
    files: Vec<FilePatch>,
}

/// Lists the open holds of the directory's branch, with commands for the current directory.
pub fn list_holds(worktree: &mut Worktree) -> Result<Vec<HoldStatus>> {
    let current_directory = std::env::current_dir().context("cannot read the current directory")?;
    Ok(worktree.describe_holds(&current_directory)?)
}

/// Adds commands for the current directory to `replacements`.
pub fn describe_replacements(
    worktree: &Worktree,
    replacements: &[ReplacedContent],
) -> Result<Vec<ReplacementStatus>> {
    let current_directory = std::env::current_dir().context("cannot read the current directory")?;
    Ok(Vec::from_iter(replacements.iter().map(|content| {
        ReplacementStatus::new(content, worktree.get_layout(), &current_directory)
    })))
}

pub fn filter_holds(worktree: &mut Worktree, filter: &PathFilter) -> Result<Vec<HoldStatus>> {
    let mut holds = list_holds(worktree)?;
    holds.retain(|status| (status.hold.paths.iter()).any(|path| filter.matches_path(path)));
    Ok(holds)
}

/// Selects the holds that `cdg resolve` ends. Without `id`, another directory's hold is selected only
/// if `filter` matches nothing else, so that resolving one's own work never accepts it unseen.
pub fn select_holds(
    worktree: &mut Worktree,
    filter: &PathFilter,
    id: Option<&str>,
    has_conflicts: bool,
) -> Result<Vec<HoldStatus>> {
    let mut holds = filter_holds(worktree, filter)?;
    if let Some(id) = id {
        holds.retain(|status| status.id == id);
        ensure!(
            !holds.is_empty(),
            "no open hold in these paths has the ID {id:?}; `cdg conflicts` lists the current ones"
        );
    } else if has_conflicts || holds.iter().any(|status| status.is_own) {
        holds.retain(|status| status.is_own);
    }
    Ok(holds)
}

pub fn add_patches(worktree: &mut Worktree, holds: Vec<HoldStatus>) -> Result<Vec<HoldView>> {
    let filter = PathFilter::new(worktree, &[])?;
    let create_view = |status: HoldStatus| {
        let (base, tip) = (&status.hold.base, &status.hold.tip);
        let files =
            PatchBuilder::new(false).build_patches(worktree.get_document(), base, tip, &filter)?;
        Ok(HoldView { status, files })
    };
    holds.into_iter().map(create_view).collect()
}

/// Warns of each hold of this directory that `version` lacks. `consequence` is a clause.
pub fn warn_of_omitted_holds(
    worktree: &mut Worktree,
    version: &Frontier,
    consequence: &str,
) -> Result<()> {
    for status in list_holds(worktree)? {
        if status.is_own
            && !(worktree.get_document()).contains_version(version, &status.hold.tip)?
        {
            let (paths, advice) = (status.hold.paths.join(", "), status.format_advice());
            let warning = format!("warning: {consequence} the held change of {paths}; {advice}");
            eprintln!("{}", escape_controls(&warning));
        }
    }
    Ok(())
}

pub fn print_hold(printer: &mut Printer, status: &HoldStatus) -> io::Result<()> {
    printer.print_styled(Style::Red, format!("HELD: {}", status.format_summary()))?;
    printer.print_line(format!("  {}", status.format_advice()))
}

pub fn print_hold_view(printer: &mut Printer, view: &HoldView) -> io::Result<()> {
    print_hold(printer, &view.status)?;
    (view.files.iter()).try_for_each(|patch| print_excerpt(printer, patch))
}
