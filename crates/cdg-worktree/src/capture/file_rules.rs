//! Which files are recorded, and in what form. Git decides; this module caches its answers.
//!
//! Invariant: what git would not commit in clear text is not spooled in clear text.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Capture;
use super::fork_rules::{DROPPED_RULES_KEY, FOLLOWED_TEXT_PREFIX, compute_rule_digest};
use super::index_editor::IndexEditor;
use crate::admission::state::RULES_KEY;
use crate::admission::{Admission, Naming, PathFacts, Provenance, decide_admission};
use crate::disk::content::FileContent;
use crate::disk::ignore_rules::{IGNORE_FILE_NAME, IgnoreRules, update_ignore_texts};
use crate::disk::{is_recordable_path, list_ancestors, split_path};
use crate::error::{IoContext, Result};
use crate::git::Repository;
use crate::git::{Conversion, ConversionReport, Settings, is_in_submodule};
use crate::layout::Layout;
use crate::layout::LeaseKind;

#[derive(Default, Serialize, Deserialize)]
pub struct FileRules {
    fingerprint: u64,
    pub settings: Settings,
    /// The files on disk whose changes git hides, by `skip-worktree` or `assume-unchanged`.
    pub hidden_paths: BTreeSet<String>,
}

/// The other results of reading git's index.
#[derive(Default)]
struct IndexListing {
    visible_paths: BTreeSet<String>,
    /// The hidden files that are not on disk, such as those outside a sparse checkout.
    absent_paths: BTreeSet<String>,
}

impl Capture {
    /// Returns the current rules, and a listing if they are not the cached ones.
    fn load_rules(&self) -> Result<(FileRules, Option<IndexListing>)> {
        let repository = self.repository.as_ref();
        let cached: FileRules = self.database.get_value(RULES_KEY)?.unwrap_or_default();
        let fingerprint = cached.settings.get_fingerprint(repository);
        if cached.fingerprint == fingerprint {
            return Ok((cached, None));
        }
        let mut settings = Settings::read(repository)?;
        let (mut hidden_paths, mut listing) = (BTreeSet::new(), IndexListing::default());
        if let Some(repository) = repository {
            let mut tracked = repository.list_tracked_paths()?;
            let paths = tracked
                .visible
                .iter()
                .chain(&tracked.skip_worktree)
                .chain(&tracked.assume_unchanged);
            settings.note_attribute_files(paths);
            if repository.is_borrowed() && settings.is_sparse {
                // A fork has all files of the thread.
                tracked.skip_worktree.clear();
            }
            let hidden = tracked
                .skip_worktree
                .into_iter()
                .chain(tracked.assume_unchanged);
            (hidden_paths, listing.absent_paths) =
                hidden.partition(|path| repository.is_borrowed() || self.has_file(path));
            listing.visible_paths = tracked.visible;
        }
        Ok((
            FileRules {
                fingerprint,
                settings,
                hidden_paths,
            },
            Some(listing),
        ))
    }

    pub fn get_settings(&self) -> Result<Settings> {
        Ok(self.load_rules()?.0.settings)
    }

    /// Returns the current rules, and applies changes of git's index to the file index. The caller
    /// holds the scan lease, unless the directory is not active yet.
    pub(crate) fn refresh_rules(&self) -> Result<FileRules> {
        let (rules, listing) = self.load_rules()?;
        let Some(listing) = listing else {
            return Ok(rules);
        };
        if let Some(repository) = &self.repository {
            repository.retain_submodules()?;
        }
        let mut index = IndexEditor::new(&self.database);
        for path in &listing.absent_paths {
            if index.get_entry(path)?.is_some() {
                index.remove_entry(path)?;
            }
        }
        self.remove_absent_submodules(&mut index, &rules.settings)?;
        self.note_filtered_files(&mut index, &rules.settings)?;
        self.add_sparse_ignore_rules(&mut index, &listing.absent_paths)?;
        let filtered_paths = &self.list_filtered_paths()? & &listing.visible_paths;
        self.admit_unfiltered_files(&rules.settings, Vec::from_iter(filtered_paths))?;
        self.database.run_transaction(|| {
            self.name_tracked_paths(&mut index, &rules, &listing.visible_paths)?;
            self.database.set_value(RULES_KEY, &rules)?;
            index.save()
        })?;
        Ok(rules)
    }

    /// Git reads a `.gitignore` that is outside a sparse checkout from its objects.
    fn add_sparse_ignore_rules(
        &self,
        index: &mut IndexEditor<'_>,
        absent_paths: &BTreeSet<String>,
    ) -> Result<()> {
        let paths = absent_paths
            .iter()
            .filter(|path| split_path(path).1 == IGNORE_FILE_NAME);
        let paths = BTreeSet::from_iter(paths.cloned());
        let Some(repository) = self.get_checkout().filter(|_| !paths.is_empty()) else {
            return Ok(());
        };
        for (path, content) in repository.read_paths("HEAD", &paths)? {
            let texts = &mut index.get_directory(split_path(&path).0)?.ignore_texts;
            let text = content.map(|content| String::from_utf8_lossy(&content.bytes).into_owned());
            texts.extend(text.filter(|text| !texts.contains(text)));
        }
        Ok(())
    }

    pub(super) fn has_file(&self, path: &str) -> bool {
        self.layout
            .get_root()
            .join(path)
            .symlink_metadata()
            .is_ok_and(|metadata| !metadata.is_dir())
    }

    pub(super) fn read_disk_file(&self, path: &str) -> Option<FileContent> {
        let (directory, metadata) = self.open_root().ok()?.find_file(path)?;
        directory.read_file(split_path(path).1, &metadata).ok()
    }

    /// Returns whether the file at `path` has the bytes that were last recorded or written there.
    pub fn matches_index(&self, path: &str) -> Result<bool> {
        let entry = IndexEditor::new(&self.database).get_entry(path)?;
        Ok((entry.zip(self.read_disk_file(path)))
            .is_some_and(|(entry, content)| entry.matches_disk_content(&content)))
    }

    /// Makes the next scan read git's configuration and index again.
    pub fn invalidate_rules(&self) -> Result<()> {
        self.database.set_value(RULES_KEY, &FileRules::default())
    }

    /// Lists the files that `core.excludesFile` names in the repository at `directory`. Git resolves a
    /// relative `path` in its work tree, so a fork also reads it in the checkouts whose rules it follows.
    fn resolve_excludes_file(
        &self,
        directory: &str,
        path: Option<&PathBuf>,
    ) -> Result<Vec<PathBuf>> {
        let Some(path) = path else {
            return Ok(Vec::new());
        };
        let mut roots = vec![self.layout.get_root().to_owned()];
        if let Some(repository) = (self.repository.as_ref())
            .filter(|repository| repository.is_borrowed() && path.is_relative())
        {
            let layouts = Layout::list_all(self.layout.get_repository_directory())?;
            let others = layouts.iter().map(|listed| listed.layout.get_root());
            let checkouts =
                (others.chain(repository.get_git_directory().parent())).filter(|root| {
                    Repository::open(root).is_some_and(|own| own.shares_objects_with(repository))
                });
            roots.extend(
                BTreeSet::from_iter(checkouts)
                    .into_iter()
                    .map(PathBuf::from),
            );
        }
        Ok(Vec::from_iter(
            roots.iter().map(|root| root.join(directory).join(path)),
        ))
    }

    pub(crate) fn create_ignore_rules(&self, settings: &Settings) -> Result<Arc<IgnoreRules>> {
        let user_file = self.resolve_excludes_file("", settings.excludes_file.as_ref())?;
        let repository_file =
            (self.repository.iter()).map(|repository| repository.get_exclude_path());
        let submodules =
            (self.repository.iter()).flat_map(|repository| settings.open_submodules(repository));
        let submodule_files = submodules.map(|submodule| {
            let directory = submodule.get_submodule_path().to_owned();
            let own_file = (settings
                .select_repository(&submodule)
                .excludes_file
                .as_ref())
            .filter(|path| path.is_relative() || Some(*path) != settings.excludes_file.as_ref());
            let mut files = self.resolve_excludes_file(&directory, own_file)?;
            files.push(submodule.get_exclude_path());
            Ok((directory, files))
        });
        Ok(IgnoreRules::create_base(
            user_file.into_iter().chain(repository_file).collect(),
            submodule_files.collect::<Result<_>>()?,
            settings.ignores_case,
        ))
    }

    /// Returns whether the text of the file at `path`, which need not exist, stays out of the thread even if an
    /// edit call names it: a scan skips the file, or records only the output of its filter.
    pub fn is_ignored(&self, path: &str) -> Result<bool> {
        let (rules, _) = self.load_rules()?;
        if self.is_skipped(&rules, path)? || self.list_filtered_paths()?.contains(path) {
            return Ok(true);
        }
        match &self.repository {
            Some(repository) if rules.settings.has_filters => {
                repository.has_filter(&rules.settings, path)
            }
            _ => Ok(false),
        }
    }

    /// As [`Self::is_ignored`], for the stored form of a file, which its filter has produced.
    pub(super) fn is_excluded(&self, path: &str) -> Result<bool> {
        let (rules, _) = self.load_rules()?;
        let has_lost_filter = match &self.repository {
            Some(repository) if self.list_filtered_paths()?.contains(path) => {
                !repository.has_filter(&rules.settings, path)?
            }
            _ => false,
        };
        Ok(has_lost_filter || self.is_skipped(&rules, path)?)
    }

    fn is_skipped(&self, rules: &FileRules, path: &str) -> Result<bool> {
        if !is_recordable_path(path)
            || rules.hidden_paths.contains(path)
            || is_in_submodule(path, rules.settings.list_excluded_submodules())
        {
            return Ok(true);
        }
        let mut index = IndexEditor::new(&self.database);
        if index.get_entry(path)?.is_some_and(|entry| entry.is_forced) {
            return Ok(false);
        }
        let reason = self.find_listed_reason(path)?;
        let facts = PathFacts {
            naming: Some(Naming::Call),
            is_ignored: (self.load_ignore_rules(rules, &mut index, path)?).is_ignored(path, false),
            provenance: reason.map_or(Provenance::Unknown, Provenance::Private),
            ..PathFacts::default()
        };
        Ok(decide_admission(&facts) != Admission::Record)
    }

    /// Returns those of `candidates` that an ignore rule matches. Each says whether it is a directory.
    pub fn select_ignored_paths(
        &self,
        candidates: BTreeSet<(String, bool)>,
    ) -> Result<Vec<String>> {
        self.apply_ignore_rules(&self.load_rules()?.0, candidates)
    }

    /// As [`Self::select_ignored_paths`], with the current `rules`.
    pub(super) fn apply_ignore_rules(
        &self,
        rules: &FileRules,
        candidates: BTreeSet<(String, bool)>,
    ) -> Result<Vec<String>> {
        let mut index = IndexEditor::new(&self.database);
        let (mut rules_by_directory, mut paths) = (HashMap::new(), Vec::new());
        for (path, is_directory) in candidates {
            let ignore_rules = match rules_by_directory.entry(split_path(&path).0.to_owned()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(self.load_ignore_rules(rules, &mut index, &path)?)
                }
            };
            paths.extend(ignore_rules.is_ignored(&path, is_directory).then_some(path));
        }
        Ok(paths)
    }

    /// Returns the ignore rules of the directory that has `path`.
    fn load_ignore_rules(
        &self,
        rules: &FileRules,
        index: &mut IndexEditor<'_>,
        path: &str,
    ) -> Result<Arc<IgnoreRules>> {
        let root = self.open_root()?;
        let mut ignore_rules = self.create_ignore_rules(&rules.settings)?;
        for directory in list_ancestors(path) {
            let texts = &mut index.get_directory(directory)?.ignore_texts;
            if let Ok(Some(handle)) = root.open_descendant(directory, false) {
                update_ignore_texts(&handle, texts)
                    .add_context("read the ignore rules of", directory)?;
            }
            ignore_rules = ignore_rules.enter_directory(directory, texts);
        }
        Ok(ignore_rules)
    }

    /// Converts `files` in place.
    pub fn convert_files(
        &self,
        settings: &Settings,
        conversion: Conversion,
        mut files: Vec<(&str, &mut FileContent)>,
    ) -> Result<ConversionReport> {
        let Some(repository) = self.repository.as_ref().filter(|_| !files.is_empty()) else {
            return Ok(ConversionReport::default());
        };
        let inputs = Vec::from_iter(files.iter().map(|(_, content)| content.bytes.clone()));
        let borrowed = files
            .iter_mut()
            .map(|(path, content)| (*path, &mut **content));
        let mut report = repository.convert_files(settings, conversion, borrowed.collect())?;
        let results = files
            .iter()
            .zip(inputs)
            .map(|((path, content), input)| (*path, &**content, content.bytes != input));
        self.check_filters(settings, conversion, results, &mut report)?;
        Ok(report)
    }

    /// Returns the stored form of `content`, which was at `path`, unless it may not be recorded.
    pub fn clean_content(
        &self,
        path: &str,
        mut content: FileContent,
    ) -> Result<Option<FileContent>> {
        let (rules, _) = self.load_rules()?;
        if self.is_skipped(&rules, path)? {
            return Ok(None);
        }
        let entry = IndexEditor::new(&self.database).get_entry(path)?;
        content.mode = rules
            .settings
            .get_stored_mode(content.mode, entry.map(|entry| entry.mode));
        let report = self.convert_files(
            &rules.settings,
            Conversion::CleanDetached,
            vec![(path, &mut content)],
        )?;
        self.load_marked_files()?.remove_markers(path, &mut content);
        Ok(report.failures.is_empty().then_some(content))
    }

    /// Drops the ignore rules that are no longer in any `.gitignore`, and names the files that they ignored.
    pub fn reset_ignore_rules(&mut self) -> Result<()> {
        let _lease = self.layout.acquire_lease(LeaseKind::Scan)?;
        let mut index = IndexEditor::new(&self.database);
        let mut digests = Vec::new();
        for path in self.database.list_directories()? {
            let record = index.get_directory(&path)?;
            for text in record
                .ignore_texts
                .drain(..)
                .filter(|text| !text.starts_with(FOLLOWED_TEXT_PREFIX))
            {
                digests.extend(text.lines().map(|line| compute_rule_digest(&path, line)));
            }
            record.fingerprint = Default::default();
        }
        self.database.run_transaction(|| {
            self.add_paths(DROPPED_RULES_KEY, digests)?;
            self.invalidate_rules()?;
            index.save()
        })?;
        self.save_decisions(|state| Ok(Vec::from_iter(state.admission.listed_paths.clone())))
    }

    /// Adds the ignore rules that `other` has retained.
    pub fn inherit_ignore_rules(&self, other: &Capture) -> Result<()> {
        let (mut index, mut other_index) = (
            IndexEditor::new(&self.database),
            IndexEditor::new(&other.database),
        );
        for path in other.database.list_directories_with_ignore_rules()? {
            for text in &other_index.get_directory(&path)?.ignore_texts {
                let texts = &mut index.get_directory(&path)?.ignore_texts;
                if !texts.contains(text) {
                    texts.push(text.clone());
                }
            }
        }
        self.database.run_transaction(|| {
            self.inherit_filtered_paths(other)?;
            index.save()
        })
    }
}
