//! The state of one redaction.

use std::collections::BTreeSet;

use anyhow::Result;
use cdg_delta::BlobRange;

use super::report::Report;
use super::request::Request;
use crate::NoticeHandler;

pub(super) struct Redactor<'a> {
    pub request: Request,
    pub notify: NoticeHandler<'a>,
    /// The ranges that the local threads had in blobs, which the cluster's threads may share.
    pub blob_ranges: BTreeSet<BlobRange>,
    /// See [`cdg_core::Occurrences::reused_blob_ranges`].
    pub reused_blob_ranges: Vec<BlobRange>,
    /// The files of the current thread in which a replacement may have lost its reused characters.
    /// The current directory records those again.
    pub erased_replacement_paths: BTreeSet<String>,
    pub report: Report,
}

impl<'a> Redactor<'a> {
    pub fn new(request: Request, notify: NoticeHandler<'a>) -> Self {
        let mut report = Report::default();
        report.acknowledged = request.server.is_some() && !request.is_dry_run;
        Self {
            request,
            notify,
            blob_ranges: BTreeSet::new(),
            reused_blob_ranges: Vec::new(),
            erased_replacement_paths: BTreeSet::new(),
            report,
        }
    }

    pub fn report_error<T>(&mut self, thread: &str, result: Result<T>) -> Option<T> {
        let failures = &mut self.report.failures;
        (result.map_err(|error| failures.push(format!("thread {thread:?}: {error:#}")))).ok()
    }
}
