//! Clients that work in git checkouts, and send the hooks of an agent.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use cdg_testkit::{DEFAULT_TIMEOUT, run_command, run_json_command, search_files, spawn_server};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::{Value, json};

use super::blobs::COMMAND_TIMEOUT;
use super::edits::generate_text;
use super::{Thread, ThreadKind, Workload};
use crate::files::remove_directory;
use crate::history::{Action, CheckoutAction, StoreId, get_string, list_elements};

/// Each file starts with one line, its own name.
const PATHS: [&str; 3] = ["first.txt", "second.txt", "third.txt"];
const IGNORED_PATH: &str = "ignored.conf";
const IGNORED_TEXT: &str = "k3Zq8VwN5tXb1LrYc7Hd";

/// A working directory of `thread`.
struct Checkout<'a> {
    workload: &'a Workload<'a>,
    thread: &'a Thread,
    id: StoreId,
    directory: PathBuf,
    watcher: Option<Child>,
}

/// Creates the repository and the thread, and a clone of both for each guest.
pub(super) fn create_checkouts(workload: &Workload, thread: &Thread, count: usize) -> Result<()> {
    let owner = Checkout::open(workload, thread, "0")?;
    for path in PATHS {
        fs::write(owner.directory.join(path), format!("{path}\n"))?;
    }
    fs::write(owner.directory.join(".gitignore"), IGNORED_PATH)?;
    owner.run_git(&["init -b main", "add .", "commit -m start"])?;
    owner.run_cdg(&format!("init --thread {}", thread.name))?;
    let timeout_s = DEFAULT_TIMEOUT.as_secs();
    owner.run_cdg(&format!("sync --timeout {timeout_s}"))?;
    for index in 1..count {
        let guest = Checkout::open(workload, thread, &index.to_string())?;
        guest.run_git(&["clone ../0 ."])?;
        guest.run_cdg(&format!("clone {} . --timeout {timeout_s}", thread.name))?;
    }
    Ok(())
}

pub(super) fn run_checkout_client(
    workload: &Workload,
    thread: &Thread,
    index: usize,
    mut random: StdRng,
) -> Result<()> {
    let mut checkout = Checkout::open(workload, thread, &index.to_string())?;
    while workload.is_running() {
        std::thread::sleep(Duration::from_millis(random.random_range(0..600)));
        match random.random_range(0..12) {
            0..5 => checkout.write_line(&mut random)?,
            5..8 => checkout.sync_thread(),
            8 => checkout.toggle_watcher()?,
            9 => checkout.kill_sync(&mut random)?,
            10 => checkout.write_ignored_file()?,
            // A fault can fail the download. The checker judges that error.
            _ => drop(read_new_clone(workload, thread, COMMAND_TIMEOUT)),
        }
        checkout.read_files(&[PATHS.choose(&mut random).expect("PATHS is not empty")])?;
    }
    checkout.kill_watcher()?;
    Ok(remove_directory(&checkout.directory)?)
}

pub(super) fn read_new_clone(
    workload: &Workload,
    thread: &Thread,
    timeout: Duration,
) -> Result<()> {
    let clone = Checkout::open(workload, thread, &format!("clone-{}", workload.create_id()))?;
    let start_us = workload.recorder.create_timestamp();
    let mut command = clone.create_cdg_command(&format!("clone {} .", thread.name));
    workload.run_sync_command(&thread.name, &mut command, timeout)?;
    clone.record_action(start_us, CheckoutAction::Sync);
    clone.read_files(&PATHS)?;
    let action = Action::SearchReplicas(search_files(&clone.directory, &[IGNORED_TEXT]));
    workload.recorder.record_instant(Some(&thread.name), action);
    Ok(remove_directory(&clone.directory)?)
}

impl<'a> Checkout<'a> {
    fn open(workload: &'a Workload, thread: &'a Thread, name: &str) -> Result<Self> {
        let path = format!("checkouts/{}/{name}", thread.name);
        let directory = workload.options.directory.join(path);
        fs::create_dir_all(&directory)?;
        Ok(Self {
            workload,
            thread,
            id: workload.create_id(),
            directory,
            watcher: None,
        })
    }

    /// Runs an agent's turn that inserts one unique line.
    fn write_line(&self, random: &mut StdRng) -> Result<()> {
        let line = generate_text(random, 24);
        let prompt = format!("Task {}", self.workload.create_id());
        let start_us = self.workload.recorder.create_timestamp();
        let result = self.run_task(&line, &prompt, random);
        self.record_action(start_us, CheckoutAction::WriteLine { line, prompt });
        result
    }

    /// The line reaches this directory's files directly, or through a fork, a stash or a squash.
    fn run_task(&self, line: &str, prompt: &str, random: &mut StdRng) -> Result<()> {
        const COMMIT: &str = "commit --allow-empty -am work";
        let branch = format!("task-{}", self.workload.create_id());
        // Guests leave a branch whose files git changes.
        let has_no_guests = self.thread.kind == ThreadKind::Checkouts(1);
        match random.random_range(0..6) {
            0 if has_no_guests => {
                self.run_git(&[COMMIT])?;
                self.insert_line(line, prompt, random)?;
                self.run_git(&["stash"])?;
                self.run_cdg("status")?;
                self.run_git(&["stash pop"])
            }
            1 if has_no_guests => {
                self.run_git(&[COMMIT, &format!("switch -c {branch}")])?;
                self.insert_line(line, prompt, random)?;
                let squash = format!("merge --squash {branch}");
                self.run_git(&[COMMIT, "switch main", &squash, COMMIT])
            }
            2 => {
                self.run_cdg(&format!("fork ../{branch}"))?;
                let fork = Self::open(self.workload, self.thread, &branch)?;
                fork.insert_line(line, prompt, random)?;
                // A conflict makes the exit status 1. The checker verifies the result.
                self.create_cdg_command(&format!("merge {branch}"))
                    .output()?;
                Ok(())
            }
            3 => {
                self.insert_line(line, prompt, random)?;
                self.run_git(&[COMMIT])
            }
            _ => self.insert_line(line, prompt, random),
        }
    }

    fn insert_line(&self, line: &str, prompt: &str, random: &mut StdRng) -> Result<()> {
        let path = self
            .directory
            .join(PATHS.choose(random).expect("PATHS is not empty"));
        let text = fs::read_to_string(&path)?;
        let old = text
            .split_inclusive('\n')
            .choose(random)
            .unwrap_or_default();
        let new = format!("{old}{line}\n");
        let input = json!({"file_path": path, "old_string": old, "new_string": new});
        self.run_turn(prompt, "Edit", input, || {
            fs::write(&path, fs::read_to_string(&path)?.replacen(old, &new, 1))
        })
    }

    fn write_ignored_file(&self) -> Result<()> {
        let input = json!({"command": format!("echo {IGNORED_TEXT} > {IGNORED_PATH}")});
        self.run_turn("Write the configuration", "Bash", input, || {
            fs::write(self.directory.join(IGNORED_PATH), IGNORED_TEXT)
        })
    }

    fn run_turn(
        &self,
        prompt: &str,
        tool: &str,
        input: Value,
        run_tool: impl FnOnce() -> std::io::Result<()>,
    ) -> Result<()> {
        let call_id = format!("call-{}", self.workload.create_id());
        let call = json!({"tool_name": tool, "tool_use_id": call_id, "tool_input": input});
        self.send_hook("UserPromptSubmit", json!({"prompt": prompt}))?;
        self.send_hook("PreToolUse", call.clone())?;
        run_tool()?;
        self.send_hook("PostToolUse", call)?;
        self.send_hook("Stop", json!({"last_assistant_message": "Done."}))
    }

    fn send_hook(&self, name: &str, mut event: Value) -> Result<()> {
        event["hook_event_name"] = json!(name);
        event["session_id"] = json!(format!("session-{}", self.id));
        event["cwd"] = json!(self.directory);
        let mut command = self.create_cdg_command("hook claude");
        let mut hook = command.stdin(Stdio::piped()).spawn()?;
        write!(hook.stdin.take().expect("stdin is piped"), "{event}")?;
        let status = hook.wait()?;
        ensure!(status.success(), "the hook {name} ended with {status}");
        Ok(())
    }

    fn sync_thread(&self) {
        let start_us = self.workload.recorder.create_timestamp();
        let mut command = self.create_cdg_command("sync");
        let action =
            match self
                .workload
                .run_sync_command(&self.thread.name, &mut command, COMMAND_TIMEOUT)
            {
                Ok(()) => CheckoutAction::Sync,
                Err(_) => CheckoutAction::InterruptSync,
            };
        self.record_action(start_us, action);
    }

    fn kill_sync(&self, random: &mut StdRng) -> Result<()> {
        self.record_instant(CheckoutAction::InterruptSync);
        let sync = self.spawn_cdg("sync")?;
        std::thread::sleep(Duration::from_millis(random.random_range(0..60)));
        self.kill_process(sync, "KillCheckoutSync")
    }

    fn toggle_watcher(&mut self) -> Result<()> {
        if self.watcher.is_some() {
            return self.kill_watcher();
        }
        self.record_instant(CheckoutAction::StartWatcher);
        self.watcher = Some(self.spawn_cdg("watch")?);
        Ok(())
    }

    fn kill_watcher(&mut self) -> Result<()> {
        let Some(mut watcher) = self.watcher.take() else {
            return Ok(());
        };
        let (status, directory) = (watcher.try_wait()?, &self.directory);
        ensure!(
            status.is_none(),
            "the watcher of {directory:?} ended with {status:?}"
        );
        self.record_instant(CheckoutAction::KillWatcher);
        self.kill_process(watcher, "KillWatcher")
    }

    fn kill_process(&self, mut process: Child, fault: &str) -> Result<()> {
        let target = format!("checkout {}", self.id);
        self.workload
            .recorder
            .record_fault(format_args!("{fault}"), target);
        process.kill()?;
        process.wait()?;
        Ok(())
    }

    /// Records the lines of all files on disk, and the blame of `blamed_paths`.
    fn read_files(&self, blamed_paths: &[&str]) -> Result<()> {
        let start_us = self.workload.recorder.create_timestamp();
        let mut lines = Vec::new();
        for path in PATHS {
            let text = fs::read_to_string(self.directory.join(path))?;
            lines.extend(text.lines().skip(1).map(str::to_owned));
        }
        self.record_action(start_us, CheckoutAction::ReadLines(lines));
        for path in blamed_paths {
            let start_us = self.workload.recorder.create_timestamp();
            let mut command = self.create_cdg_command(&format!("blame {path} --json"));
            let action = match run_json_command(command.env_remove("CDG_SERVER")) {
                Ok(blame) => parse_blame(&blame),
                Err(error) => CheckoutAction::FailBlame(error.to_string()),
            };
            self.record_action(start_us, action);
        }
        Ok(())
    }

    fn record_instant(&self, action: CheckoutAction) {
        self.record_action(self.workload.recorder.create_timestamp(), action);
    }

    fn record_action(&self, start_us: u64, action: CheckoutAction) {
        let action = Action::Checkout(self.id, action);
        self.workload
            .recorder
            .record_interval(start_us, Some(&self.thread.name), action);
    }

    fn spawn_cdg(&self, arguments: &str) -> Result<Child> {
        let log_path = self.directory.with_extension("log");
        let mut command = self.create_cdg_command(arguments);
        command.stderr(
            fs::File::options()
                .create(true)
                .append(true)
                .open(log_path)?,
        );
        Ok(spawn_server(command)?)
    }

    fn run_cdg(&self, arguments: &str) -> Result<()> {
        run_command(&mut self.create_cdg_command(arguments))?;
        Ok(())
    }

    fn run_git(&self, command_lines: &[&str]) -> Result<()> {
        for arguments in command_lines {
            let arguments = format!("-c user.name=Test -c user.email=test@example.com {arguments}");
            run_command(&mut self.create_command(Path::new("git"), &arguments))?;
        }
        Ok(())
    }

    fn create_cdg_command(&self, arguments: &str) -> Command {
        self.create_command(&self.workload.options.binary, arguments)
    }

    /// The command reads none of the user's settings.
    fn create_command(&self, program: &Path, arguments: &str) -> Command {
        let mut command = Command::new(program);
        self.workload.writer_endpoint.apply_to(&mut command);
        command
            .args(arguments.split(' '))
            .current_dir(&self.directory)
            .env("HOME", &self.workload.options.directory)
            .env_remove("XDG_CONFIG_HOME");
        command
    }
}

impl Drop for Checkout<'_> {
    fn drop(&mut self) {
        let _ = self.kill_watcher();
    }
}

/// Pairs each inserted line with the text of the root of its message's ancestors.
fn parse_blame(blame: &Value) -> CheckoutAction {
    let find_message = |id: &Value| {
        let lists = [&blame["messages"], &blame["ancestors"]];
        lists
            .into_iter()
            .flat_map(list_elements)
            .find(|message| message["message"] == *id)
    };
    let lines = list_elements(&blame["lines"]).iter().skip(1).map(|line| {
        let cause = find_message(&line["message"]);
        let root = std::iter::successors(cause, |message| find_message(&message["parent"])).last();
        let prompt = root.map_or("", |message| get_string(&message["text"]));
        (get_string(&line["text"]).to_owned(), prompt.to_owned())
    });
    CheckoutAction::Blame {
        revision: format!("{}:{}", blame["version"], blame["path"]),
        lines: lines.collect(),
    }
}
