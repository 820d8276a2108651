//! The library, RPC and the command line, as `cdg-bench forks` uses them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cdg_client::sync::SyncDriver;
use cdg_client::{Replica, Store};
use cdg_core::{HistoryFilter, MAIN_BRANCH, Unit};
use cdg_delta::FileMode;
use cdg_testkit::{RpcProcess, run_command};
use serde_json::{Value, json};

use super::edits::{Conflicts, ForkEdits, Texts, format_path};
use crate::model::Model;
use crate::report::measure_time;
use crate::system::{get_child_cpu_ms, get_cpu_time_ms, get_process_cpu_ms};
use crate::target::{AUTHOR, STEP_TIMEOUT, Target, create_thread_name, start_driver};

/// The conflicts of one page, and of a reply of `merge_branch`.
const PAGE_SIZE: usize = 100;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Interface {
    Library,
    Rpc,
    /// A git checkout and a directory for each fork. Its deltas are those of the recorded diffs
    CommandLine,
}

pub struct Timing {
    pub time_ms: f64,
    /// Of the client, on all its threads.
    pub cpu_ms: f64,
}

pub trait Client {
    fn get_thread(&self) -> &str;
    fn create_fork(&mut self, branch: &str) -> Result<Timing>;
    fn edit_files(&mut self, branch: &str, edits: &ForkEdits) -> Result<()>;
    fn merge_branch(&mut self, branch: &str) -> Result<(Conflicts, Timing)>;
    /// Returns when all deltas are acknowledged.
    fn sync_thread(&mut self) -> Result<Timing>;
    fn read_files(&mut self, paths: &[String]) -> Result<Texts>;
    /// Returns the number of conflicts on the first page.
    fn list_first_conflicts(&mut self) -> Result<(usize, Timing)>;
}

fn measure_call<T>(
    get_cpu_ms: impl Fn() -> f64,
    call: impl FnOnce() -> Result<T>,
) -> Result<(T, Timing)> {
    let start_cpu_ms = get_cpu_ms();
    let (result, time_ms) = measure_time(call)?;
    let cpu_ms = get_cpu_ms() - start_cpu_ms;
    Ok((result, Timing { time_ms, cpu_ms }))
}

/// `limit` is the greatest number of conflicts that `reply` may have.
fn parse_conflicts(reply: &Value, limit: usize) -> Result<Conflicts> {
    let parse_conflict = |conflict: &Value| {
        let (offset, length) = (conflict["offset"].as_u64()?, conflict["length"].as_u64()?);
        Some((conflict["path"].as_str()?.into(), offset..offset + length))
    };
    let listed: Vec<_> = (reply["conflicts"].as_array())
        .and_then(|conflicts| conflicts.iter().map(parse_conflict).collect())
        .with_context(|| format!("expected a list of overlaps in {reply}"))?;
    Ok(Conflicts {
        is_truncated: listed.len() == limit,
        listed,
    })
}

impl Interface {
    /// Returns a client of a new thread with the files `texts`.
    pub fn start_client<'a>(
        self,
        target: &'a Target,
        program: PathBuf,
        texts: &Texts,
    ) -> Result<Box<dyn Client + 'a>> {
        let (thread, store) = (
            create_thread_name("forks", None),
            target.scratch.join("store"),
        );
        let mut client: Box<dyn Client> = match self {
            Self::Library => {
                let mut replica = Replica::open(&store, &thread, AUTHOR)?;
                for (path, text) in texts.list_files() {
                    replica.write(|writes| writes.create_file(&path, &text, FileMode::Regular))?;
                }
                let driver = start_driver(target.config.clone(), replica.get_store())?;
                Box::new(LibraryClient { replica, driver })
            }
            Self::Rpc => {
                let mut process =
                    RpcProcess::start(&program, &store, &thread, Some(&target.endpoint))?;
                for (path, text) in texts.list_files() {
                    process.call("create_file", json!({ "path": path, "text": text }))?;
                }
                Box::new(RpcClient { process, thread })
            }
            Self::CommandLine => {
                let client = CommandClient {
                    target,
                    program,
                    thread,
                };
                client.create_checkout(texts)?;
                Box::new(client)
            }
        };
        client.sync_thread()?;
        Ok(client)
    }
}

struct LibraryClient {
    replica: Replica,
    driver: SyncDriver,
}

impl Client for LibraryClient {
    fn get_thread(&self) -> &str {
        self.replica.get_store().get_thread()
    }

    fn create_fork(&mut self, branch: &str) -> Result<Timing> {
        let fork = || Ok(self.replica.fork_branch(None, branch, None, None)?);
        Ok(measure_call(get_cpu_time_ms, fork)?.1)
    }

    fn edit_files(&mut self, branch: &str, edits: &ForkEdits) -> Result<()> {
        for (file, splices) in edits.splices.iter().enumerate() {
            let splices = splices.iter();
            let splices = Vec::from_iter(splices.map(|splice| (splice.0, splice.1, &*splice.2)));
            self.replica.use_branch(branch, |replica| {
                replica.write(|writes| writes.edit_file(&format_path(file), &splices, Unit::Scalar))
            })?;
        }
        Ok(())
    }

    fn merge_branch(&mut self, branch: &str) -> Result<(Conflicts, Timing)> {
        let (conflicts, timing) = measure_call(get_cpu_time_ms, || {
            Ok(self.replica.write(|writes| {
                writes.merge_branch(branch)?;
                writes.list_merge_conflicts(None, Unit::Scalar)
            })?)
        })?;
        let conflicts = parse_conflicts(&json!({ "conflicts": conflicts }), usize::MAX)?;
        Ok((conflicts, timing))
    }

    fn sync_thread(&mut self) -> Result<Timing> {
        Ok(measure_call(get_cpu_time_ms, || Ok(self.driver.sync(STEP_TIMEOUT)?))?.1)
    }

    fn read_files(&mut self, paths: &[String]) -> Result<Texts> {
        let head = self.replica.get_head()?;
        let document = self.replica.get_document();
        Texts::from_files((paths.iter()).map(|path| Ok(document.read_file(&head, path)?)))
    }

    fn list_first_conflicts(&mut self) -> Result<(usize, Timing)> {
        let head = self.replica.get_head()?;
        measure_call(get_cpu_time_ms, || {
            let document = self.replica.get_document();
            let conflicts = document.list_conflicts(&head, None, Some(PAGE_SIZE), Unit::Scalar)?;
            Ok(conflicts.len())
        })
    }
}

struct RpcClient {
    process: RpcProcess,
    thread: String,
}

impl RpcClient {
    fn measure_method(&mut self, method: &str, parameters: Value) -> Result<(Value, Timing)> {
        let pid = self.process.get_pid();
        measure_call(
            || get_process_cpu_ms(pid),
            || Ok(self.process.call(method, parameters)?),
        )
    }
}

impl Client for RpcClient {
    fn get_thread(&self) -> &str {
        &self.thread
    }

    fn create_fork(&mut self, branch: &str) -> Result<Timing> {
        let parameters = json!({ "branch": branch, "switch": false });
        Ok(self.measure_method("create_branch", parameters)?.1)
    }

    fn edit_files(&mut self, branch: &str, edits: &ForkEdits) -> Result<()> {
        for (file, splices) in edits.splices.iter().enumerate() {
            let parameters =
                json!({ "branch": branch, "path": format_path(file), "splices": splices });
            self.process.call("edit_file", parameters)?;
        }
        Ok(())
    }

    fn merge_branch(&mut self, branch: &str) -> Result<(Conflicts, Timing)> {
        let (reply, timing) = self.measure_method("merge_branch", json!({ "branch": branch }))?;
        Ok((parse_conflicts(&reply, PAGE_SIZE)?, timing))
    }

    fn sync_thread(&mut self) -> Result<Timing> {
        Ok(self.measure_method("sync", json!({}))?.1)
    }

    fn read_files(&mut self, paths: &[String]) -> Result<Texts> {
        Texts::from_files(paths.iter().map(|path| {
            let reply = self.process.call("read_file", json!({ "path": path }))?;
            let text = reply["text"].as_str().context("the reply has no text")?;
            Ok(text.into())
        }))
    }

    fn list_first_conflicts(&mut self) -> Result<(usize, Timing)> {
        let (reply, timing) =
            self.measure_method("list_conflicts", json!({ "limit": PAGE_SIZE }))?;
        Ok((parse_conflicts(&reply, PAGE_SIZE)?.listed.len(), timing))
    }
}

struct CommandClient<'a> {
    target: &'a Target,
    program: PathBuf,
    thread: String,
}

impl CommandClient<'_> {
    fn create_command(&self, program: &Path, arguments: &str) -> Command {
        let mut command = self.target.create_command(program);
        command.args(arguments.split(' '));
        command.current_dir(self.target.scratch.join(MAIN_BRANCH));
        command
    }

    fn write_files(&self, directory: &str, texts: &Texts) -> Result<()> {
        for (path, text) in texts.list_files() {
            let path = self.target.scratch.join(directory).join(path);
            fs::create_dir_all(path.parent().expect("the path has a directory"))?;
            fs::write(path, text)?;
        }
        Ok(())
    }

    fn create_checkout(&self, texts: &Texts) -> Result<()> {
        fs::create_dir(self.target.scratch.join(MAIN_BRANCH))?;
        for arguments in ["init -q", "commit -q --allow-empty -m Start"] {
            run_command(&mut self.create_command("git".as_ref(), arguments))?;
        }
        self.measure_command(&format!("init --thread {}", self.thread))?;
        self.write_files(MAIN_BRANCH, texts)
    }

    /// Returns the command's JSON result.
    fn measure_command(&self, arguments: &str) -> Result<(Value, Timing)> {
        let mut command = self.create_command(&self.program, &format!("{arguments} --json"));
        let (output, timing) = measure_call(get_child_cpu_ms, || Ok(command.output()?))?;
        let result = serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default();
        // A merge with conflicts has the exit status 1.
        ensure!(
            output.status.success() || result["merged"] == true,
            "cdg {arguments} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok((result, timing))
    }
}

impl Client for CommandClient<'_> {
    fn get_thread(&self) -> &str {
        &self.thread
    }

    fn create_fork(&mut self, branch: &str) -> Result<Timing> {
        Ok(self.measure_command(&format!("fork ../{branch}"))?.1)
    }

    /// The merge records these edits, so its time includes their diffs.
    fn edit_files(&mut self, branch: &str, edits: &ForkEdits) -> Result<()> {
        self.write_files(branch, &edits.texts)
    }

    fn merge_branch(&mut self, branch: &str) -> Result<(Conflicts, Timing)> {
        let (result, timing) = self.measure_command(&format!("merge {branch}"))?;
        fs::remove_dir_all(self.target.scratch.join(branch))?;
        Ok((parse_conflicts(&result, usize::MAX)?, timing))
    }

    fn sync_thread(&mut self) -> Result<Timing> {
        Ok(self.measure_command("sync")?.1)
    }

    fn read_files(&mut self, paths: &[String]) -> Result<Texts> {
        let directory = self.target.scratch.join(MAIN_BRANCH);
        Texts::from_files((paths.iter()).map(|path| Ok(fs::read_to_string(directory.join(path))?)))
    }

    fn list_first_conflicts(&mut self) -> Result<(usize, Timing)> {
        let (result, timing) = self.measure_command(&format!("conflicts -n {PAGE_SIZE}"))?;
        Ok((parse_conflicts(&result, PAGE_SIZE)?.listed.len(), timing))
    }
}

/// Downloads `thread` into an empty store, and compares its head with `expected` and with the model.
/// Returns the number of files that the model has checked.
pub fn verify_download(target: &Target, thread: &str, expected: &Texts) -> Result<usize> {
    let store = Store::open(&target.scratch.join("download"), thread)?;
    target.sync_store(&store)?;
    let mut replica = Replica::from_store(store, AUTHOR)?;
    let head = replica.get_head()?;
    let document = replica.get_document();
    for (path, text) in expected.list_files() {
        ensure!(
            document.read_file(&head, &path)? == text,
            "the download of {path} differs from the merged file"
        );
    }
    let (mut runs, mut last_ids) = (Vec::new(), std::collections::BTreeSet::new());
    for id in document.list_history(&head, HistoryFilter::All)? {
        let run = document.get_run(id)?;
        runs.extend(last_ids.insert(run.header.get_last_id()).then_some(run));
    }
    Model::from_runs(&runs)?.verify_document(document, &head)
}
