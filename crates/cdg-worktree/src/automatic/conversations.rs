//! Gives each new conversation a thread, unless it overlaps another in the same directory.
//!
//! ```text
//! directories/ID/conversations/AGENT-HASH   its thread and phase; modified by each of its hooks
//! ```

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::{AutomaticSettings, Recording, find_recording, start_watcher};
use crate::agents::{Agent, ProjectSource};
use crate::digest::compute_digest;
use crate::error::{Error, IoContext, Result};
use crate::git::Repository;
use crate::handover::has_uncommitted_handover;
use crate::hooks::failures::log_error;
use crate::json::{read_json_file, write_json_file};
use crate::layout::{Layout, LeaseKind, acquire_setup_lease, get_repository_directory};
use crate::locks::{LOCK_TIMEOUT, Lease, SETUP_TIMEOUT, run_with_timeout};
use crate::record::read_content;
use crate::setup::init_worktree;
use crate::state_files::{generate_id, list_names};
use crate::worktree::Worktree;

/// A conversation in the middle of a turn has ended, without a hook, after this long.
const MAX_TURN_SILENCE: Duration = Duration::from_secs(2 * 60 * 60);
/// One that waits for a prompt no longer overlaps a new conversation after this long.
const MAX_PROMPT_DELAY: Duration = Duration::from_secs(10 * 60);
const RETENTION: Duration = Duration::from_secs(14 * 24 * 60 * 60);
/// If the recorder is busy for longer, a new conversation shares the current thread.
const RECORDER_TIMEOUT: Duration = Duration::from_millis(750);

pub(crate) struct HookContext<'a> {
    pub agent: Agent,
    /// Whether the user's settings ran the hook, as they do in every repository.
    pub is_user_hook: bool,
    pub event_name: &'a str,
    pub session: &'a str,
    /// Saves the event for whichever thread the directory with the given root will be on.
    pub defer_event: &'a dyn Fn(&Path) -> Result<()>,
}

impl HookContext<'_> {
    fn is_prompt(&self) -> bool {
        self.event_name == "UserPromptSubmit"
    }

    /// For a call whose hook runs in the directory of its conversation, returns that directory.
    fn find_conversation_directory(&self) -> Option<PathBuf> {
        let is_call = self.agent.get_behavior().project_source == ProjectSource::CurrentDirectory
            && self.event_name.ends_with("ToolUse");
        (is_call && self.is_user_hook)
            .then(std::env::current_dir)?
            .ok()
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Phase {
    InTurn,
    AwaitingPrompt,
    Ended,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Conversation {
    thread_key: String,
    phase: Phase,
}

/// Runs before a hook is captured. Returns those of the `candidates` in which it may look for a
/// working directory.
pub(crate) fn prepare_hook<'a>(
    context: &HookContext<'_>,
    candidates: Vec<&'a Path>,
) -> Result<Vec<&'a Path>> {
    for (index, &directory) in candidates.iter().enumerate() {
        match find_recording(directory)? {
            Some((root, Recording::Enabled(_)))
                if is_foreign_event(context, &root)?
                    || is_owned_by_candidate(context, &root, &candidates)? => {}
            // The user's hook records this event too, and its payload has no ID that would reveal the repetition.
            Some((root, Recording::Enabled(_)))
                if !context.is_user_hook
                    && context.agent != Agent::Generic
                    && context
                        .agent
                        .get_adapter()
                        .get_payload_converter()
                        .is_some()
                    && crate::hooks::has_duplicate_hooks(&root, context.agent) =>
            {
                return Ok(Vec::new());
            }
            // The launcher has chosen the thread.
            Some((root, Recording::Enabled(_)))
                if matches!(cdg_client::find_parent_message(), Ok(Some(_)))
                    && Layout::load(&root)?.is_some() =>
            {
                return Ok(vec![directory]);
            }
            Some((root, Recording::Enabled(settings))) => {
                if let Err(error) = join_conversation(context, &root, &settings) {
                    // A deferred prompt can wait for its thread, but a tool call needs a scan now.
                    match Layout::load(&root)? {
                        Some(layout) if !error.is_lock_timeout() => {
                            log_error(&layout, context.agent, error)?
                        }
                        Some(_) if !context.is_prompt() => {}
                        _ => return Err(error),
                    }
                }
                return Ok(vec![directory]);
            }
            Some((_, Recording::Disabled)) => return Ok(Vec::new()),
            None if context.is_user_hook
                || is_owned_by_candidate(context, directory, &candidates)? => {}
            None => return Ok(candidates[index..].to_vec()),
        }
    }
    Ok(Vec::new())
}

/// Returns whether the event in the checkout at `root` must not bring its conversation there: that one is
/// in a disabled repository, or its hooks run outside all enabled ones and not around `root`.
fn is_foreign_event(context: &HookContext<'_>, root: &Path) -> Result<bool> {
    let source = context.agent.get_behavior().project_source;
    let directory = match source {
        ProjectSource::Variable(name) => std::env::var_os(name).map(PathBuf::from),
        ProjectSource::CurrentDirectory => context.find_conversation_directory(),
    };
    let Some(directory) = directory.filter(|own| own != root && own.exists()) else {
        return Ok(false);
    };
    let is_foreign = match find_recording(&directory)? {
        Some((_, recording)) => matches!(recording, Recording::Disabled),
        None => source == ProjectSource::CurrentDirectory && !root.starts_with(&directory),
    };
    let name = format_conversation_name(context.agent, context.session);
    Ok(is_foreign && find_conversation(root, &name)?.is_none())
}

/// Returns whether the worktree at `root` belongs to another of `candidates`, which has the conversation
/// or its own hooks.
fn is_owned_by_candidate(
    context: &HookContext<'_>,
    root: &Path,
    candidates: &[&Path],
) -> Result<bool> {
    let name = format_conversation_name(context.agent, context.session);
    for directory in candidates
        .iter()
        .filter(|directory| !directory.starts_with(root))
    {
        if let Ok(layout) = Layout::discover(directory)
            && !root.starts_with(layout.get_root())
            && layout.owns_agent_worktree(root)?
            && (!context.is_user_hook || read_conversation(&layout, &name)?.is_some())
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Before an agent in `current` edits `path` in another git worktree of its enabled repository, gives
/// that worktree a thread if it has none.
pub(crate) fn prepare_worktree(
    context: &HookContext<'_>,
    current: &Layout,
    path: &Path,
) -> Result<()> {
    if !path.starts_with(current.get_root())
        && let Ok(Some((root, Recording::Enabled(settings)))) = find_recording(path)
        && get_repository_directory(&root)? == current.get_repository_directory()
        && matches!(Layout::discover(&root), Err(Error::NotInitialized(_)))
    {
        let name = format_conversation_name(context.agent, context.session);
        let context = HookContext {
            defer_event: &|_| Ok(()),
            ..*context
        };
        let layout = start_conversation(&context, &root, &name, &settings)?;
        // The conversation's later hooks do not update its phase here.
        save_conversation(&layout, &name, Phase::AwaitingPrompt)?;
        start_watcher(&layout, &settings)?;
    }
    Ok(())
}

fn join_conversation(
    context: &HookContext<'_>,
    root: &Path,
    settings: &AutomaticSettings,
) -> Result<()> {
    let directory = get_repository_directory(root)?;
    let migration = run_with_timeout(LOCK_TIMEOUT, || settings.migrate_file(&directory));
    let name = format_conversation_name(context.agent, context.session);
    let new_phase = match context.event_name {
        "UserPromptSubmit" | "PreToolUse" => Some(Phase::InTurn),
        "Stop" | "StopFailure" | "Interrupt" => Some(Phase::AwaitingPrompt),
        "SessionEnd" => Some(Phase::Ended),
        _ => None,
    };
    let (layout, mut phase) = match find_conversation(root, &name)? {
        Some((layout, phase)) if context.is_prompt() && layout.get_local_thread().is_deleted() => (
            start_conversation(context, layout.get_root(), &name, settings)?,
            phase,
        ),
        Some(found) => found,
        None if new_phase == Some(Phase::InTurn) => (
            start_conversation(context, root, &name, settings)?,
            Phase::AwaitingPrompt,
        ),
        None => return Ok(()),
    };
    // The end of an outer conversation's turn does not reach this directory.
    if (context.find_conversation_directory()).is_none_or(|own| own.starts_with(layout.get_root()))
    {
        phase = new_phase.unwrap_or(phase);
    }
    save_conversation(&layout, &name, phase)?;
    start_watcher(&layout, settings).and(migration)
}

pub(super) fn format_conversation_name(agent: Agent, session: &str) -> String {
    format!("{}-{}", agent.get_name(), compute_digest(session))
}

pub(super) fn get_conversation_directory(layout: &Layout) -> PathBuf {
    layout.get_state_directory().join("conversations")
}

/// Returns the directory at or around `root` whose current thread has the conversation `name`.
fn find_conversation(root: &Path, name: &str) -> Result<Option<(Layout, Phase)>> {
    let repository_directory = get_repository_directory(root)?;
    for ancestor in root.ancestors() {
        if let Some(layout) = Layout::load(ancestor)?
            && (ancestor == root || layout.get_repository_directory() == repository_directory)
            && let Some(conversation) = read_conversation(&layout, name)?
        {
            return Ok(Some((layout, conversation.phase)));
        }
    }
    Ok(None)
}

/// Returns `None` unless the conversation is on the current thread of `layout`.
fn read_conversation(layout: &Layout, name: &str) -> Result<Option<Conversation>> {
    let conversation: Option<Conversation> =
        read_json_file(&get_conversation_directory(layout).join(name))?;
    Ok(conversation
        .filter(|conversation| conversation.thread_key == layout.get_local_thread().get_key()))
}

fn save_conversation(layout: &Layout, name: &str, phase: Phase) -> Result<()> {
    let path = get_conversation_directory(layout).join(name);
    let conversation = Conversation {
        thread_key: layout.get_local_thread().get_key().to_owned(),
        phase,
    };
    if read_conversation(layout, name)?.as_ref() != Some(&conversation) {
        return write_json_file(&path, &conversation);
    }
    File::open(&path)
        .and_then(|file| file.set_modified(SystemTime::now()))
        .add_context("update", &path)
}

fn start_conversation(
    context: &HookContext<'_>,
    root: &Path,
    name: &str,
    settings: &AutomaticSettings,
) -> Result<Layout> {
    (context.defer_event)(root)?;
    // The files that a call creates before the directory has a thread would not be recorded.
    let timeout = match context.is_prompt() || Layout::load(root)?.is_some() {
        true => LOCK_TIMEOUT,
        false => SETUP_TIMEOUT,
    };
    let directory = get_repository_directory(root)?;
    let _lease = run_with_timeout(timeout, || {
        Lease::acquire(&directory.join("conversations.lock"))
    })?;
    let layout = match Layout::load(root)? {
        Some(layout) if !needs_new_thread(&layout)? => layout,
        _ => {
            // A timeout inside `init_worktree` would leave an unused thread.
            drop(run_with_timeout(timeout, || {
                acquire_setup_lease(&directory)
            })?);
            let time = jiff::Timestamp::now().strftime("%Y%m%d-%H%M");
            let thread = format!("{}/{time}-{:.10}", settings.project, generate_id());
            match init_worktree(root, &thread) {
                Ok((worktree, _)) => worktree.get_layout().clone(),
                Err(error) => match Layout::load(root)? {
                    Some(layout) => log_error(&layout, context.agent, error).map(|()| layout)?,
                    None => return Err(error),
                },
            }
        }
    };
    save_conversation(&layout, name, Phase::InTurn)?;
    if settings.registered_path.as_deref() != Some(layout.get_repository_directory()) {
        run_with_timeout(LOCK_TIMEOUT, || {
            Recording::update_registry(layout.get_repository_directory(), None)
        })?;
    }
    Ok(layout)
}

/// Returns whether the current thread has had conversations, and all of them are over. So the first
/// conversation after `cdg init` or `cdg clone` uses that thread, and a fork never leaves its own.
/// A checkout always leaves a deleted thread. It stays in any other while it has work to finish there.
fn needs_new_thread(layout: &Layout) -> Result<bool> {
    let repository = Repository::open(layout.get_root());
    if layout.get_local_thread().is_deleted() {
        return Ok(repository.is_some());
    }
    let (directory, mut is_used) = (get_conversation_directory(layout), false);
    for name in list_names(&directory)?
        .iter()
        .filter(|name| !name.starts_with('.'))
    {
        let path = directory.join(name);
        let modification_time = path
            .metadata()
            .and_then(|metadata| metadata.modified())
            .add_context("inspect", &path)?;
        let silence = modification_time.elapsed().unwrap_or_default();
        match read_conversation(layout, name)?.map(|conversation| conversation.phase) {
            Some(Phase::InTurn) if silence < MAX_TURN_SILENCE => return Ok(false),
            Some(Phase::AwaitingPrompt) if silence < MAX_PROMPT_DELAY => return Ok(false),
            Some(_) => is_used = true,
            None if silence > RETENTION => fs::remove_file(&path).add_context("remove", &path)?,
            None => {}
        }
    }
    let is_recorder_free = || {
        [LeaseKind::Record, LeaseKind::Scan]
            .into_iter()
            .all(|kind| layout.acquire_lease(kind).is_ok())
    };
    let Some(repository) = repository.filter(|_| is_used) else {
        return Ok(false);
    };
    // Damage is no reason to stay, and `init_worktree` reports it.
    Ok(run_with_timeout(RECORDER_TIMEOUT, is_recorder_free)
        && !has_unfinished_work(layout, &repository).unwrap_or(false))
}

/// Returns whether the checkout has an uncommitted conflict that only its thread can resolve, or continues a teammate's work.
fn has_unfinished_work(layout: &Layout, repository: &Repository) -> Result<bool> {
    if has_uncommitted_handover(layout, repository)? {
        return Ok(true);
    }
    let mut worktree = Worktree::open(layout.clone())?;
    if worktree.list_unmarked_conflicts()?.is_empty() {
        return Ok(false);
    }
    // An unrecorded edit may have resolved them.
    worktree.record_changes()?;
    let paths = BTreeSet::from_iter(worktree.list_unmarked_conflicts()?);
    let Some(commit) = repository.resolve_commit("HEAD")? else {
        return Ok(!paths.is_empty());
    };
    let (mut committed, state) = (
        repository.read_paths(&commit, &paths)?,
        worktree.load_state()?,
    );
    for path in &paths {
        let recorded = read_content(
            worktree.get_document(),
            &state.get_shown_version(path),
            path,
        )?;
        if recorded != committed.remove(path).flatten() {
            return Ok(true);
        }
    }
    Ok(false)
}
