//! `cdg resume`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cdg_client::sync::Until;
use cdg_worktree::agents::Agent;
use cdg_worktree::hooks::{find_program_path, install_hooks};
use cdg_worktree::resume_thread;
use serde_json::json;

use super::output::{FormatArguments, print_warning};
use super::sync::{TransferArguments, print_checkout};

#[derive(clap::Args)]
pub struct ResumeArguments {
    /// PROJECT/NAME
    thread: String,
    /// An empty directory, or a git checkout of the thread's first commit [default: NAME]
    directory: Option<PathBuf>,
    /// The branch to continue [default: the one with the work of its author's latest prompt]
    #[arg(long, value_name = "BRANCH")]
    from: Option<String>,
    /// The new branch [default: your name and a random suffix]
    #[arg(short, long)]
    branch: Option<String>,
    #[command(flatten)]
    transfer: TransferArguments,
    #[command(flatten)]
    format: FormatArguments,
}

pub fn run_resume(arguments: ResumeArguments) -> Result<()> {
    let ResumeArguments {
        thread,
        from,
        transfer,
        ..
    } = &arguments;
    let default_directory = Path::new(thread).file_name().map(PathBuf::from);
    let directory = (arguments.directory.clone().or(default_directory))
        .context("the thread name gives no directory name; pass one")?;
    let run_transfer = |store: &_| {
        transfer
            .start_transfer(store, false)?
            .wait_until(Until::Complete)
    };
    // Until the setup is finished, the command can be repeated.
    let branches = [from.as_deref(), arguments.branch.as_deref()];
    let (mut worktree, report, from) = resume_thread(&directory, thread, branches, run_transfer)?;
    let (root, program) = (
        worktree.get_layout().get_root().to_owned(),
        find_program_path()?,
    );
    for agent in Agent::list_defaults() {
        // The thread may have settings of its own, which the other agents do not need.
        if let Err(error) = install_hooks(&root, agent, &program) {
            print_warning(&format!(
                "cannot install the {} hooks: {}",
                agent.get_name(),
                error.format_chain()
            ));
        }
    }
    let branch = worktree.get_branch().to_owned();
    worktree.save_snapshots()?;
    worktree.finish_setup()?;
    let result = json!({
        "thread": thread, "branch": branch, "directory": root.to_string_lossy(), "version": worktree.get_head()?, "checkout": report,
    });
    arguments.format.print_result(&result, |printer| {
        printer.print_line(format!("Forked branch {branch} from {from} of {thread} into {}.", root.display()))?;
        print_checkout(printer, &report)?;
        printer.print_line("Start an agent there: it receives the conversation with your first prompt. `cdg sync` shares the branch.")
    })
}
