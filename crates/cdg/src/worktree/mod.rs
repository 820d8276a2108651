//! The commands that run in a working directory. They follow git's conventions.

mod arguments;
mod automatic;
mod blame;
mod browser_login;
mod command_worktree;
mod comment;
mod conflicts;
mod diff;
mod export;
mod holds;
mod hook;
mod log;
mod lsp;
mod lsp_diagnostics;
mod mcp;
mod merge;
mod messages;
pub(crate) mod output;
mod patch_output;
mod resume;
mod revert;
mod review;
mod run;
mod setup;
mod show;
mod sources;
mod status;
mod sync;
mod unrecorded;
mod watch;

use std::io::ErrorKind;
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;

use cdg_worktree::{Layout, Worktree};

use self::command_worktree::CommandWorktree;
use self::unrecorded::warn_of_deferred_changes;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save the server and the token for this user
    Login(automatic::LoginArguments),
    /// Record each agent conversation in this repository, in a thread of its own
    Enable(automatic::EnableArguments),
    /// Stop recording agents in this repository
    Disable(output::FormatArguments),
    /// Start a thread from HEAD of this git checkout
    Init(setup::InitArguments),
    /// Download a thread into a directory
    Clone(setup::CloneArguments),
    /// Continue a thread on a new branch, and give its conversation to your agent
    Resume(resume::ResumeArguments),
    /// Install or run the hooks that capture a coding agent's conversation
    #[command(subcommand)]
    Hook(hook::HookCommand),
    /// Record saves, sync, and write remote changes to disk, until interrupted
    Watch(watch::WatchArguments),
    /// Serve an editor over the Language Server Protocol: blame on hover, and exact keystrokes
    Lsp,
    /// Run a command, and link its edits to a message
    Run(run::RunArguments),
    /// Record, upload and download once, and update the files
    Sync(sync::SyncArguments),
    /// Show the thread, unsynced deltas, conflicts, held changes and capture warnings
    Status(status::StatusArguments),
    /// Trace a character, or each line of a file, to the message that caused it
    Blame(blame::BlameArguments),
    /// List messages, newest first, with the files that each changed
    Log(log::LogArguments),
    /// Map the hunks of a pull request to the prompts that wrote them
    Review(review::ReviewArguments),
    /// Serve an agent over the Model Context Protocol: blame, search and transcripts
    Mcp(arguments::TraceArguments),
    /// Show a message with its edits, or a file at a version
    Show(show::ShowArguments),
    /// Show the changes between two versions
    Diff(diff::DiffArguments),
    /// Restore files to an earlier version, as new edits
    Restore(diff::RestoreArguments),
    /// Undo the edits of one prompt, and keep the later ones
    Revert(revert::RevertArguments),
    /// Add a comment to a range of text, or list comments
    Comment(comment::CommentArguments),
    /// Record files that are ignored, or listed as not recorded
    Add(setup::AddArguments),
    /// Create a branch in its own directory, for a subagent
    Fork(setup::ForkArguments),
    /// Make this directory follow another branch, and write its files
    Switch(setup::SwitchArguments),
    /// Merge a branch into this directory's branch
    Merge(merge::MergeArguments),
    /// List conflicts, with the messages behind each side, and held changes
    Conflicts(conflicts::ConflictsArguments),
    /// Accept or drop the held changes of files, and mark their conflicts as resolved
    Resolve(conflicts::ResolveArguments),
    /// Export a version as a git commit or an Agent Trace record
    #[command(subcommand)]
    Export(export::ExportCommand),
}

impl Command {
    /// Returns whether running the command again completes an interrupted run. The others read their
    /// input only once, or repeat their own steps.
    pub fn is_repeatable(&self) -> bool {
        !matches!(
            self,
            Self::Hook(_) | Self::Lsp | Self::Mcp(_) | Self::Run(_) | Self::Watch(_)
        )
    }
}

pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    dispatch_command(command).or_else(|error| match error.downcast_ref::<std::io::Error>() {
        // The reader, such as `head`, has closed the pipe.
        Some(error) if error.kind() == ErrorKind::BrokenPipe => Ok(ExitCode::SUCCESS),
        _ => Err(anyhow::anyhow!(
            output::escape_controls(&format!("{error:#}")).into_owned()
        )),
    })
}

fn dispatch_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Login(arguments) => automatic::run_login(arguments),
        Command::Enable(arguments) => automatic::run_enable(arguments),
        Command::Disable(format) => automatic::run_disable(format),
        Command::Init(arguments) => setup::run_init(arguments),
        Command::Clone(arguments) => setup::run_clone(arguments),
        Command::Resume(arguments) => resume::run_resume(arguments),
        Command::Revert(arguments) => return revert::run_revert(arguments),
        Command::Hook(command) => hook::run_hook(command),
        Command::Watch(arguments) => watch::run_watch(arguments),
        Command::Lsp => lsp::run_language_server(),
        Command::Run(arguments) => return run::run_linked_command(arguments),
        Command::Sync(arguments) => sync::run_sync(&arguments),
        Command::Status(arguments) => status::run_status(arguments),
        Command::Blame(arguments) => blame::run_blame(arguments),
        Command::Log(arguments) => log::run_log(arguments),
        Command::Review(arguments) => review::run_review(arguments),
        Command::Mcp(arguments) => mcp::run_mcp_server(arguments),
        Command::Show(arguments) => show::run_show(arguments),
        Command::Diff(arguments) => diff::run_diff(arguments),
        Command::Restore(arguments) => diff::run_restore(arguments),
        Command::Comment(arguments) => comment::run_comment(arguments),
        Command::Add(arguments) => setup::run_add(arguments),
        Command::Fork(arguments) => setup::run_fork(arguments),
        Command::Switch(arguments) => setup::run_switch(arguments),
        Command::Merge(arguments) => return merge::run_merge(arguments),
        Command::Conflicts(arguments) => conflicts::run_conflicts(arguments),
        Command::Resolve(arguments) => conflicts::run_resolve(arguments),
        Command::Export(command) => export::run_export(command),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn discover_layout() -> cdg_worktree::Result<Layout> {
    Layout::discover(Path::new("."))
}

/// Opens the current working directory and records its pending hooks and disk changes.
fn open_recorded_worktree() -> cdg_worktree::Result<CommandWorktree> {
    let mut worktree = Worktree::open(discover_layout()?)?;
    worktree.record_deferred_changes()?;
    warn_of_deferred_changes(&worktree);
    Ok(worktree.into())
}

/// For commands that only read: runs `record` first, unless a full disk prevents that.
fn open_worktree_for_reading(
    record: fn(&mut Worktree) -> cdg_worktree::Result<Vec<String>>,
) -> cdg_worktree::Result<CommandWorktree> {
    let mut worktree = Worktree::open_for_reading(discover_layout()?)?;
    match record(&mut worktree) {
        Err(error) if error.is_disk_full() => {
            let warning =
                "warning: the disk is full, so the latest changes are neither recorded nor shown";
            writeln!(std::io::stderr(), "{warning}").ok();
            Ok(worktree.into())
        }
        result => {
            result?;
            warn_of_deferred_changes(&worktree);
            Ok(worktree.into())
        }
    }
}

/// For commands that need not see the latest disk change: leaves one in the spool while a running
/// tool call may still claim it.
fn open_settled_worktree() -> cdg_worktree::Result<CommandWorktree> {
    let mut worktree = Worktree::open(discover_layout()?)?;
    worktree.record_settled_changes()?;
    Ok(worktree.into())
}
