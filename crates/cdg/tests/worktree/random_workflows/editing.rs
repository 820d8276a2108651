//! The edits of people and agents.

use std::fs;
use std::io::Write;

use rand::prelude::*;
use serde_json::json;

use super::Workflow;
use super::ledger::{SECRET, count_lines, format_prompt, read_files};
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

/// Each moves a file that may hold the secret to a path that no rule ignores.
const MOVE_COMMANDS: [&str; 6] = [
    "mv .env settings.md",
    "mv a.local notes.md",
    "mv a.local notes.md && sed -i '1i title' notes.md",
    "mv build output",
    "mv keys.vault keys.md",
    "mv untracked.key renamed.key",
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

    fn choose_file(&mut self, index: usize) -> Option<(String, String)> {
        read_files(&self.checkouts[index])
            .into_iter()
            .choose(&mut self.random)
    }

    /// Saves `text` over `old_text`. Returns the lines that this removes, and those that it adds.
    fn save_edit(
        &mut self,
        index: usize,
        path: &str,
        [old_text, text]: [&str; 2],
        description: &str,
    ) -> [Vec<String>; 2] {
        let mut old_files = read_files(&self.checkouts[index]);
        old_files.insert(path.to_owned(), old_text.to_owned());
        let mut files = old_files.clone();
        files.insert(path.to_owned(), text.to_owned());
        self.save_file(index, path, text, description);
        self.expectations[index].accept_files(&old_files, &files)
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
            self.ledger.create_line("person", Some(index)),
        );
        let idle_call = checkout.start_agent("claude").with_shell(&line, "ls");
        let is_ambiguous = self.random.random_ratio(1, 4);
        if is_ambiguous {
            self.log_step(index, "a shell call spans the next save");
            self.ledger.get_record(&line).has_ambiguous_cause = true;
            idle_call.send_event("PreToolUse");
        }
        self.save_insertion(index, &line);
        if is_ambiguous {
            idle_call.send_event("PostToolUse");
        }
    }

    fn save_insertion(&mut self, index: usize, line: &str) {
        let new_file = || {
            (
                format!("new-{}.txt", &line[line.len() - 4..]),
                String::new(),
            )
        };
        let (path, old_text) = self.choose_file(index).unwrap_or_else(new_file);
        let text = self.insert_at_random(&old_text, line);
        let line_number = 1 + text.lines().position(|other| other == line).unwrap();
        self.save_edit(
            index,
            &path,
            [&old_text, &text],
            &format!("insert {line} at {line_number}"),
        );
    }

    pub(super) fn open_buffer(&mut self, index: usize) {
        if let Some((path, text)) = self.choose_file(index) {
            self.log_step(index, format!("open {path}"));
            self.buffers.insert((index, path), text);
        }
    }

    /// An editor saves a buffer of any age, usually with an edit. Without one, it opens one and syncs.
    pub(super) fn save_stale_buffer(&mut self, index: usize) {
        if !self.buffers.keys().any(|key| key.0 == index) {
            self.open_buffer(index);
            self.check_sync(index);
        }
        let buffers = self.buffers.iter().filter(|(key, _)| key.0 == index);
        let Some(((_, path), text)) = buffers.choose(&mut self.random) else {
            return;
        };
        let (path, mut text, mut description) =
            (path.clone(), text.clone(), "stale save".to_owned());
        let new_line = (self.random.random_ratio(3, 4))
            .then(|| self.ledger.create_line("person", Some(index)));
        if let Some(line) = &new_line {
            text = self.insert_at_random(&text, line);
            description += &format!(" with {line}");
        }
        self.buffers.insert((index, path.clone()), text.clone());
        let old_text = read_files(&self.checkouts[index])
            .remove(&path)
            .unwrap_or_default();
        let own_removals = self.expectations[index].removed_lines.clone();
        let [removed, added] = self.save_edit(index, &path, [&old_text, &text], &description);
        self.log_line_changes(index, &removed, &added);
        // A directory may undo its own changes, and remove committed text, by any means.
        for line in removed {
            let record = self.ledger.get_record(&line);
            record.is_removable |= record.is_unprotected(&line, index);
        }
        let is_new_file = self.expectations[index].vacated_paths.contains(&path);
        let files = read_files(&self.checkouts[index]);
        let counts = count_lines(&files);
        for line in added {
            let record = self.ledger.get_record(&line);
            record.is_restorable |= own_removals.contains(&line);
            record.copy_count += usize::from(is_new_file);
            if !is_new_file && Some(&line) != new_line.as_ref() {
                record.rewrite_count += 1;
                (self.expectations[index].rewritten_lines).insert(line.clone());
            }
            let is_own_copy = is_new_file || own_removals.contains(&line);
            record.unlinked_count += usize::from(is_own_copy && counts.get(&line) > Some(&1));
        }
        (self.ledger).accept_refilled_paths(&files, &mut self.expectations[index]);
    }

    fn cut_line(&mut self, index: usize) -> Option<String> {
        let (path, text) = self.choose_file(index)?;
        let mut lines = Vec::from_iter(text.split_inclusive('\n'));
        let line_index = (0..lines.len()).choose(&mut self.random)?;
        let line = lines.remove(line_index).trim_end();
        let description = format!("delete {line} at {}", line_index + 1);
        self.save_edit(index, &path, [&text, &lines.concat()], &description);
        Some(line.to_owned())
    }

    pub(super) fn delete_line(&mut self, index: usize) {
        if let Some(line) = self.cut_line(index) {
            self.ledger.get_record(&line).is_removable = true;
        }
    }

    pub(super) fn move_line(&mut self, index: usize) {
        if let Some(line) = self.cut_line(index) {
            let record = self.ledger.get_record(&line);
            record.movers.insert(index);
            record.copy_count += 1;
            self.save_insertion(index, &line);
        }
    }

    fn create_file_at(&mut self, index: usize, path: &str) {
        let line = self.ledger.create_line("person", Some(index));
        self.log_step(index, format!("create {path} with {line}"));
        self.checkouts[index].write_file(path, format!("{line}\n"));
        self.expectations[index].add_line(&line);
    }

    pub(super) fn create_file(&mut self, index: usize) {
        self.create_file_at(index, &format!("new-{}.txt", self.log.len()));
    }

    pub(super) fn remove_file(&mut self, index: usize) {
        let old_files = read_files(&self.checkouts[index]);
        let mut files = old_files.clone();
        let Some(path) = old_files.keys().choose(&mut self.random) else {
            return;
        };
        self.log_step(index, format!("remove {path}"));
        self.checkouts[index].run_shell(&format!("rm -f {path}"));
        files.remove(path);
        for line in &self.expectations[index].accept_files(&old_files, &files)[0] {
            let record = self.ledger.get_record(line);
            (record.is_removable, record.has_removed_file) = (true, true);
        }
    }

    /// Half of the renames put a new file at the old path.
    pub(super) fn rename_file(&mut self, index: usize) {
        let Some((path, text)) = self.choose_file(index) else {
            return;
        };
        let new_path = format!("moved-{}.txt", self.log.len());
        self.log_step(index, format!("rename {path} to {new_path}"));
        // A watcher may have moved the file.
        self.checkouts[index].run_shell(&format!("mv {path} {new_path} || true"));
        if self.random.random() {
            self.create_file_at(index, &path);
        }
        let expectation = &mut self.expectations[index];
        // If no scan has seen a stale save at its path, the renamed file is a new one with copied text.
        for line in text
            .lines()
            .filter(|line| expectation.rewritten_lines.contains(*line))
        {
            let record = self.ledger.get_record(line);
            let count = std::mem::take(&mut record.rewrite_count);
            record.copy_count += count;
            record.unlinked_count += count;
        }
        let lines = expectation.renamed_lines.entry(path.clone()).or_default();
        lines.extend(text.lines().map(str::to_owned));
        expectation.vacated_paths.insert(path);
    }

    /// An agent's `Edit` call replaces a line, whoever wrote it.
    pub(super) fn replace_line_by_call(&mut self, index: usize) {
        let checkout = self.checkouts[index].clone();
        let Some((path, text)) = self.choose_file(index) else {
            return;
        };
        let Some(old) = text.lines().choose(&mut self.random) else {
            return;
        };
        let new = self.ledger.create_line("agent", Some(index));
        self.log_step(index, format!("Edit of {old} to {new} in {path}"));
        let agent = checkout
            .start_agent("claude")
            .with_field("session_id", &*new);
        agent.submit_prompt(&format_prompt(&new));
        let call = agent.with_edit("call", &path, old, &new);
        call.send_event("PreToolUse");
        let old_files = read_files(&checkout);
        let Some(text) = old_files
            .get(&path)
            .filter(|text| text.matches(old).count() == 1)
        else {
            return call.send_event("PostToolUseFailure");
        };
        let mut files = old_files.clone();
        files.insert(path.clone(), text.replace(old, &new));
        checkout.write_file(&path, &files[&path]);
        call.send_event("PostToolUse");
        self.expectations[index].accept_files(&old_files, &files);
        self.ledger.get_record(old).is_removable = true;
    }

    pub(super) fn move_private_file(&mut self, index: usize) {
        let command = MOVE_COMMANDS.choose(&mut self.random).unwrap();
        self.log_step(index, command);
        // A filtered file is recorded in its encrypted form, and its move to a plain path removes that.
        if index == 0 && command.contains(".vault") {
            self.has_early_removal.get_or_insert(true);
        }
        self.checkouts[index].run_shell(&format!("({command}) 2> /dev/null || true"));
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
        let lines = self.run_calls(index, &self.checkouts[index].clone(), Some(index));
        lines
            .iter()
            .for_each(|line| self.expectations[index].add_line(line));
    }

    /// Runs the overlapping calls of up to three agents, and returns the lines that they wrote.
    pub(super) fn run_calls(
        &mut self,
        index: usize,
        checkout: &Checkout,
        author: Option<usize>,
    ) -> Vec<String> {
        let (files, mut calls, mut edits) = (read_files(checkout), Vec::new(), Vec::new());
        for _ in 0..self.random.random_range(1..=3) {
            let Some((path, text)) = files.iter().choose(&mut self.random) else {
                continue;
            };
            let line = self.ledger.create_line("agent", author);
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
