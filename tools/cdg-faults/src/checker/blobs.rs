//! Checks that each clone has every binary file that was synced before it began.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{CheckResult, require};
use crate::history::{Action, Event};

/// Maps the path of each acknowledged file to whether its redaction is acknowledged too.
type AcknowledgedFiles<'a> = BTreeMap<&'a str, bool>;

#[derive(Default)]
pub(super) struct BlobChecker<'a> {
    written_hashes: HashMap<&'a str, &'a str>,
    redacted_paths: BTreeSet<&'a str>,
    acknowledged: AcknowledgedFiles<'a>,
    backed_up: AcknowledgedFiles<'a>,
    /// What each running clone or backup must hold, by its start time.
    required: HashMap<u64, AcknowledgedFiles<'a>>,
    restore_time_us: u64,
}

impl<'a> BlobChecker<'a> {
    pub fn start_event(&mut self, event: &Event) {
        if matches!(event.action, Action::CloneBlobs(_) | Action::BackUp) {
            self.required
                .insert(event.start_us, self.acknowledged.clone());
        }
    }

    pub fn end_event(&mut self, event: &'a Event) -> CheckResult {
        let required = self.required.remove(&event.start_us).unwrap_or_default();
        match &event.action {
            Action::WriteBlob { path, hash } => drop(self.written_hashes.insert(path, hash)),
            Action::RedactBlob { path } => drop(self.redacted_paths.insert(path)),
            Action::SyncBlob { path } if event.start_us > self.restore_time_us => {
                self.acknowledged
                    .insert(path, self.redacted_paths.contains(path.as_str()));
            }
            Action::BackUp => self.backed_up = required,
            Action::Restore => {
                self.restore_time_us = event.end_us;
                for files in self.required.values_mut() {
                    files.retain(|path, is_redacted| self.backed_up.get(path) == Some(is_redacted));
                }
                self.acknowledged = self.backed_up.clone();
            }
            Action::CloneBlobs(hashes) => self.check_clone(hashes, &required)?,
            _ => {}
        }
        Ok(())
    }

    fn check_clone(
        &self,
        hashes: &BTreeMap<String, Option<String>>,
        required: &AcknowledgedFiles,
    ) -> CheckResult {
        for (&path, &is_redacted) in required {
            require!(
                AcknowledgedDeltasArrive,
                hashes.contains_key(path),
                "the clone lacks {path}"
            );
            require!(
                Erasure,
                !is_redacted || hashes[path].is_none(),
                "the redacted file {path} has content"
            );
        }
        for (path, hash) in hashes {
            let is_expected = match hash {
                Some(hash) => self.written_hashes.get(path.as_str()) == Some(&hash.as_str()),
                None => self.redacted_paths.contains(path.as_str()),
            };
            require!(
                CompleteState,
                is_expected,
                "{path} has the unexpected hash {hash:?}"
            );
        }
        Ok(())
    }
}
