//! `cdg verify`.

use std::process::ExitCode;
use std::time::Duration;

use cdg_api::download_only_store::DownloadOnlyStore;
use cdg_client::sync::{ServerConfig, SyncDriver, SyncTimeout};
use cdg_client::{Store, VerifyReport, verify_store};

use super::StoreArgument;
use crate::worktree::output::escape_controls;

const SYNC_TIMEOUT: SyncTimeout = SyncTimeout::Silence(Duration::from_secs(10));

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    store: StoreArgument,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let store = arguments.store.open_store()?.0;
    if store.remove_damaged_blobs()? {
        eprintln!("Removed the blobs that failed their checksums");
        if let Err(error) = download_missing_blobs(&store) {
            eprintln!(
                "warning: cannot download them: {}",
                escape_controls(&format!("{error:#}"))
            );
        }
    }
    let report = verify_store(&store)?;
    if arguments.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print_report(&report);
    }
    let missing_count = report.missing_blobs.len();
    anyhow::ensure!(
        missing_count == 0,
        "the store lacks {missing_count} blobs of its history; sync to download them"
    );
    Ok(ExitCode::SUCCESS)
}

/// Syncs `store` without uploading, if a server is configured.
fn download_missing_blobs(store: &Store) -> anyhow::Result<()> {
    let Some(server) = ServerConfig::find(None)? else {
        return Ok(());
    };
    // A damaged manifest part hides the blobs of its files until it is downloaded.
    let mut requested_ids = Vec::new();
    while let ids = store.list_missing_blobs()?
        && !ids.is_empty()
        && ids != requested_ids
    {
        let view = DownloadOnlyStore(store.clone());
        SyncDriver::start(server.clone(), store.get_thread().parse()?, view)?.sync(SYNC_TIMEOUT)?;
        requested_ids = ids;
    }
    Ok(())
}

fn print_report(report: &VerifyReport) {
    match report.hash {
        Some(hash) => println!("Replayed {} deltas; state hash {hash}", report.delta_count),
        None => println!(
            "Replayed {} deltas; some message text has not arrived yet",
            report.delta_count
        ),
    }
    println!(
        "Checked {} snapshots; rebuilt {} damaged ones",
        report.snapshot_count, report.damaged_snapshot_count
    );
    if report.has_state_mismatch {
        println!("The cached state differed from the replay; the caches were rebuilt");
    }
    for delta in &report.invalid_deltas {
        println!("Delta {delta} is invalid, and has no effect on any replica");
    }
}
