//! `cdg verify`.

use std::process::ExitCode;

use cdg_client::{VerifyReport, verify_store};

use super::StoreArgument;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    store: StoreArgument,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let report = verify_store(&arguments.store.open_store()?.0)?;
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
