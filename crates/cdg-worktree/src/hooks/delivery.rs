//! Saves a hook's event in each working directory that it concerns, and then scans them.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::event::{EventKind, HookEvent, ToolEffect};
use super::masking::mask_credentials;
use super::payload::Payload;
use super::proxies::{create_proxy_event, list_proxy_paths};
use crate::agents::Agent;
use crate::capture::Capture;
use crate::capture::event_files::{EventFiles, EventId};
use crate::error::{Error, Result};
use crate::layout::Layout;
use crate::locks::{LOCK_TIMEOUT, SETUP_TIMEOUT, run_with_extended_timeout, run_with_timeout};
use crate::nested::select_layout;
use crate::worktree::Worktree;

/// How long the hook of a call waits for a scan that is running. Without a scan of its own, the call
/// is not known to have made its changes.
const RUNNING_SCAN_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Delivery<'a> {
    pub agent: Agent,
    pub payload: &'a Payload,
    pub id: EventId,
    /// Saves the event for a root whose state does not exist yet.
    pub defer_event: &'a dyn Fn(&Path) -> Result<()>,
    /// Removes what `defer_event` has saved.
    pub remove_deferred: &'a dyn Fn() -> Result<()>,
}

/// An event that is durable, but not in the spool yet.
struct SavedEvent {
    id: EventId,
    event: HookEvent,
    text: String,
    _lock: File,
}

impl Delivery<'_> {
    /// `current` is the working directory that contains the agent's current directory.
    pub fn capture_payload(&self, current: &Layout) -> Result<()> {
        let (path, capture) = (
            self.payload.resolve_target_path()?,
            Capture::open(current.clone()),
        );
        let opening = (capture.as_ref().ok()).and_then(|capture| self.find_opening(capture));
        let start_time_ms = opening.as_ref().map(|(_, time_ms)| *time_ms);
        let mut layout = run_with_timeout(SETUP_TIMEOUT, || {
            select_layout(current, &path, start_time_ms, self.defer_event)
        })?;
        if !layout.is_linked_to(current)
            && !path.starts_with(current.get_root())
            && self.payload.names_file_in(current.get_root())
        {
            layout = current.clone();
        }
        let capture = if layout == *current {
            capture
        } else {
            Capture::open(layout.clone())
        };
        let Some(mut saved) = self.save_event(&layout, &capture, current)? else {
            return Ok(());
        };
        (self.remove_deferred)()?;
        EventFiles::adopt_deferred(&layout)?;
        let other = opening
            .map(|(other, _)| other)
            .filter(|other| *other != layout);
        // The call has moved the agent here, so its prompt is in the directory in which it started.
        if let Some(other) = &other {
            (saved.event.agent_root).get_or_insert_with(|| other.get_root().to_owned());
        }
        let waiting = list_waiting_directories(&layout, &saved.event);
        let result = (other.iter().chain(&waiting))
            .try_for_each(|other| self.forward_event(other, &mut saved.event, current));
        // A worktree that the call enters needs its state before the call creates files there.
        let setup_result =
            self.payload
                .list_entered_directories()
                .iter()
                .try_for_each(|directory| {
                    ignore_timeout(select_layout(current, directory, None, &|_| Ok(())).map(drop))
                });
        let proxies = self.list_proxies(&layout, &capture, &mut saved);
        saved.spool_event(capture)?;
        result
            .and(setup_result)
            .and(saved.update_proxies(&layout, proxies))
    }

    /// For the closing hook of a shell call, returns the directory in which it started, and its start time.
    fn find_opening(&self, capture: &Capture) -> Option<(Layout, u64)> {
        let key = (self.payload.format_closed_call_key(self.agent))
            .filter(|_| self.payload.get_effect() == ToolEffect::WritesAnyPath)?;
        let find_start = |capture: &Capture| {
            let time_ms = capture.get_database().find_start_time(&key).ok()??;
            Some((capture.get_layout().clone(), time_ms))
        };
        find_start(capture).or_else(|| {
            let layouts =
                Layout::list_active(capture.get_layout().get_repository_directory()).ok()?;
            (layouts.into_iter()).find_map(|other| find_start(&Capture::open(other).ok()?))
        })
    }

    /// Ends the calls in `layout` that `event` ends. A private write there also withholds its input.
    fn forward_event(
        &self,
        layout: &Layout,
        event: &mut HookEvent,
        current: &Layout,
    ) -> Result<()> {
        let capture = Capture::open(layout.clone());
        let delivery = Delivery {
            payload: &self.payload.copy_without_reply(),
            ..*self
        };
        let Some(mut saved) = delivery.save_event(layout, &capture, current)? else {
            return Ok(());
        };
        let proxy_roots = list_ended_proxies(&capture, &saved.event);
        saved.spool_event(capture)?;
        if let (EventKind::ToolEnd(call), EventKind::ToolEnd(other)) =
            (&mut event.kind, saved.event.kind)
        {
            call.unrecorded_path = call.unrecorded_path.take().or(other.unrecorded_path);
            call.may_hide_private_file |= other.may_hide_private_file;
            call.names_private_file |= other.names_private_file;
            call.proxy_roots.extend(proxy_roots);
        }
        Ok(())
    }

    /// Lists the proxies that `saved` opens, with their paths, or ends.
    fn list_proxies(
        &self,
        layout: &Layout,
        capture: &Result<Capture>,
        saved: &mut SavedEvent,
    ) -> BTreeMap<PathBuf, Vec<String>> {
        let mut roots = Vec::new();
        match &mut saved.event.kind {
            EventKind::ToolStart(call) | EventKind::ToolEnd(call)
                if call.effect != ToolEffect::WritesAnyPath || call.is_read_only =>
            {
                return BTreeMap::new();
            }
            EventKind::ToolStart(call) => {
                let paths = list_proxy_paths(self.payload, layout);
                call.proxy_roots.extend(paths.keys().cloned());
                return paths;
            }
            EventKind::ToolEnd(call) => roots.append(&mut call.proxy_roots),
            _ => {}
        }
        roots.extend(list_ended_proxies(capture, &saved.event));
        roots.into_iter().map(|root| (root, Vec::new())).collect()
    }

    /// Returns `None` for an event that is not recorded.
    fn save_event(
        &self,
        layout: &Layout,
        capture: &Result<Capture>,
        current: &Layout,
    ) -> Result<Option<SavedEvent>> {
        // Without an answer, the input is withheld.
        let is_unrecorded = |path: &Path| {
            let check = |capture: &Capture| match layout.get_thread_path(path) {
                _ if self.payload.get_effect() != ToolEffect::WritesNamedPaths
                    && capture.is_recorded_elsewhere(path)? =>
                {
                    Ok(false)
                }
                Ok(path) => {
                    Ok(capture.report_nested_checkout(&path)? || capture.is_ignored(&path)?)
                }
                Err(_) => Ok::<_, Error>(true),
            };
            !matches!(capture.as_ref().map(check), Ok(Ok(false)))
        };
        let Some((mut event, text)) =
            (self.payload).create_event(self.agent, layout.get_root(), &is_unrecorded)
        else {
            return Ok(None);
        };
        event.agent_root = (layout != current).then(|| current.get_root().to_owned());
        SavedEvent::write(layout, self.id, event, mask_credentials(&text).into_owned()).map(Some)
    }
}

/// Saves `event` in `layout` only, and scans that directory.
pub(super) fn deliver_event(layout: &Layout, event: HookEvent, text: String) -> Result<()> {
    SavedEvent::write(layout, EventId::generate(), event, text)?
        .spool_event(Capture::open(layout.clone()))
}

/// A proxy that is never ended expires.
fn list_ended_proxies(capture: &Result<Capture>, event: &HookEvent) -> Vec<PathBuf> {
    let roots = (capture.as_ref().ok())
        .and_then(|capture| capture.get_database().list_proxy_roots(event).ok());
    roots.unwrap_or_default()
}

impl SavedEvent {
    fn write(layout: &Layout, id: EventId, event: HookEvent, text: String) -> Result<Self> {
        let _lock = EventFiles::new(&layout.get_database_path()).write_event(id, &event, &text)?;
        Ok(Self {
            id,
            event,
            text,
            _lock,
        })
    }

    /// Opens or ends the `proxies` of this event of `layout`.
    fn update_proxies(
        &self,
        layout: &Layout,
        proxies: BTreeMap<PathBuf, Vec<String>>,
    ) -> Result<()> {
        let text = match self.event.kind {
            EventKind::ToolStart(_) | EventKind::ToolEnd(_) => &self.text,
            _ => "",
        };
        for (root, paths) in proxies {
            // The call may have removed the directory.
            if let Some(other) = Layout::load(&root)? {
                let event = create_proxy_event(&self.event, layout.get_root(), paths);
                Self::write(&other, EventId::generate(), event, text.to_owned())?
                    .spool_event(Capture::open(other))?;
            }
        }
        Ok(())
    }

    /// After a failure, the next writer spools the event, and a later scan finds the files.
    fn spool_event(&mut self, capture: Result<Capture>) -> Result<()> {
        ignore_timeout(capture.and_then(|capture| {
            // If an earlier hook timed out and nothing has been written since, the holder is still busy.
            let is_stalled = !capture.get_database().list_unspooled_events()?.is_empty();
            let (timeout, extended_timeout) = match self.event.kind {
                _ if is_stalled => (Duration::ZERO, Duration::ZERO),
                EventKind::ToolStart(_) | EventKind::ToolEnd(_) => {
                    (LOCK_TIMEOUT, RUNNING_SCAN_TIMEOUT)
                }
                _ => (LOCK_TIMEOUT, Duration::ZERO),
            };
            run_with_timeout(timeout, || {
                run_with_extended_timeout(extended_timeout, || {
                    capture.observe_hook(self.id, &mut self.event, &self.text)
                })?;
                rewrite_emptied_files(&capture)
            })
        }))
    }
}

/// Keeps the agent from reading, or appending to, a file that a power loss has emptied.
fn rewrite_emptied_files(capture: &Capture) -> Result<()> {
    if !capture.has_rewrite_request()? {
        return Ok(());
    }
    let mut worktree = Worktree::open(capture.get_layout().clone())?;
    // A copy must download the thread before it records.
    if worktree.is_copy()? {
        return capture.remove_rewrite_request();
    }
    worktree.record_settled_changes()?;
    worktree.open_recorder()?.rewrite_emptied_files()
}

fn ignore_timeout(result: Result<()>) -> Result<()> {
    match result {
        Err(error) if error.is_lock_timeout() => Ok(()),
        result => result,
    }
}

/// If `event` ends a main conversation's turn in `layout`, lists the other checkouts and forks of its
/// thread in which a call of the session may be open.
fn list_waiting_directories(layout: &Layout, event: &HookEvent) -> Vec<Layout> {
    let is_end = matches!(event.kind, EventKind::Stop | EventKind::SessionEnd);
    if !is_end || event.conversation.subagent.is_some() {
        return Vec::new();
    }
    let has_calls = |other: &Layout| {
        Capture::open(other.clone())?
            .get_database()
            .has_session_calls(event)
    };
    let mut others = Layout::list_active(layout.get_repository_directory()).unwrap_or_default();
    others.retain(|other| {
        other.is_related_to(layout) && !other.is_nested() && has_calls(other).unwrap_or(false)
    });
    others
}
