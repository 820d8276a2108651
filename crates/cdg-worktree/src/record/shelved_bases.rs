//! Keeps stale saves recognizable across git's changes of a file and its moves, and in the next thread.
//!
//! All shelve the file's older bases, because its characters or its path may then be new. If a save lacks the
//! remote changes that followed such a base, and the recorded file has them, the older text is recorded
//! again, and that version becomes the base of the save.

use std::collections::BTreeMap;

use cdg_client::Document;
use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use super::attribution::Attribution;
use super::{BaseKind, Origin, Recorder, read_content, stale_saves};
use crate::capture::index_editor::IndexEditor;
use crate::clock::get_time_ms;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::index::IndexEntry;
use crate::editor::{compute_buffer_digest, find_source_digest, has_other_buffer};
use crate::error::Result;
use crate::lineage::{
    decode_text, has_lines, is_stale_save, measure_distance, revises_insertion, undoes_change,
};
use crate::other_threads::OtherThreads;
use crate::worktree::Worktree;

/// Bounds the work of starting a thread, for which a hook waits.
const MAX_INHERITED_PATH_COUNT: u32 = 1000;
/// Bounds the shelves of the files that move together. Reading each takes time for all of those moves.
const MAX_MOVED_PATH_COUNT: usize = 200;

#[derive(Serialize, Deserialize)]
struct ShelvedBases {
    bases: Vec<Frontier>,
    /// The version that git replaced, or the last one in `thread`.
    version: Frontier,
    /// The earlier thread that has these versions.
    thread: Option<String>,
    /// The file's path in `version`, if it has moved since.
    #[serde(default)]
    path: Option<String>,
    /// Whether a move has shelved them, and so the file still has its characters.
    #[serde(default)]
    is_moved: bool,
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
            content.is_some_and(has_lines)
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
                        path: None,
                        is_moved: false,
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

/// Returns the path in `version` of the file that is at `path` in `later`, if it has moved.
fn find_old_path(
    document: &mut Document,
    version: &Frontier,
    later: &Frontier,
    path: &str,
) -> Result<Option<String>> {
    if let Some(entry) = document.find_file(later, path)?
        && (document.find_file(version, path)?).is_none_or(|old| old.file != entry.file)
    {
        for old_path in document.list_file_paths(later, path)? {
            if (document.find_file(version, &old_path)?).is_some_and(|old| old.file == entry.file) {
                return Ok(Some(old_path.to_string()));
            }
        }
    }
    Ok(None)
}

impl Recorder<'_> {
    fn load_shelved_bases(&self, path: &str) -> Result<Option<ShelvedBases>> {
        let shelved = self.capture.get_database().get_value(&format_key(path))?;
        Ok(shelved.filter(|_| !self.saved_paths.contains(path)))
    }

    pub(super) fn has_shelved_bases(&self, path: &str) -> Result<bool> {
        Ok(self.load_shelved_bases(path)?.is_some())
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
        let (path, mut contents) = (shelved.path.as_deref().unwrap_or(path), Vec::new());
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
            contents.push(
                match find_old_path(document, version, &shelved.version, path).and_then(
                    |old_path| read_content(document, version, old_path.as_deref().unwrap_or(path)),
                ) {
                    Err(_) if shelved.thread.is_some() => return Ok(None),
                    result => result?.filter(has_lines),
                },
            );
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

    /// Reads the older texts of the shelved bases of `path`.
    pub(super) fn read_shelved_contents(&mut self, path: &str) -> Result<Vec<FileContent>> {
        let Some(shelved) = self.load_shelved_bases(path)? else {
            return Ok(Vec::new());
        };
        Ok((self.read_shelved_texts(path, &shelved)?).map_or(Vec::new(), |texts| texts.older))
    }

    /// Drops the shelved bases of `path`, unless it has later ones, with which they are dropped.
    fn drop_shelved_bases(&mut self, path: &str) -> Result<()> {
        if self.load_older_bases(path)?.is_empty() {
            self.saved_paths.insert(path.to_owned());
        }
        Ok(())
    }

    /// If `saved` is a stale save of a shelved text, and of no later base, records that text and then the
    /// current one again, so that the file has an older base for it.
    /// After a move, it returns a version with that text instead.
    pub(super) fn restore_shelved_base(
        &mut self,
        path: &str,
        saved: &FileContent,
        attribution: &Attribution,
    ) -> Result<Option<Frontier>> {
        let Some(shelved) = self.load_shelved_bases(path)? else {
            return Ok(None);
        };
        let current = read_content(self.replica.get_document(), self.state.get_base(path), path)?;
        let (Some(texts), Some(current)) = (self.read_shelved_texts(path, &shelved)?, current)
        else {
            return self.drop_shelved_bases(path).map(|()| None);
        };
        let continued = texts.list_continued(Some(&current));
        let Some(older) = continued
            .into_iter()
            .min_by_key(|older| measure_distance(Some(older), saved))
        else {
            // A scan may take the result of an autostash for git's change and an edit.
            if texts.list_continued(Some(saved)).is_empty() {
                self.drop_shelved_bases(path)?;
            }
            return Ok(None);
        };
        let (strings, distance) = (
            [older, &current, saved].map(decode_text),
            measure_distance(Some(older), saved),
        );
        if *saved == current
            || attribution.has_shell_call()
            || attribution.has_informed_call(path, strings.each_ref().map(|text| &**text))
            || (self.read_older_contents(path)?.iter())
                .any(|later| *later != current && measure_distance(Some(later), saved) <= distance)
        {
            return Ok(None);
        }
        if !has_lines(saved)
            || !undoes_change([Some(older), Some(&texts.replaced), Some(saved)])
            || !is_stale_save([&current, older, saved])
            || revises_insertion([&texts.replaced, &current], older, saved)
            || find_source_digest(self.capture.get_layout(), path, &strings[2])
                .is_some_and(|digest| digest == compute_buffer_digest(&strings[1]))
        {
            let layout = self.capture.get_layout();
            return match has_other_buffer(layout, path, &strings[2]) {
                true => Ok(None),
                false => self.drop_shelved_bases(path).map(|()| None),
            };
        }
        let attribution = Attribution::from_cause(self.create_repetition_cause());
        let (origin, time_ms) = (
            Origin::Disk(&attribution, &BTreeMap::new(), &BTreeMap::new()),
            get_time_ms(),
        );
        let create_changes = |content: &FileContent| {
            vec![FileChange {
                path: path.to_owned(),
                content: Some(content.clone()),
            }]
        };
        if let Some((base, old_path)) = self.find_unmoved_base(path, &shelved, older)? {
            // The move is repeated at that base, so the later changes keep their characters.
            let mut changes = create_changes(older);
            changes.push(FileChange {
                path: old_path.clone(),
                content: None,
            });
            let old_base = self.state.path_bases.get(&old_path).cloned();
            self.record_group(BaseKind::Paths, base, &changes, &origin, time_ms)?;
            self.state.path_bases.remove(&old_path);
            self.state
                .path_bases
                .extend(old_base.map(|base| (old_path, base)));
            return Ok(Some(self.state.get_base(path).clone()));
        }
        self.record_changes(create_changes(older), &origin, time_ms)?;
        let base = self.state.get_base(path).clone();
        self.record_changes(create_changes(&current), &origin, time_ms)?;
        self.replica.get_store().flush()?;
        (self.capture.get_database()).set_value(&stale_saves::format_key(path), &[base])?;
        Ok(None)
    }

    /// Returns the base in `shelved` that has the file at `path` with the content `older` at another path,
    /// and that path, if only moves have shelved it.
    fn find_unmoved_base(
        &mut self,
        path: &str,
        shelved: &ShelvedBases,
        older: &FileContent,
    ) -> Result<Option<(Frontier, String)>> {
        let (document, current_base) = (self.replica.get_document(), self.state.get_base(path));
        let bases = shelved
            .bases
            .last()
            .into_iter()
            .chain(shelved.bases.first());
        for base in bases
            .filter(|_| shelved.is_moved && shelved.thread.is_none() && !older.bytes.is_empty())
        {
            if document.contains_version(current_base, base)?
                && document.find_file(base, path)?.is_none()
                && let Some(old_path) = find_old_path(document, base, current_base, path)?
                && read_content(document, base, &old_path)?.as_ref() == Some(older)
            {
                return Ok(Some((base.clone(), old_path)));
            }
        }
        Ok(None)
    }

    /// Gives the new path of each of `moves` the older bases of its old path. `target` is the version of the
    /// checkout that moves the files, or `None` if the moves are about to be recorded.
    pub(super) fn shelve_moved_bases(
        &mut self,
        moves: &[[String; 2]],
        target: Option<&Frontier>,
    ) -> Result<()> {
        let (mut shelves, mut index) = (
            BTreeMap::new(),
            IndexEditor::new(self.capture.get_database()),
        );
        for [from, to] in moves {
            if shelves.len() == MAX_MOVED_PATH_COUNT {
                break;
            }
            let content =
                target.map(|target| read_content(self.replica.get_document(), target, to));
            let has_edit = (content.transpose()?.flatten().zip(index.get_entry(from)?))
                .is_some_and(|(content, entry)| IndexEntry::new(&content).blob != entry.blob);
            shelves.extend(
                self.create_moved_shelf(from, target, has_edit)?
                    .map(|shelved| (to, shelved)),
            );
        }
        let saved_paths = Vec::from_iter(
            self.saved_paths
                .extract_if(.., |path| shelves.contains_key(path)),
        );
        self.remove_older_bases(&saved_paths)?;
        self.save_shelves(&shelves)
    }

    fn create_moved_shelf(
        &self,
        from: &str,
        target: Option<&Frontier>,
        has_edit: bool,
    ) -> Result<Option<ShelvedBases>> {
        let (mut bases, base) = (
            self.load_older_bases(from)?,
            self.state.get_base(from).clone(),
        );
        let mut earlier = self.load_shelved_bases(from)?;
        if let Some(moved) = earlier.take_if(|earlier| earlier.is_moved && earlier.thread.is_none())
        {
            bases = [moved.bases, bases].concat();
        }
        let earlier = earlier.filter(|_| bases.is_empty() && !has_edit);
        if has_edit {
            bases.push(base.clone());
        }
        let shelved = match earlier {
            Some(earlier) => ShelvedBases {
                path: earlier.path.or(Some(from.to_owned())),
                ..earlier
            },
            None if bases.is_empty() => return Ok(None),
            None => ShelvedBases {
                bases,
                version: target.cloned().unwrap_or(base),
                thread: None,
                path: target.is_none().then(|| from.to_owned()),
                is_moved: true,
            },
        };
        Ok(Some(shelved))
    }

    /// Call this before recording git's `changes`.
    pub(super) fn shelve_older_bases(&self, changes: &[FileChange]) -> Result<()> {
        let mut shelves = BTreeMap::new();
        for FileChange { path, .. } in changes {
            self.drop_edited_bases(path)?;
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
                        path: None,
                        is_moved: false,
                    },
                );
            }
        }
        self.remove_older_bases(shelves.keys().copied())?;
        self.save_shelves(&shelves)
    }

    fn save_shelves(&self, shelves: &BTreeMap<&String, ShelvedBases>) -> Result<()> {
        if shelves.is_empty() {
            return Ok(());
        }
        let database = self.capture.get_database();
        database.run_transaction(|| {
            (shelves.iter())
                .try_for_each(|(path, shelved)| database.set_value(&format_key(path), shelved))
        })
    }
}
