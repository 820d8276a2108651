//! Extends a redaction to the other threads of the project.

use std::cmp::Reverse;

use anyhow::{Context, Result};
use cdg_client::sync::RequestClient;
use cdg_protocol::ThreadName;
use cdg_protocol::wire::FINGERPRINT_TEXT_BYTES;
use cdg_server::redaction::{Search, search_project};
use cdg_worktree::{Layout, LocalThread};

use super::Redactor;

/// Lists the other threads of the project of `current` that the repository of `layout` holds.
pub(super) fn list_local_threads(
    current: &ThreadName,
    layout: Option<&Layout>,
) -> Result<Vec<LocalThread>> {
    let mut threads = layout
        .map(Layout::list_threads)
        .transpose()?
        .unwrap_or_default();
    threads.retain(|thread| {
        (thread.get_name().parse::<ThreadName>())
            .is_ok_and(|name| name.get_project() == current.get_project() && name != *current)
    });
    Ok(threads)
}

impl Redactor<'_> {
    fn connect_client(&self) -> Result<RequestClient> {
        let server =
            (self.server.clone()).context("no server is set; pass --server, or --thread-only")?;
        Ok(RequestClient::new(server, self.get_timeout())?)
    }

    /// Prints the threads on this disk, and then the others, newest first.
    pub(super) fn print_threads(&self, current: &ThreadName, local_threads: &[LocalThread]) {
        let project = current.get_project();
        let list_threads =
            || -> Result<_> { Ok(self.connect_client()?.list_threads(project, usize::MAX)?) };
        // The search reports an unreachable cluster.
        let mut remote_threads = list_threads().unwrap_or_default();
        remote_threads.sort_by_key(|thread| Reverse(thread.created_ms));
        let mut names = vec![current.as_str()];
        names.extend(local_threads.iter().map(LocalThread::get_name));
        remote_threads.retain(|thread| {
            thread.name.get_project() == project && !names.contains(&thread.name.as_str())
        });
        names.extend(remote_threads.iter().map(|thread| thread.name.as_str()));
        eprintln!("Threads to search:");
        names.iter().for_each(|name| eprintln!("  {name:?}"));
    }

    /// Redacts `text` in `local_threads`, which may hold deltas that the cluster lacks, and then has
    /// the nodes redact it in the rest. A failure is reported, and does not stop the others.
    pub(super) fn redact_other_threads(
        &mut self,
        text: &str,
        current: &ThreadName,
        local_threads: &[LocalThread],
    ) {
        let (project, mut searched_threads) = (current.get_project(), vec![current.clone()]);
        for thread in local_threads {
            let result = self.open_local_store(thread).and_then(|store| {
                self.redact_store(&store)?;
                Ok(store.get_thread().parse()?)
            });
            match result {
                Ok(name) => searched_threads.push(name),
                Err(error) => (self.report.failures)
                    .push(format!("thread {:?}: {error:#}", thread.get_name())),
            }
        }
        let (mut report, mut fingerprint_result) = (std::mem::take(&mut self.report), None);
        let set_fingerprint = || match self.arguments.dry_run || self.server.is_none() {
            true => Ok(()),
            false => self.set_fingerprint(project, text),
        };
        let result = self.connect_client().and_then(|mut client| {
            Ok(search_project(
                &mut client,
                &Search::new(project, text, self.arguments.dry_run),
                &searched_threads,
                self.blob_ranges.clone(),
                || fingerprint_result = Some(set_fingerprint()),
                |thread| report.add_thread(thread),
            )?)
        });
        if let Err(error) = fingerprint_result.unwrap_or_else(set_fingerprint) {
            (report.failures).push(format!("later uploads will not be searched: {error:#}"));
        }
        self.report = report;
        if let Err(error) = result {
            self.report.failures.push(format!(
                "the threads of project {project:?} on the cluster were not searched: {error:#}"
            ));
        }
    }

    /// Makes the cluster erase `text` in the later uploads of `project`, or stops that for `--allow`.
    pub(super) fn set_fingerprint(&self, project: &str, text: &str) -> Result<()> {
        if !FINGERPRINT_TEXT_BYTES.contains(&text.len()) {
            let (min_bytes, max_bytes) = FINGERPRINT_TEXT_BYTES.into_inner();
            eprintln!(
                "Later uploads are searched only for text of {min_bytes} to {max_bytes} bytes"
            );
            return Ok(());
        }
        (self.connect_client()?).set_fingerprint(project, text, !self.arguments.allow)?;
        match self.arguments.allow {
            true => eprintln!("Later uploads may contain the text"),
            false => eprintln!(
                "For 90 days the cluster erases the text in later uploads; --allow ends that"
            ),
        }
        Ok(())
    }
}
