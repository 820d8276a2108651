//! `cdg login`, `cdg enable` and `cdg disable`.

use std::io::IsTerminal;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cdg_client::Login;
use cdg_client::sync::{RequestClient, ServerConfig};
use cdg_worktree::agents::Agent;
use cdg_worktree::{disable_repository, enable_repository};
use serde_json::json;

use super::output::FormatArguments;

const LOGIN_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct LoginArguments {
    /// Comma-separated HOST:PORT of any nodes. The token is read from CDG_TOKEN, or else from standard input
    #[arg(long, env = "CDG_SERVER")]
    server: Option<String>,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(clap::Args)]
pub struct EnableArguments {
    /// The project of the new threads [default: the name of the `origin` remote]
    #[arg(long, env = "CDG_PROJECT")]
    project: Option<String>,
    /// The watcher exits after this many seconds with nothing to record or upload
    #[arg(long, default_value_t = 600, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    idle_timeout: u64,
    #[command(flatten)]
    format: FormatArguments,
}

pub fn run_login(arguments: LoginArguments) -> Result<()> {
    let servers = arguments
        .server
        .or_else(|| Some(Login::load().ok()??.servers));
    let servers = servers.context("no server is given: set CDG_SERVER or pass --server")?;
    let token = read_token().context("cannot read the token")?;
    ensure!(
        !token.trim().is_empty(),
        "no token is given: set CDG_TOKEN or write it to standard input"
    );
    let config = ServerConfig::new(&servers, &token).apply_environment()?;
    RequestClient::new(config.clone(), LOGIN_TIMEOUT)?
        .list_threads("", 1)
        .context("cannot log in")?;
    let login = Login {
        servers,
        token: config.token,
        ca_file: config.ca_file.map(std::path::absolute).transpose()?,
        is_plaintext: config.is_plaintext,
    };
    let path = Login::get_path()?;
    login
        .save()
        .with_context(|| format!("cannot write {path:?}"))?;
    let result = json!({ "server": login.servers, "path": path.to_string_lossy() });
    arguments.format.print_result(&result, |printer| {
        printer.print_line(format!(
            "Logged in to {}. The token is in {}.",
            login.servers,
            path.display()
        ))
    })
}

fn read_token() -> std::io::Result<String> {
    match std::env::var("CDG_TOKEN") {
        Ok(token) if !token.is_empty() => Ok(token),
        _ if std::io::stdin().is_terminal() => rpassword::prompt_password("Token: "),
        _ => std::io::read_to_string(std::io::stdin()),
    }
}

pub fn run_enable(arguments: EnableArguments) -> Result<()> {
    let program = cdg_worktree::hooks::find_program_path()?;
    let project = enable_repository(
        Path::new("."),
        arguments.project,
        arguments.idle_timeout,
        &program,
    )?;
    arguments
        .format
        .print_result(&json!({ "project": project }), |printer| {
            printer.print_line(format!(
                "Each new agent conversation in this repository gets a thread in project {project}."
            ))?;
            (Agent::ALL.iter())
                .filter_map(|agent| agent.get_installation().activation_advice)
                .try_for_each(|advice| printer.print_line(advice))?;
            if !matches!(Login::load(), Ok(Some(_))) {
                printer.print_line("Run `cdg login` to have the threads uploaded.")?;
            }
            Ok(())
        })
}

pub fn run_disable(format: FormatArguments) -> Result<()> {
    disable_repository(Path::new("."))?;
    format.print_result(&json!({}), |printer| {
        printer.print_line(
            "Agents in this repository are no longer recorded. `cdg sync` uploads what remains.",
        )
    })
}
