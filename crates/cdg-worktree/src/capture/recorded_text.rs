//! Reads the text that the thread already has, also of files that have left the disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use cdg_client::{Replica, Store};

use super::Capture;
use crate::error::Result;
use crate::record::state::RecorderState;

const MAX_FILE_COUNT: usize = 2048;
const MAX_TOTAL_BYTES: usize = 16 << 20;

impl Capture {
    /// Calls `visit` with the path and content of recorded and spooled files, in the order of `get_rank`,
    /// up to the limits. `get_rank` gets a path and whether its file is binary, and returns `None` to skip it.
    pub(super) fn visit_recorded_files<Rank: Ord>(
        &self,
        get_rank: impl Fn(&str, bool) -> Option<Rank>,
        mut visit: impl FnMut(&str, &[u8]),
    ) -> Result<()> {
        let store = Store::open_existing(&self.layout.get_local_thread().get_store_directory())?;
        // A concurrent recording moves files from the spool to the store, so the spool is read first.
        let mut files = BTreeMap::<String, (Rank, Option<Bytes>)>::new();
        for entry in self.database.list_entries()? {
            for change in self.database.read_changes(entry.sequence)? {
                if let Some(content) = change.content
                    && let Some(rank) = get_rank(&change.path, content.as_text().is_none())
                {
                    files.insert(change.path, (rank, Some(content.bytes)));
                }
            }
        }
        let state = RecorderState::load(&store, &self.layout)?;
        let mut replica = Replica::from_store(store, "")?;
        let document = replica.get_document();
        for entry in document.list_files(&state.base)?.iter() {
            if let Some(rank) = get_rank(&entry.path, entry.blob.is_some()) {
                files.entry(entry.path.to_string()).or_insert((rank, None));
            }
        }
        let mut files = Vec::from_iter(files);
        files.sort_by(|(_, (left, _)), (_, (right, _))| left.cmp(right));
        let mut total_bytes = 0;
        for (path, (_, spooled_bytes)) in files.into_iter().take(MAX_FILE_COUNT) {
            if total_bytes >= MAX_TOTAL_BYTES {
                break;
            }
            let version = state.get_shown_version(&path);
            // A file whose blob is missing, or that its hold has removed, proves nothing.
            let read_bytes = || document.read_file_bytes(&version, &path).ok();
            if let Some(bytes) = spooled_bytes.or_else(read_bytes) {
                total_bytes += bytes.len();
                visit(&path, &bytes);
            }
        }
        Ok(())
    }
}
