//! The message that started this process, as its launcher names it.

use cdg_graph::DeltaId;

pub const PARENT_MESSAGE_VARIABLE: &str = "CDG_PARENT_MESSAGE";

/// Returns `None` if the variable is unset or empty.
pub fn find_parent_message() -> Result<Option<DeltaId>, InvalidParentMessage> {
    let value = std::env::var_os(PARENT_MESSAGE_VARIABLE).filter(|value| !value.is_empty());
    let parse_id = |value: std::ffi::OsString| {
        let text = value.to_string_lossy();
        text.parse()
            .map_err(|_| InvalidParentMessage(text.into_owned()))
    };
    value.map(parse_id).transpose()
}

#[derive(Debug, thiserror::Error)]
#[error("{PARENT_MESSAGE_VARIABLE} is {0:?}, but it must be the ID of a message")]
pub struct InvalidParentMessage(String);
