//! File system notifications. They are hints: they can be lost, so the watcher also rescans.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use notify::{EventKind, RecommendedWatcher, RecursiveMode, Watcher};
use parking_lot::{Mutex, MutexGuard};

use crate::disk::is_reserved_name;
use crate::disk::scan::Scope;

/// With more changed paths than this, scanning the whole tree is as fast.
const MAX_HINT_COUNT: usize = 256;

/// Notifications that no scan has handled yet.
pub struct Hints {
    pub first_time: Instant,
    pub last_time: Instant,
    /// `None` if any path may have changed.
    paths: Option<HashSet<String>>,
}

impl Hints {
    pub fn get_scope(&self) -> Scope {
        self.paths.as_ref().map_or(Scope::All, Scope::from_paths)
    }
}

pub struct Notifier {
    root: PathBuf,
    watcher: RecommendedWatcher,
    watched_directories: HashSet<String>,
    hints: Arc<Mutex<Option<Hints>>>,
}

impl Notifier {
    pub fn start(root: &Path) -> notify::Result<Self> {
        let hints = Arc::new(Mutex::new(None));
        let (shared_hints, shared_root) = (hints.clone(), root.to_owned());
        let mut watcher =
            notify::recommended_watcher(move |event: notify::Result<notify::Event>| {
                add_event(&mut shared_hints.lock(), &shared_root, event.ok());
            })?;
        if !cfg!(target_os = "linux") {
            watcher.watch(root, RecursiveMode::Recursive)?;
        }
        Ok(Self {
            root: root.to_owned(),
            watcher,
            watched_directories: HashSet::new(),
            hints,
        })
    }

    /// On Linux each directory needs its own watch, so ignored trees such as `node_modules` get
    /// none. `should_renew` also watches known paths, which may be new directories by now.
    /// Returns whether a path is new.
    pub fn watch_directories(
        &mut self,
        directories: Vec<String>,
        should_renew: bool,
    ) -> notify::Result<bool> {
        let mut has_new_path = false;
        for directory in directories.iter().filter(|_| cfg!(target_os = "linux")) {
            let is_new = !self.watched_directories.contains(directory);
            has_new_path |= is_new;
            if (is_new || should_renew)
                && let Err(error) = self
                    .watcher
                    .watch(&self.root.join(directory), RecursiveMode::NonRecursive)
                && matches!(error.kind, notify::ErrorKind::MaxFilesWatch)
            {
                return Err(error);
            }
        }
        self.watched_directories = HashSet::from_iter(directories);
        Ok(has_new_path)
    }

    pub fn lock_hints(&self) -> MutexGuard<'_, Option<Hints>> {
        self.hints.lock()
    }
}

/// `event` is `None` for an error, after which anything may have changed.
fn add_event(hints: &mut Option<Hints>, root: &Path, event: Option<notify::Event>) {
    let event = event.filter(|event| !event.need_rescan());
    let paths: Option<Vec<&str>> = event.as_ref().map(|event| {
        let written = event
            .paths
            .iter()
            .filter(|_| !matches!(event.kind, EventKind::Access(_)));
        let relative = written.filter_map(|path| path.strip_prefix(root).ok()?.to_str());
        relative
            .filter(|path| !path.split('/').any(is_reserved_name))
            .collect()
    });
    if paths.as_ref().is_some_and(Vec::is_empty) {
        return;
    }
    let now = Instant::now();
    let hints = hints.get_or_insert(Hints {
        first_time: now,
        last_time: now,
        paths: Some(HashSet::new()),
    });
    hints.last_time = now;
    match (&mut hints.paths, paths) {
        (Some(known), Some(paths)) if known.len() < MAX_HINT_COUNT => {
            known.extend(paths.into_iter().map(str::to_owned))
        }
        (known, _) => *known = None,
    }
}
