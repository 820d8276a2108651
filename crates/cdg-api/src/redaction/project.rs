//! Extends a redaction to the other threads of the project.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cdg_client::sync::{RequestClient, SyncError};
use cdg_client::{Replica, Store};
use cdg_core::Redaction;
use cdg_delta::BlobId;
use cdg_host::FingerprintSet;
use cdg_server::admin::AdminClient;
use cdg_server::redaction::{
    Search, ThreadReport, erase_blob_matches, poll_project_search, search_blobs, search_project,
};
use cdg_wire::{FINGERPRINT_TEXT_BYTES, ThreadName, Version};
use cdg_worktree::Layout;

use super::allowed_texts::fetch_settings;
use super::redactor::Redactor;
use super::request::Target;
use super::syncing::{DownloadStatus, StoredThread};
use super::text_parts::{list_forms, list_parts};

const MAX_ANNOUNCED_THREAD_COUNT: usize = 1000;
/// The secret is served during the search for replacements, so that ends after this time.
const REPLACEMENT_SEARCH_TIMEOUT: Duration = Duration::from_secs(20);

fn describe_fingerprint_error(error: anyhow::Error) -> String {
    format!("later uploads will not be searched: {error:#}")
}

impl Redactor<'_> {
    /// Opens the other threads of the project of `current` that the repository of `layout` holds.
    pub(super) fn open_other_threads(
        &mut self,
        current: &ThreadName,
        layout: &Layout,
    ) -> Result<Vec<StoredThread>> {
        let mut threads = layout.list_threads()?;
        threads.retain(|thread| {
            (thread.get_name().parse::<ThreadName>())
                .is_ok_and(|name| name.get_project() == current.get_project() && name != *current)
        });
        let stored_threads = threads.into_iter().filter_map(|thread| {
            let store =
                self.report_error(thread.get_name(), thread.open_store().map_err(Into::into))?;
            Some(StoredThread::new(store, Some(thread)))
        });
        Ok(stored_threads.collect())
    }

    fn connect_client(&self) -> Result<RequestClient> {
        let server = (self.request.server.clone())
            .context("no server is set; pass --server, or --thread-only")?;
        Ok(RequestClient::new(server, self.request.timeout)?)
    }

    /// Fails if the cluster answers that it would refuse the redaction, and with it every later delta
    /// of this store. Without an answer the local erasure proceeds, as it does offline.
    pub(super) fn check_role(&self, thread: &str) -> Result<()> {
        let server = (self.request.server.as_ref()).filter(|_| !self.request.is_dry_run);
        let refusal =
            match server.map(|server| fetch_settings(server, thread, self.request.timeout)) {
                Some(Ok(settings)) => settings.refusal,
                Some(Err(_)) | None => None,
            };
        refusal.map_or(Ok(()), |reason| bail!("nothing was erased: {reason}"))
    }

    /// Returns whether every node withholds a fingerprinted text until its sweep. Release 0.3.1 serves it,
    /// and can be a member until the upgrade is finished.
    fn is_text_withheld(&self) -> bool {
        self.request.server.clone().is_some_and(|server| {
            AdminClient::new(server, self.request.timeout)
                .and_then(|mut client| client.get_status())
                .is_ok_and(|status| status.version >= Version::V4)
        })
    }

    /// Names the threads on this disk, and then the others, newest first.
    pub(super) fn announce_threads(&self, project: &str, stored_threads: &[StoredThread]) {
        let list_threads = || -> Result<_> {
            Ok(self
                .connect_client()?
                .list_threads(project, MAX_ANNOUNCED_THREAD_COUNT)?)
        };
        // The search reports an unreachable cluster.
        let mut remote_threads = match stored_threads.iter().any(StoredThread::is_unavailable) {
            true => Vec::new(),
            false => list_threads().unwrap_or_default(),
        };
        let is_truncated = remote_threads.len() >= MAX_ANNOUNCED_THREAD_COUNT;
        remote_threads.sort_by_key(|thread| Reverse(thread.created_ms));
        let mut names = Vec::from_iter(
            stored_threads
                .iter()
                .map(|thread| thread.store.get_thread()),
        );
        remote_threads.retain(|thread| {
            thread.name.get_project() == project && !names.contains(&thread.name.as_str())
        });
        names.extend(remote_threads.iter().map(|thread| thread.name.as_str()));
        (self.notify)("Threads to search:");
        names
            .iter()
            .for_each(|name| (self.notify)(&format!("  {name:?}")));
        if is_truncated {
            (self.notify)("  and all others of the project");
        }
    }

    /// Asks the nodes which imported characters a replacement has reused in the project of `store`.
    /// Erasing them in the shared blob would change that replacement.
    pub(super) fn find_remote_replacements(&mut self, store: &Store) -> Result<()> {
        let is_project_search = self.request.server.is_some() && !self.request.is_thread_only;
        let Some(text) = (self.request.get_text()).filter(|_| is_project_search) else {
            return Ok(());
        };
        let name: ThreadName = store.get_thread().parse()?;
        let (text, mut client) = (text.clone(), self.connect_client()?);
        let (deadline, mut is_incomplete) = (Instant::now() + REPLACEMENT_SEARCH_TIMEOUT, false);
        let mut receive_report = |report: Option<ThreadReport>| {
            if let Some(report) = report.filter(|report| !report.reused_blob_ranges.is_empty()) {
                self.reused_blob_ranges.extend(&report.reused_blob_ranges);
                self.report.add_thread(report);
            }
            is_incomplete = Instant::now() >= deadline;
            match is_incomplete {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        };
        for part in list_parts(&text) {
            let search = Search::new(name.get_project(), &part, true);
            let skipped_threads = std::slice::from_ref(&name);
            poll_project_search(
                &mut client,
                &search,
                skipped_threads,
                [].into(),
                || (),
                &mut receive_report,
            )
            .context("the cluster was not searched for replacements of the text")?;
        }
        ensure!(
            !is_incomplete,
            "not all threads were searched for replacements within {REPLACEMENT_SEARCH_TIMEOUT:?}; \
             one that reuses imported characters of the text now shows placeholders for them"
        );
        Ok(())
    }

    /// Gives the cluster the fingerprints of `parts`, which starts its sweep. Returns whether all were set,
    /// or `None` if the cluster may serve the text until a search has erased it.
    pub(super) fn start_sweep(&mut self, project: &str, parts: &[String]) -> Option<bool> {
        let result = (parts.iter()).try_for_each(|part| self.add_fingerprint(project, None, part));
        if result.is_ok() && !self.is_text_withheld() {
            (self.notify)(
                "--no-wait needs cluster version 4, so the command waits until the text is erased",
            );
            return None;
        }
        self.report.erasure_pending = result.is_ok();
        self.report.failures.extend(result.err().map(|error| {
            format!(
                "the threads of project {project:?} on the cluster still serve the text: {error:#}"
            )
        }));
        Some(self.report.erasure_pending)
    }

    /// Has the nodes redact `text` in the threads of which this disk has no complete copy. Returns whether
    /// the fingerprint was set without an error.
    pub(super) fn redact_remote_threads(
        &mut self,
        text: &str,
        project: &str,
        stored_threads: &[StoredThread],
    ) -> bool {
        let searched_threads = Vec::from_iter(
            (stored_threads.iter())
                .filter(|thread| matches!(thread.download, DownloadStatus::Complete))
                .flat_map(|thread| thread.store.get_thread().parse()),
        );
        let (mut report, mut fingerprint_result) = (std::mem::take(&mut self.report), None);
        let set_fingerprint = || match self.request.is_dry_run || self.request.server.is_none() {
            true => Ok(()),
            false => self.add_fingerprint(project, None, text),
        };
        // A local redaction that was not uploaded, as in a deleted thread, covers no blob.
        let local_ranges = self.blob_ranges.iter().filter(|_| self.request.is_dry_run);
        let mut covered_blobs = BTreeSet::from_iter(local_ranges.map(|range| range.blob));
        let mut are_threads_searched = true;
        // The search lists its threads after the fingerprint is set, so each upload is either searched
        // or checked by the host.
        let result = self.connect_client().and_then(|mut client| {
            Ok(search_project(
                &mut client,
                &Search::new(project, text, self.request.is_dry_run),
                &searched_threads,
                self.blob_ranges.clone(),
                || fingerprint_result = Some(set_fingerprint()),
                |thread| {
                    let ranges = thread.blob_ranges.iter().chain(&thread.reused_blob_ranges);
                    covered_blobs.extend(ranges.map(|range| range.blob));
                    are_threads_searched &= thread.is_searched();
                    report.add_thread(thread);
                    ControlFlow::Continue(())
                },
            )?)
        });
        let fingerprint_result = fingerprint_result.unwrap_or_else(set_fingerprint);
        let has_fingerprint = fingerprint_result.is_ok();
        if let Err(error) = fingerprint_result {
            (report.failures).push(describe_fingerprint_error(error));
        }
        self.report = report;
        if let Err(error) = result {
            self.report.failures.push(format!(
                "the threads of project {project:?} on the cluster were not searched: {error:#}"
            ));
        } else if !are_threads_searched {
            // The blobs of such a thread may hold characters that a replacement has reused.
            (self.report.failures).push("the blobs that no thread names were not searched".into());
        } else if let Err(error) = self.redact_unreferenced_blobs(text, project, &covered_blobs) {
            (self.report.failures).push(format!(
                "the blobs that no thread names may hold the text: {error:#}"
            ));
        }
        has_fingerprint
    }

    /// Erases `text` in the blobs of deleted threads and of interrupted uploads. `covered_blobs` are
    /// those in which the search of a thread has found it.
    fn redact_unreferenced_blobs(
        &mut self,
        text: &str,
        project: &str,
        covered_blobs: &BTreeSet<BlobId>,
    ) -> Result<()> {
        let (mut client, timeout) = (self.connect_client()?, self.request.timeout);
        let (mut matches, compressed_count) =
            match search_blobs(&mut client, project, text, timeout) {
                Err(SyncError::Unauthorized(_)) if self.request.is_dry_run => {
                    (self.notify)("Only the role write can search the blobs that no thread names");
                    return Ok(());
                }
                result => result?,
            };
        for found in matches.iter_mut().filter(|found| found.is_finished) {
            let mut redaction = Redaction::default();
            if !covered_blobs.contains(&found.blob) {
                redaction.blob_ranges.append(&mut found.ranges);
                redaction.exclude_blob_ranges(&self.reused_blob_ranges);
            }
            found.ranges = redaction.blob_ranges;
        }
        matches.retain(|found| !found.ranges.is_empty());
        // A thread that has a compressed file has already reported it, by its path.
        if compressed_count > 0 && self.report.failures.is_empty() {
            self.report.failures.push(format!(
                "{compressed_count} blobs that no thread names are compressed, and their content was not searched"
            ));
        }
        if !self.request.is_dry_run {
            erase_blob_matches(&mut client, project, &matches, timeout)?;
        }
        matches.iter().for_each(|found| self.report.add_blob(found));
        Ok(())
    }

    /// Makes the cluster erase `text` in the later uploads of `thread`, or else of `project`.
    fn add_fingerprint(
        &self,
        project: &str,
        thread: Option<&ThreadName>,
        text: &str,
    ) -> Result<()> {
        let min_bytes = *FINGERPRINT_TEXT_BYTES.start();
        ensure!(
            text.len() >= min_bytes,
            "the text has {} bytes, and a fingerprint needs {min_bytes} or more; \
             an unsynced copy stays until you repeat the command after its upload",
            text.len()
        );
        let mut client = self.connect_client()?;
        match thread {
            Some(thread) => client.add_thread_fingerprint(thread, text)?,
            None => client.set_fingerprint(project, text, true)?,
        }
        if (self.request.get_text())
            .is_none_or(|whole| list_parts(whole).pop().as_deref() == Some(text))
        {
            if thread.is_none() && self.is_text_withheld() {
                (self.notify)("The cluster no longer serves the text, and has started to erase it");
            }
            (self.notify)(
                "For 90 days the cluster erases the text in later uploads; --allow ends that",
            );
        }
        Ok(())
    }

    /// Extends `--thread-only` or `--message` to the later uploads of `thread`. A failed sync is already
    /// reported. Returns whether the fingerprint was set.
    pub(super) fn add_thread_fingerprint(&mut self, thread: &StoredThread) -> Result<bool> {
        let text = match self.request.target {
            Target::Message(message) => {
                let mut replica = Replica::from_store(thread.store.clone(), "")?;
                let header = replica.get_document().get_run_header(message)?;
                (header.get_external_id()).map(FingerprintSet::format_message_text)
            }
            _ => self.request.get_text().cloned(),
        };
        if let (Some(text), DownloadStatus::Complete) = (&text, &thread.download)
            && !self.request.is_dry_run
        {
            let name: ThreadName = thread.store.get_thread().parse()?;
            let result = (list_parts(text).iter())
                .try_for_each(|part| self.add_fingerprint(name.get_project(), Some(&name), part));
            let has_fingerprint = result.is_ok();
            (self.report.failures).extend(result.err().map(describe_fingerprint_error));
            return Ok(has_fingerprint);
        }
        Ok(false)
    }

    /// Stops the cluster from erasing `text` in the later uploads of any thread of `project`.
    pub(super) fn remove_fingerprints(&self, project: &str, text: &str) -> Result<()> {
        // Release 0.3.1 gives a text of up to 256 KiB one fingerprint.
        let mut texts = BTreeSet::from_iter(list_parts(text).into_iter().chain(list_forms(text)));
        texts.retain(|text| text.len() <= *FINGERPRINT_TEXT_BYTES.end());
        for text in texts {
            // A short text has no fingerprint, so its removal only ends the searches on the nodes.
            let is_short = text.len() < *FINGERPRINT_TEXT_BYTES.start();
            if is_short && self.request.server.is_none() {
                continue;
            }
            match (self.connect_client()?).set_fingerprint(project, &text, false) {
                Err(SyncError::Invalid(_)) if is_short => (self.notify)(
                    "Nodes of release 0.4 or earlier continue an interrupted search for the text until it ends",
                ),
                result => result?,
            }
        }
        (self.notify)("Later uploads may contain the text");
        Ok(())
    }
}
