//! `cdg export`.

use std::path::PathBuf;

use anyhow::Result;
use cdg_api::blame::fetch_role_chains;
use cdg_api::messages::truncate_text;
use cdg_api::revisions::resolve_revision;
use cdg_delta::{Operation, Role};
use cdg_graph::Frontier;
use cdg_web::Link;
use cdg_worktree::{
    Worktree, build_agent_trace, export_commit, find_start_record, read_with_transcripts,
};
use serde_json::json;

use super::arguments::LinkArguments;
use super::holds::warn_of_omitted_holds;
use super::output::FormatArguments;

const MAX_SUBJECT_LENGTH: usize = 69;
/// Each link of an agent trace repeats the version. With more tips, links name only their message.
const MAX_LINKED_TIP_COUNT: usize = 32;

#[derive(clap::Subcommand)]
pub enum ExportCommand {
    /// Commit a version to a git branch, without changing HEAD, the index or any file
    Git(GitArguments),
    /// Print an Agent Trace 0.1.0 record, which links each changed line to its conversation
    AgentTrace(TraceArguments),
}

#[derive(clap::Args)]
pub struct GitArguments {
    /// The version to export
    #[arg(default_value = "HEAD")]
    revision: String,
    /// The git branch to create or extend [default: cdg/THREAD]
    #[arg(short, long)]
    branch: Option<String>,
    /// The commit message [default: the first prompt]
    #[arg(short, long)]
    message: Option<String>,
    /// The top-level directory of the git checkout [default: this working directory]
    #[arg(long, value_name = "DIRECTORY")]
    repository: Option<PathBuf>,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Args)]
pub struct TraceArguments {
    /// The version to export
    #[arg(default_value = "HEAD")]
    revision: String,
    /// The hash of the git commit that holds this version, for the record's `vcs` field
    #[arg(long)]
    commit: Option<String>,
    #[command(flatten)]
    links: LinkArguments,
    /// The output is always JSON
    #[arg(long = "json")]
    _json: bool,
}

pub fn run_export(command: ExportCommand) -> Result<()> {
    let mut worktree = super::open_recorded_worktree()?;
    let thread = worktree.get_layout().get_thread().to_owned();
    match command {
        ExportCommand::Git(arguments) => {
            let version = resolve_revision(&mut worktree, &arguments.revision)?;
            warn_of_omitted_holds(&mut worktree, &version, "the commit omits")?;
            let description = match arguments.message {
                Some(message) => message,
                None => find_first_prompt(&mut worktree, &version)?
                    .unwrap_or(format!("Export thread {thread}")),
            };
            let branch = arguments.branch.unwrap_or(format!("cdg/{thread}"));
            let root = arguments
                .repository
                .unwrap_or(worktree.get_layout().get_root().to_owned());
            let export = export_commit(&mut worktree, &version, &root, &branch, &description)?;
            for path in &export.ignored_paths {
                eprintln!(
                    "warning: {path:?} is not exported, because git ignores it; `git add -f` includes it"
                );
            }
            for path in &export.submodule_paths {
                eprintln!(
                    "warning: {path:?} is not exported, because it is in a submodule; commit it there"
                );
            }
            let commit = export.commit;
            let result = json!({ "commit": commit, "branch": branch, "version": version });
            arguments.format.print_result(&result, |printer| {
                printer.print_line(format!("Created commit {commit} on branch {branch}."))
            })
        }
        ExportCommand::AgentTrace(arguments) => {
            let version = resolve_revision(&mut worktree, &arguments.revision)?;
            let web_url = arguments.links.get_web_url(None);
            let is_linked = version.len() <= MAX_LINKED_TIP_COUNT;
            let own_link = Link {
                thread: Some(&thread),
                version: if is_linked { &version } else { &[] },
                ..Link::default()
            };
            let own_url = own_link.format_url(&web_url);
            let format_url = |message_thread: &str, message| {
                if message_thread == thread {
                    return format!("{own_url}&message={message}");
                }
                let link = Link {
                    thread: Some(message_thread),
                    message: Some(message),
                    ..Link::default()
                };
                link.format_url(&web_url)
            };
            let record = build_agent_trace(
                &mut worktree,
                &version,
                arguments.commit.as_deref(),
                &format_url,
                &|keys| fetch_role_chains(keys, &super::output::print_warning),
            )?;
            FormatArguments { json: true }.print_result(&record, |_| Ok(()))
        }
    }
}

/// Returns the first line of the first prompt, as a commit subject. The prompts that a git worktree
/// started with belong to earlier commits.
fn find_first_prompt(worktree: &mut Worktree, version: &Frontier) -> Result<Option<String>> {
    let document = worktree.get_document();
    let start = find_start_record(document, version)?.map(|start| start.delta);
    for id in document.list_message_ids(version)? {
        if document.contains_version(start.as_slice(), &[id])? {
            continue;
        }
        if let Operation::Message {
            role: Role::User, ..
        } = document.get_run_structure(id)?.operation
        {
            let text = read_with_transcripts(document, |document| document.get_message(id))?.text;
            return Ok(text
                .trim()
                .lines()
                .next()
                .map(|line| truncate_text(line, MAX_SUBJECT_LENGTH).into_owned()));
        }
    }
    Ok(None)
}
