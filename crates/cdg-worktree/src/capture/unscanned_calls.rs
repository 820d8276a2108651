//! A closing hook names the files that its call has written. If it could not scan,
//! the next scan does.

use std::collections::BTreeMap;

use super::Capture;
use super::database::Database;
use super::index_editor::IndexEditor;
use crate::admission::Naming;
use crate::error::Result;
use crate::hooks::event::{EventKind, HookEvent};

/// The written paths of each call whose closing hook has not scanned, by the call's key.
const UNSCANNED_CALLS_KEY: &str = "unscanned_calls";

/// Returns the key and the written paths of the call that `event` closes, if it has any.
fn find_writes(event: &HookEvent) -> Option<(String, Vec<String>)> {
    let EventKind::ToolEnd(call) = &event.kind else {
        return None;
    };
    let paths = call.list_written_paths();
    (!paths.is_empty()).then(|| (event.format_call_key(call), paths))
}

impl Database {
    fn load_unscanned_calls(&self) -> Result<BTreeMap<String, Vec<String>>> {
        Ok(self.get_value(UNSCANNED_CALLS_KEY)?.unwrap_or_default())
    }

    pub(super) fn add_unscanned_call(&self, event: &HookEvent) -> Result<()> {
        let Some((call_key, paths)) = find_writes(event) else {
            return Ok(());
        };
        let mut calls = self.load_unscanned_calls()?;
        calls.insert(call_key, paths);
        self.set_value(UNSCANNED_CALLS_KEY, &calls)
    }
}

impl Capture {
    /// The caller holds the scan lease.
    pub(super) fn admit_unscanned_writes(&self) -> Result<()> {
        let (database, mut calls) = (&self.database, BTreeMap::new());
        // The events stay unspooled, because their calls' commands explain this scan's changes.
        for id in database.list_unspooled_events()? {
            // Spooling the event reports an error, or adds the call for a later scan.
            let event = database.event_files.read_event(id).ok();
            calls.extend(event.and_then(|(event, _)| find_writes(&event)));
        }
        if calls.is_empty() && database.load_unscanned_calls()?.is_empty() {
            return Ok(());
        }
        database.run_transaction(|| {
            calls.append(&mut database.load_unscanned_calls()?);
            let mut index = IndexEditor::new(database);
            self.name_paths(&mut index, calls.values().flatten(), Naming::Call)?;
            database.remove_value(UNSCANNED_CALLS_KEY)?;
            index.save()
        })
    }
}
