//! File system notifications. They are hints: they can be lost, so the watcher also rescans.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use notify::event::ModifyKind;
use notify::{EventKind, RecursiveMode};
#[cfg(not(target_os = "linux"))]
use notify::{
    RecommendedWatcher as PlatformWatcher, Watcher, recommended_watcher as start_watcher,
};
use parking_lot::{Mutex, MutexGuard};

use super::change_log::ChangeLog;
#[cfg(target_os = "linux")]
use super::inotify::{InotifyWatcher as PlatformWatcher, start_watcher};
use crate::disk::scan::Scope;
use crate::disk::{is_reserved_name, split_path};
use crate::layout::Layout;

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
    watcher: PlatformWatcher,
    watched_directories: HashSet<String>,
    hints: Arc<Mutex<Option<Hints>>>,
    change_log: Arc<Mutex<ChangeLog>>,
    query_directory: PathBuf,
}

impl Drop for Notifier {
    fn drop(&mut self) {
        // If the directory remains, a hook waits for its timeout and then scans.
        std::fs::remove_dir_all(&self.query_directory).ok();
    }
}

impl Notifier {
    pub fn start(layout: &Layout) -> notify::Result<Self> {
        let (root, query_directory) = (layout.get_root(), layout.get_query_directory());
        let hints = Arc::new(Mutex::new(None));
        let change_log = Arc::new(Mutex::new(ChangeLog::new()));
        let shared = (
            hints.clone(),
            change_log.clone(),
            root.to_owned(),
            query_directory.clone(),
        );
        let mut watcher = start_watcher(move |event: notify::Result<notify::Event>| {
            let (hints, change_log, root, query_directory) = &shared;
            let event = event.ok();
            let mut paths = event
                .iter()
                .flat_map(|event| event.paths.iter().map(|path| (path, event.kind)));
            match paths.find(|(path, _)| path.starts_with(query_directory)) {
                // The write fails only if the hook has timed out.
                Some((path, EventKind::Modify(ModifyKind::Name(_)))) => {
                    drop(change_log.lock().answer_query(path))
                }
                Some(_) => {}
                None => add_event(&mut hints.lock(), &mut change_log.lock(), root, event),
            }
        })?;
        if cfg!(target_os = "linux") {
            std::fs::create_dir_all(&query_directory)?;
            watcher.watch(&query_directory, RecursiveMode::NonRecursive)?;
        } else {
            watcher.watch(root, RecursiveMode::Recursive)?;
        }
        Ok(Self {
            root: root.to_owned(),
            watcher,
            watched_directories: HashSet::new(),
            hints,
            change_log,
            query_directory,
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
                && !self.has_symlink(directory)
                && let Err(error) = self
                    .watcher
                    .watch(&self.root.join(directory), RecursiveMode::NonRecursive)
                && matches!(error.kind, notify::ErrorKind::MaxFilesWatch)
            {
                return Err(error);
            }
        }
        let mut change_log = self.change_log.lock();
        change_log.set_watched_directory_count(directories.len());
        if has_new_path {
            change_log.add_gap();
        }
        self.watched_directories = HashSet::from_iter(directories);
        Ok(has_new_path)
    }

    /// A watch through a symlink would report the events of its target under `directory`.
    fn has_symlink(&self, directory: &str) -> bool {
        let mut ancestors = Path::new(directory).ancestors();
        ancestors.any(|path| !path.as_os_str().is_empty() && self.root.join(path).is_symlink())
    }

    pub fn lock_change_log(&self) -> MutexGuard<'_, ChangeLog> {
        self.change_log.lock()
    }

    pub fn lock_hints(&self) -> MutexGuard<'_, Option<Hints>> {
        self.hints.lock()
    }
}

/// `event` is `None` for an error, after which anything may have changed.
fn add_event(
    hints: &mut Option<Hints>,
    change_log: &mut ChangeLog,
    root: &Path,
    event: Option<notify::Event>,
) {
    let event = event.filter(|event| !event.need_rescan());
    let paths: Option<Vec<&str>> = event.as_ref().map(|event| {
        let written = event.paths.iter().filter(|_| !event.kind.is_access());
        let relative = written.filter_map(|path| path.strip_prefix(root).ok()?.to_str());
        relative
            .filter(|path| !path.split('/').any(is_reserved_name))
            .collect()
    });
    if paths.as_ref().is_some_and(Vec::is_empty) {
        return;
    }
    if paths.is_none() {
        change_log.add_gap();
    }
    for path in paths.iter().flatten() {
        let metadata = root.join(path).symlink_metadata();
        if metadata.is_err() {
            change_log.add_removal(path);
        }
        // The files in a new directory, or in one that a rule no longer ignores, have no watch yet.
        if split_path(path).1 == ".gitignore" || metadata.is_ok_and(|metadata| metadata.is_dir()) {
            change_log.add_gap();
        } else {
            change_log.add_path(path);
        }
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::layout::Directory;
    use crate::threads::LocalThread;
    use crate::watch::change_log::query_changed_paths;

    #[test]
    fn an_answer_has_every_earlier_write_and_a_new_directory_prevents_one() {
        let directory = tempfile::tempdir().unwrap();
        let working_directory = Directory::prepare(directory.path()).unwrap();
        let thread =
            LocalThread::start(&working_directory.repository_directory, "shop/tax").unwrap();
        let layout = working_directory.join_thread(thread, "main", None).unwrap();
        let _lock = layout.try_acquire_watcher_lock().unwrap();
        let mut notifier = Notifier::start(&layout).unwrap();
        notifier
            .watch_directories(vec![String::new()], true)
            .unwrap();
        notifier.lock_change_log().close_gap(u64::MAX);
        for count in 1..=100 {
            std::fs::write(directory.path().join(count.to_string()), "text").unwrap();
            // Under load, a query can time out.
            let answer = (0..200).find_map(|_| query_changed_paths(&layout));
            assert_eq!(answer.unwrap().paths.len(), count);
        }
        std::fs::create_dir(directory.path().join("new")).unwrap();
        assert!(query_changed_paths(&layout).is_none());
    }
}
