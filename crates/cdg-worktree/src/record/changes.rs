//! Records changed files: each hunk goes to the branch or, if the gate holds it, to a held branch.

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::{BlobId, GitRecord};
use cdg_graph::Frontier;

use super::attribution::Attribution;
use super::branches::{begin_git_change, create_git_cause};
use super::files::plan_updates;
use super::holds::{ScanFacts, list_candidates};
use super::origins::ChangeGroup;
use super::provenance::{DeltaLists, ProtectedOrigins, Provenance};
use super::replacements::REPLACEMENT_ACTOR_TAG;
use super::state::add_tips;
use super::{Cause, FileUpdate, Recorder, list_suffixed_paths, write_updates};
use crate::capture::index_editor::IndexEditor;
use crate::disk::content::FileChange;
use crate::editor::apply_evidence;
use crate::error::{Error, Result};
use crate::layout::LeaseKind;
use crate::renames::ProvenMoves;

/// What explains the files of one spool entry.
pub(super) enum Origin<'a> {
    /// With the commits in which git may have kept the files that it has replaced.
    Git(&'a GitRecord, &'a [String]),
    Disk(&'a DiskChanges<'a>),
}

/// Changes that are not labelled as git's.
pub(super) struct DiskChanges<'a> {
    pub attribution: &'a Attribution,
    /// The hash that each file had on disk before the change, where that is known.
    pub old_blobs: BTreeMap<String, BlobId>,
    pub moves: ProvenMoves,
    pub facts: ScanFacts<'a>,
    /// Whether the recording stops before a possible discard.
    pub defers_discards: bool,
}

impl<'a> DiskChanges<'a> {
    pub fn new(attribution: &'a Attribution) -> Self {
        Self {
            attribution,
            old_blobs: BTreeMap::new(),
            moves: ProvenMoves::new(),
            facts: ScanFacts::default(),
            defers_discards: false,
        }
    }
}

impl Origin<'_> {
    fn get_moves(&self) -> &ProvenMoves {
        match self {
            // Git replaces files, and moves none.
            Self::Git(..) => const { &ProvenMoves::new() },
            Self::Disk(disk) => &disk.moves,
        }
    }

    fn create_group<'a>(&self, base: &'a Frontier, time_ms: u64) -> ChangeGroup<'a> {
        ChangeGroup {
            base,
            time_ms,
            is_checkout: matches!(self, Self::Git(..)),
        }
    }
}

/// Which base version in the recorder's state a group of changes advances.
#[derive(Clone, Copy)]
pub(super) enum BaseKind {
    Directory,
    Paths,
    /// That of the displaced file with this swap ID.
    Displaced(u64),
}

impl Recorder<'_> {
    /// Returns `false` if it has stopped for [`DiskChanges::defers_discards`].
    pub(super) fn record_changes(
        &mut self,
        changes: Vec<FileChange>,
        origin: &Origin<'_>,
        time_ms: u64,
    ) -> Result<bool> {
        self.adopt_accepted_holds()?;
        self.adopt_unimported_files(&changes)?;
        // Before the grouping, because the two halves of a move can have different bases.
        let is_git = matches!(origin, Origin::Git(..));
        let changes = self.mask_quarantined_text(changes, origin.get_moves(), is_git)?;
        let mut groups: BTreeMap<Option<Frontier>, Vec<FileChange>> = BTreeMap::new();
        for change in changes {
            let path_base = self.state.path_bases.get(&change.path).cloned();
            groups.entry(path_base).or_default().push(change);
        }
        // Text may have moved from a later group to an earlier one.
        for (path_base, changes) in groups.iter().skip(1) {
            let base = self.restrict_to_branch(path_base.clone().unwrap_or_default())?;
            let shown = add_tips(&base, &self.select_holds(changes));
            let document = self.replica.get_document();
            let updates = plan_updates(document, &shown, changes, origin.get_moves())?;
            self.index_removals(&origin.create_group(&shown, time_ms), &updates)?;
        }
        for (path_base, changes) in groups {
            let record = |recorder: &mut Self, kind, base| {
                recorder.record_group(kind, base, &changes, origin, time_ms)
            };
            let is_recorded = match path_base {
                None => record(self, BaseKind::Directory, self.state.base.clone())?,
                Some(base) if is_git => {
                    let base = self.restrict_to_branch(base)?;
                    record(self, BaseKind::Paths, base)?
                }
                Some(base) => {
                    let paths = Vec::from_iter(changes.iter().map(|change| &*change.path));
                    self.record_on_branch(base, &paths, |recorder, base| {
                        record(recorder, BaseKind::Paths, base)
                    })?
                }
            };
            if !is_recorded {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Lists how `changes` differ from `shown`, with their causes, and without redacted text.
    fn plan_group(
        &mut self,
        kind: BaseKind,
        shown: &Frontier,
        changes: &[FileChange],
        origin: &Origin<'_>,
        time_ms: u64,
    ) -> Result<Vec<FileUpdate>> {
        let redaction_count = self.replica.get_document().get_redaction_count();
        let mut masked = None;
        if redaction_count > 0 {
            // A file that a checkout has not updated can be older than any redaction.
            let is_base_current = matches!(kind, BaseKind::Directory)
                && redaction_count == self.state.redaction_count;
            let (old_blobs, is_git) = match origin {
                Origin::Disk(disk) => (&disk.old_blobs, false),
                Origin::Git(..) => (&BTreeMap::new(), true),
            };
            masked = Some(self.mask_redacted_text(
                shown,
                is_base_current,
                changes,
                old_blobs,
                is_git,
            )?);
        }
        let Some(mut masked) = masked else {
            return self.plan_caused_updates(shown, changes, origin, time_ms);
        };
        let updates = self.plan_caused_updates(shown, &masked, origin, time_ms)?;
        let quarantined_paths = self.quarantine_restored_parts(shown, &masked, &updates, origin)?;
        if quarantined_paths.is_empty() {
            return Ok(updates);
        }
        masked.retain(|change| !quarantined_paths.contains(&change.path));
        self.plan_caused_updates(shown, &masked, origin, time_ms)
    }

    fn plan_caused_updates(
        &mut self,
        shown: &Frontier,
        changes: &[FileChange],
        origin: &Origin<'_>,
        time_ms: u64,
    ) -> Result<Vec<FileUpdate>> {
        let document = self.replica.get_document();
        let mut updates = plan_updates(document, shown, changes, origin.get_moves())?;
        match origin {
            _ if updates.is_empty() => {}
            Origin::Disk(disk) => {
                let (layout, author) = (self.capture.get_layout(), self.author);
                let assign_causes = |updates: &mut [FileUpdate]| {
                    disk.attribution.assign_causes(updates);
                    apply_evidence(layout, author, time_ms, updates);
                };
                assign_causes(&mut updates);
                self.assign_overlaid_causes(&mut updates, assign_causes)?;
            }
            Origin::Git(..) => self.assign_unscanned_causes(&mut updates)?,
        }
        Ok(updates)
    }

    /// As [`Self::record_changes`], for files that all have `base`.
    pub(super) fn record_group(
        &mut self,
        kind: BaseKind,
        base: Frontier,
        changes: &[FileChange],
        origin: &Origin<'_>,
        time_ms: u64,
    ) -> Result<bool> {
        let is_on_disk = !matches!(kind, BaseKind::Displaced(_));
        let earlier_holds = match is_on_disk {
            true => self.select_holds(changes),
            false => Vec::new(),
        };
        let shown = add_tips(&base, &earlier_holds);
        let updates = self.plan_group(kind, &shown, changes, origin, time_ms)?;
        if updates.is_empty() {
            return Ok(true);
        }
        if !earlier_holds.is_empty() {
            // The save may cut text that only a hold has.
            self.index_removals(&origin.create_group(&shown, time_ms), &updates)?;
        }
        let candidates = list_candidates(self.replica.get_document(), [&base, &shown], updates)?;
        let git_facts;
        let facts = match origin {
            // Nobody else follows a branch that was created for this change.
            Origin::Git(..) if self.has_created_branch => None,
            Origin::Git(_, source_commits) => {
                git_facts = ScanFacts {
                    source_commits,
                    ..ScanFacts::default()
                };
                Some(&git_facts)
            }
            Origin::Disk(disk) => Some(&disk.facts),
        };
        let mut split = self.split_candidates(&base, candidates, facts)?;
        if split.has_discard && matches!(origin, Origin::Disk(disk) if disk.defers_discards) {
            return Ok(false);
        }
        let mut version = base;
        let mut git_cause = None;
        let held = Vec::from_iter(split.holds.iter().map(|hold| &hold.updates[..]));
        // New origins would be concurrent with a hold, and could bring back the text that it deletes.
        let held_paths = held
            .iter()
            .copied()
            .flatten()
            .flat_map(FileUpdate::list_paths);
        let held_paths = BTreeSet::from_iter(held_paths.map(str::to_owned));
        let group = origin.create_group(&version, time_ms);
        self.assign_origins(&group, &mut split.published, &held, |path| {
            !held_paths.contains(path)
        })?;
        if !split.published.is_empty() {
            let (updates, is_discard) = (split.published, split.has_discard);
            let publish = |recorder: &mut Self| {
                recorder.publish_updates(kind, &group, changes, updates, origin, is_discard)
            };
            (version, git_cause) = match is_discard {
                true => self.write_discard(publish)?,
                false if split.has_replacement => {
                    self.write_with_tag(REPLACEMENT_ACTOR_TAG, publish)?
                }
                false => publish(self)?,
            };
        }
        if let Origin::Git(record, _) = origin {
            let cause = git_cause.unwrap_or_else(|| create_git_cause(record));
            let updates = split.holds.iter_mut().flat_map(|hold| &mut hold.updates);
            updates.for_each(|update| update.cause = Some(cause.clone()));
        }
        self.state.branches.has_edits |= !split.holds.is_empty();
        let group = origin.create_group(&version, time_ms);
        let tips = self.replace_holds(&group, earlier_holds, split.holds, is_on_disk)?;
        if let (BaseKind::Displaced(id), false) = (kind, tips.is_empty()) {
            let version = self.join_versions(&tips);
            self.update_state(|state| drop(state.displaced_bases.insert(id, version)))?;
        }
        Ok(true)
    }

    /// Writes `updates` to the branch. Returns the new base, and the cause of git's changes.
    fn publish_updates(
        &mut self,
        kind: BaseKind,
        group: &ChangeGroup<'_>,
        changes: &[FileChange],
        mut updates: Vec<FileUpdate>,
        origin: &Origin<'_>,
        is_discard: bool,
    ) -> Result<(Frontier, Option<Cause>)> {
        let paths = updates.iter().flat_map(FileUpdate::list_paths);
        let paths = paths.chain(changes.iter().map(|change| &*change.path));
        let paths = BTreeSet::from_iter(paths.map(str::to_owned));
        let suffixed_paths =
            list_suffixed_paths(self.replica.get_document(), group.base, &updates)?;
        let origins = self.list_protected_origins(group.base, &updates)?;
        let time_ms = match origin {
            Origin::Disk(disk) => disk.attribution.write_time_ms.unwrap_or(group.time_ms),
            Origin::Git(..) => group.time_ms,
        };
        let (layout, mut state) = (self.capture.get_layout(), self.state.clone());
        let recorded = DeltaLists::new(self.replica.get_store(), layout, &state);
        let mut git_cause = None;
        let (refusals, version) =
            (self.replica).write_batch_at(Some(group.base), time_ms, |transaction, batch| {
                if let Origin::Git(record, _) = origin {
                    git_cause = Some(begin_git_change(transaction, record)?);
                    (updates.iter_mut()).for_each(|update| update.cause = git_cause.clone());
                }
                let refusals = write_updates(transaction, &updates, &suffixed_paths)?;
                recorded.add_recorded_writes(transaction, &origins, batch)?;
                let version = transaction.get_version();
                if let Origin::Disk(..) = origin {
                    state.branches.note_edit();
                }
                if is_discard || matches!(origin, Origin::Git(..)) {
                    state.branches.note_git_change(version);
                }
                match kind {
                    BaseKind::Displaced(id) => {
                        drop(state.displaced_bases.insert(id, version.clone()))
                    }
                    BaseKind::Paths => (state.path_bases)
                        .extend(paths.into_iter().map(|path| (path, version.clone()))),
                    BaseKind::Directory => state.base = version.clone(),
                }
                state.add_to_batch(layout, batch);
                Ok::<_, Error>(refusals)
            })?;
        self.state = state;
        self.index_updates(group, &version, &updates)?;
        self.report_refusals(&refusals)?;
        Ok((version, git_cause))
    }

    /// Lists the requested and received deltas whose text `updates` move or restore. That text stays protected.
    pub(super) fn list_protected_origins(
        &mut self,
        base: &Frontier,
        updates: &[FileUpdate],
    ) -> Result<ProtectedOrigins> {
        let hunks = updates.iter().filter_map(|update| update.hunks.as_ref());
        let origins = hunks.flatten().filter_map(|hunk| hunk.origin.as_ref());
        let origins = origins.filter(|origin| origin.thread.is_none());
        let deltas = BTreeSet::from_iter(origins.map(|origin| origin.character.delta));
        let mut protected = ProtectedOrigins::new();
        if !deltas.is_empty() {
            let (layout, document) = (self.capture.get_layout(), self.replica.get_document());
            let mut provenance = Provenance::load(document, layout, &self.state, base)?;
            for delta in deltas {
                // Git may bring text from a branch that no checkout has written here.
                if document.contains_version(base, &[delta])?
                    && let Some(is_requested) = provenance.classify_origin(delta)?
                {
                    protected.insert(delta, is_requested);
                }
            }
        }
        Ok(protected)
    }

    /// Removes refused files from the index, so that no checkout takes them for recorded.
    pub(super) fn report_refusals(
        &self,
        refusals: &[(String, impl std::fmt::Display)],
    ) -> Result<()> {
        if refusals.is_empty() {
            return Ok(());
        }
        let _lease = self.capture.get_layout().acquire_lease(LeaseKind::Scan)?;
        let database = self.capture.get_database();
        database.run_transaction(|| {
            let mut index = IndexEditor::new(database);
            for (path, error) in refusals {
                index.forget_entry(path)?;
                database.add_warning(&format!("{path} is not recorded: {error}"), 1)?;
            }
            index.save()
        })
    }
}
