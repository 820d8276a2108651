//! The commands that run and administer a cluster.

mod allocator;
mod audit;
mod backup;
mod cache;
mod connection;
mod create;
mod demo;
mod demo_storm;
mod membership;
mod retention;
mod rotation;
mod search;
mod serve;
mod sign_on;
mod signals;
mod status;
mod table;
mod threads;
mod token;
mod up;
mod upgrade;
mod usage;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sync scripted replicas on a temporary cluster, through a network cut and a host failure
    Demo(demo::Arguments),
    /// List the threads on the cluster, or delete one
    Threads(threads::Arguments),
    /// Find prompts in all threads by words, author, time, path and git branch
    Search(search::Arguments),
    /// Run one node
    Serve(serve::Arguments),
    /// Share large downloads between the replicas of a machine or a rack, which set CDG_CACHE
    Cache(cache::Arguments),
    /// Answer the viewer queries of one thread for the node that started this process
    #[command(hide = true)]
    ServeViewer,
    /// Maintain the project index for the node that started this process
    #[command(hide = true)]
    ServeIndex,
    /// Search threads for secrets for the node that started this process
    #[command(hide = true)]
    ServeScan,
    /// Compute the head views of one thread for the node that started this process
    #[command(hide = true)]
    ServeMerger,
    /// Create, inspect and change a cluster
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Create, list and revoke access tokens
    Token(token::Arguments),
    /// Let users log in with an OpenID Connect provider
    SignOn(sign_on::Arguments),
    /// List who read, wrote or erased threads
    Audit(audit::Arguments),
    /// Show the number and size of threads, by project or user
    Usage(usage::Arguments),
    /// Show or set after what idle time the threads of a project are deleted
    Retention(retention::Arguments),
    /// Add an incremental backup of a running cluster to a directory
    Backup(backup::Arguments),
}

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Run a cluster on this machine's loopback interface, in the foreground
    Up(up::Arguments),
    /// Show the nodes and the health of the shards
    Status(status::Arguments),
    /// Create the node directories of a new cluster on separate machines
    Init(create::InitArguments),
    /// Start a new cluster whose nodes wait on empty volumes. Run it once, beside one of them
    Bootstrap(serve::BootstrapArguments),
    /// Create the node directories of a new cluster from a backup
    Restore(create::RestoreArguments),
    /// Create the directory of a new node and make the node a member
    AddNode(membership::AddArguments),
    /// Move a node's replicas to the other nodes and end its membership
    RemoveNode(membership::RemoveArguments),
    /// Let restarted nodes finish recovery without the unreachable ones
    ForceRecover(membership::RecoverArguments),
    /// Replace the cluster secret, in two rolling restarts
    RotateSecret(rotation::Arguments),
    /// Replace the administrator token
    RotateAdminToken(rotation::AdminTokenArguments),
    /// Show the progress of a rolling upgrade, or finish it
    Upgrade(upgrade::Arguments),
}

pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(arguments) => demo::run_demo(arguments),
        Command::Threads(arguments) => threads::run_threads_command(arguments),
        Command::Serve(arguments) => return serve::run_node(arguments),
        Command::Cache(arguments) => cache::run_cache_command(arguments),
        Command::ServeViewer => cdg_server::run_viewer_worker().map_err(Into::into),
        Command::ServeIndex => cdg_server::run_index_worker().map_err(Into::into),
        Command::ServeScan => cdg_server::redaction::run_scan_worker().map_err(Into::into),
        Command::ServeMerger => cdg_server::run_merger_worker().map_err(Into::into),
        Command::Search(arguments) => search::run_search(arguments),
        Command::Token(arguments) => token::run_token_command(arguments),
        Command::SignOn(arguments) => sign_on::run_sign_on_command(arguments),
        Command::Audit(arguments) => audit::print_audit_log(arguments),
        Command::Usage(arguments) => usage::print_usage(arguments),
        Command::Retention(arguments) => retention::run_retention_command(arguments),
        Command::Backup(arguments) => backup::run_backup(arguments),
        Command::Cluster(command) => match command {
            ClusterCommand::Up(arguments) => up::run_local_cluster(arguments),
            ClusterCommand::Status(arguments) => status::print_status(arguments),
            ClusterCommand::Init(arguments) => create::initialize_cluster(arguments),
            ClusterCommand::Bootstrap(arguments) => serve::run_bootstrap(arguments),
            ClusterCommand::Restore(arguments) => create::restore_cluster(arguments),
            ClusterCommand::AddNode(arguments) => membership::add_node(arguments),
            ClusterCommand::RemoveNode(arguments) => membership::remove_node(arguments),
            ClusterCommand::ForceRecover(arguments) => membership::force_recovery(arguments),
            ClusterCommand::RotateSecret(arguments) => rotation::rotate_secret(arguments),
            ClusterCommand::RotateAdminToken(arguments) => rotation::rotate_admin_token(arguments),
            ClusterCommand::Upgrade(arguments) => upgrade::upgrade_cluster(arguments),
        },
    }?;
    Ok(ExitCode::SUCCESS)
}
