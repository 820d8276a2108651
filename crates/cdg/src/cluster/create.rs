//! `cdg cluster init` and `cdg cluster restore`: write the node directories of a new cluster.

use std::path::PathBuf;

use anyhow::Result;

use cdg_server::archive::ArchiveSettings;
use cdg_server::backup::Backup;
use cdg_server::later_erasures::LaterErasures;
use cdg_server::provision::{
    ClusterDirectory, ClusterSpec, DEFAULT_SHARD_COUNT, InitialContent, NodeLocation, TlsMode,
};
use cdg_server::{DRILL_TOKEN_PREFIX, TokenHash};

const MAX_SHARD_COUNT: i64 = 4096;

#[derive(clap::Args)]
pub struct InitArguments {
    #[command(flatten)]
    layout: LayoutArguments,
    #[command(flatten)]
    shards: ShardArguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The directory written by `cdg backup`
    #[arg(long)]
    backup: PathBuf,
    /// The generation to restore [default: the latest]
    #[arg(long)]
    generation: Option<u64>,
    /// The lost cluster's directory. Its certificate authority and administrator token are reused,
    /// so that existing tokens keep working
    #[arg(long, conflicts_with_all = ["plaintext", "supply_certificates"])]
    previous_dir: Option<PathBuf>,
    /// The archive.toml of the bucket that gets the backup's archived objects [default: that of --previous-dir]
    #[arg(long, value_name = "FILE")]
    archive: Option<PathBuf>,
    /// Create a separate cluster for a test of the backup. It serves only clients that put "drill-"
    /// before their token
    #[arg(long)]
    drill: bool,
    #[command(flatten)]
    layout: LayoutArguments,
}

#[derive(clap::Args)]
pub struct ShardArguments {
    /// Number of shards of a new cluster; it cannot be changed later
    #[arg(long, default_value_t = DEFAULT_SHARD_COUNT)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=MAX_SHARD_COUNT))]
    shards: u32,
}

impl ShardArguments {
    pub fn create_empty_content(&self) -> InitialContent {
        InitialContent::Empty {
            shard_count: self.shards,
        }
    }
}

#[derive(clap::Args)]
struct LayoutArguments {
    /// The address on which clients reach a node; repeat for each node. A node also uses the next two ports.
    /// With three or more zones, no zone holds two replicas of a thread
    #[arg(long = "node", value_name = "[ZONE=]HOST:PORT", required = true)]
    nodes: Vec<NodeLocation>,
    /// The cluster directory to create
    #[arg(long)]
    output_dir: PathBuf,
    /// Generate no certificates: you copy node.pem, node.key and ca.pem into each node directory
    #[arg(long)]
    supply_certificates: bool,
    /// Send source code and tokens unencrypted, for networks that encrypt by other means
    #[arg(long, conflicts_with = "supply_certificates")]
    plaintext: bool,
}

impl LayoutArguments {
    fn get_tls_mode(&self) -> TlsMode {
        match (self.plaintext, self.supply_certificates) {
            (true, _) => TlsMode::Plaintext,
            (_, true) => TlsMode::Supplied,
            _ => TlsMode::Generated,
        }
    }
}

pub fn initialize_cluster(arguments: InitArguments) -> Result<()> {
    let tls_mode = arguments.layout.get_tls_mode();
    create_cluster(
        arguments.layout,
        tls_mode,
        arguments.shards.create_empty_content(),
    )
}

pub fn restore_cluster(arguments: RestoreArguments) -> Result<()> {
    let backup = Backup::open(&arguments.backup, arguments.generation)?;
    let previous_directory = arguments
        .previous_dir
        .as_deref()
        .map(ClusterDirectory::open)
        .transpose()?;
    let archive_settings = arguments.archive.as_deref().map(ArchiveSettings::load);
    let tls_mode = previous_directory.as_ref().map_or(
        arguments.layout.get_tls_mode(),
        ClusterDirectory::get_tls_mode,
    );
    create_cluster(
        arguments.layout,
        tls_mode,
        InitialContent::Restored {
            backup: backup.into(),
            previous_directory: previous_directory.map(Box::new),
            archive_settings: archive_settings.transpose()?.map(Box::new),
            is_drill: arguments.drill,
        },
    )
}

fn create_cluster(
    layout: LayoutArguments,
    tls_mode: TlsMode,
    content: InitialContent,
) -> Result<()> {
    let spec = ClusterSpec {
        nodes: layout.nodes,
        tls_mode,
        content,
    };
    let directory = ClusterDirectory::create(&layout.output_dir, spec)?;
    println!(
        "Move each node directory to its machine and run `cdg serve --config DIRECTORY/cdg.toml` there:"
    );
    for member in directory.list_members() {
        println!(
            "  {}  {}",
            directory.get_node_directory(member.id).display(),
            member.address
        );
    }
    print_client_environment(&directory);
    if let Some(erasures) = directory.get_later_erasures() {
        print_later_erasures(erasures);
    }
    for id in directory
        .list_suspended_tokens()
        .iter()
        .map(TokenHash::get_id)
    {
        eprintln!(
            "warning: the administrator's token {id} is suspended, because an earlier release created it, and may have replaced it after the backup; \
             if it was not, run `cdg token enable {id}`"
        );
    }
    for error in directory.object_errors {
        eprintln!(
            "warning: an archived object is not restored, so its thread is unavailable until a replica that has it syncs: {:#}",
            anyhow::Error::from(error)
        );
    }
    Ok(())
}

fn print_later_erasures(erasures: &LaterErasures) {
    for hash in &erasures.revoked_tokens {
        println!(
            "Token {} was revoked after the backup, and stays revoked.",
            hash.get_id()
        );
    }
    for thread in &erasures.deleted_threads {
        eprintln!("warning: thread {thread} was deleted after the backup");
    }
    for thread in &erasures.redacted_threads {
        eprintln!("warning: thread {thread} was redacted after the backup");
    }
    if erasures.has_fingerprints {
        eprintln!("warning: `cdg redact --text` ran after the backup");
    }
    if erasures.has_sign_on_change {
        eprintln!("warning: the sign-on settings were changed after the backup");
    }
    if erasures.has_suspension {
        eprintln!(
            "warning: the cluster in --previous-dir has tokens that an earlier restore has suspended"
        );
    }
    if !erasures.is_complete {
        eprintln!(
            "warning: --previous-dir lacks the node directories that could show what was revoked or erased after the backup"
        );
    }
    if erasures.requires_suspension() {
        eprintln!(
            "warning: users' tokens and sign-on are suspended; repeat the revocations, deletions and redactions \
             since the backup, and then run `cdg token enable --all`"
        );
    }
}

pub fn print_client_environment(directory: &ClusterDirectory) {
    let addresses: Vec<_> = directory
        .list_members()
        .iter()
        .map(|member| member.address.to_string())
        .collect();
    let token_path = directory
        .get_admin_token_path()
        .display()
        .to_string()
        .replace('\'', r"'\''");
    println!("To connect as the administrator:");
    println!("  export CDG_SERVER='{}'", addresses.join(","));
    let prefix = if directory.is_drill() {
        DRILL_TOKEN_PREFIX
    } else {
        ""
    };
    println!("  export CDG_TOKEN=\"{prefix}$(cat '{token_path}')\"");
}
