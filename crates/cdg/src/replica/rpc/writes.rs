//! The methods that save deltas. Each is one transaction.

use std::borrow::Cow;

use cdg_client::{Replica, Transaction};
use cdg_delta::FileMode;

use super::error::Result;
use super::output::JsonObject;
use super::request::Parameters;

const MAX_MERGE_CONFLICT_COUNT: usize = 100;

/// The text of a splice, borrowed from the request unless it has escapes.
#[derive(serde::Deserialize)]
struct SpliceText<'a>(#[serde(borrow)] Cow<'a, str>);

impl AsRef<str> for SpliceText<'_> {
    fn as_ref(&self) -> &str {
        &self.0
    }
}

/// Saves `build` with the `version` and `cause` parameters. Returns its value, and a result that
/// holds the new version.
fn save_transaction<T>(
    replica: &mut Replica,
    parameters: &Parameters,
    build: impl FnOnce(&mut Transaction) -> cdg_core::Result<T>,
) -> Result<(T, JsonObject)> {
    let cause = parameters.get_optional_id("cause")?;
    let (value, version) =
        replica.write_at(parameters.get_version()?.as_deref(), |transaction| {
            transaction.set_cause(cause, false)?;
            build(transaction)
        })?;
    Ok((value, JsonObject::default().with("version", version)))
}

pub fn append_message(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let (role, text) = (
        parameters.get_required("role")?,
        parameters.get_string("text")?,
    );
    let parent = parameters.get_optional_id("parent")?;
    let external_id: Option<String> = parameters.get_optional("external_id")?;
    let (message, result) = save_transaction(replica, parameters, |transaction| {
        transaction.append_message(role, &text, parent, external_id.as_deref())
    })?;
    Ok(result.with("message", message))
}

pub fn extend_message(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let (text, message) = (
        parameters.get_string("text")?,
        parameters.get_id("message")?,
    );
    let build = |transaction: &mut Transaction| transaction.extend_message(message, &text);
    Ok(save_transaction(replica, parameters, build)?.1)
}

pub fn create_file(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let (path, text) = (
        parameters.get_string("path")?,
        parameters.get_string("text")?,
    );
    let build =
        |transaction: &mut Transaction| transaction.create_file(&path, &text, FileMode::Regular);
    Ok(save_transaction(replica, parameters, build)?.1)
}

pub fn rename_file(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let (path, new_path) = (parameters.get_string("path")?, parameters.get_string("to")?);
    let build = |transaction: &mut Transaction| transaction.rename_file(&path, &new_path);
    Ok(save_transaction(replica, parameters, build)?.1)
}

pub fn remove_file(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let path = parameters.get_string("path")?;
    let build = |transaction: &mut Transaction| transaction.remove_file(&path);
    Ok(save_transaction(replica, parameters, build)?.1)
}

pub fn edit_file(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let (path, unit) = (parameters.get_string("path")?, parameters.get_unit()?);
    let splices: Vec<(u64, u64, SpliceText)> = parameters.get_required("splices")?;
    let (length, result) = save_transaction(replica, parameters, |transaction| {
        transaction.edit_file(&path, &splices, unit)
    })?;
    Ok(result.with("length", length))
}

pub fn add_comment(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let (path, text) = (
        parameters.get_string("path")?,
        parameters.get_string("text")?,
    );
    let (offset, length) = (
        parameters.get_required("offset")?,
        parameters.get_required("length")?,
    );
    let unit = parameters.get_unit()?;
    let (comment, result) = save_transaction(replica, parameters, |transaction| {
        transaction.add_comment(&path, offset, length, &text, unit)
    })?;
    Ok(result.with("comment", comment))
}

pub fn resolve_conflicts(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let path = parameters.get_string("path")?;
    let build = |transaction: &mut Transaction| transaction.resolve_conflicts(&path);
    Ok(save_transaction(replica, parameters, build)?.1)
}

pub fn create_branch(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let branch = parameters.get_string("branch")?;
    let cause = parameters.get_optional_id("cause")?;
    let version = replica.create_branch(&branch, parameters.get_version()?.as_deref(), cause)?;
    Ok(JsonObject::default().with("version", version))
}

pub fn merge_branch(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let branch = parameters.get_string("branch")?;
    let target = replica.get_head()?;
    let document = replica.get_document();
    let source = document.get_head(&branch)?;
    // Listing conflicts can fail, so it precedes the write.
    let conflicts = document.list_merge_conflicts(
        &target,
        &source,
        Some(MAX_MERGE_CONFLICT_COUNT),
        parameters.get_unit()?,
    )?;
    let (_, result) = save_transaction(replica, parameters, |transaction| {
        transaction.merge_branch(&branch)
    })?;
    Ok(result.with("conflicts", conflicts))
}
