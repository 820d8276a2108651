//! The table of methods and their parameter names.

use cdg_client::{ErrorKind, Replica};

use self::Handler::{Read, Sync, Write};
use super::error::{METHOD_NOT_FOUND, Result, RpcError};
use super::output::JsonObject;
use super::request::Parameters;
use super::session::Session;
use super::writes::WriteCall;
use super::{reads, writes};

#[derive(Clone, Copy)]
pub enum Handler {
    Read(fn(&mut Replica, &Parameters) -> Result<JsonObject>),
    /// Its response must wait for an fsync.
    Write(fn(&mut WriteCall) -> Result<JsonObject>),
    Session(fn(&mut Session, &Parameters) -> Result<JsonObject>),
    /// Responds later, from the background thread.
    Sync,
}

const METHODS: &[(&str, Handler, &[&str])] = &[
    (
        "append_message",
        Write(writes::append_message),
        &["role", "text", "parent", "external_id", "version"],
    ),
    (
        "extend_message",
        Write(writes::extend_message),
        &["message", "text", "version"],
    ),
    (
        "get_message",
        Read(reads::get_message),
        &["message", "timeout_ms"],
    ),
    (
        "list_messages",
        Read(reads::list_messages),
        &["version", "since", "after", "limit", "timeout_ms"],
    ),
    (
        "create_file",
        Write(writes::create_file),
        &["path", "text", "cause", "version"],
    ),
    (
        "rename_file",
        Write(writes::rename_file),
        &["path", "to", "cause", "version"],
    ),
    (
        "remove_file",
        Write(writes::remove_file),
        &["path", "cause", "version"],
    ),
    (
        "edit_file",
        Write(writes::edit_file),
        &["path", "splices", "cause", "version"],
    ),
    (
        "stat_file",
        Handler::Session(Session::stat_file),
        &["path", "version", "branch"],
    ),
    (
        "read_file",
        Handler::Session(Session::read_file),
        &["path", "version", "conflict_markers", "branch"],
    ),
    (
        "read_files",
        Handler::Session(Session::read_files),
        &["version", "after", "limit", "branch"],
    ),
    (
        "list_files",
        Read(reads::list_files),
        &["version", "after", "limit"],
    ),
    (
        "blame_file",
        Read(reads::blame_file),
        &["path", "offset", "length", "limit", "version"],
    ),
    (
        "list_changes",
        Read(reads::list_changes),
        &["message", "version", "skip", "limit"],
    ),
    (
        "add_comment",
        Write(writes::add_comment),
        &["path", "offset", "length", "text", "cause", "version"],
    ),
    (
        "list_comments",
        Read(reads::list_comments),
        &["path", "version", "since", "after", "limit"],
    ),
    (
        "create_branch",
        Handler::Session(Session::create_branch),
        &[
            "branch",
            "source",
            "switch",
            "cause",
            "version",
            "request_id",
        ],
    ),
    (
        "switch_branch",
        Handler::Session(Session::switch_branch),
        &["branch"],
    ),
    (
        "merge_branch",
        Write(writes::merge_branch),
        &["into", "cause"],
    ),
    (
        "list_branches",
        Read(reads::list_branches),
        &["after", "limit"],
    ),
    (
        "list_conflicts",
        Read(reads::list_conflicts),
        &["path", "skip", "limit", "details", "version", "timeout_ms"],
    ),
    (
        "resolve_conflicts",
        Write(writes::resolve_conflicts),
        &["path", "cause", "version"],
    ),
    (
        "get_state_hash",
        Handler::Session(Session::get_state_hash),
        &["branch", "version", "timeout_ms"],
    ),
    (
        "sync",
        Sync,
        &["until", "timeout_ms", "wait_for_snapshots", "adopt_cluster"],
    ),
    ("rotate_actor", Read(reads::rotate_actor), &[]),
    ("connect", Handler::Session(Session::connect), &["until"]),
    ("disconnect", Handler::Session(Session::disconnect), &[]),
    (
        "subscribe",
        Handler::Session(Session::subscribe),
        &["branch", "since"],
    ),
    ("unsubscribe", Handler::Session(Session::unsubscribe), &[]),
    (
        "get_status",
        Handler::Session(Session::get_status),
        &["branch"],
    ),
];

/// Returns the parameter that selects the branch for one call of `method`.
pub fn get_branch_parameter(method: &str) -> &'static str {
    match method {
        "create_branch" => "source",
        "merge_branch" => "into",
        _ => "branch",
    }
}

/// Returns the handler of `method`. An unknown parameter is refused, because a misspelled `version`
/// or `cause` would otherwise save a wrong edit.
pub fn find_handler(method: &str, parameters: &Parameters) -> Result<Handler> {
    let Some(&(_, handler, names)) = METHODS.iter().find(|(name, ..)| *name == method) else {
        let names = Vec::from_iter(METHODS.iter().map(|(name, ..)| name));
        let message = format!("unknown method {method:?}; the methods are {names:?}");
        return Err(RpcError::new(ErrorKind::NotFound, message).with_code(METHOD_NOT_FOUND));
    };
    let shared_names: &[&str] = match handler {
        Write(_) => &["branch", "request_id", "unit"],
        Read(_) => &["branch", "unit"],
        _ => &["unit"],
    };
    let is_unknown = |name: &&str| !names.contains(name) && !shared_names.contains(name);
    if let Some(name) = parameters.list_names().find(is_unknown) {
        let names = [names, shared_names].concat();
        let message = format!("unknown parameter {name:?}; {method} takes {names:?}");
        return Err(RpcError::new(ErrorKind::InvalidArgument, message));
    }
    parameters.get_unit()?;
    Ok(handler)
}
