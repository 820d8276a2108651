//! The table of methods and their parameter names.

use std::collections::BTreeSet;

use cdg_client::ErrorKind;
use serde_aux::serde_introspection::serde_introspect;

use super::error::{METHOD_NOT_FOUND, Result, RpcError};
use super::parameters::{
    BranchParameter, CauseParameter, Parameters, PathParameter, RequestIdParameter,
    TimeoutParameter, VersionParameter,
};
use super::session::Handler::{self, Read, Sync, Write};
use super::session::Session;
use super::session_methods::{SwitchBranch, SwitchParameter};
use super::subscription::Subscribe;
use super::syncing::{SyncParameters, UntilParameter};
use super::{reads, writes};

struct Method {
    name: &'static str,
    handler: Handler,
    /// Each lists the fields of a struct of parameters.
    parameter_groups: &'static [fn() -> &'static [&'static str]],
}

macro_rules! define_methods {
    ($($name:ident: $handler:expr, [$($group:ty),*];)*) => {
        &[$(Method {
            name: stringify!($name),
            handler: $handler,
            parameter_groups: &[$(serde_introspect::<$group>),*],
        }),*]
    };
}

const METHODS: &[Method] = define_methods! {
    append_message: Write(writes::append_message), [writes::AppendMessage, VersionParameter];
    extend_message: Write(writes::extend_message), [writes::ExtendMessage, VersionParameter];
    get_message: Read(reads::get_message), [reads::GetMessage, TimeoutParameter];
    list_messages: Read(reads::list_messages),
        [reads::DeltaPage, VersionParameter, TimeoutParameter];
    create_file: Write(writes::create_file),
        [writes::CreateFile, CauseParameter, VersionParameter];
    rename_file: Write(writes::rename_file),
        [writes::RenameFile, CauseParameter, VersionParameter];
    remove_file: Write(writes::remove_file), [PathParameter, CauseParameter, VersionParameter];
    edit_file: Write(writes::edit_file), [writes::EditFile, CauseParameter, VersionParameter];
    stat_file: Handler::Session(Session::stat_file),
        [PathParameter, VersionParameter, BranchParameter];
    read_file: Handler::Session(Session::read_file),
        [reads::ReadFile, VersionParameter, BranchParameter];
    read_files: Handler::Session(Session::read_files),
        [reads::NamePage, VersionParameter, BranchParameter];
    list_files: Read(reads::list_files), [reads::NamePage, VersionParameter];
    blame_file: Read(reads::blame_file), [reads::BlameFile, VersionParameter];
    list_changes: Read(reads::list_changes), [reads::ListChanges, VersionParameter];
    add_comment: Write(writes::add_comment),
        [writes::AddComment, CauseParameter, VersionParameter];
    list_comments: Read(reads::list_comments),
        [reads::ListComments, reads::DeltaPage, VersionParameter];
    create_branch: Handler::Session(Session::create_branch),
        [writes::CreateBranch, SwitchParameter, CauseParameter, VersionParameter, RequestIdParameter];
    switch_branch: Handler::Session(Session::switch_branch), [SwitchBranch];
    merge_branch: Write(writes::merge_branch), [writes::MergeBranch, CauseParameter];
    list_branches: Read(reads::list_branches), [reads::NamePage];
    list_conflicts: Read(reads::list_conflicts),
        [reads::ListConflicts, VersionParameter, TimeoutParameter];
    resolve_conflicts: Write(writes::resolve_conflicts),
        [PathParameter, CauseParameter, VersionParameter];
    get_state_hash: Handler::Session(Session::get_state_hash),
        [BranchParameter, VersionParameter, TimeoutParameter];
    sync: Sync, [UntilParameter, SyncParameters, TimeoutParameter];
    rotate_actor: Read(reads::rotate_actor), [];
    connect: Handler::Session(Session::connect), [UntilParameter];
    disconnect: Handler::Session(Session::disconnect), [];
    subscribe: Handler::Session(Session::subscribe), [BranchParameter, Subscribe];
    unsubscribe: Handler::Session(Session::unsubscribe), [];
    get_status: Handler::Session(Session::get_status), [BranchParameter];
};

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
    let Some(found) = METHODS.iter().find(|found| found.name == method) else {
        let names = Vec::from_iter(METHODS.iter().map(|method| method.name));
        let message = format!("unknown method {method:?}; the methods are {names:?}");
        return Err(RpcError::new(ErrorKind::NotFound, message).with_code(METHOD_NOT_FOUND));
    };
    let shared_names: &[&str] = match found.handler {
        Write(_) => &["branch", "request_id", "unit"],
        Read(_) => &["branch", "unit"],
        _ => &["unit"],
    };
    let list_names = || {
        let groups = found.parameter_groups.iter();
        groups
            .flat_map(|list_fields| list_fields())
            .chain(shared_names)
    };
    let is_unknown = |name: &&str| list_names().all(|known| known != name);
    if let Some(name) = parameters.list_names().find(is_unknown) {
        let names = BTreeSet::from_iter(list_names());
        let message = format!(
            "unknown parameter {name:?}; {method} takes {:?}",
            Vec::from_iter(names)
        );
        return Err(RpcError::new(ErrorKind::InvalidArgument, message));
    }
    parameters.get_unit()?;
    Ok(found.handler)
}
