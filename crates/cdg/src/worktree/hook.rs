//! `cdg hook`.

use std::io::{Read, Write};

use anyhow::{Context, Result};
use cdg_worktree::agents::Agent;
use cdg_worktree::hooks::{USER_HOOK_OPTION, handle_hook, install_hooks, uninstall_hooks};
use serde_json::json;

use super::output::FormatArguments;

#[derive(clap::Subcommand)]
pub enum HookCommand {
    /// Add the hooks to this project's agent settings
    Install(InstallArguments),
    /// Remove the hooks from this project's agent settings
    Uninstall(InstallArguments),
    /// Capture one Claude Code hook payload from standard input
    Claude(CaptureArguments),
    /// Capture one Codex hook payload from standard input
    Codex(CaptureArguments),
    /// Capture one Copilot CLI hook payload from standard input
    Copilot(CaptureArguments),
    /// Capture one Gemini CLI hook payload from standard input
    Gemini(CaptureArguments),
    /// Capture one event of cdg's OpenCode plugin from standard input
    Opencode(CaptureArguments),
    /// Capture one event of any agent, in cdg's neutral format, from standard input
    Generic(CaptureArguments),
}

#[derive(clap::Args)]
pub struct InstallArguments {
    /// The agent [default: claude, codex, and each other one that has a user directory]
    #[arg(value_parser = Agent::ALL.map(Agent::get_name))]
    agent: Option<String>,
    #[command(flatten)]
    format: FormatArguments,
}

// A usage error exits with status 2, which would make the agent reject the prompt or tool call.
#[derive(clap::Args)]
pub struct CaptureArguments {
    #[arg(hide = true, allow_hyphen_values = true)]
    options: Vec<std::ffi::OsString>,
}

pub fn run_hook(command: HookCommand) -> Result<()> {
    let (agent, arguments) = match command {
        HookCommand::Install(arguments) => return update_settings(&arguments, true),
        HookCommand::Uninstall(arguments) => return update_settings(&arguments, false),
        HookCommand::Claude(arguments) => (Agent::Claude, arguments),
        HookCommand::Codex(arguments) => (Agent::Codex, arguments),
        HookCommand::Copilot(arguments) => (Agent::Copilot, arguments),
        HookCommand::Gemini(arguments) => (Agent::Gemini, arguments),
        HookCommand::Opencode(arguments) => (Agent::OpenCode, arguments),
        HookCommand::Generic(arguments) => (Agent::Generic, arguments),
    };
    let mut input = Vec::new();
    // After a failed read, the truncated payload is reported as invalid.
    std::io::stdin().read_to_end(&mut input).ok();
    let is_user_hook = arguments.options.contains(&USER_HOOK_OPTION.into());
    if let Some(output) = handle_hook(agent, is_user_hook, &input).context("the cdg hook failed")? {
        writeln!(std::io::stdout(), "{output}")?;
    }
    Ok(())
}

fn update_settings(arguments: &InstallArguments, should_install: bool) -> Result<()> {
    let layout = super::discover_layout()?;
    if should_install {
        layout.resume_hooks()?;
    }
    let program = cdg_worktree::hooks::find_program_path()?;
    let (mut paths, mut lines) = (Vec::new(), Vec::new());
    for agent in Agent::ALL {
        let name = agent.get_name();
        let is_selected = match &arguments.agent {
            Some(selected) => selected == name,
            None => {
                let path = layout
                    .get_root()
                    .join(agent.get_installation().project_settings_path);
                Agent::list_defaults().any(|default| default == agent)
                    || (!should_install && path.exists())
            }
        };
        if !is_selected {
            continue;
        }
        let (path, action) = match should_install {
            true => (
                install_hooks(layout.get_root(), agent, &program)?,
                "Installed",
            ),
            false => (uninstall_hooks(layout.get_root(), agent)?, "Uninstalled"),
        };
        lines.push(format!("{action} the {name} hooks in {}", path.display()));
        let advice = agent.get_installation().activation_advice;
        lines.extend(advice.filter(|_| should_install).map(str::to_owned));
        paths.push(path.display().to_string());
    }
    let result = json!({ "paths": paths });
    arguments.format.print_result(&result, |printer| {
        lines.iter().try_for_each(|line| printer.print_line(line))
    })
}
