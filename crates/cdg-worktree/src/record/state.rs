//! The recorder's state. It is store metadata, so it commits atomically with the deltas it describes.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::holds::{is_closed, parse_held_branch};
use cdg_client::{Batch, Store};
use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use super::branches::BranchState;
use super::overlay_state::Overlays;
use super::redactions::Quarantine;
use super::stored_links::StoredLinks;
use crate::error::Result;
use crate::json::{decode_json, encode_json};
use crate::layout::Layout;
use crate::sessions::Sessions;

const KEY_PREFIX: &str = "worktree/";

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RecorderState {
    pub branches: BranchState,
    /// The version that the disk shows, apart from the spool and `path_bases`.
    pub base: Frontier,
    /// The version of each path that a checkout could not update.
    pub path_bases: BTreeMap<String, Frontier>,
    /// The version from which cdg created the directory. No buffer predates it, so it is not received.
    pub start_version: Frontier,
    pub inheritance: Inheritance,
    /// The key of the thread that the directory has left, while `inheritance` is pending.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub previous_thread_key: Option<String>,
    /// The number of `holds` that are in the log beside this state, and not yet in the state itself.
    #[serde(skip)]
    logged_hold_count: usize,
    #[serde(skip)]
    stored_links: StoredLinks,
    /// Identifies the directory in its holds and its recorded deltas. `None` stands for the layout's ID.
    pub directory_id: Option<String>,
    /// Marks the actors with which the directory writes.
    pub actor_tag: Option<u64>,
    /// The directory's holds that were open at its last checkout.
    pub holds: Vec<ShownHold>,
    /// The files that differ between a nested git worktree and its base.
    #[serde(skip_serializing_if = "Overlays::is_empty")]
    pub overlays: Overlays,
    /// Names the directory in the messages for its people's edits. `None` stands for its ID.
    pub source_name: Option<String>,
    /// A copy keeps the name of its original until it has recorded the edits that were pending there.
    pub is_source_name_shared: bool,
    /// The files of a copied or rolled-back directory that may show a version after `base`.
    pub unverified_paths: BTreeSet<String>,
    /// The base that was assumed for a copied or restored directory, until all its files are scanned.
    pub copied_version: Option<Frontier>,
    /// Whether that base is only the start of the branch, because the real one is unknown.
    pub is_base_lost: bool,
    /// When the copy was made. Its original may still record the changes that were pending then.
    pub copy_time_ms: Option<u64>,
    /// The files that a restart has left empty, until a checkout has written them or they have changed.
    pub emptied_paths: BTreeSet<String>,
    /// The version of each displaced file that has a recorded edit, by the ID of its swap.
    pub displaced_bases: BTreeMap<u64, Frontier>,
    /// Set from before a checkout writes its first file until its result is saved.
    pub pending_checkout: Option<PendingCheckout>,
    /// The number of redactions that the files on disk reflect.
    pub redaction_count: usize,
    #[serde(skip_serializing_if = "Quarantine::is_empty")]
    pub quarantine: Quarantine,
    /// The nonce of the last spool entry that is completely recorded.
    pub recorded_nonce: Option<i64>,
    #[serde(flatten)]
    pub sessions: Sessions,
}

/// Whether the changes that the directory has received in earlier threads are protected.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub enum Inheritance {
    #[default]
    None,
    /// The files with which the directory has entered this thread are not recorded yet.
    Pending,
    /// This version has those files.
    Active(Frontier),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PendingCheckout {
    pub nonce: u64,
    pub target: Frontier,
    /// The holds that the files show on top of `target`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<ShownHold>,
}

impl PendingCheckout {
    /// Returns the version that the file at `path` shows once it is written.
    pub fn get_shown_version(&self, path: &str) -> Frontier {
        let holds = self.holds.iter().filter(|hold| hold.paths.contains(path));
        add_tips(&self.target, holds)
    }
}

/// One of the directory's own holds.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ShownHold {
    pub branch: String,
    pub tip: Frontier,
    /// The paths at which the disk shows `tip`.
    pub paths: BTreeSet<String>,
    /// Whether `cdg switch` has left the branch that the hold is for.
    pub is_hidden: bool,
    /// Whether the changes predate a copy of the directory.
    pub is_copied: bool,
}

/// Returns the union of `base` and the tips of `holds`.
pub fn add_tips<'a>(base: &Frontier, holds: impl IntoIterator<Item = &'a ShownHold>) -> Frontier {
    let mut tips = base.to_vec();
    holds
        .into_iter()
        .for_each(|hold| tips.extend(hold.tip.iter()));
    Frontier::from_iter(tips)
}

impl Layout {
    /// Returns the branch on which the directory records, from the `store` of its thread.
    pub fn read_branch(&self, store: &Store) -> Result<String> {
        let branch = RecorderState::load(store, self)?.branches.current;
        Ok(branch.unwrap_or_else(|| self.get_first_branch().to_owned()))
    }

    /// Returns the git branch or the commit that the directory is on, while the thread has no branch for it.
    pub fn read_unrecorded_head(&self, store: &Store) -> Result<Option<String>> {
        let state = RecorderState::load(store, self)?;
        let record = state.branches.get_deferred_record();
        Ok(record.map(|record| {
            record
                .git_branch
                .as_ref()
                .unwrap_or(&record.commit)
                .to_string()
        }))
    }
}

impl RecorderState {
    pub fn load(store: &Store, layout: &Layout) -> Result<Self> {
        let key = format_key(layout);
        let Some(bytes) = store.get_metadata(&key)? else {
            return Ok(Self::default());
        };
        let mut state: Self = decode_json(&bytes, key)?;
        state.stored_links = StoredLinks::load(store, layout, &mut state.sessions.pending_links)?;
        loop {
            let key = format_log_key(layout, state.logged_hold_count);
            let Some(bytes) = store.get_metadata(&key)? else {
                return Ok(state);
            };
            let hold: ShownHold = decode_json(&bytes, key)?;
            (state.holds).retain(|earlier| earlier.paths.is_disjoint(&hold.paths));
            state.add_logged_hold(hold);
        }
    }

    pub fn get_directory_id<'a>(&'a self, layout: &'a Layout) -> &'a str {
        self.directory_id.as_deref().unwrap_or(layout.get_id())
    }

    /// Makes `hold` part of the state when `batch` commits. Saving the whole state with each of many
    /// holds would take quadratic time. Call [`Self::add_logged_hold`] after that commit.
    pub fn log_hold(&self, layout: &Layout, hold: &ShownHold, batch: &mut Batch) {
        let key = format_log_key(layout, self.logged_hold_count);
        batch.metadata.push((key, Some(encode_json(hold))));
    }

    pub fn add_logged_hold(&mut self, hold: ShownHold) {
        self.holds.push(hold);
        self.logged_hold_count += 1;
    }

    /// Notes that the files for which `is_written` is true now show `holds`, and no others.
    pub fn show_holds(&mut self, holds: &[ShownHold], is_written: impl Fn(&String) -> bool) {
        let mut entries = BTreeMap::new();
        for mut hold in std::mem::take(&mut self.holds) {
            hold.paths.retain(|path| !is_written(path));
            entries.insert((hold.branch.clone(), hold.tip.clone()), hold);
        }
        entries.retain(|_, hold| hold.is_hidden || !hold.paths.is_empty());
        for hold in holds {
            let key = (hold.branch.clone(), hold.tip.clone());
            let entry = entries.entry(key).or_insert_with(|| ShownHold {
                paths: BTreeSet::new(),
                ..hold.clone()
            });
            (entry.paths).extend(hold.paths.iter().filter(|path| is_written(path)).cloned());
        }
        self.holds.extend(entries.into_values());
    }

    /// Format 1 state has a base, but no branch.
    pub fn has_joined(&self) -> bool {
        self.branches.current.is_some() || !self.base.is_empty()
    }

    /// Takes what links the messages of a subagent in a nested worktree to the call that started it.
    pub fn inherit_conversations(&mut self, parent: &RecorderState) {
        self.sessions = parent.sessions.fork();
    }

    /// Returns the version that the file at `path` shows: its base, and the tip of its hold.
    pub fn get_shown_version(&self, path: &str) -> Frontier {
        let holds = self.holds.iter().filter(|hold| hold.paths.contains(path));
        add_tips(self.get_base(path), holds)
    }

    /// Returns `version` of `branch` with this directory's open holds. That is what a checkout of `version`
    /// writes, so every question about the files on disk is asked of it.
    pub fn add_open_holds(
        &self,
        document: &mut cdg_client::Document,
        branch: &str,
        version: &Frontier,
    ) -> Result<Frontier> {
        let mut tips = version.to_vec();
        for hold in &self.holds {
            if parse_held_branch(&hold.branch, branch).is_some()
                && !is_closed(document, &hold.branch)?
            {
                tips.extend(document.get_head(&hold.branch)?.iter());
            }
        }
        Ok(match tips.len() == version.len() {
            true => version.clone(),
            false => document.get_graph().reduce_frontier(&tips),
        })
    }

    /// Returns the version of the branch that the file at `path` shows, without held changes.
    pub fn get_base(&self, path: &str) -> &Frontier {
        self.path_bases.get(path).unwrap_or(&self.base)
    }

    pub fn add_to_batch(&mut self, layout: &Layout, batch: &mut Batch) {
        (self.stored_links).add_to_batch(self.sessions.pending_links.iter(), layout, batch);
        let log_indexes = 0..std::mem::take(&mut self.logged_hold_count);
        (batch.metadata).extend(log_indexes.map(|index| (format_log_key(layout, index), None)));
        batch
            .metadata
            .push((format_key(layout), Some(encode_json(self))));
    }
}

fn format_key(layout: &Layout) -> String {
    format!("{KEY_PREFIX}{}", layout.get_id())
}

fn format_log_key(layout: &Layout, index: usize) -> String {
    format!("holds/{}/{index}", layout.get_id())
}
