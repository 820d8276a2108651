//! Comments and conflicts.

use std::sync::Arc;

use cdg_core::Unit;
use cdg_delta::{Operation, split_at_scalar};
use cdg_graph::DeltaId;
use serde_json::{Value, json};

use super::{QueryReader, Result, truncate_text};

const MAX_MARKED_CONFLICT_COUNT: usize = 500;
/// A click waits for this query, so it marks fewer conflicts in a file that is longer than this.
const LONG_FILE_LENGTH: u64 = 1_000_000;
const MAX_LONG_FILE_CONFLICT_COUNT: usize = 20;
const MAX_QUOTE_LENGTH: usize = 4000;

impl QueryReader<'_> {
    pub(super) fn list_annotated_ranges(&mut self, version: &[DeltaId], path: &str) -> Result {
        let limit = match self.document.get_file_length(version, path, Unit::Scalar) {
            Ok(LONG_FILE_LENGTH..) => MAX_LONG_FILE_CONFLICT_COUNT,
            // Listing the conflicts reports any error that matters.
            _ => MAX_MARKED_CONFLICT_COUNT,
        };
        let (path, limit) = (Some(path), Some(limit));
        let mut conflicts = self
            .document
            .list_conflicts(version, path, limit, Unit::Scalar)?;
        conflicts.retain(|conflict| conflict.offset.is_some());
        let comments = self.document.list_comments(version, path, Unit::Scalar)?;
        Ok(json!({ "comments": comments, "conflicts": conflicts }))
    }

    pub(super) fn list_comments(&mut self, version: &[DeltaId], limit: usize) -> Result {
        let comments = (self.document).list_comment_page(
            version,
            &[],
            None,
            None,
            Some(limit.saturating_add(1)),
            Unit::Scalar,
        )?;
        let mut page = Vec::from_iter(comments.iter().take(limit).enumerate());
        page.sort_by_key(|(_, comment)| &comment.path);
        let mut items = vec![Value::Null; page.len()];
        let (mut path, mut text) = (Arc::default(), None);
        for (index, comment) in page {
            if path != comment.path {
                path = comment.path.clone();
                let entry = self.document.find_file(version, &path)?;
                let is_text = entry.is_some_and(|entry| entry.blob.is_none());
                text = is_text
                    .then(|| self.document.read_file(version, &path))
                    .transpose()?;
            }
            let parts = text
                .as_deref()
                .and_then(|text| split_at_scalar(text, comment.offset as usize));
            let visible_text =
                parts.and_then(|(_, rest)| split_at_scalar(rest, comment.length as usize));
            let quote = comment.deleted_text.as_deref().or(visible_text.unzip().0);
            items[index] = json!({
                "comment": comment.comment,
                "path": path,
                "line": parts.map(|(prefix, _)| prefix.matches('\n').count() + 1),
                "text": comment.text,
                "authorship": self.read_authorship(comment.comment, comment.author.clone())?,
                "quote": truncate_text(quote.unwrap_or_default(), MAX_QUOTE_LENGTH),
                "is_deleted": comment.deleted_text.is_some(),
            });
        }
        Ok(json!({ "items": items, "has_more": comments.len() > limit }))
    }

    pub(super) fn list_conflicts(&mut self, version: &[DeltaId], limit: usize) -> Result {
        let conflicts = self.document.list_conflicts(
            version,
            None,
            Some(limit.saturating_add(1)),
            Unit::Scalar,
        )?;
        let format_quote =
            |text: Option<String>| text.map(|text| truncate_text(&text, MAX_QUOTE_LENGTH));
        let mut items = Vec::new();
        let page = &conflicts[..conflicts.len().min(limit)];
        let details = self
            .document
            .describe_conflicts(version, page, Unit::Scalar)?;
        let mut deltas = Vec::from_iter(
            page.iter()
                .flat_map(|conflict| conflict.deltas.iter().copied()),
        );
        self.document.sort_for_reading(&mut deltas);
        let causes = deltas
            .into_iter()
            .map(|delta| Ok((delta, self.describe_cause(version, delta)?)));
        let causes = causes.collect::<Result<std::collections::HashMap<_, _>>>()?;
        for (conflict, detail) in page.iter().zip(details) {
            let mut sides = Vec::new();
            for side in detail.sides {
                sides.push(json!({
                    "cause": causes[&side.delta],
                    "action": describe_operation(&self.document.get_run_structure(side.delta)?.operation),
                    "line": side.line,
                    "text": format_quote(side.text),
                }));
            }
            items.push(json!({
                "kind": conflict.kind,
                "path": conflict.path,
                "line": detail.line,
                "base": format_quote(detail.base),
                "merged": format_quote(detail.merged),
                "sides": sides,
            }));
        }
        Ok(json!({ "items": items, "has_more": conflicts.len() > limit }))
    }
}

fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::CreateFile { path, .. } => format!("Created {path}"),
        Operation::RenameFile { path, .. } => format!("Renamed the file to {path}"),
        Operation::RemoveFile { .. } => "Removed the file".into(),
        Operation::SetBlob { blob: Some(_), .. } => "Wrote binary content".into(),
        Operation::Import { .. } => "Imported the file".into(),
        _ => "Changed the file".into(),
    }
}
