//! Lists the files that exist when recording starts: in a new thread or directory, or after `cdg enable`.

use std::collections::BTreeSet;
use std::time::SystemTime;

use super::Capture;
use super::disk_state::DiskState;
use super::index_editor::IndexEditor;
use crate::admission::scan_time::ScanTime;
use crate::admission::state::{ADMISSION_KEY, SEEN_FILES_KEY};
use crate::admission::{Naming, Reason};
use crate::disk::content::FileContent;
use crate::disk::ignore_rules::is_ignored_by_default;
use crate::disk::scan::Scope;
use crate::error::{IoContext, Result};
use crate::layout::{Layout, LeaseKind};
use crate::renames::match_renames;

/// Gives a directory its first scan time. Releases up to 0.3.1 stored none, but wrote their database
/// at each scan that found a change, so call this before the database is opened.
pub(super) fn create_scan_time(layout: &Layout) -> Result<()> {
    let (path, database_path) = (layout.get_scan_time_path(), layout.get_database_path());
    if path.exists() {
        return Ok(());
    }
    let write_times = [database_path.with_extension("sqlite-wal"), database_path].map(|path| {
        path.metadata()
            .ok()
            .filter(|file| file.len() > 0)?
            .modified()
            .ok()
    });
    let write_time = write_times.into_iter().flatten().max();
    (write_time.map_or_else(ScanTime::read_clock, ScanTime::from)).create_file(layout)
}

impl Capture {
    /// Lists the untracked files, apart from those that the directory's `previous` thread recorded.
    pub fn note_untracked_files(&self, previous: Option<&Capture>) -> Result<()> {
        let Some(repository) = self.get_checkout() else {
            return Ok(());
        };
        let (start_time, source) = (ScanTime::read_clock(), previous.unwrap_or(self));
        let mut listed_paths = source.load_admission_state()?.listed_paths;
        // `git stash pop` may bring back an absent file.
        if listed_paths.keys().any(|path| !self.has_file(path))
            && repository.resolve_commit("refs/stash")?.is_none()
        {
            listed_paths.retain(|path, _| self.has_file(path));
        }
        let (mut index, mut seen) = (
            IndexEditor::new(&source.database),
            source.load_seen_files()?,
        );
        for path in repository.list_untracked_paths()? {
            if index.get_entry(&path)?.is_some() {
                listed_paths.remove(&path);
                seen.public_files.insert(path, None);
            } else if !(path.ends_with('/')
                || is_ignored_by_default(&path)
                || seen.public_files.contains_key(&path))
            {
                listed_paths.entry(path).or_insert(Reason::PredatesThread);
            }
        }
        self.database.run_transaction(|| {
            let mut state = self.load_admission_state()?;
            (state.listed_paths, state.has_full_scan) = (listed_paths, false);
            self.database.set_value(SEEN_FILES_KEY, &seen)?;
            self.database.set_value(ADMISSION_KEY, &state)
        })?;
        start_time.save(&self.layout)
    }

    /// Keeps a fork from recording copies of the listed files of its `parent` at their paths. The
    /// files that were born in the fork since `start_time` are new.
    pub fn inherit_listed_paths(
        &self,
        parent: &Capture,
        start_time: Option<SystemTime>,
    ) -> Result<()> {
        self.database.run_transaction(|| {
            let mut state = self.load_admission_state()?;
            state.listed_paths = parent.load_admission_state()?.listed_paths;
            state.has_full_scan = false;
            self.database.set_value(ADMISSION_KEY, &state)
        })?;
        start_time.map_or(Ok(()), |time| ScanTime::from(time).save(&self.layout))
    }

    /// In a copy of the directory of `original`, every file is new unless it is private there.
    pub(crate) fn inherit_as_copy(&self, original: &Capture) -> Result<()> {
        self.inherit_ignore_rules(original)?;
        let root = self.layout.get_root();
        let birth_time = root.metadata().add_context("inspect", root)?.created();
        // Without birth times, the files may have the times of their originals.
        self.inherit_listed_paths(original, Some(birth_time.unwrap_or(SystemTime::UNIX_EPOCH)))
    }

    /// Lists those of `paths` that have a listed file, with its birth time if that is known.
    pub fn list_birth_times(
        &self,
        paths: &BTreeSet<String>,
    ) -> Result<Vec<(String, Option<SystemTime>)>> {
        let listed_paths = self.load_admission_state()?.listed_paths.into_keys();
        let files = (listed_paths.filter(|path| paths.contains(path))).filter_map(|path| {
            let metadata = self.layout.get_root().join(&path).symlink_metadata().ok()?;
            Some((path, metadata.created().ok()))
        });
        Ok(files.collect())
    }

    /// Saves the decisions of a scan of all files, but no content. `revise` may change them first, and
    /// returns the paths to name. The caller holds the scan lease.
    pub(super) fn save_decisions(
        &self,
        revise: impl FnOnce(&mut DiskState) -> Result<Vec<String>>,
    ) -> Result<()> {
        let mut state = self.scan_disk(&Scope::All, None)?;
        let named_paths = revise(&mut state)?;
        // The file index stays that of the previous scan, so the next one must decide alike.
        let mut decisions = DiskState {
            admission: std::mem::take(&mut state.admission),
            ..DiskState::default()
        };
        let mut index = IndexEditor::new(&self.database);
        self.database.run_transaction(|| {
            self.save_admission(&mut decisions)?;
            self.name_paths(&mut index, &named_paths, Naming::Add)?;
            index.save()
        })?;
        self.save_scan_time(state.start_time)
    }

    /// Returns `None` for a partial scan.
    pub(super) fn compute_scan_time(&self, state: &DiskState) -> Result<Option<ScanTime>> {
        match state.start_time {
            Some(time) if state.may_have_writer => {
                Ok(Some(time.exclude_staging(ScanTime::load(&self.layout)?)))
            }
            time => Ok(time),
        }
    }

    pub(super) fn save_scan_time(&self, time: Option<ScanTime>) -> Result<()> {
        time.map_or(Ok(()), |time| time.save(&self.layout))
    }

    /// Call this when recording is disabled. The files that are new now stay so.
    pub(crate) fn note_new_files(&self) -> Result<()> {
        let _lease = self.layout.acquire_lease(LeaseKind::Scan)?;
        self.save_decisions(|_| Ok(Vec::new()))
    }

    /// Call this before recording is enabled again. It lists the files that have appeared, except those
    /// that continue a removed one. `read_recorded` returns the recorded content at a path.
    pub(crate) fn note_appeared_files(
        &self,
        mut read_recorded: impl FnMut(&str) -> Result<Option<FileContent>>,
    ) -> Result<()> {
        let _lease = self.layout.acquire_lease(LeaseKind::Scan)?;
        ScanTime::create_maximum().save(&self.layout)?;
        self.save_decisions(|state| {
            let (mut removed, mut created) = (Vec::new(), Vec::new());
            for change in state
                .changes
                .iter()
                .filter(|change| change.content.is_none())
            {
                let content = read_recorded(&change.path)?;
                removed.extend(content.map(|content| (change.path.clone(), content)));
            }
            let update = &mut state.admission;
            for path in &update.listed_paths {
                if let Some(reason @ Reason::PredatesScan) = update.state.listed_paths.get_mut(path)
                {
                    *reason = Reason::AppearedWhileDisabled;
                    let content = (!removed.is_empty()).then(|| self.read_disk_file(path));
                    created.extend(content.flatten().map(|content| (path.clone(), content)));
                }
            }
            let pairs = match_renames(&Vec::from_iter(&removed), &Vec::from_iter(&created));
            for (_, index) in pairs {
                update.admit_listed_file(&created[index].0);
            }
            Ok(Vec::new())
        })
    }
}
