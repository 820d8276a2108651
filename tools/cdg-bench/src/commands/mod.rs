//! `cdg-bench commands`: times every RPC method, command and viewer query on each history, at 1x and
//! at 10x its size.

mod cells;
mod difficult_histories;
mod histories;
mod runner;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Unit};
use cdg_testkit::run_command as run_program;
use clap::ValueEnum;
use serde_json::json;

use self::cells::{Subject, UNTIMED_COMMANDS};
use self::difficult_histories::{Case, SHARED_FILE_PATH};
use self::histories::{History, list_history_names};
pub use self::runner::measure_process;
use self::runner::{Cell, Runner, Sample, Server, THREAD};
use crate::report::{measure_time, print_report};
use crate::system::get_cpu_time_ms;
use crate::target::{TargetArguments, save_chunks};
use crate::workload::{Corpus, SizeArguments};

/// n log n gives about 13. The rest allows for cache misses, and quadratic growth gives 100.
const MAX_GROWTH: f64 = 25.0;
/// Growth is not judged below this CPU time at 10x.
const MIN_SIGNIFICANT_MS: f64 = 50.0;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    size: SizeArguments,
    #[command(flatten)]
    target: TargetArguments,
    /// Profiles, fork shapes and difficult histories [default: all]
    #[arg(long, value_delimiter = ',')]
    histories: Vec<String>,
    /// The sizes of each history
    #[arg(long, value_delimiter = ',', default_value = "1,10")]
    factors: Vec<u32>,
    /// Run only the cells whose names start with one of these, and the downloads. A cell that follows
    /// writes fails without them
    #[arg(long, value_delimiter = ',', default_value = "")]
    cells: Vec<String>,
    /// Keep the generated histories in this directory, for later runs
    #[arg(long)]
    cache_directory: Option<PathBuf>,
    /// The CPU time in seconds after which a process fails its cell
    #[arg(long, default_value_t = 120)]
    cpu_limit_s: u64,
}

/// The samples of one history at one size, by cell.
struct Measurements<'a> {
    arguments: &'a Arguments,
    samples: BTreeMap<String, Vec<Sample>>,
    failures: Vec<String>,
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let names = Some(arguments.histories.clone()).filter(|names| !names.is_empty());
    let (mut reports, mut failure_count) = (json!({}), 0);
    for name in names.unwrap_or_else(list_history_names) {
        let mut samples = BTreeMap::new();
        for &factor in &arguments.factors {
            eprintln!(
                "{name} at {factor}x: wall ms / CPU ms / MiB of the first process, a new one and a warm one"
            );
            let size = SizeArguments {
                scale: arguments.size.scale * f64::from(factor),
                ..arguments.size
            };
            let history =
                History::load_or_generate(&name, size, arguments.cache_directory.as_deref())?;
            let mut report = json!(history.summary);
            let mut measurements = Measurements {
                arguments,
                samples: BTreeMap::new(),
                failures: Vec::new(),
            };
            measurements.measure_history(&name, history)?;
            failure_count += measurements.failures.len();
            (report["cells"], report["failures"]) =
                (json!(measurements.samples), json!(measurements.failures));
            reports[&name][format!("at_{factor}x")] = report;
            samples.insert(factor, measurements.samples);
        }
        if let Some((small, large)) = samples.get(&1).zip(samples.get(&10)) {
            let cells = large.iter().filter(|&(name, large)| {
                let mut pairs = small.get(name).into_iter().flatten().zip(large);
                pairs.any(|(small, large)| {
                    large.cpu_ms > MIN_SIGNIFICANT_MS.max(small.cpu_ms * MAX_GROWTH)
                })
            });
            reports[&name]["superlinear_cells"] = cells.map(|(name, _)| &**name).collect();
        }
    }
    let corpus = Corpus::from_environment()?.source;
    print_report(
        "commands",
        json!({ "workload": arguments.size, "corpus": corpus, "histories": reports }),
    )?;
    ensure!(failure_count == 0, "{failure_count} cells failed");
    Ok(())
}

/// Fails unless each of `names`, which the program itself has listed, has one of `cells`.
fn check_coverage<'a>(cells: &[Cell], names: impl Iterator<Item = &'a str>) -> Result<()> {
    let mut names = names.peekable();
    ensure!(names.peek().is_some(), "the program lists no name");
    for name in names {
        let has_name = |cell: &Cell| format!("{} ", cell.name).starts_with(&format!("{name} "));
        ensure!(cells.iter().any(has_name), "{name:?} has no cell");
    }
    Ok(())
}

/// Lists the subcommands in the help of the command `parent`.
fn list_subcommands(runner: &Runner, parent: &[&str]) -> Result<Vec<String>> {
    let help = run_program(
        runner
            .create_command(&runner.program)
            .args(parent)
            .arg("--help"),
    )?;
    let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let mut names = Vec::new();
    for name in lines
        .map_while(|line| line.split_whitespace().next())
        .filter(|name| !UNTIMED_COMMANDS.contains(name))
    {
        let path = [parent, &[name]].concat();
        names.push(path.join(" "));
        names.extend(list_subcommands(runner, &path)?);
    }
    Ok(names)
}

/// Delivers one run at a time, and reads the shared file's length at the head after each.
fn measure_live_delivery(history: &mut History) -> Result<Vec<Sample>> {
    let (mut document, start_cpu_ms) = (Document::<MemorySource>::default(), get_cpu_time_ms());
    let (head, time_ms) = measure_time(|| {
        for chunk in &history.chunks {
            for run in chunk.decode_runs()?.chunks(1) {
                document.add_runs(run)?;
                let head = document.get_head(MAIN_BRANCH)?;
                match document.get_file_length(&head, SHARED_FILE_PATH, Unit::Scalar) {
                    Ok(_) | Err(cdg_core::Error::FileNotFound(_)) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(document.get_head(MAIN_BRANCH)?)
    })?;
    let cpu_ms = get_cpu_time_ms() - start_cpu_ms;
    let is_equal =
        document.compute_state_hash(&head)? == history.reference.compute_state_hash(&head)?;
    ensure!(is_equal, "live delivery gives a different state");
    Ok(vec![Sample {
        time_ms,
        cpu_ms,
        ..Sample::default()
    }])
}

impl Measurements<'_> {
    fn is_selected(&self, name: &str) -> bool {
        (self.arguments.cells.iter())
            .any(|prefix| name.starts_with(prefix) || prefix.starts_with(name))
    }

    fn add_cell(&mut self, name: String, measure: impl FnOnce() -> Result<Vec<Sample>>) {
        match self.is_selected(&name).then(measure) {
            Some(Ok(samples)) => self.add_samples(name, samples),
            Some(Err(error)) => {
                eprintln!("{name} failed: {error:#}");
                self.failures.push(format!("{name}: {error:#}"));
            }
            None => {}
        }
    }

    fn add_samples(&mut self, name: String, samples: Vec<Sample>) {
        let format_sample = |sample: &Sample| {
            format!(
                " |{:7.0}{:7.0}{:5.0}",
                sample.time_ms, sample.cpu_ms, sample.peak_memory_mib
            )
        };
        eprintln!(
            "{name:40}{}",
            String::from_iter(samples.iter().map(format_sample))
        );
        self.samples.insert(name, samples);
    }

    fn measure_history(&mut self, name: &str, mut history: History) -> Result<()> {
        if Case::from_str(name, false).is_ok() {
            self.add_cell("library live delivery".into(), || {
                measure_live_delivery(&mut history)
            });
        }
        if !["rpc", "viewer", "cdg"]
            .iter()
            .any(|name| self.is_selected(name))
        {
            return Ok(());
        }
        let runner = &Runner {
            target: self.arguments.target.start_target()?,
            program: std::path::absolute(self.arguments.target.program.find_cdg_program()?)?,
            cpu_limit_s: self.arguments.cpu_limit_s,
        };
        ensure!(
            runner.target.cluster.is_some(),
            "--server is not supported: each history needs an empty cluster"
        );
        runner.target.sync_store(&save_chunks(
            &runner.target.scratch.join("store"),
            THREAD,
            &history.chunks,
        )?)?;
        let subject = &mut Subject::new(history.reference)?;
        if self.is_selected("rpc") {
            self.measure_rpc(runner, subject)?;
        }
        if self.is_selected("viewer") {
            self.measure_viewer(runner, subject)?;
        }
        std::fs::remove_dir_all(runner.target.scratch.join("store"))?;
        if self.is_selected("cdg") {
            self.measure_commands(runner, subject)?;
        }
        Ok(())
    }

    /// Replaces the store by one that a `cdg rpc` process fills with `methods`, and times that process.
    fn measure_download(
        &mut self,
        runner: &Runner,
        subject: &Subject,
        methods: &[&str],
    ) -> Result<()> {
        std::fs::remove_dir_all(runner.target.scratch.join("store"))?;
        let format_request =
            |method| format!("{}\n", json!({"jsonrpc": "2.0", "id": 1, "method": method}));
        let cell = Cell {
            name: format!("rpc {} into an empty store", methods.join(", ")),
            request: json!({
                "arguments": format!("rpc --thread {THREAD} --store store"),
                "directory": "",
                "input": String::from_iter(methods.iter().map(format_request)),
            }),
            expected: format!("\"downloaded_count\":{}", subject.get_delta_count()).into(),
        };
        self.add_samples(cell.name.clone(), vec![runner.measure_command(&cell, 0)?]);
        Ok(())
    }

    fn measure_rpc(&mut self, runner: &Runner, subject: &mut Subject) -> Result<()> {
        self.measure_download(runner, subject, &["sync"])?;
        let mut cells = subject.list_rpc_reads()?;
        cells.extend(subject.list_rpc_writes());
        let error = runner
            .start_rpc("store")?
            .call("?", json!({}))
            .err()
            .context("an unknown method succeeded")?
            .to_string();
        check_coverage(&cells, error.split('"').skip(3).step_by(2))?;
        for cell in cells {
            self.add_cell(format!("rpc {}", cell.name), || {
                cell.measure_calls(|| runner.start_rpc("store"))
            });
        }
        Ok(())
    }

    fn measure_viewer(&mut self, runner: &Runner, subject: &mut Subject) -> Result<()> {
        self.measure_download(runner, subject, &["subscribe", "sync"])?;
        let cells = subject.list_viewer_queries()?;
        let result = runner
            .start_viewer("store")?
            .call_method("?", json!({"thread": THREAD, "method": "?"}));
        let error = result
            .err()
            .context("an unknown query succeeded")?
            .to_string();
        check_coverage(&cells, error.split('`').skip(3).step_by(2))?;
        for cell in cells {
            self.add_cell(format!("viewer {}", cell.name), || {
                cell.measure_calls(|| runner.start_viewer("store"))
            });
        }
        Ok(())
    }

    fn measure_commands(&mut self, runner: &Runner, subject: &mut Subject) -> Result<()> {
        let cells = subject.list_commands(&runner.target.scratch.join("checkout"))?;
        let clone = Cell {
            name: "clone".into(),
            request: json!({"arguments": format!("clone {THREAD} checkout --json"), "directory": ""}),
            expected: json!({"checkout": {"blocked_files": []}}),
        };
        let names = list_subcommands(runner, &[])?;
        check_coverage(
            &cells,
            names
                .iter()
                .map(String::as_str)
                .filter(|name| *name != clone.name),
        )?;
        self.add_samples("cdg clone".into(), vec![runner.measure_command(&clone, 0)?]);
        for arguments in [
            "init -q repository",
            "-C repository commit -q --allow-empty -m Start",
        ] {
            run_program(runner.create_command("git").args(arguments.split(' ')))?;
        }
        for cell in cells {
            let measure = || {
                (0..2)
                    .map(|repetition| runner.measure_command(&cell, repetition))
                    .collect()
            };
            self.add_cell(format!("cdg {}", cell.name), measure);
        }
        Ok(())
    }
}
