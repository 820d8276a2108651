//! What admission stores in the capture database, each as one JSON value.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Naming, Reason};
use crate::disk::handle::FileIdentity;

pub const ADMISSION_KEY: &str = "admission";
pub const SEEN_FILES_KEY: &str = "seen_files";
/// The cached answers of git.
pub const RULES_KEY: &str = "file_rules";
/// Set by the migration of a database that lacks the filtered paths, until a scan has noted them.
pub const LACKS_FILTERED_PATHS_KEY: &str = "lacks_filtered_paths";
/// The files that have changed while git hid them, and that no scan has found visible since.
pub const HIDDEN_FILES_KEY: &str = "hidden_files";
/// Those that a scan has then spooled, until they are recorded.
pub const REVEALED_FILES_KEY: &str = "revealed_files";

/// The line hashes of a file when git last hid it. `None` if it was absent, binary or large then.
pub type HiddenLines = Option<Vec<u64>>;

/// Every scan reads this.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct AdmissionState {
    /// The list. An absent file stays in it, because it may return, as from a stash.
    pub listed_paths: BTreeMap<String, Reason>,
    /// The paths that have been named since the last full scan.
    pub named_paths: BTreeMap<String, Naming>,
    /// The first full scan finds the uncommitted files that the thread starts with.
    pub has_full_scan: bool,
}

/// The unrecorded files and directories that existed when a scan last listed their directory.
#[derive(Default, Serialize, Deserialize)]
pub struct SeenFiles {
    /// Those that were ignored or listed.
    pub private_entries: BTreeMap<String, PrivateEntry>,
    /// Those that were admitted, but were being written, unreadable, or under an editor's temporary name.
    pub public_files: BTreeMap<String, Option<FileIdentity>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PrivateEntry {
    /// That with which a file is listed if it turns out to be this one.
    pub reason: Reason,
    pub is_directory: bool,
    pub identity: Option<FileIdentity>,
}
