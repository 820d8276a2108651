//! A shell call is recorded in the agent's current directory. Each other working directory in which it
//! names a path gets a proxy: a call whose input stays in the spool. It can be the cause of a change to a
//! file that it names, and is a candidate for the other files of a directory that it names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use super::event::{EventKind, HookEvent, ToolCall};
use super::payload::Payload;
use crate::capture::Capture;
use crate::layout::Layout;

/// The `unrecorded_path` of a proxy. Only the call's own directory decides whether its input is private.
pub const PROXY_MARKER: &str = "//proxy";

/// Maps the root of each other working directory to its unignored paths that a starting shell call names.
/// A directory that cannot be read gets no proxy, so its changes have no known cause.
pub fn list_proxy_paths(payload: &Payload, current: &Layout) -> BTreeMap<PathBuf, Vec<String>> {
    let mut paths = BTreeMap::<_, Vec<_>>::new();
    for path in payload.list_shell_paths() {
        if let Some(other) = current.find_related(&path)
            && let Ok(path) = other.get_thread_path(&path)
            && (path.is_empty()
                || Capture::open(other.clone())
                    .and_then(|capture| capture.is_ignored(&path))
                    .is_ok_and(|is_ignored| !is_ignored))
        {
            paths
                .entry(other.get_root().to_owned())
                .or_default()
                .push(path);
        }
    }
    paths
}

/// Returns `event` for the directory of a proxy. `paths` matter only in an opening event.
pub fn create_proxy_event(event: &HookEvent, agent_root: &Path, paths: Vec<String>) -> HookEvent {
    let create_call = |call: &ToolCall, outer_call| ToolCall {
        id: format!("{}:proxy", call.id),
        outer_call,
        background_task: call.background_task.clone(),
        unrecorded_path: Some(PROXY_MARKER.to_owned()),
        proxy_paths: Some(paths),
        ..ToolCall::default()
    };
    HookEvent {
        kind: match &event.kind {
            EventKind::ToolStart(call) => {
                EventKind::ToolStart(create_call(call, Some(call.id.clone())))
            }
            EventKind::ToolEnd(call) => EventKind::ToolEnd(create_call(call, None)),
            EventKind::Notification(_) | EventKind::SessionEnd => event.kind.clone(),
            _ => EventKind::Stop,
        },
        is_foreign: event.is_foreign,
        agent_root: Some(agent_root.to_owned()),
        running_tasks: event.running_tasks.clone(),
        ..event.copy_context()
    }
}
