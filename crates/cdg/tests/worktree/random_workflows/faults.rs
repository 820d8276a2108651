//! Kills, network cuts, copies and power losses.

use std::collections::BTreeSet;
use std::process::Stdio;
use std::time::Duration;

use cdg_testkit::LinkState;
use rand::prelude::*;

use super::Workflow;
use super::ledger::{count_lines, read_files};
use crate::fixture::get_binary;

const MAX_CHECKOUT_COUNT: usize = 4;

/// Returns a shell command that runs `command` with another boot ID, which it stores at `../boot_id`.
fn format_restart_command(command: &str) -> String {
    format!(
        "cat /proc/sys/kernel/random/uuid > ../boot_id; unshare --map-root-user --mount sh -ec \
         'mount --bind ../boot_id /proc/sys/kernel/random/boot_id; {command}'"
    )
}

impl Workflow {
    pub(super) fn kill_sync(&mut self, index: usize) {
        self.log_step(index, "killed sync");
        let mut command = self.checkouts[index].create_command(get_binary(), "sync");
        let mut process = command
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        std::thread::sleep(Duration::from_millis(self.random.random_range(0..120)));
        process.kill().unwrap();
        process.wait().unwrap();
    }

    /// The cut lasts until the next complete sync.
    pub(super) fn cut_network(&mut self, index: usize) {
        self.log_step(index, "network cut");
        self.network.set_state(LinkState::Refusing);
        self.checkouts[index].run_cdg("status");
    }

    pub(super) fn toggle_watcher(&mut self, index: usize) {
        if let Some((watched_index, _)) = self.watcher.take() {
            return self.log_step(watched_index, "watcher killed");
        }
        self.log_step(index, "watcher started");
        self.watcher = Some((index, self.checkouts[index].start_watcher()));
    }

    fn stop_watcher(&mut self, index: usize) {
        self.watcher
            .take_if(|(watched_index, _)| *watched_index == index);
    }

    pub(super) fn copy_checkout(&mut self, index: usize) {
        let name = self.checkouts.len().to_string();
        if self.checkouts.len() < MAX_CHECKOUT_COUNT {
            self.stop_watcher(index);
            self.log_step(index, format!("copied to {name}"));
            self.checkouts[index].run_shell(&format!("cp -a . ../{name}"));
            (self.checkouts).push(self.checkouts[index].get_sibling(&name));
            let mut expectation = self.expectations[index].clone();
            // The copy holds a pending rename. If the original then loses the renamed file, it records
            // the file at the old path as an edit, so the hold shows those lines in both files.
            let files = read_files(&self.checkouts[index]);
            let texts = (expectation.renamed_lines.keys()).filter_map(|path| files.get(path));
            for line in texts.flat_map(|text| text.lines()) {
                self.ledger.get_record(line).rewrite_count += 1;
                expectation.rewritten_lines.insert(line.to_owned());
            }
            let mut lines = BTreeSet::from_iter(count_lines(&files).into_keys());
            lines.retain(|line| {
                let seen = self
                    .expectations
                    .iter()
                    .filter(|other| other.has_seen_line(line));
                seen.count() == 1
            });
            expectation.pending_lines = lines;
            self.expectations.push(expectation);
        }
    }

    /// The power fails while a file is being rewritten. Half of the time, a person appends to what is
    /// left before the first scan.
    pub(super) fn lose_power(&mut self, index: usize) {
        self.stop_watcher(index);
        let (checkout, files) = (
            self.checkouts[index].clone(),
            read_files(&self.checkouts[index]),
        );
        let Some((path, text)) = files
            .iter()
            .choose(&mut self.random)
            .filter(|_| self.can_restart)
        else {
            return;
        };
        let line_count = *[0, 0, 5].choose(&mut self.random).unwrap();
        let mut remainder = String::from_iter(text.split_inclusive('\n').take(line_count));
        if self.random.random() {
            let line = self.ledger.create_line("person", Some(index));
            remainder = self.insert_at_random(&remainder, &line);
        }
        self.log_step(index, format!("power loss leaves {remainder:?} in {path}"));
        checkout.write_file(path, remainder);
        let expectation = &mut self.expectations[index];
        let [removed_lines, _] = expectation.accept_files(&files, &read_files(&checkout));
        expectation.returning_lines.extend(removed_lines);
        self.buffers
            .retain(|(other_index, _), _| *other_index != index);
        checkout.run_shell(&format_restart_command(&format!("{} status", get_binary())));
    }
}
