//! `cdg comment`: adds and lists comments, which follow their text through later edits.

use std::sync::Arc;

use anyhow::{Context, Result};
use cdg_api::locations::{Location, list_lines, locate_offset};
use cdg_client::Authorship;
use cdg_core::Unit;
use cdg_graph::{DeltaId, Frontier};
use cdg_worktree::{Worktree, is_within_path};
use serde::Serialize;
use serde_json::json;

use super::output::{FormatArguments, Style};

#[derive(clap::Args)]
pub struct CommentArguments {
    /// The start of the commented text. Without --message, the file or directory to list
    #[arg(value_name = "FILE[:LINE[:COLUMN]]")]
    location: Option<String>,
    /// The text of a new comment
    #[arg(short, long, requires = "location")]
    message: Option<String>,
    /// The number of commented characters [default: to the end of the line]
    #[arg(long, requires = "message")]
    length: Option<u64>,
    /// List at most this many comments, the oldest
    #[arg(short = 'n', long, value_name = "COUNT", conflicts_with = "message")]
    max_count: Option<usize>,
    #[command(flatten)]
    format: FormatArguments,
}

#[derive(Serialize)]
struct CommentView {
    comment: DeltaId,
    path: Arc<str>,
    line: usize,
    column: u64,
    offset: u64,
    length: u64,
    text: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    deleted_text: Option<String>,
    #[serde(flatten)]
    authorship: Authorship,
}

pub fn run_comment(arguments: CommentArguments) -> Result<()> {
    let mut worktree = super::open_recorded_worktree()?;
    let mut location = arguments
        .location
        .map(|location| Location::parse(&worktree, &location))
        .transpose()?;
    let (Some(location), Some(message)) = (&mut location, &arguments.message) else {
        return print_comments(
            &mut worktree,
            location,
            arguments.max_count,
            arguments.format,
        );
    };
    let (version, text) = location.read_published_text(&mut worktree)?;
    let line = location
        .find_line(&text)?
        .context("a new comment needs FILE:LINE or FILE:LINE:COLUMN")?;
    let index = location.column.map_or(0, |column| column - 1);
    let offset = line.offset + index as u64;
    let length = arguments
        .length
        .unwrap_or(line.text.chars().skip(index).count() as u64);
    let version = add_earlier_comments(&mut worktree, version)?;
    let comment = worktree.write_at(Some(&version), |transaction| {
        Ok(transaction.add_comment(&location.path, offset, length, message, Unit::Scalar)?)
    })?;
    worktree.merge_comment(comment)?;
    let result = json!({ "comment": comment });
    arguments.format.print_result(&result, |printer| {
        printer.print_line(format!("Added comment {comment}."))
    })
}

/// Returns `version` with the last comment that changes none of its files. Comments are listed in
/// causal order, and the version on disk lacks those that were written since its checkout.
fn add_earlier_comments(worktree: &mut Worktree, version: Frontier) -> Result<Frontier> {
    let head = worktree.get_head()?;
    let document = worktree.get_document();
    for comment in document
        .list_comments_since(&head, &version, None, Unit::Scalar)?
        .iter()
        .rev()
    {
        let union = document
            .get_graph()
            .reduce_frontier(&[&version[..], &[comment.comment]].concat());
        if document.list_changed_files(&version, &union)?.is_empty() {
            return Ok(union);
        }
    }
    Ok(version)
}

fn print_comments(
    worktree: &mut Worktree,
    location: Option<Location>,
    max_count: Option<usize>,
    format: FormatArguments,
) -> Result<()> {
    let (prefix, line_filter) = location
        .map(|location| (location.path, location.line))
        .unwrap_or_default();
    let head = worktree.get_head()?;
    let is_selected = |path: &str| is_within_path(path, &prefix);
    let mut comments =
        (worktree.get_document()).select_comments(&head, is_selected, max_count, Unit::Scalar)?;
    comments.sort_by_key(|comment| (comment.path.clone(), comment.offset));
    let mut views = Vec::new();
    for group in comments.chunk_by(|left, right| left.path == right.path) {
        // The file may have been removed or become binary; its comments are then at line 1.
        let text = worktree
            .get_document()
            .read_file(&head, &group[0].path)
            .unwrap_or_default();
        let lines = Vec::from_iter(list_lines(&text));
        for comment in group.iter().cloned() {
            let (line, column) = locate_offset(&lines, comment.offset);
            views.push(CommentView {
                comment: comment.comment,
                path: comment.path,
                line: line.number,
                column,
                offset: comment.offset,
                length: comment.length,
                text: comment.text,
                deleted_text: comment.deleted_text,
                authorship: Authorship::read(
                    worktree.get_store(),
                    comment.comment,
                    comment.author,
                )?,
            });
        }
    }
    views.retain(|view| line_filter.is_none_or(|line| line == view.line));
    format.print_result(&json!({ "comments": views }), |printer| {
        for CommentView {
            comment,
            path,
            line,
            column,
            text,
            deleted_text,
            authorship,
            ..
        } in &views
        {
            printer.print_styled(
                Style::Yellow,
                format!("{path}:{line}:{column}  {authorship}  {comment}"),
            )?;
            if let Some(deleted_text) = deleted_text {
                printer.print_line("    The commented text is deleted or replaced. It was:")?;
                (deleted_text.lines())
                    .try_for_each(|line| printer.print_line(format!("    > {line}")))?;
            }
            text.lines()
                .try_for_each(|line| printer.print_line(format!("    {line}")))?;
        }
        Ok(())
    })
}
