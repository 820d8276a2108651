//! Gives [`cdg_gate`] the facts about each changed file, and splits the changes by its decisions.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use cdg_client::Document;
use cdg_delta::FileId;
use cdg_gate::{
    FileChange, FileProtection, HoldReason, Protection, Segment, decide_file_change,
    is_reformatting, partition_hunks,
};
use cdg_graph::{ActorId, DeltaId, Frontier};

use super::candidates::{Candidate, is_binary, list_file_changes};
use super::paths::{PathMap, compute_collision_key, remove_collision_suffix};
use super::reformatting::list_seen_runs;
use crate::diff::{Replacement, read_segments};
use crate::disk::content::FileContent;
use crate::error::{Error, Result};
use crate::file_update::FileUpdate;
use crate::git::{BaselineFile, GitBaseline, UnmergedLines};
use crate::record::inheritance::{EarlierThreads, InheritedChanges};
use crate::record::provenance::Provenance;
use crate::record::replacements::removes_uncommitted_content;
use crate::record::{Recorder, read_content};

/// What a scan knows beyond the files. The default describes changes that git has made.
#[derive(Default)]
pub struct ScanFacts<'a> {
    pub git_baseline: Option<&'a GitBaseline>,
    /// If git has made the changes, the commits in which it may have kept the files that it has replaced.
    pub source_commits: &'a [String],
    /// Whether a restart or a copy may have lost writes since the previous scan.
    pub is_after_restart: bool,
    /// The files whose change a cdg command has asked for, or whose bytes on disk are the recorded ones.
    pub proven_paths: BTreeSet<String>,
    /// The files of which every change is held.
    pub held_paths: BTreeMap<String, Reason>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// The original of this copied directory may record the same change.
    Copy,
    /// The store of an earlier thread, which has received a change of the file, cannot be read.
    UnreadableHistory,
    /// It was committed before a scan, and shares lines with a commit that `HEAD` lacks.
    PossibleMerge,
    /// It is a removal with which git's checkout of another commit would start.
    PossibleCheckout,
    Gate(HoldReason),
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Copy => formatter.write_str("predates a copy of its directory"),
            Self::UnreadableHistory => {
                formatter.write_str("cannot be compared with an earlier thread")
            }
            Self::PossibleMerge => formatter.write_str("may be git's merge of another git branch"),
            Self::PossibleCheckout => {
                formatter.write_str("may be from a git command that has failed")
            }
            Self::Gate(reason) => reason.fmt(formatter),
        }
    }
}

/// The changes for one held branch. They apply after the published ones.
pub struct PlannedHold {
    pub reason: Reason,
    pub updates: Vec<FileUpdate>,
}

#[derive(Default)]
pub struct SplitUpdates {
    pub published: Vec<FileUpdate>,
    pub holds: Vec<PlannedHold>,
    /// Whether `published` has a change that would be held if another directory were known to follow.
    pub has_discard: bool,
    /// Whether `published` has any other change that can follow git's discard of what it removes.
    pub has_replacement: bool,
}

/// Which parts of a candidate are held.
#[derive(Default)]
struct Decision {
    reason: Option<Reason>,
    held_changes: Vec<FileChange>,
    /// The changed lines, each with whether it is held. `None` stands for one published block.
    blocks: Option<Vec<(Replacement, bool)>>,
}

impl Decision {
    fn add_reason(&mut self, reason: Reason) {
        self.reason = Some(self.reason.map_or(reason, |other| other.min(reason)));
    }

    fn hold_all(update: &FileUpdate, reason: Reason) -> Self {
        let (old, new) = update.get_texts();
        Self {
            reason: Some(reason),
            held_changes: list_file_changes(update),
            blocks: Some(vec![(cover_texts(old, new), true)]),
        }
    }

    fn is_held(&self, change: FileChange) -> bool {
        self.held_changes.contains(&change)
    }

    /// `other` is the decision for the same candidate with fewer protections.
    fn holds_more_than(&self, other: &Self) -> bool {
        let count_held_bytes = |decision: &Self| -> usize {
            let blocks = decision.blocks.iter().flatten();
            (blocks.filter(|(_, is_held)| *is_held))
                .map(|(block, _)| block.old.len() + block.new.len())
                .sum()
        };
        self.held_changes.len() > other.held_changes.len()
            || count_held_bytes(self) > count_held_bytes(other)
    }
}

fn cover_texts(old: &str, new: &str) -> Replacement {
    Replacement {
        old: 0..old.len(),
        new: 0..new.len(),
    }
}

/// The inputs of the gate that all files of a scan share.
struct GateContext<'a> {
    base: &'a Frontier,
    facts: &'a ScanFacts<'a>,
    provenance: Provenance,
    earlier_threads: EarlierThreads,
    /// The new content of each changed file, by path.
    saved_files: BTreeMap<&'a str, &'a FileContent>,
    /// Empty until [`Recorder::load_git_evidence`] has run.
    baseline_files: BTreeMap<String, BaselineFile>,
    /// Empty until then, and unless git may have committed a merge.
    unmerged_lines: Vec<UnmergedLines>,
    /// The removals that a failed git command may have made. Empty until then.
    checkout_removals: BTreeSet<String>,
    /// For each new path, the deltas by which files have left it.
    vacating_deltas: BTreeMap<String, Vec<DeltaId>>,
}

/// Returns the path that `update` needs to be free.
fn get_claimed_path(update: &FileUpdate) -> Option<&String> {
    let (path, _) = update.new.as_ref()?;
    (update.old.as_ref().map(|old| &old.0) != Some(path)).then_some(path)
}

/// Returns the path that `update` frees.
fn get_freed_path(update: &FileUpdate) -> Option<&String> {
    let (path, _) = update.old.as_ref()?;
    (update.new.as_ref().map(|new| &new.0) != Some(path)).then_some(path)
}

impl Recorder<'_> {
    /// Splits `candidates`, which are changes of `base`. Without `facts`, all of them are published.
    pub(in crate::record) fn split_candidates(
        &mut self,
        base: &Frontier,
        candidates: Vec<Candidate>,
        facts: Option<&ScanFacts<'_>>,
    ) -> Result<SplitUpdates> {
        let mut decisions = Vec::from_iter(candidates.iter().map(|_| Decision::default()));
        let (mut has_discard, mut replaced_files) = (false, BTreeMap::new());
        if let Some(facts) = facts {
            let mut context = self.load_gate_context(base, &candidates, facts)?;
            let has_follower = self.has_other_follower()?;
            if !has_follower {
                decisions = self.decide_candidates(&candidates, &mut context)?;
            }
            if self.load_git_evidence(&candidates, &mut context)? || has_follower {
                let shared_decisions = self.decide_candidates(&candidates, &mut context)?;
                match has_follower {
                    true => decisions = shared_decisions,
                    false => {
                        has_discard = (shared_decisions.iter().zip(&decisions))
                            .any(|(shared, lone)| shared.holds_more_than(lone))
                    }
                }
            }
            for index in self.select_kept_candidates(&candidates, &decisions, &mut context)? {
                context.provenance.protects_requested = false;
                decisions[index] = self.decide_candidate(&candidates[index], &mut context)?;
            }
            replaced_files = context.baseline_files;
            let unreplaced_paths = facts.git_baseline.map(|git| &git.unreplaced_paths);
            for path in unreplaced_paths.into_iter().flatten() {
                replaced_files.remove(path);
            }
            replaced_files.retain(|path, _| !facts.proven_paths.contains(path));
        }
        let groups = hold_dependent_paths(&candidates, &mut decisions);
        let (mut split, mut holds) = (SplitUpdates::default(), BTreeMap::new());
        for ((candidate, decision), group) in candidates.into_iter().zip(decisions).zip(groups) {
            let [published, held] = split_candidate(candidate, &decision);
            split.has_replacement |= published.as_ref().is_some_and(|update| {
                let baseline = (update.old.as_ref()).and_then(|(path, _)| replaced_files.get(path));
                baseline.is_some_and(|baseline| removes_uncommitted_content(update, baseline))
            });
            split.published.extend(published);
            if let Some((update, reason)) = held.zip(decision.reason) {
                let updates = Vec::new();
                let hold = holds
                    .entry(group)
                    .or_insert(PlannedHold { reason, updates });
                hold.updates.push(update);
            }
        }
        split.holds.extend(holds.into_values());
        split.has_discard = has_discard;
        Ok(split)
    }

    fn decide_candidates(
        &mut self,
        candidates: &[Candidate],
        context: &mut GateContext<'_>,
    ) -> Result<Vec<Decision>> {
        Result::from_iter(candidates.iter().map(|candidate| {
            // An editor's save removes no file, unless it moves another to that path.
            let update = &candidate.update;
            context.provenance.protects_requested = update.new.is_some()
                || (update.list_paths()).any(|path| context.vacating_deltas.contains_key(path));
            self.decide_candidate(candidate, context)
        }))
    }

    /// Adds to `context` what git can have written at the paths of the unproven `candidates`. Returns
    /// whether there is any such path.
    fn load_git_evidence(
        &mut self,
        candidates: &[Candidate],
        context: &mut GateContext<'_>,
    ) -> Result<bool> {
        let Some((baseline, repository)) =
            (context.facts.git_baseline).zip(self.capture.get_checkout())
        else {
            return Ok(false);
        };
        let observed = candidates.iter().filter(|candidate| !candidate.is_proven);
        let paths = observed.flat_map(|candidate| candidate.update.list_paths());
        let paths = BTreeSet::from_iter(paths.map(str::to_owned));
        if paths.is_empty() {
            return Ok(false);
        }
        let (cache, database) = (&mut self.committed_files, self.capture.get_database());
        context.baseline_files = repository
            .read_baseline_files(baseline, &paths, cache, || database.list_spooled_paths())?;
        if let Some(unstaged) = &baseline.unstaged_removals
            && !unstaged.paths.is_disjoint(&paths)
        {
            context.checkout_removals =
                repository.list_checkout_removals(unstaged, &self.capture.get_settings()?)?;
        }
        context.unmerged_lines = repository.list_unmerged_lines(baseline, &paths)?;
        Ok(true)
    }

    fn load_gate_context<'a>(
        &mut self,
        base: &'a Frontier,
        candidates: &'a [Candidate],
        facts: &'a ScanFacts<'a>,
    ) -> Result<GateContext<'a>> {
        let updates = candidates.iter().map(|candidate| &candidate.update);
        let (layout, document) = (self.capture.get_layout(), self.replica.get_document());
        let saved_files = updates.clone().filter_map(|update| update.new.as_ref());
        let saved_files = saved_files.map(|(path, content)| (path.as_str(), content));
        let claimed_paths = updates.filter_map(get_claimed_path);
        let mut vacating_deltas =
            BTreeMap::from_iter(claimed_paths.map(|path| (path.clone(), Vec::new())));
        if !vacating_deltas.is_empty() {
            for (path, delta) in document.list_vacated_paths(base)? {
                if let Some(deltas) = vacating_deltas.get_mut(&*path) {
                    deltas.push(delta);
                }
            }
        }
        Ok(GateContext {
            provenance: Provenance::load(document, layout, &self.state, base)?,
            earlier_threads: EarlierThreads::default(),
            saved_files: saved_files.collect(),
            base,
            facts,
            baseline_files: BTreeMap::new(),
            unmerged_lines: Vec::new(),
            checkout_removals: BTreeSet::new(),
            vacating_deltas,
        })
    }

    /// Returns the indexes of the held `candidates` in which git has replaced a file that one of its
    /// commits or stashes has, with all protected changes. Even if the label is wrong, the disk then has
    /// no content of its own, and one git command brings the file back.
    fn select_kept_candidates(
        &mut self,
        candidates: &[Candidate],
        decisions: &[Decision],
        context: &mut GateContext<'_>,
    ) -> Result<Vec<usize>> {
        let held_indexes = (0..candidates.len()).filter(|&index| decisions[index].reason.is_some());
        let (mut held_indexes, mut kept_indexes) = (Vec::from_iter(held_indexes), Vec::new());
        let Some(repository) = self.capture.get_checkout() else {
            return Ok(kept_indexes);
        };
        let get_path = |index: usize| {
            candidates[index]
                .update
                .list_paths()
                .next()
                .unwrap_or_default()
        };
        context.provenance.protects_requested = true;
        for commit in context.facts.source_commits {
            // The commit may have been garbage collected.
            if held_indexes.is_empty() || repository.resolve_commit(commit)?.is_none() {
                continue;
            }
            let paths = held_indexes.iter().map(|&index| get_path(index).to_owned());
            let mut files = repository.read_paths(commit, &paths.collect())?;
            for index in std::mem::take(&mut held_indexes) {
                let update = &candidates[index].update;
                let is_kept = match files.remove_entry(get_path(index)) {
                    Some((path, Some(content))) if update.old.is_some() => {
                        let kept = Candidate::from_update(FileUpdate {
                            old: update.old.clone(),
                            new: Some((path, content)),
                            was_blob: update.was_blob,
                            ..FileUpdate::default()
                        });
                        self.decide_candidate(&kept, context)?.reason.is_none()
                    }
                    Some((_, None)) => update.old.is_none(),
                    _ => false,
                };
                match is_kept {
                    true => kept_indexes.push(index),
                    false => held_indexes.push(index),
                }
            }
        }
        Ok(kept_indexes)
    }

    /// Returns `None`, with a warning, if an earlier thread cannot be read.
    fn read_inherited_changes(
        &mut self,
        candidate: &Candidate,
        file: Option<FileId>,
        context: &mut GateContext<'_>,
    ) -> Result<Option<InheritedChanges>> {
        let is_proven = candidate.is_proven && candidate.earlier_hold.is_none();
        // In a thread's first scan, a removal that the previous thread has not published is held there.
        let is_first_scan =
            self.state.previous_thread_key.is_some() && context.facts.source_commits.is_empty();
        if is_proven || !(context.provenance.protects_requested || is_first_scan) {
            return Ok(Some(InheritedChanges::default()));
        }
        let files = self.select_earlier_files(&candidate.update, file)?;
        let (layout, threads) = (self.capture.get_layout(), &mut context.earlier_threads);
        let saved_files = (candidate.update.list_paths())
            .map(|path| (path, context.saved_files.get(path).copied()));
        let is_published = (self.state.previous_thread_key.as_ref())
            .filter(|_| !files.is_empty())
            .map_or(Ok(false), |key| {
                threads.has_published_files(layout, key, saved_files)
            });
        match is_published.and_then(|is_published| match is_published {
            true => Ok(InheritedChanges::default()),
            false => threads.read_changes(layout, &files),
        }) {
            Ok(changes) => Ok(Some(changes)),
            Err(error) => {
                let message = format!("cannot read an earlier thread: {}", error.format_chain());
                self.capture.get_database().add_warning(&message, 1)?;
                Ok(None)
            }
        }
    }

    fn decide_candidate(
        &mut self,
        candidate: &Candidate,
        context: &mut GateContext<'_>,
    ) -> Result<Decision> {
        let (update, facts) = (&candidate.update, context.facts);
        if let Some(reason) = update
            .list_paths()
            .find_map(|path| facts.held_paths.get(path))
        {
            return Ok(Decision::hold_all(update, *reason));
        }
        let path = update.list_paths().next().unwrap_or_default();
        if facts.proven_paths.contains(path) && update.list_paths().all(|other| other == path) {
            return Ok(match candidate.earlier_hold {
                Some(_) => Decision::hold_all(update, Reason::Gate(HoldReason::ContinuesHold)),
                None => Decision::default(),
            });
        }
        if update.new.is_none()
            && !update.is_path_proven
            && context.checkout_removals.contains(path)
        {
            return Ok(Decision::hold_all(update, Reason::PossibleCheckout));
        }
        if !candidate.is_proven
            && context.unmerged_lines.iter().any(|lines| {
                (update.list_paths()).any(|path| lines.shares_line(path, update.get_texts().into()))
            })
        {
            return Ok(Decision::hold_all(update, Reason::PossibleMerge));
        }
        let document = self.replica.get_document();
        let entry = (update.old.as_ref()).map(|(path, _)| document.find_file(context.base, path));
        let entry = entry.transpose()?.flatten();
        let file = entry.as_ref().map(|entry| entry.file);
        let Some(inherited) = self.read_inherited_changes(candidate, file, context)? else {
            return Ok(Decision::hold_all(update, Reason::UnreadableHistory));
        };
        let dropped = (self.find_dropped_version(path)?)
            .map(|version| read_content(self.replica.get_document(), &version, path))
            .transpose()?;
        // A program that regenerates a file restores what its own removal or truncation has published.
        let is_regenerated = (facts.git_baseline).is_some_and(|git| is_regeneration(update, git));
        let git_file = (context.baseline_files.get(path)).filter(|_| !is_regenerated);
        // `None` stands for an absent file.
        let git_contents = git_file
            .iter()
            .flat_map(|file| [&file.committed, &file.staged]);
        let baselines = Vec::from_iter(git_contents.chain(&dropped).map(Option::as_ref));
        let old_content = update.old.as_ref().map(|(_, content)| &content.bytes);
        let is_uncommitted = git_file.is_some_and(|file| {
            file.committed.as_ref().map(|content| &content.bytes) != old_content
        });

        let (document, provenance) = (self.replica.get_document(), &mut context.provenance);
        let writes =
            (entry.as_ref()).map(|entry| document.list_file_writes(context.base, entry.file));
        let writes = writes.transpose()?.unwrap_or_default();
        let has_received_splice = provenance.has_received_splice(&writes)?;
        let is_after_restart = facts.is_after_restart;
        let mut protection = FileProtection {
            has_received_content: inherited.has_content
                || provenance.has_received_content(&writes)?,
            has_received_removal: inherited.has_removal,
            has_received_path: provenance.is_received(writes.rename)?,
            has_received_mode: provenance.is_received(writes.mode)?,
            is_after_restart,
            ..FileProtection::default()
        };
        let vacating_deltas = get_claimed_path(update).map(|path| &context.vacating_deltas[path]);
        for &delta in vacating_deltas.into_iter().flatten() {
            protection.has_received_removal |= provenance.is_received(Some(delta))?;
        }

        let (mut decision, changes) = (Decision::default(), list_file_changes(update));
        for &change in &changes {
            // `git clean` removes a renamed file, which leaves the evidence of `rm` at its old path.
            protection.returns_to_baseline = returns_to_baseline(update, change, &baselines)
                || (change == FileChange::Removal && is_uncommitted);
            // A removal would also publish each deletion that the file's hold has.
            protection.is_held = (candidate.earlier_hold.as_ref()).is_some_and(|hold| {
                hold.changes.contains(&change) || change == FileChange::Removal
            });
            let is_proven = match change {
                FileChange::Rename | FileChange::Removal => update.is_path_proven,
                FileChange::Creation => update.is_path_proven || candidate.is_proven,
                FileChange::Mode | FileChange::Content => false,
            };
            if let Some(reason) = decide_file_change(change, &protection, is_proven) {
                decision.held_changes.push(change);
                decision.add_reason(Reason::Gate(reason));
            }
        }

        let (old, new) = update.get_texts();
        // Git may have restored the file before it was renamed.
        let old_paths = update.list_paths().filter(|other| *other != path);
        let old_files = old_paths.filter_map(|path| context.baseline_files.get(path));
        let old_contents =
            old_files.flat_map(|file| [file.committed.as_ref(), file.staged.as_ref()]);
        let baselines = baselines.into_iter().chain(old_contents).flatten();
        let mut baselines = Vec::from_iter(baselines.filter_map(FileContent::as_mergeable_text));
        // Git may have removed an uncommitted file before it was written again.
        let is_replaced =
            (facts.git_baseline).is_none_or(|git| !git.unreplaced_paths.contains(path));
        let is_new_file = is_replaced
            && git_file.is_some_and(|file| file.committed.is_none())
            && update.list_paths().all(|other| other == path);
        baselines.extend(is_new_file.then_some(""));
        let has_hunks = update.new.is_some() && !is_binary(update);
        let is_unprotected = !has_received_splice
            && inherited.histories.is_empty()
            && !is_after_restart
            && baselines.is_empty()
            && candidate.earlier_hold.is_none();
        if let Some(entry) = entry.filter(|_| has_hunks && !is_unprotected) {
            let partition_text = |document: &mut Document, seen_runs: &[(ActorId, Range<u32>)]| {
                let is_protected = |delta: DeltaId| {
                    let has_delta = |(actor, sequences): &(_, Range<u32>)| {
                        *actor == delta.actor && sequences.contains(&delta.sequence)
                    };
                    provenance.is_received_splice(delta) && !seen_runs.iter().any(has_delta)
                };
                let segments = match entry.imported_blob {
                    Some(_) => vec![Segment::from_local_text(old)],
                    None => read_segments(document, context.base, &entry.path, is_protected)?,
                };
                let protection = Protection {
                    segments: &segments,
                    earlier_histories: &inherited.histories,
                    held_text: candidate.earlier_hold.as_ref().map(|hold| &*hold.text),
                    baselines: &baselines,
                    is_written_in_place: !is_replaced && dropped.is_none(),
                    is_after_restart,
                };
                Ok::<_, Error>(partition_hunks(new, &protection, &candidate.proofs))
            };
            let mut partition = partition_text(document, &[])?;
            if partition.has_held_hunks() && is_reformatting(old, new) {
                let seen_runs = list_seen_runs(document, entry.file, &writes, new)?;
                partition = partition_text(document, &seen_runs)?;
            }
            if let Some(reason) = partition.find_hold_reason() {
                decision.add_reason(Reason::Gate(reason));
            }
            let blocks = partition.hunks.into_iter().map(|hunk| {
                let (old, new) = (hunk.old, hunk.new);
                (Replacement { old, new }, hunk.hold_reason.is_some())
            });
            decision.blocks = Some(blocks.collect());
        }
        Ok(decision)
    }
}

/// Returns whether `update` creates a file in a possible rebuild, or only extends one in place.
fn is_regeneration(update: &FileUpdate, git: &GitBaseline) -> bool {
    match (&update.old, &update.new) {
        (None, Some(_)) => git.may_be_rebuild,
        (Some((old_path, old)), Some((path, new))) => {
            old_path == path
                && git.unreplaced_paths.contains(path)
                && old.mode == new.mode
                && new.bytes.starts_with(&old.bytes)
        }
        (_, None) => false,
    }
}

/// Returns whether `change` of `update` restores one of `baselines`, which are files at its last path.
fn returns_to_baseline(
    update: &FileUpdate,
    change: FileChange,
    baselines: &[Option<&FileContent>],
) -> bool {
    let new = update.new.as_ref().map(|file| &file.1);
    let mut contents = baselines.iter().flatten();
    match (change, new) {
        (_, None) => baselines.contains(&None),
        (FileChange::Mode, Some(new)) => contents.any(|content| content.mode == new.mode),
        (_, Some(new)) => contents.any(|content| content.bytes == new.bytes),
    }
}

/// Holds each creation or rename whose path only a held removal or rename frees. Returns, for each
/// candidate, a number that it shares with those that must be in the same hold.
fn hold_dependent_paths(candidates: &[Candidate], decisions: &mut [Decision]) -> Vec<usize> {
    let mut groups = Vec::from_iter(0..candidates.len());
    let claims = (candidates.iter().enumerate()).filter_map(|(index, candidate)| {
        Some((get_claimed_path(&candidate.update)?.as_str(), index))
    });
    let claims = PathMap::from_iter(claims);
    // A hold that ends a collision renames the other files in it, which would compete with their holds.
    let mut collisions = BTreeMap::<_, Vec<usize>>::new();
    for (index, Candidate { update, .. }) in candidates.iter().enumerate() {
        let path = update.old.as_ref().map_or("", |(path, _)| path);
        if remove_collision_suffix(path) != path {
            collisions
                .entry(compute_collision_key(path))
                .or_default()
                .push(index);
        }
    }
    let collisions = PathMap::from_iter(collisions);
    let keeps_path = |index: &usize| {
        decisions[*index].is_held(FileChange::Removal)
            || decisions[*index].is_held(FileChange::Rename)
    };
    let mut pending = Vec::from_iter((0..candidates.len()).filter(keeps_path));
    while let Some(index) = pending.pop() {
        let Some(path) = get_freed_path(&candidates[index].update) else {
            continue;
        };
        for &other in claims.list_conflicts(path) {
            let change = match candidates[other].update.old {
                Some(_) => FileChange::Rename,
                None => FileChange::Creation,
            };
            if !decisions[other].is_held(change) {
                decisions[other].held_changes.push(change);
                decisions[other].reason = decisions[index].reason;
                pending.push(other);
            }
            join_groups(&mut groups, [index, other]);
        }
        for &other in collisions
            .list_conflicts(&compute_collision_key(path))
            .into_iter()
            .flatten()
        {
            join_groups(&mut groups, [index, other]);
        }
    }
    Vec::from_iter((0..groups.len()).map(|index| find_group(&groups, index)))
}

fn join_groups(parents: &mut [usize], members: [usize; 2]) {
    let [first, second] = members.map(|member| find_group(parents, member));
    parents[second] = first;
}

fn find_group(parents: &[usize], mut index: usize) -> usize {
    while parents[index] != index {
        index = parents[index];
    }
    index
}

/// Returns the published and the held update.
fn split_candidate(candidate: Candidate, decision: &Decision) -> [Option<FileUpdate>; 2] {
    let Candidate {
        update,
        earlier_hold,
        causes,
        ..
    } = candidate;
    let is_whole_held = [FileChange::Creation, FileChange::Removal]
        .into_iter()
        .any(|change| decision.is_held(change));
    if earlier_hold.is_none() && (is_whole_held || decision.reason.is_none()) {
        return if is_whole_held {
            [None, Some(update)]
        } else {
            [Some(update), None]
        };
    }
    let texts @ [old_text, new_text] = <[&str; 2]>::from(update.get_texts());
    let is_content_held = is_whole_held || decision.is_held(FileChange::Content);
    let whole_text = [(cover_texts(old_text, new_text), is_content_held)];
    let (mut text, mut old_end) = (String::new(), 0);
    let (mut published_hunks, mut held_hunks) = (Vec::new(), Vec::new());
    for (block, is_held) in decision.blocks.as_deref().unwrap_or(&whole_text) {
        text += &old_text[old_end..block.old.start];
        if *is_held {
            held_hunks.extend(causes.list_hunks(texts, block, [text.len(), block.new.start]));
            text += &old_text[block.old.clone()];
        } else {
            published_hunks.extend(causes.list_hunks(texts, block, [block.old.start, text.len()]));
            text += &new_text[block.new.clone()];
        }
        old_end = block.old.end;
    }
    text += &old_text[old_end..];

    let published_file = match (&update.old, &update.new) {
        _ if is_whole_held => update.old.clone(),
        (Some(old), Some(new)) => {
            let select_side = |change| if decision.is_held(change) { old } else { new };
            let bytes = match is_binary(&update) {
                true => select_side(FileChange::Content).1.bytes.clone(),
                false => text.into(),
            };
            let mode = select_side(FileChange::Mode).1.mode;
            let path = select_side(FileChange::Rename).0.clone();
            Some((path, FileContent { mode, bytes }))
        }
        _ => update.new.clone(),
    };
    let is_blob = match is_content_held {
        true => update.was_blob,
        false => (published_file.as_ref()).is_some_and(|(_, file)| {
            file.as_mergeable_text().is_none()
                || (update.was_blob
                    && update
                        .old
                        .as_ref()
                        .is_some_and(|old| old.1.bytes == file.bytes))
        }),
    };
    let held = FileUpdate {
        old: published_file.clone(),
        new: update.new,
        was_blob: is_blob,
        cause: update.cause.clone(),
        hunks: Some(held_hunks),
        ..FileUpdate::default()
    };
    let published = FileUpdate {
        new: published_file,
        hunks: Some(published_hunks),
        typed_changes: None,
        ..update
    };
    [published, held].map(|update| (update.old != update.new).then_some(update))
}
