//! Holds: recorded changes that are not on their branch, because they may undo another directory's.
//!
//! ```text
//!  TARGET                   ---o---o---------------------M   accepted: TARGET contains the tip
//!                               \                       /
//!  held/DIRECTORY-N/TARGET       fork--open--changes--tip--close   ended: the head has a message
//! ```
//!
//! The state of a hold follows from the graph alone, so it needs no transcript. A hold that is
//! accepted and closed concurrently is accepted.

use std::collections::BTreeSet;

pub use cdg_core::HELD_BRANCH_PREFIX;
use cdg_delta::Role;
use cdg_graph::{DeltaId, Frontier};
use serde::Serialize;

use crate::{Document, Replica};

type Result<T> = std::result::Result<T, crate::Error>;

/// Keeps the name of a held branch within the limit for branch names.
const MAX_TARGET_CHARACTER_COUNT: usize = 200;

/// An open hold.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Hold {
    /// The held branch.
    pub branch: String,
    /// The ID of the directory whose disk shows the changes.
    pub directory: String,
    pub author: String,
    /// The paths that it changes at the head of the target branch, in sorted order.
    pub paths: Vec<String>,
    /// The version of the target branch that the changes apply to.
    pub base: Frontier,
    /// The version after the changes.
    pub tip: Frontier,
}

pub fn is_held_branch(name: &str) -> bool {
    name.starts_with(HELD_BRANCH_PREFIX)
}

pub fn format_held_branch(directory: &str, number: u32, target: &str) -> String {
    format!("{HELD_BRANCH_PREFIX}{directory}-{number}/{target:.MAX_TARGET_CHARACTER_COUNT$}")
}

/// Returns the directory ID in `name`, if that is a held branch for `target`.
pub fn parse_held_branch<'a>(name: &'a str, target: &str) -> Option<&'a str> {
    let (_, suffix) = name.strip_prefix(HELD_BRANCH_PREFIX)?.split_once('/')?;
    let expected = target.chars().take(MAX_TARGET_CHARACTER_COUNT);
    parse_hold_directory(name).filter(|_| suffix.chars().eq(expected))
}

/// Returns the directory ID in the name of `held_branch`.
pub fn parse_hold_directory(held_branch: &str) -> Option<&str> {
    Some(get_hold_id(held_branch).rsplit_once('-')?.0)
}

pub fn format_open_id(held_branch: &str) -> String {
    format!("hold:open:{}", get_hold_id(held_branch))
}

fn get_hold_id(held_branch: &str) -> &str {
    held_branch.split('/').nth(1).unwrap_or(held_branch)
}

/// Returns whether a message ends `held_branch`.
pub fn is_closed(document: &mut Document, held_branch: &str) -> Result<bool> {
    for &tip in document.get_head(held_branch)?.iter() {
        // Only a message is its own cause.
        if document.get_cause(tip)?.0 == tip {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Ends `held_branch` with a message that has `text`, unless it has ended.
pub fn close_hold(replica: &mut Replica, held_branch: &str, text: &str) -> Result<()> {
    if is_closed(replica.read()?, held_branch)? {
        return Ok(());
    }
    let external_id = format!("hold:close:{}", get_hold_id(held_branch));
    replica.use_branch(held_branch, |replica| {
        replica.write(|transaction| {
            transaction.create_message(Role::System, text, None, Some(&external_id))
        })
    })?;
    Ok(())
}

/// Lists the open holds of all directories for `branch`, by path.
pub fn list_holds(document: &mut Document, branch: &str) -> Result<Vec<Hold>> {
    let mut holds = Vec::new();
    for name in document.list_branches() {
        let Some(directory) = parse_held_branch(&name, branch) else {
            continue;
        };
        if is_closed(document, &name)? {
            continue;
        }
        let (head, tip) = (document.get_head(branch)?, document.get_head(&name)?);
        if document.contains_version(&head, &tip)? {
            continue;
        }
        let base = document.intersect_versions(&tip, &head)?;
        let paths = list_changed_paths(document, &head, &[&head[..], &tip].concat())?;
        // An actor writes on one branch, and the first delta of this one is a marker by the directory's user.
        let author = document
            .get_run_structure(DeltaId::new(tip[0].actor, 0))?
            .author;
        holds.extend((!paths.is_empty()).then(|| Hold {
            branch: name.to_string(),
            directory: directory.to_owned(),
            author: author.to_string(),
            paths: Vec::from_iter(paths),
            base,
            tip,
        }));
    }
    holds.sort_by(|left, right| left.paths.cmp(&right.paths));
    Ok(holds)
}

/// Lists the old and new paths of the files that may differ between `from` and `to`.
pub fn list_changed_paths(
    document: &mut Document,
    from: &[DeltaId],
    to: &[DeltaId],
) -> Result<BTreeSet<String>> {
    let diffs = document.list_changed_files(from, to)?.into_iter();
    let entries = diffs.flat_map(|diff| [diff.old, diff.new]).flatten();
    Ok(entries.map(|entry| entry.path.to_string()).collect())
}

impl Hold {
    pub fn get_id(&self) -> &str {
        get_hold_id(&self.branch)
    }

    /// Returns why the changes are held, or `None` while the store lacks that message's text.
    pub fn read_reason(&self, document: &mut Document) -> Result<Option<String>> {
        let external_id = format_open_id(&self.branch);
        let message = document.find_message_by_external_id(&external_id, Some(&self.tip))?;
        let message = message.map(|message| document.get_message(message));
        Ok(message.transpose()?.map(|message| message.text))
    }
}
