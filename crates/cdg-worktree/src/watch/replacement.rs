//! Replaces a watcher that cannot sync by one with other settings, such as a new `CDG_TOKEN`.
//!
//! A watcher with an idle timeout has the environment of the hook that started it. While it cannot
//! sync, `REPOSITORY/watcher.blocked` has the digest of its settings. A new watcher that has synced with
//! other settings removes that file, and the old one then exits.

use std::fs::{self, File};
use std::path::PathBuf;

use cdg_client::Store;
use cdg_client::sync::ServerConfig;
use cdg_delta::BlobId;

use super::connection::sync_store;
use crate::layout::Layout;

fn get_marker_path(layout: &Layout) -> PathBuf {
    layout.get_repository_directory().join("watcher.blocked")
}

/// Returns whether the running watcher cannot sync, and this process has other settings.
pub(crate) fn can_replace_watcher(layout: &Layout, servers: Option<&str>) -> bool {
    fs::read_to_string(get_marker_path(layout)).is_ok_and(|digest| {
        let config = ServerConfig::find(servers).ok().flatten();
        // The file is empty until its write completes.
        !digest.is_empty() && config.is_some_and(|own| own.compute_digest().to_string() != digest)
    })
}

/// Returns whether this call has told the running watcher to exit.
pub(super) fn request_exit(layout: &Layout, servers: Option<&str>) -> bool {
    let path = get_marker_path(layout);
    // The lock limits the attempts to one at a time, because each hook starts one during an outage.
    can_replace_watcher(layout, servers)
        && File::open(&path).is_ok_and(|marker| {
            marker.try_lock().is_ok()
                && can_sync_thread(layout, servers)
                && fs::remove_file(&path).is_ok()
        })
}

fn can_sync_thread(layout: &Layout, servers: Option<&str>) -> bool {
    ServerConfig::from_environment(servers).is_ok_and(|config| {
        let sync_once = |store: &Store| sync_store(store, &config).map(drop);
        let mut thread = layout.get_local_thread().clone();
        thread.sync_with_claim(sync_once, sync_once).is_ok()
    })
}

/// The running watcher's side of the file.
pub(super) struct BlockedMarker {
    path: PathBuf,
    written_digest: Option<BlobId>,
}

impl BlockedMarker {
    /// Removes the file of a killed watcher, if there is one.
    pub fn new(layout: &Layout) -> Self {
        let path = get_marker_path(layout);
        fs::remove_file(&path).ok();
        Self {
            path,
            written_digest: None,
        }
    }

    pub fn is_exit_requested(&self) -> bool {
        self.written_digest.is_some() && matches!(self.path.try_exists(), Ok(false))
    }

    /// `digest` is `None` while the watcher can sync. The next call repeats a failed write.
    pub fn set_digest(&mut self, digest: Option<BlobId>) {
        if digest != self.written_digest {
            fs::remove_file(&self.path).ok();
            self.written_digest =
                digest.filter(|digest| fs::write(&self.path, digest.to_string()).is_ok());
        }
    }
}
