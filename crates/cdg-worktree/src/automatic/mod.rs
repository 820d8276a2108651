//! Recording with no set-up for each thread. In an enabled repository, each new conversation of an
//! agent gets a thread, and the watcher runs while there is work.
//!
//! ```text
//! REPOSITORY/automatic.json      written by `cdg enable` and `cdg disable`
//! CONFIG/cdg/repositories.json   the enabled repositories; the last to be disabled removes the hooks
//! ```

mod conversations;
mod health;

use std::collections::BTreeSet;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

pub(crate) use conversations::{HookContext, prepare_hook, prepare_worktree};
pub use health::list_setup_warnings;

use crate::agents::Agent;
use crate::capture::Capture;
use crate::clock::get_time_ms;
use crate::error::{Error, IoContext, Result};
use crate::git::Repository;
use crate::hooks::{install_user_hooks, uninstall_hooks};
use crate::json::{read_json_file, write_json_file};
use crate::layout::{Layout, get_repository_directory};
use crate::locks::Lease;
use crate::record::read_content;
use crate::setup::find_checkout;
use crate::state_files::create_private_directory;
use crate::watch::replacement::can_replace_watcher;
use crate::worktree::{Worktree, parse_thread_name};

const SETTINGS_FILE_NAME: &str = "automatic.json";
const SETTINGS_VERSION: u32 = 2;
/// A watcher reads the settings five times a second.
const WATCHER_EXIT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Recording {
    /// A watcher of release 0.3, which would take the events of running hooks, exits at this name.
    #[serde(rename = "enabled_2", alias = "enabled")]
    Enabled(AutomaticSettings),
    /// No hook records anything, until `cdg enable`, `cdg init` or `cdg hook install`.
    Disabled,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AutomaticSettings {
    /// It is 0 in a file of release 0.3 or earlier.
    #[serde(default)]
    version: u32,
    project: String,
    idle_timeout_seconds: u64,
    enabled_time_ms: u64,
    /// The entry in `repositories.json`. It is outdated after the repository is moved or copied.
    registered_path: Option<PathBuf>,
}

impl AutomaticSettings {
    /// Rewrites the file of an earlier release, and waits until that release's watcher has exited.
    fn migrate_file(&self, repository_directory: &Path) -> Result<()> {
        if self.version >= SETTINGS_VERSION {
            return Ok(());
        }
        Recording::update_registry(repository_directory, None)?;
        let start_time = Instant::now();
        if let Some(layout) = Layout::list_active(repository_directory)?.pop() {
            while layout.is_watched()? && start_time.elapsed() < WATCHER_EXIT_TIMEOUT {
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        Ok(())
    }
}

impl Recording {
    pub fn load(repository_directory: &Path) -> Result<Option<Self>> {
        read_json_file(&repository_directory.join(SETTINGS_FILE_NAME))
    }

    /// Returns whether any repository may be enabled afterwards.
    fn save(self, repository_directory: &Path) -> Result<bool> {
        create_private_directory(repository_directory)?;
        Self::update_registry(repository_directory, Some(self))
    }

    /// Saves `replacement`, if any, and lists the repository under its current path if it is enabled.
    /// Returns whether any repository remains listed.
    fn update_registry(repository_directory: &Path, replacement: Option<Self>) -> Result<bool> {
        let _settings_lock = Lease::acquire(&repository_directory.join("automatic.lock"))?;
        let current = Self::load(repository_directory);
        let old_path = match &current {
            Ok(Some(Self::Enabled(settings))) => settings.registered_path.clone(),
            _ => None,
        };
        // The time of the file is that of the first `cdg disable`.
        let is_repeated = matches!(
            (&current, &replacement),
            (Ok(Some(Self::Disabled)), None | Some(Self::Disabled))
        );
        if !is_repeated
            && let Some(mut recording) = replacement.map_or(current, |new| Ok(Some(new)))?
        {
            if let Self::Enabled(settings) = &mut recording {
                settings.registered_path = Some(repository_directory.to_owned());
                settings.version = SETTINGS_VERSION;
            }
            write_json_file(&repository_directory.join(SETTINGS_FILE_NAME), &recording)?;
        }
        let directory = cdg_client::get_config_directory().ok_or(Error::NoHomeDirectory)?;
        create_private_directory(&directory)?;
        let (_lock, path) = (
            Lease::acquire(&directory.join("repositories.lock"))?,
            directory.join("repositories.json"),
        );
        let mut repositories: BTreeSet<PathBuf> = read_json_file(&path)?.unwrap_or_default();
        repositories.insert(repository_directory.to_owned());
        repositories.retain(|directory| match Self::load(directory) {
            Ok(Some(Self::Disabled)) => false,
            // An absent repository may have been moved, or its volume may not be mounted.
            Ok(None) => !directory.exists() && Some(directory) != old_path.as_ref(),
            Ok(Some(Self::Enabled(_))) | Err(_) => true,
        });
        write_json_file(&path, &repositories)?;
        Ok(!repositories.is_empty())
    }
}

/// Enables the repository that contains `start`, and makes the user's agents run `program`.
/// Returns the project, which defaults to [`find_project`].
pub fn enable_repository(
    start: &Path,
    project: Option<String>,
    idle_timeout_seconds: u64,
    program: &Path,
) -> Result<String> {
    let (root, _) = find_checkout(start)?;
    let project = project.map_or_else(|| find_project(start), Ok)?;
    if project.contains('/') {
        return Err(Error::InvalidProject(project));
    }
    parse_thread_name(&format!("{project}/thread"))?;
    for agent in Agent::list_defaults() {
        // An agent runs the hooks of both settings files.
        let result =
            install_user_hooks(agent, Some(program)).and_then(|()| uninstall_hooks(&root, agent));
        // `cdg status` reports the failure of an agent that the user may not need.
        if !agent.get_installation().is_optional {
            result?;
        }
    }
    let settings = AutomaticSettings {
        version: SETTINGS_VERSION,
        project: project.clone(),
        idle_timeout_seconds,
        enabled_time_ms: get_time_ms(),
        registered_path: None,
    };
    let repository_directory = get_repository_directory(&root)?;
    if let Ok(Some(Recording::Enabled(previous))) = Recording::load(&repository_directory) {
        previous.migrate_file(&repository_directory)?;
    }
    exclude_unrecorded_files(&repository_directory)?;
    Recording::Enabled(settings).save(&repository_directory)?;
    Ok(project)
}

/// If recording is disabled, lists the files that have appeared as not recorded.
pub(crate) fn exclude_unrecorded_files(repository_directory: &Path) -> Result<()> {
    if !matches!(
        Recording::load(repository_directory),
        Ok(Some(Recording::Disabled))
    ) {
        return Ok(());
    }
    for layout in Layout::list_active(repository_directory)? {
        // If its store is damaged, every new file of the directory is excluded.
        let mut recorded = Worktree::open(layout.clone())
            .and_then(|worktree| Ok((worktree.load_state()?, worktree)))
            .ok();
        Capture::open(layout)?.note_appeared_files(|path| match &mut recorded {
            Some((state, worktree)) => read_content(
                worktree.get_document(),
                &state.get_shown_version(path),
                path,
            ),
            None => Ok(None),
        })?;
    }
    Ok(())
}

/// Undoes [`enable_repository`]. The recorded threads stay.
pub fn disable_repository(start: &Path) -> Result<()> {
    let (root, _) = find_checkout(start)?;
    let directory = get_repository_directory(&root)?;
    let was_disabled = matches!(Recording::load(&directory), Ok(Some(Recording::Disabled)));
    if !Recording::Disabled.save(&directory)? {
        Agent::ALL
            .into_iter()
            .try_for_each(|agent| install_user_hooks(agent, None))?;
    }
    if !was_disabled {
        // After a failure, `cdg enable` excludes more files.
        for layout in Layout::list_active(&directory).unwrap_or_default() {
            crate::locks::run_with_timeout(crate::locks::LOCK_TIMEOUT, || {
                Capture::open(layout)?.note_new_files()
            })
            .ok();
        }
    }
    Ok(())
}

/// Returns the project that `cdg enable` chose for the repository that contains `start`, or else
/// the name of its `origin` remote, or else that of its directory.
pub fn find_project(start: &Path) -> Result<String> {
    if let Some(project) = find_enabled_project(start)? {
        return Ok(project);
    }
    let (root, repository) = find_checkout(start)?;
    let location = repository
        .get_origin_url()?
        .unwrap_or_else(|| root.to_string_lossy().into_owned());
    let name = location
        .trim_end_matches('/')
        .trim_end_matches(".git")
        .trim_end_matches('/')
        .rsplit(['/', ':'])
        .next();
    let is_invalid = |character: char| !character.is_alphanumeric() && !"._-".contains(character);
    Ok(name.unwrap_or_default().replace(is_invalid, "-"))
}

/// Returns `None` unless `start` is in an enabled repository.
pub fn find_enabled_project(start: &Path) -> Result<Option<String>> {
    Ok(match find_recording(start)? {
        Some((_, Recording::Enabled(settings))) => Some(settings.project),
        _ => None,
    })
}

/// For a directory without a thread, after `cdg enable` or `cdg disable`, records the spools of removed ones.
/// Returns the state of any other directory, from which all threads can be reached.
pub fn record_removed_directories(start: &Path) -> Result<Option<Layout>> {
    let Some((root, _)) = find_recording(start)? else {
        return Ok(None);
    };
    let directory = get_repository_directory(&root)?;
    Layout::retire_inactive(&directory)?;
    Ok(Layout::list_all(&directory)?
        .pop()
        .map(|listed| listed.layout))
}

/// Returns the root of the git checkout or fork that contains `start`, and its repository's setting.
fn find_recording(start: &Path) -> Result<Option<(PathBuf, Recording)>> {
    for root in crate::layout::resolve_path(start)?.ancestors() {
        let repository_directory = match crate::layout::Directory::find(root)? {
            Some(directory) => directory.repository_directory,
            None if root.join(".git").exists() && !is_recorded_submodule(root)? => {
                get_repository_directory(root)?
            }
            None => continue,
        };
        return Ok(
            Recording::load(&repository_directory)?.map(|recording| (root.to_owned(), recording))
        );
    }
    Ok(None)
}

/// Returns whether the checkout at `root` is a part of the one around it, and has no settings of its own.
fn is_recorded_submodule(root: &Path) -> Result<bool> {
    for outer in root.ancestors().skip(1).filter_map(Repository::open) {
        if outer.records_submodule(root)? {
            return Ok(Recording::load(&get_repository_directory(root)?)?.is_none());
        }
    }
    Ok(false)
}

impl Layout {
    /// Lets this directory's own hooks record again after `cdg disable`.
    pub fn resume_hooks(&self) -> Result<()> {
        if let Some(Recording::Disabled) = Recording::load(self.get_repository_directory())? {
            exclude_unrecorded_files(self.get_repository_directory())?;
            let path = self.get_repository_directory().join(SETTINGS_FILE_NAME);
            std::fs::remove_file(&path).add_context("remove", &path)?;
        }
        Ok(())
    }
}

/// Starts a watcher that outlives the hook and its agent, unless one is running.
fn start_watcher(layout: &Layout, settings: &AutomaticSettings) -> Result<()> {
    if layout.is_watched()? && !can_replace_watcher(layout, None) {
        return Ok(());
    }
    let program = std::env::current_exe().add_context("find", "cdg")?;
    Command::new(&program)
        .args([
            "watch",
            "--idle-timeout",
            &settings.idle_timeout_seconds.to_string(),
        ])
        .current_dir(layout.get_root())
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .process_group(0)
        .spawn()
        .map(drop)
        .add_context("run", &program)
}
