//! `cdg-bench combine`: joins the reports of a storm or fleet that was split over machines.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};

use crate::monitor::read_intervals;
use crate::report::{print_report, read_report};
use crate::{fleet, storm};

#[derive(clap::Args)]
pub struct Arguments {
    /// The report of every `storm --range` or `fleet --part` of one run
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    /// The output of `monitor` on the machine of a node during a storm; repeatable
    #[arg(long)]
    node: Vec<PathBuf>,
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let reports = arguments
        .reports
        .iter()
        .map(|path| read_report(path))
        .collect::<Result<Vec<_>>>()?;
    for (report, path) in reports.iter().zip(&arguments.reports) {
        for key in ["benchmark", "workload", "start_at"] {
            ensure!(
                report[key] == reports[0][key],
                "{} has a different {key:?} from the first report",
                path.display()
            );
        }
        ensure!(
            !report["samples"].is_null(),
            "{} is not from --range or --part",
            path.display()
        );
    }
    match reports[0]["benchmark"].as_str() {
        Some(name @ "storm") => {
            let mut combined = storm::combine_reports(&reports)?;
            if reports[0]["arrival_s"].is_null()
                && reports.iter().all(|report| !report["activity"].is_null())
            {
                let nodes = arguments.node.iter().map(|path| read_intervals(path));
                combined["time"] =
                    storm::describe_time(&reports, &nodes.collect::<Result<Vec<_>>>()?)?;
            }
            print_report(name, combined)
        }
        Some(name @ "fleet") => print_report(name, fleet::combine_reports(&reports)?),
        _ => bail!("only storm and fleet reports can be combined"),
    }
}
