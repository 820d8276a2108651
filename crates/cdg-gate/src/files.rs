//! The rules for changes that have no hunks.

use crate::reason::HoldReason;

/// One update of a file can consist of several of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileChange {
    Creation,
    Removal,
    Rename,
    Mode,
    /// A change of binary content, or between text and binary content.
    Content,
}

/// What is known about one file at the directory's base.
#[derive(Clone, Copy, Debug, Default)]
pub struct FileProtection {
    /// Whether a received change created the file, edited its text or set its blob.
    pub has_received_content: bool,
    /// Whether the last rename of the file is a received change.
    pub has_received_path: bool,
    /// Whether the last change of its mode is a received change.
    pub has_received_mode: bool,
    /// Whether a received removal or rename vacated the *new* path.
    pub has_received_removal: bool,
    /// Whether the result equals a baseline and the base does not. For a removal, whether the base
    /// differs from git's `HEAD`. See [`crate::Protection::baselines`].
    pub returns_to_baseline: bool,
    /// Whether a change of the same kind is already held.
    pub is_held: bool,
    /// See [`crate::Protection::is_after_restart`].
    pub is_after_restart: bool,
}

/// Returns why `change` is held, or `None` if it is published.
pub fn decide_file_change(
    change: FileChange,
    protection: &FileProtection,
    is_proven: bool,
) -> Option<HoldReason> {
    let continuation = protection.is_held.then_some(HoldReason::ContinuesHold);
    if is_proven {
        return continuation;
    }
    let deletes_content = matches!(change, FileChange::Removal | FileChange::Content);
    let takes_path = matches!(change, FileChange::Creation | FileChange::Rename);
    let overwrites_attribute = match change {
        FileChange::Removal => protection.has_received_path || protection.has_received_mode,
        FileChange::Rename => protection.has_received_path,
        FileChange::Mode => protection.has_received_mode,
        FileChange::Creation | FileChange::Content => false,
    };
    if deletes_content && protection.has_received_content {
        Some(HoldReason::DeletesReceivedText)
    } else if takes_path && protection.has_received_removal {
        Some(HoldReason::RestoresDeletedText)
    } else if overwrites_attribute {
        Some(HoldReason::ReversesReceivedChange)
    } else if protection.returns_to_baseline {
        Some(HoldReason::ReturnsToBaseline)
    } else if deletes_content && protection.is_after_restart {
        Some(HoldReason::DeletesAfterRestart)
    } else {
        continuation
    }
}
