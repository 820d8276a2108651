//! `cdg backup`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use cdg_server::backup::create_backup;
use indicatif::HumanBytes;

use super::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The backup directory. Only what changed since its last generation is downloaded
    directory: PathBuf,
    /// Number of generations to keep [default: the last one given for this directory, or else
    /// as many as it has; never fewer than 7]
    #[arg(long)]
    keep: Option<NonZeroUsize>,
    /// Read every stored page, and compare it with the cluster, instead of a thirtieth of the unchanged ones
    #[arg(long)]
    verify_all: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run_backup(arguments: Arguments) -> Result<()> {
    let mut client = arguments.connection.create_admin_client()?;
    let report = create_backup(
        &mut client,
        &arguments.directory,
        arguments.keep,
        arguments.verify_all,
    )?;
    for generation in &report.damaged_generations {
        eprintln!("warning: generation {generation} cannot be restored: its manifest is damaged");
    }
    for (generation, error) in &report.page_failures {
        let causes = Vec::from_iter(anyhow::Chain::new(error).map(ToString::to_string));
        eprintln!(
            "warning: generation {generation} cannot be restored: {}",
            causes.join(": ")
        );
    }
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!(
            "Wrote generation {}: downloaded {}; {} of {} pages were unchanged.",
            report.generation,
            HumanBytes(report.downloaded_bytes as u64),
            report.unchanged_page_count,
            report.page_count
        );
    }
    Ok(())
}
