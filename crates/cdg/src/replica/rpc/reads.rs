//! The methods that save nothing.

use cdg_client::{Authorship, Document, Replica, Store, Uploaded};
use cdg_core::{Conflict, ConflictDetail, ConflictSide, Message};
use cdg_graph::{DeltaId, Frontier};
use serde::Deserialize;

use super::error::Result;
use super::output::JsonObject;
use super::parameters::{Parameters, PathParameter};
use super::session::Session;
use super::spool::Spool;

/// Returns the refreshed document with the `version` parameter, which defaults to the head.
pub fn open_version<'a>(
    replica: &'a mut Replica,
    parameters: &Parameters,
) -> Result<(&'a mut Document, Frontier)> {
    let Some(version) = parameters.get_version()? else {
        let head = replica.get_head()?;
        return Ok((replica.get_document(), head));
    };
    let document = replica.read()?;
    let graph = document.get_graph();
    // The read itself reports an unknown delta.
    let is_known = version.iter().all(|id| graph.contains(*id));
    let version = if is_known {
        graph.reduce_frontier(&version)
    } else {
        version
    };
    Ok((document, version))
}

#[derive(Deserialize)]
pub struct NamePage {
    after: Option<String>,
    limit: Option<usize>,
}

/// Returns those of the sorted `names` that the `after` and `limit` parameters select.
fn select_page<'a>(
    names: impl Iterator<Item = &'a str>,
    parameters: &Parameters,
) -> Result<Vec<&'a str>> {
    let NamePage { after, limit } = parameters.parse()?;
    let names = names.skip_while(|&name| Some(name) <= after.as_deref());
    Ok(names.take(limit.unwrap_or(usize::MAX)).collect())
}

#[derive(Deserialize)]
pub struct GetMessage {
    message: DeltaId,
}

fn describe_message(document: &Document, message: Message) -> Result<Uploaded<Message>> {
    let authorship = Authorship::read_message(document, message.message, message.author.clone())?;
    Ok(authorship.annotate_value(message))
}

#[derive(Deserialize)]
pub struct DeltaPage {
    #[serde(default)]
    since: Frontier,
    after: Option<DeltaId>,
    limit: Option<usize>,
}

pub fn get_message(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let GetMessage { message } = parameters.parse()?;
    let (document, id) = (replica.read()?, message);
    // Only a request that has waited for pending text has a version.
    let message = match parameters.get_version()? {
        Some(version) => document.get_message_at(&version, id)?,
        None => document.get_message(id)?,
    };
    describe_message(document, message).map(JsonObject::from_struct)
}

pub fn list_messages(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let DeltaPage {
        since,
        after,
        limit,
    } = parameters.parse()?;
    let (document, version) = open_version(replica, parameters)?;
    let messages = document.list_messages_since(&version, &since, after, limit)?;
    let messages = (messages.into_iter()).map(|message| describe_message(document, message));
    Ok(JsonObject::default()
        .with("messages", messages.collect::<Result<Vec<_>>>()?)
        .with("version", version))
}

#[derive(Deserialize)]
pub struct ReadFile {
    path: String,
    #[serde(default)]
    conflict_markers: bool,
}

impl Session {
    pub fn stat_file(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let (PathParameter { path }, unit) = (parameters.parse()?, parameters.get_unit()?);
        let (length, version) = self.use_branch(parameters, "branch", |replica| {
            let (document, version) = open_version(replica, parameters)?;
            Ok((document.get_file_length(&version, &path, unit)?, version))
        })?;
        // A length does not update the offsets that the caller took from an earlier text.
        if parameters.get_version()?.is_none()
            && !self.known_lengths.has_unmeasured_texts
            && self
                .known_lengths
                .find_length(&path, &version, unit)
                .is_none()
        {
            self.known_lengths
                .record_length(&path, &version, unit, length);
        }
        Ok(JsonObject::default()
            .with("length", length)
            .with("version", version))
    }

    /// Calls `read` with the requested version. It returns its result and the paths that it has read.
    fn read_paths<T>(
        &mut self,
        parameters: &Parameters,
        read: impl FnOnce(&mut Document, &Frontier) -> Result<(T, Vec<String>)>,
    ) -> Result<(T, Frontier)> {
        let ((result, paths), version, head_branch, redaction_count) =
            self.use_branch(parameters, "branch", |replica| {
                let branch = replica.get_branch().to_owned();
                let (document, version) = open_version(replica, parameters)?;
                let result = read(document, &version)?;
                let is_head = document.get_head(&branch).is_ok_and(|head| head == version);
                Ok((
                    result,
                    version,
                    is_head.then_some(branch),
                    document.get_redaction_count(),
                ))
            })?;
        if let Some(branch) = head_branch {
            for path in paths {
                self.known_lengths
                    .record_head_read(path, &branch, &version, redaction_count);
            }
        }
        Ok((result, version))
    }

    pub fn read_file(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        let ReadFile {
            path,
            conflict_markers,
        } = parameters.parse()?;
        let (text, version) = self.read_paths(parameters, |document, version| {
            let text = match conflict_markers {
                true => document.format_conflict_markers(version, &path)?.text,
                false => document.read_file(version, &path)?,
            };
            Ok((text, vec![path.to_string()]))
        })?;
        if !conflict_markers {
            self.known_lengths.record_text(&path, &version, &text);
        }
        Ok(JsonObject::default()
            .with("text", text)
            .with("version", version))
    }

    pub fn read_files(&mut self, parameters: &Parameters) -> Result<JsonObject> {
        self.known_lengths.has_unmeasured_texts = true;
        let ((spool, files), version) = self.read_paths(parameters, |document, version| {
            let spool = Spool::new(document.get_source().get_directory());
            let entries = document.list_files(version)?;
            let text_entries = entries.iter().filter(|entry| entry.blob.is_none());
            let paths = select_page(text_entries.map(|entry| &*entry.path), parameters)?;
            let files = document.map_paths(version, &paths, |reader| {
                let text = reader.read_text()?;
                Ok(spool.add_member(&reader.get_entry().path, text))
            })?;
            Ok((
                (spool, files),
                paths.into_iter().map(String::from).collect(),
            ))
        })?;
        Ok(JsonObject::default()
            .with("version", version)
            .finish_with_spooled("files", spool, files))
    }
}

#[derive(Deserialize)]
pub struct BlameFile {
    path: String,
    #[serde(default)]
    offset: u64,
    length: Option<u64>,
    limit: Option<usize>,
}

pub fn list_files(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let (document, version) = open_version(replica, parameters)?;
    let entries = document.list_files(&version)?;
    let paths = select_page(entries.iter().map(|entry| &*entry.path), parameters)?;
    Ok(JsonObject::default()
        .with("paths", paths)
        .with("version", version))
}

#[derive(Deserialize)]
pub struct ListChanges {
    message: DeltaId,
    #[serde(default)]
    skip: usize,
    limit: Option<usize>,
}

pub fn blame_file(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let BlameFile {
        path,
        offset,
        length,
        limit,
    } = parameters.parse()?;
    let (document, version) = open_version(replica, parameters)?;
    let unit = parameters.get_unit()?;
    let mut spans = match (length, limit) {
        (None, Some(limit)) => document.blame_page(&version, &path, offset, limit, unit)?,
        _ => document.blame_file(&version, &path, offset, length, unit)?,
    };
    spans.truncate(limit.unwrap_or(usize::MAX));
    Ok(JsonObject::default().with("spans", spans))
}

#[derive(Deserialize)]
pub struct ListComments {
    path: Option<String>,
}

pub fn list_changes(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let ListChanges {
        message,
        skip,
        limit,
    } = parameters.parse()?;
    let (document, version) = open_version(replica, parameters)?;
    let spans = document.list_changes(&version, message, parameters.get_unit()?)?;
    let spans = (spans.iter()).skip(skip).take(limit.unwrap_or(usize::MAX));
    Ok(JsonObject::default().with("spans", Vec::from_iter(spans)))
}

pub fn list_comments(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let ListComments { path } = parameters.parse()?;
    let (document, version) = open_version(replica, parameters)?;
    let DeltaPage {
        since,
        after,
        limit,
    } = parameters.parse()?;
    let comments = document.list_comment_page(
        &version,
        &since,
        path.as_deref(),
        after,
        limit,
        parameters.get_unit()?,
    )?;
    let comments = comments.into_iter().map(|comment| {
        let authorship = Authorship::read(
            document.get_source(),
            comment.comment,
            comment.author.clone(),
        )?;
        Ok(authorship.annotate_value(comment))
    });
    Ok(JsonObject::default()
        .with("comments", comments.collect::<Result<Vec<_>>>()?)
        .with("version", version))
}

#[derive(serde::Serialize)]
struct ConflictResult {
    #[serde(flatten)]
    conflict: Conflict,
    #[serde(skip_serializing_if = "Option::is_none")]
    details: Option<DetailResult>,
}

#[derive(serde::Serialize)]
struct DetailResult {
    line: Option<usize>,
    base: Option<String>,
    merged: Option<String>,
    sides: Vec<Uploaded<ConflictSide>>,
}

#[derive(Deserialize)]
pub struct ListConflicts {
    path: Option<String>,
    #[serde(default)]
    skip: usize,
    limit: Option<usize>,
    #[serde(default)]
    details: bool,
}

fn describe_detail(store: &Store, detail: ConflictDetail) -> Result<DetailResult> {
    let sides = detail.sides.into_iter().map(|side| {
        Ok(Authorship::read(store, side.delta, side.author.clone())?.annotate_value(side))
    });
    Ok(DetailResult {
        line: detail.line,
        base: detail.base,
        merged: detail.merged,
        sides: sides.collect::<Result<_>>()?,
    })
}

pub fn list_conflicts(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let ListConflicts {
        path,
        skip,
        limit,
        details,
    } = parameters.parse()?;
    let (document, version) = open_version(replica, parameters)?;
    let unit = parameters.get_unit()?;
    let conflicts = document.list_conflict_page(&version, path.as_deref(), skip, limit, unit)?;
    let details = details.then(|| document.describe_conflicts(&version, &conflicts, unit));
    let details = details.transpose()?.into_iter().flatten();
    let details = details.map(|detail| describe_detail(document.get_source(), detail));
    let mut details = details.collect::<Result<Vec<_>>>()?.into_iter();
    let conflicts = conflicts.into_iter().map(|conflict| ConflictResult {
        conflict,
        details: details.next(),
    });
    let conflicts = Vec::from_iter(conflicts);
    Ok(JsonObject::default().with("conflicts", conflicts))
}

pub fn list_branches(replica: &mut Replica, parameters: &Parameters) -> Result<JsonObject> {
    let names = replica.read()?.list_branches();
    Ok(JsonObject::default().with(
        "branches",
        select_page(names.iter().map(|name| &**name), parameters)?,
    ))
}

pub fn rotate_actor(replica: &mut Replica, _: &Parameters) -> Result<JsonObject> {
    Ok(JsonObject::default().with("actor", replica.rotate_actor().to_string()))
}
