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

use super::browser_login::{correct_scheme, receive_token};
use super::output::FormatArguments;

const LOGIN_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct LoginArguments {
    /// Comma-separated HOST:PORT of any nodes. The token is read from CDG_TOKEN, or else from standard input
    #[arg(long, env = "CDG_SERVER")]
    server: Option<String>,
    /// Sign on with the cluster's identity provider, in a browser
    #[arg(long)]
    oidc: bool,
    /// With --oidc: print the URL for a browser on any machine, and read the token that its page shows
    #[arg(long, requires = "oidc")]
    no_browser: bool,
    /// With --oidc: the URL of the cluster's viewer [default: that of the first server]
    #[arg(long, env = "CDG_WEB_URL", value_name = "URL")]
    web_url: Option<String>,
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
    let token = match (arguments.oidc, std::env::var("CDG_TOKEN")) {
        (true, _) => sign_on(&servers, arguments.web_url, arguments.no_browser)?,
        (false, Ok(token)) if !token.is_empty() => token,
        _ => read_token()?,
    };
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

fn sign_on(servers: &str, web_url: Option<String>, is_remote_browser: bool) -> Result<String> {
    let config = ServerConfig::new(servers, "").apply_environment()?;
    let ingress_url = (config.servers.iter()).find(|server| server.contains("://"));
    let ingress_url = ingress_url.map(|url| url.trim_end_matches("/sync").to_owned());
    let url = (web_url
        .or_else(|| cdg_api::links::find_cluster_viewer_url(&config).map(correct_scheme))
        .or(ingress_url))
    .with_context(|| {
        format!("expected HOST:PORT or an ingress URL as the server, not {servers:?}")
    })?;
    let url = url.trim_end_matches('/');
    ensure!(
        url.starts_with("https://") || url.starts_with("http://"),
        "the viewer's URL {url:?} must start with https:// or http://"
    );
    if std::env::var_os("CDG_TOKEN").is_some_and(|token| !token.is_empty()) {
        eprintln!("warning: CDG_TOKEN is set, and commands will use it instead of this login");
    }
    if !is_remote_browser {
        return receive_token(url);
    }
    eprintln!(
        "Open this URL in any browser, and paste the token that it shows.\n{url}/sign-on/begin"
    );
    read_token()
}

fn read_token() -> Result<String> {
    let token = match std::io::stdin().is_terminal() {
        true => rpassword::prompt_password("Token: "),
        false => std::io::read_to_string(std::io::stdin()),
    };
    token.context("cannot read the token")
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
