//! `cdg sign-on`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cdg_server::sign_on::{SignOnSettings, check_provider};
use cdg_wire::AccessRole;
use serde_json::json;

use super::connection::ConnectionArguments;
use super::table::print_table;
use super::token::parse_project_role;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Set the OpenID Connect provider and the roles of its groups. It replaces all earlier settings
    Enable(Box<EnableArguments>),
    /// Print the settings, without the client secret
    Show,
    /// Remove the provider, and revoke the tokens of all sign-ons
    Disable,
}

#[derive(clap::Args)]
struct EnableArguments {
    /// The provider's issuer URL, exactly as in its ID tokens
    #[arg(long, value_name = "URL")]
    issuer: String,
    #[arg(long)]
    client_id: String,
    /// A file with the client secret. A public client has none
    #[arg(long, value_name = "FILE")]
    client_secret_file: Option<PathBuf>,
    /// PEM certificates to trust for the provider, instead of the system's roots
    #[arg(long, value_name = "FILE")]
    provider_ca_file: Option<PathBuf>,
    /// The URL at which browsers reach the viewer. The redirect URI is URL/sign-on/callback
    #[arg(long, value_name = "URL")]
    viewer_url: String,
    /// A role of a group's members; the group '*' has every user. May be repeated
    #[arg(long = "role", value_name = "GROUP:PROJECT=ROLE", required = true, value_parser = parse_group_role)]
    roles: Vec<(String, String, AccessRole)>,
    /// The claim with the user's name
    #[arg(long, default_value = "email")]
    user_claim: String,
    /// The claim with the user's groups
    #[arg(long, default_value = "groups")]
    groups_claim: String,
    /// A scope to request besides openid, email, profile and groups; may be repeated
    #[arg(long = "scope")]
    scopes: Vec<String>,
    /// The lifetime of each sign-on's token
    #[arg(long, default_value = "24h", value_parser = humantime::parse_duration)]
    expires_in: Duration,
}

pub fn run_sign_on_command(arguments: Arguments) -> Result<()> {
    let mut client = arguments.connection.create_admin_client()?;
    let settings = match arguments.command {
        Command::Enable(options) => {
            let mut settings = options.into_settings()?;
            check_provider(&settings)?;
            // Only `cdg token enable --all` ends the suspension of a restore.
            let previous = client.read_sign_on_settings()?;
            settings.is_suspended = previous.is_some_and(|previous| previous.is_suspended);
            client.write_sign_on_settings(Some(settings.clone()))?;
            Some(settings)
        }
        Command::Show => client.read_sign_on_settings()?,
        Command::Disable => {
            client.write_sign_on_settings(None)?;
            let records = client.list_tokens()?.into_iter();
            client.revoke_tokens(&Vec::from_iter(
                records.filter_map(|record| record.is_sign_on.then_some(record.hash)),
            ))?;
            None
        }
    };
    print_settings(settings, arguments.json)
}

impl EnableArguments {
    fn into_settings(self) -> Result<SignOnSettings> {
        ensure!(
            self.expires_in.as_secs() > 0,
            "--expires-in must be at least 1s"
        );
        ensure!(
            !self.viewer_url.contains('?'),
            "--viewer-url must have no query"
        );
        let read_file = |path: &Path| -> Result<String> {
            let text =
                std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
            let text = text.trim_start_matches('\u{feff}').trim();
            ensure!(!text.is_empty(), "{path:?} is empty");
            Ok(text.to_owned())
        };
        let mut group_roles = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (group, project, role) in self.roles {
            group_roles.entry(group).or_default().insert(project, role);
        }
        Ok(SignOnSettings {
            is_suspended: false,
            issuer: self.issuer,
            client_id: self.client_id,
            client_secret: self
                .client_secret_file
                .as_deref()
                .map(read_file)
                .transpose()?,
            ca_certificates: self
                .provider_ca_file
                .as_deref()
                .map(read_file)
                .transpose()?,
            viewer_url: self.viewer_url.trim_end_matches('/').to_owned(),
            scopes: self.scopes,
            user_claim: self.user_claim,
            groups_claim: self.groups_claim,
            group_roles,
            lifetime_s: self.expires_in.as_secs(),
        })
    }
}

fn print_settings(settings: Option<SignOnSettings>, is_json: bool) -> Result<()> {
    let Some(settings) = settings else {
        match is_json {
            true => println!("{}", json!({"enabled": false})),
            false => println!("Sign-on is off."),
        }
        return Ok(());
    };
    if is_json {
        let description = json!({
            "enabled": true,
            "issuer": settings.issuer,
            "client_id": settings.client_id,
            "redirect_uri": settings.get_redirect_uri(),
            "scopes": settings.scopes,
            "user_claim": settings.user_claim,
            "groups_claim": settings.groups_claim,
            "roles": settings.group_roles,
            "lifetime_s": settings.lifetime_s,
        });
        println!("{description}");
        return Ok(());
    }
    let lifetime = humantime::format_duration(Duration::from_secs(settings.lifetime_s));
    let rows = [
        ("redirect URI", settings.get_redirect_uri()),
        ("issuer", settings.issuer),
        ("client ID", settings.client_id),
        ("user claim", settings.user_claim),
        ("groups claim", settings.groups_claim),
        ("lifetime", lifetime.to_string()),
    ];
    let scopes = settings.scopes.into_iter().map(|scope| ("scope", scope));
    let roles = settings.group_roles.iter().flat_map(|(group, roles)| {
        (roles.iter()).map(move |(project, role)| ("role", format!("{group}:{project}={role}")))
    });
    let rows = rows.into_iter().chain(scopes).chain(roles);
    Ok(print_table(
        ["SETTING", "VALUE"],
        rows.map(|(name, value)| [name.to_owned(), value]),
    )?)
}

fn parse_group_role(text: &str) -> Result<(String, String, AccessRole)> {
    let parts = text.rsplit_once(':').filter(|(group, _)| !group.is_empty());
    let (group, project_role) = parts.context("expected GROUP:PROJECT=ROLE")?;
    let (project, role) = parse_project_role(project_role)?;
    Ok((group.to_owned(), project, role))
}
