//! Converts the private paths of capture formats 1 and 2 to the list of unrecorded files.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{Connection, OptionalExtension, params};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use super::checksum::{append_checksum, remove_checksum};
use crate::admission::Reason;
use crate::admission::state::{
    ADMISSION_KEY, AdmissionState, HIDDEN_FILES_KEY, HiddenLines, LACKS_FILTERED_PATHS_KEY,
    PrivateEntry, REVEALED_FILES_KEY, RULES_KEY, SEEN_FILES_KEY, SeenFiles,
};
use crate::disk::ignore_rules::is_staging_path;
use crate::error::Result;
use crate::json::{decode_json, encode_json};

/// The evidence of format 2 that birth times replace.
const OBSOLETE_KEYS: [&str; 4] = [
    "preexisting_files",
    "creating_calls",
    "private_text_samples",
    "forced_moved_paths",
];

#[derive(Deserialize)]
struct ExcludedEntry {
    is_directory: bool,
}

fn take_value<T: DeserializeOwned>(connection: &Connection, key: &str) -> Result<Option<T>> {
    let sql = "DELETE FROM properties WHERE key = ? RETURNING value";
    let stored = connection
        .query_row(sql, [key], |row| row.get(0))
        .optional()?;
    let decode_value = |stored| decode_json(&remove_checksum(key, stored)?, key);
    stored.map(decode_value).transpose()
}

fn take_paths(connection: &Connection, key: &str) -> Result<BTreeSet<String>> {
    Ok(take_value(connection, key)?.unwrap_or_default())
}

fn insert_value(connection: &Connection, key: &str, value: &impl Serialize) -> Result<()> {
    let stored = append_checksum(key, encode_json(value));
    connection.execute(
        "INSERT OR REPLACE INTO properties VALUES (?, ?)",
        params![key, stored],
    )?;
    Ok(())
}

/// Call this inside a transaction, after the tables have format 2.
pub fn migrate_admission(connection: &Connection) -> Result<()> {
    let mut state = AdmissionState {
        has_full_scan: true,
        ..AdmissionState::default()
    };
    let untracked_paths = take_paths(connection, "preexisting_paths")?;
    let mut seen = SeenFiles {
        private_entries: take_private_entries(connection, &untracked_paths)?,
        ..SeenFiles::default()
    };
    for path in untracked_paths {
        if let Some(entry) = seen.private_entries.get_mut(&path) {
            entry.reason = Reason::PredatesThread;
        }
        state.listed_paths.insert(path, Reason::PredatesThread);
    }
    // Each of these may be a file or a directory.
    for path in take_paths(connection, "private_paths")? {
        let entry = PrivateEntry {
            reason: Reason::WasIgnored,
            is_directory: true,
            identity: None,
        };
        seen.private_entries.entry(path.clone()).or_insert(entry);
        state.listed_paths.insert(path, Reason::WasIgnored);
    }
    let new_files: Option<Vec<(IgnoredAny, String)>> =
        take_value(connection, "files_before_disable")?;
    (seen.public_files).extend(
        new_files
            .into_iter()
            .flatten()
            .map(|(_, path)| (path, None)),
    );
    insert_value(connection, ADMISSION_KEY, &state)?;
    insert_value(connection, SEEN_FILES_KEY, &seen)?;

    for (old_key, key) in [
        ("hidden_edits", HIDDEN_FILES_KEY),
        ("revealed_paths", REVEALED_FILES_KEY),
    ] {
        let paths = take_paths(connection, old_key)?.into_iter();
        let files = BTreeMap::from_iter(paths.map(|path| (path, HiddenLines::None)));
        insert_value(connection, key, &files)?;
    }
    // Release 0.3.1 wrote this value when it had noted the filtered paths.
    if take_value::<IgnoredAny>(connection, "preexisting_checkout_identities")?.is_none() {
        insert_value(connection, LACKS_FILTERED_PATHS_KEY, &true)?;
    }
    for key in OBSOLETE_KEYS.into_iter().chain([RULES_KEY]) {
        take_value::<IgnoredAny>(connection, key)?;
    }
    request_listings(connection)
}

/// Returns the ignored and untracked entries that the last scans saw. Their inodes are unknown.
fn take_private_entries(
    connection: &Connection,
    untracked_paths: &BTreeSet<String>,
) -> Result<BTreeMap<String, PrivateEntry>> {
    let create_entry = |is_directory| PrivateEntry {
        reason: Reason::WasIgnored,
        is_directory,
        identity: None,
    };
    if let Some(entries) =
        take_value::<BTreeMap<String, ExcludedEntry>>(connection, "excluded_entries")?
    {
        let entries = entries.into_iter();
        return Ok(entries
            .map(|(path, entry)| (path, create_entry(entry.is_directory)))
            .collect());
    }
    let mut statement = connection.prepare("SELECT path FROM ignored_paths")?;
    let rows = statement.query_map([], |row| row.get(0))?;
    let mut paths: BTreeSet<String> = rows.collect::<rusqlite::Result<_>>()?;
    paths.retain(|path| !is_staging_path(path));
    paths.extend(untracked_paths.iter().cloned());
    Ok(paths
        .into_iter()
        .map(|path| (path, create_entry(false)))
        .collect())
}

/// Without its fingerprint, each directory is listed again, which finds its private files. The
/// flags byte stops the scans of an older watcher that is still running, and has lost its private paths.
fn request_listings(connection: &Connection) -> Result<()> {
    let mut statement = connection.prepare("SELECT path, record FROM directories")?;
    let rows = statement.query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?;
    for (path, stored) in rows.collect::<rusqlite::Result<Vec<(String, Vec<u8>)>>>()? {
        let mut record = remove_checksum(&path, stored)?;
        record
            .iter_mut()
            .take(size_of::<u64>())
            .for_each(|byte| *byte = 0);
        record.push(0);
        let sql = "UPDATE directories SET record = ? WHERE path = ?";
        (connection.prepare_cached(sql)?).execute(params![append_checksum(&path, record), path])?;
    }
    Ok(())
}
