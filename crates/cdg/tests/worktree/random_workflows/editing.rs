//! The edits of people and agents.

use std::fs;
use std::io::Write;

use rand::prelude::*;
use serde_json::json;

use super::Workflow;
use super::ledger::{SECRET, format_prompt, read_files};
use crate::fixture::{Agent, Checkout};

/// `SECRET` stands for the secret.
const SECRET_COMMANDS: [&str; 8] = [
    "echo SECRET >> .env",
    "touch a.local; sed -i '1i SECRET' a.local",
    "mkdir -p build; awk 'BEGIN { printf \"%c SECRET\", 0 }' > build/output",
    "awk 'BEGIN { print \"SECRET\" }' > b.local; rm b.local",
    "name=c; awk 'BEGIN { print \"SECRET\" }' > $name.local",
    "echo SECRET >> keys.vault",
    "awk 'BEGIN { print \"SECRET\" }' >> keys.vault",
    "echo SECRET >> settings.ini",
];

#[derive(Clone, Copy, Debug)]
enum SaveStyle {
    InPlace,
    TemporaryFile,
    /// Moves the file away, writes a new one and removes the backup, as Vim does.
    BackupFile,
    RemoveFirst,
    /// Another agent's hook runs while the file is half written.
    TwoWrites,
}

fn send_in_parallel(calls: &[Agent<'_>], event: &str) {
    std::thread::scope(|scope| {
        calls
            .iter()
            .for_each(|call| drop(scope.spawn(|| call.send_event(event))))
    });
}

impl Workflow {
    /// Keeps the line endings of `text`.
    pub(super) fn insert_at_random(&mut self, text: &str, line: &str) -> String {
        let line = format!("{line}{}", if text.contains('\r') { "\r\n" } else { "\n" });
        let mut lines = Vec::from_iter(text.split_inclusive('\n'));
        lines.insert(self.random.random_range(0..=lines.len()), &line);
        lines.concat()
    }

    fn choose_file(&mut self, index: usize) -> (String, String) {
        read_files(&self.checkouts[index])
            .into_iter()
            .choose(&mut self.random)
            .unwrap()
    }

    fn save_file(&mut self, index: usize, path: &str, text: &str, description: &str) {
        use SaveStyle::*;
        let style = *[InPlace, TemporaryFile, BackupFile, RemoveFirst, TwoWrites]
            .choose(&mut self.random)
            .unwrap();
        self.log_step(index, format!("{description} in {path}, {style:?}"));
        let (checkout, temporary_path) = (&self.checkouts[index], "saving");
        let absolute_path = checkout.root.join(path);
        match style {
            BackupFile | RemoveFirst if !absolute_path.exists() => checkout.write_file(path, text),
            InPlace => checkout.write_file(path, text),
            TemporaryFile => {
                checkout.write_file(temporary_path, text);
                checkout.rename_file(temporary_path, path);
            }
            BackupFile => {
                checkout.rename_file(path, temporary_path);
                checkout.write_file(path, text);
                checkout.remove_file(temporary_path);
            }
            RemoveFirst => {
                checkout.remove_file(path);
                checkout.write_file(path, text);
            }
            TwoWrites => {
                let (mut file, (first, second)) = (
                    fs::File::create(absolute_path).unwrap(),
                    text.split_at(text.len() / 2),
                );
                file.write_all(first.as_bytes()).unwrap();
                checkout.start_agent("claude").submit_prompt("Unrelated");
                file.write_all(second.as_bytes()).unwrap();
            }
        }
    }

    pub(super) fn insert_line(&mut self, index: usize) {
        let (checkout, line) = (
            self.checkouts[index].clone(),
            self.ledger.create_line("person"),
        );
        let idle_call = checkout.start_agent("claude").with_shell(&line, "ls");
        let is_ambiguous = self.random.random_ratio(1, 4);
        if is_ambiguous {
            self.log_step(index, "a shell call spans the next save");
            self.ledger.ambiguous_lines.insert(line.clone());
            idle_call.send_event("PreToolUse");
        }
        let (path, text) = self.choose_file(index);
        self.save_insertion(index, &path, &text, &line);
        if is_ambiguous {
            idle_call.send_event("PostToolUse");
        }
    }

    fn save_insertion(&mut self, index: usize, path: &str, text: &str, line: &str) {
        let text = self.insert_at_random(text, line);
        self.save_file(
            index,
            path,
            &text,
            &format!("insert {line} at {}", text.find(line).unwrap()),
        );
        self.expectations[index].add_line(line);
    }

    /// An editor saves a buffer that it read before a sync.
    pub(super) fn save_stale_buffer(&mut self, index: usize) {
        let ((path, text), line) = (self.choose_file(index), self.ledger.create_line("person"));
        self.log_step(index, format!("open {path}"));
        self.check_sync(index);
        self.save_insertion(index, &path, &text, &line);
        self.check_sync(index);
    }

    /// The deletion of a line that may be a remote change is a save of its own. Together with another
    /// edit, it gives the same bytes as a stale buffer.
    fn separate_deletion(&self, index: usize, line: &str) {
        if !line.starts_with("base") {
            self.checkouts[index].run_cdg("status");
        }
    }

    fn cut_line(&mut self, index: usize) -> Option<String> {
        let (path, text) = self.choose_file(index);
        let line = text.split_inclusive('\n').choose(&mut self.random)?;
        self.separate_deletion(index, line);
        let files = read_files(&self.checkouts[index]);
        let is_unique = files
            .values()
            .flat_map(|text| text.matches(line.trim_end()))
            .count()
            == 1;
        (is_unique && self.ledger.changed_items.insert(line.trim_end().to_owned())).then(|| {
            self.save_file(
                index,
                &path,
                &text.replace(line, ""),
                &format!("delete {} at {}", line.trim_end(), text.find(line).unwrap()),
            );
            self.expectations[index].remove_line(line.trim_end());
            line.trim_end().to_owned()
        })
    }

    pub(super) fn delete_line(&mut self, index: usize) {
        if let Some(line) = self.cut_line(index) {
            self.separate_deletion(index, &line);
            self.ledger.deleted_lines.insert(line);
        }
    }

    pub(super) fn move_line(&mut self, index: usize) {
        if let Some(line) = self.cut_line(index) {
            let (path, text) = self.choose_file(index);
            self.save_insertion(index, &path, &text, &line);
            // A watcher could otherwise upload only the deletion.
            self.check_sync(index);
        }
    }

    /// Half of the renames put a new file at the old path.
    pub(super) fn rename_file(&mut self, index: usize) {
        let ((path, _), new_path) = (
            self.choose_file(index),
            format!("moved-{}.txt", self.log.len()),
        );
        if !self.ledger.changed_items.insert(path.clone()) {
            return;
        }
        self.log_step(index, format!("rename {path} to {new_path}"));
        self.checkouts[index].rename_file(&path, &new_path);
        if self.random.random() {
            let line = self.ledger.create_line("person");
            self.log_step(index, format!("create {path} with {line}"));
            self.checkouts[index].write_file(&path, format!("{line}\n"));
            self.expectations[index].add_line(&line);
        }
        self.expectations[index].has_unsynced_rename = true;
    }

    pub(super) fn write_secret(&mut self, index: usize) {
        let command = SECRET_COMMANDS
            .choose(&mut self.random)
            .unwrap()
            .replace("SECRET", SECRET);
        self.log_step(index, format!("agent runs {command}"));
        let checkout = self.checkouts[index].clone();
        let call = checkout
            .start_agent("claude")
            .with_shell(&self.log.len().to_string(), &command);
        call.run_call(|| {
            if self.random.random() {
                self.check_sync(index);
            }
            checkout.run_shell(&command);
        });
    }

    pub(super) fn run_agents(&mut self, index: usize) {
        let lines = self.run_calls(index, &self.checkouts[index].clone());
        lines
            .iter()
            .for_each(|line| self.expectations[index].add_line(line));
    }

    /// Runs the overlapping calls of up to three agents, and returns the lines that they wrote.
    pub(super) fn run_calls(&mut self, index: usize, checkout: &Checkout) -> Vec<String> {
        let (files, mut calls, mut edits) = (read_files(checkout), Vec::new(), Vec::new());
        for _ in 0..self.random.random_range(1..=3) {
            let ((path, text), line) = (
                files.iter().choose(&mut self.random).unwrap(),
                self.ledger.create_line("agent"),
            );
            let Some(anchor) = text.split_inclusive('\n').choose(&mut self.random) else {
                continue;
            };
            let (context, ending) = anchor.split_at(anchor.trim_end().len());
            let (mut old, mut new) = (anchor, format!("{anchor}{line}{ending}"));
            let tool = *["Edit", "Write", "Bash", "apply_patch"]
                .choose(&mut self.random)
                .unwrap();
            let input = match tool {
                "Edit" => json!({ "file_path": path, "old_string": old, "new_string": new }),
                "Write" => {
                    (new, old) = (text.replacen(old, &new, 1), text);
                    json!({ "file_path": path, "content": new })
                }
                "Bash" => json!({ "command": format!("sed -i '/{context}/a {line}' {path}") }),
                _ => {
                    json!({ "command": format!("*** Begin Patch\n*** Update File: {path}\n@@\n {context}\n+{line}\n*** End Patch") })
                }
            };
            self.log_step(index, format!("{tool} of {line} in {path}"));
            let agent = checkout.start_agent(if tool == "apply_patch" {
                "codex"
            } else {
                "claude"
            });
            calls.push(
                agent
                    .with_field("session_id", &*line)
                    .with_field("prompt", format_prompt(&line))
                    .with_call("call", tool, input),
            );
            edits.push((path, old, new, line));
        }
        send_in_parallel(&calls, "UserPromptSubmit");
        send_in_parallel(&calls, "PreToolUse");
        let (mut lines, mut finished_calls) = (Vec::new(), Vec::new());
        for (call, (path, old, new, line)) in calls.iter().zip(edits) {
            match fs::read_to_string(checkout.root.join(path)) {
                Ok(text) if text.contains(old) => {
                    checkout.write_file(path, text.replacen(old, &new, 1));
                    lines.push(line);
                    finished_calls.push(call.clone());
                }
                _ => call.send_event("PostToolUseFailure"),
            }
        }
        send_in_parallel(&finished_calls, "PostToolUse");
        send_in_parallel(&calls, "Stop");
        lines
    }
}
