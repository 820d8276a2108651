//! The user's part in holds, and in files that are listed as not recorded.

use rand::prelude::*;
use serde_json::Value;

use super::Workflow;
use crate::fixture::get_binary;

impl Workflow {
    /// Accepts or drops one of the holds that checkout `index` lists, of any directory.
    pub(super) fn resolve_hold(&mut self, index: usize) {
        let holds = self.list_holds(index);
        if let Some(hold) = holds.choose(&mut self.random) {
            self.end_hold(index, hold);
        }
    }

    /// Returns whether checkout `index` had a hold.
    pub(super) fn resolve_own_holds(&mut self, index: usize) -> bool {
        let hold_count = self.list_holds(index).len();
        // Ending one hold can supersede another.
        for _ in 0..hold_count {
            if let Some(hold) = self
                .list_holds(index)
                .iter()
                .find(|hold| hold["own"] == true)
            {
                self.end_hold(index, hold);
            }
        }
        hold_count > 0
    }

    fn list_holds(&self, index: usize) -> Vec<Value> {
        serde_json::from_value(self.checkouts[index].run_json("conflicts")["holds"].take()).unwrap()
    }

    /// Whatever the hold's patch shows becomes the user's decision, and nothing else does.
    fn end_hold(&mut self, index: usize, hold: &Value) {
        let should_accept = self.random.random();
        let [id, path] = [&hold["id"], &hold["paths"][0]].map(|value| value.as_str().unwrap());
        let patches = hold["files"].as_array().unwrap().iter();
        let patches = patches.filter(|file| file["path"].as_str().unwrap().contains(".txt"));
        let lines = patches.flat_map(|file| file["patch"].as_str().unwrap().lines());
        let changes = Vec::from_iter(lines.filter(|line| {
            line.starts_with(['+', '-']) && !line.starts_with("+++") && !line.starts_with("---")
        }));
        let verb = if should_accept { "accept" } else { "drop" };
        self.log_step(index, format!("{verb} {id} {} {changes:?}", hold["paths"]));
        let option = if should_accept { "" } else { "--source HEAD" };
        let arguments = format!("resolve {path} --hold {id} {option}");
        let output = self.checkouts[index]
            .create_command(get_binary(), &arguments)
            .output()
            .unwrap();
        if !output.status.success() {
            let is_superseded = String::from_utf8_lossy(&output.stderr).contains("no open hold");
            return assert!(is_superseded && self.watcher.is_some(), "{output:?}");
        }
        for change in changes {
            let record = self.ledger.get_record(&change[1..]);
            // The original of a copy records such a change too, whatever the copy decides.
            record.is_restorable |= hold["reason"].as_str().unwrap().contains("predates a copy");
            match (change.starts_with('+'), should_accept) {
                (true, true) => {
                    record.is_restorable = true;
                    record.copy_count += std::mem::take(&mut record.rewrite_count);
                }
                (false, false) => {
                    record.copy_count += std::mem::take(&mut record.rewrite_count);
                    // A hold can also repeat a received deletion, as after git's autostash.
                    if hold["own"] == true {
                        (self.expectations[index].returning_lines).insert(change[1..].to_owned());
                    }
                    for expectation in &mut self.expectations {
                        let line = expectation.removed_lines.get(&change[1..]);
                        expectation.returning_lines.extend(line.cloned());
                    }
                }
                (true, false) | (false, true) => record.is_removable = true,
            }
        }
    }

    /// Names each `.txt` file that the output of a sync lists as not recorded.
    pub(super) fn add_listed_files(&mut self, index: usize, sync_result: &Value) {
        for file in sync_result["unrecorded_files"]
            .as_array()
            .into_iter()
            .flatten()
        {
            let path = file["path"].as_str().unwrap();
            if path.contains(".txt") {
                self.log_step(index, format!("add {file}"));
                self.checkouts[index].run_cdg(&format!("add {path}"));
            }
        }
    }
}
