//! The imports of a thread after its first, and the messages that tell their kinds apart.
//!
//! A repair also ends in an import delta, so that it is compared with concurrent repairs.

use std::collections::HashSet;

use cdg_client::{Document, Transaction};
use cdg_delta::Operation;
use cdg_graph::{DeltaId, Graph};

use crate::error::Result;
use crate::record::{Cause, IMPORT_AUTHOR};

pub const REPAIR_MESSAGE: &str = "Removed the duplicate changes of a concurrent git import.";
pub const MOVE_MESSAGE: &str =
    "Moved an edit out of the duplicate changes of a concurrent git import.";
/// The commits follow, separated by spaces.
pub const CORRECTION_PREFIX: &str = "Replaced concurrent git imports by the content of: ";
/// Starts the last line of a checkout's message. Abbreviated commits follow.
const EARLIER_COMMITS_PREFIX: &str = "\nEarlier commits: ";

#[derive(Clone, Copy, PartialEq)]
pub enum ImportKind {
    /// Git wrote the files. Each changed file has the content of the commit.
    Checkout,
    /// Each changed file has the merged content of the commits.
    Correction,
    /// Deletes duplicates.
    Repair,
    /// Repeats an edit in the remaining copy of its text.
    Move,
}

pub struct Import {
    /// The import delta, which is the last of its transaction.
    pub id: DeltaId,
    /// The first delta of that transaction.
    pub message: DeltaId,
    pub kind: ImportKind,
    /// One commit, or several for the correction of diverged commits.
    pub commits: Vec<String>,
    /// The commits that a checkout passed over, newest first, and then the one that it left.
    earlier_commits: Vec<String>,
}

pub fn append_import_message(
    transaction: &mut Transaction<'_>,
    commit: &str,
    earlier_commits: &[String],
) -> Result<Cause> {
    let mut text = format!("Imported from git commit {commit}.");
    if !earlier_commits.is_empty() {
        text.extend([EARLIER_COMMITS_PREFIX, &earlier_commits.join(" ")]);
    }
    Cause::append_system_message(transaction, IMPORT_AUTHOR, &text, None)
}

/// Lists the imports in `version` that have no manifest, ancestors first.
pub fn list_diff_imports(document: &mut Document, version: &[DeltaId]) -> Result<Vec<Import>> {
    let split_commits = |text: &str| Vec::from_iter(text.split(' ').map(str::to_owned));
    let mut imports = Vec::new();
    for (id, commit) in document.list_imports(version)? {
        let header = document.get_run_header(id)?;
        if !matches!(&header.operation, Operation::Import { manifest, .. } if manifest.is_empty()) {
            continue;
        }
        let text = document.get_message(header.cause)?.text;
        let corrected_commits = text.strip_prefix(CORRECTION_PREFIX);
        let earlier_commits = text.split_once(EARLIER_COMMITS_PREFIX);
        imports.push(Import {
            id,
            message: header.cause,
            kind: match &*text {
                REPAIR_MESSAGE => ImportKind::Repair,
                MOVE_MESSAGE => ImportKind::Move,
                _ if corrected_commits.is_some() => ImportKind::Correction,
                _ => ImportKind::Checkout,
            },
            commits: split_commits(corrected_commits.unwrap_or(&commit)),
            earlier_commits: earlier_commits.map_or(Vec::new(), |(_, list)| split_commits(list)),
        });
    }
    Ok(imports)
}

/// Lists the commits that the version `side` has checked out or passed over since it diverged
/// from the version `other`, newest first.
pub fn list_passed_commits<'a>(
    graph: &Graph,
    imports: &'a [Import],
    side: &[DeltaId],
    other: &[DeltaId],
) -> Vec<&'a str> {
    let is_exclusive = |import: &&Import| {
        is_in_version(graph, import.id, side) && !is_in_version(graph, import.id, other)
    };
    let exclusive_imports = imports.iter().rev().filter(is_exclusive);
    exclusive_imports
        .flat_map(|import| import.commits.iter().chain(&import.earlier_commits))
        .map(|commit| crate::git::abbreviate_commit(commit))
        .collect()
}

/// Returns the first of `commits` that is also in `other_commits`.
pub fn find_common_commit<'a>(commits: &[&'a str], other_commits: &[&str]) -> Option<&'a str> {
    let other_commits: HashSet<_> = other_commits.iter().collect();
    commits
        .iter()
        .find(|commit| other_commits.contains(commit))
        .copied()
}

pub fn is_in_version(graph: &Graph, delta: DeltaId, version: &[DeltaId]) -> bool {
    version.iter().any(|tip| graph.is_ancestor(delta, *tip))
}
