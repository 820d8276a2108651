//! `cdg conflicts` and `cdg resolve`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use cdg_api::locations::{list_lines, locate_offset};
use cdg_api::messages::MessageView;
use cdg_api::messages::truncate_text;
use cdg_api::revisions::{PathFilter, resolve_revision};
use cdg_client::{Authorship, Uploaded};
use cdg_core::{Conflict, ConflictKind, ConflictSide, Unit};
use cdg_graph::{DeltaId, Frontier};
use cdg_worktree::Worktree;
use serde::Serialize;
use serde_json::json;

use super::holds::{
    HoldView, add_patches, filter_holds, print_hold, print_hold_view, select_holds,
};
use super::messages::MAX_PREVIEW_LINE_LENGTH;
use super::output::{FormatArguments, Printer, Style};
use super::sync::print_checkout_problems;

const MAX_PRINTED_LINE_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct ConflictsArguments {
    /// Only these files and directories
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Print at most this many conflicts
    #[arg(short = 'n', long, value_name = "COUNT")]
    max_count: Option<usize>,
    /// Omit this many conflicts at the start
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    skip: usize,
    /// Write both sides into the files, between conflict markers
    #[arg(long)]
    markers: bool,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Args)]
pub struct ResolveArguments {
    /// Files and directories
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Drop the held changes, and restore the files, whole, from this version: HEAD, or the merged branch
    #[arg(short, long, value_name = "REVISION")]
    source: Option<String>,
    /// End only the hold with this ID, and no conflict
    #[arg(long, value_name = "ID")]
    hold: Option<String>,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(Serialize)]
pub struct ConflictView {
    #[serde(flatten)]
    conflict: Conflict,
    #[serde(flatten)]
    excerpt: Option<Excerpt>,
    /// The conflicting lines before either side changed them.
    base: Option<String>,
    sides: Vec<Uploaded<ConflictSide>>,
}

#[derive(Default, Serialize)]
pub struct ConflictReport {
    pub conflicts: Vec<ConflictView>,
    /// For each message of any conflict: that message, and then its parents up to the prompt.
    pub chains: BTreeMap<DeltaId, Vec<MessageView>>,
}

#[derive(Serialize)]
struct ConflictsOutput {
    #[serde(flatten)]
    report: ConflictReport,
    holds: Vec<HoldView>,
}

#[derive(Serialize)]
struct Excerpt {
    line: usize,
    column: u64,
    /// The start of the merged line.
    text: String,
}

pub fn run_conflicts(arguments: ConflictsArguments) -> Result<()> {
    let mut worktree = super::open_settled_worktree()?;
    if arguments.markers {
        write_markers(&mut worktree, &arguments.paths)?;
    }
    let filter = PathFilter::new(&worktree, &arguments.paths)?;
    let is_selected = |path: &str| filter.matches_path(path);
    let head = worktree.get_head()?;
    let mut head_conflicts = worktree.list_conflicts_ended_by_holds(&head, is_selected)?;
    let skipped_count = arguments.skip.min(head_conflicts.len());
    head_conflicts.drain(..skipped_count);
    head_conflicts.truncate(arguments.max_count.unwrap_or(usize::MAX));
    let mut report = describe_conflicts(&mut worktree, &head, &head_conflicts)?;
    let version = worktree.add_own_holds(&head)?;
    let conflicts = worktree.get_document().select_conflicts(
        &version,
        is_selected,
        arguments.skip - skipped_count,
        (arguments.max_count).map(|count| count - head_conflicts.len()),
        Unit::Scalar,
    )?;
    let mut disk_report = describe_conflicts(&mut worktree, &version, &conflicts)?;
    report.conflicts.append(&mut disk_report.conflicts);
    report.chains.append(&mut disk_report.chains);
    let holds = filter_holds(&mut worktree, &filter)?;
    let holds = add_patches(&mut worktree, holds)?;
    let output = ConflictsOutput { report, holds };
    arguments.format.print_result(&output, |printer| {
        print_conflicts(printer, &output.report)?;
        (output.holds.iter()).try_for_each(|view| print_hold_view(printer, view))
    })
}

pub fn write_markers(worktree: &mut Worktree, paths: &[PathBuf]) -> Result<()> {
    worktree.update_files()?;
    let filter = PathFilter::new(worktree, paths)?;
    let version = worktree.get_worktree_version()?;
    let is_selected = |path: &str| filter.matches_path(path);
    let conflicts = (worktree.get_document())
        .select_conflicts(&version, is_selected, 0, None, Unit::Scalar)?
        .into_iter();
    let overlaps = conflicts.filter(|conflict| conflict.offset.is_some());
    let paths = Vec::from_iter(BTreeSet::from_iter(
        overlaps.map(|conflict| conflict.path.to_string()),
    ));
    let report = worktree.write_conflict_markers(&paths)?;
    // Only markers that a recording has seen count as deleted later.
    worktree.record_changes()?;
    match report
        .blocked_files
        .iter()
        .find(|file| paths.contains(&file.path))
    {
        Some(file) => anyhow::bail!("cannot write markers into {:?}: {}", file.path, file.reason),
        None => Ok(()),
    }
}

pub fn run_resolve(arguments: ResolveArguments) -> Result<()> {
    let mut worktree = super::open_recorded_worktree()?;
    let filter = PathFilter::new(&worktree, &arguments.paths)?;
    let (head, mut paths) = list_conflicted_paths(&mut worktree, &filter)?;
    let hold_id = arguments.hold.as_deref();
    let holds = select_holds(&mut worktree, &filter, hold_id, !paths.is_empty())?;
    let held_paths = Vec::from_iter(holds.iter().flat_map(|status| status.hold.paths.clone()));
    for path in &arguments.paths {
        ensure!(
            !paths.is_empty() || !holds.is_empty() || path.symlink_metadata().is_ok(),
            "path {path:?} does not exist"
        );
    }
    let source = (arguments.source.as_ref())
        .map(|revision| resolve_revision(&mut worktree, revision))
        .transpose()?;
    // Dropping a hold changes the file again, so nobody has reviewed its conflict in that form.
    let is_drop_only = source.as_ref() == Some(&head);
    paths.retain(|path| hold_id.is_none() && !(is_drop_only && held_paths.contains(path)));
    worktree.check_marker_edits(&paths)?;
    let selected = holds.iter().map(|status| &status.hold);
    match source {
        _ if holds.is_empty() => {}
        Some(_) => worktree.drop_holds(selected)?,
        None => worktree.accept_holds(selected)?,
    }
    if let Some(source) = &source {
        worktree.restore_conflicted_files(source, &paths)?;
        if !is_drop_only && !holds.is_empty() {
            worktree.restore_files(source, &held_paths)?;
        }
    }
    // An accepted hold can bring a conflict to the branch, which stays open.
    let (head, remaining) = list_conflicted_paths(&mut worktree, &filter)?;
    let (remaining, mut open_paths): (Vec<_>, Vec<_>) =
        (remaining.into_iter()).partition(|path| holds.is_empty() || paths.contains(path));
    worktree.write_at(Some(&head), |transaction| {
        Ok(remaining
            .iter()
            .try_for_each(|path| transaction.resolve_conflicts(path))?)
    })?;
    let mut report = worktree.update_files()?;
    open_paths.retain(|path| !report.conflicted_paths.contains(path));
    report.conflicted_paths.append(&mut open_paths);
    let open_holds = filter_holds(&mut worktree, &filter)?;
    let (key, verb) = match source {
        Some(_) => ("dropped_holds", "Dropped"),
        None => ("accepted_holds", "Accepted"),
    };
    let result = json!({ "paths": paths, key: holds, "holds": open_holds, "checkout": report });
    arguments.format.print_result(&result, |printer| {
        if paths.is_empty() && holds.is_empty() {
            printer.print_line("No conflicts remain in these paths.")?;
        }
        for status in &holds {
            let (paths, branch) = (status.hold.paths.join(", "), &status.hold.branch);
            printer.print_line(format!(
                "{verb} the held change of {paths} (branch {branch})"
            ))?;
        }
        (paths.iter()).try_for_each(|path| printer.print_line(format!("Resolved {path}")))?;
        print_checkout_problems(printer, &report)?;
        (open_holds.iter()).try_for_each(|status| print_hold(printer, status))
    })
}

/// Returns the head, and its paths within `filter` that have or may have a conflict.
fn list_conflicted_paths(
    worktree: &mut Worktree,
    filter: &PathFilter,
) -> Result<(Frontier, Vec<String>)> {
    let head = worktree.get_head()?;
    let paths = (worktree.get_document()).check_paths(&head, |path| filter.matches_path(path))?;
    let paths = paths.conflicted.union(&paths.unchecked);
    Ok((head, paths.map(ToString::to_string).collect()))
}

pub fn describe_conflicts(
    worktree: &mut Worktree,
    version: &Frontier,
    conflicts: &[Conflict],
) -> Result<ConflictReport> {
    let mut report = ConflictReport::default();
    let messages = conflicts.iter().flat_map(|conflict| &conflict.messages);
    let (mut messages, inputs) = (
        Vec::from_iter(messages.copied()),
        worktree.list_pending_inputs()?,
    );
    worktree.get_document().sort_for_reading(&mut messages);
    for message in messages {
        let chain = MessageView::read_chain(worktree.get_document(), &inputs, message)?;
        report.chains.insert(message, chain);
    }
    for group in conflicts.chunk_by(|left, right| left.path == right.path) {
        let mut text = String::new();
        if group.iter().any(|conflict| conflict.offset.is_some()) {
            text = worktree.get_document().read_file(version, &group[0].path)?;
        }
        let lines = Vec::from_iter(list_lines(&text));
        let details = (worktree.get_document()).describe_conflicts(version, group, Unit::Scalar)?;
        for (conflict, detail) in group.iter().zip(details) {
            let excerpt = conflict.offset.map(|offset| {
                let (line, column) = locate_offset(&lines, offset);
                Excerpt {
                    line: line.number,
                    column,
                    text: truncate_text(line.text, MAX_PREVIEW_LINE_LENGTH).into_owned(),
                }
            });
            let store = worktree.get_document().get_source();
            let sides = detail.sides.into_iter().map(|side| {
                Ok(Authorship::read(store, side.delta, side.author.clone())?.annotate_value(side))
            });
            report.conflicts.push(ConflictView {
                base: detail.base,
                sides: sides.collect::<Result<_>>()?,
                conflict: conflict.clone(),
                excerpt,
            });
        }
    }
    Ok(report)
}

pub fn print_conflicts(printer: &mut Printer, report: &ConflictReport) -> io::Result<()> {
    for ConflictView {
        conflict,
        excerpt,
        base,
        sides,
    } in &report.conflicts
    {
        let kind = match conflict.kind {
            ConflictKind::Overlap => "overlapping edits",
            ConflictKind::Rename => "competing renames",
            ConflictKind::PathCollision => "path collision",
            ConflictKind::EditRemove => "edited and removed",
            ConflictKind::Binary => "competing binary contents",
        };
        let position = excerpt
            .as_ref()
            .map(|excerpt| format!(":{}:{}", excerpt.line, excerpt.column));
        printer.print_styled(
            Style::Red,
            format!(
                "CONFLICT ({kind}): {}{}",
                conflict.path,
                position.unwrap_or_default()
            ),
        )?;
        if let Some(excerpt) = excerpt {
            printer.print_line(format!("    {}", excerpt.text))?;
        }
        if let Some(base) = base {
            printer.print_line("  base")?;
            print_lines(printer, base)?;
        }
        for Uploaded {
            value: side,
            relayed_by,
            restored_by,
        } in sides
        {
            let authorship = Authorship {
                author: side.author.clone(),
                relayed_by: relayed_by.clone(),
                restored_by: restored_by.clone(),
            };
            let line = side
                .line
                .map(|line| format!(", line {line}"))
                .unwrap_or_default();
            printer.print_line(format!("  {authorship} on {}{line}", side.branch))?;
            print_lines(printer, side.text.as_deref().unwrap_or_default())?;
            let chain = &report.chains[&side.message];
            printer.print_line(format!("  * {}", chain[0].format_summary()))?;
            if let Some(prompt) = chain[1..].last() {
                printer.print_line(format!("    {}", prompt.format_summary()))?;
            }
        }
    }
    Ok(())
}

fn print_lines(printer: &mut Printer, text: &str) -> io::Result<()> {
    let mut lines = text.lines();
    for line in lines.by_ref().take(MAX_PRINTED_LINE_COUNT) {
        printer.print_line(format!(
            "    | {}",
            truncate_text(line, MAX_PREVIEW_LINE_LENGTH)
        ))?;
    }
    lines
        .next()
        .map_or(Ok(()), |_| printer.print_line("    | ..."))
}
