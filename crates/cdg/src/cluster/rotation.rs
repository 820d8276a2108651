//! `cdg cluster rotate-admin-token` and `rotate-secret`. Each of the latter's two steps can be repeated until its result is deployed.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cdg_client::sync::ServerConfig;
use cdg_server::AdminTokenRecord;
use cdg_server::admin::AdminClient;
use cdg_server::provision::ClusterDirectory;
use cdg_sync::SyncError;

use super::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory written by `cdg cluster init` or `cdg cluster up`
    #[arg(long)]
    cluster_dir: PathBuf,
    /// Check that every node has the new secret, and drop the old one
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct AdminTokenArguments {
    /// The directory written by `cdg cluster init` or `cdg cluster up`
    #[arg(long)]
    cluster_dir: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// It authenticates with the directory's cluster secret, so it can be repeated after any failure.
pub fn rotate_admin_token(arguments: AdminTokenArguments) -> Result<()> {
    let (mut directory, connection) = (
        ClusterDirectory::open(&arguments.cluster_dir)?,
        arguments.connection,
    );
    let config = connection.load_node_config(&directory, &directory.derive_node_token()?)?;
    let mut client = AdminClient::new(config, connection.timeout)?;
    let status = (client.read_membership()).with_context(|| {
        format!(
            "cannot connect with the secret of {}",
            arguments.cluster_dir.display()
        )
    })?;
    directory.check_cluster(&status)?;
    directory.update_members(&status)?;
    let min_generation = match directory.get_admin_token_path().try_exists()? {
        true => directory.read_admin_record()?.generation,
        false => 0,
    };
    let token = client.rotate_admin_token(min_generation)?;
    let record = AdminTokenRecord::from_token(&token);
    ensure!(
        client.read_admin_record()? == Some(record),
        "another rotation has replaced the new token; use its admin.token, or repeat this command"
    );
    directory.write_admin_token(&token)?;
    println!(
        "The new token is in {}.\n\
         Set these keys in the cdg.toml of every node, so that it knows the token after the loss of its disk:\n\
         admin_token_hash = {}\nadmin_token_generation = {}",
        directory.get_admin_token_path().display(),
        serde_json::to_string(&record.hash)?,
        record.generation
    );
    let addresses = (client.announce_admin_record(record))
        .context("the new token is stored, but no member has confirmed it; repeat this command")?;
    ensure!(
        addresses.is_empty(),
        "the new token is stored, but the members at {} have not confirmed it, and accept the old one \
         until they reach another member; start or remove them, and repeat this command",
        addresses.join(", ")
    );
    println!("Every member refuses the old token.");
    Ok(())
}

pub fn rotate_secret(arguments: Arguments) -> Result<()> {
    let (mut directory, connection) = (
        ClusterDirectory::open(&arguments.cluster_dir)?,
        arguments.connection,
    );
    let status = connection.create_admin_client()?.read_membership()?;
    directory.check_cluster(&status)?;
    directory.update_members(&status)?;
    let next_step = if arguments.finish {
        directory.finish_secret_rotation(|node_token| {
            check_nodes(&directory, &connection, &node_token)
        })?;
        "The old secret then gives no access."
    } else {
        check_cluster_secret(&directory, &connection)?;
        let mut config = connection.load_node_config(&directory, "")?;
        directory.begin_secret_rotation(|node_token| -> Result<bool> {
            config.token.insert_str(0, &node_token);
            Ok(is_token_accepted(config, connection.timeout)?)
        })?;
        "Then repeat this command with --finish."
    };
    println!(
        "Copy {} beside the cdg.toml of every node, and restart the nodes in turn. {next_step}",
        directory.get_secret_path().display()
    );
    Ok(())
}

/// Fails if the cluster has replaced a secret of `directory`, whose files would then not join it, or revive that secret.
pub(super) fn check_cluster_secret(
    directory: &ClusterDirectory,
    connection: &ConnectionArguments,
) -> Result<()> {
    let config = connection.load_node_config(directory, &directory.derive_oldest_node_token()?)?;
    ensure!(
        is_token_accepted(config, connection.timeout)?,
        "the cluster refuses the secret of this directory, which predates a rotation; copy a running node's secret.toml to {}",
        directory.get_secret_path().display()
    );
    Ok(())
}

fn check_nodes(
    directory: &ClusterDirectory,
    connection: &ConnectionArguments,
    node_token: &str,
) -> Result<()> {
    let mut client = connection.create_admin_client()?;
    for member in directory.list_members() {
        let is_accepted = client.check_node_token(member.id, node_token);
        ensure!(
            is_accepted
                .with_context(|| format!("cannot check the secret of node {}", member.id))?,
            "node {} does not accept the new secret; copy secret.toml to it and restart it",
            member.id
        );
    }
    Ok(())
}

fn is_token_accepted(config: ServerConfig, timeout: Duration) -> Result<bool, SyncError> {
    match AdminClient::new(config, timeout)?.get_status() {
        Err(SyncError::Unauthorized(_)) => Ok(false),
        result => result.map(|_| true),
    }
}
