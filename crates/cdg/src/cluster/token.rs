//! `cdg token`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cdg_server::admin::AdminClient;
use cdg_server::tokens::TokenRecord;
use cdg_wire::{AccessRole, Identity, ThreadName, is_same_user};
use serde_json::{Value, json};

use super::connection::ConnectionArguments;
use super::table::{format_time, print_table};

const MAX_USER_BYTES: usize = 255;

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
    /// Print a new token. It cannot be shown again
    Create {
        /// The name recorded as the uploader of this token's deltas
        #[arg(long, value_parser = parse_user)]
        user: String,
        /// A role (read, write or admin) on a project, or on all projects with '*'; may be repeated
        #[arg(long = "role", value_name = "PROJECT=ROLE", required = true, value_parser = parse_project_role)]
        roles: Vec<(String, AccessRole)>,
        /// The lifetime, such as 12h or 30d
        #[arg(long, default_value = "90d", value_parser = humantime::parse_duration)]
        expires_in: Duration,
        /// Create a token that is valid until it is revoked
        #[arg(long, conflicts_with = "expires_in")]
        no_expiry: bool,
    },
    /// Print a token for one thread, as for a sandbox. It cannot redact, and ends with the current token
    Delegate {
        #[arg(long, value_name = "PROJECT/NAME")]
        thread: ThreadName,
        /// read or write
        #[arg(long, default_value = "write")]
        role: AccessRole,
        /// The lifetime, such as 30m or 12h
        #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
        expires_in: Duration,
    },
    /// List the tokens that have not been revoked
    List,
    /// End the suspension of a token by a restore
    Enable {
        /// The ID shown by `cdg token list`
        #[arg(required_unless_present = "all")]
        id: Option<String>,
        /// Enable all users' tokens and sign-on, once the erasures since the backup have been repeated
        #[arg(long, conflicts_with = "id")]
        all: bool,
    },
    /// Revoke tokens and close their connections
    Revoke {
        /// The ID shown by `cdg token list`
        #[arg(required_unless_present = "user")]
        id: Option<String>,
        /// Revoke every token of this user. An email address matches in any letter case
        #[arg(long, conflicts_with = "id")]
        user: Option<String>,
    },
}

pub fn run_token_command(arguments: Arguments) -> Result<()> {
    let mut client = arguments.connection.create_admin_client()?;
    match arguments.command {
        Command::Create {
            user,
            roles,
            expires_in,
            no_expiry,
        } => {
            let identity = Identity {
                user: user.into(),
                roles: roles.into_iter().collect(),
            };
            let (token, record) =
                client.create_token(identity, (!no_expiry).then_some(expires_in))?;
            if arguments.json {
                let mut description = describe_token(&record);
                description["token"] = token.into();
                println!("{description}");
            } else {
                println!("{token}");
            }
            Ok(())
        }
        Command::Delegate {
            thread,
            role,
            expires_in,
        } => {
            ensure!(!expires_in.is_zero(), "--expires-in must be above zero");
            let parent = arguments.connection.load_config()?.token;
            let delegated = client.delegate_token(&parent, &thread, role, expires_in)?;
            match arguments.json {
                true => println!("{}", json!(delegated)),
                false => println!("{}", delegated.token),
            }
            Ok(())
        }
        Command::List => print_tokens(client.list_tokens()?, arguments.json),
        Command::Enable { id: None, .. } => {
            print_tokens(client.enable_all_tokens()?, arguments.json)
        }
        Command::Enable { id: Some(id), .. } => {
            let record = client
                .list_tokens()?
                .into_iter()
                .find(|record| record.hash.get_id() == id);
            let record =
                record.with_context(|| format!("no token matches {id:?}; see `cdg token list`"))?;
            print_tokens(vec![client.enable_token(record)?], arguments.json)
        }
        Command::Revoke { id, user } => {
            // The stored tokens are revoked even if this fails.
            let cancellation =
                (user.as_deref()).map_or(Ok(()), |user| client.cancel_sign_ons(user));
            let records = revoke_tokens(&mut client, id, user);
            cancellation
                .context("cannot cancel the user's running sign-ons; repeat the command")?;
            print_tokens(records?, arguments.json)
        }
    }
}

fn revoke_tokens(
    client: &mut AdminClient,
    id: Option<String>,
    user: Option<String>,
) -> Result<Vec<TokenRecord>> {
    let mut records = client.list_tokens()?;
    records.retain(|record| {
        let owner = &*record.identity.user;
        let Some(user) = &user else {
            return id == Some(record.hash.get_id());
        };
        let is_match = is_same_user(user, owner);
        if !is_match && user.to_lowercase() == owner.to_lowercase() {
            eprintln!(
                "warning: token {} of user {owner:?} is not revoked",
                record.hash.get_id()
            );
        }
        is_match
    });
    ensure!(
        !records.is_empty(),
        "no token matches {:?}; see `cdg token list`",
        id.or(user).unwrap_or_default()
    );
    client.revoke_tokens(&Vec::from_iter(records.iter().map(|record| record.hash)))?;
    eprintln!("Revoked:");
    Ok(records)
}

fn print_tokens(mut records: Vec<TokenRecord>, is_json: bool) -> Result<()> {
    records.sort_by_key(|record| (record.identity.user.clone(), record.created_ms));
    if is_json {
        println!(
            "{}",
            json!({"tokens": records.iter().map(describe_token).collect::<Vec<_>>()})
        );
        return Ok(());
    }
    let rows = records.iter().map(|record| {
        let roles: Vec<_> = record
            .identity
            .roles
            .iter()
            .map(|(project, role)| format!("{project}={role}"))
            .collect();
        let expiry = match record.suspension {
            Some(_) => "suspended".to_owned(),
            None => record.expires_ms.map_or("never".to_owned(), format_time),
        };
        [
            record.hash.get_id(),
            record.identity.user.to_string(),
            expiry,
            roles.join(","),
        ]
    });
    Ok(print_table(["ID", "USER", "EXPIRES", "ROLES"], rows)?)
}

fn describe_token(record: &TokenRecord) -> Value {
    json!({
        "id": record.hash.get_id(),
        "hash": record.hash,
        "user": record.identity.user,
        "roles": record.identity.roles,
        "created_ms": record.created_ms,
        "expires_ms": record.expires_ms,
        "sign_on": record.is_sign_on,
        "suspended": record.suspension.is_some(),
    })
}

fn parse_user(text: &str) -> Result<String> {
    ensure!(
        (1..=MAX_USER_BYTES).contains(&text.len()) && !text.contains(char::is_control),
        "expected 1 to {MAX_USER_BYTES} bytes without control characters"
    );
    Ok(text.to_owned())
}

pub(super) fn parse_project_role(text: &str) -> Result<(String, AccessRole)> {
    let (project, role) = text.rsplit_once('=').context("expected PROJECT=ROLE")?;
    ensure!(
        !project.is_empty() && !project.contains('/'),
        "expected a project: the part of a thread name before '/'"
    );
    Ok((
        project.to_owned(),
        role.parse().map_err(anyhow::Error::msg)?,
    ))
}
