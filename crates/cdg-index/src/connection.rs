//! An indexing thread's access to the node.
//!
//! A round trip to the node takes longer than indexing a small thread, so the logs of many are read at once.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use bytes::Bytes;
use cdg_client::sync::RequestClient;
use cdg_delta::BlobId;
use cdg_host::LogEntry;
use cdg_wire::ThreadName;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::source::NodeReader;
use crate::{Error, Result, WorkerOutput};

pub(crate) type LogPages = Vec<Option<Vec<LogEntry>>>;

pub(crate) struct NodeConnection {
    /// The lock lets only one request of the process be unanswered.
    log_pages: Arc<Mutex<Receiver<LogPages>>>,
    client: RefCell<RequestClient>,
    first_pages: RefCell<FxHashMap<ThreadName, Vec<LogEntry>>>,
}

impl NodeConnection {
    pub fn new(log_pages: Arc<Mutex<Receiver<LogPages>>>, client: RequestClient) -> Self {
        Self {
            log_pages,
            client: client.into(),
            first_pages: RefCell::default(),
        }
    }

    /// Replaces the pages that were read ahead by the first pages of `threads`. The caller must not use them
    /// for a revision that it has learned since, because they may lack its redactions.
    pub fn prefetch_logs(&self, threads: &[&ThreadName]) -> Result<()> {
        let pages = self.read_logs(
            threads
                .iter()
                .map(|thread| (thread.to_string(), 0))
                .collect(),
        )?;
        let pages = threads
            .iter()
            .zip(pages)
            .filter_map(|(&thread, page)| Some((thread.clone(), page?)));
        self.first_pages.replace(pages.collect());
        Ok(())
    }

    fn read_logs(&self, positions: Vec<(String, u64)>) -> Result<LogPages> {
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        let log_pages = self.log_pages.lock();
        WorkerOutput::ReadLogs(positions).send_to_node()?;
        Ok(log_pages.recv().unwrap_or_default())
    }
}

impl NodeReader for NodeConnection {
    fn read_log_page(&self, thread: &ThreadName, offset: u64) -> Result<Vec<LogEntry>> {
        if let Some(page) = self
            .first_pages
            .borrow_mut()
            .remove(thread)
            .filter(|_| offset == 0)
        {
            return Ok(page);
        }
        let page = self
            .read_logs(vec![(thread.to_string(), offset)])?
            .pop()
            .flatten();
        page.ok_or(Error::UnreadableLog { offset })
    }

    fn download_blob(&self, project: &str, blob: BlobId) -> Result<Option<Bytes>> {
        Ok(self.client.borrow_mut().download_blob(project, blob)?)
    }
}
