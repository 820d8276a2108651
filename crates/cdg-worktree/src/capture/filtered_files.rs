//! Invariant: a file whose text a git filter has kept out of the thread is not recorded in clear text,
//! after a move or a change of attributes or settings, until `cdg add` names it or git's index has it in clear text.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::Capture;
use super::file_rules::FileRules;
use super::index_editor::IndexEditor;
use super::provenance::ProvenanceIndex;
use crate::admission::state::LACKS_FILTERED_PATHS_KEY;
use crate::admission::{Naming, PathFacts, Provenance};
use crate::disk::content::FileContent;
use crate::disk::index::IndexEntry;
use crate::disk::scan::Scan;
use crate::error::Result;
use crate::git::{Conversion, ConversionReport, Settings};

const FILTERED_PATHS_KEY: &str = "filtered_paths";

impl Capture {
    pub(super) fn list_filtered_paths(&self) -> Result<BTreeSet<String>> {
        self.load_paths(FILTERED_PATHS_KEY)
    }

    pub(super) fn inherit_filtered_paths(&self, other: &Capture) -> Result<()> {
        self.add_paths(FILTERED_PATHS_KEY, other.list_filtered_paths()?)
    }

    pub(super) fn forget_filters(&self, paths: &[String]) -> Result<()> {
        self.remove_paths(FILTERED_PATHS_KEY, paths)
    }

    /// After a migration, notes each indexed file that has a filter, unless it is on disk as it is stored.
    pub(super) fn note_filtered_files(
        &self,
        index: &mut IndexEditor<'_>,
        settings: &Settings,
    ) -> Result<()> {
        if self.database.get_value(LACKS_FILTERED_PATHS_KEY)? != Some(true) {
            return Ok(());
        }
        let mut new_paths = Vec::new();
        let paths = settings
            .has_filters
            .then(|| self.list_indexed_filtered_paths(settings));
        for path in paths.transpose()?.into_iter().flatten() {
            if let Some(entry) = index.get_entry(&path)?
                && (self.read_disk_file(&path))
                    .is_none_or(|content| IndexEntry::new(&content).blob != entry.blob)
            {
                new_paths.push(path);
            }
        }
        self.add_paths(FILTERED_PATHS_KEY, new_paths)?;
        self.database.remove_value(LACKS_FILTERED_PATHS_KEY)
    }

    /// Forgets the filter of each of `paths` that git's index has without one, and in clear text: its
    /// blob is what the file contains now, or what it contained when it was last recorded.
    pub(super) fn admit_unfiltered_files(
        &self,
        settings: &Settings,
        paths: Vec<String>,
    ) -> Result<()> {
        let Some(repository) = self.get_checkout() else {
            return Ok(());
        };
        let paths = repository.select_unfiltered_paths(paths)?;
        let entries = repository.list_index_entries(&paths.iter().map(String::as_str).collect())?;
        let (mut index, mut clear_paths) = (IndexEditor::new(&self.database), Vec::new());
        for entry in entries {
            let path = &entry.path;
            let staged = repository.read_files(std::slice::from_ref(&entry))?.pop();
            let (Some(staged), Some(mut saved)) = (staged.flatten(), self.read_disk_file(path))
            else {
                continue;
            };
            // Without a filter, this converts at most the line endings or the encoding.
            repository.convert_files(
                settings,
                Conversion::Clean,
                vec![(path.as_str(), &mut saved)],
            )?;
            let recorded = index.get_entry(path)?;
            if saved.bytes == staged.bytes
                || recorded.is_some_and(|recorded| recorded.matches_disk_content(&staged))
            {
                clear_paths.push(entry.path);
            }
        }
        self.forget_filters(&clear_paths)
    }

    /// Notes the paths to which `scan` found a filtered file moved. If one is absent without a trace, it
    /// may be any of the new files that git has added.
    pub(super) fn follow_filters(
        &self,
        scan: &Scan,
        rules: &FileRules,
        index: &ProvenanceIndex,
        facts: &BTreeMap<String, PathFacts>,
    ) -> Result<()> {
        let sources = &index.filtered_entries;
        if sources.is_empty() {
            return Ok(());
        }
        let identities = HashSet::<_>::from_iter(sources.iter().filter_map(|old| old.identity));
        let digests = HashSet::<_>::from_iter(sources.iter().map(|old| old.disk_digest));
        let root = self.open_root()?;
        let is_moved = |path: &&String| {
            (root.read_identity(path)).is_some_and(|identity| identities.contains(&identity))
                || (scan.find_entry(path)).is_some_and(|new| digests.contains(&new.disk_digest))
        };
        let changed_paths = scan.changes.iter().map(|change| &change.path);
        let mut paths = BTreeSet::from_iter(changed_paths.chain(facts.keys()).filter(is_moved));
        let added_files = facts.iter().filter(|(_, facts)| {
            index.has_filtered_removal
                && facts.naming == Some(Naming::Add)
                && facts.provenance == Provenance::Unknown
        });
        paths.extend(added_files.map(|(path, _)| path));
        let paths = Vec::from_iter(paths.into_iter().cloned());
        self.add_paths(FILTERED_PATHS_KEY, paths.clone())?;
        self.admit_unfiltered_files(&rules.settings, paths)
    }

    /// Adds a failure to `report` for each file that has lost its filter. `results` have each path, its
    /// converted content, and whether the conversion changed its bytes.
    pub(super) fn check_filters<'a>(
        &self,
        settings: &Settings,
        conversion: Conversion,
        results: impl Iterator<Item = (&'a str, &'a FileContent, bool)>,
        report: &mut ConversionReport,
    ) -> Result<()> {
        let (known_paths, mut new_paths) = (self.list_filtered_paths()?, Vec::new());
        let current_paths = BTreeSet::from_iter(report.filtered_paths.clone());
        let (mut lost_paths, mut unconverted_paths) = (Vec::new(), Vec::new());
        let mut index = IndexEditor::new(&self.database);
        for (path, content, is_changed) in results {
            if is_changed && current_paths.contains(path) {
                new_paths.push(path.to_owned());
            } else if !known_paths.contains(path) || matches!(conversion, Conversion::Smudge) {
                continue;
            } else if !current_paths.contains(path) {
                report.filtered_paths.push(path.to_owned());
                lost_paths.push(path.to_owned());
            } else if index.get_entry(path)?.is_none_or(|old| {
                // A file that is on disk as it is stored, as in a locked checkout, has no clear text.
                old.disk_digest != IndexEntry::from_blob(old.blob, old.mode).disk_digest
                    && old.blob != IndexEntry::new(content).blob
            }) {
                unconverted_paths.push(path.to_owned());
            }
        }
        if let Some(repository) =
            (self.repository.as_ref()).filter(|_| !unconverted_paths.is_empty())
        {
            lost_paths.extend(repository.select_driverless_paths(settings, unconverted_paths)?);
        }
        let reason = "it has lost its git filter; `cdg add` records it in clear text";
        (report.failures).extend(lost_paths.into_iter().map(|path| (path, reason.to_owned())));
        self.add_paths(FILTERED_PATHS_KEY, new_paths)
    }
}
