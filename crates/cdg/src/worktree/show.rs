//! `cdg show`: a message with the edits that it caused, or a file at a version.

use std::path::Path;

use anyhow::{Context, Result};
use cdg_api::history::list_edits;
use cdg_api::message_threads::read_other_thread;
use cdg_api::messages::MessageView;
use cdg_api::revisions::resolve_revision;
use cdg_client::Document;
use cdg_client::sync::ServerConfig;
use cdg_delta::Certainty;
use cdg_graph::{DeltaId, Frontier};
use cdg_web::Link;
use cdg_worktree::{Layout, PendingInputs, Worktree};
use serde_json::json;

use super::arguments::LinkArguments;
use super::messages::print_message;
use super::output::{FormatArguments, Style};
use super::patch_output::print_patch;

#[derive(clap::Args)]
pub struct ShowArguments {
    /// A message or delta ID, or REVISION:PATH for a file
    #[arg(default_value = "HEAD")]
    object: String,
    /// The thread to download the ID from, if no thread of this repository has it
    #[arg(long, value_name = "PROJECT/NAME")]
    thread: Option<String>,
    #[command(flatten)]
    links: LinkArguments,
    #[command(flatten)]
    format: FormatArguments,
}

pub fn run_show(arguments: ShowArguments) -> Result<()> {
    let object = &arguments.object;
    let (id, thread) = (object.parse::<DeltaId>().ok(), arguments.thread.as_deref());
    let show_other = |layout: Option<&Layout>, id| {
        // `cdg web` cannot show a thread that is not on this disk.
        let config = thread.and_then(|_| ServerConfig::from_environment(None).ok());
        read_other_thread(layout, id, thread, |document| {
            show_message(
                document,
                &PendingInputs::default(),
                id,
                &arguments,
                config.as_ref(),
            )
        })
    };
    let mut worktree = match (
        super::open_worktree_for_reading(Worktree::record_settled_changes),
        id,
    ) {
        (Err(cdg_worktree::Error::NotInitialized(_)), Some(id)) if thread.is_some() => {
            return show_other(None, id);
        }
        (result, _) => result?,
    };
    // A delta ID, a branch name and a path can each contain a colon.
    for (index, _) in object.match_indices(':') {
        if let Ok(version) = resolve_revision(&mut worktree, &object[..index]) {
            return show_file(
                &mut worktree,
                &version,
                &object[index + 1..],
                arguments.format,
            );
        }
    }
    let version = match (resolve_revision(&mut worktree, object), id) {
        (Err(_), Some(id)) => return show_other(Some(worktree.get_layout()), id),
        (result, _) => result?,
    };
    let (delta, inputs) = (
        *version.last().context("the thread has no deltas")?,
        worktree.list_pending_inputs()?,
    );
    show_message(worktree.get_document(), &inputs, delta, &arguments, None)
}

fn show_message(
    document: &mut Document,
    inputs: &PendingInputs,
    delta: DeltaId,
    arguments: &ShowArguments,
    config: Option<&ServerConfig>,
) -> Result<()> {
    let (message, ..) = document.get_cause(delta)?;
    let edits = list_edits(document, message)?;
    let messages = MessageView::read_chain(document, inputs, message)?;
    let link = Link {
        thread: Some(document.get_source().get_thread()),
        message: Some(message),
        ..Link::default()
    };
    let link = link.format_url(&arguments.links.get_web_url(config));
    arguments.format.print_result(
        &json!({ "messages": messages, "edits": edits, "link": link }),
        |printer| {
            print_message(printer, &messages[0], true)?;
            printer.print_line("")?;
            for parent in &messages[1..] {
                printer.print_line(format!("Parent: {}", parent.format_summary()))?;
            }
            printer.print_line(format!("Link:   {link}"))?;
            for edit in &edits {
                printer.print_line("")?;
                if edit.message != message {
                    printer
                        .print_styled(Style::Yellow, format!("through message {}", edit.message))?;
                }
                match edit.certainty {
                    Certainty::Exact => {}
                    Certainty::Inferred => {
                        printer.print_styled(Style::Yellow, "the cause is inferred")?
                    }
                    Certainty::Unknown => {
                        printer.print_styled(Style::Yellow, "the cause is unknown")?
                    }
                }
                edit.files
                    .iter()
                    .try_for_each(|patch| print_patch(printer, patch))?;
            }
            Ok(())
        },
    )
}

/// As in git, `path` is relative to the root unless it starts with `./` or `../`.
fn show_file(
    worktree: &mut Worktree,
    version: &Frontier,
    path: &str,
    format: FormatArguments,
) -> Result<()> {
    let mut path = path.to_owned();
    if path.starts_with("./") || path.starts_with("../") {
        path = worktree.get_layout().get_thread_path(Path::new(&path))?;
    }
    let bytes = worktree.get_document().read_file_bytes(version, &path)?;
    let result =
        json!({ "path": path, "version": version, "text": std::str::from_utf8(&bytes).ok() });
    format.print_result(&result, |printer| {
        printer.print_content(Style::Plain, &bytes)
    })
}
