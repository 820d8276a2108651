//! A git checkout with cdg, and a scripted agent in it.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::ledger::{FileDiff, Hunk, split_lines};
use super::recording::Recording;
use crate::report::measure_time;
use crate::scratch::ScratchDirectory;

#[derive(Clone)]
pub struct Checkout {
    pub root: PathBuf,
    pub program: PathBuf,
    pub endpoint: Option<cdg_testkit::Endpoint>,
    pub hook_times_ms: Vec<f64>,
    pub recording: Recording,
}

fn read_output(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output()?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(output.stdout)
}

/// Parses `@@ -START[,COUNT] +START[,COUNT] @@`.
fn parse_hunk(line: &str) -> Option<Hunk> {
    let mut ranges = line.strip_prefix("@@ ")?.split(' ').map(|field| {
        let (start, count) = field[1..].split_once(',').unwrap_or((&field[1..], "1"));
        let (start, count): (usize, usize) = (start.parse().ok()?, count.parse().ok()?);
        let start = start - usize::from(count > 0);
        Some(start..start + count)
    });
    Some(Hunk {
        old: ranges.next()??,
        new: ranges.next()??,
    })
}

impl Checkout {
    pub fn create_command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new(program);
        command
            .current_dir(&self.root)
            .env_remove("CDG_SERVER")
            .envs([
                ("GIT_CONFIG_GLOBAL", "/dev/null"),
                ("GIT_LITERAL_PATHSPECS", "1"),
                ("GIT_AUTHOR_NAME", "Benchmark"),
                ("GIT_COMMITTER_NAME", "Benchmark"),
                ("EMAIL", "benchmark@example.com"),
            ]);
        if let Some(endpoint) = &self.endpoint {
            endpoint.apply_to(&mut command);
        }
        command
    }

    /// `arguments` is split at spaces.
    pub fn run_git(&self, arguments: &str) -> Result<String> {
        let output = read_output(
            self.create_command("git")
                .env_remove("GIT_LITERAL_PATHSPECS")
                .args(arguments.split(' ')),
        )?;
        Ok(String::from_utf8_lossy(&output).into_owned())
    }

    pub fn run_cdg(&self, arguments: &[&str]) -> Result<Value> {
        let output = read_output(
            self.create_command(&self.program)
                .args(arguments)
                .arg("--json"),
        )?;
        Ok(serde_json::from_slice(&output)?)
    }

    /// Lists how `commit` changes text files, and the paths of its other changes.
    pub fn read_commit(&self, commit: &str) -> Result<(Vec<FileDiff>, Vec<String>)> {
        let listing = self.run_git(&format!("diff-tree -r -z --no-renames {commit}^ {commit}"))?;
        let (mut diffs, mut other_paths) = (Vec::new(), Vec::new());
        for entry in Vec::from_iter(listing.split('\0')).chunks_exact(2) {
            let (fields, path) = (Vec::from_iter(entry[0][1..].split(' ')), entry[1]);
            // The outer `None` stands for a binary file, a symlink or a submodule.
            let read_side = |side: usize| -> Result<Option<Option<String>>> {
                if !fields[side].starts_with("100") {
                    return Ok((fields[side] == "000000").then_some(None));
                }
                let bytes = read_output(self.create_command("git").args([
                    "cat-file",
                    "blob",
                    fields[side + 2],
                ]))?;
                Ok(String::from_utf8(bytes).ok().map(Some))
            };
            let (Some(old_text), Some(new_text)) = (read_side(0)?, read_side(1)?) else {
                other_paths.push(path.to_owned());
                continue;
            };
            let mut diff = FileDiff {
                path: path.to_owned(),
                old_text,
                new_text,
                hunks: self.read_hunks(commit, path, "myers")?,
                alternative_hunks: Vec::new(),
            };
            if diff.is_written_whole() && diff.old_text.is_some() {
                for algorithm in ["minimal", "patience", "histogram"] {
                    diff.alternative_hunks
                        .push(self.read_hunks(commit, path, algorithm)?);
                }
            }
            diffs.push(diff);
        }
        Ok((diffs, other_paths))
    }

    fn read_hunks(&self, commit: &str, path: &str, algorithm: &str) -> Result<Vec<Hunk>> {
        let arguments =
            format!("diff-tree -U0 --text --diff-algorithm={algorithm} {commit}^ {commit} --");
        let patch = read_output(
            self.create_command("git")
                .args(arguments.split(' '))
                .arg(path),
        )?;
        Ok(String::from_utf8_lossy(&patch)
            .lines()
            .filter_map(parse_hunk)
            .collect())
    }

    pub fn send_hook(&mut self, event: &str, mut payload: Value) -> Result<()> {
        payload["hook_event_name"] = event.into();
        payload["session_id"] = "session".into();
        let (input, mut command) = (payload.to_string(), self.create_command(&self.program));
        let (status, time_ms) = measure_time(|| {
            let mut child = command
                .args(["hook", "claude"])
                .stdin(Stdio::piped())
                .stdout(Stdio::null())
                .spawn()?;
            child
                .stdin
                .take()
                .context("the hook has no stdin")?
                .write_all(input.as_bytes())?;
            Ok(child.wait()?)
        })?;
        ensure!(status.success(), "the {event} hook failed with {status}");
        self.hook_times_ms.push(time_ms);
        Ok(())
    }

    /// Its `cdg status` follows a hook's scan, so it gives cdg no further evidence.
    pub fn end_task(&mut self) -> Result<()> {
        self.send_hook("Stop", json!({}))?;
        self.recording.add_status(&self.run_cdg(&["status"])?)
    }

    /// Calls `run` in a new fork on `branch`, and then merges that branch.
    pub fn run_in_fork(
        &mut self,
        branch: &str,
        run: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let scratch = ScratchDirectory::new()?;
        let fork_root = scratch.join("fork");
        self.run_cdg(&["fork", &fork_root.to_string_lossy(), "-b", branch])?;
        let root = std::mem::replace(&mut self.root, fork_root);
        let result = run(self);
        self.root = root;
        result?;
        self.run_cdg(&["merge", branch]).map(drop)
    }

    pub fn run_call(
        &mut self,
        tool: &str,
        input: Value,
        run: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        let id = self.hook_times_ms.len().to_string();
        let payload = json!({ "tool_name": tool, "tool_input": input, "tool_use_id": id });
        self.send_hook("PreToolUse", payload.clone())?;
        run(self)?;
        self.send_hook("PostToolUse", payload)
    }

    pub fn write_file(&self, path: &str, text: &str) -> Result<()> {
        let path = self.root.join(path);
        fs::create_dir_all(path.with_file_name(""))?;
        Ok(fs::write(path, text)?)
    }

    /// Applies `diff` with one call for each hunk. The file has `header` before its old text.
    pub fn apply_diff(&mut self, diff: &FileDiff, header: &str) -> Result<()> {
        let path = &diff.path;
        self.recording.edit_count += match diff.new_text.is_none() || diff.is_written_whole() {
            true => 1,
            false => diff.hunks.len(),
        };
        let Some(new_text) = &diff.new_text else {
            let input = json!({ "command": format!("rm {path}") });
            return self.run_call("Bash", input, |checkout| {
                Ok(fs::remove_file(checkout.root.join(path))?)
            });
        };
        if diff.is_written_whole() {
            let input = json!({ "file_path": path, "content": new_text });
            return self.run_call("Write", input, |checkout| {
                checkout.write_file(path, new_text)
            });
        }
        let (old_lines, new_lines) = (split_lines(&diff.old_text), split_lines(&diff.new_text));
        for Hunk { old, new } in &diff.hunks {
            let context = new_lines[new.start.saturating_sub(1)..new.start].concat();
            let [old_string, new_string] = [&old_lines[old.clone()], &new_lines[new.clone()]]
                .map(|lines| context.clone() + lines.concat().as_str());
            let text = [&[header], &new_lines[..new.end], &old_lines[old.end..]]
                .concat()
                .concat();
            let input =
                json!({ "file_path": path, "old_string": old_string, "new_string": new_string });
            self.run_call("Edit", input, |checkout| checkout.write_file(path, &text))?;
        }
        Ok(())
    }
}
