//! Keeps stale saves recognizable across git's changes of a file, and in the next thread.
//!
//! Both shelve the file's older bases, because its characters may then be new. If a save lacks the
//! remote changes that followed such a base, and the recorded file has them, the older text is recorded
//! again, and that version becomes the base of the save.

use std::collections::BTreeMap;

use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use super::attribution::Attribution;
use super::{Cause, Origin, Recorder, read_content, stale_saves};
use crate::clock::get_time_ms;
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;
use crate::lineage::{is_stale_save, measure_distance, revises_insertion, undoes_change};
use crate::other_threads::OtherThreads;
use crate::worktree::Worktree;

/// Bounds the work of starting a thread, for which a hook waits.
const MAX_INHERITED_PATH_COUNT: u32 = 1000;

#[derive(Serialize, Deserialize)]
struct ShelvedBases {
    bases: Vec<Frontier>,
    /// The version that git replaced, or the last one in `thread`.
    version: Frontier,
    /// The earlier thread that has these versions.
    thread: Option<String>,
}

struct ShelvedTexts {
    /// Those of the first and the last base.
    older: Vec<FileContent>,
    replaced: FileContent,
}

impl ShelvedTexts {
    /// Lists the older texts all of whose later changes `content` has.
    fn list_continued(&self, content: Option<&FileContent>) -> Vec<&FileContent> {
        let is_continued = |older: &&FileContent| {
            content.and_then(FileContent::as_text).is_some()
                && !undoes_change([Some(older), Some(&self.replaced), content])
        };
        self.older.iter().filter(is_continued).collect()
    }
}

impl Worktree {
    /// Shelves the older bases of the directory's `previous` thread.
    pub(crate) fn inherit_older_bases(&self, previous: &Worktree) -> Result<()> {
        let (source, state) = (previous.capture.get_database(), previous.load_state()?);
        let list_paths = |format: fn(&str) -> String| {
            source.list_key_suffixes(&format(""), MAX_INHERITED_PATH_COUNT)
        };
        let mut shelves = BTreeMap::<String, ShelvedBases>::new();
        for path in list_paths(format_key)? {
            shelves.extend(
                source
                    .get_value(&format_key(&path))?
                    .map(|shelved| (path, shelved)),
            );
        }
        for path in list_paths(stale_saves::format_key)? {
            // The resolution of a conflict may take one side, as a stale save does.
            if source
                .get_value::<Frontier>(&stale_saves::format_conflict_key(&path))?
                .is_none()
                && let Some(bases) = source.get_value(&stale_saves::format_key(&path))?
            {
                let version = state.get_base(&path).clone();
                shelves.insert(
                    path,
                    ShelvedBases {
                        bases,
                        version,
                        thread: None,
                    },
                );
            }
        }
        let database = self.capture.get_database();
        database.run_transaction(|| {
            shelves.into_iter().try_for_each(|(path, mut shelved)| {
                (shelved.thread)
                    .get_or_insert_with(|| previous.get_layout().get_thread().to_owned());
                database.set_value(&format_key(&path), &shelved)
            })
        })
    }
}

pub(super) fn format_key(path: &str) -> String {
    format!("shelved_bases/{path}")
}

impl Recorder<'_> {
    fn load_shelved_bases(&self, path: &str) -> Result<Option<ShelvedBases>> {
        let shelved = self.capture.get_database().get_value(&format_key(path))?;
        Ok(shelved.filter(|_| !self.saved_paths.contains(path)))
    }

    /// Returns `None` if the store lacks the versions, as after a rollback or pruning.
    fn read_shelved_texts(
        &mut self,
        path: &str,
        shelved: &ShelvedBases,
    ) -> Result<Option<ShelvedTexts>> {
        let layout = self.capture.get_layout();
        let mut other_threads = OtherThreads::new(layout);
        let document = match shelved
            .thread
            .as_deref()
            .filter(|name| *name != layout.get_thread())
        {
            None => self.replica.get_document(),
            // A damaged thread must not keep this one from being recorded.
            Some(name) => match (shelved.version.first())
                .and_then(|delta| other_threads.find_replica(name, *delta).ok()?)
            {
                Some(replica) => replica.get_document(),
                None => return Ok(None),
            },
        };
        let mut contents = Vec::new();
        let bases = shelved
            .bases
            .first()
            .into_iter()
            .chain(shelved.bases.last());
        for version in bases.chain([&shelved.version]) {
            if !version
                .iter()
                .all(|delta| document.get_graph().contains(*delta))
            {
                return Ok(None);
            }
            contents.push(match read_content(document, version, path) {
                Err(_) if shelved.thread.is_some() => return Ok(None),
                result => result?.filter(|content| content.as_text().is_some()),
            });
        }
        contents.dedup();
        Ok(contents.pop().flatten().map(|replaced| ShelvedTexts {
            older: contents
                .into_iter()
                .flatten()
                .filter(|older| *older != replaced)
                .collect(),
            replaced,
        }))
    }

    /// If `saved` is a stale save of a shelved text, records that text and then the current one again,
    /// so that the file has an older base for it.
    pub(super) fn restore_shelved_base(
        &mut self,
        path: &str,
        saved: &FileContent,
        attribution: &Attribution,
    ) -> Result<()> {
        let Some(shelved) = self.load_shelved_bases(path)? else {
            return Ok(());
        };
        let current = read_content(self.replica.get_document(), self.state.get_base(path), path)?;
        let (Some(texts), Some(current)) = (self.read_shelved_texts(path, &shelved)?, current)
        else {
            self.saved_paths.insert(path.to_owned());
            return Ok(());
        };
        let continued = texts.list_continued(Some(&current));
        let Some(older) = continued
            .into_iter()
            .min_by_key(|older| measure_distance(Some(older), saved))
        else {
            // A scan may take the result of an autostash for git's change and an edit.
            if texts.list_continued(Some(saved)).is_empty() {
                self.saved_paths.insert(path.to_owned());
            }
            return Ok(());
        };
        let strings = [older, &current, saved].map(|content| content.as_text().unwrap_or_default());
        if *saved == current
            || attribution.has_shell_call()
            || attribution.has_informed_call(path, strings)
        {
            return Ok(());
        }
        if saved.as_text().is_none()
            || !undoes_change([Some(older), Some(&texts.replaced), Some(saved)])
            || !is_stale_save([&current, older, saved])
            || revises_insertion([&texts.replaced, &current], older, saved)
        {
            self.saved_paths.insert(path.to_owned());
            return Ok(());
        }
        let text = "Recorded again, to keep a change that a stale save lacks.";
        let external_id = format!("stale-save:{}", self.get_source_name());
        let attribution =
            Attribution::from_cause(Cause::create_unknown("unknown", text, &external_id));
        let (origin, time_ms) = (Origin::Disk(&attribution, &BTreeMap::new()), get_time_ms());
        let create_changes = |content: &FileContent| {
            vec![FileChange {
                path: path.to_owned(),
                content: Some(content.clone()),
            }]
        };
        self.record_changes(create_changes(older), &origin, time_ms)?;
        let base = self.state.get_base(path).clone();
        self.record_changes(create_changes(&current), &origin, time_ms)?;
        self.replica.get_store().flush()?;
        (self.capture.get_database()).set_value(&stale_saves::format_key(path), &[base])
    }

    /// Call this before recording git's `changes`.
    pub(super) fn shelve_older_bases(&self, changes: &[FileChange]) -> Result<()> {
        let mut shelves = BTreeMap::new();
        for FileChange { path, .. } in changes {
            let (bases, version) = (
                self.load_older_bases(path)?,
                self.state.get_base(path).clone(),
            );
            if !bases.is_empty() {
                shelves.insert(
                    path,
                    ShelvedBases {
                        bases,
                        version,
                        thread: None,
                    },
                );
            }
        }
        self.remove_older_bases(shelves.keys().copied())?;
        let database = self.capture.get_database();
        database.run_transaction(|| {
            (shelves.iter())
                .try_for_each(|(path, shelved)| database.set_value(&format_key(path), shelved))
        })
    }
}
