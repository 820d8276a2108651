//! Everyday git commands, and the resolution of their conflicts.

use std::collections::BTreeSet;

use cdg_diff::diff_text_lines;
use rand::prelude::*;

use super::Workflow;
use super::ledger::{Files, count_lines, is_conflict_marker, read_files};

const STAGE_COMMAND: &str = "git add -A -- '*.txt*'";
/// This many of the first [`GIT_COMMANDS`] write no file.
const READING_COMMAND_COUNT: usize = 6;
const GIT_COMMANDS: [&str; 28] = [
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
    "git checkout-index -af",
    "git diff -- b.txt | git apply -R",
    "yes | git restore -p c.txt",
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
            read_files(&upstream)
                .into_keys()
                .choose(&mut self.random)
                .unwrap(),
            self.ledger.create_line("upstream", None),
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
        let mut old_files = read_files(&checkout);
        let command = *GIT_COMMANDS.choose(&mut self.random).unwrap();
        // Reverting or amending the first commits would remove every file.
        let is_on_own_commit = || checkout.run_git("log -1 --format=%s").starts_with("work");
        if (command.contains("revert") || command.contains("amend")) && !is_on_own_commit() {
            return;
        }
        self.may_git_have_written |= !GIT_COMMANDS[..READING_COMMAND_COUNT].contains(&command);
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
            for (path, text) in read_files(&checkout) {
                let old_text = old_files.get(&path).map_or("", String::as_str);
                for block in diff_text_lines(old_text, &text) {
                    for line in text[block.new].lines() {
                        self.ledger.get_record(line).has_ambiguous_cause = true;
                    }
                }
            }
        } else {
            self.log_step(index, command);
            run_script(command);
        }
        while !checkout.run_git("ls-files --unmerged").is_empty() {
            self.accept_git_changes(index, &old_files);
            if self.random.random() {
                self.check_sync(index);
            }
            old_files = read_files(&checkout);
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
        self.accept_git_changes(index, &old_files);
    }

    fn accept_git_changes(&mut self, index: usize, old_files: &Files) {
        let (files, expectation) = (
            read_files(&self.checkouts[index]),
            &mut self.expectations[index],
        );
        // A concurrent edit brings back a removed file, also beside one that git has created anew.
        for (side, other_side) in [(old_files, &files), (&files, old_files)] {
            let texts = side
                .iter()
                .filter(|(path, _)| !other_side.contains_key(*path));
            let lines = texts.flat_map(|(_, text)| text.lines().map(str::to_owned));
            expectation.revivable_lines.extend(lines);
        }
        for (path, text) in &files {
            // As after a stale save, a file at a path that this directory has vacated is a new one.
            if !old_files.contains_key(path) && expectation.vacated_paths.contains(path) {
                for line in text.lines() {
                    let record = self.ledger.get_record(line);
                    record.copy_count = record.copy_count.max(1);
                }
            }
        }
        let [removed_lines, added_lines] = expectation.accept_files(old_files, &files);
        self.log_line_changes(index, &removed_lines, &added_lines);
        // If git restores the old path of a renamed file, the new file is a copy.
        let counts = count_lines(&files);
        for line in &added_lines {
            let record = self.ledger.get_record(line);
            match counts[line] {
                1 => record.rewrite_count += 1,
                _ => record.copy_count += 1,
            }
        }
        for line in &removed_lines {
            let record = self.ledger.get_record(line);
            record.is_discarded = true;
            // If no scan has seen the new path of a renamed file, only the rename has removed it.
            let mut renamed_lines = self.expectations[index].renamed_lines.values();
            let is_renamed = renamed_lines.any(|lines| lines.contains(line));
            let is_committed = || {
                self.checkouts[index]
                    .run_shell("git grep -h '' HEAD -- '*.txt*' || true")
                    .contains(line)
            };
            record.is_removable |=
                is_renamed && record.is_unprotected(line, index) && is_committed();
        }
        (self.ledger).accept_refilled_paths(&files, &mut self.expectations[index]);
    }
}
