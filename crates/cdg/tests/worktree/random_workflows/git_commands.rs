//! Everyday git commands, and the resolution of their conflicts.

use std::collections::BTreeSet;

use rand::prelude::*;

use super::Workflow;
use super::ledger::{is_conflict_marker, read_files};

const STAGE_COMMAND: &str = "git add -A -- '*.txt*'";
/// This many of the first [`GIT_COMMANDS`] write no file.
const READING_COMMAND_COUNT: usize = 6;
const GIT_COMMANDS: [&str; 25] = [
    "git add -A -- '*.txt*'; git commit -qm work",
    "git commit -qam work",
    "git commit -qam work --amend",
    "git add -u",
    "git status",
    "git gc -q",
    "git stash",
    "git stash pop",
    "git stash -u && git stash pop",
    "git restore a.txt",
    "git checkout .",
    "git clean -f -- '*.txt'",
    "git reset --hard",
    "git reset --soft origin/main",
    "git revert --no-edit HEAD",
    "git switch topic || git switch -c topic",
    "git switch main",
    "git switch --detach",
    "git merge --no-edit topic",
    "git merge --squash topic",
    "git cherry-pick topic",
    "git rebase main",
    "git commit -qam work; git pull --no-rebase --no-edit",
    "git pull --rebase --autostash",
    "git fetch && git checkout origin/main -- b.txt",
];

impl Workflow {
    pub(super) fn commit_upstream(&mut self, index: usize) {
        let upstream = self.upstream.clone();
        let (path, line) = (
            self.choose_path(&upstream),
            self.ledger.create_line("upstream"),
        );
        self.log_step(index, format!("{line} committed to {path}"));
        upstream.write_file(
            &path,
            self.insert_at_random(&upstream.read_file(&path), &line),
        );
        upstream.commit_all();
    }

    pub(super) fn run_git_command(&mut self, index: usize) {
        if !self.is_git_enabled {
            return self.check_sync(index);
        }
        let checkout = self.checkouts[index].clone();
        let old_files = read_files(&checkout);
        let command = *GIT_COMMANDS.choose(&mut self.random).unwrap();
        // Reverting or amending the first commits would remove every file.
        let is_on_own_commit = || checkout.run_git("log -1 --format=%s").starts_with("work");
        if (command.contains("revert") || command.contains("amend")) && !is_on_own_commit() {
            return;
        }
        let may_write = !GIT_COMMANDS[..READING_COMMAND_COUNT].contains(&command);
        self.may_git_have_written |= may_write;
        if may_write && self.expectations[index].has_unsynced_rename {
            // If git restored the old path before a scan, the new file would rightly be a copy.
            checkout.run_cdg("status");
        }
        // Git may refuse the command, or stop at a conflict.
        let run_script = |script: &str| {
            drop(checkout.run_shell(&format!("export GIT_EDITOR=true; ({script}) || true")))
        };
        if self.random.random_ratio(1, 3) {
            self.log_step(index, format!("agent runs {command}"));
            let agent = checkout.start_agent("claude");
            agent
                .with_shell(&self.log.len().to_string(), command)
                .run_call(|| run_script(command));
        } else {
            self.log_step(index, command);
            let access_time = checkout
                .root
                .join(".git/info/exclude")
                .metadata()
                .and_then(|metadata| metadata.accessed());
            if command.contains("clean") && access_time.unwrap() > std::time::UNIX_EPOCH {
                // Between two other git commands, a partial `git clean` leaves the same state as `rm`.
                checkout.run_cdg("status");
            }
            run_script(command);
        }
        while !checkout.run_git("ls-files --unmerged").is_empty() {
            self.expectations[index].accept_files(&checkout, &old_files);
            if self.random.random() {
                self.check_sync(index);
            }
            let option = *["--abort", "--continue", "--continue"]
                .choose(&mut self.random)
                .unwrap();
            self.log_step(index, format!("resolve the conflict, {option}"));
            for (path, text) in read_files(&checkout) {
                let mut seen_lines = BTreeSet::new();
                let lines = text
                    .split_inclusive('\n')
                    .filter(|line| !is_conflict_marker(line) && seen_lines.insert(*line));
                checkout.write_file(&path, String::from_iter(lines));
            }
            run_script(&format!(
                "{STAGE_COMMAND}; git rebase {option} || git merge {option} || git cherry-pick {option} || git revert {option}"
            ));
        }
        if read_files(&checkout).is_empty() {
            run_script("git checkout origin/main -- '*.txt'");
        }
        self.expectations[index].accept_files(&checkout, &old_files);
    }
}
