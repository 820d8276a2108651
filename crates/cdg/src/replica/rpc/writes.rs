//! The methods that save deltas. Each is one transaction.

use std::borrow::Cow;
use std::cell::Cell;

use cdg_client::{Replica, Transaction, WriteRequest};
use cdg_core::Unit;
use cdg_delta::{FileMode, Role};
use cdg_graph::DeltaId;
use serde::Deserialize;

use super::error::Result;
use super::known_lengths::KnownLengths;
use super::output::JsonObject;
use super::parameters::{CauseParameter, Parameters, PathParameter};

const MAX_MERGE_CONFLICT_COUNT: usize = 100;

/// The text of a splice, borrowed from the request unless it has escapes.
#[derive(Deserialize)]
struct SpliceText<'a>(#[serde(borrow)] Cow<'a, str>);

impl AsRef<str> for SpliceText<'_> {
    fn as_ref(&self) -> &str {
        &self.0
    }
}

/// One call of a write method. The replica is on the call's branch.
pub struct WriteCall<'a> {
    pub replica: &'a mut Replica,
    pub parameters: &'a Parameters<'a>,
    pub request: Option<WriteRequest>,
    /// Whether the call may wait for pending text: a connection is open, and no fetch has failed.
    pub can_fetch: bool,
    pub known_lengths: &'a mut KnownLengths,
}

#[derive(Deserialize)]
pub struct AppendMessage {
    role: Role,
    text: String,
    parent: Option<DeltaId>,
    external_id: Option<String>,
}

/// The variable belongs to one thread, while a launched program may also write others.
fn find_launching_message(transaction: &Transaction) -> Option<DeltaId> {
    let message = cdg_client::find_parent_message().ok()??;
    transaction
        .check_message(message)
        .is_ok()
        .then_some(message)
}

impl WriteCall<'_> {
    /// Saves `build` with the `version` and `cause` parameters, and adds the new version to its result.
    fn save_transaction(
        &mut self,
        build: impl Fn(&mut Transaction) -> cdg_core::Result<JsonObject>,
    ) -> Result<JsonObject> {
        let CauseParameter { cause } = self.parameters.parse()?;
        let (request, version) = (self.request.as_ref(), self.parameters.get_version()?);
        let (result, version) =
            (self.replica).write_once(request, version.as_deref(), |transaction| {
                transaction
                    .set_cause(cause.or_else(|| find_launching_message(transaction)), false)?;
                build(transaction)
            })?;
        Ok(result.with("version", version))
    }

    /// As [`Self::save_transaction`], for a write with offsets in `path`, unless a redaction has
    /// changed those since the caller saw its `version`. `build` also returns the file's new length.
    fn save_at_offsets(
        &mut self,
        path: &str,
        unit: Unit,
        build: impl Fn(&mut Transaction) -> cdg_core::Result<(JsonObject, Option<u64>)>,
    ) -> Result<JsonObject> {
        let version = self.parameters.get_version()?;
        let branch = self.replica.get_branch().to_owned();
        let (known_lengths, new_length) = (std::mem::take(self.known_lengths), Cell::new(None));
        let result = self.save_transaction(|transaction| {
            let known_length = match version.as_ref().filter(|_| unit != Unit::Scalar) {
                Some(version) => {
                    known_lengths.check_offsets(transaction, &branch, path, version, unit)?
                }
                None => None,
            };
            let (result, length) = build(transaction)?;
            let length = length.or(known_length).filter(|_| unit != Unit::Scalar);
            new_length.set(length.map(|length| (transaction.get_version().clone(), length)));
            Ok(result)
        });
        *self.known_lengths = known_lengths;
        if let (Ok(_), Some((version, length))) = (&result, new_length.take()) {
            self.known_lengths
                .record_length(path, &version, unit, length);
        }
        result
    }
}

#[derive(Deserialize)]
pub struct ExtendMessage {
    message: DeltaId,
    text: String,
}

pub fn append_message(call: &mut WriteCall) -> Result<JsonObject> {
    let AppendMessage {
        role,
        text,
        parent,
        external_id,
    } = call.parameters.parse()?;
    let can_fetch = call.can_fetch;
    call.save_transaction(|transaction| {
        let existing = match &external_id {
            Some(id) => match transaction.find_external_ancestor(id) {
                // A local write must not fail because of the network, even if it repeats a message.
                Err(cdg_core::Error::MissingTranscript(_)) if !can_fetch => None,
                result => result?,
            },
            None => None,
        };
        let message = match existing {
            Some(message) => message,
            None => transaction.create_message(
                role,
                &text,
                parent.or_else(|| find_launching_message(transaction)),
                external_id.as_deref(),
            )?,
        };
        Ok(JsonObject::default()
            .with("message", message)
            .with("created", existing.is_none()))
    })
}

#[derive(Deserialize)]
pub struct CreateFile {
    path: String,
    text: String,
}

pub fn extend_message(call: &mut WriteCall) -> Result<JsonObject> {
    let ExtendMessage { message, text } = call.parameters.parse()?;
    call.save_transaction(|transaction| {
        transaction
            .extend_message(message, &text)
            .map(|_| JsonObject::default())
    })
}

#[derive(Deserialize)]
pub struct RenameFile {
    path: String,
    to: String,
}

pub fn create_file(call: &mut WriteCall) -> Result<JsonObject> {
    let CreateFile { path, text } = call.parameters.parse()?;
    let new_version = Cell::new(None);
    let result = call.save_transaction(|transaction| {
        transaction.create_file(&path, &text, FileMode::Regular)?;
        new_version.set(Some(transaction.get_version().clone()));
        Ok(JsonObject::default())
    })?;
    if let Some(version) = new_version.take() {
        call.known_lengths.record_text(&path, &version, &text);
    }
    Ok(result)
}

pub fn rename_file(call: &mut WriteCall) -> Result<JsonObject> {
    let RenameFile { path, to } = call.parameters.parse()?;
    call.save_transaction(|transaction| {
        transaction
            .rename_file(&path, &to)
            .map(|_| JsonObject::default())
    })
}

#[derive(Deserialize)]
pub struct EditFile<'a> {
    path: String,
    #[serde(borrow)]
    splices: Vec<(u64, u64, SpliceText<'a>)>,
}

pub fn remove_file(call: &mut WriteCall) -> Result<JsonObject> {
    let PathParameter { path } = call.parameters.parse()?;
    call.save_transaction(|transaction| {
        transaction
            .remove_file(&path)
            .map(|_| JsonObject::default())
    })
}

#[derive(Deserialize)]
pub struct AddComment {
    path: String,
    offset: u64,
    length: u64,
    text: String,
}

pub fn edit_file(call: &mut WriteCall) -> Result<JsonObject> {
    let EditFile { path, splices } = call.parameters.parse()?;
    let unit = call.parameters.get_unit()?;
    call.save_at_offsets(&path, unit, |transaction| {
        let length = transaction.edit_file(&path, &splices, unit)?;
        Ok((JsonObject::default().with("length", length), Some(length)))
    })
}

pub fn add_comment(call: &mut WriteCall) -> Result<JsonObject> {
    let AddComment {
        path,
        offset,
        length,
        text,
    } = call.parameters.parse()?;
    let unit = call.parameters.get_unit()?;
    call.save_at_offsets(&path, unit, |transaction| {
        let comment = transaction.add_comment(&path, offset, length, &text, unit)?;
        Ok((JsonObject::default().with("comment", comment), None))
    })
}

#[derive(Deserialize)]
pub struct CreateBranch {
    branch: String,
    source: Option<String>,
}

pub fn resolve_conflicts(call: &mut WriteCall) -> Result<JsonObject> {
    let PathParameter { path } = call.parameters.parse()?;
    call.save_transaction(|transaction| {
        transaction
            .resolve_conflicts(&path)
            .map(|_| JsonObject::default())
    })
}

#[derive(Deserialize)]
pub struct MergeBranch {
    branch: String,
    /// The dispatcher selects this branch.
    #[serde(rename = "into")]
    _into: Option<String>,
}

pub fn create_branch(call: &mut WriteCall) -> Result<JsonObject> {
    let CreateBranch { branch, source } = call.parameters.parse()?;
    let CauseParameter { cause } = call.parameters.parse()?;
    let request = (call.request.take())
        .map(|request| request.with_source(call.replica.get_branch(), source.is_some()));
    let (request, version) = (request.as_ref(), call.parameters.get_version()?);
    let version = (call.replica).fork_branch(request, &branch, version.as_deref(), cause)?;
    Ok(JsonObject::default().with("version", version))
}

pub fn merge_branch(call: &mut WriteCall) -> Result<JsonObject> {
    let MergeBranch { branch, .. } = call.parameters.parse()?;
    let unit = call.parameters.get_unit()?;
    call.save_transaction(|transaction| {
        transaction.merge_branch(&branch)?;
        let conflicts = transaction.list_merge_conflicts(Some(MAX_MERGE_CONFLICT_COUNT), unit)?;
        Ok(JsonObject::default().with("conflicts", conflicts))
    })
}
