//! `cdg revert`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use cdg_api::message_threads::read_other_thread;
use cdg_api::patch::build_state_patch;
use cdg_api::revisions::PathFilter;
use cdg_graph::DeltaId;
use cdg_worktree::revert::{MessageEdits, RevertNote};
use serde_json::json;

use super::output::{FormatArguments, format_count};
use super::patch_output::print_patch;
use super::sync::print_checkout;

#[derive(clap::Args)]
pub struct RevertArguments {
    /// The ID of a prompt or of another message, as `cdg log` and `cdg blame` print it
    message: String,
    /// Undo only its edits of these files and directories
    paths: Vec<PathBuf>,
    /// The thread to download the message from, if no thread of this repository has it
    #[arg(long, value_name = "PROJECT/NAME")]
    thread: Option<String>,
    /// Take MESSAGE for the ID of a save, as a REPLACED notice prints it, and undo only that save
    #[arg(long, conflicts_with = "thread")]
    save: bool,
    /// Print the patch, and change nothing
    #[arg(short = 'n', long)]
    dry_run: bool,
    #[command(flatten)]
    format: FormatArguments,
}

fn format_note(kind: &str, note: &RevertNote) -> String {
    let line = note
        .line
        .map_or_else(String::new, |line| format!(":{line}"));
    format!("{kind}: {}{line}: {}", note.path, note.reason)
}

pub fn run_revert(arguments: RevertArguments) -> Result<ExitCode> {
    let id: DeltaId = (arguments.message.parse().ok()).with_context(|| {
        format!(
            "expected a message ID from `cdg log`, not {:?}",
            arguments.message
        )
    })?;
    let mut worktree = super::open_recorded_worktree()?;
    anyhow::ensure!(
        worktree.get_deferred_paths().is_empty(),
        "nothing is reverted, because the prompt may have made a change that is not recorded yet"
    );
    let (filter, version) = (
        PathFilter::new(&worktree, &arguments.paths)?,
        worktree.get_worktree_version()?,
    );
    let edits = match worktree.get_document().get_graph().contains(id) {
        _ if arguments.save => {
            MessageEdits::read_replacement(worktree.get_document(), &version, id)?.with_context(
                || format!("{id} is no save on this branch that has replaced content"),
            )?
        }
        true => MessageEdits::read(worktree.get_document(), &version, id)?,
        false => read_other_thread(
            Some(&worktree.get_layout().clone()),
            id,
            arguments.thread.as_deref(),
            |document| {
                Ok(MessageEdits::read_other_thread(
                    document,
                    id,
                    &mut worktree,
                )?)
            },
        )?,
    };
    let MessageEdits {
        message, thread, ..
    } = &edits;
    let plan = worktree.plan_revert(&edits, &filter.prefixes)?;
    ensure!(
        edits.has_confirmed_edit() || !plan.is_empty(),
        "message {message} has changed no file on this branch{}",
        String::from_iter(
            (plan.warnings.iter()).map(|note| format!("; {}", format_note("warning", note)))
        )
    );
    let patches = Vec::from_iter(plan.list_changes().filter_map(build_state_patch));
    let has_conflicts = !plan.conflicts.is_empty();
    ensure!(
        has_conflicts
            || !plan.is_empty()
            || !plan.warnings.is_empty()
            || arguments.paths.is_empty(),
        "message {message} has changed no file in these paths"
    );
    let (mut new_message, mut report) = (None, None);
    if !(arguments.dry_run || has_conflicts || plan.is_empty()) {
        new_message = worktree.apply_revert(&plan, &edits)?;
        report = Some(worktree.update_files()?);
    }
    if arguments.save && !(arguments.dry_run || has_conflicts) {
        worktree.dismiss_replacements(id, &filter.prefixes)?;
    }
    let result = json!({
        "reverted": message, "thread": thread, "message": new_message, "files": patches,
        "conflicts": plan.conflicts, "warnings": plan.warnings, "checkout": report,
    });
    arguments.format.print_result(&result, |printer| {
        if arguments.dry_run && !has_conflicts {
            (patches.iter()).try_for_each(|patch| print_patch(printer, patch))?;
        }
        for (kind, notes) in [("warning", &plan.warnings), ("conflict", &plan.conflicts)] {
            (notes.iter()).try_for_each(|note| printer.print_line(format_note(kind, note)))?;
        }
        match &report {
            Some(report) => {
                let files = format_count(patches.len(), "file");
                let advice = new_message.map(|id| format!("; `cdg revert {id}` undoes that"));
                printer.print_line(format!("Reverted {files}{}.", advice.unwrap_or_default()))?;
                print_checkout(printer, report)
            }
            _ if has_conflicts => printer.print_line(
                "Nothing was changed. Revert the later edits first, or name the other files.",
            ),
            _ if patches.is_empty() => printer.print_line("Nothing to revert."),
            _ => Ok(()),
        }
    })?;
    Ok(if has_conflicts {
        ExitCode::FAILURE
    } else {
        ExitCode::SUCCESS
    })
}
