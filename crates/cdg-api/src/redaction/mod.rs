//! Erases text, a range, a message or a blob in the threads on this disk and on the cluster.

mod allowed_texts;
mod file_range;
mod project;
mod redactor;
mod report;
mod request;
mod syncing;
mod text_parts;

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use cdg_client::{Replica, Store, get_default_author};
use cdg_core::{Occurrences, SearchGap};
use cdg_server::redaction::ThreadReport;
use cdg_wire::ThreadName;
use cdg_worktree::{Layout, QUARANTINE_ADVICE, Worktree};

use self::allowed_texts::set_forms_allowed;
pub use self::allowed_texts::{allow_text, refresh_allowed_texts};
pub use self::file_range::FileRange;
use self::redactor::Redactor;
pub use self::report::{MatchedThread, Report};
pub use self::request::{Request, Target};
use self::syncing::{DownloadStatus, StoredThread};
use self::text_parts::{list_forms, list_parts};
use crate::NoticeHandler;

/// Erases the target of `request` in `store`, which belongs to the working directory `layout`, if any.
/// What could not be searched or erased is in [`Report::failures`].
pub fn redact_target(
    store: Store,
    layout: Option<Layout>,
    request: Request,
    notify: NoticeHandler<'_>,
) -> Result<Report> {
    // The host would refuse the saved redaction, and every later delta of this store with it.
    ensure!(
        !(request.server.as_ref())
            .is_some_and(|server| server.token.contains(cdg_wire::DELEGATED_TOKEN_PREFIX)),
        "a delegated token cannot redact; use the token from which it was delegated"
    );
    let mut redactor = Redactor::new(request, notify);
    redactor.redact_project(store, layout)?;
    Ok(redactor.report)
}

impl Redactor<'_> {
    fn redact_project(&mut self, store: Store, layout: Option<Layout>) -> Result<()> {
        if let Some(layout) = &layout {
            self.visit_worktrees(layout, |worktree| {
                Ok(worktree.record_changes().map(|_| Vec::new())?)
            })?;
        }
        self.check_role(store.get_thread())?;
        if let Some(layout) = &layout {
            if let Some(text) = self.request.get_text().filter(|_| !self.request.is_dry_run) {
                set_forms_allowed(layout, text, false)?;
            }
            self.redact_running_calls(layout)?;
        }
        if let Target::Range(range) = &mut self.request.target {
            range.resolve_version(&store, layout.as_ref())?;
            if let Some(layout) = layout.as_ref().filter(|_| !self.request.is_dry_run)
                && let Some(text) = range.read_text(&store)?
            {
                set_forms_allowed(layout, &text, false)?;
            }
        }
        let name: ThreadName = store.get_thread().parse()?;
        let project_text =
            (self.request.get_text().cloned()).filter(|_| !self.request.is_thread_only);
        let local_thread = layout
            .as_ref()
            .map(|layout| layout.get_local_thread().clone());
        let mut threads = vec![StoredThread::new(store, local_thread)];
        if let (Some(_), Some(layout)) = (&project_text, &layout) {
            threads.extend(self.open_other_threads(&name, layout)?);
        }
        self.download_threads(&mut threads);
        if project_text.is_some() && !self.request.is_detached {
            self.announce_threads(name.get_project(), &threads);
        }
        let layout = layout.filter(|_| !self.request.is_dry_run);
        // The erasure must not depend on the directory. Without this list, no file is released.
        let quarantined_paths = layout.as_ref().and_then(|layout| {
            let mut worktree = Worktree::open(Layout::discover(layout.get_root()).ok()?).ok()?;
            worktree.list_quarantined_paths().ok()
        });
        let mut threads = self.redact_stored_threads(threads)?;
        match quarantined_paths {
            Some(paths) => (self.erased_replacement_paths).retain(|path| !paths.contains(path)),
            None => self.erased_replacement_paths.clear(),
        }
        if !self.erased_replacement_paths.is_empty()
            && let Some((layout, thread)) = layout.as_ref().zip(threads.first_mut())
        {
            let result = self.record_own_replacements(layout);
            self.report_error(name.as_str(), result);
            self.sync_thread(thread);
            self.report_sync_failure(thread);
        }
        self.update_files(layout.as_ref());
        let mut has_fingerprint = false;
        if let Some(text) = project_text {
            let (project, parts) = (name.get_project(), list_parts(&text));
            if self.request.is_detached
                && let Some(is_started) = self.start_sweep(project, &parts)
            {
                has_fingerprint = is_started;
            } else {
                for part in parts {
                    has_fingerprint |= self.redact_remote_threads(&part, project, &threads);
                }
            }
        } else if let Some(thread) = threads.first() {
            has_fingerprint = self.add_thread_fingerprint(thread)?;
        }
        if has_fingerprint && !self.request.is_dry_run && self.request.get_text().is_some() {
            let mut has_late_match = false;
            for thread in &mut threads {
                let is_current = thread.store.get_thread() == name.as_str();
                let result = self.redact_late_uploads(thread, is_current);
                has_late_match |=
                    self.report_error(thread.store.get_thread(), result) == Some(true);
            }
            self.update_files(layout.as_ref().filter(|_| has_late_match));
        }
        let mut known_failures = HashSet::new();
        (self.report.failures).retain(|failure| known_failures.insert(failure.clone()));
        Ok(())
    }

    /// Redacts what `thread` has gained between its search and the fingerprint, so that each upload is
    /// either searched here or checked by the host. Returns whether that had a match.
    fn redact_late_uploads(&mut self, thread: &mut StoredThread, is_current: bool) -> Result<bool> {
        let (Some(server), DownloadStatus::Complete) = (&self.request.server, &thread.download)
        else {
            return Ok(false);
        };
        (self.download_store(&thread.store, server))
            .context("the uploads during this command were not searched")?;
        if thread.store.get_delta_count()? == thread.searched_delta_count {
            return Ok(false);
        }
        let found = self.locate_target(thread)?;
        if found.redaction.is_empty() {
            return Ok(false);
        }
        self.erase_occurrences(thread, is_current, found)?;
        self.sync_thread(thread);
        self.report_sync_failure(thread);
        Ok(true)
    }

    /// Records again what the replacements of the directory `layout` have reused of an erased copy.
    fn record_own_replacements(&self, layout: &Layout) -> Result<()> {
        let mut worktree = Worktree::open(Layout::discover(layout.get_root())?)?;
        // This erases the other copies on disk, and quarantines the files with a remnant.
        worktree.update_files()?;
        for path in &self.erased_replacement_paths {
            worktree.release_quarantined_file(path)?;
        }
        Ok(worktree.get_store().flush()?)
    }

    fn update_files(&mut self, layout: Option<&Layout>) {
        if let Some(Err(error)) = layout.map(|layout| self.update_worktrees(layout)) {
            (self.report.failures).push(format!("the files were not updated: {error:#}"));
        }
    }

    /// Searches all `threads`, which share blobs, then erases in all, and only then uploads. The
    /// first is the current thread. Returns those in which no step has failed.
    fn redact_stored_threads(&mut self, threads: Vec<StoredThread>) -> Result<Vec<StoredThread>> {
        let mut matches = Vec::new();
        for (index, mut thread) in threads.into_iter().enumerate() {
            let found = match self.locate_target(&mut thread) {
                Err(error) if self.request.get_text().is_none() => return Err(error),
                result => self.report_error(thread.store.get_thread(), result),
            };
            matches.extend(found.map(|found| (thread, index == 0, found)));
        }
        let has_imported_text = |found: &Occurrences| {
            found
                .redaction
                .blob_ranges
                .iter()
                .any(|range| range.is_text)
        };
        if let Some((thread, ..)) = matches.iter().find(|(.., found)| has_imported_text(found))
            && !matches.iter().any(|(thread, ..)| thread.is_unavailable())
        {
            let result = self.find_remote_replacements(&thread.store);
            self.report_error(thread.store.get_thread(), result);
        }
        matches.retain_mut(|(thread, is_current, found)| {
            let result = self.erase_occurrences(thread, *is_current, std::mem::take(found));
            self.report_error(thread.store.get_thread(), result)
                .is_some()
        });
        matches.retain_mut(|(thread, is_current, _)| {
            let result = self.upload_redactions(thread, *is_current);
            self.report_sync_failure(thread);
            self.report_error(thread.store.get_thread(), result)
                .is_some()
        });
        Ok(matches.into_iter().map(|(thread, ..)| thread).collect())
    }

    /// Syncs `thread`, and redacts the text in what that downloads.
    fn upload_redactions(&mut self, thread: &mut StoredThread, is_current: bool) -> Result<()> {
        if !self.request.is_dry_run && self.sync_thread(thread) && self.request.get_text().is_some()
        {
            let found = self.locate_target(thread)?;
            self.erase_occurrences(thread, is_current, found)?;
            self.sync_thread(thread);
        }
        Ok(())
    }

    fn update_worktrees(&mut self, layout: &Layout) -> Result<()> {
        self.visit_worktrees(layout, |worktree| {
            if worktree.get_document().get_redaction_count() == 0 {
                return Ok(Vec::new());
            }
            let (mut blocked_files, head) =
                (worktree.update_files()?.blocked_files, worktree.get_head()?);
            let redacted_paths = worktree.get_document().list_redacted_paths(&head)?;
            blocked_files.retain(|file| redacted_paths.contains(&file.path.as_str().into()));
            let quarantined_paths = worktree.list_quarantined_paths()?;
            blocked_files.retain(|file| !quarantined_paths.contains(&file.path));
            let blocked = (blocked_files.iter())
                .map(|file| format!("file {:?} was not updated: {}", file.path, file.reason));
            let quarantined = (quarantined_paths.iter())
                .map(|path| format!("file {path:?} is quarantined; {QUARANTINE_ADVICE}"));
            Ok(blocked.chain(quarantined).collect())
        })?;
        Ok(layout.erase_redacted_copies()?)
    }

    /// The input of a running call is in a spool, and not yet or not only in the store.
    fn redact_running_calls(&mut self, layout: &Layout) -> Result<()> {
        let text = match &self.request.target {
            Target::Message(message) => Worktree::open(layout.clone())?
                .list_pending_inputs()?
                .remove(message)
                .map(|input| input.trim_start().to_owned()),
            _ => self.request.get_text().cloned(),
        };
        if let Some(text) = text.filter(|text| !text.is_empty()) {
            for form in list_forms(&text) {
                self.report.running_call_count +=
                    layout.redact_spooled_events(&form, self.request.is_dry_run)?;
            }
        }
        Ok(())
    }

    /// Calls `visit` with each working directory of the repository, and reports the failures that it returns.
    fn visit_worktrees(
        &mut self,
        layout: &Layout,
        visit: impl Fn(&mut Worktree) -> Result<Vec<String>>,
    ) -> Result<()> {
        let layout = Layout::discover(layout.get_root())?;
        let others = Worktree::open(layout.clone())?.list_other_worktrees()?;
        let own_root = layout.get_root().to_owned();
        for layout in others.into_iter().chain([layout]) {
            let root = layout.get_root().to_owned();
            let open_worktree = match root == own_root {
                true => Worktree::open,
                false => Worktree::open_other,
            };
            let result = open_worktree(layout)
                .map_err(Into::into)
                .and_then(|mut worktree| visit(&mut worktree));
            let failures = result.unwrap_or_else(|error| vec![format!("{error:#}")]);
            self.report.failures.extend(
                failures
                    .iter()
                    .map(|failure| format!("directory {root:?}: {failure}")),
            );
        }
        Ok(())
    }

    fn erase_occurrences(
        &mut self,
        thread: &mut StoredThread,
        is_current: bool,
        mut found: Occurrences,
    ) -> Result<()> {
        let store = &thread.store;
        let mut has_erased_replacement =
            (found.gaps.iter()).any(|gap| matches!(gap, SearchGap::ErasedReplacement { .. }));
        if self.request.get_text().is_none() {
            (found.redaction).exclude_blob_ranges(&self.reused_blob_ranges);
        } else if found.exclude_reused_ranges(&self.reused_blob_ranges, &self.blob_ranges) {
            has_erased_replacement = true;
            self.report.failures.push(
                "replacements reuse every character of an imported copy, so they get placeholders; the \
                 checkout that wrote one keeps it, and `cdg add` records it there"
                    .to_owned(),
            );
        }
        if has_erased_replacement && is_current {
            (self.erased_replacement_paths).extend(found.paths.iter().map(ToString::to_string));
        }
        self.blob_ranges.extend(&found.redaction.blob_ranges);
        let report = ThreadReport::new(store.get_thread(), &found);
        if !self.request.is_dry_run && !found.redaction.is_empty() {
            let mut replica = Replica::from_store(store.clone(), &get_default_author())?;
            let version =
                replica.write(|transaction| transaction.redact(found.redaction.clone()))?;
            // The replica has a new actor.
            thread.searched_delta_count +=
                (version.iter().map(|id| u64::from(id.sequence) + 1)).sum::<u64>();
            if is_current {
                self.report.version = Some(version);
            }
            thread.has_blob_redaction |= report.blob_count > 0;
        }
        self.report.add_thread(report);
        if !self.request.is_dry_run {
            store.finish_erasure()?;
        }
        Ok(())
    }

    fn locate_target(&mut self, thread: &mut StoredThread) -> Result<Occurrences> {
        thread.searched_delta_count = thread.store.get_delta_count()?;
        let mut replica = Replica::from_store(thread.store.clone(), &get_default_author())?;
        let mut found = Occurrences::default();
        match &self.request.target {
            Target::Text(text) => {
                for form in list_forms(text) {
                    found.append(replica.get_document().search_text(&form)?);
                }
            }
            Target::Range(range) => {
                found = range.locate_occurrences(replica.get_document())?;
                let describe_thread = |thread| {
                    format!("the text was moved from thread {thread:?}; --text erases it there too")
                };
                (self.report.failures).extend(found.origin_threads.iter().map(describe_thread));
            }
            &Target::Message(message) => {
                found.redaction = replica.get_document().locate_message(message)?;
                found.messages.insert(message);
            }
            &Target::Blob(blob) => {
                ensure!(
                    replica.get_store().has_blob(blob)?,
                    "blob {blob} is not in this store"
                );
                found.redaction.blobs.push(blob);
            }
        }
        (self.reused_blob_ranges).extend(&found.reused_blob_ranges);
        Ok(found)
    }
}
