//! Extends a redaction to the other threads of the project.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Context, Result};
use cdg_client::Store;
use cdg_client::sync::RequestClient;
use cdg_protocol::ThreadName;
use cdg_worktree::Layout;

use super::Redactor;

/// Downloaded threads share a temporary blob store, which is deleted after this many.
const THREADS_PER_BLOB_STORE: usize = 32;

impl Redactor<'_> {
    /// Lists the threads of `project` on the cluster, newest first.
    fn list_remote_threads(&self, project: &str) -> Result<Vec<String>> {
        let server = self
            .server
            .clone()
            .context("no server is set; pass --server, or --thread-only")?;
        let mut threads =
            RequestClient::new(server, self.get_timeout())?.list_threads(project, usize::MAX)?;
        threads.retain(|thread| thread.name.get_project() == project);
        threads.sort_by_key(|thread| Reverse(thread.created_ms));
        Ok(threads
            .iter()
            .map(|thread| thread.name.to_string())
            .collect())
    }

    /// Lists the threads of the project of `current` other than it: those that only the repository of
    /// `layout` has, and then those of the cluster.
    pub(super) fn list_other_threads(
        &mut self,
        current: &ThreadName,
        layout: Option<&Layout>,
    ) -> Result<Vec<String>> {
        let project = current.get_project();
        let remote_names = self.list_remote_threads(project).unwrap_or_else(|error| {
            self.report.failures.push(format!(
                "the threads of project {project:?} on the cluster were not searched: {error:#}"
            ));
            Vec::new()
        });
        let local_threads = layout
            .map(Layout::list_threads)
            .transpose()?
            .unwrap_or_default();
        let mut names = Vec::from_iter(
            local_threads
                .iter()
                .map(|thread| thread.get_name().to_owned()),
        );
        names.retain(|name| {
            name.parse::<ThreadName>()
                .is_ok_and(|name| name.get_project() == project)
                && !remote_names.contains(name)
        });
        names.extend(remote_names);
        names.retain(|name| name != current.as_str());
        if let Some(first) = &self.arguments.resume_from {
            let index = names.iter().position(|name| name == first);
            names.drain(
                ..index.with_context(|| {
                    format!("{first:?} is not another thread of project {project:?}")
                })?,
            );
        }
        Ok(names)
    }

    /// Redacts `names` in order. A thread that the repository of `layout` lacks is downloaded into a
    /// temporary store. A failure is reported, and does not stop the others.
    pub(super) fn redact_other_threads(
        &mut self,
        names: &[String],
        layout: Option<&Layout>,
    ) -> Result<()> {
        let local_threads = layout
            .map(Layout::list_threads)
            .transpose()?
            .unwrap_or_default();
        let local_threads = BTreeMap::from_iter(
            local_threads
                .iter()
                .map(|thread| (thread.get_name(), thread)),
        );
        for batch in names.chunks(THREADS_PER_BLOB_STORE) {
            let directory = tempfile::tempdir()?;
            for name in batch {
                eprintln!(
                    "Searching {name:?}; if interrupted, continue with --resume-from {name:?}"
                );
                let mut redact_thread = || -> Result<()> {
                    let store_directory = tempfile::tempdir_in(&directory)?;
                    let store = match local_threads.get(name.as_str()) {
                        Some(thread) => self.open_local_store(thread)?,
                        None => Store::open_with_shared_blobs(
                            store_directory.path(),
                            name,
                            &directory.path().join("blobs"),
                        )?,
                    };
                    self.redact_store(&store).map(drop)
                };
                if let Err(error) = redact_thread() {
                    self.report
                        .failures
                        .push(format!("thread {name:?}: {error:#}"));
                }
            }
        }
        Ok(())
    }
}
